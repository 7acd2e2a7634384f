//! The B-tree searches of a statement whose keys are known before it runs.
//!
//! They are hints, with which the engine fetches all their pages in one round trip. No answer
//! depends on them.

use celldb_sql_types::{Category, Collation, StoredValue, Type, Value, encode_storage};

use super::Plan;
use crate::catalog::{Catalog, ColumnId, Index, IndexKey, Oid, Table};
use crate::environment::CompileContext;
use crate::lower::index_layout::is_chronological;
use crate::tree::{
    Action, ColumnRef, Comparison, Expr, ExprKind, Field, FromItem, InsertSource, Modification,
    Query, QueryBody, SourceId, Statement, Step,
};

/// Bounds the memory of a plan. The leaves of a larger statement are fetched as it runs.
const MAX_SEARCH_COUNT: usize = 64;

/// A descent to one position in a table or an index.
#[derive(Clone, Debug, PartialEq)]
pub struct KeySearch<V> {
    /// The id of the table or the index.
    pub btree_id: Oid,
    /// A prefix of the key. A table's only key is the rowid.
    pub prefix: Vec<KeyField<V>>,
    /// Whether the position follows the entries that have the prefix, instead of preceding them.
    pub is_after_prefix: bool,
    pub is_insert: bool,
    /// The table from which the statement then reads the row of a matching entry.
    pub row_table_id: Option<Oid>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct KeyField<V> {
    pub value: V,
    pub collation: Collation,
    pub is_descending: bool,
}

/// What a plan knows of its reads. Each expression is a constant or a parameter.
#[derive(Debug, Default)]
pub(super) struct AccessHints {
    searches: Vec<KeySearch<Expr>>,
    row_limit: Option<Expr>,
}

impl Plan {
    pub fn count_key_searches(&self) -> usize {
        self.hints.searches.len()
    }

    pub fn list_key_searches<'a>(
        &'a self,
        parameters: &'a [Value],
    ) -> impl Iterator<Item = KeySearch<StoredValue<'a>>> {
        let context = CompileContext::new(&self.catalog);
        self.hints.searches.iter().filter_map(move |search| {
            let bind_field = |field: &'a KeyField<Expr>| {
                let KeyField { value: ref operand, collation, is_descending } = *field;
                let value = get_operand_value(operand, parameters)?;
                let value = encode_storage(value, operand.data_type, &context).ok()?;
                Some(KeyField { value, collation, is_descending })
            };
            let prefix = search.prefix.iter().map(bind_field).collect::<Option<_>>()?;
            let KeySearch { btree_id, is_after_prefix, is_insert, row_table_id, .. } = *search;
            Some(KeySearch { btree_id, prefix, is_after_prefix, is_insert, row_table_id })
        })
    }

    /// Returns the `LIMIT` of a query, if it is a constant or a parameter.
    pub fn find_row_limit(&self, parameters: &[Value]) -> Option<usize> {
        match get_operand_value(self.hints.row_limit.as_ref()?, parameters)? {
            Value::Int(limit) => usize::try_from(*limit).ok(),
            _ => None,
        }
    }
}

impl AccessHints {
    pub fn new(statement: &Statement, catalog: &Catalog) -> Self {
        let mut hints = Self::default();
        let stored_steps = statement.stored_tables.iter().map(|table| &table.step);
        for step in stored_steps.chain([&statement.main]) {
            match step {
                Step::Query(query) => hints.add_query(query, catalog),
                Step::Modification(modification) => hints.add_modification(modification, catalog),
            };
        }
        hints
    }

    fn add_search(&mut self, search: KeySearch<Expr>) {
        if self.searches.len() < MAX_SEARCH_COUNT && !self.searches.contains(&search) {
            self.searches.push(search);
        }
    }

    fn add_query(&mut self, query: &Query, catalog: &Catalog) -> Option<()> {
        let QueryBody::Select(select) = &query.body else { return None };
        if let Some(limit) = &select.limit {
            limit.visit(&mut |node| {
                self.row_limit = self.row_limit.take().or_else(|| find_operand(node).cloned())
            });
        }
        match &select.from[..] {
            [FromItem::Subquery { query, .. }] => self.add_query(query, catalog),
            &[FromItem::Table { id: source, table_id }] => {
                let reads_column = |id| {
                    let is_column = |column| is_table_column(column, source, id);
                    query.get_expressions().iter().any(|expr| expr.references(is_column))
                };
                let table = catalog.get_table(table_id).ok()?;
                self.add_filter(table, source, select.filter.as_ref()?, reads_column)
            }
            _ => None,
        }
    }

    fn add_modification(&mut self, modification: &Modification, catalog: &Catalog) -> Option<()> {
        let table = catalog.get_table(modification.table_id).ok()?;
        match &modification.action {
            Action::Insert { source: InsertSource::Values(rows), .. } => {
                for row in rows.iter().take(MAX_SEARCH_COUNT) {
                    self.add_insert(table, row, catalog);
                }
                Some(())
            }
            Action::Insert { .. } => None,
            Action::Update { search, .. } | Action::Delete { search } => {
                self.add_filter(table, SourceId::TARGET, search.filter.as_ref()?, |_| true)
            }
        }
    }

    /// Adds the rows that `filter` selects by a unique key, with an equality or a list of values.
    fn add_filter(
        &mut self,
        table: &Table,
        source: SourceId,
        filter: &Expr,
        reads_column: impl Fn(ColumnId) -> bool,
    ) -> Option<()> {
        let conditions = filter.get_conjuncts();
        let find_values = |key: &IndexKey| {
            let id = key.get_column_id()?;
            conditions.iter().find_map(|condition| list_selected_values(condition, source, id))
        };
        let (index, value_lists) =
            list_full_indexes(table).filter(|index| index.is_unique).find_map(|index| {
                Some((index, index.keys.iter().map(find_values).collect::<Option<Vec<_>>>()?))
            })?;
        let key_ids = index.get_column_ids()?;
        let reads_row = table.columns.iter().any(|column| {
            !key_ids.contains(&column.id)
                && table.rowid_column_id != Some(column.id)
                && reads_column(column.id)
        });
        let (last_values, other_lists) = value_lists.split_last()?;
        for last_value in last_values.iter().take(MAX_SEARCH_COUNT) {
            let values = other_lists.iter().map(|values| values.first()).chain([Some(last_value)]);
            let search = create_lookup(table, index, values)?;
            self.add_search(KeySearch { row_table_id: reads_row.then_some(table.id), ..search });
        }
        Some(())
    }

    /// Adds the positions of `row` in the table and its indexes, and the keys that it refers to.
    fn add_insert(&mut self, table: &Table, row: &[Expr], catalog: &Catalog) {
        let find_value = |id| row.get(table.get_column_index(id).ok()?);
        if table.rowid_column_id.is_none() {
            self.add_search(create_insert(table.id, Vec::new(), true));
        }
        for index in list_full_indexes(table) {
            let values = index.keys.iter().map(|key| find_value(key.get_column_id()?));
            let prefix = create_prefix(table, index, values);
            // A computed serial number or time most likely exceeds all earlier ones, as a rowid does.
            let is_after_prefix = match index.keys.get(prefix.len()) {
                None => true,
                Some(key) if table.find_key_column(key).is_some_and(is_chronological) => {
                    !key.is_descending
                }
                Some(_) => continue,
            };
            self.add_search(create_insert(get_btree_id(table, index), prefix, is_after_prefix));
        }
        let parent_searches = table.foreign_keys.iter().filter_map(|key| {
            let parent = catalog.get_table(key.referenced_table_id).ok()?;
            let index = parent.indexes.iter().find(|index| index.id == key.referenced_index_id)?;
            let values = index.get_column_ids()?.into_iter().map(|id| {
                let position = key.referenced_column_ids.iter().position(|other| *other == id)?;
                find_value(key.column_ids[position])
            });
            create_lookup(parent, index, values)
        });
        parent_searches.for_each(|search| self.add_search(search));
    }
}

fn list_full_indexes(table: &Table) -> impl Iterator<Item = &Index> {
    table.indexes.iter().filter(|index| index.is_built() && index.predicate.is_none())
}

fn get_btree_id(table: &Table, index: &Index) -> Oid {
    if table.is_rowid_index(index) { table.id } else { index.id }
}

fn create_insert(
    btree_id: Oid,
    prefix: Vec<KeyField<Expr>>,
    is_after_prefix: bool,
) -> KeySearch<Expr> {
    KeySearch { btree_id, prefix, is_after_prefix, is_insert: true, row_table_id: None }
}

/// Returns `None` unless `values` has an operand for every key of `index`.
fn create_lookup<'a>(
    table: &Table,
    index: &Index,
    values: impl Iterator<Item = Option<&'a Expr>>,
) -> Option<KeySearch<Expr>> {
    let (btree_id, prefix) = (get_btree_id(table, index), create_prefix(table, index, values));
    (prefix.len() == index.keys.len()).then_some(KeySearch {
        btree_id,
        prefix,
        is_after_prefix: false,
        is_insert: false,
        row_table_id: None,
    })
}

/// Returns the keys of `index` up to the first whose value is not an operand.
fn create_prefix<'a>(
    table: &Table,
    index: &Index,
    values: impl Iterator<Item = Option<&'a Expr>>,
) -> Vec<KeyField<Expr>> {
    let create_field = |(key, value): (&IndexKey, Option<&Expr>)| {
        let collation = table.find_key_column(key)?.data_type.get_collation();
        let is_cheap = !matches!(collation, Collation::Jsonb | Collation::Composite);
        let value = find_operand(value?).filter(|_| is_cheap)?.clone();
        Some(KeyField { value, collation, is_descending: key.is_descending })
    };
    index.keys.iter().zip(values).map_while(create_field).collect()
}

/// Returns the values of which `condition` requires the column `id` to have one.
fn list_selected_values(condition: &Expr, source: SourceId, id: ColumnId) -> Option<&[Expr]> {
    let is_key = |expr: &Expr| {
        expr.skip_relabeling().as_column().is_some_and(|column| is_table_column(column, source, id))
    };
    match &condition.kind {
        ExprKind::Compare { operator: Comparison::Equal, left, right } => {
            let (_, value) =
                [(left, right), (right, left)].into_iter().find(|(key, _)| is_key(key))?;
            Some(std::slice::from_ref(value))
        }
        ExprKind::InList { operand, list } if is_key(operand) => Some(list),
        _ => None,
    }
}

fn is_table_column(column: ColumnRef, source: SourceId, column_id: ColumnId) -> bool {
    column.source == source && matches!(column.field, Field::Table { id, .. } if id == column_id)
}

/// Returns the constant or the parameter that `expr` is, apart from casts that at most round it.
fn find_operand(expr: &Expr) -> Option<&Expr> {
    let is_string = |data_type: Type| data_type.get_category() == Category::String;
    match &expr.kind {
        ExprKind::Constant(_) | ExprKind::Parameter(_) => Some(expr),
        ExprKind::Cast { operand, .. } => {
            let types = [operand.data_type, expr.data_type];
            let keeps_form = types[0] == types[1]
                || types.into_iter().all(Type::is_integer)
                || types.into_iter().all(is_string);
            find_operand(operand).filter(|_| keeps_form)
        }
        _ => None,
    }
}

fn get_operand_value<'a>(operand: &'a Expr, parameters: &'a [Value]) -> Option<&'a Value> {
    match operand.kind {
        ExprKind::Parameter(index) => parameters.get(index),
        _ => operand.as_constant(),
    }
}
