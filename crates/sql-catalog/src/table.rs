//! Tables with their columns, indexes and constraints.

use celldb_sql_parser::ast::{Deferral, IndexMethod, IndexOptions, ReferentialAction};
use celldb_sql_types::{SqlError, SqlResult, Type};
use serde::{Deserialize, Serialize};

use super::{ColumnId, Oid, StoredExpr};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: Oid,
    pub name: String,
    /// In ascending order of id.
    pub columns: Vec<Column>,
    /// The highest column id so far, dropped columns included.
    pub last_column_id: ColumnId,
    /// The column whose value is the rowid. It is the only key of the primary key's index, and that
    /// index has no B-tree of its own.
    pub rowid_column_id: Option<ColumnId>,
    /// In creation order, which is the order in which violations are reported.
    pub indexes: Vec<Index>,
    /// In order of name, which is the order in which violations are reported.
    pub checks: Vec<Check>,
    /// In creation order.
    pub foreign_keys: Vec<ForeignKey>,
    #[serde(skip)]
    pub replica_identity: super::ReplicaIdentity,
    /// Present only in the private catalog of the statement that fills the table.
    #[serde(skip)]
    pub fill: Option<super::TableFill>,
    #[serde(skip)]
    pub materialization: Option<Box<super::Materialization>>,
    #[serde(skip)]
    pub commit_action: Option<celldb_sql_parser::ast::CommitAction>,
    #[serde(skip)]
    pub partitioning: super::Partitioning,
    pub comment: Option<String>,
}

impl Table {
    /// The id, name and type OID of PostgreSQL's hidden columns, whose names are reserved.
    pub const SYSTEM_COLUMNS: [(ColumnId, &str, Oid); 6] = [
        (-1, "ctid", 27),
        (-2, "xmin", 28),
        (-3, "cmin", 29),
        (-4, "xmax", 28),
        (-5, "cmax", 29),
        (-6, "tableoid", 26),
    ];

    pub fn find_column(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.name == name)
    }

    /// Returns the index in `columns` of the column that an index or a constraint refers to.
    pub fn get_column_index(&self, id: ColumnId) -> SqlResult<usize> {
        self.columns.binary_search_by_key(&id, |column| column.id).map_err(|_| {
            SqlError::internal(format!("table \"{}\" has no column with id {id}", self.name))
        })
    }

    pub fn get_column(&self, id: ColumnId) -> SqlResult<&Column> {
        Ok(&self.columns[self.get_column_index(id)?])
    }

    /// Returns `None` if `key` is an expression.
    pub fn find_key_column(&self, key: &IndexKey) -> Option<&Column> {
        self.get_column(key.get_column_id()?).ok()
    }

    pub fn get_column_mut(&mut self, id: ColumnId) -> SqlResult<&mut Column> {
        let index = self.get_column_index(id)?;
        Ok(&mut self.columns[index])
    }

    pub fn get_column_names(&self, ids: &[ColumnId]) -> SqlResult<Vec<&str>> {
        ids.iter().map(|&id| Ok(self.get_column(id)?.name.as_str())).collect()
    }

    /// Returns the columns that `expression` uses, in order of first use.
    pub fn get_used_column_ids(&self, expression: &StoredExpr) -> Vec<ColumnId> {
        expression.column_names.iter().filter_map(|name| Some(self.find_column(name)?.id)).collect()
    }

    /// Returns whether `expression` uses the row as one value, by the name of the table.
    pub fn is_whole_row_used(&self, expression: &StoredExpr) -> bool {
        !expression.column_names.iter().all(|name| self.has_column_name(name))
    }

    /// Returns whether a column or a system column is called `name`.
    pub fn has_column_name(&self, name: &str) -> bool {
        self.find_column(name).is_some()
            || Self::SYSTEM_COLUMNS.iter().any(|&(_, system_name, _)| system_name == name)
    }

    /// Returns the columns that `index` uses in any way.
    pub fn get_index_column_ids(&self, index: &Index) -> Vec<ColumnId> {
        match index.get_expressions().any(|stored| self.is_whole_row_used(stored)) {
            true => self.columns.iter().map(|column| column.id).collect(),
            false => self.list_named_column_ids(index),
        }
    }

    /// Returns the columns that the definition of `index` names.
    pub(crate) fn list_named_column_ids(&self, index: &Index) -> Vec<ColumnId> {
        let operand_ids =
            index.get_expressions().flat_map(|stored| self.get_used_column_ids(stored));
        let key_ids = index.keys.iter().filter_map(IndexKey::get_column_id);
        key_ids.chain(index.included_column_ids.iter().copied()).chain(operand_ids).collect()
    }

    /// Returns the key constraints, the checks and the foreign keys.
    pub fn get_constraints(&self) -> impl Iterator<Item = Constraint<'_>> {
        let keys = self.indexes.iter();
        keys.filter_map(|index| Some(Constraint::Key(index, index.constraint.as_ref()?)))
            .chain(self.checks.iter().map(Constraint::Check))
            .chain(self.foreign_keys.iter().map(Constraint::ForeignKey))
    }

    pub fn find_constraint(&self, name: &str) -> Option<Constraint<'_>> {
        self.get_constraints().find(|constraint| constraint.get_name() == name)
    }

    /// Returns the expressions of all defaults, checks, indexes and partition keys.
    pub fn get_expressions_mut(&mut self) -> Vec<&mut StoredExpr> {
        let mut expressions: Vec<_> = self.checks.iter_mut().map(|c| &mut c.condition).collect();
        for default in self.columns.iter_mut().filter_map(|column| column.default.as_mut()) {
            if let ColumnDefault::Expression(value) | ColumnDefault::Generated(value) = default {
                expressions.push(value);
            }
        }
        expressions.extend(self.indexes.iter_mut().flat_map(Index::get_expressions_mut));
        for key in self.partitioning.key.iter_mut().flat_map(|key| &mut key.keys) {
            if let IndexKeyValue::Expression(value) = &mut key.value {
                expressions.push(value);
            }
        }
        expressions
    }

    pub fn find_primary_key(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.is_primary_key())
    }

    /// Returns whether `index` is implemented by the rowid instead of a B-tree of its own.
    pub fn is_rowid_index(&self, index: &Index) -> bool {
        self.rowid_column_id.is_some() && index.is_primary_key()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub name: String,
    #[serde(with = "super::storage::type_as_oid")]
    pub data_type: Type,
    pub type_modifier: i32,
    /// The OID of the domain, the composite type or the array of one, that `data_type` represents.
    #[serde(skip)]
    pub domain_id: Option<Oid>,
    pub is_not_null: bool,
    pub default: Option<ColumnDefault>,
    pub comment: Option<String>,
}

impl Column {
    /// Returns a nullable column without a default.
    pub fn new(id: ColumnId, name: &str, data_type: Type, type_modifier: i32) -> Self {
        let name = name.to_owned();
        Self {
            id,
            name,
            data_type,
            type_modifier,
            domain_id: None,
            is_not_null: false,
            default: None,
            comment: None,
        }
    }

    pub fn is_generated(&self) -> bool {
        matches!(self.default, Some(ColumnDefault::Generated(_)))
    }

    /// Returns the expression of a default or of a generated column.
    pub fn get_expression(&self) -> Option<&StoredExpr> {
        match self.default.as_ref()? {
            ColumnDefault::Expression(value) | ColumnDefault::Generated(value) => Some(value),
            ColumnDefault::Identity { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnDefault {
    /// Needs an assignment cast to the column's type. A `serial` column calls `nextval` here.
    Expression(StoredExpr),
    Identity {
        sequence_id: Oid,
        is_always: bool,
    },
    /// `GENERATED ALWAYS AS (...) STORED`, over the row's other columns.
    Generated(StoredExpr),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub id: Oid,
    /// Also the name of `constraint`.
    pub name: String,
    pub is_unique: bool,
    pub constraint: Option<KeyConstraint>,
    pub keys: Vec<IndexKey>,
    /// `INCLUDE` columns. A unique index does not store them.
    pub included_column_ids: Vec<ColumnId>,
    pub predicate: Option<StoredExpr>,
    #[serde(skip)]
    pub options: IndexOptions,
    pub comment: Option<String>,
}

impl Index {
    /// Returns whether the index has a tree.
    pub fn is_built(&self) -> bool {
        self.options.method != IndexMethod::UnbuiltGin
    }

    pub fn is_primary_key(&self) -> bool {
        self.constraint.as_ref().is_some_and(|constraint| constraint.is_primary)
    }

    /// Returns the keys that are expressions, and the predicate.
    pub fn get_expressions(&self) -> impl Iterator<Item = &StoredExpr> {
        let keys = self.keys.iter().filter_map(|key| match &key.value {
            IndexKeyValue::Column(_) => None,
            IndexKeyValue::Expression(expression) => Some(expression),
        });
        keys.chain(&self.predicate)
    }

    /// The order of the result is part of the disk format.
    pub(crate) fn get_expressions_mut(&mut self) -> impl Iterator<Item = &mut StoredExpr> {
        let keys = self.keys.iter_mut().filter_map(|key| match &mut key.value {
            IndexKeyValue::Column(_) => None,
            IndexKeyValue::Expression(expression) => Some(expression),
        });
        self.predicate.iter_mut().chain(keys)
    }

    /// Returns the key columns, or `None` if a key is an expression.
    pub fn get_column_ids(&self) -> Option<Vec<ColumnId>> {
        self.keys.iter().map(IndexKey::get_column_id).collect()
    }
}

/// Anything that has a row in `pg_constraint`.
#[derive(Clone, Copy, Debug)]
pub enum Constraint<'a> {
    Key(&'a Index, &'a KeyConstraint),
    Check(&'a Check),
    ForeignKey(&'a ForeignKey),
}

impl<'a> Constraint<'a> {
    pub fn as_foreign_key(self) -> Option<&'a ForeignKey> {
        if let Self::ForeignKey(key) = self { Some(key) } else { None }
    }

    pub fn get_deferral(self) -> Deferral {
        match self {
            Self::Key(index, _) => index.get_deferral(),
            Self::Check(_) => Deferral::NotDeferrable,
            Self::ForeignKey(key) => key.deferral,
        }
    }

    pub fn is_validated(self) -> bool {
        match self {
            Self::Key(..) => true,
            Self::Check(Check { is_validated, .. })
            | Self::ForeignKey(ForeignKey { is_validated, .. }) => *is_validated,
        }
    }

    /// Returns the columns of `table` that the constraint restricts.
    pub fn get_column_ids(self, table: &Table) -> Vec<ColumnId> {
        match self {
            Self::Key(index, _) => {
                index.list_declared_keys().into_iter().filter_map(IndexKey::get_column_id).collect()
            }
            Self::Check(check) => table.get_used_column_ids(&check.condition),
            Self::ForeignKey(key) => key.column_ids.clone(),
        }
    }

    pub fn get_id(self) -> Oid {
        match self {
            Self::Key(_, KeyConstraint { id, .. })
            | Self::Check(Check { id, .. })
            | Self::ForeignKey(ForeignKey { id, .. }) => *id,
        }
    }

    pub fn get_name(self) -> &'a str {
        match self {
            Self::Key(Index { name, .. }, _)
            | Self::Check(Check { name, .. })
            | Self::ForeignKey(ForeignKey { name, .. }) => name,
        }
    }
}

/// The `PRIMARY KEY`, `UNIQUE` or `EXCLUDE` constraint that an index implements.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyConstraint {
    pub id: Oid,
    pub is_primary: bool,
    #[serde(skip)]
    pub exclusion: Option<super::Exclusion>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexKey {
    pub value: IndexKeyValue,
    pub is_descending: bool,
    /// As declared. The stored index always treats NULL as the smallest value.
    pub is_nulls_first: bool,
    /// As declared. Every supported operator class has the default order.
    pub operator_class: Option<String>,
}

impl IndexKey {
    pub fn get_column_id(&self) -> Option<ColumnId> {
        match self.value {
            IndexKeyValue::Column(id) => Some(id),
            IndexKeyValue::Expression(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum IndexKeyValue {
    Column(ColumnId),
    Expression(StoredExpr),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub id: Oid,
    pub name: String,
    pub condition: StoredExpr,
    /// False while rows that precede the constraint are unchecked (`NOT VALID`).
    pub is_validated: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub id: Oid,
    pub name: String,
    pub column_ids: Vec<ColumnId>,
    pub referenced_table_id: Oid,
    /// Parallel to `column_ids`. The types of a pair are comparable but may differ.
    pub referenced_column_ids: Vec<ColumnId>,
    /// The unique index on the referenced columns, whose keys may be in another order.
    pub referenced_index_id: Oid,
    pub is_match_full: bool,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    pub deferral: Deferral,
    /// False while rows that precede the constraint are unchecked (`NOT VALID`).
    pub is_validated: bool,
    pub comment: Option<String>,
}

impl ForeignKey {
    /// Returns, for each column of the key in `table`, the cast that must follow its value in a
    /// comparison with `referenced_table`. PostgreSQL compares in the referenced type, which is
    /// not always the one that `=` chooses.
    pub fn list_casts(&self, table: &Table, referenced_table: &Table) -> SqlResult<Vec<String>> {
        let format_cast = |(&id, &referenced_id)| {
            let source = table.get_column(id)?.data_type;
            let target = referenced_table.get_column(referenced_id)?.data_type;
            let is_needed = source != target
                && matches!((source, target), (Type::Bpchar, _) | (_, Type::Bpchar | Type::Float4));
            Ok(if is_needed { format!("::{}", target.get_name()) } else { String::new() })
        };
        self.column_ids.iter().zip(&self.referenced_column_ids).map(format_cast).collect()
    }
}
