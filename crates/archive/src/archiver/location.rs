//! Checks again and again that the configured location is this cell's archive.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use celldb_config::{ArchiveLocation, make_directory_private};
use celldb_protocol::map_service::MapChange;
use celldb_transport::MapClientError;
use jiff::Timestamp;
use metrics::gauge;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use super::peer_client::{PeerReply, compute_majority};
use super::{Archiver, get_time_tolerance, report_damage};
use crate::HistoryId;
use crate::format::History;
use crate::identity::{ClaimOutcome, claim_history, get_location};
use crate::sites::Site;
use crate::store::{Store, create_directory};

const WARNING_INTERVAL: Duration = Duration::from_mins(1);
/// How long one check waits for the other log nodes to find the same store.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const AGREEMENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What one check keeps for the next.
struct OpenLocation {
    store: Store,
    history_id: HistoryId,
    /// The store that the node has last used.
    store_id: Option<u64>,
    is_migrated: bool,
    is_site_recorded: bool,
}

impl Archiver {
    pub(super) async fn watch_location(&self) -> Infallible {
        let (mut location, mut warning_time) = (None, None::<Instant>);
        loop {
            let result = self.check_location(&mut location).await;
            gauge!("celldb_archive_usable").set(f64::from(result.is_ok()));
            let has_cell_answered =
                !result.as_ref().is_err_and(|error| error.is::<MapClientError>());
            match result {
                Ok(()) if warning_time.take().is_some() => info!("the archive is usable again"),
                Err(error) if warning_time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL) => {
                    warn!("cannot use the archive: {error:#}");
                    warning_time = Some(Instant::now());
                }
                _ => {}
            }
            if has_cell_answered {
                self.end_verification().await;
            }
            sleep(self.cell.settings.get_archive_interval()).await;
        }
    }

    async fn check_location(&self, location: &mut Option<OpenLocation>) -> anyhow::Result<()> {
        let history_id = self.observer.get_view().and_then(|view| view.map.history_id);
        if location.take_if(|open| history_id.is_some_and(|id| id != open.history_id.0)).is_some() {
            self.history.take();
            self.election.borrow_mut().forget_progress();
        }
        let location = match location {
            Some(location) => location,
            None => location.insert(self.open_location().await?),
        };
        let history = History::new(&location.store, location.history_id);
        let claim = self.claim_store(&history, &location.store).await;
        if claim.is_ok() {
            self.check_clock(&history).await;
            // A store that refuses writes stays usable, and the next check tries again.
            location.is_site_recorded = location.is_site_recorded
                || Site::from_cell(&self.cell).record_writer(&history).await.is_ok();
        }
        self.history.replace(claim.as_ref().ok().map(|&(id, _)| (history.clone(), id)));
        let (store_id, outcome) = claim?;
        if location.store_id.replace(store_id) != Some(store_id) {
            self.election.borrow_mut().forget_progress();
        }
        if let Some(ArchiveLocation::Directory(path)) = &self.cell.archive {
            make_directory_private(path)?;
        }
        if self.check_peer_heads(&history).await? && !location.is_migrated {
            if history.has_legacy_state().await? {
                history.delete_legacy_state().await?;
            }
            location.is_migrated = true;
        }
        if let ClaimOutcome::Forked(conflict) = outcome {
            bail!(
                "only the backups since this cell was rolled back or cloned are usable: {conflict}"
            );
        }
        Ok(())
    }

    /// A store that refuses writes must still be expired, so a failure leaves the location usable.
    async fn check_clock(&self, history: &History) {
        let (clock, node) = (&self.observer.clock.node_clock, self.election.borrow().node);
        let tolerance = self.cell.settings.get_archive_clock_tolerance();
        if let Err(error) = clock.compare_with_store(history, node, tolerance).await {
            debug!("cannot read the clock of the archive's store: {error}");
        }
    }

    /// Returns the identifier of `store`, if the cell may write `history` to it.
    async fn claim_store(
        &self,
        history: &History,
        store: &Store,
    ) -> anyhow::Result<(u64, ClaimOutcome)> {
        let tolerance = get_time_tolerance(&self.cell.settings);
        let min_live_time =
            self.observer.get_view().map_or(Timestamp::MIN, |view| view.time - tolerance);
        let site = Site::from_cell(&self.cell);
        let outcome =
            claim_history(store, &self.cell.name, history.id, site, min_live_time).await?;
        if outcome == ClaimOutcome::Repaired {
            report_damage(
                "its identity was unreadable, so earlier histories must be adopted again",
            );
        }
        let expected_id = self.observer.wait_for_map(0).await.archive.store_id;
        let store_id = history.claim_store_id(expected_id).await?;
        self.store_id.set(Some(store_id));
        if expected_id != Some(store_id) {
            self.history.take();
            self.replace_store(history.id, store_id).await?;
        }
        Ok((store_id, outcome))
    }

    /// Names `store_id` in the cell map, once most log nodes have found it at their location.
    async fn replace_store(&self, history_id: HistoryId, store_id: u64) -> anyhow::Result<()> {
        let map = self.observer.wait_for_map(self.reader.read_map_version().await?).await;
        let previous_id = map.archive.store_id;
        if previous_id == Some(store_id) {
            return Ok(());
        }
        let has_majority = |replies: &[PeerReply]| {
            let matches = replies.iter().filter(|reply| reply.status.store_id == Some(store_id));
            matches.count() >= compute_majority(&map)
        };
        let deadline = Instant::now() + AGREEMENT_TIMEOUT;
        while self.peer_client.collect_replies(&map, has_majority).await.is_none() {
            ensure!(
                Instant::now() < deadline,
                "most log nodes find another store at the location, or none; it is a directory \
                 that is not mounted, or that not all log nodes share"
            );
            sleep(AGREEMENT_POLL_INTERVAL).await;
        }
        if previous_id.is_some() {
            report_damage("it has been emptied or replaced");
        }
        let change =
            MapChange::ReplaceStore { history_id: history_id.0, previous_id, id: store_id };
        let map = self.observer.wait_for_map(self.reader.change_map(change).await?).await;
        ensure!(map.archive.store_id == Some(store_id), "the cell has chosen another store");
        Ok(())
    }

    async fn open_location(&self) -> anyhow::Result<OpenLocation> {
        let location = get_location(&self.cell)?;
        create_directory(location)?;
        let store = Store::open(location)?;
        // This connects to every log node, so a location that keeps failing must not get here.
        let history_id = self.reader.read_history_id().await?;
        self.verify_lineage(&History::new(&store, history_id)).await?;
        self.end_verification().await;
        Ok(OpenLocation {
            store,
            history_id,
            store_id: None,
            is_migrated: false,
            is_site_recorded: false,
        })
    }

    /// Fails if a writer has announced a head that this node cannot see, as when each machine has a
    /// directory of its own. Returns whether every group has a head.
    async fn check_peer_heads(&self, history: &History) -> anyhow::Result<bool> {
        let Some(view) = self.observer.get_view() else { return Ok(false) };
        let (announced_groups, other_groups): (Vec<_>, Vec<_>) =
            view.list_groups().map(|(group, _)| group).partition(|&group| self.was_archived(group));
        let visible_groups = history.list_groups().await?;
        ensure!(
            announced_groups.iter().all(|group| visible_groups.contains(group)),
            "it lacks groups that log nodes have written to it; it was emptied, or it is a \
             directory that not all log nodes share"
        );
        self.archived_group_count.set(announced_groups.len());
        Ok(other_groups.is_empty())
    }
}
