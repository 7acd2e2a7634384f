//! Random faults and requests, within the fault budget.

use celldb_protocol::map::{GroupPlacement, Member, Role, ScramVerifier};
use celldb_protocol::map_service::{MapChange, NewDatabase};
use celldb_protocol::{GroupId, NodeId, ZoneId};
use celldb_storage::DiskFailure;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use crate::database::get_group;
use crate::time::{SECOND, Step};
use crate::{Access, Cell, Crash, Fault, Violation};

const MAX_PAGE_COUNT: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FaultKind {
    Crash,
    Pause,
    Isolate,
    Cut,
    StallDisk,
    FailDisk,
    JumpClock,
    ForceTakeover,
    ChangeMembers,
    CreateDatabase,
    LoseDisk,
    LoseQuorum,
    FlipBits,
}

const FAULT_KINDS: [FaultKind; 13] = {
    use FaultKind::*;
    [
        Crash,
        Pause,
        Isolate,
        Cut,
        StallDisk,
        FailDisk,
        JumpClock,
        ForceTakeover,
        ChangeMembers,
        CreateDatabase,
        LoseDisk,
        LoseQuorum,
        FlipBits,
    ]
};

/// The nodes that a run may lose: one zone plus one log node.
#[derive(Clone, Debug)]
pub(crate) struct FaultBudget {
    pub zone_nodes: Vec<NodeId>,
    pub extra_node: NodeId,
}

impl FaultBudget {
    pub fn choose(cell: &Cell, random: &mut SmallRng) -> FaultBudget {
        let zone_nodes = cell.list_zone(ZoneId(random.random_range(0..3)));
        let other_nodes =
            cell.get_map().list_nodes(Role::Log).filter(|node| !zone_nodes.contains(node));
        let extra_node = other_nodes.choose(random).expect("two zones remain");
        FaultBudget { zone_nodes, extra_node }
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.zone_nodes.iter().copied().chain([self.extra_node]).collect()
    }

    pub fn list_survivors(&self, cell: &Cell) -> Vec<NodeId> {
        let lost_nodes = self.list_nodes();
        cell.list_nodes().into_iter().filter(|node| !lost_nodes.contains(node)).collect()
    }
}

/// Each run enables a random subset of the kinds of fault, so that rare combinations are frequent
/// in some runs. Any node may crash, pause or be cut off. Only the budget's nodes lose data, and
/// in a run where they do, only they and compute nodes stay unreachable for long.
pub(crate) struct FaultSchedule {
    kinds: Vec<FaultKind>,
    budget_nodes: Vec<NodeId>,
    lossy_nodes: Vec<NodeId>,
    fault_probability: f64,
    request_probability: f64,
    /// The probability of a fault just after a new epoch has sent its first records.
    takeover_fault_probability: f64,
    /// With their start time and duration.
    planned_faults: Vec<(Step, Step, Fault)>,
    /// With their end time.
    active_faults: Vec<(Step, Fault)>,
    random: SmallRng,
}

impl FaultSchedule {
    pub fn new(cell: &Cell, budget: &FaultBudget, mut random: SmallRng) -> FaultSchedule {
        let mut kinds = FAULT_KINDS.to_vec();
        kinds.retain(|kind| *kind == FaultKind::Crash || random.random_bool(0.55));
        let is_lossy = [FaultKind::LoseDisk, FaultKind::LoseQuorum, FaultKind::FlipBits]
            .iter()
            .any(|kind| kinds.contains(kind));
        let log_nodes = cell.get_map().list_nodes(Role::Log);
        FaultSchedule {
            kinds,
            budget_nodes: budget.list_nodes(),
            lossy_nodes: log_nodes
                .filter(|node| is_lossy && budget.list_nodes().contains(node))
                .collect(),
            fault_probability: random.random_range(2.0..12.0) / SECOND as f64,
            request_probability: random.random_range(10.0..80.0) / SECOND as f64,
            takeover_fault_probability: random.random_range(0.0..0.7),
            planned_faults: Vec::new(),
            active_faults: Vec::new(),
            random,
        }
    }

    /// Starts and ends the faults that are due, and runs the cell for one step.
    pub fn run_step(&mut self, cell: &mut Cell) -> Result<(), Violation> {
        let now = cell.get_time();
        for (_, fault) in self.active_faults.extract_if(.., |(end_time, _)| *end_time <= now) {
            cell.end_fault(&fault);
        }
        for (_, duration, fault) in self.planned_faults.extract_if(.., |plan| plan.0 <= now) {
            cell.start_fault(&fault);
            self.active_faults.push((now + duration, fault));
        }
        if self.planned_faults.is_empty() && self.random.random_bool(self.fault_probability) {
            self.start_random_fault(cell);
        }
        if self.random.random_bool(self.request_probability) {
            self.submit_random_request(cell);
        }
        let group = self.choose_group(cell);
        let previous_epoch = cell.get_epoch(group);
        cell.run_step()?;
        if cell.get_epoch(group) != previous_epoch
            && self.random.random_bool(self.takeover_fault_probability)
        {
            self.interrupt_owner(cell, group);
        }
        Ok(())
    }

    pub fn end_faults(mut self, cell: &mut Cell) {
        self.active_faults.drain(..).for_each(|(_, fault)| cell.end_fault(&fault));
        for node in &cell.nodes {
            node.machine.disks.iter().for_each(|disk| disk.clear_failure());
        }
    }

    /// Former owners get requests too.
    fn submit_random_request(&mut self, cell: &mut Cell) {
        let random = &mut self.random;
        let database = *cell.list_databases().choose(random).expect("a cell has databases");
        let page_number = random.random_range(0..MAX_PAGE_COUNT);
        let access = match random.random_range(0..1000) {
            0..2 => Access::LargeWrite(page_number),
            2..600 => Access::Write(page_number),
            600..950 => Access::Read(page_number),
            _ => Access::Scan,
        };
        if let Some(owner) = cell.list_owners(get_group(database)).choose(random) {
            cell.submit_request(*owner, database, access);
        }
    }

    /// Leaves the owner with a minority of the replicas, so that their logs diverge.
    fn interrupt_owner(&mut self, cell: &mut Cell, group: GroupId) {
        let members = cell.get_placement(group).list_participants().map(|member| member.node);
        let member_count = self.random.random_range(2..6);
        let recipients = members.choose_multiple(&mut self.random, member_count);
        let senders = vec![cell.get_epoch(group).node];
        self.start_fault(cell, Fault::Cut { senders, recipients });
    }

    /// In half of the cases the owner does not hear of its successor, and keeps getting requests.
    fn replace_owner(&mut self, cell: &mut Cell, group: GroupId) {
        if self.random.random() {
            self.start_fault(cell, Fault::Isolate { nodes: cell.list_owners(group) });
        }
        let successors = &cell.get_placement(group).succession;
        let node = successors[self.random.random_range(0..successors.len())];
        cell.start_fault(&Fault::ForceTakeover { node, group });
    }

    fn start_random_fault(&mut self, cell: &mut Cell) {
        let (nodes, group) = (self.choose_nodes(cell), self.choose_group(cell));
        let log_node = cell.environment.choose_log_node();
        let random = &mut self.random;
        let fault = match self.kinds[random.random_range(0..self.kinds.len())] {
            FaultKind::Crash if random.random_bool(0.3) => {
                Fault::Stop { nodes, crash: Crash::Kill }
            }
            FaultKind::Crash => Fault::Stop { nodes, crash: Crash::PowerLoss },
            FaultKind::Pause => Fault::Pause { nodes },
            FaultKind::Isolate => Fault::Isolate { nodes },
            FaultKind::Cut if random.random_bool(0.5) => return self.interrupt_owner(cell, group),
            FaultKind::Cut => Fault::Cut { senders: nodes, recipients: self.choose_nodes(cell) },
            FaultKind::StallDisk => Fault::StallDisk { node: log_node },
            FaultKind::FailDisk => {
                let is_transient = random.random();
                let failure =
                    if is_transient { DiskFailure::Transient } else { DiskFailure::Persistent };
                Fault::FailDisk {
                    node: log_node,
                    operation_count: random.random_range(0..20),
                    failure,
                }
            }
            // Leases assume that no log node's clock runs much faster than an owner's.
            FaultKind::JumpClock
                if !cell.environment.options.lease_nodes.is_empty()
                    && cell.get_map().nodes[&nodes[0]].role == Role::Log =>
            {
                return;
            }
            FaultKind::JumpClock => {
                Fault::JumpClock { node: nodes[0], tick_count: random.random_range(1..150) }
            }
            FaultKind::ForceTakeover => return self.replace_owner(cell, group),
            FaultKind::ChangeMembers if random.random_bool(0.25) => {
                return self.remove_map_member(cell);
            }
            FaultKind::ChangeMembers => return self.change_members(cell, group),
            FaultKind::CreateDatabase => return create_database(cell),
            FaultKind::LoseDisk => self.choose_disk_loss(),
            FaultKind::LoseQuorum => return self.plan_quorum_loss(cell, group),
            FaultKind::FlipBits => {
                let node = self.lossy_nodes[random.random_range(0..self.lossy_nodes.len())];
                Fault::FlipBits { node, bit_count: random.random_range(1..6) }
            }
        };
        self.start_fault(cell, fault);
    }

    fn start_fault(&mut self, cell: &mut Cell, fault: Fault) {
        let is_within_budget = |node: &NodeId| {
            self.lossy_nodes.is_empty()
                || self.lossy_nodes.contains(node)
                || cell.get_map().nodes[node].role == Role::Compute
        };
        let may_last = match &fault {
            Fault::Stop { nodes, .. }
            | Fault::Pause { nodes }
            | Fault::Isolate { nodes }
            | Fault::Cut { senders: nodes, .. } => nodes.iter().all(is_within_budget),
            Fault::StallDisk { node } => is_within_budget(node),
            _ => return cell.start_fault(&fault),
        };
        let max_durations = [SECOND / 20, SECOND / 4, SECOND / 2, SECOND, 3 * SECOND, 8 * SECOND];
        let max_duration = max_durations[self.random.random_range(0..if may_last { 6 } else { 3 })];
        cell.start_fault(&fault);
        self.active_faults
            .push((cell.get_time() + self.random.random_range(0..max_duration), fault));
    }

    /// Keeps two members from receiving commits, takes the disks of most members that did, and then
    /// delays the others while the group changes owner. Independent faults rarely align like this.
    fn plan_quorum_loss(&mut self, cell: &mut Cell, group: GroupId) {
        let members = cell.get_placement(group).members.iter().map(|member| member.node);
        let (lossy_members, mut other_members): (Vec<_>, Vec<_>) =
            members.partition(|node| self.lossy_nodes.contains(node));
        other_members.shuffle(&mut self.random);
        let (lagging_members, current_members) = other_members.split_at(2);
        let owners = vec![cell.get_epoch(group).node];
        let crash = if self.random.random() { Crash::EmptyDisk } else { Crash::Rollback };
        lossy_members.iter().for_each(|&node| cell.start_fault(&Fault::TakeBackup { node }));
        let lag = self.random.random_range(SECOND / 20..SECOND / 4);
        let (now, delay) = (cell.get_time(), self.random.random_range(SECOND / 2..SECOND));
        let successors = cell.get_placement(group).succession.clone();
        let lagging_members = lagging_members.to_vec();
        self.planned_faults.extend([
            (
                now,
                lag + 1,
                Fault::Cut { senders: owners.clone(), recipients: lagging_members.clone() },
            ),
            (now + lag, 0, Fault::Stop { nodes: lossy_members, crash }),
            (now + lag, 0, Fault::Stop { nodes: owners, crash: Crash::Kill }),
            (
                now + lag,
                delay,
                Fault::Cut {
                    senders: current_members.to_vec(),
                    recipients: [successors, lagging_members].concat(),
                },
            ),
        ]);
    }

    fn choose_disk_loss(&mut self) -> Fault {
        let node_count = [1, 1, 1, 2, 4][self.random.random_range(0..5)];
        let nodes: Vec<_> =
            self.lossy_nodes.choose_multiple(&mut self.random, node_count).copied().collect();
        let crash = match self.random.random_range(0..12) {
            0..5 => return Fault::TakeBackup { node: nodes[0] },
            5..7 => Crash::EmptyDisk,
            7..10 => Crash::Rollback,
            10 => Crash::LogRollback,
            _ => Crash::PageRollback,
        };
        Fault::Stop { nodes, crash }
    }

    fn choose_nodes(&mut self, cell: &Cell) -> Vec<NodeId> {
        let all_nodes = cell.list_nodes();
        let node_count = match self.random.random_range(0..20) {
            0 => return all_nodes,
            1..4 => return cell.list_zone(ZoneId(self.random.random_range(0..3))),
            4..9 => return vec![cell.get_epoch(self.choose_group(cell)).node],
            9 => return vec![cell.get_epoch(GroupId::MAP).node],
            10..12 => self.random.random_range(2..6),
            _ => 1,
        };
        all_nodes.choose_multiple(&mut self.random, node_count).copied().collect()
    }

    fn choose_group(&mut self, cell: &Cell) -> GroupId {
        GroupId(self.random.random_range(1..=cell.environment.options.group_count))
    }

    /// A node that the map lacks counts against the budget. The owner of the map adds it again.
    fn remove_map_member(&mut self, cell: &mut Cell) {
        let GroupPlacement { generation, mut members, .. } =
            cell.get_placement(GroupId::MAP).clone();
        let node = self.budget_nodes[self.random.random_range(0..self.budget_nodes.len())];
        members.retain(|member| member.node != node);
        cell.submit_map_change(MapChange::SetMapMembers { generation, members });
    }

    /// Begins a repair toward any valid replica set, or redirects the one in progress.
    fn change_members(&mut self, cell: &mut Cell, group: GroupId) {
        let map = cell.get_map();
        let mut target = Vec::new();
        for zone in (0..3).map(ZoneId) {
            let nodes: Vec<_> =
                map.list_nodes(Role::Log).filter(|node| map.nodes[node].zone == zone).collect();
            // A rebalance gives a zone two page replicas.
            let chosen_nodes = nodes
                .choose_multiple(&mut self.random, 2)
                .zip([true, self.random.random_bool(0.2)]);
            target.extend(chosen_nodes.map(|(&node, keeps_pages)| Member {
                node,
                zone,
                keeps_pages,
            }));
        }
        let generation = map.groups[&group].generation;
        cell.submit_map_change(MapChange::BeginRepair { group, generation, target });
    }
}

fn create_database(cell: &mut Cell) {
    let verifier = ScramVerifier {
        iteration_count: 4096,
        salt: [0; 16],
        stored_key: [0; 32],
        server_key: [0; 32],
    };
    let name = format!("tenant{}", cell.get_time());
    let database = NewDatabase { user: name.clone(), name, verifier };
    cell.submit_map_change(MapChange::CreateDatabases(vec![database]));
}
