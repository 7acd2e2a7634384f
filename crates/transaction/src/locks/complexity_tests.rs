//! No operation on the lock table yields, so each must visit a linear number of holders and waiters.

use super::tests::{add_waiter, create_row_lock};
use super::*;
use crate::TableLockMode;

thread_local! {
    pub(super) static STEP_COUNT: Cell<u64> = const { Cell::new(0) };
}

const SMALL_SIZE: usize = 40;

fn count_steps(operation: impl FnOnce()) -> u64 {
    STEP_COUNT.set(0);
    operation();
    STEP_COUNT.get()
}

/// `measure` returns the steps of the longest operation, for a table of the given size.
fn assert_linear(shape: impl std::fmt::Debug, measure: impl Fn(&LockTable, usize) -> u64) {
    let [small, large] = [1, 4].map(|factor| measure(&LockTable::default(), factor * SMALL_SIZE));
    assert!(large <= 5 * small, "{shape:?}: {small} steps become {large} at 4 times the size");
}

fn add_owner(table: &LockTable, held_locks: &[Lock], lock: Lock) -> Rc<LockOwner> {
    let owner = Rc::default();
    held_locks.iter().for_each(|&held_lock| _ = table.try_acquire(&owner, held_lock));
    table.begin_wait(&owner, lock);
    owner
}

fn create_table_lock(mode: TableLockMode) -> Lock {
    Lock::on_table(TableLock { table_id: 1, mode })
}

/// Covers each order of many requests in one mode, one in a second, and many in a third.
#[test]
fn a_release_is_linear_in_a_queue_with_three_modes() {
    let families = [
        (LockTarget::Row(1, 1), Mode::EXCLUSIVE.list_family().to_vec()),
        (LockTarget::Table(1), Mode::Table(TableLockMode::Share).list_family().to_vec()),
        (LockTarget::Advisory(AdvisoryKey::Single(1)), vec![Mode::SHARED, Mode::EXCLUSIVE]),
    ];
    for (target, modes) in families {
        for index in 0..modes.len().pow(3) {
            let locks = [0, 1, 2].map(|digit| Lock {
                target,
                mode: modes[index / modes.len().pow(digit) % modes.len()],
            });
            assert_linear(locks, |table, size| {
                let requests = (locks.into_iter().zip([size, 1, size]))
                    .flat_map(|(lock, count)| std::iter::repeat_n(lock, count));
                let owners =
                    Vec::from_iter(requests.map(|lock| (add_owner(table, &[], lock), lock)));
                let released = [&owners[0], &owners[size], &owners[2 * size], &owners[1]];
                let counts =
                    released.map(|(owner, lock)| count_steps(|| table.release(owner, *lock)));
                counts.into_iter().max().unwrap()
            });
        }
    }
}

#[test]
fn a_release_is_linear_if_the_waiters_hold_the_row() {
    let [key_share, update, delete] = [LockMode::KeyShare, LockMode::NoKeyUpdate, LockMode::Delete]
        .map(|mode| create_row_lock(1, mode));
    assert_linear("upgrades", |table, size| {
        let holder = add_owner(table, &[], update);
        let owners = Vec::from_iter((0..size).map(|_| add_owner(table, &[], key_share)));
        (0..size).for_each(|_| _ = add_waiter(table, &[], update));
        add_waiter(table, &[], delete);
        owners.iter().for_each(|owner| _ = table.begin_wait(owner, update));
        count_steps(|| table.release(&holder, update))
    });
}

/// DDL waits for all writers, of which half wait only behind one request in a row's queue.
#[test]
fn a_deadlock_search_is_linear_behind_an_earlier_waiter() {
    let table_lock = [create_table_lock(TableLockMode::RowExclusive)];
    let [key_share, update, delete] = [LockMode::KeyShare, LockMode::NoKeyUpdate, LockMode::Delete]
        .map(|mode| create_row_lock(1, mode));
    for is_awaited in [true, false] {
        assert_linear(is_awaited, |table, size| {
            (0..size).for_each(|_| _ = add_owner(table, &table_lock, update));
            match is_awaited {
                true => _ = add_waiter(table, &table_lock, delete),
                false => _ = table.enqueue(&Rc::default(), delete),
            }
            (0..size).for_each(|_| _ = add_waiter(table, &table_lock, key_share));
            let ddl = add_waiter(table, &[], create_table_lock(TableLockMode::AccessExclusive));
            count_steps(|| table.resolve_deadlock(&ddl).unwrap())
        });
    }
}

/// Each owner waits for all others, and the table has a reservation.
#[test]
fn searches_are_linear_among_upgrades() {
    let [key_share, update] =
        [LockMode::KeyShare, LockMode::Update].map(|mode| create_row_lock(1, mode));
    assert_linear("upgrades", |table, size| {
        table.begin_reservation(&Rc::default(), LockTarget::Row(1, 2));
        let owners = Vec::from_iter((0..size).map(|_| add_owner(table, &[], key_share)));
        owners.iter().for_each(|owner| _ = table.begin_wait(owner, update));
        count_steps(|| {
            assert!(table.resolve_deadlock(&owners[0]).is_err());
            table.expedite_request(&owners[0]);
            table.list_blockers(&owners[0]);
            table.list_contended_locks(&owners[0]);
            table.list_locks();
        })
    });
}

#[test]
fn uncontended_locks_add_no_step_to_other_operations() {
    let create_lock = |key| Lock {
        target: LockTarget::Advisory(AdvisoryKey::Single(key)),
        mode: Mode::EXCLUSIVE,
    };
    let [small, large] = [10, 1_000_000].map(|lock_count| {
        let (table, holder) = (LockTable::default(), Rc::default());
        (0..lock_count).for_each(|key| _ = table.try_acquire(&holder, create_lock(key)));
        count_steps(|| {
            let waiter = add_waiter(&table, &[], create_lock(1));
            table.resolve_deadlock(&waiter).unwrap();
            assert!(table.holds_contended_lock(&holder));
            table.release(&holder, create_lock(1));
        })
    });
    assert_eq!(small, large);
}
