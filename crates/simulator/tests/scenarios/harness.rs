//! Steps that many scenarios share, on a whole [`Cell`] or on one [`Group`] of six replicas.

use celldb_protocol::log::{LogBody, LogMessage, ReplicaState};
use celldb_protocol::map::Member;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{DatabaseId, GroupId, Lsn, NodeId, ZoneId};
use celldb_replication::Message;
use celldb_simulator::model::{DiskContent, Group};
use celldb_simulator::{Access, Cell, CellOptions, Crash, Envelope, Fault, SECOND, Violation};

pub type TestResult = Result<(), Violation>;

/// Its members are nodes 0, 1, 3, 4, 6 and 7, of which 0, 3 and 6 keep pages. Zones have three log
/// nodes each. Its succession order is 9, 10, 11.
pub const GROUP: GroupId = GroupId(1);
pub const DATABASE: DatabaseId = DatabaseId(2);
pub const MEMBERS: [u32; 6] = [0, 1, 3, 4, 6, 7];
pub const LOG_NODES: [u32; 9] = [0, 1, 2, 3, 4, 5, 6, 7, 8];
pub const OWNER: NodeId = NodeId(9);
pub const SUCCESSOR: NodeId = NodeId(10);

pub fn list_nodes(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

/// Returns a cell in which [`DATABASE`] has had one write.
pub fn start_cell() -> Result<Cell, Violation> {
    start_cell_with_options(CellOptions::default())
}

pub fn start_cell_with_options(options: CellOptions) -> Result<Cell, Violation> {
    let mut cell = Cell::new(1, options);
    assert_eq!(write_page(&mut cell)?, 1);
    assert_eq!(cell.list_owners(GROUP), [OWNER]);
    cell.run_for(SECOND / 2)?;
    Ok(cell)
}

/// Returns the number of writes that the database has had.
pub fn write_page(cell: &mut Cell) -> Result<usize, Violation> {
    cell.execute_request(DATABASE, Access::Write(1))
}

pub fn read_write_count(cell: &mut Cell) -> Result<usize, Violation> {
    cell.execute_request(DATABASE, Access::Scan)
}

pub fn start_fault(cell: &mut Cell, fault: Fault) -> Fault {
    cell.start_fault(&fault);
    fault
}

pub fn stop_nodes(cell: &mut Cell, nodes: &[u32], crash: Crash) -> Fault {
    start_fault(cell, Fault::Stop { nodes: list_nodes(nodes), crash })
}

pub fn cut_links(cell: &mut Cell, senders: &[u32], recipients: &[u32]) -> Fault {
    start_fault(
        cell,
        Fault::Cut { senders: list_nodes(senders), recipients: list_nodes(recipients) },
    )
}

pub fn wait_for_owner(cell: &mut Cell, node: NodeId) -> TestResult {
    cell.wait_until("the node owns the group", |cell| cell.list_owners(GROUP).last() == Some(&node))
}

pub fn get_state(cell: &Cell, node: u32) -> Option<ReplicaState> {
    cell.get_replica_status(NodeId(node), GROUP).map(|replica| replica.state)
}

pub fn get_truncate_lsn(cell: &Cell, node: u32) -> Lsn {
    cell.get_replica_status(NodeId(node), GROUP).expect("the node is a running member").truncate_lsn
}

/// Returns the body of a replication message of [`GROUP`].
pub fn get_body(envelope: &Envelope) -> Option<&LogBody> {
    match &envelope.message {
        Message::Log(LogMessage { group: GROUP, body }) => Some(body),
        _ => None,
    }
}

/// Moves [`GROUP`] to `nodes`: the page replica and then the tail replica of each zone.
pub fn change_members(cell: &mut Cell, nodes: [u32; 6]) -> TestResult {
    let build_member = |(index, node): (usize, u32)| Member {
        node: NodeId(node),
        zone: ZoneId(index as u8 / 2),
        keeps_pages: index % 2 == 0,
    };
    let target: Vec<_> = nodes.into_iter().enumerate().map(build_member).collect();
    let generation = cell.get_placement(GROUP).generation;
    cell.submit_map_change(MapChange::BeginRepair {
        group: GROUP,
        generation,
        target: target.clone(),
    });
    cell.wait_until("the repair has finished", |cell| cell.get_placement(GROUP).members == target)
}

/// Returns members 0 to 5 and spares 6 and 7. Writer 0 serves, and LSN 1 is its marker.
pub fn start_group() -> Group {
    Group::new(6, 8)
}

/// Appends a record that reaches `nodes`.
pub fn append_to(group: &mut Group, writer: usize, nodes: &[u32]) -> Lsn {
    let lsn = group.append_record(writer);
    group.exchange_with_writer(writer, nodes);
    lsn
}

/// Starts a writer that gets promises from `voters` and then stores its marker on `followers`.
pub fn take_over(group: &mut Group, voters: &[u32], followers: &[u32]) -> usize {
    let writer = group.start_writer();
    group.exchange_with_writer(writer, voters);
    group.exchange_with_writer(writer, followers);
    writer
}

pub fn begin_repair(group: &mut Group, target: &[u32]) {
    group.begin_repair(target.iter().copied());
    [6, 7].into_iter().for_each(|spare| group.learn_placement(spare));
}

/// Runs both phases of the node's recovery with `peers`, and returns whether it votes.
pub fn recover_from(group: &mut Group, node: u32, peers: &[u32]) -> bool {
    (0..2).for_each(|_| group.exchange_packets(NodeId(node), peers));
    group.nodes[node as usize].replica.get_state() == ReplicaState::Voting
}

pub fn replace_disk(group: &mut Group, node: u32, content: DiskContent, peers: &[u32]) {
    group.restart_node(node, content);
    assert!(recover_from(group, node, peers));
}

/// Asserts that `writer` serves a log that includes `lsn`, and that no commit was contradicted.
pub fn assert_serves_through(group: &Group, writer: usize, lsn: Lsn) {
    assert_eq!(group.violation, None);
    assert!(group.writers[writer].is_serving());
    assert!(group.writers[writer].get_marker_lsn() > lsn);
}
