//! Replication slots and exported snapshots, as a transaction uses them.

use celldb_sql_binder::{ChangeRequest, FeedHost, SlotStatus};
use celldb_sql_catalog::Catalog;
use celldb_sql_types::{IdSnapshot, PgLsn, RowIterator, SqlError, SqlResult, sql_error};
use celldb_transaction::SlotAdvance;

use super::{Isolation, Transaction, TransactionContext, TransactionOptions};
use crate::ExportedSnapshot;
use crate::preemption::run_in_host;
use crate::storage::{downcast_snapshot, list_permanent_changes};

const MAX_EXPORTED_SNAPSHOT_COUNT: usize = 1000;

impl TransactionContext {
    /// Runs `change`, which commits by itself, so that neither the statement nor its transaction may run again.
    fn run_slot_change<T>(&self, change: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
        let output = run_in_host(change)?;
        self.rows.forbid_restart();
        self.effects.borrow_mut().session_changes.add_signal();
        Ok(output)
    }
}

impl FeedHost for TransactionContext {
    fn check_privilege(&self, catalog: &Catalog) -> SqlResult<()> {
        self.session.check_replication_privilege(catalog)
    }

    fn list_slots(&self) -> SqlResult<Vec<SlotStatus>> {
        run_in_host(|| self.session.list_slots())
    }

    /// At the default level, a consumer that reads the tables and streams from the result gets each
    /// commit once.
    fn read_feed_end(&self) -> SqlResult<PgLsn> {
        if self.options.get().isolation != Isolation::Serializable {
            return run_in_host(|| self.session.read_feed_end());
        }
        self.freeze_snapshot();
        run_in_host(|| {
            let snapshot = self.rows.get_row_snapshot()?;
            self.session.read_snapshot_feed_end(downcast_snapshot(&*snapshot))
        })
    }

    fn create_slot(&self, name: &str, plugin: &str, is_temporary: bool) -> SqlResult<PgLsn> {
        if self.rows.has_writes() {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "cannot create logical replication slot in transaction that has performed writes"
            ));
        }
        self.run_slot_change(|| self.session.create_slot(name, plugin, is_temporary))
            .map(|(lsn, _)| lsn)
    }

    fn drop_slot(&self, name: &str) -> SqlResult<()> {
        self.run_slot_change(|| self.session.drop_slot(name, false))
    }

    fn advance_slot(&self, name: &str, lsn: PgLsn) -> SqlResult<PgLsn> {
        self.run_slot_change(|| self.session.advance_slot(name, lsn))
    }

    /// The slot advances with the commit and its receipt, so a retry returns the same changes.
    fn read_changes(&self, request: &ChangeRequest) -> SqlResult<RowIterator> {
        let slot_name = request.slot_name.clone();
        let hold = self.session.acquire_slot(&slot_name)?;
        let start_lsn = self.rows.find_slot_advance(&slot_name).unwrap_or(0);
        let (rows, lsn) = run_in_host(|| self.session.read_changes(&hold, start_lsn, request))?;
        if let Some(lsn) = lsn.filter(|_| request.should_consume) {
            self.feed.keep_hold(&hold);
            self.rows.add_slot_advance(SlotAdvance { slot_name, lsn });
        }
        Ok(rows)
    }

    fn describe_snapshot(&self) -> SqlResult<IdSnapshot> {
        self.freeze_snapshot();
        self.describe_id_snapshot()
    }

    fn export_snapshot(&self) -> SqlResult<String> {
        if self.rows.has_writes() {
            return Err(SqlError::unsupported("pg_export_snapshot after a write"));
        } else if self.feed.snapshots.borrow().len() >= MAX_EXPORTED_SNAPSHOT_COUNT {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a transaction can export at most {MAX_EXPORTED_SNAPSHOT_COUNT} snapshots"
            ));
        }
        self.freeze_snapshot();
        let snapshot = run_in_host(|| self.rows.get_row_snapshot())?;
        self.session.observe_database();
        let exported = self.session.database.export_snapshot(downcast_snapshot(&*snapshot));
        let name = exported.get_name().to_owned();
        self.feed.snapshots.borrow_mut().push(exported);
        Ok(name)
    }
}

impl Transaction {
    /// Fails unless the transaction may still choose its snapshot.
    pub fn check_snapshot_import(&self) -> SqlResult<()> {
        if self.has_run_statement || !self.savepoints.is_empty() {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "a snapshot must be imported before any query"
            ));
        } else if self.get_options().isolation != Isolation::Serializable {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ"
            ));
        }
        Ok(())
    }

    /// Implements `SET TRANSACTION SNAPSHOT`. The transaction becomes read-only.
    pub fn import_snapshot(&mut self, exported: &ExportedSnapshot) -> SqlResult<()> {
        self.check_snapshot_import()?;
        self.context.options.set(TransactionOptions { is_read_only: true, ..self.get_options() });
        self.reset_context();
        let TransactionContext { storage, rows, .. } = &*self.context;
        self.context.prepare_access()?;
        let snapshot = storage.adopt_snapshot(exported);
        // Privileges and policies are a part of the snapshot, and must not outlive their revocation.
        let (old, new) = (storage.load_catalog(&*snapshot)?, storage.open_head()?.1);
        if !list_permanent_changes([&old, &new.catalog]).is_empty() {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot import snapshot \"{}\" because definitions or privileges have changed since its export",
                exported.get_name()
            ));
        }
        rows.adopt_snapshot(snapshot);
        self.has_run_statement = true;
        Ok(())
    }
}
