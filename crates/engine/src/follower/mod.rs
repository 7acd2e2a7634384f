//! A read-only copy of a database, which answers short queries on another thread.
//!
//! The copy shares no mutable memory with the database. It has its own page cache and connections,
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

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;

use celldb_protocol::{DatabaseId, PageNumber};
use celldb_sql::catalog::Catalog;
use celldb_sql::{CommandTag, Host, Plan, RowSink};
use celldb_sql_types::{FixedTimeContext, SqlError, SqlResult, Value, sql_error};

use crate::connection::{Connection, SchemaFingerprint};
use crate::interrupt::Interrupt;
use crate::preemption::run_preemptible;
use crate::transaction::read_clock;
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
    schema: SchemaFingerprint,
}

fn open_database(engine: &Engine, id: DatabaseId, log: &Rc<MissLog>) -> Database {
    let database = engine.open_database(id, log.clone());
    database.0.migration.is_disabled.set(true);
    database
}

impl Follower {
    /// Returns a follower without pages, for the updates of a new [`Feed`].
    pub fn new(id: DatabaseId, options: EngineOptions) -> Self {
        let (engine, log) = (Engine::new(options), Rc::<MissLog>::default());
        let database = open_database(&engine, id, &log);
        Self { engine, database, log, schema: SchemaFingerprint::default() }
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
        self.schema = update.schema;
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
        let (database, schema) = (self.database.0.clone(), self.schema);
        let interrupt = Rc::new(Interrupt::new(database.tenant.clone()));
        let host = FollowerHost {
            settings,
            start_time: read_clock(),
            interrupt: interrupt.clone(),
            is_declined: Cell::new(false),
        };
        let mut coroutine = pin!(run_coroutine(move || {
            let (pool, snapshot) = (&database.engine.pool, database.store.open_snapshot());
            let connection = pool.acquire_connection(snapshot, schema, host.interrupt.clone());
            let query = FollowerQuery { connection: connection.ok()?, host };
            let result = run_preemptible(&query.host.interrupt, || function(&query));
            let result = query.connection.check_result(result);
            // Only the owner's thread can deliver notifications.
            if !query.connection.sql.get_transaction_state().list_channel_commands().is_empty() {
                query.connection.sql.restore_transaction_state(&Default::default());
                query.host.is_declined.set(true);
            }
            pool.release_connection(query.connection);
            result.ok().filter(|_| !query.host.is_declined.get())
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
    connection: Box<Connection>,
    host: FollowerHost,
}

impl FollowerQuery {
    pub fn get_catalog(&self) -> Rc<Catalog> {
        Rc::clone(&self.connection.catalog).with_search_path(&self.host.settings.search_path)
    }

    pub fn get_time_context(&self) -> FixedTimeContext {
        let time_zone = self.host.get_time_zone();
        FixedTimeContext { time_zone, transaction_time: self.host.start_time }
    }

    pub fn execute(
        &self,
        plan: &Plan,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> SqlResult<CommandTag> {
        let Self { connection, host } = self;
        if !plan.returns_rows() || !plan.is_read_only() {
            return Err(create_declined_error());
        }

        celldb_sql::execute(plan, &connection.sql, parameters, host, sink)
    }
}

/// No client receives this error.
pub fn create_declined_error() -> SqlError {
    sql_error!(QUERY_CANCELED, "the query cannot run on a follower")
}
