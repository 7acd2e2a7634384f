//! What a transaction knows about a table. It is logical, so databases with equal schemas share it.

use std::fmt::Debug;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, StoredValue, Term, Type, Value};

use crate::key::{Key, create_row_key, encode_field};
use crate::{AccessPath, ColumnSet};

/// The catalog's id of a table. For a table lock, also that of a view or a sequence.
pub type TableId = u32;

/// The key of a row in its table. It is the value of [`TableSchema::row_id_column`] if there is one.
/// Otherwise an insert obtains it from a counter, and it is final before the commit.
pub type RowId = i64;

/// One value for each of [`TableSchema::columns`].
pub type Row = Arc<[Value]>;

/// A "column index" or an "index number" is an offset into `columns` or `indexes`.
#[derive(Clone, Debug)]
pub struct TableSchema {
    pub id: TableId,
    pub columns: Vec<ColumnSchema>,
    /// The index of each column of a composite type, with the types that its stored values lack.
    pub composite_columns: Vec<(usize, Arc<celldb_sql_types::FieldTypes>)>,
    /// The index of the integer primary key column that is the [`RowId`]. That key has no entry in
    /// `indexes`.
    pub row_id_column: Option<usize>,
    pub indexes: Vec<IndexSchema>,
    /// Whether only one session can see the table, so that its writes need no serial order.
    pub is_temporary: bool,
    /// Present if the change feed has its changes.
    pub published: Option<Arc<crate::PublishedTable>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnSchema {
    /// The catalog's id, which does not change when another column is dropped.
    pub id: u32,
    pub data_type: Type,
}

#[derive(Clone, Debug)]
pub struct IndexSchema {
    pub id: u32,
    pub keys: Vec<KeySchema>,
    pub uniqueness: Uniqueness,
    /// The `WHERE` of a partial index.
    pub predicate: Option<Arc<dyn RowExpression>>,
    /// The columns that `keys` and `predicate` use.
    pub used_columns: ColumnSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uniqueness {
    NotUnique,
    NullsDistinct,
    NullsNotDistinct,
}

/// Null is the lowest value of a key, so it comes last if `is_descending`.
#[derive(Clone, Debug)]
pub struct KeySchema {
    pub source: KeySource,
    pub data_type: Type,
    pub is_descending: bool,
}

#[derive(Clone, Debug)]
pub enum KeySource {
    Column(usize),
    Expression(Arc<dyn RowExpression>),
    /// The only key of an inverted index, which has an entry for each term of a row.
    Terms(Arc<dyn TermSource>),
}

/// Like a [`RowExpression`], but with any number of results.
pub trait TermSource: Debug + Send + Sync {
    /// Returns distinct terms in ascending order.
    fn list_terms(&self, row: &[Value], context: &dyn Context) -> SqlResult<Vec<Term>>;
}

/// An immutable expression over a whole row. It is also evaluated outside statements, at commit.
pub trait RowExpression: Debug + Send + Sync {
    fn evaluate(&self, row: &[Value], context: &dyn Context) -> SqlResult<Value>;
}

impl TableSchema {
    /// Returns the trees in which no two rows have the same key.
    pub fn list_unique_paths(&self) -> impl Iterator<Item = AccessPath> {
        let is_unique = |&number: &usize| self.indexes[number].uniqueness != Uniqueness::NotUnique;
        let indexes = (0..self.indexes.len()).filter(is_unique).map(AccessPath::Index);
        self.row_id_column.map(|_| AccessPath::Table).into_iter().chain(indexes)
    }

    /// Returns whether both schemas give each row the same keys. Expressions and composite types
    /// count as different.
    pub(crate) fn has_equal_trees(&self, other: &Self) -> bool {
        let are_keys_equal = |(left, right): (&KeySchema, &KeySchema)| {
            matches!((&left.source, &right.source), (KeySource::Column(left), KeySource::Column(right)) if left == right)
                && (left.data_type, left.is_descending) == (right.data_type, right.is_descending)
        };
        let are_indexes_equal = |(left, right): (&IndexSchema, &IndexSchema)| {
            (left.id, left.uniqueness, left.keys.len())
                == (right.id, right.uniqueness, right.keys.len())
                && left.predicate.is_none()
                && right.predicate.is_none()
                && left.keys.iter().zip(&right.keys).all(are_keys_equal)
        };
        (self.id, self.row_id_column, &self.columns)
            == (other.id, other.row_id_column, &other.columns)
            && self.composite_columns.is_empty()
            && other.composite_columns.is_empty()
            && self.indexes.len() == other.indexes.len()
            && self.indexes.iter().zip(&other.indexes).all(are_indexes_equal)
    }

    /// Returns the columns that determine whether and where `path` has an entry for a row.
    pub(crate) fn get_key_columns(&self, path: AccessPath) -> ColumnSet {
        match path {
            AccessPath::Table => self.row_id_column.into_iter().collect(),
            AccessPath::Index(number) => self.indexes[number].used_columns.clone(),
        }
    }

    /// Returns the columns of all unique keys.
    pub(crate) fn get_unique_columns(&self) -> ColumnSet {
        self.list_unique_paths().map(|path| self.get_key_columns(path)).collect()
    }

    pub(crate) fn get_index_id(&self, path: AccessPath) -> Option<u32> {
        match path {
            AccessPath::Table => None,
            AccessPath::Index(number) => Some(self.indexes[number].id),
        }
    }

    /// Returns the key of a row in `path`, or `None` if a partial index excludes the row.
    pub(crate) fn compute_key(
        &self,
        path: AccessPath,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<Option<Key>> {
        match path {
            AccessPath::Table => Ok(Some(create_row_key(row_id))),
            AccessPath::Index(number) => self.indexes[number].compute_key(row, context),
        }
    }

    /// Returns the value of `row_id_column`, if the table has one.
    pub(crate) fn find_row_id(&self, row: &[Value]) -> Option<RowId> {
        row[self.row_id_column?].as_int()
    }

    /// Returns the key of `row` in the unique tree `path`, or `None` if it cannot be a duplicate.
    pub(crate) fn compute_unique_key(
        &self,
        path: AccessPath,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<Option<Key>> {
        let AccessPath::Index(number) = path else {
            return Ok(self.find_row_id(row).map(create_row_key));
        };
        let index = &self.indexes[number];
        Ok(index.compute_key(row, context)?.filter(|key| index.requires_uniqueness(key)))
    }
}

impl KeySchema {
    /// The key of an inverted index has no single value, and gives null.
    pub fn evaluate(&self, row: &[Value], context: &dyn Context) -> SqlResult<Value> {
        match &self.source {
            KeySource::Column(index) => Ok(row[*index].copy()),
            KeySource::Expression(expression) => expression.evaluate(row, context),
            KeySource::Terms(_) => Ok(Value::Null),
        }
    }
}

impl IndexSchema {
    /// Returns whether at most one row may have `key`.
    pub fn requires_uniqueness(&self, key: &Key) -> bool {
        match self.uniqueness {
            Uniqueness::NotUnique => false,
            Uniqueness::NullsDistinct => !key.contains(&StoredValue::Null),
            Uniqueness::NullsNotDistinct => true,
        }
    }

    pub fn includes_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        let Some(predicate) = &self.predicate else { return Ok(true) };
        Ok(matches!(predicate.evaluate(row, context)?, Value::Bool(true)))
    }

    /// Returns `None` unless the index is inverted.
    #[inline]
    pub fn get_term_source(&self) -> Option<&dyn TermSource> {
        if let KeySource::Terms(source) = &self.keys.first()?.source {
            Some(&**source)
        } else {
            None
        }
    }

    /// Returns the key of `row`, or `None` if the predicate excludes the row or the index is inverted.
    pub fn compute_key(&self, row: &[Value], context: &dyn Context) -> SqlResult<Option<Key>> {
        if !self.includes_row(row, context)? {
            return Ok(None);
        }
        let mut fields = Key::with_capacity(self.keys.len());
        for key in &self.keys {
            fields.push(match &key.source {
                KeySource::Column(index) => encode_field(&row[*index], key.data_type, context)?,
                KeySource::Expression(expression) => {
                    encode_field(&expression.evaluate(row, context)?, key.data_type, context)?
                }
                KeySource::Terms(source) => return source.list_terms(row, context).map(|_| None),
            });
        }
        Ok(Some(fields))
    }

    /// Returns whether a foreign key can refer to the index.
    pub fn is_referenceable(&self) -> bool {
        self.uniqueness != Uniqueness::NotUnique && !self.has_expression()
    }

    pub(crate) fn has_expression(&self) -> bool {
        self.predicate.is_some()
            || self.keys.iter().any(|key| !matches!(key.source, KeySource::Column(_)))
    }
}
