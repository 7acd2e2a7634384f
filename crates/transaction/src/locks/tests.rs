use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::deadlock::CycleSearch;
use super::*;
use crate::TableLockMode;

const WAITER_COUNT: usize = 1900;

pub(super) fn create_row_lock(rowid: i64, mode: LockMode) -> Lock {
    Lock { target: LockTarget::Row(1, rowid), mode: Mode::Row(mode) }
}

fn create_database_lock(mode: LockMode) -> Lock {
    Lock { target: LockTarget::Database, mode: Mode::Row(mode) }
}

/// Returns an owner that holds `held_locks` and waits for `awaited_lock`.
pub(super) fn add_waiter(
    table: &LockTable,
    held_locks: &[Lock],
    awaited_lock: Lock,
) -> Rc<LockOwner> {
    let owner = Rc::default();
    for &lock in held_locks {
        assert_eq!(table.try_acquire(&owner, lock), Acquisition::Granted);
    }
    assert_eq!(table.begin_wait(&owner, awaited_lock), Acquisition::Blocked);
    owner
}

fn count_search_edges(table: &LockTable, owner: &Rc<LockOwner>) -> u64 {
    let queues = table.queues.borrow();
    let mut search = CycleSearch::new(&queues);
    assert!(search.find_cycle(owner).is_none());
    search.edge_count
}

#[test]
fn cycle_search_does_not_visit_the_other_waiters_of_a_row() {
    let table = LockTable::default();
    let update = create_row_lock(1, LockMode::NoKeyUpdate);
    table.try_acquire(&Rc::default(), update);
    let held_locks =
        [create_database_lock(LockMode::Share), create_row_lock(1, LockMode::KeyShare)];
    for _ in 0..WAITER_COUNT {
        assert_eq!(count_search_edges(&table, &add_waiter(&table, &held_locks, update)), 2);
    }
    add_waiter(&table, &[], create_database_lock(LockMode::Update));
    let late_writer = add_waiter(&table, &[], create_database_lock(LockMode::Share));
    assert_eq!(count_search_edges(&table, &late_writer), WAITER_COUNT as u64 + 3);
}

#[test]
fn holder_knows_whether_a_session_waits_for_it() {
    let table = LockTable::default();
    let [lock, other_lock] = [1, 2].map(|rowid| create_row_lock(rowid, LockMode::Update));
    let first = Rc::default();
    table.try_acquire(&first, lock);
    assert!(!table.holds_contended_lock(&first));
    let (second, third) = (add_waiter(&table, &[other_lock], lock), add_waiter(&table, &[], lock));
    let check_owners = || [&first, &second, &third].map(|owner| table.holds_contended_lock(owner));
    assert_eq!(check_owners(), [true, false, false]);
    table.release(&first, lock);
    assert_eq!(check_owners(), [false, true, false]);
    table.release(&second, lock);
    assert_eq!(check_owners(), [false, false, false]);
}

/// Owners request random locks and end at random. They must never hold conflicting locks, never stay
/// queued without a blocker, and never all stay blocked.
#[test]
fn random_requests_exclude_each_other_and_make_progress() {
    for seed in 0..600 {
        let mut random = StdRng::seed_from_u64(seed);
        let table = LockTable::default();
        let owners: [Rc<LockOwner>; 5] = Default::default();
        let has_table_locks = seed >= 300;
        let create_locks = |id: u32| match has_table_locks {
            false => LockMode::ALL.map(|mode| create_row_lock(id.into(), mode)),
            true => (Mode::Table(TableLockMode::Share).list_family())
                .map(|mode| Lock { target: LockTarget::Table(id), mode }),
        };
        let locks: Vec<_> = (0..3).flat_map(create_locks).collect();
        let pinning_owner = Rc::default();
        let release_all = |owner: &Rc<LockOwner>| {
            let awaited_lock = owner.get_awaited_request().map(|request| request.lock);
            awaited_lock.iter().chain(&locks).for_each(|&lock| table.release(owner, lock));
        };
        let is_running = |owner: &&Rc<LockOwner>| owner.get_awaited_request().is_none();
        for _ in 0..200 {
            if !owners.iter().any(|owner| is_running(&owner)) {
                release_all(&pinning_owner);
                let victims = owners.iter().filter(|owner| table.resolve_deadlock(owner).is_err());
                victims.for_each(release_all);
            }
            let running: Vec<_> = owners.iter().filter(is_running).collect();
            let owner = running.choose(&mut random);
            let owner = owner.unwrap_or_else(|| panic!("undetected deadlock: seed={seed}"));
            match random.random_ratio(1, 6) {
                true => release_all(owner),
                false => {
                    // Only on a table can an owner have several requests.
                    if has_table_locks && random.random_ratio(1, 4) {
                        let lock = *locks.choose(&mut random).unwrap();
                        table.enqueue(&pinning_owner, lock);
                    }
                    table.begin_wait(owner, *locks.choose(&mut random).unwrap());
                }
            }
            let has_grantable_waiter =
                table.queues.borrow().values().any(LockQueue::has_grantable_waiter);
            assert!(!has_grantable_waiter, "LOCK-2 violated: seed={seed}");
            let held: Vec<_> = (0..owners.len())
                .flat_map(|index| locks.iter().map(move |&lock| (index, lock)))
                .filter(|&(index, lock)| table.is_held(&owners[index], lock))
                .collect();
            for (index, lock) in &held {
                let conflict = held.iter().find(|(other_index, other)| {
                    other_index != index
                        && other.target == lock.target
                        && are_conflicting(other.mode, lock.mode)
                });
                assert_eq!(conflict, None, "seed={seed}, lock={lock:?}");
            }
        }
    }
}
