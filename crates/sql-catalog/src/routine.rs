//! Functions, triggers and extensions.

use std::sync::Arc;

use celldb_sql_parser::ast::procedural::{Body, Command, Embedded, Instruction};
use celldb_sql_parser::ast::{
    Deferral, Language, ParameterMode, RoutineKind, TransitionTables, TriggerOperation,
};
use celldb_sql_parser::parse_body;
use celldb_sql_types::{SqlError, SqlResult, Type, Volatility};
use serde::{Deserialize, Serialize};

use super::{
    Bindings, Catalog, ColumnId, Composite, LegacyConditionUsage, Object, ObjectKey, Oid,
    StoredExpr, Table, TypeDescriptor,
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
    /// The lowercase name and the value of each `SET` clause.
    #[serde(skip)]
    pub settings: Vec<(String, String)>,
    #[serde(skip)]
    pub is_procedure: bool,
    /// An aggregate has an empty `body`.
    #[serde(skip)]
    pub aggregate: Option<Aggregate>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    pub transition_function: AggregateStep,
    pub final_function: Option<AggregateStep>,
    pub state_type: ValueType,
    pub initial_state: Option<String>,
}

/// A function that an [`Aggregate`] calls.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregateStep {
    User(Oid),
    BuiltIn(String),
}

impl Aggregate {
    pub fn list_function_ids(&self) -> impl Iterator<Item = Oid> {
        let steps = [&self.transition_function].into_iter().chain(&self.final_function);
        steps.filter_map(|step| if let AggregateStep::User(id) = *step { Some(id) } else { None })
    }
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
    /// The inverse of [`ValueType::describe`].
    pub fn from_descriptor(descriptor: TypeDescriptor) -> Self {
        match (descriptor.data_type, descriptor.nominal_oid) {
            (data_type, None) => Self::Scalar(data_type),
            (Type::Record, Some(oid)) => Self::Row(super::get_row_type_owner(oid)),
            (Type::RECORD_ARRAY, Some(oid)) => {
                Self::CompositeArray(oid - Composite::ARRAY_OID_OFFSET)
            }
            (data_type, Some(id)) => Self::Domain(id, data_type),
        }
    }

    pub fn get_type(self) -> Type {
        match self {
            Self::Scalar(data_type) | Self::Domain(_, data_type) => data_type,
            Self::Row(_) => Type::Record,
            Self::CompositeArray(_) => Type::RECORD_ARRAY,
        }
    }

    pub fn describe(self, catalog: &Catalog) -> TypeDescriptor {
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
    pub fn get_object_id(self) -> Option<Oid> {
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
            (FunctionResult::Outputs, [only]) if !self.is_procedure => Some(only.value_type),
            _ => None,
        }
    }

    pub fn find_search_path(&self) -> Option<&str> {
        self.settings.iter().find(|(name, _)| name == "search_path").map(|(_, value)| &**value)
    }

    pub fn get_kind(&self) -> RoutineKind {
        match self.aggregate {
            Some(_) => RoutineKind::Aggregate,
            None if self.is_procedure => RoutineKind::Procedure,
            None => RoutineKind::Function,
        }
    }

    /// Returns the parameters for which a call has arguments. `CALL` also lists the outputs.
    pub fn get_call_parameters(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| self.is_procedure || parameter.mode.is_input())
    }

    pub fn returns_row(&self) -> bool {
        matches!(self.get_result_type(), None | Some(ValueType::Row(_)))
    }

    /// Returns the columns of the result. That of a plain value has no name.
    pub fn get_columns(&self, catalog: &Catalog) -> Vec<ResultColumn> {
        let describe = |(number, output): (usize, &Parameter)| {
            let name = if output.name.is_empty() {
                format!("column{number}")
            } else {
                output.name.clone()
            };
            ResultColumn::from_type(&name, output.value_type.describe(catalog))
        };
        match self.result {
            _ if let Some(ValueType::Row(id)) = self.get_result_type() => {
                catalog.get_row_columns(id)
            }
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
    pub legacy_usage: LegacyConditionUsage,
    /// Present for a constraint trigger.
    pub deferral: Option<Deferral>,
    pub function_id: Oid,
    pub arguments: Vec<String>,
    pub is_enabled: bool,
    #[serde(skip)]
    pub transition_tables: TransitionTables,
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
    pub tree: Arc<Body>,

    /// Present for the expression of `RETURN` or `WHEN`. As in PostgreSQL, the names in a body that
    /// is written as a string are resolved when it runs.
    pub bindings: Option<Arc<Bindings>>,
}

impl StoredBody {
    /// Makes a body of the expression of `RETURN` or `WHEN`.
    pub const EXPRESSION_PREFIX: &str = "SELECT ";

    /// Returns the query that is the whole body.
    pub fn find_query(&self) -> Option<&Embedded> {
        match &self.tree.block.instructions[..] {
            [Instruction::ReturnQuery(Command::Static(query))] => Some(query),
            _ => None,
        }
    }
}

impl TryFrom<(Language, String)> for StoredBody {
    type Error = SqlError;

    fn try_from((language, text): (Language, String)) -> SqlResult<Self> {
        let tree: Arc<Body> = parse_body(&text, language)?.into();
        Ok(Self { language, tree, text, bindings: None })
    }
}

impl From<StoredBody> for (Language, String) {
    fn from(stored: StoredBody) -> Self {
        (stored.language, stored.text)
    }
}

impl Catalog {
    pub fn get_functions(&self) -> impl Iterator<Item = &Function> {
        self.find_objects(ObjectKey::Function).filter_map(Object::as_function)
    }

    pub fn get_triggers(&self) -> impl Iterator<Item = &Trigger> {
        self.find_objects(ObjectKey::Trigger).filter_map(Object::as_trigger)
    }

    pub fn get_extensions(&self) -> impl Iterator<Item = &Extension> {
        self.find_objects(ObjectKey::Extension).filter_map(|object| {
            if let Object::Extension(extension) = object { Some(extension) } else { None }
        })
    }

    /// Returns the function that a trigger or a plan refers to by `id`.
    pub fn get_function(&self, id: Oid) -> SqlResult<&Function> {
        let function = self.get_object(id).and_then(Object::as_function);
        function
            .ok_or_else(|| SqlError::internal(format!("the catalog has no function with id {id}")))
    }

    /// Returns the triggers of the table `table_id`, in creation order.
    pub fn list_table_triggers(&self, table_id: Oid) -> impl Iterator<Item = &Trigger> {
        self.find_objects(ObjectKey::Table(table_id)).filter_map(Object::as_trigger)
    }

    pub fn find_trigger(&self, table_id: Oid, name: &str) -> Option<&Trigger> {
        self.list_table_triggers(table_id).find(|trigger| trigger.name == name)
    }

    /// Returns the fields of the row type of the object `id`.
    pub fn get_row_columns(&self, id: Oid) -> Vec<ResultColumn> {
        self.record_read(super::get_row_type_oid(id));
        self.describe_columns(id)
    }

    /// Returns the field `name` of the row type of the object `id`. It does not read the other fields.
    pub fn find_row_column(&self, id: Oid, name: &str) -> Option<ResultColumn> {
        self.record_read(super::get_column_lookup_id(id, name));
        self.describe_columns(id).into_iter().find(|column| column.name == name)
    }

    fn describe_columns(&self, id: Oid) -> Vec<ResultColumn> {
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
}
