//! Whose archive a location holds (I9).
//!
//! Each incarnation of a cell writes one *history*: a directory named after the random
//! `CellMap::history_id`. A cell reads its own history, and the earlier ones that an operator has
//! adopted for it by name. It starts no history in a location that holds somebody else's data.
//!
//! The exception is a *fork*: the history of a cell that was rolled back or cloned. It starts beside
//! the history that the cell has left, once no other cell writes that, or if that one is known to be
//! the [clone](crate::sites). Until an adoption, the cell reports that its earlier backups are out of reach.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, anyhow, bail, ensure};
use celldb_config::{ArchiveLocation, CellConfig, RegionConfig};
use celldb_protocol::GroupId;
use celldb_transport::Network;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::archiver::CellReader;
use crate::format::History;
use crate::sites::Site;
use crate::store::{Store, StoreError, create_directory};

const IDENTITY_KEY: &str = "identity";
/// The identity of a fork, until an adoption writes `IDENTITY_KEY`.
const FORK_KEY: &str = "fork";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

/// `CellMap::history_id` by cell name, for the cells whose map is known.
pub type LiveHistories = BTreeMap<String, Option<u64>>;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cell: String,
    /// The earlier histories from which the cell may restore.
    pub adopted_histories: BTreeSet<HistoryId>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ClaimOutcome {
    Intact,
    /// The identity was damaged. Its replacement has no adopted histories.
    Repaired,
    /// The history is a fork that awaits the adoption which this message describes.
    Forked(String),
}

/// The histories from which a cell may restore.
pub(crate) struct ReadableHistories {
    /// Its own first.
    pub ids: Vec<HistoryId>,
    /// Why `ids` may lack some of the cell's past.
    pub error: Option<anyhow::Error>,
}

/// Checks that `cell` may write its history `id` to `store`, and records that it does. A history
/// whose heads all precede `min_live_time` has no writer.
pub(crate) async fn claim_history(
    store: &Store,
    cell: &str,
    id: HistoryId,
    site: Site,
    min_live_time: Timestamp,
) -> anyhow::Result<ClaimOutcome> {
    let history = History::new(store, id);
    let new_identity = Identity { cell: cell.to_owned(), adopted_histories: BTreeSet::new() };
    let identity = match find_identity(&history).await {
        Ok(None) => {
            // Only this cell knows `id`, so a history of format 1 with that name is its own.
            if !history.has_legacy_state().await?
                && let Some(conflict) = describe_other_histories(store, cell, Some(id)).await?
            {
                ensure!(claim_fork(store, id, &new_identity, site, min_live_time).await?, conflict);
                return Ok(ClaimOutcome::Forked(conflict));
            }
            history.store.create_object(IDENTITY_KEY, &new_identity).await?
        }
        Err(error) if error.is_damage() => {
            history.store.write_object(IDENTITY_KEY, &new_identity).await?;
            return Ok(ClaimOutcome::Repaired);
        }
        result => result?,
    };
    identity.map(|identity| identity.require_cell(cell, id)).transpose()?;
    Ok(ClaimOutcome::Intact)
}

/// Returns whether the history `id` is a fork that has started, or starts now.
async fn claim_fork(
    store: &Store,
    id: HistoryId,
    identity: &Identity,
    site: Site,
    min_live_time: Timestamp,
) -> anyhow::Result<bool> {
    let history = History::new(store, id);
    if let Some(fork) = find_fork_identity(&history).await? {
        return fork.require_cell(&identity.cell, id).map(|()| true);
    }
    let ids = list_history_ids(store).await?;
    let Some(&parent_id) = ids.iter().find(|&&parent| id.is_fork_of(parent)) else {
        return Ok(false);
    };
    let parent = History::new(store, parent_id);
    if !site.is_superseded_in(&parent).await? {
        for group in parent.list_groups().await? {
            if parent.load_head(group).await?.state.is_some_and(|state| state.time >= min_live_time)
            {
                return Ok(false);
            }
        }
    }
    history.store.write_object(FORK_KEY, identity).await?;
    Ok(true)
}

/// Returns how many of the `removal_count` removals of `group` a new state of it need not record.
/// Those that precede a history with a predecessor must not hide the databases of that. Any other
/// may be that of a database whose heads were lost, and which has replaced an earlier namesake.
pub(crate) async fn count_superseded_removals(
    history: &History,
    group: GroupId,
    removal_count: u64,
) -> Result<u64, StoreError> {
    if find_identity(history).await?.is_some_and(|identity| identity.adopted_histories.is_empty()) {
        return Ok(0);
    }
    let key = format!("superseded-removals-{group}");
    match history.store.create_object(&key, &removal_count).await {
        Err(error) if error.concerns_one_object() => Ok(0),
        result => Ok(result?.unwrap_or(removal_count)),
    }
}

/// Lets the running cell `cell_name` archive to its location although that holds other histories,
/// and restore from exactly `ids` among them. It changes none of those.
pub async fn adopt_histories(
    config: &RegionConfig,
    cell_name: &str,
    ids: BTreeSet<HistoryId>,
) -> anyhow::Result<()> {
    let location = get_location(config.get_cell(cell_name)?)?;
    let own_id = CellReader::new(Network::connect(config, cell_name)?).read_history_id().await?;
    create_directory(location)?;
    record_adoption(&Store::open(location)?, cell_name, own_id, ids).await
}

async fn record_adoption(
    store: &Store,
    cell: &str,
    own_id: HistoryId,
    mut ids: BTreeSet<HistoryId>,
) -> anyhow::Result<()> {
    ids.remove(&own_id);
    if let Some(id) = ids.difference(&list_history_ids(store).await?).next() {
        bail!("the archive of {cell} has no history {id}");
    }
    for &id in &ids {
        match find_any_identity(&History::new(store, id)).await {
            Ok(Some(identity)) => identity.require_cell(cell, id)?,
            Err(error) if !error.is_damage() => bail!(error),
            _ => {}
        }
    }
    let identity = Identity { cell: cell.to_owned(), adopted_histories: ids };
    Ok(History::new(store, own_id).store.write_object(IDENTITY_KEY, &identity).await?)
}

pub(crate) async fn list_readable_histories(
    store: &Store,
    cell: &str,
    live_histories: &LiveHistories,
) -> anyhow::Result<ReadableHistories> {
    let own_id = match live_histories.get(cell) {
        Some(id) => id.map(HistoryId),
        None => infer_own_history(store, cell).await?,
    };
    if let Some(id) = own_id {
        let history = History::new(store, id);
        if let Some(identity) = find_identity(&history).await? {
            identity.require_cell(cell, id)?;
            let ids = [id].into_iter().chain(identity.adopted_histories).collect();
            return Ok(ReadableHistories { ids, error: None });
        }
        if history.has_legacy_state().await? {
            return Ok(ReadableHistories { ids: vec![id], error: None });
        }
    }
    let conflict = describe_other_histories(store, cell, own_id).await?;
    if let Some(conflict) = conflict.clone() {
        let Some(id) = own_id else { bail!(conflict) };
        find_fork_identity(&History::new(store, id))
            .await?
            .context(conflict)?
            .require_cell(cell, id)?;
    }
    Ok(ReadableHistories { ids: Vec::from_iter(own_id), error: conflict.map(anyhow::Error::msg) })
}

/// For a cell that cannot be asked: returns the only history that no other has adopted.
async fn infer_own_history(store: &Store, cell: &str) -> anyhow::Result<Option<HistoryId>> {
    let mut candidates = list_history_ids(store).await?;
    for id in candidates.clone() {
        if let Some(identity) = find_identity(&History::new(store, id)).await? {
            candidates.retain(|id| !identity.adopted_histories.contains(id));
        }
    }
    if candidates.len() > 1 {
        candidates = select_nonempty_histories(store, candidates).await?;
    }
    ensure!(
        candidates.len() <= 1,
        "the archive of {cell} has the unrelated histories {}, and the cell does not answer",
        join_ids(&candidates)
    );
    Ok(candidates.pop_first())
}

/// Returns the error message for a location in which other histories than `own_id` have data.
async fn describe_other_histories(
    store: &Store,
    cell: &str,
    own_id: Option<HistoryId>,
) -> Result<Option<String>, StoreError> {
    let mut ids = select_nonempty_histories(store, list_history_ids(store).await?).await?;
    ids.retain(|&id| Some(id) != own_id);
    // Several histories may include a foreign one, so the operator must choose among them.
    let argument = match ids.len() {
        0 => return Ok(None),
        1 => join_ids(&ids),
        _ => "HISTORY...".to_owned(),
    };
    Ok(Some(format!(
        "the archive of {cell} belongs to another cell, or to an earlier incarnation of this one; \
         correct `archive` in the configuration, or if the cell was rebuilt, run \
         `celldb archive adopt --cell {cell} {argument}`"
    )))
}

/// Leaves out the histories through which no data can be restored, such as that of an installation
/// that was started again before its first write.
async fn select_nonempty_histories(
    store: &Store,
    ids: BTreeSet<HistoryId>,
) -> Result<BTreeSet<HistoryId>, StoreError> {
    let mut selected_ids = BTreeSet::new();
    for id in ids {
        let history = History::new(store, id);
        let has_adopted = |identity: Identity| !identity.adopted_histories.is_empty();
        if history.has_data().await? || find_identity(&history).await?.is_some_and(has_adopted) {
            selected_ids.insert(id);
        }
    }
    Ok(selected_ids)
}

pub(crate) async fn list_history_ids(store: &Store) -> Result<BTreeSet<HistoryId>, StoreError> {
    Ok(store.list_directories().await?.iter().filter_map(|name| name.parse().ok()).collect())
}

async fn find_identity(history: &History) -> Result<Option<Identity>, StoreError> {
    history.store.find_object(IDENTITY_KEY).await
}

/// Returns when `history` began or had its last adoption, by the store's clock.
pub(crate) async fn find_identity_time(history: &History) -> Result<Option<Timestamp>, StoreError> {
    history.store.find_write_time(IDENTITY_KEY).await
}

/// A damaged object counts as absent, so that the next claim replaces it.
async fn find_fork_identity(history: &History) -> Result<Option<Identity>, StoreError> {
    let result = history.store.find_object(FORK_KEY).await;
    result.or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })
}

pub(crate) async fn find_any_identity(history: &History) -> Result<Option<Identity>, StoreError> {
    match find_identity(history).await? {
        None => find_fork_identity(history).await,
        identity => Ok(identity),
    }
}

pub(crate) fn get_location(cell: &CellConfig) -> anyhow::Result<&ArchiveLocation> {
    cell.archive.as_ref().with_context(|| format!("{} has no archive", cell.name))
}

fn join_ids(ids: &BTreeSet<HistoryId>) -> String {
    ids.iter().map(HistoryId::to_string).collect::<Vec<_>>().join(" ")
}

impl Identity {
    fn require_cell(&self, cell: &str, id: HistoryId) -> anyhow::Result<()> {
        ensure!(self.cell == cell, "history {id} belongs to {}, not to {cell}", self.cell);
        Ok(())
    }
}

impl HistoryId {
    /// Returns the name of a fork of this history: `nonce`, and a hash of both. The one change of the
    /// cell map that renames the history thus also records its parent.
    pub(crate) fn derive_fork(self, nonce: u32) -> Self {
        let hash = xxh3_64_with_seed(&nonce.to_le_bytes(), self.0);
        Self(u64::from(nonce) << 32 | hash >> 32)
    }

    pub(crate) fn is_fork_of(self, parent: Self) -> bool {
        self == parent.derive_fork((self.0 >> 32) as u32)
    }
}

impl fmt::Display for HistoryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for HistoryId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let id = u64::from_str_radix(text, 16).ok().map(Self);
        id.filter(|id| id.to_string() == text).ok_or(anyhow!("expected 16 hexadecimal digits"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::state::GroupState;

    const FIRST: HistoryId = HistoryId(1);
    const SECOND: HistoryId = HistoryId(2);

    async fn list_readable(store: &Store, id: HistoryId) -> anyhow::Result<Vec<HistoryId>> {
        let live_histories = [("cell1".to_owned(), Some(id.0))].into();
        let histories = list_readable_histories(store, "cell1", &live_histories).await?;
        histories.error.map_or(Ok(histories.ids), Err)
    }

    /// Takes every history for one without a writer.
    async fn claim_history(
        store: &Store,
        cell: &str,
        id: HistoryId,
    ) -> anyhow::Result<ClaimOutcome> {
        super::claim_history(store, cell, id, Site(0), Timestamp::MAX).await
    }

    #[tokio::test]
    async fn starts_fork_beside_a_writer_only_if_that_has_superseded_it() {
        let (store, time) = (Store::open_in_memory(), Timestamp::from_second(100).unwrap());
        claim_history(&store, "cell1", FIRST).await.unwrap();
        let parent = History::new(&store, FIRST);
        parent.store.write_object("pages/1/base/0", &()).await.unwrap();
        let state = GroupState { sequence: 1, time, ..GroupState::default() };
        parent.store_head(GroupId(1), &state).await.unwrap();
        for site in [1, 2, 1, 2].map(Site) {
            site.record_writer(&parent).await.unwrap();
        }
        for (site, expected) in [(3, false), (2, false), (1, true)] {
            let claim =
                super::claim_history(&store, "cell1", FIRST.derive_fork(7), Site(site), time);
            assert_eq!(claim.await.is_ok(), expected, "site {site}");
        }
    }

    #[tokio::test]
    async fn starts_fork_only_once_its_parent_has_no_writer() {
        let (store, fork) = (Store::open_in_memory(), FIRST.derive_fork(7));
        claim_history(&store, "cell1", FIRST).await.unwrap();
        let (parent, time) = (History::new(&store, FIRST), Timestamp::from_second(100).unwrap());
        parent.store.write_object("pages/1/base/0", &()).await.unwrap();
        let state = GroupState { sequence: 1, time, ..GroupState::default() };
        parent.store_head(GroupId(1), &state).await.unwrap();
        let claim_while_live =
            async || super::claim_history(&store, "cell1", fork, Site(0), time).await;
        let conflict = claim_while_live().await.unwrap_err().to_string();
        claim_history(&store, "cell1", SECOND.derive_fork(7)).await.unwrap_err();
        assert_eq!(list_history_ids(&store).await.unwrap(), [FIRST].into());

        let outcome = ClaimOutcome::Forked(conflict.clone());
        assert_eq!(claim_history(&store, "cell1", fork).await.unwrap(), outcome);
        assert_eq!(claim_while_live().await.unwrap(), outcome);
        assert_eq!(list_readable(&store, fork).await.unwrap_err().to_string(), conflict);
        record_adoption(&store, "cell2", SECOND, [fork].into()).await.unwrap_err();
        record_adoption(&store, "cell1", fork, [FIRST].into()).await.unwrap();
        assert_eq!(claim_while_live().await.unwrap(), ClaimOutcome::Intact);
        assert_eq!(list_readable(&store, fork).await.unwrap(), [fork, FIRST]);
    }

    #[tokio::test]
    async fn refuses_other_incarnation_until_it_adopts() {
        let store = Store::open_in_memory();
        claim_history(&store, "cell1", HistoryId(9)).await.unwrap();
        // The first history has no data, so it is no obstacle.
        claim_history(&store, "cell1", FIRST).await.unwrap();
        History::new(&store, FIRST).store.write_object("pages/1/base/0", &()).await.unwrap();
        let errors = [
            claim_history(&store, "cell1", SECOND).await.unwrap_err(),
            list_readable(&store, SECOND).await.unwrap_err(),
        ];
        for error in errors {
            assert!(error.to_string().ends_with("adopt --cell cell1 0000000000000001`"), "{error}");
        }
        assert_eq!(store.list_objects().await.unwrap().len(), 3);

        record_adoption(&store, "cell1", SECOND, [FIRST].into()).await.unwrap();
        assert_eq!(claim_history(&store, "cell1", SECOND).await.unwrap(), ClaimOutcome::Intact);
        assert_eq!(list_readable(&store, SECOND).await.unwrap(), [SECOND, FIRST]);
        assert_eq!(list_readable(&store, FIRST).await.unwrap(), [FIRST]);
        assert_eq!(infer_own_history(&store, "cell1").await.unwrap(), Some(SECOND));

        record_adoption(&store, "cell1", SECOND, [].into()).await.unwrap();
        assert_eq!(list_readable(&store, SECOND).await.unwrap(), [SECOND]);
        History::new(&store, SECOND).store.write_object("pages/1/base/0", &()).await.unwrap();
        let error = infer_own_history(&store, "cell1").await.unwrap_err();
        assert!(error.to_string().contains("unrelated histories"), "{error}");
    }

    #[tokio::test]
    async fn never_adopts_history_of_other_cell() {
        let store = Store::open_in_memory();
        claim_history(&store, "cell2", FIRST).await.unwrap();
        let error = record_adoption(&store, "cell1", SECOND, [FIRST].into()).await.unwrap_err();
        assert_eq!(error.to_string(), "history 0000000000000001 belongs to cell2, not to cell1");
    }
}
