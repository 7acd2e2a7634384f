//! The B-tree searches of a statement whose keys are known before it runs.
//!
//! They are hints, with which the engine fetches all their pages in one round trip. No answer
//! depends on them.

use std::sync::Arc;

use celldb_sql_binder::CompileContext;
use celldb_sql_binder::tree::{
    Action, ColumnRef, Comparison, Expr, ExprKind, Field, FromItem, InsertSource, Modification,
    Query, QueryBody, SourceId, Step,
};
use celldb_sql_catalog::physical::{KeySearch, is_chronological};
use celldb_sql_catalog::{ColumnId, Index, IndexKey, Table};
use celldb_sql_types::{Category, Collation, Type, Value};
use celldb_transaction::{AccessPath, Direction, Key};

use super::DataStatement;
use crate::create_table_schema;
use crate::plan::{Plan, PlanKind};

/// The leaves of a larger statement are fetched as it runs.
const MAX_SEARCH_COUNT: usize = 64;

impl Plan {
    pub fn list_key_searches(&self, parameters: &[Value]) -> Vec<KeySearch> {
        let PlanKind::Data(statement) = self.get_kind() else { return Vec::new() };
        let mut collector = SearchCollector { statement, parameters, searches: Vec::new() };
        for table in &statement.tree.common_tables {
            collector.add_query(&table.query);
        }
        for table in &statement.tree.modifying_tables {
            collector.add_modification(&table.modification);
        }
        match &statement.tree.main {
            Step::Query(query) => collector.add_query(query),
            Step::Modification(modification) => collector.add_modification(modification),
        };
        collector.searches
    }
}

struct SearchCollector<'a> {
    statement: &'a DataStatement,
    parameters: &'a [Value],
    searches: Vec<KeySearch>,
}

impl SearchCollector<'_> {
    fn add_query(&mut self, query: &Query) -> Option<()> {
        let QueryBody::Select(select) = &query.body else { return None };
        match &select.from[..] {
            [FromItem::Subquery { query, .. }] => self.add_query(query),
            &[FromItem::Table { id: source, table_id, .. }] => {
                let reads_column = |id| {
                    let is_column = |column| is_table_column(column, source, id);
                    let mut is_read = false;
                    query.visit(&mut |expr| is_read |= expr.as_column().is_some_and(is_column));
                    is_read
                };
                let table = self.statement.catalog.get_table(table_id).ok()?;
                self.add_filter(table, source, select.filter.as_ref()?, reads_column)
            }
            _ => None,
        }
    }

    fn add_modification(&mut self, modification: &Modification) -> Option<()> {
        let table = self.statement.catalog.get_table(modification.table_id).ok()?;
        match &modification.action {
            Action::Insert { source: InsertSource::Values(rows), .. } => {
                rows.iter().take(MAX_SEARCH_COUNT).try_for_each(|row| self.add_insert(table, row))
            }
            Action::Update { search, .. } | Action::Delete { search } => {
                self.add_filter(table, SourceId::TARGET, search.filter.as_ref()?, |_| true)
            }
            _ => None,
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
            self.add_lookup(table, index, values)?.needs_row = reads_row;
        }
        Some(())
    }

    /// Adds the positions of `row` in the table and its indexes, and the keys that it refers to.
    fn add_insert(&mut self, table: &Table, row: &[Expr]) -> Option<()> {
        let find_value = |id| row.get(table.get_column_index(id).ok()?);
        if table.rowid_column_id.is_none() {
            self.add_search(table, None, Key::new(), Direction::Backward)?;
        }
        for index in list_full_indexes(table) {
            let values = index.keys.iter().map(|key| find_value(key.get_column_id()?));
            let prefix = self.create_prefix(table, index, values);
            // A computed serial number or time most likely exceeds all earlier ones, as a row id does.
            let direction = match index.keys.get(prefix.len()) {
                Some(key) if !table.find_key_column(key).is_some_and(is_chronological) => continue,
                Some(key) if !key.is_descending => Direction::Backward,
                _ => Direction::Forward,
            };
            self.add_search(table, Some(index), prefix, direction)?;
        }
        for key in &table.foreign_keys {
            let parent = self.statement.catalog.get_table(key.referenced_table_id).ok()?;
            let index = parent.indexes.iter().find(|index| index.id == key.referenced_index_id)?;
            let values = index.get_column_ids()?.into_iter().map(|id| {
                let position = key.referenced_column_ids.iter().position(|other| *other == id)?;
                find_value(key.column_ids[position])
            });
            self.add_lookup(parent, index, values);
        }
        Some(())
    }

    /// Returns `None` unless `values` has an operand for every key of `index`.
    fn add_lookup<'e>(
        &mut self,
        table: &Table,
        index: &Index,
        values: impl Iterator<Item = Option<&'e Expr>>,
    ) -> Option<&mut KeySearch> {
        let prefix = Some(self.create_prefix(table, index, values));
        self.add_search(
            table,
            Some(index),
            prefix.filter(|prefix| prefix.len() == index.keys.len())?,
            Direction::Forward,
        )
    }

    fn add_search(
        &mut self,
        table: &Table,
        index: Option<&Index>,
        prefix: Key,
        direction: Direction,
    ) -> Option<&mut KeySearch> {
        let DataStatement { schemas, catalog, .. } = self.statement;
        if self.searches.len() == MAX_SEARCH_COUNT {
            return None;
        }
        let schema = schemas.iter().find(|schema| schema.id == table.id).map(Arc::clone);
        let table = schema.or_else(|| create_table_schema(table, catalog).ok())?;
        let number =
            index.and_then(|index| table.indexes.iter().position(|other| other.id == index.id));
        let path = number.map_or(AccessPath::Table, AccessPath::Index);
        self.searches.push(KeySearch { table, path, prefix, direction, needs_row: false });
        self.searches.last_mut()
    }

    /// Returns the keys of `index` up to the first whose value is not an operand.
    fn create_prefix<'e>(
        &self,
        table: &Table,
        index: &Index,
        values: impl Iterator<Item = Option<&'e Expr>>,
    ) -> Key {
        let context = CompileContext::new(&self.statement.catalog);
        let create_field = |(key, value): (&IndexKey, Option<&Expr>)| {
            let collation = table.find_key_column(key)?.data_type.get_collation();
            let is_cheap = !matches!(collation, Collation::Jsonb | Collation::Composite);
            let operand = find_operand(value?).filter(|_| is_cheap)?;
            KeySearch::encode_field(
                get_operand_value(operand, self.parameters)?,
                operand.data_type,
                &context,
            )
        };
        index.keys.iter().zip(values).map_while(create_field).collect()
    }
}

pub(crate) fn list_full_indexes(table: &Table) -> impl Iterator<Item = &Index> {
    table.indexes.iter().filter(|index| index.is_ordered() && index.predicate.is_none())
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

/// Returns whether a value has about the same stored form in both `types`.
pub(crate) fn has_same_form(types: [Type; 2]) -> bool {
    let is_string = |data_type: Type| data_type.get_category() == Category::String;
    types[0] == types[1]
        || types.into_iter().all(Type::is_integer)
        || types.into_iter().all(is_string)
}

/// Returns the constant or the parameter that `expr` is, apart from casts that at most round it.
fn find_operand(expr: &Expr) -> Option<&Expr> {
    match &expr.kind {
        ExprKind::Constant(_) | ExprKind::Parameter(_) => Some(expr),
        ExprKind::Cast { operand, .. } => {
            find_operand(operand).filter(|_| has_same_form([operand.data_type, expr.data_type]))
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
