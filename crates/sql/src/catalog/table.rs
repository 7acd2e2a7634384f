//! Tables with their columns, indexes and constraints.
//!
//! In SQLite a table is `t<id>`, a column is `c<id>` and an index is `i<id>`. Columns have a
//! collation and no affinity. SQLite enforces only uniqueness. A dropped column remains in
//! SQLite, and a column that was added later has a SQLite default for the rows that precede it,
//! so an insert must list exactly the columns in [`Table::columns`].

use celldb_sql_parser::ast::{Deferral, ReferentialAction};
use celldb_sql_types::{SqlError, SqlResult, Type};
use serde::{Deserialize, Serialize};

use super::{ColumnId, Oid, StoredExpr};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: Oid,
    pub name: String,
    /// In ascending order of id.
    pub columns: Vec<Column>,
    /// The highest column id so far, dropped columns included.
    pub last_column_id: ColumnId,
    /// The column that SQLite declares `INTEGER PRIMARY KEY`, which makes it the rowid. It is the
    /// only key of the primary key's index, and that index does not exist in SQLite.
    pub rowid_column_id: Option<ColumnId>,
    /// In creation order, which is the order in which violations are reported.
    pub indexes: Vec<Index>,
    /// In order of name, which is the order in which violations are reported.
    pub checks: Vec<Check>,
    /// In creation order.
    pub foreign_keys: Vec<ForeignKey>,
    pub comment: Option<String>,
}

impl Table {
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

    pub fn find_primary_key(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.is_primary_key())
    }

    /// Returns whether `index` is implemented by the rowid instead of a SQLite index.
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
    pub is_not_null: bool,
    pub default: Option<ColumnDefault>,
    pub comment: Option<String>,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub id: Oid,
    /// Also the name of `constraint`.
    pub name: String,
    pub is_unique: bool,
    pub constraint: Option<KeyConstraint>,
    pub keys: Vec<IndexKey>,
    /// `INCLUDE` columns, which are reported in the system catalogs but not stored in the index.
    pub included_column_ids: Vec<ColumnId>,
    pub predicate: Option<StoredExpr>,
    pub comment: Option<String>,
}

impl Index {
    pub fn is_primary_key(&self) -> bool {
        self.constraint.as_ref().is_some_and(|constraint| constraint.is_primary)
    }

    /// Returns the key columns, or `None` if a key is an expression.
    pub fn get_column_ids(&self) -> Option<Vec<ColumnId>> {
        self.keys.iter().map(IndexKey::get_column_id).collect()
    }
}

/// The `PRIMARY KEY` or `UNIQUE` constraint that an index implements.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyConstraint {
    pub id: Oid,
    pub is_primary: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexKey {
    pub value: IndexKeyValue,
    pub is_descending: bool,
    /// As declared. The SQLite index always treats NULL as the smallest value.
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
