//! One group's real writers and replicas, advanced one message at a time.

use std::collections::BTreeSet;

use bytes::Bytes;
use celldb_protocol::log::{LogBody, LogMessage, ReplicaState};
use celldb_protocol::map::{GroupPlacement, Member};
use celldb_protocol::{BootId, Epoch, GroupId, Lsn, NodeId, Round, ZoneId};
use celldb_replication::{Message, Outbox, Writer, count_ticks};

use super::GROUP;
use super::node::{MemoryLog, Node};
use super::shared::Shared;
use crate::Violation;
use crate::checker::LogChecker;

/// Writer `index` has the node number `FIRST_WRITER_NODE + index`.
const FIRST_WRITER_NODE: u32 = 100;
const GRACE_PERIOD: std::time::Duration = std::time::Duration::from_secs(5);
const RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Packet {
    pub sender: NodeId,
    pub recipient: NodeId,
    pub body: LogBody,
}

/// What a replica's disk holds after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskContent {
    Intact,
    /// Intact, and provably so.
    Proven,
    Empty,
    /// What it held when the group was created.
    RolledBack,
}

/// The cell map is reduced to a linearizable register that holds `placement`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    pub id: GroupId,
    pub placement: Shared<GroupPlacement>,
    /// By generation. Nodes of the map group may still act on them.
    earlier_placements: Shared<Vec<GroupPlacement>>,
    pub nodes: Vec<Shared<Node>>,
    pub writers: Vec<Shared<Writer>>,
    /// A packet stays here after its delivery, so it can be lost, delayed or duplicated.
    pub packets: BTreeSet<Shared<Packet>>,
    /// The first safety violation.
    pub violation: Option<Violation>,
    initial_logs: Shared<Vec<MemoryLog>>,
    checker: Shared<LogChecker>,
    /// A writer's round that was requested after a later epoch had committed.
    stale_round: Option<(usize, Round)>,
}

fn build_members(nodes: impl IntoIterator<Item = u32>) -> Vec<Member> {
    nodes
        .into_iter()
        .map(|node| Member { node: NodeId(node), zone: ZoneId(0), keeps_pages: false })
        .collect()
}

impl Group {
    /// Creates `node_count` nodes, of which the first `member_count` are members. Writer 0 has
    /// taken the group over, and its marker is on every member.
    pub fn new(member_count: u32, node_count: u32) -> Group {
        Group::with_id(GROUP, member_count, node_count)
    }

    /// Like [`Self::new`]. Replicas of [`GroupId::MAP`] follow the rules of the cell map.
    pub fn with_id(id: GroupId, member_count: u32, node_count: u32) -> Group {
        let placement =
            GroupPlacement { members: build_members(0..member_count), ..Default::default() };
        let mut group = Group {
            id,
            placement: Shared::new(placement),
            earlier_placements: Shared::new(Vec::new()),
            nodes: (0..node_count).map(|node| Shared::new(Node::new(NodeId(node), id))).collect(),
            writers: Vec::new(),
            packets: BTreeSet::new(),
            violation: None,
            initial_logs: Shared::new(Vec::new()),
            checker: Shared::new(LogChecker::default()),
            stale_round: None,
        };
        (0..node_count).for_each(|node| group.learn_placement(node));
        let members = Vec::from_iter(0..member_count);
        // New replicas of the map go through both phases of a recovery.
        for node in members.repeat(2) {
            group.exchange_packets(NodeId(node), &members);
        }
        let writer = group.start_writer();
        group.exchange_with_writer(writer, &members);
        group.exchange_with_writer(writer, &members);
        group.packets.clear();
        group.initial_logs = Shared::new(group.nodes.iter().map(|node| node.log.clone()).collect());
        group
    }

    /// Starts a takeover, or an attempt at the repair in progress. Returns the writer's index.
    pub fn start_writer(&mut self) -> usize {
        let index = self.writers.len();
        let (generation, node) = (self.placement.generation, get_writer_node(index));
        let epoch = Epoch { generation, counter: index as u32 + 1, node, boot: BootId(0) };
        let mut outbox = Outbox::default();
        self.writers.push(Shared::new(Writer::start(self.id, epoch, &self.placement, &mut outbox)));
        self.send_packets(node, outbox);
        index
    }

    /// Appends a record that no other writer has, and returns its LSN.
    pub fn append_record(&mut self, writer: usize) -> Lsn {
        let lsn = self.writers[writer].get_next_lsn();
        self.drive_writer(writer, |state, outbox| {
            state.append(Bytes::from(vec![writer as u8]));
            state.flush(outbox);
        });
        lsn
    }

    pub fn suspect_replica(&mut self, writer: usize, node: u32) {
        self.drive_writer(writer, |state, _| state.suspect_replica(NodeId(node)));
    }

    pub fn is_superseded(&self, writer: usize) -> bool {
        self.writers[writer + 1..].iter().any(|later| later.is_serving())
    }

    /// Starts a read barrier, which must never be confirmed if the writer is superseded.
    pub fn start_read(&mut self, writer: usize) -> Round {
        let round = self.writers[writer].get_next_round();
        if self.is_superseded(writer) {
            self.stale_round = Some((writer, round));
        }
        self.drive_writer(writer, |state, outbox| {
            state.request_round(round);
            state.flush(outbox);
        });
        // Which replicas a writer asks first depends on timing, so any may get the barrier.
        let body = LogBody::Barrier { epoch: self.writers[writer].get_epoch(), round };
        for recipient in (0..self.nodes.len() as u32).map(NodeId) {
            let packet = Packet { sender: get_writer_node(writer), recipient, body: body.clone() };
            self.packets.insert(Shared::new(packet));
        }
        round
    }

    /// Lets the writer's retry timer expire, so that it sends to every replica again.
    pub fn retry_requests(&mut self, writer: usize) {
        self.drive_writer(writer, |state, outbox| {
            (0..count_ticks(RETRY_INTERVAL)).for_each(|_| state.tick(outbox));
        });
    }

    pub fn begin_repair(&mut self, target: impl IntoIterator<Item = u32>) {
        self.start_generation(|placement| placement.target = Some(build_members(target)));
    }

    /// Returns whether a writer of the current generation has committed its marker.
    pub fn has_current_owner(&self) -> bool {
        self.writers.iter().any(|writer| {
            writer.is_serving() && writer.get_epoch().generation == self.placement.generation
        })
    }

    /// Adds `node` to the map group, or removes it if it is a member. No node knows of that yet.
    pub fn toggle_member(&mut self, node: u32) {
        self.start_generation(|placement| {
            let nodes: BTreeSet<_> = placement.members.iter().map(|member| member.node.0).collect();
            placement.members = build_members(&nodes ^ &BTreeSet::from([node]));
        });
    }

    pub fn can_finish_repair(&self) -> bool {
        let generation = self.placement.generation;
        self.placement.target.is_some()
            && self.writers.iter().any(|writer| {
                writer.get_epoch().generation == generation && writer.has_copied_log()
            })
    }

    pub fn finish_repair(&mut self) {
        assert!(self.can_finish_repair());
        self.start_generation(|placement| {
            placement.members = placement.target.take().unwrap_or_default();
        });
    }

    pub fn learn_placement(&mut self, node: u32) {
        self.learn_generation(node, self.placement.generation);
    }

    pub fn learn_generation(&mut self, node: u32, generation: u32) {
        let placement = self.get_placement(generation).clone();
        let outbox = self.nodes[node as usize].update(|state| state.update_placement(&placement));
        self.send_packets(NodeId(node), outbox);
    }

    /// A replica of the map starts from the placement on its disk. Others read theirs by quorum.
    pub fn restart_node(&mut self, node: u32, content: DiskContent) {
        let log = match content {
            DiskContent::Intact | DiskContent::Proven => self.nodes[node as usize].log.clone(),
            DiskContent::Empty => MemoryLog::default(),
            DiskContent::RolledBack => self.initial_logs[node as usize].clone(),
        };
        let generation = match (self.id, content) {
            (GroupId::MAP, DiskContent::Intact | DiskContent::Proven) => {
                self.nodes[node as usize].generation
            }
            (GroupId::MAP, _) => 0,
            _ => self.placement.generation,
        };
        let placement = self.get_placement(generation).clone();
        let proof = self.nodes[node as usize]
            .replica
            .find_intact_incarnation()
            .filter(|_| content == DiskContent::Proven);
        // A replica that resumes may lag, like one that was paused.
        let commit_lsn = if proof.is_some() { Lsn::ZERO } else { self.checker.get_commit_lsn() };
        let outbox = self.nodes[node as usize].update(|state| {
            let outbox = state.restart(log, commit_lsn, &placement);
            proof.into_iter().for_each(|incarnation| state.replica.prove_intact(incarnation));
            outbox
        });
        self.send_packets(NodeId(node), outbox);
    }

    pub fn end_grace_period(&mut self, node: u32) {
        let outbox = self.nodes[node as usize].update(|node| {
            node.drive_replica(|replica, context| {
                (0..count_ticks(GRACE_PERIOD)).for_each(|_| replica.tick(context));
            })
        });
        self.send_packets(NodeId(node), outbox);
    }

    /// Delivers `packet`. Its reply arrives at once, or is left among the packets. A refusal is
    /// always lost: a writer that does not know of its fencing can do everything that one can
    /// which does.
    pub fn deliver_packet(&mut self, packet: &Packet, is_reply_delayed: bool) {
        let Packet { sender, recipient, body } = packet.clone();
        if let Some(writer) = recipient.0.checked_sub(FIRST_WRITER_NODE) {
            return self.drive_writer(writer as usize, |state, outbox| {
                state.handle_reply(sender, body, outbox)
            });
        }
        let node = &mut self.nodes[recipient.0 as usize];
        let mut outbox = node.update(|node| {
            node.drive_replica(|replica, context| replica.handle_message(sender, body, context))
        });
        if node.required_lsn > Lsn::ZERO && node.replica.get_state() == ReplicaState::Voting {
            let commit_lsn = node.update(|node| std::mem::take(&mut node.required_lsn));
            let last_lsn = node.replica.get_last_lsn();
            if last_lsn < commit_lsn {
                self.violation = Some(Violation::IncompleteRecovery {
                    node: recipient,
                    group: self.id,
                    last_lsn,
                    commit_lsn,
                });
            }
        }
        for record in node.log.list_committed_records() {
            if self.checker.get_committed_checksum(record.lsn) != Some(record.checksum) {
                self.violation = Some(Violation::WrongRecord {
                    node: recipient,
                    group: self.id,
                    lsn: record.lsn,
                });
            }
        }
        let is_reply = |(_, message): &mut (_, Message)| {
            !matches!(message, Message::Log(LogMessage { body: LogBody::Recover { .. }, .. }))
        };
        let replies = outbox.messages.extract_if(.., is_reply).collect();
        self.send_packets(recipient, outbox);
        for reply in convert_messages(recipient, replies) {
            match reply.body {
                LogBody::Refusal { .. } => {}
                _ if is_reply_delayed => drop(self.packets.insert(Shared::new(reply))),
                _ => self.deliver_packet(&reply, false),
            }
        }
    }

    /// Returns the packets that `sender` has sent to `recipients`, in that order and then by round.
    pub fn list_packets(&self, sender: NodeId, recipients: &[u32]) -> Vec<Shared<Packet>> {
        let find_index = |packet: &Packet| {
            recipients.iter().position(|recipient| *recipient == packet.recipient.0)
        };
        let is_selected =
            |packet: &&Shared<Packet>| packet.sender == sender && find_index(packet).is_some();
        let mut packets: Vec<_> = self.packets.iter().filter(is_selected).cloned().collect();
        packets.sort_by_key(|packet| match &packet.body {
            LogBody::Append(append) => (find_index(packet), append.round),
            _ => (find_index(packet), Round(0)),
        });
        packets
    }

    /// Delivers everything that `sender` has sent to `nodes` so far, with the replies.
    pub fn exchange_packets(&mut self, sender: NodeId, nodes: &[u32]) {
        for packet in self.list_packets(sender, nodes) {
            self.deliver_packet(&packet, false);
        }
    }

    pub fn exchange_with_writer(&mut self, writer: usize, nodes: &[u32]) {
        self.exchange_packets(get_writer_node(writer), nodes);
    }

    fn get_placement(&self, generation: u32) -> &GroupPlacement {
        self.earlier_placements.get(generation as usize).unwrap_or(&self.placement)
    }

    fn start_generation(&mut self, change: impl FnOnce(&mut GroupPlacement)) {
        self.earlier_placements.update(|placements| placements.push((*self.placement).clone()));
        self.placement.update(|placement| {
            placement.generation += 1;
            change(placement);
        });
    }

    fn drive_writer(&mut self, index: usize, action: impl FnOnce(&mut Writer, &mut Outbox)) {
        let mut outbox = Outbox::default();
        let previous_commit_lsn = self.writers[index].get_commit_lsn();
        self.writers[index].update(|writer| action(writer, &mut outbox));
        self.send_packets(get_writer_node(index), outbox);
        let writer = &self.writers[index];
        let (epoch, commit_lsn) = (writer.get_epoch(), writer.get_commit_lsn());
        let result = if commit_lsn > previous_commit_lsn {
            self.checker.update(|checker| checker.observe_commit(self.id, epoch, commit_lsn))
        } else {
            Ok(())
        };
        let is_stale_read = self.stale_round.is_some_and(|(stale_writer, round)| {
            stale_writer == index && writer.has_confirmed(Lsn::ZERO, round)
        });
        let stale_read = is_stale_read.then_some(Violation::StaleRound { group: self.id, epoch });
        self.violation = self.violation.take().or(result.err()).or(stale_read);
    }

    /// A sender's new requests replace its `Prepare` and `Recover` requests of earlier phases.
    fn send_packets(&mut self, sender: NodeId, outbox: Outbox) {
        if !outbox.messages.is_empty() {
            self.packets.retain(|packet| {
                packet.sender != sender
                    || !matches!(packet.body, LogBody::Prepare { .. } | LogBody::Recover { .. })
            });
        }
        for packet in convert_messages(sender, outbox.messages) {
            if let LogBody::Append(append) = &packet.body {
                let result = self.checker.update(|checker| checker.observe_append(self.id, append));
                self.violation = self.violation.take().or(result.err());
            }
            self.packets.insert(Shared::new(packet));
        }
    }
}

pub fn get_writer_node(writer: usize) -> NodeId {
    NodeId(FIRST_WRITER_NODE + writer as u32)
}

fn convert_messages(
    sender: NodeId,
    messages: Vec<(NodeId, Message)>,
) -> impl Iterator<Item = Packet> {
    messages.into_iter().filter_map(move |(recipient, message)| match message {
        Message::Log(LogMessage { body, .. }) => Some(Packet { sender, recipient, body }),
        _ => None,
    })
}
