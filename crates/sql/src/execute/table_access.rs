//! Tells the host which tables an execution searches and writes, and whether it reads given rows.
//!
//! With that, the host keeps a transaction from storing its sequence values and times behind the
//! later ones of rows that it has read. Each answer may include too much, and never too little.

use std::cell::OnceCell;
use std::ops::{BitOr, RangeInclusive};
use std::rc::Rc;

use celldb_sql_types::{SqlResult, Type, Value, Volatility};

use super::Executor;
use super::evaluate::Inputs;
use crate::catalog::{Catalog, ColumnId, Oid};
use crate::host_boundary::run_with_host_flag;
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::{Callee, internal};
use crate::tree::{
    ColumnRef, Comparison, Expr, ExprKind, Field, FromItem, Query, Select, SourceId,
};

/// A probe joins no more tables than this.
const MAX_PROBED_TABLE_COUNT: usize = 16;

/// Issues values whose order is that of the calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueSource {
    Clock,
    TransactionIds,
    Sequence(Oid),
}

/// A superset of some columns of one table. Columns whose ids differ by 64 share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ColumnMask(u64);

impl ColumnMask {
    pub const ALL: Self = Self(u64::MAX);

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

impl BitOr for ColumnMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<ColumnId> for ColumnMask {
    fn from_iter<I: IntoIterator<Item = ColumnId>>(ids: I) -> Self {
        Self(ids.into_iter().fold(0, |bits, id| bits | 1 << (id & 63)))
    }
}

/// A search of one table, other than for the values of a unique key that the statement lists.
#[derive(Debug)]
pub struct TableScan {
    pub table_id: Oid,
    /// The columns by which the statement or its client may order the rows.
    pub ordering_columns: ColumnMask,
    /// The sources whose values those columns hold, or `None` if they may hold those of any.
    pub ordering_sources: Option<Vec<ValueSource>>,
    /// If present, only the commits with a later value of this source matter.
    pub required_source: Option<ValueSource>,
    /// Whether it finds rows by unique keys from other rows. It then matters only beside an insert into its table.
    pub is_lookup: bool,
    /// Whether the statement locks each row of the scan that it uses.
    pub is_locking: bool,
    /// Whether its locks fail to show which rows matter.
    pub needs_probe: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct TableWrite {
    pub table_id: Oid,
    /// `None` for an insert.
    pub updated_columns: Option<ColumnMask>,
}

/// Returns whether a scan may read a row with one of the rowids.
pub type RowProbe<'a> = dyn FnMut(RangeInclusive<i64>) -> SqlResult<bool> + 'a;

#[derive(Debug)]
pub(super) struct Condition {
    pub expr: Expr,
    /// The `FROM` items outside `expr` to which it refers.
    pub sources: Vec<SourceId>,
    pub node_count: usize,
    pub has_subquery: bool,
}

/// What must hold for a row to affect a statement: some rows of `tables` meet all `conditions`.
#[derive(Clone, Debug, Default)]
pub(super) struct Restriction {
    pub tables: Vec<(SourceId, Oid)>,
    pub conditions: Vec<Rc<Condition>>,
    /// See [`key_lookup`](super::key_lookup).
    pub keyed_ids: Vec<SourceId>,
}

#[derive(Debug)]
pub(super) struct ScanPlan {
    pub scan: TableScan,
    pub source: SourceId,
    pub restriction: Rc<Restriction>,
    /// If the parameters meet it, the scan is a look-up in a partial unique index.
    pub lookup_condition: Option<Rc<Expr>>,
    pub probe: OnceCell<Option<Box<SqliteQuery>>>,
}

#[derive(Debug, Default)]
pub(super) struct TableAccess {
    pub scans: Vec<ScanPlan>,
    pub writes: Vec<TableWrite>,
    /// The tables in which it finds rows by a unique key.
    pub looked_up_table_ids: Vec<Oid>,
    /// The number of lock calls with `SKIP LOCKED`.
    pub skipping_lock_count: usize,
    /// The `LIMIT` above such a call, if its query runs only once.
    pub claim_limit: Option<Box<Expr>>,
}

/// The inputs of a probe: its first and its last rowid.
const ROWID_BOUNDS: [ColumnRef; 2] = [create_bound(0), create_bound(1)];

const fn create_bound(index: usize) -> ColumnRef {
    ColumnRef { source: SourceId::EXCLUDED, field: Field::Output(index), is_nullable: false }
}

impl TableAccess {
    /// Calls `execute`. The probes precede it, so that they see the rows that it sees.
    pub fn report_execution<T>(
        &self,
        executor: Executor,
        inputs: &Inputs,
        execute: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        let host = executor.environment.host;
        self.writes.iter().for_each(|&write| host.record_write(write));
        self.looked_up_table_ids.iter().for_each(|&table_id| host.record_lookup(table_id));
        let is_true = |condition: &Expr| {
            executor.evaluate(condition, inputs).is_ok_and(|value| *value == Value::Bool(true))
        };
        for plan in &self.scans {
            if plan.lookup_condition.as_deref().is_some_and(is_true) {
                host.record_lookup(plan.scan.table_id);
                continue;
            }
            host.record_scan(&plan.scan, &mut |rowids| {
                run_with_host_flag(false, || {
                    plan.may_read_rows(executor, inputs.parameters, rowids)
                })
            })?;
        }
        if self.skipping_lock_count == 0 {
            return execute();
        }
        let limit = self.claim_limit.as_ref().filter(|_| self.skipping_lock_count == 1);
        let limit = limit.and_then(|limit| executor.evaluate(limit, inputs).ok()?.as_int());
        host.begin_claim(limit.and_then(|limit| limit.try_into().ok()));
        let result = execute();
        host.end_claim();
        result
    }
}

impl ScanPlan {
    fn may_read_rows(
        &self,
        executor: Executor,
        parameters: &[Value],
        rowids: RangeInclusive<i64>,
    ) -> SqlResult<bool> {
        let probe = self.probe.get_or_init(|| self.create_probe(executor.environment.catalog));
        let Some(probe) = probe else { return Ok(true) };
        let joined = &[Value::Int(*rowids.start()), Value::Int(*rowids.end())];
        let inputs =
            Inputs { parameters, joined, joined_columns: &ROWID_BOUNDS, ..Inputs::default() };
        match executor.open_query(probe, &inputs).and_then(|mut cursor| cursor.advance()) {
            // A condition that the probe lacks may keep the statement from this error.
            Err(error) if ["21", "22"].contains(&&error.state.as_str()[..2]) => Ok(true),
            result => result,
        }
    }

    /// Returns a query for the rows between [`ROWID_BOUNDS`] that meet the restriction.
    fn create_probe(&self, catalog: &Catalog) -> Option<Box<SqliteQuery>> {
        let Restriction { tables, conditions, .. } = &*self.restriction;
        let is_table = |source: &SourceId| tables.iter().any(|(id, _)| id == source);
        let mut conditions = Vec::from_iter(conditions.iter().filter(|condition| {
            condition.sources.iter().all(is_table)
                && is_repeatable(&condition.expr)
                && !condition.expr.contains(&is_variable_bound)
        }));
        // A table that no condition links to the scan may be empty without any effect on it.
        let mut sources = vec![self.source];
        while sources.len() < MAX_PROBED_TABLE_COUNT
            && let Some(&source) = (conditions.iter())
                .filter(|condition| condition.sources.iter().any(|id| sources.contains(id)))
                .flat_map(|condition| &condition.sources)
                .find(|id| !sources.contains(id))
        {
            sources.push(source);
        }
        conditions.retain(|condition| {
            !condition.sources.is_empty() && condition.sources.iter().all(|id| sources.contains(id))
        });
        let compare_rowid = |(operator, bound): (Comparison, ColumnRef)| {
            let read = |source, field| Expr::from_column(source, field, Type::Int8, false);
            let rowid = read(self.source, Field::Rowid);
            Expr::from_comparison(operator, rowid, read(bound.source, bound.field))
        };
        let operators = [Comparison::GreaterOrEqual, Comparison::LessOrEqual];
        let conjuncts = (operators.into_iter().zip(ROWID_BOUNDS).map(compare_rowid))
            .chain(conditions.iter().map(|condition| condition.expr.clone()));
        let tables = tables.iter().filter(|(id, _)| sources.contains(id));
        let query = Query::from_select(Select {
            outputs: vec![Expr::from_integer(1)],
            from: tables.map(|&(id, table_id)| FromItem::Table { id, table_id }).collect(),
            filter: Expr::from_conjuncts(conjuncts.collect()),
            ..Select::default()
        });
        let lowering = Lowering { catalog, common_tables: &[] };
        let is_input = |column| ROWID_BOUNDS.contains(&column);
        lowering.lower_with_inputs(&query, &is_input).ok().map(Box::new)
    }
}

/// Returns whether `test` is an inequality without a constant. Its bound may be an early value of the
/// transaction, which hides exactly the later rows.
pub(super) fn is_variable_bound(test: &Expr) -> bool {
    let (ExprKind::Compare { operator, .. } | ExprKind::CompareRows { operator, .. }) = &test.kind
    else {
        return false;
    };
    !matches!(operator, Comparison::Equal | Comparison::NotEqual)
        && test.get_operands().iter().all(|operand| operand.as_constant().is_none())
}

/// Returns whether `expr` has no effect, and needs nothing else of its statement than the parameters.
pub(super) fn is_repeatable(expr: &Expr) -> bool {
    let needs_statement = |callee: &Callee| {
        callee.volatility != Volatility::Immutable
            || callee.get_user_function_id().is_some()
            || callee.get_name() == internal::STORED_ROWS.name
    };
    let reads_common_table = |node: &Expr| {
        node.get_query()
            .is_some_and(|query| !query.find_outer_references().common_table_ids.is_empty())
    };
    !expr.has_callee(&needs_statement) && !expr.contains(&reads_common_table)
}
