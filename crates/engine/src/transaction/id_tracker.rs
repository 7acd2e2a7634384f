//! Tracks the transactions that have obtained an id, for `pg_current_snapshot`.

use std::collections::{BTreeSet, VecDeque};

use celldb_protocol::Lsn;
use celldb_sql_types::{IdSnapshot, SqlResult, sql_error};

use super::TransactionContext;

const MAX_COMMIT_COUNT: usize = 65_536;

/// The transactions of earlier epochs have all ended.
#[derive(Default)]
pub(crate) struct IdTracker {
    open_ids: BTreeSet<i64>,
    /// In order of commit, those that an open snapshot may not see.
    commits: VecDeque<(Lsn, i64)>,
    /// The last commit that has left `commits`.
    forgotten_lsn: Lsn,
}

impl TransactionContext {
    /// Replaces the id of the transaction. The previous one has then ended without a commit.
    pub(super) fn set_id(&self, id: Option<i64>) {
        let open_ids = &mut self.session.database.transaction_ids.borrow_mut().open_ids;
        if let Some(previous_id) = self.id.replace(id) {
            open_ids.remove(&previous_id);
        }
        open_ids.extend(id);
    }

    /// Follows the commit `lsn` of the transaction.
    pub(super) fn record_committed_id(&self, lsn: Lsn) {
        let (Some(id), database) = (self.id.get(), &self.session.database) else { return };
        self.set_id(None);
        let tracker = &mut *database.transaction_ids.borrow_mut();
        tracker.commits.push_back((lsn, id));
        while let Some(&(first_lsn, _)) = tracker.commits.front()
            && (tracker.commits.len() > MAX_COMMIT_COUNT
                || !database.store.has_snapshot_before(first_lsn))
        {
            tracker.commits.pop_front();
            tracker.forgotten_lsn = first_lsn;
        }
    }

    /// Describes the oldest snapshot that the transaction still reads. Every scan of the running
    /// statement therefore sees all commits below the result's minimum.
    pub(super) fn describe_id_snapshot(&self) -> SqlResult<IdSnapshot> {
        self.session.observe_header();
        let (database, lsn) = (&self.session.database, self.storage.get_oldest_lsn());
        let tracker = database.transaction_ids.borrow();
        if lsn < tracker.forgotten_lsn {
            return Err(sql_error!(SERIALIZATION_FAILURE, "snapshot too old").with_detail(format!(
                "More than {MAX_COMMIT_COUNT} transactions with an id have committed since it was taken."
            )));
        }
        let later_commits =
            tracker.commits.iter().rev().take_while(|(commit_lsn, _)| *commit_lsn > lsn);
        let mut open_ids = tracker.open_ids.clone();
        open_ids.extend(later_commits.map(|&(_, id)| id));
        let end_id = database.header.borrow().get_next_transaction_id();
        let min_id = open_ids.first().copied().unwrap_or(end_id);
        let open_ids = open_ids.into_iter().filter(|&id| Some(id) != self.id.get()).collect();
        Ok(IdSnapshot { min_id, end_id, open_ids })
    }
}
