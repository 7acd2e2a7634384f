//! A read-only copy of a database, which answers short queries on another thread.
//!
//! The copy shares no mutable memory with the database. It has its own page cache and catalogs,
//! and a [`Feed`] gives it the payloads of the database's log records.
//!
//! - FOLLOW-1: each page of a follower equals the database's at the time of the last [`Update`], and
//!   no update is applied while a query runs. The checksum of each changed page confirms it.
//! - FOLLOW-2: a follower's query has no effect, and reads nothing of its session but
//!   [`QuerySettings`].
//!
//! A query that needs anything more, misses a page, runs for long or fails is *declined*. The caller
//! then runs it on the database, which FOLLOW-2 makes indistinguishable from one execution (I10).

mod feed;
mod host;
mod miss_log;
mod publishing_log;

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::{DatabaseId, PageNumber};
use celldb_sql_catalog::Catalog;
use celldb_sql_executor::{CommandTag, ExecutorState, Plan, RowSink, create_context, execute};
use celldb_sql_types::{FixedTimeContext, SqlError, SqlResult, Value, sql_error};

use crate::interrupt::Interrupt;
use crate::preemption::run_preemptible;
use crate::{Database, Engine, EngineOptions, run_coroutine};
use feed::Change;
pub use feed::{Feed, Update};
use host::FollowerHost;
pub use host::QuerySettings;
use miss_log::MissLog;
pub(crate) use publishing_log::PublishingLog;

/// A query is declined when it is suspended this often, which is once per time slice.
const MAX_SUSPENSION_COUNT: u32 = 8;

/// It must run on a `LocalSet`.
pub struct Follower {
    engine: Engine,
    database: Database,
    log: Rc<MissLog>,
    executor_state: Rc<ExecutorState>,
}

fn open_database(engine: &Engine, id: DatabaseId, log: &Rc<MissLog>) -> Database {
    let database = engine.open_database(id, log.clone());
    database.0.mark_loaded();
    database
}

impl Follower {
    /// Returns a follower without pages, for the updates of a new [`Feed`].
    pub fn new(id: DatabaseId, options: EngineOptions) -> Self {
        let (engine, log) = (Engine::new(options), Rc::<MissLog>::default());
        let database = open_database(&engine, id, &log);
        Self { executor_state: Rc::new(engine.0.create_executor_state()), engine, database, log }
    }

    pub fn apply_update(&mut self, update: Update) {
        for change in update.changes {
            let store = &self.database.0.store;
            match change {
                Change::Commit(payload) => {
                    store.mirror_commit(&payload).expect("this process has encoded the commit");
                }
                Change::Page(page_number, page) => store.mirror_page(page_number, &page),
                Change::Reset => {
                    let id = self.database.get_id();
                    self.database = open_database(&self.engine, id, &self.log);
                }
            }
        }
        self.database.0.store.mirror_head(update.head);
        self.database.0.header.borrow_mut().schema = update.schema;
    }

    /// Returns the pages that queries have missed since the last call, for [`Feed::add_pages`].
    pub fn take_missing_pages(&mut self) -> BTreeSet<PageNumber> {
        self.log.missing_pages.take()
    }

    /// Calls `function` on a coroutine. Returns `None` if the query is declined.
    pub async fn run_query<T: 'static>(
        &mut self,
        settings: QuerySettings,
        function: impl FnOnce(&FollowerQuery) -> SqlResult<T> + 'static,
    ) -> Option<T> {
        let (database, executor_state) = (self.database.0.clone(), self.executor_state.clone());
        let interrupt = Rc::new(Interrupt::new(database.tenant.clone()));
        let query_interrupt = interrupt.clone();
        let mut coroutine = pin!(run_coroutine(move || {
            let host =
                FollowerHost::open(database, &query_interrupt, executor_state, settings).ok()?;
            let query = FollowerQuery { host };
            let result = run_preemptible(&query_interrupt, || function(&query));
            result.ok().filter(|_| !query.host.has_effects())
        }));
        let mut suspension_count = 0;
        poll_fn(|context| {
            let poll = coroutine.as_mut().poll(context);
            suspension_count += u32::from(poll.is_pending());
            if suspension_count == MAX_SUSPENSION_COUNT {
                interrupt.cancellation.trigger(create_declined_error());
            }
            poll
        })
        .await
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
