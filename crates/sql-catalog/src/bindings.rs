//! What the text of a stored definition meant when it was created.
//!
//! The meaning of SQL text depends on the catalog and the session in a few kinds of token. A
//! definition stores the outcome for each such token, in terms of ids, and the binder reads it in
//! place of the token. No later setting, overload, column or name can then change the definition.

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_parser::lexer::Lexer;
use celldb_sql_types::{TimeZone, Type, Value, format_text};
use serde::{Deserialize, Serialize};

use super::{Catalog, ColumnId, Item, Object, Oid, Sequence, ValueType};

/// The key of each map is the character position of a token. A token without an entry is resolved
/// by name. This type and its parts are in the disk format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bindings {
    pub ranges: BTreeMap<u32, BoundRange>,
    pub fields: BTreeMap<u32, BoundFields>,
    /// Enums, domains, and relations whose row type is meant.
    pub types: BTreeMap<u32, Oid>,
    pub calls: BTreeMap<u32, BoundCall>,
    pub literals: BTreeMap<u32, BoundLiteral>,
    /// What cannot be dropped without the definition.
    pub dependencies: BTreeSet<Item>,
    /// The definition comes from a catalog of version 3 or earlier, and stored rows depend on its
    /// values. It compares a list in one type, `char(n)` elements with their padding, and enums in
    /// records by their labels.
    #[serde(skip)]
    pub has_legacy_comparisons: bool,
}

impl Bindings {
    /// Returns the objects that are or contain the dependencies. An id may be repeated.
    pub fn list_object_ids(&self) -> impl Iterator<Item = Oid> {
        self.dependencies.iter().map(|item| item.get_object_id())
    }

    /// Returns the bindings of `new_text`, whose tokens correspond to those of `old_text`.
    pub fn relocate(&self, old_text: &str, new_text: &str) -> Self {
        fn move_keys<T: Clone>(map: &BTreeMap<u32, T>, moves: &[(u32, u32)]) -> BTreeMap<u32, T> {
            moves.iter().filter_map(|(old, new)| Some((*new, map.get(old)?.clone()))).collect()
        }
        let list_positions = |text| Lexer::new(text).flatten().map(|token| token.position);
        let moves: Vec<_> = list_positions(old_text).zip(list_positions(new_text)).collect();
        Self {
            ranges: move_keys(&self.ranges, &moves),
            fields: move_keys(&self.fields, &moves),
            types: move_keys(&self.types, &moves),
            calls: move_keys(&self.calls, &moves),
            literals: move_keys(&self.literals, &moves),
            dependencies: self.dependencies.clone(),
            has_legacy_comparisons: self.has_legacy_comparisons,
        }
    }
}

/// A `FROM` item that is a relation, or a function that returns the rows of one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoundRange {
    pub relation_id: Oid,
    /// The columns that the text can see, and the names by which it knows them.
    pub columns: Vec<(ColumnId, String)>,
    pub has_alias: bool,
}

impl BoundRange {
    /// The id of the column that `WITH ORDINALITY` adds.
    pub const ORDINALITY_ID: ColumnId = ColumnId::MAX;
}

/// One column, or those that `*` stands for, of a row that is no `FROM` item: the row that a check
/// tests, `NEW`, a parameter, or the result of a call. For a view's literal or constructor of a row
/// type, the columns that it lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoundFields {
    pub relation_id: Oid,
    pub column_ids: Vec<ColumnId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BoundCall {
    BuiltIn,
    Extension { argument_casts: ArgumentCasts },
    User { function_id: Oid, argument_casts: ArgumentCasts },
}

/// For each argument, the type of its parameter if the argument has another. If an array of rows has
/// determined the types of a polymorphic call, its row type follows. Commit 84ff84c6 and earlier
/// releases neither write nor read that entry.
pub type ArgumentCasts = Vec<Option<ValueType>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BoundLiteral {
    /// The value of a literal that depends on the time or the time zone, in a form that does not.
    Time(String),
    /// The ranks of enum labels, or the OIDs of a type such as `regclass`. `data_type` may be an
    /// array type, and otherwise there is one id.
    Names {
        #[serde(with = "super::storage::type_as_oid")]
        data_type: Type,
        ids: Vec<Option<i64>>,
    },
    /// A time literal from a catalog of version 1 or 2, which is still read in the time zone of
    /// each session. See [`Catalog::bind_legacy_time_literals`].
    LegacyTime(String, #[serde(with = "super::storage::type_as_oid")] Type),
}

impl BoundLiteral {
    /// Returns the content of a string literal that has the bound value in `catalog`.
    pub fn format(&self, catalog: &Catalog, format_oid: impl Fn(Oid, Type) -> String) -> String {
        let (data_type, ids) = match self {
            Self::Time(text) | Self::LegacyTime(text, _) => return text.clone(),
            Self::Names { data_type, ids } => (*data_type, ids),
        };
        let element_type = data_type.get_element_type().unwrap_or(data_type);
        let mut names = ids.iter().map(|&id| match element_type {
            Type::Enum(enum_id) => {
                let labels = catalog.find_enum(enum_id)?.get_labels();
                labels.iter().find(|label| Some(label.rank) == id).map(|label| label.text.clone())
            }
            _ => Some(format_oid(id?.try_into().ok()?, element_type)),
        });
        if element_type == data_type {
            return names.next().flatten().unwrap_or_default();
        }
        let elements = names.map(|name| name.map_or(Value::Null, Value::Text));
        format_text(&Value::Array(elements.collect()), &TimeZone::default())
    }
}

impl Catalog {
    /// Returns the id and the name of each column of the relation `id`, in ascending order.
    pub fn list_columns(&self, id: Oid) -> Vec<(ColumnId, &str)> {
        match self.get_object(id) {
            Some(Object::Table(table)) => {
                table.columns.iter().map(|column| (column.id, column.name.as_str())).collect()
            }
            Some(Object::View(view)) => {
                (1..).zip(view.columns.iter().map(|column| column.name.as_str())).collect()
            }
            Some(Object::Sequence(_)) => {
                (1..).zip(Sequence::COLUMNS.iter().map(|&(name, _)| name)).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn get_field_names(&self, fields: &BoundFields) -> Vec<&str> {
        let columns = self.list_columns(fields.relation_id).into_iter();
        columns.filter(|(id, _)| fields.column_ids.contains(id)).map(|(_, name)| name).collect()
    }
}
