//! Decides when a starting region serves.

use std::collections::BTreeSet;

use celldb_config::RegionConfig;
use celldb_control::get_status;
use celldb_event_loop::run_on_event_loop;
use celldb_transport::Network;

/// The conditions of a start that some poll has found to hold.
///
/// On a starved machine, nearly every poll misses the reply of some node, so a region can serve
/// without any single poll showing it.
#[derive(Default)]
pub(crate) struct StartupProgress {
    met_conditions: BTreeSet<String>,
}

impl StartupProgress {
    /// Polls the region, and describes the conditions that are still unmet. With `requires_health`,
    /// earlier polls do not count, and every replica must have caught up.
    pub(crate) async fn poll_unmet_conditions(
        &mut self,
        config: &RegionConfig,
        requires_health: bool,
    ) -> anyhow::Result<Vec<String>> {
        if requires_health {
            self.met_conditions.clear();
        }
        let mut status = get_status(config).await?;
        // No wait ends a stop that needs an operator.
        status.cells.retain(|cell| !cell.needs_acceptance());
        let mut unmet_conditions = Vec::new();
        for node in &status.nodes {
            unmet_conditions.extend(self.record(format!("a reply from {}", node.name), node.is_up));
        }
        for cell in &status.cells {
            if cell.map_version.is_none() {
                unmet_conditions.push(format!("the map of {}", cell.name));
            }
            for group in &cell.groups {
                let condition = format!("an owner of group {} of {}", group.id, cell.name);
                unmet_conditions.extend(self.record(condition, group.owner.is_some()));
            }
        }
        if requires_health && !status.is_healthy() {
            unmet_conditions.push("healthy cells".to_owned());
        }
        if !unmet_conditions.is_empty() {
            return Ok(unmet_conditions);
        }
        for cell in status.cells {
            let Some(version) = cell.map_version else { continue };
            let network = Network::connect(config, &cell.name)?;
            let is_delivered =
                run_on_event_loop(async move || network.deliver_map(version).await).await?;
            let condition = format!("the delivery of the map of {} to its nodes", cell.name);
            unmet_conditions.extend(self.record(condition, is_delivered));
        }
        Ok(unmet_conditions)
    }

    /// Returns `condition` if it has never held.
    fn record(&mut self, condition: String, is_met: bool) -> Option<String> {
        if is_met {
            self.met_conditions.insert(condition);
            return None;
        }
        (!self.met_conditions.contains(&condition)).then_some(condition)
    }
}
