//! Why a running log node cannot do its job (I12).

use celldb_protocol::admin::{IMPEDES_OWNERS, UNVERIFIED_DISKS};
use celldb_protocol::map::Role;

use super::LogServer;
use super::page_feed::GroupFeed;
use super::page_speed::PageSpeed;
use crate::quorum::has_write_quorum;

impl LogServer {
    /// Returns each kind of problem, with a description if the node has it at the moment.
    pub fn list_problems(&self) -> [(&'static str, Option<String>); 9] {
        let (map_owner, witness) = (&self.map_service.map_owner, &self.peers.witness);
        let (owner, node) = (&map_owner.owner, self.environment.options.node);
        let is_isolated = !has_write_quorum(&map_owner.get_placement().members, |peer| {
            owner.get_health().get_heartbeat(peer).is_some()
        });
        let recovering_count =
            self.replicas.list_replicas().filter(|hosted| hosted.is_recovering()).count();
        // A compute node that most log nodes hear, but not this one, cannot report it here.
        let (heard_owners, impeded_owners) =
            (witness.list_healthy_owners(), witness.list_impeded_owners(node));
        let impeded_count = (owner.get_map().list_nodes(Role::Compute))
            .filter(|peer| owner.get_health().get_healthy_since(*peer).is_some())
            .filter(|peer| impeded_owners.contains(peer) || !heard_owners.contains(peer))
            .count();
        let deferred_bytes: u64 = self.pages.list_feeds().map(GroupFeed::get_deferred_bytes).sum();
        let is_disk_stalled = self.replicas.disk.is_stalled(self.environment.now);
        let deferred_mib = deferred_bytes.div_ceil(1 << 20);
        let space_problem = match self.pages.list_feeds().find(|feed| feed.is_out_of_space()) {
            _ if deferred_mib > 0 => {
                Some(format!("has no space to copy {deferred_mib} MiB of pages"))
            }
            Some(feed) if feed.get_progress().copy.is_some() => {
                Some("has no space to copy further pages".to_owned())
            }
            feed => feed.map(|_| "has no space to write pages".to_owned()),
        };
        let needs_acceptance =
            self.replicas.list_replicas().any(|hosted| hosted.replica.needs_acceptance());
        let acceptance_problem = "cannot verify that the disks are current; start the other nodes \
                                  with their own disks, or run `celldb accept-state`";
        let fork_count =
            self.replicas.list_replicas().filter_map(|hosted| hosted.replica.get_fork()).count();
        let describe_forks = || {
            format!(
                "has commits that {fork_count} of its groups have lost; it discards them after `celldb accept-state`, once its peers can replace them"
            )
        };
        [
            ("forked", (fork_count > 0).then(describe_forks)),
            (UNVERIFIED_DISKS, needs_acceptance.then(|| acceptance_problem.to_owned())),
            ("no_space_for_pages", space_problem),
            ("disk_stalled", is_disk_stalled.then(|| "its disk is stalled".to_owned())),
            (
                "pages_stalled",
                self.are_pages_stalled.then(|| "its page disk is stalled".to_owned()),
            ),
            (
                "pages_slow",
                (self.page_speed != PageSpeed::Normal)
                    .then(|| "its page disk is too slow for its groups' logs".to_owned()),
            ),
            (
                "no_majority",
                is_isolated.then(|| "hears no majority of the cell map's replicas".to_owned()),
            ),
            (
                "recovering",
                (recovering_count > 0)
                    .then(|| format!("does not vote in {recovering_count} of its groups")),
            ),
            (
                IMPEDES_OWNERS,
                (impeded_count > 0).then(|| {
                    format!("is slow or unreachable for {impeded_count} of the compute nodes")
                }),
            ),
        ]
    }
}
