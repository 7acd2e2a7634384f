use std::collections::{BTreeMap, BTreeSet};

use celldb_placement::capacity::find_database_limit;
use celldb_placement::{apply_change, create_map, plan_repair};
use celldb_protocol::credentials::Credentials;
use celldb_protocol::map::{CapacityPlan, GroupPlacement, Member, NodeEntry, Role, ScramVerifier};
use celldb_protocol::map_service::{MapChange, MapChangeError, NewDatabase};
use celldb_protocol::moves::{DatabaseAddress, Forward, IncomingMove, MoveAttempt, MoveChange};
use celldb_protocol::{CellMap, DatabaseId, Epoch, GroupId, NodeId, ZoneId};

const GROUP: GroupId = GroupId(1);

/// Log node `index` of `zone` has the identifier `zone * 10 + index`; compute nodes add 100.
fn build_map(log_count: u32, compute_count: u32, group_count: u16) -> CellMap {
    let mut nodes = BTreeMap::new();
    for (role, first_id, count) in [(Role::Log, 0, log_count), (Role::Compute, 100, compute_count)]
    {
        for (zone, index) in (0..3).flat_map(|zone| (0..count).map(move |index| (zone, index))) {
            nodes.insert(NodeId(first_id + u32::from(zone) * 10 + index), build_node(role, zone));
        }
    }
    create_map(nodes, group_count)
}

fn build_node(role: Role, zone: u8) -> NodeEntry {
    NodeEntry { name: role.to_string(), role, zone: ZoneId(zone), is_drained: false }
}

fn build_verifier(salt: u8) -> ScramVerifier {
    ScramVerifier { iteration_count: 1, salt: [salt; 16], stored_key: [0; 32], server_key: [0; 32] }
}

fn build_creation(names: &[&str], salt: u8) -> MapChange {
    let build = |name: &&str| NewDatabase {
        name: name.to_string(),
        user: name.to_string(),
        verifier: build_verifier(salt),
    };
    MapChange::CreateDatabases(names.iter().map(build).collect())
}

fn list_data_groups(map: &CellMap) -> impl Iterator<Item = &GroupPlacement> {
    map.groups.range(GROUP..).map(|(_, placement)| placement)
}

/// Returns the number of distinct nodes, and the difference between the highest and lowest count.
fn measure_balance(nodes: impl Iterator<Item = NodeId>) -> (usize, usize) {
    let mut counts = BTreeMap::<_, usize>::new();
    nodes.for_each(|node| *counts.entry(node).or_default() += 1);
    (counts.len(), counts.values().max().unwrap() - counts.values().min().unwrap())
}

/// Formats members like `0* 1`, where the star marks a page replica.
fn format_members(members: &[Member]) -> String {
    let format =
        |member: &Member| format!("{}{}", member.node, if member.keeps_pages { "*" } else { "" });
    members.iter().map(format).collect::<Vec<_>>().join(" ")
}

fn plan(map: &CellMap, failed: &[u32]) -> Option<Vec<Member>> {
    plan_repair(map, GROUP, &failed.iter().copied().map(NodeId).collect())
}

#[track_caller]
fn assert_rejected(map: &CellMap, change: MapChange, expected_message: &str) {
    assert_eq!(apply_change(map, &change).unwrap_err().to_string(), expected_message);
}

#[test]
fn balances_replicas_and_owners_before_and_after_zone_loss() {
    for (log_count, compute_count) in [(3, 1), (3, 2), (4, 3), (8, 5)] {
        let map = build_map(log_count, compute_count, 64);
        let (log_count, compute_count) = (log_count as usize, compute_count as usize);
        let members = || list_data_groups(&map).flat_map(|placement| &placement.members);
        let (node_count, spread) =
            measure_balance(members().filter(|m| m.keeps_pages).map(|m| m.node));
        assert!(node_count == 3 * log_count && spread <= 1);
        assert!(measure_balance(members().map(|member| member.node)).1 <= 2);

        for dark_zone in [None, Some(ZoneId(0)), Some(ZoneId(1)), Some(ZoneId(2))] {
            let owners = list_data_groups(&map).map(|placement| {
                *placement.succession.iter().find(|n| Some(map.nodes[n].zone) != dark_zone).unwrap()
            });
            let (node_count, spread) = measure_balance(owners);
            assert_eq!(node_count, compute_count * (3 - dark_zone.iter().len()));
            assert!(spread <= 2, "{compute_count} compute nodes, {dark_zone:?}: spread {spread}");
        }
        for owner in map.list_nodes(Role::Compute) {
            let owned = list_data_groups(&map).filter(|placement| placement.succession[0] == owner);
            let sets: BTreeSet<_> =
                owned.map(|placement| format_members(&placement.members)).collect();
            assert!(sets.len() <= 2, "{sets:?}");
        }
    }
}

#[test]
fn stores_map_on_three_log_nodes_per_zone() {
    let map = build_map(4, 1, 2);
    assert_eq!(
        format_members(&map.groups[&GroupId::MAP].members),
        "0* 10* 20* 1* 11* 21* 2* 12* 22*"
    );
    assert_eq!(plan_repair(&map, GroupId::MAP, &[NodeId(0)].into()), None);
}

#[test]
fn repairs_only_within_zone() {
    let map = build_map(3, 1, 3);
    assert_eq!(format_members(&map.groups[&GROUP].members), "0* 1 10* 11 20* 21");
    for (failed, expected) in [
        (&[][..], None),
        (&[2], None),
        (&[0, 1, 2], None),
        (&[1, 2], None),
        (&[0, 2], Some("0 1* 10* 11 20* 21")),
        (&[0, 1], Some("2* 1 10* 11 20* 21")),
        (&[0, 1, 2, 11], Some("0* 1 10* 12 20* 21")),
    ] {
        assert_eq!(plan(&map, failed).map(|members| format_members(&members)).as_deref(), expected);
    }
}

#[test]
fn redirects_and_finishes_repair_by_generation() {
    let map = build_map(4, 1, 4);
    let begin = |generation, target| MapChange::BeginRepair { group: GROUP, generation, target };
    let map = apply_change(&map, &begin(0, plan(&map, &[0]).unwrap())).unwrap();
    assert_eq!(plan(&map, &[0]), None);
    let map = apply_change(&map, &begin(1, plan(&map, &[0, 2]).unwrap())).unwrap();

    let finish = |generation| MapChange::FinishRepair { group: GROUP, generation };
    assert_eq!(
        apply_change(&map, &finish(1)),
        Err(MapChangeError::GenerationMismatch {
            group: GROUP,
            expected_generation: 1,
            actual_generation: 2
        })
    );
    let map = apply_change(&map, &finish(2)).unwrap();
    assert_eq!(format_members(&map.groups[&GROUP].members), "3* 1 10* 11 20* 21");
    assert_eq!((map.version, map.groups[&GROUP].generation), (4, 3));
    assert_rejected(&map, finish(3), "group 1 has no target");

    let mut target = map.groups[&GROUP].members.clone();
    target[2] = Member { node: NodeId(0), zone: ZoneId(0), keeps_pages: true };
    assert_rejected(&map, begin(3, target), "a replica set must have 2 members per zone");
    assert_rejected(
        &map,
        MapChange::SetPageReplicas { group: GROUP, generation: 3, nodes: vec![NodeId(1)] },
        "a replica set must have at least 3 page replicas",
    );
}

#[test]
fn creates_idempotently_and_never_reuses_identifier() {
    let creation = build_creation(&["a", "b", "c"], 1);
    let map = apply_change(&build_map(3, 1, 2), &creation).unwrap();
    assert_eq!(apply_change(&map, &creation).as_ref(), Ok(&map));
    assert_rejected(&map, build_creation(&["d", "b"], 2), r#"database "b" already exists"#);
    assert!(matches!(
        apply_change(&map, &build_creation(&["a/b"], 2)),
        Err(MapChangeError::Invalid { .. })
    ));

    let map = apply_change(&map, &MapChange::DeleteDatabases(vec![DatabaseId(2)])).unwrap();
    assert_eq!(map.deleted_databases, [(DatabaseId(2), GroupId(2))].into());
    let map = apply_change(&map, &build_creation(&["b"], 2)).unwrap();
    let actual: Vec<_> = map
        .databases
        .iter()
        .map(|(id, entry)| (id.0, entry.name.as_str(), entry.group.0))
        .collect();
    assert_eq!(actual, [(1, "a", 1), (3, "c", 1), (4, "b", 2)]);
}

#[test]
fn delayed_password_change_does_not_undo_later_one() {
    let rotate = |previous_salt, salt| MapChange::SetCredentials {
        database: DatabaseId(1),
        previous: Credentials::new(build_verifier(previous_salt)).into(),
        credentials: Credentials::new(build_verifier(salt)).into(),
    };
    let changes = [build_creation(&["a"], 1), rotate(1, 2), rotate(1, 2), rotate(2, 3)];
    let map = changes.iter().try_fold(build_map(3, 1, 2), |map, change| apply_change(&map, change));
    assert_rejected(
        &map.unwrap(),
        rotate(1, 2),
        r#"the password of database "a" was changed concurrently"#,
    );
}

#[test]
fn drains_and_adds_compute_nodes() {
    let map = build_map(3, 1, 8);
    assert_rejected(
        &map,
        MapChange::SetDrained { nodes: map.list_nodes(Role::Compute).collect(), is_drained: true },
        "at least one compute node must stay undrained",
    );
    let addition = MapChange::AddNodes([(NodeId(101), build_node(Role::Compute, 0))].into());
    let map = apply_change(&map, &addition).unwrap();
    assert_eq!(
        measure_balance(list_data_groups(&map).map(|placement| placement.succession[0])),
        (4, 0)
    );
    assert_eq!(apply_change(&map, &addition).as_ref(), Ok(&map));
}

#[test]
fn increments_generation_only_to_demote_page_replica() {
    let set_page_replicas = |map: &CellMap, nodes: &[u32]| {
        let nodes = nodes.iter().copied().map(NodeId).collect();
        apply_change(map, &MapChange::SetPageReplicas { group: GROUP, generation: 0, nodes })
            .unwrap()
    };
    let promoted = set_page_replicas(&build_map(3, 1, 3), &[0, 1, 10, 20]);
    let demoted = set_page_replicas(&promoted, &[1, 10, 20]);
    assert_eq!((promoted.groups[&GROUP].generation, demoted.groups[&GROUP].generation), (0, 1));
}

#[test]
fn rejects_creation_of_ended_control_term() {
    let MapChange::CreateDatabases(databases) = build_creation(&["shop"], 1) else {
        unreachable!()
    };
    let creation = MapChange::CreateDatabasesInTerm { control_term: 0, databases };
    let map = apply_change(&build_map(2, 1, 1), &MapChange::RaiseControlTerm(1)).unwrap();
    let reason = "control term 0 has ended".to_owned();
    assert_eq!(apply_change(&map, &creation), Err(MapChangeError::Invalid { reason }));
}

fn build_attempt(begin_version: u64, counter: u32) -> MoveAttempt {
    MoveAttempt {
        database: DatabaseId(1),
        begin_version,
        epoch: Epoch { counter, ..Epoch::default() },
    }
}

fn try_move_step(map: &mut CellMap, step: MoveChange) -> bool {
    apply_change(map, &MapChange::Move(step)).map(|next| *map = next).is_ok()
}

#[test]
fn lets_only_latest_attempt_abort_move() {
    let mut map = apply_change(&build_map(2, 1, 1), &build_creation(&["shop"], 1)).unwrap();
    let begin = MoveChange::Begin { database: DatabaseId(1), destination: "cell2".into() };
    let abort = |attempt| MoveChange::Abort { attempt, reason: String::new() };
    assert!(try_move_step(&mut map, begin.clone()));
    let (stale, latest) = (build_attempt(map.version, 1), build_attempt(map.version, 2));
    assert!(try_move_step(&mut map, MoveChange::Claim(latest)));
    assert!(!try_move_step(&mut map, MoveChange::Claim(stale)));
    assert!(!try_move_step(&mut map, abort(stale)));
    assert!(try_move_step(&mut map, abort(latest)));
    assert!(!try_move_step(&mut map, MoveChange::Claim(latest)));
    assert!(try_move_step(&mut map, begin));
    assert!(!try_move_step(&mut map, abort(latest)), "a delayed abort of the previous move");
}

#[test]
fn keeps_only_copy_of_latest_attempt() {
    let source = apply_change(&build_map(2, 1, 1), &build_creation(&["shop"], 1)).unwrap();
    let prepare = |counter| {
        MoveChange::Prepare(IncomingMove {
            source_cell: "cell1".into(),
            attempt: build_attempt(3, counter),
            entry: source.databases[&DatabaseId(1)].clone(),
        })
    };
    let mut map = build_map(2, 1, 1);
    assert_eq!(
        [1, 2, 2, 1].map(|counter| try_move_step(&mut map, prepare(counter))),
        [true, true, true, false]
    );
    let database = DatabaseId(2);
    assert_eq!(Vec::from_iter(map.moves.incoming.keys()), [&database]);
    assert!(map.databases.is_empty() && map.is_removed(DatabaseId(1)));

    let expected = Err(MapChangeError::DatabaseExists { name: "shop".into() });
    assert_eq!(apply_change(&map, &build_creation(&["shop"], 2)), expected);

    let activate = |id, begin_version, lsn_offset| MoveChange::Activate {
        database: DatabaseId(id),
        source_cell: "cell1".into(),
        attempt: build_attempt(begin_version, 3),
        lsn_offset,
    };
    assert!(!try_move_step(&mut map, activate(3, 3, 9)), "no such copy");
    assert!(!try_move_step(&mut map, activate(2, 4, 9)), "the copy of another move");
    assert!(try_move_step(&mut map, activate(2, 3, 9)));
    assert!(try_move_step(&mut map, activate(2, 3, 9)), "a repetition");
    assert!(!try_move_step(&mut map, activate(2, 3, 8)), "another database");
    assert!(try_move_step(&mut map, MoveChange::Discard { database }));
    assert!(!try_move_step(&mut map, prepare(2)));
    assert_eq!(Vec::from_iter(map.databases.keys()), [&database]);
}

#[test]
fn activates_deleted_copy_again_but_not_one_that_a_rollback_has_lost() {
    let mut map = apply_change(&build_map(2, 1, 1), &build_creation(&["other"], 1)).unwrap();
    let activation = MoveChange::Activate {
        database: DatabaseId(2),
        source_cell: "cell1".into(),
        attempt: build_attempt(3, 1),
        lsn_offset: 9,
    };
    // After a rollback, the ids continue at the time in microseconds.
    let outcomes = [1, 50, 1_800_000_000_000_000].map(|last_id| {
        map.last_database_id = DatabaseId(last_id);
        try_move_step(&mut map, activation.clone())
    });
    assert_eq!(outcomes, [false, true, false]);
}

#[test]
fn spreads_copies_over_groups_and_bounds_forwards() {
    let mut source = apply_change(&build_map(2, 1, 1), &build_creation(&["a", "b"], 1)).unwrap();
    let mut map = build_map(2, 1, 2);
    for (&database, entry) in &source.databases {
        let attempt = MoveAttempt { database, ..build_attempt(3, 1) };
        let incoming = IncomingMove { source_cell: "cell1".into(), attempt, entry: entry.clone() };
        assert!(try_move_step(&mut map, MoveChange::Prepare(incoming)));
    }
    assert_eq!(Vec::from_iter(map.moves.incoming.values().map(|copy| copy.entry.group.0)), [1, 2]);

    let target = DatabaseAddress { cell: "cell2".into(), database: DatabaseId(1) };
    let forward = Forward { entry: source.databases[&DatabaseId(1)].clone(), target };
    source.moves.forwards = (10..10 + 8191).map(|id| (DatabaseId(id), forward.clone())).collect();
    let begin = |id| MoveChange::Begin { database: DatabaseId(id), destination: "cell2".into() };
    assert_eq!([1, 2].map(|id| try_move_step(&mut source, begin(id))), [true, false]);
}

#[test]
fn finishes_local_move_at_and_above_database_limit() {
    for database_limit in [2, 1] {
        let mut map = apply_change(&build_map(3, 1, 2), &build_creation(&["a", "b"], 1)).unwrap();
        map.nodes.extend(
            (0..3).map(|zone| (NodeId(200 + u32::from(zone)), build_node(Role::Gateway, zone))),
        );
        map.capacity_plan = Some(CapacityPlan {
            table_count: 0,
            log_cache_mib: None,
            requests_per_second: 1,
            connection_count: 2_000_000,
            size_mib: 1,
            max_client_connections: database_limit,
            session_memory_mib: 1024,
            page_disk_mib: 1024,
            disk_iops: 1024,
            compute_cache_mib: 1024,
        });
        assert_eq!(find_database_limit(&map).unwrap().database_count as u64, database_limit);
        let (database, copy, cell) = (DatabaseId(1), DatabaseId(4), || "cell1".to_owned());
        let entry = map.databases[&database].clone();
        let [aborted, attempt] = [1, 4].map(|offset| build_attempt(map.version + offset, 1));
        let prepare = |attempt| {
            MoveChange::Prepare(IncomingMove { source_cell: cell(), attempt, entry: entry.clone() })
        };
        for step in [
            MoveChange::Begin { database, destination: cell() },
            prepare(aborted),
            MoveChange::Abort { attempt: aborted, reason: String::new() },
            MoveChange::Begin { database, destination: cell() },
            prepare(attempt),
            MoveChange::Activate { database: copy, source_cell: cell(), attempt, lsn_offset: 1 },
            MoveChange::Finish {
                database,
                target: DatabaseAddress { cell: cell(), database: copy },
            },
        ] {
            map = apply_change(&map, &MapChange::Move(step)).unwrap();
            assert!(apply_change(&map, &build_creation(&["c"], 1)).is_err());
        }
        assert_eq!(Vec::from_iter(map.databases.keys()), [&DatabaseId(2), &copy]);
    }
}

#[test]
fn keeps_one_compute_node_per_zone() {
    let map = apply_change(&build_map(3, 2, 2), &MapChange::RemoveNode(NodeId(100))).unwrap();
    let expected = "compute is the last compute node of its zone";
    assert_rejected(&map, MapChange::RemoveNode(NodeId(101)), expected);
}
