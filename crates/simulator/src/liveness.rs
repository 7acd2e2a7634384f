//! Conditions that a cell must reach once its faults have stopped.

use celldb_protocol::log::ReplicaState;
use celldb_protocol::map::{Member, Role};
use celldb_protocol::map_service::{MapChange, ReplicaStatus};
use celldb_protocol::{DatabaseId, GroupId, NodeId};

use crate::cell::Process;
use crate::database::get_group;
use crate::time::{SECOND, Step};
use crate::{Access, Cell, Outcome, Violation};

/// The time within which P3 promises that every database accepts writes again.
const TIMEOUT: Step = 30 * SECOND;
const CLIENT_TIMEOUT: Step = SECOND;
const POLL_INTERVAL: Step = 4;

impl Cell {
    /// Runs until `is_met`, for 30 s at most.
    pub fn wait_until(
        &mut self,
        condition: &str,
        mut is_met: impl FnMut(&mut Cell) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.get_time() + TIMEOUT;
        while !is_met(self) {
            if self.get_time() >= deadline {
                self.log_statuses();
                return Err(Violation::Timeout { condition: condition.to_owned() });
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// Sends a request to the newest owner until it completes, and returns its write count. A
    /// write that is sent twice may be applied twice.
    pub fn execute_request(
        &mut self,
        database: DatabaseId,
        access: Access,
    ) -> Result<usize, Violation> {
        let mut attempt = None;
        let mut result = 0;
        self.wait_until(&format!("database {database} completes {access:?}"), |cell| {
            if let Some((ticket, deadline)) = attempt {
                match cell.get_outcome(ticket) {
                    Some(Outcome::Completed { write_count }) => {
                        result = write_count;
                        return true;
                    }
                    None if cell.get_time() < deadline => return false,
                    _ => {}
                }
            }
            attempt = cell.list_owners(get_group(database)).pop().map(|owner| {
                (cell.submit_request(owner, database, access), cell.get_time() + CLIENT_TIMEOUT)
            });
            false
        })?;
        Ok(result)
    }

    /// Checks that every database can be written and read whole.
    pub fn verify_databases(&mut self) -> Result<(), Violation> {
        for database in self.list_databases() {
            self.execute_request(database, Access::Write(1))?;
            self.execute_request(database, Access::Scan)?;
        }
        Ok(())
    }

    /// Checks that the map can be read by quorum, and has every database that was created.
    pub fn verify_map(&mut self) -> Result<(), Violation> {
        self.submit_map_change(MapChange::ReadVersion);
        self.wait_until("the map has every acknowledged change", |cell| {
            let has_database =
                |name| cell.get_map().databases.values().any(|entry| entry.name == name);
            cell.map_client.is_idle()
                && cell.map_client.applied_changes.iter().all(|change| match change {
                    MapChange::CreateDatabases(new) => {
                        new.iter().all(|database| has_database(&*database.name))
                    }
                    _ => true,
                })
        })
    }

    /// Waits until each of `nodes` has read the map and recovered all of its replicas.
    pub fn wait_for_recovery(&mut self, nodes: &[NodeId]) -> Result<(), Violation> {
        let is_recovered = |replica: &ReplicaStatus| {
            matches!(replica.state, ReplicaState::Voting | ReplicaState::Retired)
        };
        self.wait_until("the restarted log nodes vote", |cell| {
            let mut log_nodes =
                cell.get_map().list_nodes(Role::Log).filter(|node| nodes.contains(node));
            log_nodes.all(|node| {
                let status = cell.get_status(node);
                status.is_some_and(|status| {
                    status.map_version > 0 && status.replicas.iter().all(is_recovered)
                })
            })
        })
    }

    /// Checks that every running member fills its log, and that every running page replica ends up
    /// with exactly the pages that clients have seen last. There must be no writes meanwhile.
    pub fn verify_replicas(&mut self) -> Result<(), Violation> {
        self.wait_until("every member has its whole log", |cell| {
            cell.get_map().groups.iter().all(|(group, placement)| {
                placement.target.is_none()
                    && placement.members.iter().all(|member| cell.is_current(*group, member))
            })
        })?;
        for database in self.list_databases() {
            self.execute_request(database, Access::Read(0))?;
            self.wait_until(
                &format!("all replicas of database {database} have its pages"),
                |cell| {
                    let members = cell.get_placement(get_group(database)).members.clone();
                    members.iter().all(|member| {
                        !member.keeps_pages || cell.has_visible_pages(member.node, database)
                    })
                },
            )?;
        }
        Ok(())
    }

    pub fn get_replica_status(&self, node: NodeId, group: GroupId) -> Option<ReplicaStatus> {
        self.get_status(node)?.replicas.into_iter().find(|replica| replica.group == group)
    }

    fn is_current(&self, group: GroupId, member: &Member) -> bool {
        self.nodes[member.node.0 as usize].stop_count > 0
            || self.get_replica_status(member.node, group).is_some_and(|replica| {
                replica.state == ReplicaState::Voting
                    && replica.missing_record_count == 0
                    && (!member.keeps_pages || replica.applied_lsn >= Some(replica.commit_lsn))
            })
    }

    fn has_visible_pages(&mut self, node: NodeId, database: DatabaseId) -> bool {
        let Process::Log(process) = &mut self.nodes[node.0 as usize].process else { return true };
        let history = &self.environment.checker.databases[&database];
        let expected_pages = history.get_pages(history.visible_state);
        process.inspect_pages(database, expected_pages.len() as u32).is_some_and(|actual| {
            actual.page_count as usize == expected_pages.len()
                && actual.pages.iter().flatten().eq(expected_pages)
        })
    }

    pub(crate) fn log_statuses(&self) {
        for (group, placement) in &self.get_map().groups {
            tracing::info!(%group, owners = ?self.list_owners(*group), ?placement);
            for node in self.list_nodes() {
                if let Some(status) = self.get_replica_status(node, *group) {
                    tracing::info!(%node, ?status);
                }
            }
        }
        for (node, status) in
            self.list_nodes().into_iter().filter_map(|node| Some((node, self.get_status(node)?)))
        {
            tracing::info!(%node, status.map_version, status.log_bytes, status.is_disk_full);
        }
    }
}
