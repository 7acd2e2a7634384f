//! Answers short queries of a database on another thread than its owner's.
//!
//! - FOLLOW-1: a query reads the owner's own page table, in a snapshot that the owner keeps open. It
//!   fails at its next access to the table after the owner has dropped that snapshot.
//! - FOLLOW-2: a follower's query has no effect, and reads nothing of its session but
//!   [`QuerySettings`].
//!
//! A query that needs anything more, runs for long, needs a worker or fails is *declined*. The caller
//! then runs it on the database, which FOLLOW-2 makes indistinguishable from one execution (I10).

mod host;
mod source;
mod storage;

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::DatabaseId;
use celldb_sql_catalog::Catalog;
use celldb_sql_catalog::physical::{Directory, TreeSnapshot};
use celldb_sql_executor::{CommandTag, ExecutorState, Plan, RowSink, create_context, execute};
use celldb_sql_types::{FixedTimeContext, SqlError, SqlResult, Value, sql_error};
use celldb_transaction::{TransactionManager, Version};

use crate::engine::EngineState;
use crate::interrupt::Interrupt;
use crate::pages::{RemotePages, RemoteView};
use crate::preemption::run_preemptible;
use crate::scheduler::Tenant;
use crate::storage::SchemaFingerprint;
use crate::{Engine, EngineOptions, run_coroutine};
use host::FollowerHost;
pub use host::QuerySettings;
pub use source::{SharedVersion, VersionGuard, VersionSource};
use storage::FollowerStorage;

/// A query is declined when it is suspended this often, other than for pages. That is once per time
/// slice.
const MAX_SUSPENSION_COUNT: u32 = 8;

/// The state that the queries of one thread share. They must run on a `LocalSet`.
pub struct Follower {
    engine: Rc<EngineState>,
    tenant: Rc<Tenant>,
    transactions: Rc<TransactionManager>,
    idle_executor_states: RefCell<Vec<Rc<ExecutorState>>>,
    schema: RefCell<Rc<LocalSchema>>,
}

/// Shallow copies, whose reference counts no other thread changes.
#[derive(Default)]
struct LocalSchema {
    fingerprint: SchemaFingerprint,
    catalog: Arc<Catalog>,
    directory: Arc<Directory>,
}

impl Follower {
    pub fn new(id: DatabaseId, options: EngineOptions) -> Rc<Self> {
        let Engine(engine) = Engine::new(EngineOptions { page_cache_bytes: 0, ..options });
        let mut tenant = Tenant::new(engine.scheduler.clone(), id, engine.memory.open_account());
        // No timeout and no limit of the database would apply to a job of this thread.
        tenant.workers.iter_mut().for_each(|workers| workers.refuse_jobs(create_declined_error()));
        Rc::new(Self {
            tenant: Rc::new(tenant),
            transactions: Rc::new(TransactionManager::new(engine.options.escalation.limits)),
            engine,
            idle_executor_states: RefCell::default(),
            schema: RefCell::default(),
        })
    }

    pub fn open_version(self: &Rc<Self>, version: SharedVersion) -> Rc<FollowerVersion> {
        let SharedVersion { pages, fingerprint, catalog, directory } = version;
        let mut schema = self.schema.borrow_mut();
        if schema.fingerprint != fingerprint {
            let (catalog, directory) = ((*catalog).clone().into(), (*directory).clone().into());
            *schema = Rc::new(LocalSchema { fingerprint, catalog, directory });
        }
        let (follower, schema, version) = (self.clone(), schema.clone(), pages.lsn.0);
        Rc::new(FollowerVersion { follower, schema, version, pages: RemotePages::new(pages) })
    }
}

/// A [`SharedVersion`] on the thread of its follower.
pub struct FollowerVersion {
    follower: Rc<Follower>,
    schema: Rc<LocalSchema>,
    version: Version,
    pages: Rc<RemotePages>,
}

impl FollowerVersion {
    /// Calls `function` on a coroutine. Returns `None` if the query is declined.
    pub async fn run_query<T: 'static>(
        self: Rc<Self>,
        settings: QuerySettings,
        function: impl FnOnce(&FollowerQuery) -> SqlResult<T> + 'static,
    ) -> Option<T> {
        let interrupt = Rc::new(Interrupt::new(self.follower.tenant.clone()));
        let query_interrupt = interrupt.clone();
        let mut coroutine = pin!(run_coroutine(move || {
            let query = self.open_query(&query_interrupt, settings);
            let result = run_preemptible(&query_interrupt, || function(&query));
            result.ok().filter(|_| !query.host.has_effects())
        }));
        let mut suspension_count = 0;
        poll_fn(|context| {
            let poll = coroutine.as_mut().poll(context);
            suspension_count += u32::from(poll.is_pending() && !interrupt.is_waiting_for_pages());
            if suspension_count == MAX_SUSPENSION_COUNT {
                interrupt.cancellation.trigger(create_declined_error());
            }
            poll
        })
        .await
    }

    fn open_query(&self, interrupt: &Rc<Interrupt>, settings: QuerySettings) -> FollowerQuery {
        let storage = FollowerStorage(Rc::new(TreeSnapshot {
            pages: RemoteView::new(self.pages.clone(), interrupt.clone()),
            directory: self.schema.directory.clone(),
            version: self.version,
        }));
        let (follower, catalog) = (self.follower.clone(), self.schema.catalog.clone());
        FollowerQuery { host: FollowerHost::new(follower, storage, catalog, settings) }
    }
}

/// The handle through which one query reads a follower.
pub struct FollowerQuery {
    host: FollowerHost,
}

impl FollowerQuery {
    pub fn get_catalog(&self) -> Arc<Catalog> {
        Arc::clone(&self.host.catalog).with_search_path(&self.host.settings.search_path)
    }

    pub fn get_time_context(&self) -> FixedTimeContext {
        let time_zone = self.host.settings.time_zone.clone();
        FixedTimeContext { time_zone, transaction_time: self.host.start_time }
    }

    pub fn execute(
        &self,
        plan: &Plan,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> SqlResult<CommandTag> {
        let host = &self.host;
        if !plan.returns_rows() || !plan.is_read_only() {
            return Err(create_declined_error());
        }
        host.rows.run_statement(&create_context(&host.catalog, host), || {
            host.rows.forbid_restart();
            execute(plan, parameters, host, sink)
        })
    }
}

/// No client receives this error.
pub fn create_declined_error() -> SqlError {
    sql_error!(QUERY_CANCELED, "the query cannot run on a follower")
}
