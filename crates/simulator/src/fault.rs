//! The faults that a cell can suffer.

use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::{GroupId, NodeId};
use celldb_replication::{Message, Tick};
use celldb_storage::{DiskFailure, DiskSnapshot};
use rand::seq::IndexedRandom;

use crate::cell::Process;
use crate::time::Step;
use crate::{Cell, Envelope, Impairment};

/// What a node's disks hold after it has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The process is killed: unsynced writes survive, and peers see its connections close.
    Kill,
    PowerLoss,
    EmptyDisk,
    /// The disks return to the last [`Fault::TakeBackup`].
    Rollback,
    /// Only the log's directory returns to the last backup.
    LogRollback,
    /// Only the pages' directory returns to the last backup.
    PageRollback,
}

/// Those up to `StallDisk` last until [`Cell::end_fault`]. The others have no duration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    Stop {
        nodes: Vec<NodeId>,
        crash: Crash,
    },
    Pause {
        nodes: Vec<NodeId>,
    },
    /// Cuts `nodes` off from all others, in both directions.
    Isolate {
        nodes: Vec<NodeId>,
    },
    /// Drops messages in one direction.
    Cut {
        senders: Vec<NodeId>,
        recipients: Vec<NodeId>,
    },
    /// Delays the messages between `nodes` and all others, by `delay` in each direction.
    Delay {
        nodes: Vec<NodeId>,
        delay: Step,
    },
    /// Impairs the links in one direction.
    Impair {
        senders: Vec<NodeId>,
        recipients: Vec<NodeId>,
        impairment: Impairment,
    },
    /// The node's disks complete their pending jobs once per `job_duration`.
    SlowDisk {
        node: NodeId,
        job_duration: Step,
    },
    StallDisk {
        node: NodeId,
    },
    JumpClock {
        node: NodeId,
        tick_count: Tick,
    },
    /// Fails disk operations after `operation_count` more. The node exits and starts again.
    FailDisk {
        node: NodeId,
        operation_count: u64,
        failure: DiskFailure,
    },
    FlipBits {
        node: NodeId,
        bit_count: usize,
    },
    /// Copies the durable content of a node's disks, for a later rollback.
    TakeBackup {
        node: NodeId,
    },
    /// Makes a compute node take a group over although its owner is alive.
    ForceTakeover {
        node: NodeId,
        group: GroupId,
    },
}

impl Cell {
    pub fn start_fault(&mut self, fault: &Fault) {
        tracing::info!(now = self.get_time(), ?fault, "starting fault");
        self.change_fault_counts(fault, 1);
        let random = &mut self.environment.random;
        match *fault {
            Fault::Stop { ref nodes, crash } => {
                nodes.iter().for_each(|node| self.stop_node(*node, crash))
            }
            Fault::JumpClock { node, tick_count } => {
                self.nodes[node.0 as usize].extra_tick_count = tick_count;
            }
            Fault::FailDisk { node, operation_count, failure } => {
                let machine = &mut self.nodes[node.0 as usize].machine;
                machine.has_injected_error = true;
                machine.disks.iter().for_each(|disk| disk.fail_after(operation_count, failure));
            }
            Fault::FlipBits { node, bit_count } => {
                for _ in 0..bit_count {
                    let disk = self.nodes[node.0 as usize].machine.disks.choose(random);
                    disk.map(|disk| disk.flip_random_bit(random));
                }
            }
            Fault::TakeBackup { node } => {
                let machine = &mut self.nodes[node.0 as usize].machine;
                machine.backup = machine.disks.each_ref().map(|disk| disk.take_snapshot());
                machine.is_backup_current = !machine.is_log_disk_replaced;
            }
            Fault::ForceTakeover { node, group } => {
                let epoch = self.get_epoch(group);
                let message = Message::Log(LogMessage { group, body: LogBody::Handoff { epoch } });
                self.deliver_messages([Envelope { sender: epoch.node, recipient: node, message }]);
            }
            Fault::Pause { .. }
            | Fault::Isolate { .. }
            | Fault::Cut { .. }
            | Fault::Delay { .. }
            | Fault::Impair { .. }
            | Fault::SlowDisk { .. }
            | Fault::StallDisk { .. } => {}
        }
    }

    pub fn end_fault(&mut self, fault: &Fault) {
        tracing::info!(now = self.get_time(), ?fault, "ending fault");
        self.change_fault_counts(fault, -1);
    }

    /// Stops `nodes`. They start again in the next step.
    pub fn restart_nodes(&mut self, nodes: &[NodeId], crash: Crash) {
        let fault = Fault::Stop { nodes: nodes.to_vec(), crash };
        self.start_fault(&fault);
        self.end_fault(&fault);
    }

    fn change_fault_counts(&mut self, fault: &Fault, change: i32) {
        match fault {
            Fault::Stop { nodes, .. } => {
                nodes.iter().for_each(|node| self.nodes[node.0 as usize].stop_count += change);
            }
            Fault::Pause { nodes } => {
                nodes.iter().for_each(|node| self.nodes[node.0 as usize].pause_count += change);
            }
            Fault::Isolate { nodes } => self.change_boundary(nodes, None, change),
            Fault::Delay { nodes, delay } => {
                self.change_boundary(nodes, Some(Impairment::Delay(*delay)), change)
            }
            Fault::Cut { senders, recipients } => {
                self.environment.network.change_links(senders, recipients, None, change)
            }
            Fault::Impair { senders, recipients, impairment } => self
                .environment
                .network
                .change_links(senders, recipients, Some(*impairment), change),
            Fault::SlowDisk { node, job_duration } => {
                let sum = &mut self.nodes[node.0 as usize].machine.job_duration;
                *sum = sum.strict_add_signed(job_duration.cast_signed() * i64::from(change));
            }
            Fault::StallDisk { node } => self.nodes[node.0 as usize].machine.stall_count += change,
            _ => {}
        }
    }

    /// Changes the links between `nodes` and all others, in both directions.
    fn change_boundary(&mut self, nodes: &[NodeId], impairment: Option<Impairment>, change: i32) {
        let all_nodes = (0..=self.nodes.len() as u32).map(NodeId);
        let others: Vec<_> = all_nodes.filter(|node| !nodes.contains(node)).collect();
        self.environment.network.change_links(nodes, &others, impairment, change);
        self.environment.network.change_links(&others, nodes, impairment, change);
    }

    fn stop_node(&mut self, id: NodeId, crash: Crash) {
        let node = &mut self.nodes[id.0 as usize];
        node.process = Process::Stopped;
        if crash == Crash::Kill {
            for (peer, peer_id) in self.nodes.iter_mut().zip((0..).map(NodeId)) {
                if let Process::Log(process) = &mut peer.process
                    && !self.environment.network.is_cut(id, peer_id)
                {
                    process.server.handle_disconnect(id);
                }
            }
            return;
        }
        // A disk can be replaced while its machine runs.
        node.machine.flush_proof.take_if(|_| crash == Crash::PowerLoss);
        if crash == Crash::EmptyDisk {
            node.machine.witnessed_clocks = Default::default();
        }
        let [log_backup, page_backup] = &node.machine.backup;
        let empty_disk = DiskSnapshot::default();
        let snapshots = match crash {
            Crash::Kill | Crash::PowerLoss => [None, None],
            Crash::EmptyDisk => [Some(&empty_disk); 2],
            Crash::Rollback => [Some(log_backup), Some(page_backup)],
            Crash::LogRollback => [Some(log_backup), None],
            Crash::PageRollback => [None, Some(page_backup)],
        };
        if snapshots[0].is_some() {
            node.machine.is_log_disk_replaced =
                crash == Crash::EmptyDisk || !node.machine.is_backup_current;
        }
        for (disk, snapshot) in node.machine.disks.iter().zip(snapshots) {
            match snapshot {
                Some(snapshot) => disk.restore_snapshot(snapshot),
                None => disk.lose_power(&mut self.environment.random),
            }
        }
    }
}
