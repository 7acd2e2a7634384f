//! Tells the host which tables an execution searches and writes, and whether it reads given rows.
//!
//! With that, the host keeps a transaction from storing its sequence values and times behind the
//! later ones of rows that it has read. Each answer may include too much, and never too little.

use std::cell::OnceCell;
use std::ops::{BitOr, BitOrAssign, RangeInclusive};
use std::rc::Rc;

use celldb_sql_types::{SqlResult, Type, Value, Volatility};

use super::Executor;
use super::column_tests::LookupTest;
use super::evaluate::Inputs;
use super::rejected_rows::GuardedLookup;
use super::stored_columns::TableWrite;
use crate::catalog::{Catalog, ColumnId, Oid};
use crate::host_boundary::run_with_host_flag;
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::{Callee, internal};
use crate::tree::{ColumnRef, Comparison, Expr, Field, FromItem, Query, Select, SourceId};

/// A probe joins no more tables than this.
const MAX_PROBED_TABLE_COUNT: usize = 16;

/// Issues values whose order is that of the calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ValueSource {
    Clock,
    TransactionIds,
    Sequence(Oid),
}

/// A superset of some columns of one table. Columns whose ids differ by 64 share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ColumnMask(u64);

impl ColumnMask {
    pub const ALL: Self = Self(u64::MAX);

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl BitOr for ColumnMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for ColumnMask {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl FromIterator<ColumnId> for ColumnMask {
    fn from_iter<I: IntoIterator<Item = ColumnId>>(ids: I) -> Self {
        Self(ids.into_iter().fold(0, |bits, id| bits | 1 << (id & 63)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ScanKind {
    Search,
    /// It finds rows by given values of a unique key.
    Lookup,
    /// It has the rows that a search would read without its tests of `tested_columns`.
    Candidates,
}

/// What one occurrence of a table in a statement reveals about the order of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TableScan {
    pub table_id: Oid,
    pub kind: ScanKind,
    /// The columns by which the statement sorts or ranks the rows.
    pub sorted_columns: ColumnMask,
    /// The columns that it tests for more than equality.
    pub tested_columns: ColumnMask,
    /// The columns whose values reach the client, a function or another part of the statement.
    pub returned_columns: ColumnMask,
    /// Whether at most one row does.
    pub returns_single_row: bool,
    /// Whether the statement locks each row of the scan that it uses.
    pub is_locking: bool,
    /// Whether it does so in a statement with `SKIP LOCKED`.
    pub is_claim: bool,
    /// Whether its locks fail to show which rows matter.
    pub needs_probe: bool,
    /// Whether its single row reaches only a new row that depends on no other scan of the statement.
    pub is_only_inserted: bool,
    /// Present if that new row is in the same table, and gets the next value of this sequence in
    /// the columns by which the scan sorts.
    pub position_source: Option<ValueSource>,
}

/// Returns the rowids within the range that a scan may read, up to the given number of them, or
/// `None` if it may read any.
pub type RowProbe<'a> = dyn FnMut(RangeInclusive<i64>, usize) -> SqlResult<Option<Vec<i64>>> + 'a;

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
    /// If present, the plan applies to a look-up in a partial unique index if the parameters meet it,
    /// and to a search otherwise.
    pub lookup_condition: Option<Rc<Expr>>,
    pub probe: OnceCell<Option<Box<SqliteQuery>>>,
}

#[derive(Debug, Default)]
pub(super) struct TableAccess {
    pub scans: Vec<ScanPlan>,
    pub writes: Vec<TableWrite>,
    pub lookup_tests: Vec<LookupTest>,
    pub guarded_lookups: Vec<GuardedLookup>,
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
        self.writes.iter().for_each(|write| host.record_write(write));
        let is_true = |condition: &Expr| {
            executor.evaluate(condition, inputs).is_ok_and(|value| *value == Value::Bool(true))
        };
        for plan in &self.scans {
            let is_lookup = plan.scan.kind == ScanKind::Lookup;
            if plan.lookup_condition.as_ref().is_some_and(|test| is_true(test) != is_lookup) {
                continue;
            }
            host.record_scan(&plan.scan, &mut |rowids, max_row_count| {
                run_with_host_flag(false, || {
                    plan.find_rows(executor, inputs.parameters, rowids, max_row_count)
                })
            })?;
        }
        for test in &self.lookup_tests {
            if test.lookup_condition.as_ref().is_none_or(|condition| is_true(condition)) {
                test.report_rows(executor, inputs)?;
            }
        }
        let old_rows = (self.guarded_lookups.iter())
            .map(|lookup| lookup.read_rows(executor, inputs))
            .collect::<SqlResult<Vec<_>>>()?;
        let execute = || {
            let result = execute()?;
            for (lookup, rows) in self.guarded_lookups.iter().zip(&old_rows) {
                lookup.report_unchanged_rows(executor, inputs, rows)?;
            }
            Ok(result)
        };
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
    fn find_rows(
        &self,
        executor: Executor,
        parameters: &[Value],
        rowids: RangeInclusive<i64>,
        max_row_count: usize,
    ) -> SqlResult<Option<Vec<i64>>> {
        let catalog = executor.environment.catalog;
        let probe =
            self.probe.get_or_init(|| self.restriction.create_probe(self.source, None, catalog));
        let Some(probe) = probe else { return Ok(None) };
        let rows = read_probe_rows(probe, executor, parameters, rowids, max_row_count)?;
        Ok(rows.map(|rows| rows.into_iter().map(|(rowid, _)| rowid).collect()))
    }
}

/// Returns the rowid of each row with the second output of `probe` or null, or `None` after a data error.
pub(super) fn read_probe_rows(
    probe: &SqliteQuery,
    executor: Executor,
    parameters: &[Value],
    rowids: RangeInclusive<i64>,
    max_row_count: usize,
) -> SqlResult<Option<Vec<(i64, Value)>>> {
    let joined = &[Value::Int(*rowids.start()), Value::Int(*rowids.end())];
    let inputs = Inputs { parameters, joined, joined_columns: &ROWID_BOUNDS, ..Inputs::default() };
    let result = executor.open_query(probe, &inputs).and_then(|mut cursor| {
        let mut rows = Vec::new();
        while rows.len() < max_row_count && cursor.advance()? {
            let value = match probe.column_types.get(1) {
                Some(&data_type) => cursor.read(1, data_type)?,
                None => Value::Null,
            };
            rows.extend(cursor.read(0, Type::Int8)?.as_int().map(|rowid| (rowid, value)));
        }
        Ok(rows)
    });
    ignore_data_error(result)
}

/// Returns `None` if the `result` of a probe is a data error.
pub(super) fn ignore_data_error<T>(result: SqlResult<T>) -> SqlResult<Option<T>> {
    match result {
        // A condition that the probe lacks may keep the statement from this error.
        Err(error) if ["21", "22"].contains(&&error.state.as_str()[..2]) => Ok(None),
        result => result.map(Some),
    }
}

impl Restriction {
    /// Returns a query for the rowid and `output` of the rows of `probed_source` that are between
    /// [`ROWID_BOUNDS`] and meet the restriction.
    pub fn create_probe(
        &self,
        probed_source: SourceId,
        output: Option<&Expr>,
        catalog: &Catalog,
    ) -> Option<Box<SqliteQuery>> {
        let Self { tables, conditions, .. } = self;
        let is_table = |source: &SourceId| tables.iter().any(|(id, _)| id == source);
        let mut conditions = Vec::from_iter(conditions.iter().filter(|condition| {
            condition.sources.iter().all(is_table) && is_repeatable(&condition.expr)
        }));
        // A table that no condition links to the scan may be empty without any effect on it.
        let mut sources = vec![probed_source];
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
        let read = |source, field| Expr::from_column(source, field, Type::Int8, false);
        let compare_rowid = |(operator, bound): (Comparison, ColumnRef)| {
            let rowid = read(probed_source, Field::Rowid);
            Expr::from_comparison(operator, rowid, read(bound.source, bound.field))
        };
        let operators = [Comparison::GreaterOrEqual, Comparison::LessOrEqual];
        let conjuncts = (operators.into_iter().zip(ROWID_BOUNDS).map(compare_rowid))
            .chain(conditions.iter().map(|condition| condition.expr.clone()));
        let tables = tables.iter().filter(|(id, _)| sources.contains(id));
        let query = Query::from_select(Select {
            outputs: [read(probed_source, Field::Rowid)]
                .into_iter()
                .chain(output.cloned())
                .collect(),
            from: tables.map(|&(id, table_id)| FromItem::Table { id, table_id }).collect(),
            filter: Expr::from_conjuncts(conjuncts.collect()),
            ..Select::default()
        });
        let lowering = Lowering { catalog, common_tables: &[] };
        let is_input = |column| ROWID_BOUNDS.contains(&column);
        lowering.lower_with_inputs(&query, &is_input).ok().map(Box::new)
    }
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
