//! Queries and modifications, from their bound form to their rows.

mod cache;
mod expressions;
mod folding;
mod key_search;
mod partition_sample;
mod planning;
mod privileges;
mod run;
mod statistics;

use std::sync::{Arc, Mutex};

use celldb_quota::measure_allocations;
use celldb_sql_binder::Binder;
use celldb_sql_binder::tree::{self, Step};
use celldb_sql_catalog::{Catalog, Object, Oid};
use celldb_sql_planner::{PlanVariant, PlanVariants};
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::{TableLock, TableLockMode, TableSchema};
use self_cell::self_cell;

use self::cache::VariantCharge;
pub(crate) use self::cache::{CacheEntry, StatementCache, WeakEntry, estimate_statement_bytes};
pub(crate) use self::expressions::CompiledExpressions;
pub(crate) use self::key_search::{has_same_form, list_full_indexes};
use self::partition_sample::PartitionSample;
pub(crate) use self::privileges::check_newest_access;
pub(crate) use self::run::{CompiledPlan, PlanRun};
use crate::environment::Environment;
use crate::procedural::RunningStatement;
use crate::write::{EventQueue, StatementRole};
use crate::{RowSink, create_table_schema};

/// It is planned when it first runs, and again for other statistics or parameters.
pub(crate) struct DataStatement {
    tree: tree::Statement,
    pub node_count: usize,
    /// What an execution charges for its plan.
    plan_bytes: usize,
    catalog: Arc<Catalog>,
    /// See [`Findings::eager_calls`](celldb_sql_binder::Findings::eager_calls). An error from folding their constants is reported by each execution.
    eager_calls: Option<SqlResult<CompiledExpressions>>,
    variants: PlanVariants<CompiledPlan>,
    variant_charge: VariantCharge,
    /// Those of `table_locks`, and then those of their leaves.
    schemas: Vec<Arc<TableSchema>>,
    partition_samples: Vec<PartitionSample>,
    pub table_locks: Vec<TableLock>,
    /// It calls a function of the user's, or writes a table that has a trigger.
    pub may_run_functions: bool,
    pub reads_view: bool,
    /// See [`Findings::denial`](celldb_sql_binder::Findings::denial).
    denial: Option<celldb_sql_types::SqlError>,
    hides_rows: bool,
    /// The catalog objects that the statement names.
    named_ids: Vec<u32>,
    /// Those, the tables of `table_locks`, and the row types that it uses as a whole.
    used_ids: Vec<u32>,
    /// The hash of the last newer catalog that has revoked nothing from this statement.
    approved_hash: Mutex<Option<u128>>,
    pub role: StatementRole,
}

self_cell!(
    struct OwnedRun {
        owner: Arc<PlanVariant<CompiledPlan>>,
        #[not_covariant]
        dependent: PlanRun,
    }
);

/// A query between two fetches.
pub(crate) struct SuspendedQuery {
    run: OwnedRun,
    /// The tables that it names, those behind views included.
    pub table_ids: Vec<Oid>,
    /// The tables whose rows it locks, which it finds again by their ids.
    locked_table_ids: Vec<Oid>,
    /// The number of the transaction's changes of row layouts that precede the query.
    layout_change_count: usize,
}

impl DataStatement {
    /// `binder` has bound `tree` against `catalog`, which [tracks its reads](Catalog::track_reads).
    pub fn new(tree: tree::Statement, binder: &Binder, catalog: &Arc<Catalog>) -> SqlResult<Self> {
        let findings = &binder.findings;
        let table_locks = tree
            .table_locks
            .iter()
            .map(|lock| TableLock { table_id: lock.table_id, mode: lock.mode });
        let has_trigger = catalog
            .get_triggers()
            .filter_map(|trigger| catalog.get_table(trigger.table_id).ok())
            .flat_map(|table| catalog.list_ancestors(table))
            .any(|table| findings.tables.written.contains(&table.id));
        let tables =
            tree.table_locks.iter().filter_map(|lock| catalog.get_table(lock.table_id).ok());
        let partitioned_tables = tables.clone().filter(|table| table.is_partitioned());
        let calls = &findings.eager_calls;
        let mut used_ids = findings.usage.object_ids.clone();
        used_ids.extend(findings.row_type_oids.iter().chain(&findings.lookup_ids));
        used_ids.extend(binder.parameters.list_type_ids(catalog));
        used_ids.extend(tree.table_locks.iter().map(|lock| lock.table_id));
        let ((partition_samples, schemas), schema_bytes) = measure_allocations(|| {
            let samples =
                partitioned_tables.clone().map(|table| PartitionSample::new(table, catalog));
            let leaves = partitioned_tables.flat_map(|table| catalog.list_leaves(table.id));
            let schemas = tables.chain(leaves).map(|table| create_table_schema(table, catalog));
            Ok((samples.collect(), schemas.collect::<SqlResult<_>>()?))
        })?;
        Ok(Self {
            partition_samples,
            schemas,
            catalog: Arc::clone(catalog),
            eager_calls: (!calls.is_empty())
                .then(|| CompiledExpressions::new(calls, None, catalog)),
            node_count: binder.get_node_count(),
            plan_bytes: binder.get_charged_bytes(),
            variants: PlanVariants::default(),
            variant_charge: VariantCharge::new(schema_bytes, binder.get_node_count()),
            table_locks: table_locks.collect(),
            may_run_functions: findings.calls_user_function || has_trigger,
            reads_view: findings.reads_view
                || (findings.usage.object_ids.iter())
                    .any(|&id| matches!(catalog.get_object(id), Some(Object::View(_)))),
            role: StatementRole::Whole,
            denial: findings.denial.clone(),
            hides_rows: findings.hides_rows,
            named_ids: Vec::from_iter(findings.usage.object_ids.iter().copied()),
            used_ids: Vec::from_iter(used_ids),
            approved_hash: Mutex::default(),
            tree,
        })
    }

    /// Returns the reads of the catalog so far that `used_ids` lacks.
    fn list_further_read_ids(&self) -> Vec<Oid> {
        let mut ids = self.catalog.list_read_ids();
        ids.retain(|id| self.used_ids.binary_search(id).is_err());
        ids
    }

    /// Returns whether the statement itself writes, as opposed to a function that it calls.
    pub fn writes_rows(&self) -> bool {
        self.table_locks.iter().any(|lock| lock.mode == TableLockMode::RowExclusive)
    }

    /// Returns the row count of the command tag. If `environment` has a command, the statement shares it.
    pub fn run(
        &self,
        parameters: &[Value],
        environment: &Environment,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        self.run_with_events(parameters, &mut EventQueue::default(), environment, sink)
    }

    /// Like [`run`](Self::run). A [`StatementRole::Constraint`] leaves its events in `events`.
    pub fn run_with_events(
        &self,
        parameters: &[Value],
        events: &mut EventQueue,
        environment: &Environment,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        let running = RunningStatement::new(&self.table_locks, environment);
        let environment = &Environment { running_statement: Some(&running), ..*environment };
        let variant = self.choose_plan(parameters, environment)?;
        loop {
            let mut run = PlanRun::start(&variant.plan, self, parameters, environment)?;
            let result = self.run_to_end(&mut run, events, environment, sink);
            self.variants.record_execution(&variant, run.count_read_rows());
            // An update of an integer primary key gives a row another id, under which only a newer
            // snapshot finds it. A foreign key must not miss that row.
            if result.is_err() || self.role != StatementRole::Constraint || !run.has_outdated_row()
            {
                return result;
            }
        }
    }

    fn run_to_end(
        &self,
        run: &mut PlanRun,
        events: &mut EventQueue,
        environment: &Environment,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        let writes_rows = self.writes_rows();
        if writes_rows {
            events.begin_execution(self.role, environment);
            run.swap_events(events);
        }
        let row_count = match &self.tree.main {
            Step::Query(_) => run.fetch_rows(sink.get_fetch_limit(), environment, sink),
            main if main.get_columns().is_empty() => {
                run.fetch_rows(u64::MAX, environment, &mut DiscardSink)
            }
            Step::Modification(_) => run.fetch_rows(u64::MAX, environment, sink),
        }?;
        if writes_rows {
            run.finish_writes(self.role, events, environment)?;
        }
        Ok(row_count)
    }

    /// Starts a statement that does not [write rows](Self::writes_rows).
    pub fn open_query(
        &self,
        parameters: &[Value],
        environment: &Environment,
    ) -> SqlResult<SuspendedQuery> {
        let plan = self.choose_plan(parameters, environment)?;
        let locks = self.table_locks.iter().filter(|lock| lock.mode == TableLockMode::RowShare);
        Ok(SuspendedQuery {
            run: OwnedRun::try_new(plan, |variant| {
                PlanRun::start(&variant.plan, self, parameters, environment)
            })?,
            table_ids: self.table_locks.iter().map(|lock| lock.table_id).collect(),
            locked_table_ids: locks
                .flat_map(|lock| self.catalog.list_subtree_ids(lock.table_id))
                .collect(),
            layout_change_count: environment
                .state
                .transaction_state
                .borrow()
                .row_layout_changes
                .len(),
        })
    }
}

impl SuspendedQuery {
    /// Returns the number of rows, which is below the fetch limit of `sink` only at the end.
    pub fn fetch_rows(
        &mut self,
        environment: &Environment,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        self.check_row_layouts(environment)?;
        self.run
            .with_dependent_mut(|_, run| run.fetch_rows(sink.get_fetch_limit(), environment, sink))
    }

    fn check_row_layouts(&self, environment: &Environment) -> SqlResult<()> {
        let changed_ids = &environment.state.transaction_state.borrow().row_layout_changes;
        let mut changed_ids = changed_ids.iter().skip(self.layout_change_count);
        if self.locked_table_ids.is_empty()
            || !changed_ids.any(|id| self.locked_table_ids.contains(id))
        {
            return Ok(());
        }
        Err(celldb_sql_types::sql_error!(
            OBJECT_IN_USE,
            "a table has been altered, truncated or dropped while a query was locking its rows"
        ))
    }
}

pub(crate) struct DiscardSink;

impl RowSink for DiscardSink {
    fn write_row(&mut self, _: &[Value]) -> SqlResult<()> {
        Ok(())
    }
}
