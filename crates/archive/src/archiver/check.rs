//! The scheduled check, which finds the damage that would fail a restore.
//!
//! Every pass verifies that all objects of each database exist, from its first intact base to its
//! newest state, and reads a share of them. Damage makes a new base due. Expiry follows the check,
//! so that no base is deleted in favour of one that is known to be damaged.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use celldb_protocol::{DatabaseId, GroupId, Lsn};
use jiff::Timestamp;
use tokio::time::{Instant, timeout};
use tracing::warn;

use super::expiry::{
    avoid_doubtful_times, expire_database, expire_segments, find_cutoff, find_database_cutoff,
    find_first_needed_base,
};
use super::report_damage;
use super::writer::{GroupWriter, StoredHead};
use crate::format::History;
use crate::format::base::{BaseName, list_chunks};
use crate::format::database_log::SegmentBatches;
use crate::format::state::{Arrival, DatabaseState, GroupState};
use crate::store::StoreError;

/// A pass reads about this many objects of a database, or more to read all within `MAX_PASS_COUNT`.
const OBJECTS_PER_PASS: usize = 16;
/// Eleven days with the default interval.
const MAX_PASS_COUNT: usize = 256;

#[derive(Debug, thiserror::Error)]
enum CheckError {
    #[error("the base at LSN {0} is missing")]
    MissingBase(Lsn),
    #[error("the records after LSN {0} are missing")]
    MissingRecords(Lsn),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl GroupWriter {
    pub(super) async fn run_checks(&self) -> Infallible {
        let interval = self.archiver.cell.settings.get_archive_check_interval();
        let mut previous_state = GroupState::default();
        let mut pass_number = compute_pass_number(self.check_time.get(), interval);
        loop {
            let head = self.wait_until_stored().await;
            let result = self.check_group(&head, pass_number).await;
            // The next pass must not renew `check_time` without the objects that have failed.
            pass_number += u64::from(result.is_ok());
            let expiry = expire_segments(&self.history, self.group, &previous_state).await;
            match result.and(expiry) {
                Ok(()) => self.check_time.set(head.state.time),
                Err(error) => warn!(group = %self.group, "cannot check the archive: {error}"),
            }
            previous_state = head.state.clone();
            timeout(interval, self.check_request.notified()).await.ok();
        }
    }

    /// A database that fails does not hold the others back.
    async fn check_group(&self, head: &StoredHead, pass_number: u64) -> Result<(), StoreError> {
        let Self { history, group, .. } = self;
        let (state, window) = (&head.state, self.archiver.cell.settings.get_restore_window());
        let cutoff =
            avoid_doubtful_times(state, find_cutoff(head.cell_time, head.store_time, window));
        history.open_segments(*group).delete_interrupted_uploads(cutoff).await?;
        let segments = history.read_segments(*group, &state.segments).await?;
        let retention = self.archiver.cell.settings.get_archive_retention();
        let (mut outcome, mut unneeded_lsn) = (Ok(()), state.cursor.last_lsn);
        for (&id, database) in state.databases.iter().filter(|(_, database)| !database.is_tombstone)
        {
            let cutoff = find_database_cutoff(state, id, cutoff, retention);
            let checked_base = database.first_base.filter(|_| !database.is_expired(cutoff));
            let result = async {
                if let Some(mut base) = checked_base {
                    // The earlier bases may have expired while no head could be stored.
                    if let Some(name) = find_first_needed_base(history, state, id, cutoff).await? {
                        base = base.max(name);
                    }
                    check_database(history, (*group, state), &segments, id, base, pass_number)
                        .await?;
                }
                let keep_base = async |name| self.advance_first_base(id, name).await;
                Ok(expire_database(history, state, id, cutoff, keep_base).await?)
            };
            let result = result.await;
            unneeded_lsn = unneeded_lsn.min(*result.as_ref().unwrap_or(&Lsn::ZERO));
            match result {
                Ok(_) => {
                    self.update_database(id, |state| {
                        state.is_tombstone = database.is_expired(cutoff)
                    });
                }
                Err(CheckError::Store(error)) if !error.concerns_one_object() => {
                    outcome = Err(error)
                }
                // A store that returns no object at all has lost none.
                Err(damage) => match self.verify_store().await {
                    Ok(()) => self.handle_damage(id, database, damage).await,
                    Err(error) => return Err(error),
                },
            }
        }
        for (id, tombstone) in state.list_excess_tombstones() {
            // The copy of a move that was aborted has never had the name.
            if state.databases[&id].arrival != Arrival::Copying {
                history.write_tombstone(&tombstone).await?;
            }
            self.state.borrow_mut().remove_database(id);
        }
        if state.legacy_lsn > Lsn::ZERO {
            history.delete_legacy_segments(*group, unneeded_lsn).await?;
        }
        outcome
    }

    /// Expires the objects of the stored head, for a store that is too full for another one. It does
    /// so at most once per check interval.
    pub(super) async fn free_space(&self) -> anyhow::Result<()> {
        let Self { archiver, history, group, .. } = self;
        let (settings, last_time) =
            (&archiver.cell.settings, archiver.expiry_times.borrow().get(group).copied());
        if last_time.is_some_and(|time| time.elapsed() < settings.get_archive_check_interval()) {
            return Ok(());
        }
        let Some(state) = history.load_head(*group).await?.state else { return Ok(()) };
        self.verify_store().await?;
        let cutoff = self.read_time().await? - settings.get_restore_window();
        let cutoff = avoid_doubtful_times(&state, cutoff);
        archiver.expiry_times.borrow_mut().insert(*group, Instant::now());
        for (&id, _) in state.databases.iter().filter(|(_, database)| !database.is_tombstone) {
            let cutoff = find_database_cutoff(&state, id, cutoff, settings.get_archive_retention());
            expire_database(history, &state, id, cutoff, async |_| {}).await?;
        }
        Ok(expire_segments(history, *group, &state).await?)
    }

    async fn handle_damage(&self, id: DatabaseId, database: &DatabaseState, damage: CheckError) {
        self.update_database(id, DatabaseState::invalidate_bases);
        // A fenced writer misses the objects that its successor has expired, and ends here.
        self.wait_until_stored().await;
        report_damage(format_args!("database {:?} needs a new base: {damage}", database.name));
    }

    /// Returns once no head expects a base before `name` any more.
    async fn advance_first_base(&self, database: DatabaseId, name: BaseName) {
        let replaced_name = self.update_database(database, |state| {
            state.first_base.as_mut().filter(|first| **first < name).map(|first| *first = name)
        });
        if replaced_name.flatten().is_some() {
            self.wait_until_stored().await;
        }
    }
}

/// A writer's first pass is numbered by the clock, so that it continues where its predecessor was.
fn compute_pass_number(time: Timestamp, interval: Duration) -> u64 {
    time.as_millisecond() as u64 / interval.as_millis() as u64
}

async fn check_database(
    history: &History,
    group: (GroupId, &GroupState),
    segments: &SegmentBatches,
    database: DatabaseId,
    first_base: BaseName,
    pass_number: u64,
) -> Result<(), CheckError> {
    let mut names = history.list_base_names(database).await?;
    names.retain(|&name| name >= first_base);
    if names.first().is_none_or(|name| name.start_lsn != first_base.start_lsn) {
        return Err(CheckError::MissingBase(first_base.start_lsn));
    }
    let mut chunk_keys = Vec::new();
    for name in names {
        let chunks = list_chunks(0..history.read_base(database, name).await?.page_count);
        chunk_keys.extend(chunks.map(|chunk| name.format_chunk_key(chunk.start)));
    }
    let log = history.open_log(group, segments, database, first_base.start_lsn).await?;
    if let Some(lsn) = log.hole_lsn {
        return Err(CheckError::MissingRecords(lsn));
    }

    let pass_count = (chunk_keys.len() + log.parts.len()).div_ceil(OBJECTS_PER_PASS);
    let pass_count = pass_count.next_power_of_two().min(MAX_PASS_COUNT) as u64;
    let is_due = |key: &str| {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(key);
        hash % pass_count == pass_number % pass_count
    };
    let pages = history.open_pages(database);
    let listed_keys: BTreeSet<_> =
        pages.list_objects().await?.into_iter().map(|object| object.key).collect();
    for key in chunk_keys.iter().filter(|&key| is_due(key) || !listed_keys.contains(key)) {
        pages.read_object::<()>(key).await?;
    }
    for part in log.parts.iter().filter(|part| is_due(&part.get_span().format_key())) {
        log.read_part(part).await?;
    }
    Ok(())
}
