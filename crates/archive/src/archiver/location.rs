//! Checks again and again that the configured location is this cell's archive.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::ensure;
use celldb_config::{ArchiveLocation, make_directory_private};
use metrics::gauge;
use tokio::time::sleep;
use tracing::{info, warn};

use super::{Archiver, report_damage};
use crate::HistoryId;
use crate::format::History;
use crate::identity::{ClaimOutcome, claim_history, get_location};
use crate::store::{Store, create_directory};

const WARNING_INTERVAL: Duration = Duration::from_mins(1);

/// What one check keeps for the next.
struct OpenLocation {
    store: Store,
    history_id: HistoryId,
    is_migrated: bool,
}

impl Archiver {
    pub(super) async fn watch_location(&self) -> Infallible {
        let (mut location, mut warning_time) = (None, None::<Instant>);
        loop {
            let result = self.check_location(&mut location).await;
            gauge!("celldb_archive_usable").set(f64::from(result.is_ok()));
            match result {
                Ok(()) if warning_time.take().is_some() => info!("the archive is usable again"),
                Err(error) if warning_time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL) => {
                    warn!("cannot use the archive: {error:#}");
                    warning_time = Some(Instant::now());
                }
                _ => {}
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
        let claim = claim_history(&location.store, &self.cell.name, location.history_id).await;
        self.history.replace(claim.is_ok().then(|| history.clone()));
        if claim? == ClaimOutcome::Repaired {
            report_damage(
                "its identity was unreadable, so earlier histories must be adopted again",
            );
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
        Ok(())
    }

    async fn open_location(&self) -> anyhow::Result<OpenLocation> {
        let (location, history_id) =
            (get_location(&self.cell)?, self.reader.read_history_id().await?);
        create_directory(location)?;
        let store = Store::open(location)?;
        self.verify_lineage(&History::new(&store, history_id)).await?;
        Ok(OpenLocation { store, history_id, is_migrated: false })
    }

    /// Fails if a writer has announced a head that this node cannot see, as when each machine has a
    /// directory of its own. Returns whether every group has a head.
    async fn check_peer_heads(&self, history: &History) -> anyhow::Result<bool> {
        let Some(view) = self.observer.get_view() else { return Ok(false) };
        let (announced_groups, other_groups): (Vec<_>, Vec<_>) = view
            .list_groups()
            .map(|(group, _)| group)
            .partition(|&group| self.election.borrow().get_complete_time(group).is_some());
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
