//! An exhaustive, bounded model check of fencing, takeover, repair, restart and the
//! changes of the cell map's members.
//!
//! The model runs the real [`Writer`](celldb_replication::Writer) and
//! [`Replica`](celldb_replication::Replica). It starts with an owner that has sent one record to
//! nobody yet, and explores every order of deliveries and of the events that [`Bounds`] allows.

mod group;
mod node;
mod shared;

use celldb_protocol::log::{Append, LogBody, ReplicaState};
use celldb_protocol::{GroupId, NodeId};
use stateright::{Checker, HasDiscoveries, Model, Property};

pub use self::group::{DiskContent, Group, Packet, get_writer_node};
use self::shared::Shared;

const GROUP: GroupId = GroupId(1);
const MIN_MEMBER_COUNT: usize = 3;
const SAFETY: &str = "commits agree, recoveries find them, and no superseded epoch confirms a read";

/// How often each event may happen. In a state, it is what remains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub takeovers: u8,
    /// Records after the first.
    pub writes: u8,
    /// Read barriers of superseded writers. Those of the others cannot be wrong.
    pub reads: u8,
    /// Writers of the one repair, which replaces the last member with a new node.
    pub repair_attempts: u8,
    /// Any makes the group the map group. Three members gain one, and more lose one.
    pub member_changes: u8,
    /// Restarts with an intact disk.
    pub restarts: u8,
    /// Restarts with a proof that the disk is intact. After the grace period, the replica may resume.
    pub proven_restarts: u8,
    /// Restarts with an empty or rolled-back disk.
    pub disk_losses: u8,
    /// Restarts with an empty disk. No number of them may make a data group serve a shorter log.
    pub empty_disks: u8,
    pub grace_expiries: u8,
    /// Replicas that a serving writer takes for dark, rightly or not.
    pub suspicions: u8,
    /// All other replies arrive before the next event.
    pub delayed_replies: u8,
}

/// Four members have the same structure as six: a write quorum that is one more than half, and a
/// read quorum that is half.
#[derive(Clone, Copy, Debug)]
pub struct GroupModel {
    pub member_count: u32,
    pub bounds: Bounds,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    group: Group,
    remaining: Bounds,
    /// Members from this one on have had no event, so they are interchangeable.
    first_unused_node: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Deliver { packet: Shared<Packet>, is_reply_delayed: bool },
    StartWriter,
    Write { writer: usize },
    Read { writer: usize },
    BeginRepair,
    FinishRepair,
    ToggleMember { node: u32 },
    LearnPlacement { node: u32, generation: u32 },
    Restart { node: u32, content: DiskContent },
    EraseDisk { node: u32 },
    EndGracePeriod { node: u32 },
    Suspect { writer: usize, node: u32 },
}

impl GroupModel {
    /// Explores all states. Returns their number, or a short path to a violation.
    ///
    /// The search is depth first, because a breadth-first one keeps millions of states in memory.
    pub fn check(self, thread_count: usize) -> Result<usize, String> {
        let build_checker =
            || self.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
        let checker = build_checker().spawn_dfs().join();
        if let Some(long_path) = checker.discovery(SAFETY) {
            let path = build_checker().spawn_bfs().join().discovery(SAFETY).unwrap_or(long_path);
            let violation = path.last_state().group.violation.clone();
            let actions = path.into_actions().into_iter().map(|action| self.format_action(&action));
            return Err(format!("{violation:?} after\n{}", Vec::from_iter(actions).join("\n")));
        }
        let mut names = self.properties().into_iter().map(|property| property.name);
        match names.find(|name| *name != SAFETY && checker.discovery(name).is_none()) {
            Some(name) => Err(format!("no state was reached in which {name}")),
            None => Ok(checker.unique_state_count()),
        }
    }

    /// The members that are not replaced.
    fn count_symmetric_nodes(&self) -> u32 {
        self.member_count - self.count_spare_nodes()
    }

    fn count_spare_nodes(&self) -> u32 {
        u32::from(self.bounds.repair_attempts + self.bounds.member_changes > 0)
    }

    fn list_writer_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let State { group, remaining, .. } = state;
        let is_repairing = group.placement.target.is_some();
        if 0 < if is_repairing { remaining.repair_attempts } else { remaining.takeovers } {
            actions.push(Action::StartWriter);
        }
        if remaining.repair_attempts > 0 && group.placement.generation == 0 {
            actions.push(Action::BeginRepair);
        }
        actions.extend(group.can_finish_repair().then_some(Action::FinishRepair));
        if remaining.member_changes > 0 && group.has_current_owner() {
            let members = &group.placement.members;
            let is_member = |node| members.iter().any(|member| member.node == NodeId(node));
            let nodes = [self.member_count - 1, self.member_count].into_iter();
            let allowed_nodes =
                nodes.filter(|node| is_member(*node) == (members.len() > MIN_MEMBER_COUNT));
            actions.extend(allowed_nodes.map(|node| Action::ToggleMember { node }));
        }
        for writer in (0..group.writers.len()).filter(|index| group.writers[*index].is_serving()) {
            actions.extend((remaining.writes > 0).then_some(Action::Write { writer }));
            let can_read = remaining.reads > 0 && group.is_superseded(writer);
            actions.extend(can_read.then_some(Action::Read { writer }));
        }
    }

    fn list_node_actions(&self, state: &State, node: u32, actions: &mut Vec<Action>) {
        let State { group, remaining, .. } = state;
        let replica_state = group.nodes[node as usize].replica.get_state();
        // A voting replica that learns a new placement only refuses more, like a lost message.
        if replica_state != ReplicaState::Voting {
            let generations = (group.nodes[node as usize].generation + 1
                ..=group.placement.generation)
                .filter(|generation| {
                    group.id == GroupId::MAP || *generation == group.placement.generation
                });
            actions
                .extend(generations.map(|generation| Action::LearnPlacement { node, generation }));
        }
        if remaining.restarts > 0 {
            actions.push(Action::Restart { node, content: DiskContent::Intact });
        }
        if remaining.proven_restarts > 0 {
            actions.push(Action::Restart { node, content: DiskContent::Proven });
        }
        if remaining.disk_losses > 0 {
            let contents = [DiskContent::Empty, DiskContent::RolledBack];
            actions.extend(contents.map(|content| Action::Restart { node, content }));
        }
        actions.extend((remaining.empty_disks > 0).then_some(Action::EraseDisk { node }));
        if remaining.suspicions > 0 {
            let writers =
                (0..group.writers.len()).filter(|index| group.writers[*index].is_serving());
            actions.extend(writers.map(|writer| Action::Suspect { writer, node }));
        }
        let is_recovering =
            matches!(replica_state, ReplicaState::Recovering | ReplicaState::Incomplete);
        actions.extend(
            (is_recovering && remaining.grace_expiries > 0)
                .then_some(Action::EndGracePeriod { node }),
        );
        for packet in group.packets.iter().filter(|packet| packet.recipient == NodeId(node)) {
            actions.push(Action::Deliver { packet: packet.clone(), is_reply_delayed: false });
            if remaining.delayed_replies > 0 {
                actions.push(Action::Deliver { packet: packet.clone(), is_reply_delayed: true });
            }
        }
    }
}

/// The first phase of a recovery changes no peer, and reads only what the node itself announced.
fn run_first_recovery_phase(group: &mut Group, node: u32) {
    group.exchange_packets(NodeId(node), &Vec::from_iter(0..group.nodes.len() as u32));
}

fn learn_generation(group: &mut Group, node: u32, generation: u32) {
    group.learn_generation(node, generation);
    if group.id == GroupId::MAP
        && group.nodes[node as usize].replica.get_state() != ReplicaState::Voting
    {
        run_first_recovery_phase(group, node);
    }
}

/// Returns the generation that the recipient of `packet` must know for its reply to count.
fn get_required_generation(group: &Group, packet: &Packet) -> u32 {
    match (&packet.body, group.id) {
        (LogBody::Recover { .. }, _) => group.nodes[packet.sender.0 as usize].generation,
        (LogBody::Prepare { epoch, .. } | LogBody::Append(Append { epoch, .. }), GroupId::MAP) => {
            epoch.generation
        }
        _ => 0,
    }
}

impl Model for GroupModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let id = if self.bounds.member_changes > 0 { GroupId::MAP } else { GROUP };
        let mut group =
            Group::with_id(id, self.member_count, self.member_count + self.count_spare_nodes());
        group.append_record(0);
        vec![State { group, remaining: self.bounds, first_unused_node: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_writer_actions(state, actions);
        let node_count = state.group.nodes.len() as u32;
        let redundant_nodes = state.first_unused_node + 1..self.count_symmetric_nodes();
        for node in (0..node_count).filter(|node| !redundant_nodes.contains(node)) {
            self.list_node_actions(state, node, actions);
        }
        let replies = state.group.packets.iter().filter(|packet| packet.recipient.0 >= node_count);
        actions.extend(
            replies.map(|reply| Action::Deliver { packet: reply.clone(), is_reply_delayed: false }),
        );
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let State { group, remaining, first_unused_node } = &mut state;
        let mut used_node = None;
        match action {
            Action::Deliver { packet, is_reply_delayed } => {
                remaining.delayed_replies -= u8::from(is_reply_delayed);
                used_node = Some(packet.recipient.0);
                let generation = get_required_generation(group, &packet);
                if group
                    .nodes
                    .get(packet.recipient.0 as usize)
                    .is_some_and(|node| node.generation < generation)
                {
                    learn_generation(group, packet.recipient.0, generation);
                }
                group.deliver_packet(&packet, is_reply_delayed);
            }
            Action::StartWriter => {
                match group.placement.target {
                    Some(_) => remaining.repair_attempts -= 1,
                    None => remaining.takeovers -= 1,
                }
                group.start_writer();
            }
            Action::Write { writer } => {
                remaining.writes -= 1;
                group.append_record(writer);
            }
            Action::Read { writer } => {
                remaining.reads -= 1;
                group.start_read(writer);
            }
            Action::BeginRepair => {
                group.begin_repair((0..self.member_count - 1).chain([self.member_count]));
                group.learn_placement(self.member_count);
            }
            Action::FinishRepair => group.finish_repair(),
            Action::ToggleMember { node } => {
                remaining.member_changes -= 1;
                group.toggle_member(node);
            }
            Action::LearnPlacement { node, generation } => {
                learn_generation(group, node, generation)
            }
            Action::Restart { node, content } => {
                match content {
                    DiskContent::Intact => remaining.restarts -= 1,
                    DiskContent::Proven => remaining.proven_restarts -= 1,
                    DiskContent::Empty | DiskContent::RolledBack => remaining.disk_losses -= 1,
                }
                used_node = Some(node);
                group.restart_node(node, content);
                // A replica resumes only while its first phase lacks replies.
                if content != DiskContent::Proven {
                    run_first_recovery_phase(group, node);
                }
            }
            Action::EraseDisk { node } => {
                remaining.empty_disks -= 1;
                used_node = Some(node);
                group.restart_node(node, DiskContent::Empty);
                run_first_recovery_phase(group, node);
            }
            Action::EndGracePeriod { node } => {
                remaining.grace_expiries -= 1;
                group.end_grace_period(node);
            }
            Action::Suspect { writer, node } => {
                remaining.suspicions -= 1;
                used_node = Some(node);
                group.suspect_replica(writer, node);
            }
        }
        if used_node == Some(*first_unused_node)
            && *first_unused_node + 1 < self.count_symmetric_nodes()
        {
            *first_unused_node += 1;
        }
        (state.group != previous.group).then_some(state)
    }

    fn format_action(&self, action: &Action) -> String {
        match action {
            Action::Deliver { packet, is_reply_delayed } => {
                format!("Deliver is_reply_delayed={is_reply_delayed} {:?}", **packet)
            }
            action => format!("{action:?}"),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.group.violation.is_none()),
            Property::sometimes(
                "all events have happened and the last writer serves",
                |_, state: &State| {
                    let Group { nodes, writers, .. } = &state.group;
                    state.remaining == Bounds::default()
                        && nodes
                            .iter()
                            .all(|node| node.replica.get_state() != ReplicaState::Incomplete)
                        && writers.last().is_some_and(|writer| writer.is_serving())
                },
            ),
        ]
    }
}
