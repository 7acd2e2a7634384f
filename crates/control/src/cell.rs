//! Control's connection to one cell.

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use celldb_config::{CellConfig, NodeConfig, RegionConfig};
use celldb_protocol::admin::ProcessStatus;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::routing::{CellRoutes, RouterMessage, RoutesVersion};
use celldb_protocol::{CellMap, FormatVersion};
use celldb_transport::{
    Channel, MapClient, MapClientError, MapSubscription, Network, SOLE_NODE_ID,
};
use futures_util::future::join_all;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, watch};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::status::{describe_rollback, query_role};

/// Long enough for the cell map to fail over to another log node.
pub(crate) const MAP_TIMEOUT: Duration = Duration::from_secs(15);
/// A router that takes longer is treated as down.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
const ROUTER_UPDATE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct CellHandle {
    pub config: CellConfig,
    network: Network,
    subscription: MapSubscription,
    routers: Vec<Network>,
    /// The client of the last successful change, which is connected to the owner of the map.
    idle_client: Cell<Option<MapClient>>,
    /// Whether `subscription` has a map that was read by quorum since this process started.
    is_current: Cell<bool>,
    /// Whether the last probe has failed, and no refresh has succeeded since.
    is_unresponsive: watch::Sender<bool>,
    /// When the last probe of [`confirm_response`](Self::confirm_response) began.
    confirmation_time: Mutex<Option<Instant>>,
    /// For the requests that wait for an unresponsive cell. All cells share them.
    wait_permits: Rc<Semaphore>,
}

impl CellHandle {
    pub fn start(
        config: &RegionConfig,
        cell: &CellConfig,
        wait_permits: Rc<Semaphore>,
    ) -> anyhow::Result<Rc<Self>> {
        let network = Network::connect(config, &cell.name)?;
        let subscription = MapSubscription::start(&network)?;
        spawn_local(network.clone().request_restart_after_rebuild());
        let shared_routers = config.routers.iter().filter(|router| router.cell.is_none());
        let routers =
            shared_routers.map(|router| Network::connect_to_process(config, &router.name));
        let routers = routers.collect::<Result<_, _>>()?;
        let handle = Rc::new(Self {
            config: cell.clone(),
            network,
            subscription,
            routers,
            idle_client: Cell::new(None),
            is_current: Cell::new(false),
            is_unresponsive: watch::Sender::new(false),
            confirmation_time: Mutex::default(),
            wait_permits,
        });
        spawn_local(Rc::clone(&handle).follow_cell());
        Ok(handle)
    }

    /// Returns the last known map, also while the cell is down, or `None` if none was ever read.
    pub fn get_map(&self) -> Option<Arc<CellMap>> {
        self.subscription.get_map().filter(|_| self.is_current.get())
    }

    pub fn refuses_clients(&self) -> bool {
        self.get_map().is_some_and(|map| map.refuses_clients())
    }

    pub fn require_accepted(&self) -> anyhow::Result<()> {
        ensure!(!self.refuses_clients(), describe_rollback(&self.config.name));
        Ok(())
    }

    /// Returns the active version. Fails unless the cell may store pages that need `min_version`.
    pub fn require_format_version(
        &self,
        min_version: FormatVersion,
    ) -> anyhow::Result<FormatVersion> {
        let version = self.get_map().map(|map| map.format_version);
        version.filter(|&version| version >= min_version).with_context(|| {
            let name = &self.config.name;
            format!(
                "{name} has not activated format version {min_version}; run `celldb finish-upgrade`"
            )
        })
    }

    pub fn is_unresponsive(&self) -> bool {
        *self.is_unresponsive.borrow()
    }

    /// Returns once the cell has answered a request that began after this call, or is unresponsive.
    /// Concurrent calls share a request.
    pub async fn confirm_response(&self) {
        let call_time = Instant::now();
        let mut confirmation_time = self.confirmation_time.lock().await;
        if !self.is_unresponsive() && confirmation_time.is_none_or(|time| time < call_time) {
            let start_time = Instant::now();
            self.probe_map().await;
            *confirmation_time = Some(start_time);
        }
    }

    async fn probe_map(&self) {
        if !self.read_current_map(ROUTER_UPDATE_INTERVAL).await {
            self.is_unresponsive.send_replace(true);
        }
    }

    /// Fails if the cell is unresponsive, and too many requests wait for such cells. Otherwise those
    /// would use up control's limit on requests. Keep the result while waiting.
    pub fn admit_wait(&self) -> anyhow::Result<Option<SemaphorePermit<'_>>> {
        let permit = self.is_unresponsive().then(|| self.wait_permits.try_acquire());
        permit.transpose().map_err(|_| anyhow!("{} does not answer", self.config.name))
    }

    pub fn get_control_term(&self) -> Option<u64> {
        self.get_map().map(|map| map.control_term)
    }

    /// Commits `changes` in order. Returns once the live routers and the cell's live nodes know.
    pub async fn change_map(&self, changes: Vec<MapChange>) -> anyhow::Result<()> {
        let mut client = self.take_client();
        let mut version = 0;
        let name = &self.config.name;
        for change in changes {
            version = match client.change_map(change, MAP_TIMEOUT).await {
                Ok(version) => version,
                Err(MapClientError::Rejected(error)) => bail!(error),
                Err(error) => bail!("{name}: {error}; the change may still take effect"),
            };
        }
        self.idle_client.set(Some(client));
        let update_routers = async {
            let result = timeout(MAP_TIMEOUT, self.subscription.wait_for_version(version)).await;
            self.update_routers().await;
            result
                .with_context(|| format!("{name} committed the change, but then stopped answering"))
        };
        tokio::join!(self.network.deliver_map(version), update_routers).1
    }

    /// Returns whether the known map has got every change that was committed before this call.
    /// It gives up early if [`admit_wait`](Self::admit_wait) fails.
    pub async fn refresh_map(&self, time_limit: Duration) -> bool {
        let wait_for_refusal = async {
            self.is_unresponsive.subscribe().wait_for(|&value| value).await.ok();
            if let Ok(_permit) = self.admit_wait() {
                pending().await
            }
        };
        tokio::select! {
            is_current = self.read_current_map(time_limit) => is_current,
            () = wait_for_refusal => false,
        }
    }

    async fn read_current_map(&self, time_limit: Duration) -> bool {
        let refresh = async {
            let mut client = self.take_client();
            let known_version = self.subscription.get_map().map_or(0, |map| map.version);
            let mut version = client.change_map(MapChange::ReadVersion, time_limit).await.ok()?;
            if version < known_version {
                version = client.change_map(MapChange::ReportRollback, time_limit).await.ok()?;
            }
            self.idle_client.set(Some(client));
            self.subscription.wait_for_version(version).await;
            self.is_current.set(true);
            self.is_unresponsive.send_replace(false);
            Some(())
        };
        matches!(timeout(time_limit, refresh).await, Ok(Some(())))
    }

    pub async fn query_nodes(&self, role: Role) -> Vec<(&NodeConfig, Option<ProcessStatus>)> {
        query_role(&self.network, &self.config, role).await
    }

    fn take_client(&self) -> MapClient {
        self.idle_client.take().unwrap_or_else(|| MapClient::new(&self.network))
    }

    /// Returns whether every gateway and compute node has the map with `version`.
    pub async fn deliver_map(&self, version: u64) -> bool {
        self.network.deliver_map(version).await
    }

    async fn follow_cell(self: Rc<Self>) {
        self.commit_until_visible(MapChange::ReadVersion).await;
        self.is_current.set(true);
        loop {
            self.update_routers().await;
            // Only a quorum read shows that the version of the map has gone back.
            tokio::join!(sleep(ROUTER_UPDATE_INTERVAL), self.probe_map());
        }
    }

    /// A router that does not answer gets the table in a later round. A cell that was rolled back
    /// must not attract the clients of a database that has left it.
    async fn update_routers(&self) {
        if let Some(map) = self.subscription.get_map().filter(|map| map.rollback.is_none()) {
            join_all(self.routers.iter().map(|router| self.update_router(router, &map))).await;
        }
    }

    async fn update_router(&self, router: &Network, map: &CellMap) {
        let send = async |request| {
            router.send_request(SOLE_NODE_ID, Channel::Control, &request, DELIVERY_TIMEOUT).await
        };
        let cell = self.config.name.clone();
        let version = RoutesVersion {
            incarnation: self.network.get_cell_incarnation(),
            map_version: map.version,
        };
        if let Ok(RouterMessage::Version(stored_version)) =
            send(RouterMessage::GetVersion { cell: cell.clone() }).await
            && version.supersedes(stored_version)
        {
            let databases =
                map.databases.iter().filter(|(id, _)| !map.duplicate_databases.contains(id));
            let names = databases.map(|(_, entry)| entry.name.clone()).collect();
            let moved_names =
                map.moves.forwards.values().map(|forward| forward.entry.name.clone()).collect();
            let lsn_offsets = (map.moves.lsn_offsets.iter())
                .filter_map(|(id, &offset)| Some((map.databases.get(id)?.name.clone(), offset)))
                .collect();
            let routes = CellRoutes { version, names, moved_names, lsn_offsets };
            drop(send(RouterMessage::Update { cell, routes }).await);
        }
    }

    /// Returns once no creation below `control_term` can take effect any more, and the known map has
    /// every one that did. It waits for as long as the cell is down.
    pub async fn raise_control_term(&self, control_term: u64) {
        self.commit_until_visible(MapChange::RaiseControlTerm(control_term)).await;
    }

    async fn commit_until_visible(&self, change: MapChange) {
        let mut client = MapClient::new(&self.network);
        loop {
            match client.change_map(change.clone(), MAP_TIMEOUT).await {
                Ok(version) => break self.subscription.wait_for_version(version).await,
                Err(error) => {
                    tracing::warn!(cell = self.config.name, "cannot read the map: {error}")
                }
            }
        }
    }
}
