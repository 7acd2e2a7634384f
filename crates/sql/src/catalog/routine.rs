//! Functions, triggers and extensions.

use std::collections::BTreeSet;
use std::rc::Rc;

use celldb_sql_parser::ast::procedural::{Body, Command, Embedded, Instruction};
use celldb_sql_parser::ast::{Deferral, Language, ParameterMode, TriggerOperation};
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_parser::{parse_body, quote_identifier};
use celldb_sql_types::{SqlError, SqlResult, Type, Volatility};
use serde::{Deserialize, Serialize};

use super::{
    Bindings, Catalog, ColumnId, Composite, Domain, LegacyConditionUsage, Object, Oid, StoredExpr,
    Table, TypeDescriptor, View,
};
use crate::ResultColumn;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Function {
    pub id: Oid,
    pub name: String,
    pub parameters: Vec<Parameter>,
    pub result: FunctionResult,
    pub returns_set: bool,
    pub volatility: Volatility,
    pub is_strict: bool,
    pub body: StoredBody,
    /// The schemas of `SET search_path`.
    #[serde(skip)]
    pub search_path: Option<Vec<String>>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Empty if the parameter has no name.
    pub name: String,
    pub mode: ParameterMode,
    pub value_type: ValueType,
    pub default: Option<StoredExpr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueType {
    Scalar(#[serde(with = "super::storage::type_as_oid")] Type),
    /// A composite type, or the row type of a table or a view.
    Row(Oid),
    /// A domain and its base type.
    Domain(Oid, #[serde(with = "super::storage::type_as_oid")] Type),
    CompositeArray(Oid),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FunctionResult {
    Value(ValueType),
    /// The values of the output parameters.
    Outputs,
    Trigger,
}

impl ValueType {
    pub fn get_type(self) -> Type {
        match self {
            Self::Scalar(data_type) | Self::Domain(_, data_type) => data_type,
            Self::Row(_) => Type::Record,
            Self::CompositeArray(_) => Type::RECORD_ARRAY,
        }
    }

    pub(crate) fn describe(self, catalog: &Catalog) -> TypeDescriptor {
        match self {
            Self::Row(id) => TypeDescriptor::from_relation(id),
            Self::CompositeArray(id) => TypeDescriptor {
                nominal_oid: Some(id + Composite::ARRAY_OID_OFFSET),
                ..Type::RECORD_ARRAY.into()
            },
            Self::Domain(id, _) if let Some(Object::Domain(domain)) = catalog.get_object(id) => {
                domain.get_type()
            }
            _ => self.get_type().into(),
        }
    }

    /// Returns the enum, the relation or the domain that defines the type.
    pub(crate) fn get_object_id(self) -> Option<Oid> {
        match self {
            Self::Row(id) | Self::Domain(id, _) | Self::CompositeArray(id) => Some(id),
            Self::Scalar(data_type) => match data_type.get_element_type().unwrap_or(data_type) {
                Type::Enum(id) => Some(id),
                _ => None,
            },
        }
    }
}

impl Function {
    pub fn get_inputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.mode.is_input())
    }

    pub fn get_outputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.mode.is_output())
    }

    pub fn get_input_types(&self) -> Vec<ValueType> {
        self.get_inputs().map(|parameter| parameter.value_type).collect()
    }

    /// Returns the type of the result, or `None` if that is a row of several output parameters.
    pub fn get_result_type(&self) -> Option<ValueType> {
        match (self.result, &self.get_outputs().collect::<Vec<_>>()[..]) {
            (FunctionResult::Value(value_type), _) => Some(value_type),
            (FunctionResult::Outputs, [only]) => Some(only.value_type),
            _ => None,
        }
    }

    pub(crate) fn format_search_path(&self) -> Option<String> {
        let names = self.search_path.as_ref()?.iter().map(|name| quote_identifier(name));
        Some(names.collect::<Vec<_>>().join(", "))
    }

    pub fn returns_row(&self) -> bool {
        matches!(self.get_result_type(), None | Some(ValueType::Row(_)))
    }

    /// Returns the columns of the result. That of a plain value has no name.
    pub(crate) fn get_columns(&self, catalog: &Catalog) -> Vec<ResultColumn> {
        let describe = |(number, output): (usize, &Parameter)| {
            let name = if output.name.is_empty() {
                format!("column{number}")
            } else {
                output.name.clone()
            };
            ResultColumn::from_type(&name, output.value_type.describe(catalog))
        };
        match self.result {
            FunctionResult::Value(ValueType::Row(id)) => catalog.get_row_columns(id),
            FunctionResult::Value(value_type) => {
                vec![ResultColumn::from_type("", value_type.describe(catalog))]
            }
            FunctionResult::Outputs | FunctionResult::Trigger => {
                (1..).zip(self.get_outputs()).map(describe).collect()
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trigger {
    pub id: Oid,
    pub name: String,
    pub table_id: Oid,
    pub is_before: bool,
    pub is_per_row: bool,
    /// In ascending order.
    pub operations: Vec<TriggerOperation>,
    /// `UPDATE OF`. Empty for all columns.
    pub column_ids: Vec<ColumnId>,
    /// `WHEN`, after [`StoredBody::EXPRESSION_PREFIX`].
    pub condition: Option<StoredBody>,
    pub(crate) legacy_usage: LegacyConditionUsage,
    /// Present for a constraint trigger.
    pub deferral: Option<Deferral>,
    pub function_id: Oid,
    pub arguments: Vec<String>,
    pub is_enabled: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extension {
    pub id: Oid,
    pub name: String,
    pub comment: Option<String>,
}

/// The body of a function, as the user wrote it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "(Language, String)", into = "(Language, String)")]
pub struct StoredBody {
    pub language: Language,
    pub text: String,
    pub tree: Rc<Body>,
    /// The keywords and identifiers in `text`. With `EXECUTE`, also the words in its strings.
    words: BTreeSet<String>,
    /// The `words` that precede a parenthesis or are in a string.
    called_names: BTreeSet<String>,
    /// The body has `EXECUTE`, and its strings have a write or no query.
    has_dynamic_write: bool,
    /// Present for the expression of `RETURN` or `WHEN`. As in PostgreSQL, the names in a body that
    /// is written as a string are resolved when it runs.
    pub(crate) bindings: Option<Rc<Bindings>>,
}

impl StoredBody {
    /// Makes a body of the expression of `RETURN` or `WHEN`.
    pub const EXPRESSION_PREFIX: &str = "SELECT ";

    /// Returns the query that is the whole body.
    pub(crate) fn find_query(&self) -> Option<&Embedded> {
        match &self.tree.block.instructions[..] {
            [Instruction::ReturnQuery(Command::Static(query))] => Some(query),
            _ => None,
        }
    }

    pub fn has_word(&self, word: &str) -> bool {
        self.words.contains(word)
    }
}

impl TryFrom<(Language, String)> for StoredBody {
    type Error = SqlError;

    fn try_from((language, text): (Language, String)) -> SqlResult<Self> {
        let tree: Rc<Body> = parse_body(&text, language)?.into();
        let (mut words, mut called_names) = (BTreeSet::new(), BTreeSet::new());
        let (mut previous_word, mut string_words) = (None, Vec::new());
        for token in Lexer::new(&text) {
            let kind = token?.kind;
            called_names
                .extend(previous_word.take().filter(|_| kind == TokenKind::Punctuation("(")));
            match kind {
                TokenKind::Word(word) | TokenKind::QuotedIdentifier(word) => {
                    words.insert(word.to_string());
                    previous_word = Some(word.into_owned());
                }
                TokenKind::String(string) if tree.has_dynamic_statement => string_words.extend(
                    (string
                        .split(|character: char| !character.is_alphanumeric() && character != '_'))
                    .filter(|word| !word.is_empty())
                    .map(str::to_lowercase),
                ),
                _ => {}
            }
        }
        let has_dynamic_write = tree.has_dynamic_statement && !is_query_text(&string_words);
        words.extend(string_words.iter().cloned());
        called_names.extend(string_words);
        Ok(Self { language, tree, words, called_names, has_dynamic_write, text, bindings: None })
    }
}

/// Returns whether `words`, which are fragments of statements, start a query and no write or lock.
fn is_query_text(words: &[String]) -> bool {
    let is_write = |(index, word): (usize, &String)| match word.as_str() {
        "insert" | "update" | "delete" | "merge" => true,
        "share" => index > 0 && ["for", "key"].contains(&words[index - 1].as_str()),
        _ => false,
    };
    words.iter().any(|word| word == "select") && !words.iter().enumerate().any(is_write)
}

impl From<StoredBody> for (Language, String) {
    fn from(stored: StoredBody) -> Self {
        (stored.language, stored.text)
    }
}

impl Catalog {
    pub fn get_functions(&self) -> impl Iterator<Item = &Function> {
        self.get_objects().filter_map(Object::as_function)
    }

    pub fn get_triggers(&self) -> impl Iterator<Item = &Trigger> {
        self.get_objects().filter_map(Object::as_trigger)
    }

    pub fn get_extensions(&self) -> impl Iterator<Item = &Extension> {
        self.get_objects().filter_map(|object| {
            if let Object::Extension(extension) = object { Some(extension) } else { None }
        })
    }

    /// Returns the function that a trigger or a plan refers to by `id`.
    pub fn get_function(&self, id: Oid) -> SqlResult<&Function> {
        let function = self.get_object(id).and_then(Object::as_function);
        function
            .ok_or_else(|| SqlError::internal(format!("the catalog has no function with id {id}")))
    }

    pub fn find_trigger(&self, table_id: Oid, name: &str) -> Option<&Trigger> {
        self.get_triggers().find(|trigger| trigger.table_id == table_id && trigger.name == name)
    }

    /// Returns the fields of the row type of the object `id`.
    pub(crate) fn get_row_columns(&self, id: Oid) -> Vec<ResultColumn> {
        match self.get_object(id) {
            Some(
                Object::Table(Table { columns, .. })
                | Object::Composite(Composite { fields: columns, .. }),
            ) => columns
                .iter()
                .map(|column| ResultColumn::from_type(&column.name, column.get_type()))
                .collect(),
            Some(Object::View(view)) => view
                .columns
                .iter()
                .map(|column| ResultColumn::from_type(&column.name, column.get_type()))
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Returns the objects that `function` may evaluate.
    fn list_used_objects(&self, function: &Function) -> Vec<Oid> {
        let Function { body, parameters, .. } = function;
        // The text of `EXECUTE` may have a name that needs quotes.
        let dynamic_text = body.tree.has_dynamic_statement.then(|| body.text.to_lowercase());
        let is_in_dynamic_text = |name: &str| {
            name.contains(|character: char| !character.is_ascii_lowercase() && character != '_')
                && dynamic_text.as_ref().is_some_and(|text| text.contains(&name.to_lowercase()))
        };
        let named_ids = self.get_objects().filter_map(|object| match object {
            Object::Function(Function { id, name, .. }) => {
                (body.called_names.contains(name) || is_in_dynamic_text(name)).then_some(*id)
            }
            Object::View(View { id, name, .. })
            | Object::Domain(Domain { id, name, .. })
            | Object::Table(Table { id, name, .. })
            | Object::Composite(Composite { id, name, .. }) => {
                (body.has_word(name) || is_in_dynamic_text(name)).then_some(*id)
            }
            _ => None,
        });
        let types = parameters
            .iter()
            .map(|parameter| parameter.value_type)
            .chain(function.get_result_type());
        let defaults = parameters.iter().filter_map(|parameter| parameter.default.as_ref());
        named_ids
            .chain(types.filter_map(ValueType::get_object_id))
            .chain(defaults.flat_map(|default| default.bindings.list_object_ids()))
            .collect()
    }

    /// Returns false only if `function` neither writes nor locks rows.
    pub(crate) fn may_write_rows(&self, function: &Function) -> bool {
        self.may_reach(function, true, |body| {
            body.tree.writes_rows || body.tree.has_dynamic_statement
        })
    }

    /// Like [`Catalog::may_write_rows`], but ignores an `EXECUTE` whose literal text is a query.
    pub(crate) fn has_visible_write(&self, function: &Function) -> bool {
        self.may_reach(function, true, |body| body.tree.writes_rows || body.has_dynamic_write)
    }

    /// Returns whether `is_match` holds for a word in a volatile body that `function` reaches.
    pub(crate) fn may_reach_word(
        &self,
        function: &Function,
        is_match: impl Fn(&str) -> bool,
    ) -> bool {
        self.may_reach(function, false, |body| body.words.iter().any(|word| is_match(word)))
    }

    /// Returns whether `function`, or one that it calls directly, names `current_setting`.
    pub(crate) fn has_setting_read(&self, function: &Function) -> bool {
        self.has_shallow_call(function, "current_setting")
    }

    /// Like [`Catalog::has_setting_read`], for `currval` and `lastval`.
    pub(crate) fn has_sequence_read(&self, function: &Function) -> bool {
        ["currval", "lastval"].iter().any(|name| self.has_shallow_call(function, name))
    }

    fn has_shallow_call(&self, function: &Function, name: &str) -> bool {
        let has_call = |function: &Function| function.body.has_word(name);
        has_call(function) || self.list_called_functions(function).any(has_call)
    }

    /// Returns the user's functions that the body of `function` calls by name.
    pub(crate) fn list_called_functions<'a>(
        &'a self,
        function: &'a Function,
    ) -> impl Iterator<Item = &'a Function> {
        self.get_functions().filter(|other| function.body.called_names.contains(&other.name))
    }

    /// Returns whether `is_match` holds for the body of a volatile function: `function` itself, or
    /// one that it reaches through functions, views, parameter defaults and domains. With
    /// `matches_locking_view`, a locking clause in one of those views is a match too.
    fn may_reach(
        &self,
        function: &Function,
        matches_locking_view: bool,
        is_match: impl Fn(&StoredBody) -> bool,
    ) -> bool {
        let (mut visited_ids, mut pending_ids) = (BTreeSet::new(), vec![function.id]);
        while let Some(id) = pending_ids.pop() {
            match self.get_object(id).filter(|_| visited_ids.insert(id)) {
                Some(Object::Function(function @ Function { body, volatility, .. })) => {
                    if *volatility == Volatility::Volatile && is_match(body) {
                        return true;
                    }
                    pending_ids.extend(self.list_used_objects(function));
                }
                Some(Object::Domain(domain)) => pending_ids.extend(
                    domain
                        .checks
                        .iter()
                        .flat_map(|check| check.condition.bindings.list_object_ids()),
                ),
                Some(
                    Object::Table(Table { columns, .. })
                    | Object::Composite(Composite { fields: columns, .. }),
                ) => pending_ids
                    .extend(columns.iter().filter_map(|column| column.get_type().nominal_oid)),
                Some(Object::View(view)) => {
                    let is_strength = |word: String| word == "update" || word == "share";
                    if matches_locking_view && list_lock_words(&view.query.text).any(is_strength) {
                        return true;
                    }
                    pending_ids.extend(view.query.bindings.list_object_ids())
                }
                _ => {}
            }
        }
        false
    }
}

/// Returns the words of `text` that follow `FOR` or `KEY`, as the last one of a locking clause does.
fn list_lock_words(text: &str) -> impl Iterator<Item = String> {
    let mut follows_keyword = false;
    Lexer::new(text).map_while(Result::ok).filter_map(move |token| {
        let word =
            if let TokenKind::Word(word) = token.kind { Some(word.into_owned()) } else { None };
        let is_keyword = matches!(word.as_deref(), Some("for" | "key"));
        let is_selected = std::mem::replace(&mut follows_keyword, is_keyword);
        word.filter(|_| is_selected)
    })
}
