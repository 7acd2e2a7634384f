//! Frees the trees of dropped partitions in transactions of their own, which lock no visible table.
//!
//! The catalog lists these partitions, so the first commit of any later owner resumes the work.

use std::rc::Rc;
use std::time::Duration;

use celldb_sql_binder::{SessionActivity, SessionSignal, SettingDescription};
use celldb_sql_catalog::Catalog;
use celldb_sql_executor::{RaiseLevel, compile};
use celldb_sql_parser::ast::{Definition, DropObjects, ObjectKind, Statement};
use celldb_sql_types::{SqlError, SqlResult, TimeZone};
use tokio::time::sleep;

use crate::database::DatabaseState;
use crate::{Isolation, Session, SessionContext, TransactionOptions, run_coroutine};

/// Leaves the maintenance lock to the other statements of a migration, and separates failed attempts.
const START_DELAY: Duration = Duration::from_secs(1);

impl DatabaseState {
    /// Follows each commit.
    pub(crate) fn start_freeing_tables(self: &Rc<Self>) {
        if !self.has_discarded_table() || self.is_freeing_tables.replace(true) {
            return;
        }
        let database = Rc::downgrade(self);
        tokio::task::spawn_local(async move {
            sleep(START_DELAY).await;
            let Some(database) = database.upgrade() else { return };
            run_coroutine(move || {
                // After an error, the next commit starts another attempt.
                while database.has_discarded_table() && database.free_table().is_ok() {}
                database.is_freeing_tables.set(false);
            })
            .await;
        });
    }

    fn has_discarded_table(&self) -> bool {
        let schema = self.schema.borrow();
        schema
            .as_ref()
            .is_some_and(|schema| !schema.catalog.get_settings().discarded_table_ids.is_empty())
    }

    /// Frees the pages of the discarded tables, until one table is gone or other DDL waits.
    fn free_table(self: &Rc<Self>) -> SqlResult<()> {
        let session = Session::new(Rc::clone(self), Rc::new(InternalContext));
        let options =
            TransactionOptions { isolation: Isolation::ReadCommitted, ..Default::default() };
        let mut transaction = session.begin(options);
        let statement = Statement::Definition(Box::new(Definition::Drop(DropObjects {
            kind: ObjectKind::Table,
            names: Vec::new(),
            if_exists: true,
            is_cascade: false,
            is_concurrent: false,
            is_internal: true,
        })));
        let count_tables = |catalog: &Catalog| catalog.get_settings().discarded_table_ids.len();
        loop {
            let catalog = transaction.get_catalog()?;
            transaction.execute(&compile(&statement, &[], &catalog)?, &[], &mut Vec::new())?;
            let table_count = count_tables(&*transaction.get_catalog()?);
            if table_count == 0
                || table_count < count_tables(&catalog)
                || session.holds_contended_lock()
            {
                return transaction.commit(None).map(drop);
            }
        }
    }
}

/// A session without a client, which `pg_stat_activity` does not list.
struct InternalContext;

impl SessionContext for InternalContext {
    fn get_time_zone(&self) -> TimeZone {
        TimeZone::default()
    }

    fn get_database_name(&self) -> String {
        String::new()
    }

    fn get_user_name(&self) -> String {
        String::new()
    }

    fn get_backend_pid(&self) -> i32 {
        0
    }

    fn get_session_key(&self) -> u128 {
        0
    }

    fn get_lock_timeout(&self) -> Option<Duration> {
        None
    }

    fn get_setting(&self, _: &str) -> Option<String> {
        None
    }

    fn describe_settings(&self) -> Vec<SettingDescription> {
        Vec::new()
    }

    fn set_setting(&self, name: &str, _: Option<&str>, _: bool) -> SqlResult<String> {
        Err(SqlError::internal(format!("an internal session cannot set {name}")))
    }

    fn describe_activity(&self) -> Option<SessionActivity> {
        None
    }

    fn is_owner(&self) -> bool {
        true
    }

    fn handle_signal(&self, _: SessionSignal) {}

    fn send_notice(&self, _: SqlError) {}

    fn send_raised(&self, _: RaiseLevel, _: SqlError) {}
}
