//! The reserve of the file system, and how space returns on a full one.

use std::sync::Arc;

use celldb_protocol::{CellMap, DatabaseId};
use celldb_storage::PageCommand;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::history::{GROUP, History};
use crate::replica::Replica;
use crate::{DATABASE, PAGE_SIZE, exchange_messages};

const RESERVE_BYTES: u64 = 48 * PAGE_SIZE;
const DELETED_DATABASE: DatabaseId = DatabaseId(1);

/// Leaves `free_bytes`, including the reserve, on the disk of `replica`.
fn limit_disk(replica: &mut Replica, free_bytes: u64) {
    replica.max_disk_bytes = replica.disk.get_allocated_bytes() + free_bytes;
    replica.reserve_bytes = Some(RESERVE_BYTES);
    replica.run_tick().unwrap();
}

fn run_ticks(replica: &mut Replica, history: &History, tick_count: usize) {
    for _ in 0..tick_count {
        if !replica.service.has_backlog() {
            replica.apply(history, 3).unwrap();
        }
        replica.run_tick().unwrap();
    }
}

/// Returns a replica with 20 pages of `DATABASE` and 200 of `DELETED_DATABASE`, and a history in which
/// the latter then grows by 400 pages.
fn prepare_growth() -> (Replica, History) {
    let mut history = History::with_hexadecimal_pages(DATABASE, 20);
    history.add_commit(DELETED_DATABASE, 200, &[]);
    let replica = Replica::from_history(0, &history);
    for page_count in (210..=600).step_by(10) {
        history.add_commit(DELETED_DATABASE, page_count, &[]);
        history.add_commit(DATABASE, 20, &[page_count % 20]);
    }
    (replica, history)
}

fn discard_deleted_database(replica: &mut Replica) {
    let map = CellMap { last_database_id: DELETED_DATABASE, ..CellMap::default() };
    replica.handle(PageCommand::DiscardDeletedDatabases(Arc::new(map))).unwrap();
}

#[test]
fn flush_keeps_part_of_reserve_and_continues_when_space_returns() {
    let (mut replica, history) = prepare_growth();
    limit_disk(&mut replica, 2 * RESERVE_BYTES);
    run_ticks(&mut replica, &history, 100);
    assert!(replica.progress.is_out_of_space);
    assert!(replica.get_free_bytes() >= RESERVE_BYTES / 4);

    limit_disk(&mut replica, 100 * RESERVE_BYTES);
    run_ticks(&mut replica, &history, 200);
    assert!(!replica.progress.is_out_of_space);
    assert_eq!(replica.progress.checkpoint_lsn, history.get_last_lsn());
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn deletion_frees_space_before_its_record_is_reached() {
    for free_bytes in [0, 2 * RESERVE_BYTES] {
        let (mut replica, mut history) = prepare_growth();
        history.add_commit(DELETED_DATABASE, 0, &[]);
        limit_disk(&mut replica, free_bytes);
        run_ticks(&mut replica, &history, 100);
        assert!(replica.progress.is_out_of_space);

        discard_deleted_database(&mut replica);
        assert!(replica.fetch_page(DELETED_DATABASE, 0).is_none());
        run_ticks(&mut replica, &history, 100);
        assert_eq!(replica.progress.checkpoint_lsn, history.get_last_lsn());
        assert!(replica.disk.get_allocated_bytes() < 30 * PAGE_SIZE);
        assert_eq!(Replica::open(0, &replica.disk).unwrap().verify_pages(&history), 0);
    }
}

#[test]
fn early_deletion_survives_power_loss_at_every_tick() {
    for tick_count in 0..30 {
        let (mut replica, mut history) = prepare_growth();
        history.add_commit(DELETED_DATABASE, 0, &[]);
        limit_disk(&mut replica, 2 * RESERVE_BYTES);
        run_ticks(&mut replica, &history, 30);
        discard_deleted_database(&mut replica);
        run_ticks(&mut replica, &history, tick_count);
        replica.disk.lose_power(&mut SmallRng::seed_from_u64(tick_count as u64));
        let mut replica = Replica::open(0, &replica.disk).unwrap();
        run_ticks(&mut replica, &history, 200);
        assert_eq!(replica.progress.applied_lsn, history.get_last_lsn());
        assert_eq!(replica.verify_pages(&history), 0, "tick_count={tick_count}");
    }
}

#[test]
fn copy_over_old_pages_merges_at_reserve() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 600);
    let mut target = Replica::from_history(0, &history);
    history.add_commit(DATABASE, 600, &Vec::from_iter(0..600));
    let mut source = Replica::from_history(1, &history);
    // A quarter of the pages fit, which is less garbage than starts a merge otherwise.
    limit_disk(&mut target, 2 * RESERVE_BYTES);
    target.handle(PageCommand::StartCopy { group: GROUP, source: source.node }).unwrap();
    for _ in 0..3000 {
        exchange_messages(&mut target, &mut source).unwrap();
        assert!(target.get_free_bytes() > 0);
    }
    assert_eq!(target.progress.checkpoint_lsn, history.get_last_lsn());
    assert_eq!(target.verify_pages(&history), 0);
}
