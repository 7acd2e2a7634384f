//! The resources that all databases of a compute node share.

use std::cell::Cell;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::{DatabaseId, FormatVersion, PAGE_SIZE};
use celldb_quota::{Pool, Refusal};
use celldb_sql_executor::{ExecutorState, PlanCache, WorkLimits, WorkSpace};
use celldb_sql_types::SqlState;
use celldb_transaction::Limits;

use crate::memory::create_memory_pool;
use crate::pages::{PageCache, SpillSpace};
use crate::scheduler::Scheduler;
use crate::storage::SchemaCache;
use crate::{Database, DatabaseLog};

/// The memory for the plans of the statements in functions and triggers.
const FUNCTION_PLAN_BYTES: usize = 64 << 20;

const TRANSACTION_REFUSAL: Refusal = Refusal {
    state: SqlState::TOO_MANY_CONNECTIONS,
    message: "the database has too many open transactions",
    unit: "transactions",
};

#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// Memory for the newest version of pages, with the overhead of each. Pages of uncommitted
    /// records may exceed it.
    pub page_cache_bytes: usize,
    /// Memory for replaced pages that open snapshots still see. Beyond it, old snapshots spill.
    pub snapshot_bytes: usize,
    /// Limit on the changed pages that one transaction holds in memory, and separately on its buffered
    /// results. Staged pages do not count.
    pub max_transaction_bytes: usize,
    /// Limit on the changed pages, write sets and buffered results of all transactions of one database.
    pub max_database_memory_bytes: usize,
    /// Memory that all databases share for their transactions and running statements.
    pub working_memory_bytes: usize,
    pub max_database_bytes: u64,
    /// Where large sorts and old snapshots spill.
    pub temporary_directory: PathBuf,
    /// Limit on the spill files of one transaction. The size of its database applies if that is larger.
    pub max_temporary_bytes: u64,
    /// Limit on open transactions. One database may have half of those that the others leave.
    pub max_open_transactions: usize,
    /// How long a statement runs before it lets other work use the thread. With `Duration::ZERO` or
    /// `Duration::MAX` the engine is deterministic: no clock and no worker thread affects the order.
    pub time_slice: Duration,
    /// Timeout of a wait for a table or for the database in a session that has no `lock_timeout`.
    pub table_lock_timeout: Duration,
    pub escalation: EscalationThresholds,
}

/// When a writer replaces its row locks with locks on whole tables. No answer depends on these values.
#[derive(Clone, Copy, Debug)]
pub struct EscalationThresholds {
    pub limits: Limits,
    /// How often its commit is overtaken before it delays the other commits.
    pub attempt_count: u32,
    /// Once it is pinned, it stages new pages in batches of this size. The default is half of the
    /// log's window, so that one batch is replicated while the next is written.
    pub staging_batch_page_count: usize,
}

impl Default for EscalationThresholds {
    fn default() -> Self {
        Self {
            limits: Limits::default(),
            attempt_count: 4,
            staging_batch_page_count: (1 << 20) / PAGE_SIZE,
        }
    }
}

impl EngineOptions {
    /// Keeps the buffered writes to one table far below the limits on memory.
    pub(crate) fn compute_transaction_limits(&self) -> Limits {
        const MEMORY_DIVISOR: usize = 16;
        /// A flush locks its table, which a small limit of the database must not make common.
        const MIN_DATABASE_SHARE_BYTES: usize = 4 << 20;
        let database_share_bytes =
            (self.max_database_memory_bytes / MEMORY_DIVISOR).max(MIN_DATABASE_SHARE_BYTES);
        let max_bytes =
            self.max_transaction_bytes.min(self.working_memory_bytes / 2) / MEMORY_DIVISOR;
        let max_bytes = max_bytes.min(database_share_bytes);
        let limits = self.escalation.limits;
        Limits { buffered_bytes: limits.buffered_bytes.min(max_bytes).max(1), ..limits }
    }
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            page_cache_bytes: 512 << 20,
            snapshot_bytes: 256 << 20,
            max_transaction_bytes: 1 << 30,
            max_database_memory_bytes: 2 << 30,
            working_memory_bytes: usize::MAX,
            max_database_bytes: 1 << 40,
            temporary_directory: std::env::temp_dir(),
            max_temporary_bytes: 16 << 30,
            max_open_transactions: 8192,
            time_slice: Duration::from_micros(500),
            table_lock_timeout: Duration::from_secs(60),
            escalation: EscalationThresholds::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EngineStatistics {
    pub page_cache_bytes: usize,
    pub snapshot_bytes: usize,
    pub open_transaction_count: usize,
    pub commit_count: u64,
    /// How often a commit has been overtaken, and has applied its rows again.
    pub repeated_commit_count: u64,
}

/// A cloneable handle on the page cache, the schemas and the scheduler of one thread.
#[derive(Clone)]
pub struct Engine(pub(crate) Rc<EngineState>);

pub(crate) struct EngineState {
    pub options: Rc<EngineOptions>,
    pub page_cache: Rc<PageCache>,
    pub spill_space: Rc<SpillSpace>,
    pub schemas: SchemaCache,
    pub function_plans: PlanCache,
    pub transaction_slots: Pool,
    pub memory: Pool,
    pub scheduler: Rc<Scheduler>,
    /// The active version of the cell.
    pub format_version: Cell<FormatVersion>,
    pub commit_count: Cell<u64>,
    pub repeated_commit_count: Cell<u64>,
}

impl EngineState {
    pub fn create_executor_state(&self) -> ExecutorState {
        ExecutorState::new(Rc::new(WorkSpace::new(WorkLimits {
            max_temporary_bytes: self.options.max_temporary_bytes,
            temporary_directory: Some(self.options.temporary_directory.clone()),
            ..WorkLimits::default()
        })))
    }
}

impl Engine {
    pub fn new(options: EngineOptions) -> Self {
        crate::preemption::install_handlers();
        crate::feed::register_metrics();
        let options = Rc::new(options);
        // One commit can replace as many pages as a transaction holds.
        let backlog_bytes = options.snapshot_bytes.saturating_add(options.max_transaction_bytes);
        let spill_space = SpillSpace::new(options.temporary_directory.clone(), backlog_bytes);
        Self(Rc::new(EngineState {
            page_cache: Rc::new(PageCache::new(options.page_cache_bytes, options.snapshot_bytes)),
            spill_space,
            schemas: SchemaCache::new(),
            function_plans: PlanCache::new(FUNCTION_PLAN_BYTES),
            transaction_slots: Pool::new(options.max_open_transactions, TRANSACTION_REFUSAL),
            memory: create_memory_pool(options.working_memory_bytes),
            scheduler: Rc::new(Scheduler::new(options.time_slice)),
            options,
            format_version: Cell::new(FormatVersion::NEWEST),
            commit_count: Cell::new(0),
            repeated_commit_count: Cell::new(0),
        }))
    }

    /// Limits what the databases store to what the releases with `version` can read.
    pub fn set_format_version(&self, version: FormatVersion) {
        self.0.format_version.set(version);
    }

    /// Opens a database without I/O. An earlier handle on it must be closed, and `log` must fetch
    /// pages that include the commits of that handle.
    pub fn open_database(&self, id: DatabaseId, log: Rc<dyn DatabaseLog>) -> Database {
        Database::new(self.0.clone(), id, log)
    }

    pub fn get_statistics(&self) -> EngineStatistics {
        let EngineState {
            page_cache, transaction_slots, commit_count, repeated_commit_count, ..
        } = &*self.0;
        EngineStatistics {
            page_cache_bytes: page_cache.get_used_bytes(),
            snapshot_bytes: page_cache.get_preserved_page_count() * PAGE_SIZE,
            open_transaction_count: transaction_slots.get_used_amount(),
            commit_count: commit_count.get(),
            repeated_commit_count: repeated_commit_count.get(),
        }
    }
}
