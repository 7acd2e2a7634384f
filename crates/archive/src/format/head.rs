//! The numbered heads of a group, which let only one writer at a time change its state.
//!
//! A writer that knows head N creates head N + 1 on the condition that it does not exist. Of two
//! writers one fails, and is *fenced*. Old heads are deleted, so a writer that was paused for long
//! may find N + 1 free again. It therefore lists the heads after every write, and is fenced if it
//! sees a higher one. Readers use the highest head, and never see what a fenced writer wrote.
//!
//! This needs only "create if absent", which directories and S3 both have.

use std::collections::BTreeSet;

use celldb_protocol::{GroupId, NodeId};
use jiff::Timestamp;

use super::History;
use super::state::GroupState;
use crate::store::{StoreDefect, StoreError, StoreResult};

/// Holds a random number that tells the store from an emptied one, and from an empty mount point.
const STORE_ID_KEY: &str = "heads/identity";
/// The earlier heads serve readers that have just listed them, and replace a damaged one.
const KEPT_HEAD_COUNT: u64 = 4;
/// Bounds how often a slow reader lists again because the writer has deleted the listed heads.
const MAX_LISTING_COUNT: usize = 8;

#[derive(Debug, thiserror::Error)]
pub(crate) enum HeadError {
    #[error("another node archives the group")]
    Fenced,
    #[error("the heads of the group have been deleted")]
    Emptied,
    #[error(transparent)]
    Store(#[from] StoreError),
}

#[derive(Default)]
pub(crate) struct LoadedHead {
    /// The newest intact state.
    pub state: Option<GroupState>,
    /// The highest number in use.
    pub sequence: u64,
    /// Why a newer state than `state` is unreadable.
    pub damage: Option<StoreError>,
}

impl History {
    pub async fn find_store_id(&self) -> StoreResult<Option<u64>> {
        self.store.find_object(STORE_ID_KEY).await
    }

    /// Returns the identifier of the store, and chooses one if it has none. An empty store has no
    /// damaged object, so such an identifier is replaced by `expected_id`.
    pub async fn claim_store_id(&self, expected_id: Option<u64>) -> StoreResult<u64> {
        let new_id = rand::random();
        match self.find_store_id().await {
            Ok(Some(id)) => Ok(id),
            Ok(None) => {
                Ok(self.store.create_object(STORE_ID_KEY, &new_id).await?.unwrap_or(new_id))
            }
            Err(error) if error.concerns_one_object() => {
                self.store.write_object(STORE_ID_KEY, &expected_id.unwrap_or(new_id)).await?;
                self.store.read_object(STORE_ID_KEY).await
            }
            Err(error) => Err(error),
        }
    }

    /// Writes an object that only `node` uses.
    pub async fn write_clock_probe(&self, node: NodeId) -> StoreResult {
        self.store.write_object(&format_probe_key(node), &()).await
    }

    /// Deletes that object, and returns when it was written by the store's clock.
    pub async fn take_clock_probe(&self, node: NodeId) -> StoreResult<Timestamp> {
        let key = format_probe_key(node);
        let time = self.store.find_write_time(&key).await?;
        if let Err(error) = self.store.delete_objects([key.clone()]).await {
            tracing::debug!("cannot delete {key}: {error}");
        }
        time.ok_or_else(|| StoreError::Missing(self.store.get_path(&key)))
    }

    /// Fails unless the store accepts a small object. It must run on a `LocalSet`, which deletes that
    /// object, so that a slow deletion delays no backup.
    pub async fn probe_writes(&self, node: NodeId, group: GroupId) -> StoreResult {
        let key = format!("heads/retry-{node}-{group}");
        self.store.write_object(&key, &()).await?;
        let store = self.store.clone();
        tokio::task::spawn_local(async move {
            if let Err(error) = store.delete_objects([key.clone()]).await {
                tracing::debug!("cannot delete {key}: {error}");
            }
        });
        Ok(())
    }

    pub async fn find_store_defect(&self, node: NodeId) -> StoreResult<Option<StoreDefect>> {
        self.store.find_defect(&format!("heads/probe-{node}")).await
    }

    /// Returns the groups that have a head.
    pub async fn list_groups(&self) -> StoreResult<BTreeSet<GroupId>> {
        let names = self.store.open_directory("heads").list_directories().await?;
        Ok(names.iter().filter_map(|name| name.parse().ok().map(GroupId)).collect())
    }

    pub async fn load_head(&self, group: GroupId) -> StoreResult<LoadedHead> {
        for _ in 1..MAX_LISTING_COUNT {
            match self.load_listed_head(group).await {
                Err(StoreError::Missing(_)) => {}
                result => return result,
            }
        }
        self.load_listed_head(group).await
    }

    async fn load_listed_head(&self, group: GroupId) -> StoreResult<LoadedHead> {
        let mut head = LoadedHead::default();
        for (sequence, _) in self.list_heads(group).await?.into_iter().rev() {
            head.sequence = head.sequence.max(sequence);
            match self.open_heads(group).read_object(&format_key(sequence)).await {
                Err(error @ StoreError::Damaged { .. }) => head.damage = Some(error),
                state => return Ok(LoadedHead { state: Some(state?), ..head }),
            }
        }
        Ok(head)
    }

    /// Makes `state` current, if the current head is the one before `state.sequence`. Returns the
    /// time of the write by the store's clock.
    pub async fn store_head(
        &self,
        group: GroupId,
        state: &GroupState,
    ) -> Result<Timestamp, HeadError> {
        let (store, key) = (self.open_heads(group), format_key(state.sequence));
        match store.create_object(&key, state).await {
            // A repeated request finds its own head.
            Ok(existing) if existing.as_ref().is_none_or(|existing| existing == state) => {}
            // The other writer may have deleted its head before this one could read it.
            Ok(_) | Err(StoreError::Missing(_)) => return Err(HeadError::Fenced),
            Err(error) => return Err(error.into()),
        }
        let heads = self.list_heads(group).await?;
        match heads[..] {
            [.., (newest, _)] if newest > state.sequence => Err(HeadError::Fenced),
            [.., (newest, time)]
                if newest == state.sequence
                    && (newest == 1 || heads.iter().any(|&(other, _)| other == newest - 1)) =>
            {
                let sequences = heads.iter().map(|&(sequence, _)| sequence);
                let obsolete = sequences.filter(|sequence| newest - sequence >= KEPT_HEAD_COUNT);
                // Credentials that permit no deletion must not stop the backups.
                if let Err(error) = store.delete_objects(obsolete.map(format_key)).await {
                    tracing::warn!(%group, "cannot delete old heads: {error}");
                }
                Ok(time)
            }
            _ => {
                // The head names objects that are gone.
                store.delete_objects([key]).await?;
                Err(HeadError::Emptied)
            }
        }
    }

    /// Returns the number and the write time of each head, oldest first.
    async fn list_heads(&self, group: GroupId) -> StoreResult<Vec<(u64, Timestamp)>> {
        let objects = self.open_heads(group).list_objects().await?.into_iter();
        Ok(objects.filter_map(|object| Some((object.key.parse().ok()?, object.time))).collect())
    }
}

fn format_probe_key(node: NodeId) -> String {
    format!("heads/clock-{node}")
}

fn format_key(sequence: u64) -> String {
    format!("{sequence:020}")
}

#[cfg(test)]
mod tests {
    use celldb_protocol::Lsn;

    use super::*;
    use crate::HistoryId;
    use crate::format::state::LogCursor;
    use crate::store::Store;

    const GROUP: GroupId = GroupId(1);

    fn build_state(sequence: u64, lsn: u64) -> GroupState {
        GroupState { sequence, cursor: LogCursor::new(Lsn(lsn)), ..GroupState::default() }
    }

    async fn build_history(head_count: u64) -> History {
        let history = History::new(&Store::open_in_memory(), HistoryId(1));
        for sequence in 1..=head_count {
            history.store_head(GROUP, &build_state(sequence, 100)).await.unwrap();
        }
        history
    }

    #[tokio::test]
    async fn fences_writer_however_long_it_was_paused() {
        for head_count in 2..3 * KEPT_HEAD_COUNT {
            let history = build_history(head_count).await;
            let result = history.store_head(GROUP, &build_state(2, 7)).await;
            assert!(matches!(result, Err(HeadError::Fenced)), "{head_count}: {result:?}");
            let state = history.load_head(GROUP).await.unwrap().state;
            assert_eq!(state, Some(build_state(head_count, 100)));
        }
    }

    #[tokio::test]
    async fn accepts_repeated_write() {
        build_history(2).await.store_head(GROUP, &build_state(2, 100)).await.unwrap();
    }

    #[tokio::test]
    async fn leaves_no_head_in_emptied_archive() {
        let history = build_history(0).await;
        let result = history.store_head(GROUP, &build_state(9, 100)).await;
        assert!(matches!(result, Err(HeadError::Emptied)), "{result:?}");
        assert_eq!(history.load_head(GROUP).await.unwrap().state, None);
    }

    #[tokio::test]
    async fn falls_back_from_damaged_head() {
        let history = build_history(3).await;
        history.open_heads(GROUP).write_object(&format_key(3), &()).await.unwrap();
        let head = history.load_head(GROUP).await.unwrap();
        assert_eq!((head.state, head.sequence), (Some(build_state(2, 100)), 3));
        assert!(head.damage.is_some());
    }
}
