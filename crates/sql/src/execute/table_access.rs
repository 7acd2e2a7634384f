//! Tells the host which tables an execution searches and writes, and whether it reads given rows.
//!
//! With that, the host keeps a transaction from acting on a commit that is later than its first
//! sequence value or time.

use std::cell::OnceCell;
use std::ops::{BitOr, BitOrAssign, RangeInclusive};
use std::rc::Rc;

use celldb_sql_types::{SqlResult, Type, Value, Volatility};

use super::Executor;
use super::evaluate::Inputs;
use crate::catalog::{Catalog, ColumnId, Oid};
use crate::host_boundary::run_with_host_flag;
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::{Callee, internal};
use crate::tree::{ColumnRef, Comparison, Expr, Field, FromItem, Query, Select, SourceId};

/// A probe joins no more tables than this.
const MAX_PROBED_TABLE_COUNT: usize = 16;

/// A superset of some columns of one table. Columns whose ids differ by 64 share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ColumnMask(u64);

impl ColumnMask {
    pub const ALL: Self = Self(u64::MAX);
    /// No column has the id 0, which stands for the existence of a row.
    pub const EXISTENCE: Self = Self(1);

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
    /// It has the rows that a search would read without its tests of `columns` against bounds.
    Candidates,
}

/// One occurrence of a table in a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TableScan {
    pub table_id: Oid,
    pub kind: ScanKind,
    /// The columns that the statement reads or assigns, except in an increment.
    pub columns: ColumnMask,
    /// Whether the statement locks each row of the scan that it uses.
    pub is_locking: bool,
    /// Whether its locks fail to show which rows matter.
    pub needs_probe: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct TableWrite {
    pub table_id: Oid,
    pub inserts_rows: bool,
    /// The columns that may change in existing rows. A delete changes all.
    pub changed_columns: ColumnMask,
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
        let probe = self.probe.get_or_init(|| self.restriction.create_probe(self.source, catalog));
        let Some(probe) = probe else { return Ok(None) };
        let joined = &[Value::Int(*rowids.start()), Value::Int(*rowids.end())];
        let inputs =
            Inputs { parameters, joined, joined_columns: &ROWID_BOUNDS, ..Inputs::default() };
        let result = executor.open_query(probe, &inputs).and_then(|mut cursor| {
            let mut rowids = Vec::new();
            while rowids.len() < max_row_count && cursor.advance()? {
                rowids.extend(cursor.read(0, Type::Int8)?.as_int());
            }
            Ok(rowids)
        });
        match result {
            // A condition that the probe lacks may keep the statement from this error.
            Err(error) if ["21", "22"].contains(&&error.state.as_str()[..2]) => Ok(None),
            result => result.map(Some),
        }
    }
}

impl Restriction {
    /// Returns a query for the rowids of the rows of `probed_source` that are between
    /// [`ROWID_BOUNDS`] and meet the restriction.
    pub fn create_probe(
        &self,
        probed_source: SourceId,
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
            outputs: vec![read(probed_source, Field::Rowid)],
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
