//! Access for an engine outside the simulator, whose databases share the groups' logs.

use std::time::Duration;

use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{DatabaseId, GroupId, Lsn, NodeId, PageNumber};
use celldb_replication::Writer;

use crate::Cell;
use crate::cell::Process;
use crate::compute_node::ComputeProcess;

impl Cell {
    /// Returns the time against which owners check their leases.
    pub fn read_clock(&self) -> Duration {
        self.environment.read_clock()
    }

    /// Returns the writer with which `node` believes that it serves `group`.
    pub fn get_writer(&mut self, node: NodeId, group: GroupId) -> Option<&mut Writer> {
        self.get_compute_process(node)?.owner.get_writer(group)
    }

    /// Returns whether `node` is running and names `group` in the `covered_groups` of its pongs.
    pub fn is_group_covered(&mut self, node: NodeId, group: GroupId) -> bool {
        let process = self.get_compute_process(node);
        process.is_some_and(|process| process.owner.list_covered_groups().contains(&group))
    }

    /// Starts a fetch whose result [`Self::take_fetched_pages`] returns, unless the epoch ends.
    pub fn start_fetch(
        &mut self,
        node: NodeId,
        group: GroupId,
        database: DatabaseId,
        page_numbers: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Option<FetchId> {
        let ComputeProcess { owner, outbox, .. } = self.get_compute_process(node)?;
        owner.fetch_pages(group, database, page_numbers, min_lsn, outbox)
    }

    pub fn take_fetched_pages(&mut self, node: NodeId, id: FetchId) -> Option<FetchedPages> {
        self.get_compute_process(node)?.external_fetches.remove(&id)
    }

    fn get_compute_process(&mut self, node: NodeId) -> Option<&mut ComputeProcess> {
        match &mut self.nodes[node.0 as usize].process {
            Process::Compute(process) => Some(process),
            _ => None,
        }
    }
}
