use celldb_protocol::ZoneId;
use celldb_protocol::heartbeat::ReplicaReport;
use celldb_protocol::map::{GroupPlacement, Member};

use super::*;

const NODE: NodeId = NodeId(10);
const GROUP: GroupId = GroupId(1);

fn create_map(generation: u32) -> Arc<CellMap> {
    let members = (0..6_u8)
        .map(|index| Member {
            node: NodeId(index.into()),
            zone: ZoneId(index / 2),
            keeps_pages: true,
        })
        .collect();
    let placement = GroupPlacement { generation, members, target: None, succession: vec![NODE] };
    let (version, groups) = (u64::from(generation) + 1, [(GROUP, placement)].into());
    Arc::new(CellMap { version, groups, ..CellMap::default() })
}

/// Runs one tick after all members have reported a vacancy. Returns the generation of the writer.
fn report_vacancy(owner: &mut Owner) -> Option<u32> {
    let report = ReplicaReport {
        group: GROUP,
        promised: Epoch::default(),
        is_durable: true,
        owner_progress: None,
        truncated_generation: 0,
        has_current_pages: true,
        usage: Default::default(),
        stored_page_bytes: 0,
        has_timely_checkpoints: true,
    };
    for node in (0..6).map(NodeId) {
        let heartbeat =
            LogHeartbeat { is_healthy: true, replicas: vec![report], ..Default::default() };
        owner.handle_heartbeat(node, heartbeat);
    }
    owner.tick(&mut Outbox::default());
    owner.writers.get(&GROUP).map(|writer| writer.get_epoch().generation)
}

#[test]
fn resumes_at_once_after_a_repair_whose_first_map_it_has_missed() {
    let mut owner = Owner::new(NODE, BootId(1), 60, create_map(0));
    assert_eq!(report_vacancy(&mut owner), Some(0));
    owner.update_map(create_map(2));
    assert_eq!(report_vacancy(&mut owner), Some(2));
    // Another node may have owned the group between two repairs.
    owner.update_map(create_map(6));
    assert_eq!(report_vacancy(&mut owner), None);
}
