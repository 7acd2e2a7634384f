//! The kinds of object in a catalog.

use std::sync::Arc;

use celldb_sql_parser::ast::ObjectKind;
use celldb_sql_types::{EnumType, Type};
use serde::{Deserialize, Serialize};

use super::settings::SETTINGS_ID;
use super::{
    Bindings, ColumnId, Composite, DatabaseSettings, Domain, Extension, Function, Index,
    LegacyViewUsage, Oid, Schema, StoredExpr, StoredQuery, Table, Trigger,
};

/// The unit in which a catalog is stored. The order of the variants is part of the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Object {
    Table(Table),
    View(View),
    Sequence(Sequence),
    Enum(Enum),
    Function(Function),
    Trigger(Trigger),
    Extension(Extension),
    Domain(Domain),
    Settings(DatabaseSettings),
    Schema(Schema),
    Composite(Composite),
    Publication(super::Publication),
    PublicationMember(super::PublicationMember),
    Role(super::Role),
    Security(super::Security),
    Policy(super::Policy),
}

impl Object {
    pub fn get_id(&self) -> Oid {
        match self {
            Self::Table(Table { id, .. })
            | Self::View(View { id, .. })
            | Self::Sequence(Sequence { id, .. })
            | Self::Enum(Enum { id, .. })
            | Self::Function(Function { id, .. })
            | Self::Trigger(Trigger { id, .. })
            | Self::Extension(Extension { id, .. })
            | Self::Schema(Schema { id, .. })
            | Self::Composite(Composite { id, .. })
            | Self::Publication(super::Publication { id, .. })
            | Self::PublicationMember(super::PublicationMember { id, .. })
            | Self::Domain(Domain { id, .. }) => *id,
            Self::Settings(_) => SETTINGS_ID,
            Self::Role(role) => role.id,
            Self::Policy(policy) => policy.id,
            Self::Security(security) => security.object_id + super::security::SECURITY_ID_OFFSET,
        }
    }

    pub fn as_table(&self) -> Option<&Table> {
        if let Self::Table(table) = self { Some(table) } else { None }
    }

    pub fn as_view(&self) -> Option<&View> {
        if let Self::View(view) = self { Some(view) } else { None }
    }

    pub fn as_sequence(&self) -> Option<&Sequence> {
        if let Self::Sequence(sequence) = self { Some(sequence) } else { None }
    }

    pub fn as_enum(&self) -> Option<&Enum> {
        if let Self::Enum(user_enum) = self { Some(user_enum) } else { None }
    }

    pub fn as_domain(&self) -> Option<&Domain> {
        if let Self::Domain(domain) = self { Some(domain) } else { None }
    }

    pub fn as_function(&self) -> Option<&Function> {
        if let Self::Function(function) = self { Some(function) } else { None }
    }

    pub fn as_schema(&self) -> Option<&Schema> {
        if let Self::Schema(schema) = self { Some(schema) } else { None }
    }

    pub fn as_composite(&self) -> Option<&Composite> {
        if let Self::Composite(composite) = self { Some(composite) } else { None }
    }

    /// Returns the name of the type that the object defines.
    pub fn get_type_name(&self) -> Option<&str> {
        match self {
            Self::Table(Table { name, .. })
            | Self::View(View { name, .. })
            | Self::Domain(Domain { name, .. })
            | Self::Composite(Composite { name, .. }) => Some(name),
            Self::Enum(user_enum) => Some(&user_enum.definition.name),
            _ => None,
        }
    }

    pub fn as_trigger(&self) -> Option<&Trigger> {
        if let Self::Trigger(trigger) = self { Some(trigger) } else { None }
    }

    /// Returns the defaults, the checks and the expressions of indexes.
    pub fn get_expressions_mut(&mut self) -> Vec<&mut StoredExpr> {
        match self {
            Self::Table(table) => table.get_expressions_mut(),
            Self::Domain(Domain { checks, default, .. }) => {
                checks.iter_mut().map(|check| &mut check.condition).chain(default).collect()
            }
            Self::Function(Function { parameters, .. }) => {
                parameters.iter_mut().flat_map(|parameter| &mut parameter.default).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the bindings of all definitions, in an order that is part of the disk format.
    pub fn get_bindings_mut(&mut self) -> Vec<&mut Arc<Bindings>> {
        match self {
            Self::View(view) => vec![&mut view.query.bindings],
            Self::Policy(super::Policy { filter, check, .. }) => {
                filter.iter_mut().chain(check).map(|query| &mut query.bindings).collect()
            }
            Self::Table(Table { materialization: Some(materialization), indexes, .. }) => {
                let expressions = indexes.iter_mut().flat_map(Index::get_expressions_mut);
                expressions
                    .map(|stored| &mut stored.bindings)
                    .chain([&mut materialization.query.bindings])
                    .collect()
            }
            Self::Trigger(Trigger { condition, .. }) => {
                condition.iter_mut().map(|body| body.bindings.get_or_insert_default()).collect()
            }
            Self::Function(Function { parameters, body, .. }) => {
                let defaults = parameters.iter_mut().flat_map(|parameter| &mut parameter.default);
                defaults.map(|default| &mut default.bindings).chain(&mut body.bindings).collect()
            }
            _ => {
                self.get_expressions_mut().into_iter().map(|stored| &mut stored.bindings).collect()
            }
        }
    }

    /// Returns the text of each definition that has [bindings](Self::get_bindings_mut).
    pub fn list_bound_texts(&self) -> Vec<String> {
        let mut copy = self.clone();
        let expressions = copy.get_expressions_mut().into_iter();
        let mut texts = Vec::from_iter(expressions.map(|stored| std::mem::take(&mut stored.text)));
        match copy {
            Self::View(view) => texts.push(view.query.text),
            Self::Policy(policy) => {
                texts.extend(policy.filter.into_iter().chain(policy.check).map(|query| query.text))
            }
            Self::Table(table) => texts.extend(table.materialization.map(|view| view.query.text)),
            Self::Trigger(trigger) => texts.extend(trigger.condition.map(|body| body.text)),
            Self::Function(function) if function.body.bindings.is_some() => {
                texts.push(function.body.text)
            }
            _ => {}
        }
        texts
    }

    /// Returns the object itself if it is a relation, followed by its indexes.
    pub fn get_relations(&self) -> impl Iterator<Item = Relation<'_>> {
        let relation = match self {
            Self::Table(table) => Some(Relation::Table(table)),
            Self::View(view) => Some(Relation::View(view)),
            Self::Sequence(sequence) => Some(Relation::Sequence(sequence)),
            Self::Enum(_)
            | Self::Function(_)
            | Self::Trigger(_)
            | Self::Extension(_)
            | Self::Domain(_)
            | Self::Schema(_)
            | Self::Composite(_)
            | Self::Publication(_)
            | Self::PublicationMember(_)
            | Self::Role(_)
            | Self::Security(_)
            | Self::Policy(_)
            | Self::Settings(_) => None,
        };
        let indexes = self
            .as_table()
            .into_iter()
            .flat_map(|table| table.indexes.iter().map(move |index| Relation::Index(table, index)));
        relation.into_iter().chain(indexes)
    }
}

/// The relations of a schema share one namespace.
#[derive(Clone, Copy, Debug)]
pub enum Relation<'a> {
    Table(&'a Table),
    View(&'a View),
    Sequence(&'a Sequence),
    Index(&'a Table, &'a Index),
}

impl<'a> Relation<'a> {
    pub fn get_id(self) -> Oid {
        match self {
            Self::Table(Table { id, .. })
            | Self::View(View { id, .. })
            | Self::Sequence(Sequence { id, .. })
            | Self::Index(_, Index { id, .. }) => *id,
        }
    }

    /// Returns the id of the object that is or contains the relation.
    pub fn get_object_id(self) -> Oid {
        if let Self::Index(table, _) = self { table.id } else { self.get_id() }
    }

    pub fn get_name(self) -> &'a str {
        match self {
            Self::Table(Table { name, .. })
            | Self::View(View { name, .. })
            | Self::Sequence(Sequence { name, .. })
            | Self::Index(_, Index { name, .. }) => name,
        }
    }

    pub fn get_kind(self) -> ObjectKind {
        match self {
            Self::Table(Table { materialization: Some(_), .. }) => ObjectKind::MaterializedView,
            Self::Table(_) => ObjectKind::Table,
            Self::View(_) => ObjectKind::View,
            Self::Sequence(_) => ObjectKind::Sequence,
            Self::Index(..) => ObjectKind::Index,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub id: Oid,
    pub name: String,
    pub columns: Vec<ViewColumn>,
    pub query: StoredQuery,
    pub legacy_usage: LegacyViewUsage,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewColumn {
    pub name: String,
    #[serde(with = "super::storage::type_as_oid")]
    pub data_type: Type,
    pub type_modifier: i32,
    /// The domain of which `data_type` is the base type.
    #[serde(skip)]
    pub domain_id: Option<Oid>,
    pub comment: Option<String>,
}

/// The definition of a sequence. Its position is kept by the host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    pub id: Oid,
    pub name: String,
    /// The key under which the host keeps the position. A restart allocates a new one, so that a
    /// rollback returns to the previous position. The statement that allocates a `state_id` also
    /// sets its position, so an id that a rolled-back transaction used may be allocated again.
    pub state_id: Oid,
    #[serde(with = "super::storage::type_as_oid")]
    pub data_type: Type,
    pub start: i64,
    pub increment: i64,
    pub minimum: i64,
    pub maximum: i64,
    pub cache_size: i64,
    pub is_cyclic: bool,
    pub owner: Option<SequenceOwner>,
    pub comment: Option<String>,
}

impl Sequence {
    /// The columns of a sequence's only row.
    pub const COLUMNS: &[(&str, Type)] =
        &[("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)];

    pub fn is_identity(&self) -> bool {
        self.owner.is_some_and(|owner| owner.is_identity)
    }
}

/// The column with which a sequence is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceOwner {
    pub table_id: Oid,
    pub column_id: ColumnId,
    pub is_identity: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enum {
    pub id: Oid,
    pub definition: EnumType,
    pub comment: Option<String>,
}
