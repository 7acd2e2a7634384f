//! Finds the scans whose result depends on which row of a table is the newest.
//!
//! A transaction that has made such a scan must not commit a row that sorts before the row of a
//! concurrent commit: that commit came first, and would have seen it as the older one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use celldb_sql_types::{Category, StoredValue, Type, Volatility, encode_storage};
use rusqlite::types::Value as SqliteValue;
use rusqlite::{Connection, params_from_iter};

use super::Executor;
use super::evaluate::Inputs;
use crate::catalog::{Catalog, ColumnId, Oid};
use crate::tree::{
    Action, AggregateFunction, Comparison, Expr, ExprKind, Field, FromItem, InsertSource, Query,
    Select, SourceId, Statement, Step,
};

/// One execution of a scan that is ordered by an integer or a timestamp.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OrderedScan {
    pub table_id: Oid,
    pub column_id: ColumnId,
    pub is_timestamp: bool,
    /// The columns that the scan compares for equality, each with its value if that is known.
    partition: BTreeMap<ColumnId, Option<PartitionValue>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum PartitionValue {
    Integer(i64),
    Text(String),
    Blob(Vec<u8>),
}

impl OrderedScan {
    /// Makes the scan stand for the same one with any other values.
    pub fn forget_values(&mut self) {
        self.partition.values_mut().for_each(|value| *value = None);
    }

    /// Returns whether, among the rows whose ordering column is in `range`, a row whose value
    /// `is_own` precedes another transaction's row of the same partition.
    pub fn has_later_foreign_row(
        &self,
        sqlite: &Connection,
        catalog: &Catalog,
        range: RangeInclusive<i64>,
        is_own: impl Fn(i64) -> bool,
    ) -> rusqlite::Result<bool> {
        let Self { table_id, column_id, partition, .. } = self;
        // The transaction may have dropped or retyped them since.
        let Ok(table) = catalog.get_table(*table_id) else { return Ok(false) };
        if !partition.keys().chain([column_id]).all(|&id| table.get_column(id).is_ok()) {
            return Ok(false);
        }
        let mut values = vec![SqliteValue::Integer(*range.start()), (*range.end()).into()];
        let (mut outputs, mut conditions) = (String::new(), String::new());
        for (id, value) in partition {
            let Some(value) = value.clone() else {
                outputs += &format!(" || ',' || quote(c{id})");
                continue;
            };
            conditions += &format!(" AND c{id} = ?");
            values.push(match value {
                PartitionValue::Integer(integer) => integer.into(),
                PartitionValue::Text(text) => text.into(),
                PartitionValue::Blob(bytes) => bytes.into(),
            });
        }
        let mut query = sqlite.prepare_cached(&format!(
            "SELECT c{column_id}, ''{outputs} FROM t{table_id} \
             WHERE c{column_id} BETWEEN ? AND ?{conditions} ORDER BY 1"
        ))?;
        let (mut rows, mut own_partitions) =
            (query.query(params_from_iter(values))?, BTreeSet::new());
        while let Some(row) = rows.next()? {
            let (Ok(position), partition) = (row.get(0), row.get::<_, String>(1)?) else {
                continue;
            };
            if is_own(position) {
                own_partitions.insert(partition);
            } else if own_partitions.contains(&partition) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// An [`OrderedScan`] before its parameters are known.
#[derive(Debug, PartialEq)]
pub(super) struct OrderedScanPlan {
    scan: OrderedScan,
    values: Vec<(ColumnId, Expr)>,
}

impl OrderedScanPlan {
    pub fn find_all(statement: &Statement) -> Vec<Self> {
        let mut sources = Sources::default();
        let stored_steps = statement.stored_tables.iter().map(|table| &table.step);
        stored_steps.chain([&statement.main]).for_each(|step| sources.add_step(step));
        statement.subplans.iter().for_each(|subplan| sources.add_query(&subplan.query));
        for table in &statement.common_tables {
            sources.queries.insert(table.id, &table.query);
            sources.add_query(&table.query);
        }
        let mut plans = Vec::new();
        for &select in &sources.selects {
            for key in list_ordering_keys(select) {
                plans.extend(sources.plan_scan(select, key).filter(|plan| !plans.contains(plan)));
            }
        }
        plans
    }

    pub fn bind_values(&self, executor: Executor, inputs: &Inputs) -> OrderedScan {
        let compute_value = |expr: &Expr| {
            let value = executor.evaluate(expr, inputs).ok()?;
            match encode_storage(&value, expr.data_type, executor.environment).ok()? {
                StoredValue::Integer(integer) => Some(PartitionValue::Integer(integer)),
                StoredValue::Text(text) => Some(PartitionValue::Text(text.into_owned())),
                StoredValue::Blob(bytes) => Some(PartitionValue::Blob(bytes.into_owned())),
                StoredValue::Null | StoredValue::Real(_) => None,
            }
        };
        let mut scan = self.scan.clone();
        scan.partition.extend(self.values.iter().map(|(id, expr)| (*id, compute_value(expr))));
        scan
    }
}

/// Returns the expressions by whose highest values `select` may choose rows.
fn list_ordering_keys(select: &Select) -> Vec<&Expr> {
    // A queue takes its oldest rows, whatever their successors are.
    // `WHERE id IN (...) ORDER BY id` is the usual way to lock given rows in one order.
    let has_given_values = |key: &Expr| {
        select.filter.iter().flat_map(Expr::get_conjuncts).any(|conjunct| {
            let operand = match &conjunct.kind {
                ExprKind::InList { operand, .. } => Some(&**operand),
                ExprKind::InQuery { operands, .. } => operands.first(),
                _ => None,
            };
            operand.is_some_and(|operand| operand.skip_relabeling() == key.skip_relabeling())
        })
    };
    let keys = (select.order_by.iter()).filter(|key| {
        key.is_descending || (select.limit.is_none() && !has_given_values(&key.expr))
    });
    let mut keys = Vec::from_iter(keys.map(|key| &key.expr));
    for expr in select.get_projection().chain(&select.filter) {
        expr.visit(&mut |node| match &node.kind {
            ExprKind::Aggregate(aggregate) => {
                if matches!(aggregate.function, AggregateFunction::Native { name: "max", .. }) {
                    keys.extend(&aggregate.arguments);
                }
                let window_keys = aggregate.window.iter().flat_map(|window| &window.order_by);
                keys.extend(window_keys.map(|key| &key.expr));
            }
            ExprKind::Compare { operator: Comparison::Less | Comparison::Greater, left, right }
                if left.as_column().is_some() && right.as_column().is_some() =>
            {
                keys.extend([&**left, &**right]);
            }
            _ => {}
        });
    }
    keys
}

/// The `FROM` items of a statement, by their ids.
#[derive(Default)]
struct Sources<'a> {
    selects: Vec<&'a Select>,
    /// Each with the query whose `FROM` has it.
    tables: BTreeMap<SourceId, (Oid, &'a Select)>,
    queries: BTreeMap<SourceId, &'a Query>,
    common_table_ids: BTreeMap<SourceId, SourceId>,
}

impl<'a> Sources<'a> {
    fn add_step(&mut self, step: &'a Step) {
        step.find_source_query().into_iter().for_each(|query| self.add_query(query));
        let Step::Modification(modification) = step else { return };
        let mut expressions = Vec::from_iter(&modification.returning);
        let mut search = None;
        match &modification.action {
            Action::Insert { source, on_conflict } => {
                match source {
                    InsertSource::Values(rows) => expressions.extend(rows.iter().flatten()),
                    InsertSource::Query { row, .. } => expressions.extend(row),
                }
                let updates = on_conflict.iter().flat_map(|conflict| &conflict.update);
                let assignments = updates.flat_map(|update| &update.assignments);
                expressions.extend(assignments.map(|assignment| &assignment.value));
            }
            Action::Update { search: rows, assignments } => {
                expressions.extend(assignments.iter().map(|assignment| &assignment.value));
                search = Some(rows);
            }
            Action::Delete { search: rows } => search = Some(rows),
        }
        for item in search.iter().flat_map(|search| &search.joined).flat_map(FromItem::get_leaves) {
            if let FromItem::Subquery { query, .. } = item {
                self.add_query(query);
            }
        }
        for expr in expressions.into_iter().chain(search.and_then(|search| search.filter.as_ref()))
        {
            expr.visit(&mut |node| {
                node.get_query().into_iter().for_each(|query| self.add_query(query))
            });
        }
    }

    fn add_query(&mut self, query: &'a Query) {
        for query in query.list_queries() {
            self.queries.extend(query.common_tables.iter().map(|table| (table.id, &table.query)));
            let Some(select) = query.as_select() else { continue };
            self.selects.push(select);
            for item in query.get_leaves() {
                match item {
                    &FromItem::Table { id, table_id } => {
                        _ = self.tables.insert(id, (table_id, select))
                    }
                    FromItem::Subquery { id, query } => _ = self.queries.insert(*id, query),
                    &FromItem::CommonTable { id, common_table_id } => {
                        self.common_table_ids.insert(id, common_table_id);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Returns the `FROM` item and the column of a table that `expr` is, also behind subqueries.
    fn resolve_column(&self, expr: &Expr) -> Option<(SourceId, ColumnId)> {
        let mut column = expr.skip_relabeling().as_column()?;
        // A recursive query can refer to its own output.
        for _ in 0..=self.queries.len() {
            match column.field {
                Field::Table { id, .. } => return Some((column.source, id)),
                Field::Output(index) => {
                    let id = self.common_table_ids.get(&column.source).unwrap_or(&column.source);
                    let output = self.queries.get(id)?.as_select()?.outputs.get(index)?;
                    column = output.skip_relabeling().as_column()?;
                }
                _ => break,
            }
        }
        None
    }

    fn plan_scan(&self, select: &Select, key: &Expr) -> Option<OrderedScanPlan> {
        let is_timestamp = matches!(key.data_type, Type::Timestamp | Type::Timestamptz);
        let (source, column_id) =
            self.resolve_column(key).filter(|_| is_timestamp || key.data_type.is_integer())?;
        let &(table_id, table_select) = self.tables.get(&source)?;
        let (mut partition, mut values) = (BTreeMap::new(), Vec::new());
        let filters = select.filter.iter().chain(&table_select.filter);
        for conjunct in filters.flat_map(Expr::get_conjuncts) {
            let ExprKind::Compare { operator: Comparison::Equal, left, right } = &conjunct.kind
            else {
                continue;
            };
            for (column, value) in [(left, right), (right, left)] {
                let Some((_, id)) = self.resolve_column(column).filter(|found| found.0 == source)
                else {
                    continue;
                };
                let is_plain = value.data_type.is_integer()
                    || value.data_type == Type::Uuid
                    || value.data_type.get_category() == Category::String;
                let is_known =
                    !value.is_row_dependent() && value.get_volatility() == Volatility::Immutable;
                if partition.insert(id, None).is_none() && is_plain && is_known {
                    values.push((id, Expr::clone(value)));
                }
            }
        }
        let scan = OrderedScan { table_id, column_id, is_timestamp, partition };
        (!scan.partition.contains_key(&column_id)).then_some(OrderedScanPlan { scan, values })
    }
}
