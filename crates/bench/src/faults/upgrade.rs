//! A rolling upgrade, with the steps of `docs/upgrades.md`.

use celldb_control::{finish_upgrade, set_drained, wait_for_handoff};
use celldb_event_loop::run_on_event_loop;
use celldb_protocol::FormatVersion;
use celldb_protocol::map::Role;

use super::LocalCell;

impl LocalCell {
    /// Restarts the nodes of `zone`, one at a time, as a release whose newest format is `version`.
    pub async fn restart_zone(&self, zone: &str, version: FormatVersion) -> anyhow::Result<()> {
        self.drain_zone(zone, true).await?;
        for node in self.find_nodes(|node| node.zone == zone) {
            self.region.restart_node(&node.name, version).await?;
            self.wait_until_healthy().await?;
        }
        self.drain_zone(zone, false).await
    }

    /// Upgrades every zone, and activates the newest format.
    pub async fn upgrade(&self) -> anyhow::Result<()> {
        for zone in &self.region.get_config().zones {
            self.restart_zone(zone, FormatVersion::NEWEST).await?;
        }
        self.finish_upgrade().await
    }

    pub async fn finish_upgrade(&self) -> anyhow::Result<()> {
        let config = self.region.get_config().clone();
        run_on_event_loop(async move || finish_upgrade(&config, &config.cells[0]).await.map(drop))
            .await?
    }

    /// Upgrades every second node, so that each role has both versions.
    pub(super) async fn mix_versions(&self) -> anyhow::Result<()> {
        for node in self.find_nodes(|_| true).iter().step_by(2) {
            self.region.restart_node(&node.name, FormatVersion::NEWEST).await?;
            self.wait_until_healthy().await?;
        }
        Ok(())
    }

    async fn drain_zone(&self, zone: &str, is_drained: bool) -> anyhow::Result<()> {
        let (config, zone) = (self.region.get_config().clone(), zone.to_owned());
        let drain = async move || {
            let cell = &config.cells[0];
            let nodes =
                Vec::from_iter(cell.list_nodes(Role::Compute).filter(|node| node.zone == zone));
            set_drained(&config, cell, nodes.iter().map(|node| node.id).collect(), is_drained)
                .await?;
            if is_drained { wait_for_handoff(&config, cell, &nodes, drop).await } else { Ok(()) }
        };
        run_on_event_loop(drain).await?
    }
}
