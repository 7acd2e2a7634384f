//! Validates and applies changes to the cell map.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use celldb_protocol::credentials::Credentials;
use celldb_protocol::map::{DatabaseEntry, GroupPlacement, Member, NodeEntry, Role};
use celldb_protocol::map_service::{MapChange, MapChangeError, NewDatabase};
use celldb_protocol::{CellMap, DatabaseId, FormatVersion, GroupId, NodeId, ZONE_COUNT, ZoneId};

use crate::MEMBERS_PER_ZONE;
use crate::archive::record_removals;
use crate::capacity::check_capacity;
use crate::layout::assign_successions;
use crate::map_group::validate_map_members;
use crate::moves::{apply_move_change, remove_move_state, require_no_arrival, require_no_move};
use crate::quarantine::record_crash;
use crate::regroup::is_group_oversized;
use crate::removal::{remove_node, validate_evacuation};
use crate::rollback::{accept_state, check_rollback};

/// PostgreSQL's limit on identifiers.
const MAX_NAME_BYTES: usize = 63;

pub(crate) type ChangeResult<T = ()> = Result<T, MapChangeError>;

/// Returns `map` with `change` applied entirely.
///
/// The version increases only if the content changes. A repeated change succeeds without effect,
/// except that a repeated repair step, which has advanced the generation, is a `GenerationMismatch`.
pub fn apply_change(map: &CellMap, change: &MapChange) -> ChangeResult<CellMap> {
    check_rollback(map, change)?;
    let mut next = map.clone();
    match change {
        MapChange::ReadVersion | MapChange::PrepareRepair(_) | MapChange::ReportRollback => {}
        MapChange::RecordRollback { rollback, min_version } => {
            next.rollback = map.rollback.max(Some(*rollback));
            next.version = map.version.max(*min_version);
        }
        MapChange::AcceptState { duplicate_names } => accept_state(&mut next, duplicate_names),
        MapChange::CreateDatabases(databases) => {
            require_no_arrival(map, databases)?;
            create_databases(&mut next, map, databases)?;
        }
        MapChange::DeleteDatabases(databases) => {
            databases.iter().try_for_each(|&database| delete_database(&mut next, database))?;
        }
        MapChange::PurgeDatabases(databases) => {
            for database in databases {
                next.deleted_databases.remove(database);
            }
        }
        MapChange::BeginRepair { group, generation, target } => {
            validate_members(map, target)?;
            let placement = get_data_group(&mut next, *group, *generation)?;
            // A member that is promoted later does not become the primary page replica of its zone.
            (placement.target.insert(target.clone()))
                .sort_by_key(|member| (member.zone, !member.keeps_pages));
            placement.generation += 1;
        }
        MapChange::FinishRepair { group, generation } => {
            let placement = get_data_group(&mut next, *group, *generation)?;
            let target = placement.target.take();
            placement.members = target.ok_or(reject(format!("group {group} has no target")))?;
            placement.generation += 1;
        }
        MapChange::SetPageReplicas { group, generation, nodes } => {
            let placement = get_data_group(&mut next, *group, *generation)?;
            set_page_replicas(placement, nodes)?;
            validate_members(map, &placement.members)?;
        }
        MapChange::SetCredentials { database, previous, credentials } => {
            require_no_move(map, *database)?;
            set_credentials(&mut next, *database, previous, credentials)?;
        }
        MapChange::SetDrained { nodes, is_drained } => set_drained(&mut next, nodes, *is_drained)?,
        MapChange::RecordCrash { database, crash } => record_crash(&mut next, *database, *crash),
        MapChange::LiftQuarantine(database) => drop(next.crashes.remove(database)),
        MapChange::ActivateFormat(version) => {
            require(*version <= FormatVersion::NEWEST, || {
                format!("the owner of the cell map lacks format version {version}")
            })?;
            next.format_version = map.format_version.max(*version);
        }
        MapChange::SetCapacityPlan(plan) => next.capacity_plan = Some(*plan),
        MapChange::RecordUsage(usage) => next.group_usage.extend(usage),
        MapChange::StartGroups(groups) => next.unstarted_groups.retain(|id| !groups.contains(id)),
        MapChange::NameHistory(id) => next.history_id = map.history_id.or(Some(*id)),
        MapChange::RenameHistory { previous_id, id } => {
            if map.history_id == Some(*previous_id) {
                (next.history_id, next.archive.store_id) = (Some(*id), None);
            }
        }
        MapChange::ReplaceStore { history_id, previous_id, id } => {
            if (map.history_id, map.archive.store_id) == (Some(*history_id), *previous_id) {
                next.archive.store_id = Some(*id);
            }
        }
        MapChange::Move(change) => apply_move_change(&mut next, map, change)?,
        MapChange::RaiseControlTerm(term) => next.control_term = map.control_term.max(*term),
        MapChange::CreateDatabasesInTerm { control_term, databases } => {
            create_databases_in_term(&mut next, map, *control_term, databases)?;
        }
        MapChange::StageDatabases { control_term, databases } => {
            create_databases_in_term(&mut next, map, *control_term, databases)?;
            let new_ids = map.last_database_id.0 + 1..=next.last_database_id.0;
            next.staged_databases.extend(new_ids.map(DatabaseId));
        }
        MapChange::PublishDatabase(database) => {
            require(map.databases.contains_key(database), || {
                "the new database was deleted or replaced while it was being loaded".to_owned()
            })?;
            next.staged_databases.remove(database);
        }
        MapChange::DiscardStagedDatabase(database) => {
            if map.staged_databases.contains(database) {
                delete_database(&mut next, *database)?;
            }
        }
        MapChange::AddNodes(nodes) => add_nodes(&mut next, nodes)?,
        MapChange::RemoveNode(node) => remove_node(&mut next, *node)?,
        MapChange::SetMapMembers { generation, members } => {
            let placement = get_group(&mut next, GroupId::MAP, *generation)?;
            validate_map_members(map, members)?;
            placement.members = members.clone();
            placement.succession = members.iter().map(|member| member.node).collect();
            placement.generation += 1;
        }
    }
    record_removals(&mut next, map);
    next.crashes.retain(|database, _| next.databases.contains_key(database));
    next.duplicate_databases.retain(|database| next.databases.contains_key(database));
    check_capacity(map, &next)?;
    next.version += u64::from(next != *map);
    Ok(next)
}

/// Checks that `name` can be used in a connection URL without escaping.
pub fn validate_database_name(name: &str) -> ChangeResult {
    let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len())
        && !name.starts_with('-')
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    require(is_valid, || {
        format!(
            "database name {name:?} must have 1 to {MAX_NAME_BYTES} ASCII letters, digits, \
             underscores and hyphens, and must not start with a hyphen"
        )
    })
}

fn delete_database(map: &mut CellMap, database: DatabaseId) -> ChangeResult {
    require_no_move(map, database)?;
    if let Some(entry) = map.databases.remove(&database) {
        remove_move_state(map, database);
        map.staged_databases.remove(&database);
        map.deleted_databases.insert(database, entry.group);
    }
    Ok(())
}

fn create_databases_in_term(
    next: &mut CellMap,
    map: &CellMap,
    control_term: u64,
    databases: &[NewDatabase],
) -> ChangeResult {
    require(control_term == map.control_term, || format!("control term {control_term} has ended"))?;
    require_no_arrival(map, databases)?;
    create_databases(next, map, databases)
}

/// Puts each new database in the group that has the fewest, among those that are not oversized.
pub(crate) fn create_databases(
    next: &mut CellMap,
    map: &CellMap,
    databases: &[NewDatabase],
) -> ChangeResult {
    let mut verifiers: BTreeMap<_, _> = map
        .databases
        .values()
        .map(|entry| (&entry.name, &entry.credentials.read_write.current.verifier))
        .collect();
    let mut counts = count_databases(map);
    counts.retain(|group, _| !is_group_oversized(map, *group));
    let mut groups: BinaryHeap<_> =
        counts.into_iter().map(|(id, count)| Reverse((count, id))).collect();

    for NewDatabase { name, user, verifier } in databases {
        validate_database_name(name)?;
        match verifiers.insert(name, verifier) {
            // The salt is random, so an equal verifier identifies a repeated request.
            Some(existing) if existing == verifier => continue,
            Some(_) => return Err(MapChangeError::DatabaseExists { name: name.clone() }),
            None => {}
        }
        let Reverse((count, group)) =
            groups.pop().ok_or_else(|| reject("the cell has no data group".into()))?;
        groups.push(Reverse((count + 1, group)));
        next.last_database_id.0 += 1;
        let entry = DatabaseEntry {
            name: name.clone(),
            group,
            user: user.clone(),
            credentials: Credentials::new(verifier.clone()),
        };
        next.databases.insert(next.last_database_id, entry);
    }
    Ok(())
}

/// Returns the number of databases and incoming copies in each data group.
pub(crate) fn count_databases(map: &CellMap) -> BTreeMap<GroupId, usize> {
    let mut counts: BTreeMap<_, _> =
        map.groups.range(GroupId(1)..).map(|(&id, _)| (id, 0)).collect();
    let copies = map.moves.incoming.values().map(|incoming| &incoming.entry);
    map.databases
        .values()
        .chain(copies)
        .for_each(|entry| *counts.entry(entry.group).or_default() += 1);
    counts
}

fn set_credentials(
    map: &mut CellMap,
    database: DatabaseId,
    previous: &Credentials,
    credentials: &Credentials,
) -> ChangeResult {
    let entry = map.databases.get_mut(&database);
    let entry = entry.ok_or_else(|| reject(format!("database {database} does not exist")))?;
    require([previous, credentials].contains(&&entry.credentials), || {
        format!("the password of database {:?} was changed concurrently", entry.name)
    })?;
    entry.credentials = credentials.clone();
    Ok(())
}

/// A zone's nodes in the configuration may include some that are not members and own nothing.
fn set_drained(map: &mut CellMap, nodes: &[NodeId], is_drained: bool) -> ChangeResult {
    require(nodes.iter().any(|node| map.nodes.contains_key(node)), || {
        "none of the selected nodes is a member of the cell".to_owned()
    })?;
    for (node, entry) in map.nodes.iter_mut().filter(|(node, _)| nodes.contains(node)) {
        require(entry.role != Role::Gateway, || format!("node {node} is a gateway"))?;
        entry.is_drained = is_drained;
    }
    for node in map.list_nodes(Role::Log).filter(|node| is_drained && nodes.contains(node)) {
        validate_evacuation(map, node)?;
    }
    require(map.list_nodes(Role::Compute).any(|node| !map.nodes[&node].is_drained), || {
        "at least one compute node must stay undrained".to_owned()
    })
}

fn add_nodes(map: &mut CellMap, nodes: &BTreeMap<NodeId, NodeEntry>) -> ChangeResult {
    for (&node, entry) in nodes {
        require(usize::from(entry.zone.0) < ZONE_COUNT, || {
            format!("zone {} is invalid", entry.zone)
        })?;
        let existing = map.nodes.entry(node).or_insert_with(|| entry.clone());
        require((existing.role, existing.zone) == (entry.role, entry.zone), || {
            format!("node {node} ({}) already exists with another role or zone", existing.name)
        })?;
        // That ends a removal that was interrupted.
        existing.is_drained &= entry.role != Role::Log;
    }
    assign_successions(map);
    Ok(())
}

fn get_data_group(
    map: &mut CellMap,
    group: GroupId,
    generation: u32,
) -> ChangeResult<&mut GroupPlacement> {
    require(group != GroupId::MAP, || format!("group {group} is not a data group"))?;
    get_group(map, group, generation)
}

fn get_group(
    map: &mut CellMap,
    group: GroupId,
    generation: u32,
) -> ChangeResult<&mut GroupPlacement> {
    let placement = map
        .groups
        .get_mut(&group)
        .ok_or_else(|| reject(format!("group {group} does not exist")))?;
    if placement.generation != generation {
        return Err(MapChangeError::GenerationMismatch {
            group,
            expected_generation: generation,
            actual_generation: placement.generation,
        });
    }
    Ok(placement)
}

fn set_page_replicas(placement: &mut GroupPlacement, nodes: &[NodeId]) -> ChangeResult {
    require(placement.target.is_none(), || "the group is being repaired".to_owned())?;
    let is_member = |node: &NodeId| placement.members.iter().any(|member| member.node == *node);
    require(nodes.iter().all(is_member), || format!("nodes {nodes:?} are not all members"))?;
    let is_demoted = |member: &Member| member.keeps_pages && !nodes.contains(&member.node);
    placement.generation += u32::from(placement.members.iter().any(is_demoted));
    placement
        .members
        .iter_mut()
        .for_each(|member| member.keeps_pages = nodes.contains(&member.node));
    Ok(())
}

/// Checks that `members` are two distinct log nodes per zone, with at least three page replicas.
fn validate_members(map: &CellMap, members: &[Member]) -> ChangeResult {
    let mut zones = BTreeMap::<ZoneId, BTreeSet<NodeId>>::new();
    for &Member { node, zone, .. } in members {
        require_log_node(map, node, zone)?;
        zones.entry(zone).or_default().insert(node);
    }
    let is_balanced = members.len() == ZONE_COUNT * MEMBERS_PER_ZONE
        && zones.len() == ZONE_COUNT
        && zones.values().all(|nodes| nodes.len() == MEMBERS_PER_ZONE);
    require(is_balanced, || {
        format!("a replica set must have {MEMBERS_PER_ZONE} members per zone")
    })?;
    require(members.iter().filter(|member| member.keeps_pages).count() >= ZONE_COUNT, || {
        format!("a replica set must have at least {ZONE_COUNT} page replicas")
    })
}

pub(crate) fn require_log_node(map: &CellMap, node: NodeId, zone: ZoneId) -> ChangeResult {
    let is_valid =
        map.nodes.get(&node).is_some_and(|entry| (entry.role, entry.zone) == (Role::Log, zone));
    require(is_valid, || format!("node {node} is not a log node in zone {zone}"))
}

pub(crate) fn require(condition: bool, get_reason: impl FnOnce() -> String) -> ChangeResult {
    if condition { Ok(()) } else { Err(reject(get_reason())) }
}

pub(crate) fn reject(reason: String) -> MapChangeError {
    MapChangeError::Invalid { reason }
}
