//! Generated histories of moves, deletions and cleanups that are planned on outdated maps, in cells
//! that are full or have been rebuilt from empty disks.

use celldb_placement::{apply_change, create_map};
use celldb_protocol::map::{CapacityPlan, NodeEntry, Role, ScramVerifier};
use celldb_protocol::map_service::{MapChange, MapChangeError, NewDatabase};
use celldb_protocol::{DatabaseId, NodeId, ZoneId};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::*;

const CELLS: [&str; 3] = ["cell1", "cell2", "cell3"];
const DATABASE_LIMIT: u64 = 2;

/// A database that has been neither deleted nor lost.
struct Tenant {
    address: DatabaseAddress,
    /// The addresses of its URLs from before its moves and after the last loss of a cell.
    old_addresses: Vec<DatabaseAddress>,
    /// The copy of its move, and the last step that has been taken for it.
    progress: Option<(DatabaseAddress, Step)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Prepared,
    Decided,
    Activated,
}

struct Region {
    random: StdRng,
    /// Every map of each cell, also those from before it was rebuilt.
    histories: BTreeMap<&'static str, Vec<Arc<CellMap>>>,
    tenants: BTreeMap<String, Tenant>,
    /// The maps on which a cleanup was planned, and those that it has refreshed since.
    cleanup: Option<(RegionMaps<'static>, RegionMaps<'static>)>,
}

fn build_empty_map() -> Arc<CellMap> {
    let roles = [Role::Log, Role::Log, Role::Log, Role::Compute, Role::Gateway];
    let nodes = (0..3).flat_map(|zone| {
        roles.map(|role| NodeEntry {
            name: String::new(),
            role,
            zone: ZoneId(zone),
            is_drained: false,
        })
    });
    let capacity_plan = Some(CapacityPlan {
        table_count: 0,
        log_cache_mib: None,
        requests_per_second: 1,
        connection_count: 2 * CapacityPlan::DATABASE_COUNT as u64,
        size_mib: 1,
        max_client_connections: DATABASE_LIMIT,
        session_memory_mib: 1024,
        page_disk_mib: 1024,
        disk_iops: 1024,
        compute_cache_mib: 1024,
    });
    Arc::new(CellMap { capacity_plan, ..create_map((0..).map(NodeId).zip(nodes).collect(), 2) })
}

impl Region {
    fn get_map(&self, cell: &str) -> Arc<CellMap> {
        Arc::clone(self.histories[cell].last().unwrap())
    }

    fn get_current_maps(&self) -> RegionMaps<'static> {
        RegionMaps(CELLS.map(|cell| (cell, self.get_map(cell))).into())
    }

    fn change_map(&mut self, cell: &str, change: MapChange) -> Result<(), MapChangeError> {
        let next = apply_change(&self.get_map(cell), &change)?;
        self.histories.get_mut(cell).unwrap().push(Arc::new(next));
        Ok(())
    }

    fn commit_step(&mut self, cell: &str, step: MoveChange) {
        self.change_map(cell, MapChange::Move(step)).unwrap();
    }

    /// Returns one of the last maps of the present incarnation of `cell`.
    fn choose_outdated_map(&mut self, cell: &str) -> Arc<CellMap> {
        let history = &self.histories[cell];
        let first_index = history.iter().rposition(|map| map.version == 1).unwrap();
        let maps = history[first_index..].iter().rev().take(8);
        Arc::clone(maps.choose(&mut self.random).unwrap())
    }

    fn create_database(&mut self, cell: &str, name: String) {
        let maps = self.get_current_maps();
        let mut entries = maps.0.values().flat_map(|map| map.databases.values());
        if entries.any(|entry| entry.name == name)
            || maps.list_forwards().any(|forward| forward.entry.name == name)
        {
            return;
        }
        let salt = self.random.random();
        let verifier =
            ScramVerifier { iteration_count: 1, salt, stored_key: [0; 32], server_key: [0; 32] };
        let database = NewDatabase { name: name.clone(), user: name.clone(), verifier };
        if self.change_map(cell, MapChange::CreateDatabases(vec![database])).is_ok() {
            let database = self.get_map(cell).last_database_id;
            let address = DatabaseAddress { cell: cell.to_owned(), database };
            self.tenants
                .insert(name, Tenant { address, old_addresses: Vec::new(), progress: None });
        }
    }

    fn delete_database(&mut self, cell: &str, name: &str) {
        let map = self.choose_outdated_map(cell);
        let Some((&database, _)) = map.databases.iter().find(|(_, entry)| entry.name == name)
        else {
            return;
        };
        let Some(tenant) = self.tenants.get(name) else { return };
        let address = DatabaseAddress { cell: cell.to_owned(), database };
        let is_current = tenant.address == address && tenant.progress.is_none();
        // Control reads the map before a deletion, so at most one move has ended in between.
        if (is_current || tenant.old_addresses.last() == Some(&address))
            && self.change_map(cell, MapChange::DeleteDatabases(vec![database])).is_ok()
        {
            assert!(is_current, "the deletion of {name} succeeded, and left it alive");
            self.tenants.remove(name);
        }
    }

    /// Takes the next step of the move of `name`, or begins one to `destination`.
    fn advance_move(&mut self, name: &str, destination: &str) {
        let Some(mut tenant) = self.tenants.remove(name) else { return };
        let DatabaseAddress { cell, database } = tenant.address.clone();
        let map = self.get_map(&cell);
        let should_abort = self.random.random_ratio(1, 6);
        match (map.moves.find_active_move(database), tenant.progress.take()) {
            (None, _) => {
                self.commit_step(
                    &cell,
                    MoveChange::Begin { database, destination: destination.to_owned() },
                );
            }
            (Some(outgoing), None | Some((_, Step::Prepared))) if should_abort => {
                self.commit_step(
                    &cell,
                    MoveChange::Abort { attempt: outgoing.attempt, reason: String::new() },
                );
            }
            (Some(outgoing), None) => {
                let (attempt, entry) = (outgoing.attempt, map.databases[&database].clone());
                let copy = IncomingMove { source_cell: cell.clone(), attempt, entry };
                let (cell, change) = (&outgoing.destination, MoveChange::Prepare(copy.clone()));
                if self.change_map(cell, MapChange::Move(change)).is_ok() {
                    let copies = self.get_map(cell).moves.incoming.clone();
                    let is_match = |(_, other): &(DatabaseId, IncomingMove)| {
                        other.source_cell == copy.source_cell && other.attempt == attempt
                    };
                    let (database, other) = copies.into_iter().find(is_match).unwrap();
                    assert!(
                        other.is_copy_of(&copy.entry),
                        "{name} got the copy of another database"
                    );
                    tenant.progress =
                        Some((DatabaseAddress { cell: cell.clone(), database }, Step::Prepared));
                }
            }
            (Some(_), Some((copy, Step::Prepared))) => {
                tenant.progress = Some((copy, Step::Decided))
            }
            (Some(outgoing), Some((copy, Step::Decided))) => {
                let step = MoveChange::Activate {
                    database: copy.database,
                    source_cell: cell,
                    attempt: outgoing.attempt,
                    lsn_offset: 1,
                };
                self.commit_step(&copy.cell, step);
                tenant.progress = Some((copy, Step::Activated));
            }
            (Some(_), Some((copy, Step::Activated))) => {
                self.commit_step(&cell, MoveChange::Finish { database, target: copy.clone() });
                tenant.old_addresses.push(std::mem::replace(&mut tenant.address, copy));
            }
        }
        self.tenants.insert(name.to_owned(), tenant);
    }

    /// Plans a cleanup, refreshes the map of `cell` for it, or commits it.
    fn advance_cleanup(&mut self, cell: &'static str) {
        match self.cleanup.take() {
            None => {
                let maps =
                    RegionMaps(CELLS.map(|cell| (cell, self.choose_outdated_map(cell))).into());
                self.cleanup = Some((maps, RegionMaps(BTreeMap::new())));
            }
            Some((maps, mut current_maps)) if self.random.random_ratio(3, 4) => {
                if maps.list_cells_to_refresh().contains(cell) {
                    current_maps.0.insert(cell, self.get_map(cell));
                }
                self.cleanup = Some((maps, current_maps));
            }
            Some((maps, current_maps)) => self.commit_cleanup(&maps, &current_maps),
        }
    }

    fn commit_cleanup(&mut self, maps: &RegionMaps, current_maps: &RegionMaps) {
        for (cell, map) in &maps.0 {
            for change in current_maps.list_cleanup_changes(map) {
                self.commit_step(cell, change);
            }
        }
    }

    /// Control restarts. A move into the cell ends, by an abort or by its cancellation.
    fn rebuild_cell(&mut self, cell: &str) {
        self.cleanup = None;
        self.histories.get_mut(cell).unwrap().push(build_empty_map());
        for (name, mut tenant) in std::mem::take(&mut self.tenants) {
            tenant.old_addresses.clear();
            let DatabaseAddress { cell: source, database } = tenant.address.clone();
            match tenant.progress.take() {
                Some((copy, Step::Activated)) if source == cell && copy.cell != cell => {
                    tenant.address = copy
                }
                _ if source == cell => continue,
                Some((target, Step::Decided | Step::Activated)) if target.cell == cell => {
                    self.commit_step(&source, MoveChange::Finish { database, target });
                    continue;
                }
                progress => tenant.progress = progress.filter(|(copy, _)| copy.cell != cell),
            }
            self.tenants.insert(name, tenant);
        }
    }

    fn check_urls(&self) {
        let maps = self.get_current_maps();
        for (name, Tenant { address, old_addresses, progress }) in &self.tenants {
            assert_eq!(&maps.0[&*address.cell].databases[&address.database].name, name);
            if let Some((copy, _)) = progress {
                assert!(!maps.0[&*copy.cell].is_removed(copy.database), "{name} has lost its copy");
            }
            for DatabaseAddress { cell, database } in old_addresses {
                let forward = &maps.0[cell.as_str()].moves.forwards[database];
                assert_eq!(&maps.resolve_forward(forward).unwrap().target, address);
            }
        }
    }

    /// Checks that a cleanup on current maps leaves nothing of deleted and lost databases.
    fn check_cleanup(&mut self) {
        for _ in 0..MAX_CHAIN_LENGTH {
            let (maps, mut current_maps) = (self.get_current_maps(), self.get_current_maps());
            let cells = maps.list_cells_to_refresh();
            current_maps.0.retain(|cell, _| cells.contains(*cell));
            self.commit_cleanup(&maps, &current_maps);
        }
        self.check_urls();
        let maps = self.get_current_maps();
        for Forward { entry, target } in maps.list_forwards() {
            assert_eq!(self.tenants.get(&entry.name).map(|tenant| &tenant.address), Some(target));
        }
        for (cell, map) in &maps.0 {
            for (&database, copy) in &map.moves.incoming {
                let progress =
                    self.tenants.get(&copy.entry.name).and_then(|tenant| tenant.progress.clone());
                let expected = DatabaseAddress { cell: (*cell).to_owned(), database };
                assert_eq!(progress.map(|(address, _)| address), Some(expected));
            }
        }
    }
}

#[test]
fn keeps_live_databases_reachable_and_frees_the_names_of_others() {
    for seed in 0..1000 {
        let mut region = Region {
            random: StdRng::seed_from_u64(seed),
            histories: CELLS.map(|cell| (cell, vec![build_empty_map()])).into(),
            tenants: BTreeMap::new(),
            cleanup: None,
        };
        for _ in 0..region.random.random_range(20..400) {
            let cell = *CELLS.choose(&mut region.random).unwrap();
            let name = format!("shop{}", region.random.random_range(0..5));
            match region.random.random_range(0..100) {
                0..2 => region.rebuild_cell(cell),
                2..15 => region.create_database(cell, name),
                15..25 => region.delete_database(cell, &name),
                25..45 => region.advance_cleanup(cell),
                _ => region.advance_move(&name, cell),
            }
            region.check_urls();
        }
        region.check_cleanup();
    }
}
