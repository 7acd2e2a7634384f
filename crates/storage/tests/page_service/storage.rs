//! Tables, merges and the space that they take.

use celldb_protocol::{DatabaseId, Lsn};
use celldb_storage::{Direction, Disk, PageInspection, PageJob, PageOptions, SimulatedDisk};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::history::{GROUP, History};
use crate::replica::{Replica, build_small_options};
use crate::{DATABASE, PAGE_SIZE, TABLE_FILE, build_one_database, damage_page, exchange_messages};

/// Changes random pages of `DATABASE` from `first_page` on, three per commit and tick.
fn change_pages(
    replica: &mut Replica,
    history: &mut History,
    first_page: u32,
    commit_count: usize,
) {
    let page_count = history.get_last_state()[&DATABASE].len() as u32;
    let mut random = SmallRng::seed_from_u64(history.get_last_lsn().0);
    for _ in 0..commit_count {
        let pages = [(); 3].map(|()| random.random_range(first_page..page_count));
        history.add_commit(DATABASE, page_count, &pages);
        replica.apply(history, usize::MAX).unwrap();
        replica.run_tick().unwrap();
    }
}

#[test]
fn compresses_pages() {
    let replica = Replica::from_history(0, &History::with_hexadecimal_pages(DATABASE, 200));
    assert!(replica.disk.get_allocated_bytes() < 200 * PAGE_SIZE * 7 / 10);
}

#[test]
fn garbage_stays_bounded_and_leaves_idle_group() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 300);
    let mut replica = Replica::from_history(0, &history);
    let live_bytes = replica.disk.get_allocated_bytes();
    for round in 0..1500 {
        // The next change of this page is stored as an image.
        replica.fetch_page(DATABASE, round % 300).unwrap();
        history.add_commit(DATABASE, 300, &[round % 300]);
        change_pages(&mut replica, &mut history, 0, 1);
        assert!(replica.disk.get_allocated_bytes() < live_bytes * 9 / 4, "round={round}");
    }
    (0..100).for_each(|_| replica.run_tick().unwrap());
    let live_bytes = Replica::from_history(1, &history).disk.get_allocated_bytes();
    assert!(replica.disk.get_allocated_bytes() < live_bytes * 11 / 10);
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn replica_that_served_no_fetches_needs_few_reads_per_page() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 300);
    let disk = Replica::from_history(0, &history).disk;
    let options = PageOptions { scrub_pages_per_tick: 0, ..build_small_options() };
    let mut replica = Replica::open_with_options(0, &disk, options.clone()).unwrap();
    for round in 0..10 {
        change_pages(&mut replica, &mut history, 0, 47);
        replica.run_jobs(usize::MAX).unwrap();
        let copy = SimulatedDisk::new();
        copy.restore_snapshot(&disk.take_snapshot());
        let mut successor = Replica::open_with_options(0, &copy, options.clone()).unwrap();
        successor.run_jobs(usize::MAX).unwrap();
        let initial_count = copy.get_operation_count();
        (0..300).for_each(|page| drop(successor.fetch_page(DATABASE, page).unwrap()));
        let read_count = copy.get_operation_count() - initial_count;
        assert!(read_count < 2 * 300, "round={round}, read_count={read_count}");
    }
}

#[test]
fn patches_of_some_pages_are_merged_without_the_images() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 300);
    let mut replica = Replica::from_history(0, &history);
    let initial_bytes = replica.disk.get_allocated_bytes();
    let options = PageOptions { scrub_pages_per_tick: 0, ..build_small_options() };
    replica = Replica::open_with_options(0, &replica.disk, options).unwrap();
    let mut written_bytes = 0;
    for _ in 0..10 {
        history.add_commit(DATABASE, 300, &Vec::from_iter((0..300).step_by(3)));
        replica.apply(&history, usize::MAX).unwrap();
        for _ in 0..7 {
            while let Some(job) = replica.jobs.last() {
                if let PageJob::Transfer(transfer) = job
                    && transfer.direction == Direction::Write
                {
                    written_bytes += transfer.buffer.len() as u64;
                }
                replica.jobs.pop().unwrap().run();
                replica.poll_service().unwrap();
            }
            replica.run_tick().unwrap();
        }
    }
    assert!(written_bytes < 3 * initial_bytes / 2, "wrote {written_bytes} for {initial_bytes}");
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn zeroed_pages_leave_group_that_is_written_slowly() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 400);
    let options = PageOptions { checkpoint_interval_ticks: 20, ..build_small_options() };
    let disk = Replica::from_history(0, &history).disk;
    let mut replica = Replica::open_with_options(0, &disk, options).unwrap();
    let initial_bytes = disk.get_allocated_bytes();
    // A merge comes between the two parts, and the second is small against the pages that it has kept.
    for pages in [1..300, 300..400] {
        history.zero_pages(DATABASE, pages);
        for _ in 0..10 {
            history.add_commit(DATABASE, 400, &[0]);
            replica.apply(&history, usize::MAX).unwrap();
            (0..20).for_each(|_| replica.run_tick().unwrap());
        }
    }
    let byte_count = disk.get_allocated_bytes();
    assert!(byte_count < initial_bytes / 6, "{byte_count} of {initial_bytes} bytes remain");
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn merge_frees_space_on_nearly_full_disk() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 4);
    (1..300).for_each(|id| history.add_commit(DatabaseId(id), 4, &[]));
    let mut replica = Replica::from_history(0, &history);
    let initial_bytes = replica.disk.get_allocated_bytes();
    replica.max_disk_bytes = initial_bytes + 8 * PAGE_SIZE;
    // Every table keeps some pages, so only a merge can free space.
    (0..300).step_by(2).for_each(|id| history.add_commit(DatabaseId(id), 0, &[]));
    replica.apply(&history, usize::MAX).unwrap();
    (0..600).for_each(|_| replica.run_tick().unwrap());
    replica.wait_for_checkpoint();
    assert!(replica.disk.get_allocated_bytes() < initial_bytes * 2 / 3);
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn restart_reads_no_tables() {
    let operation_counts = [1, 500].map(|page_count| {
        let disk = Replica::from_history(0, &build_one_database(page_count)).disk;
        let initial_count = disk.get_operation_count();
        assert!(Replica::open(0, &disk).unwrap().progress.is_readable);
        disk.get_operation_count() - initial_count
    });
    assert_eq!(operation_counts[0], operation_counts[1]);
}

#[test]
fn second_copy_of_index_replaces_damaged_one() {
    let history = build_one_database(6);
    let disk = Replica::from_history(0, &history).disk;
    disk.flip_bit(TABLE_FILE, PAGE_SIZE, 0);
    assert_eq!(Replica::open(0, &disk).unwrap().verify_pages(&history), 0);
}

#[test]
fn merge_does_not_revive_version_below_damaged_table() {
    for is_table_lost in [false, true] {
        let mut history = History::with_hexadecimal_pages(DATABASE, 60);
        let mut replica = Replica::from_history(0, &history);
        history.add_commit(DATABASE, 60, &[2, 4]);
        replica.apply(&history, usize::MAX).unwrap();
        replica.wait_for_checkpoint();
        let offset = damage_page(&replica.disk, &history, 4);
        if is_table_lost {
            let file = replica.disk.open_file(TABLE_FILE).unwrap();
            file.write_zeros(offset - offset % PAGE_SIZE, PAGE_SIZE).unwrap();
        }
        let mut replica = Replica::open(0, &replica.disk).unwrap();
        for commit_count in [0, 500] {
            change_pages(&mut replica, &mut history, 5, commit_count);
            assert_eq!(replica.verify_pages(&history), if is_table_lost { 3 } else { 1 });
        }

        let mut peer = Replica::from_history(1, &history);
        (0..10).for_each(|_| _ = exchange_messages(&mut replica, &mut peer).unwrap());
        assert_eq!(replica.verify_pages(&history), 0);
    }
}

/// Returns a replica whose next merge reads the bytes at `offsets` of its table file, and fails to.
fn prepare_unreadable_table(history: &mut History, offsets: &[u64]) -> Replica {
    let disk = Replica::from_history(0, history).disk;
    offsets.iter().for_each(|offset| disk.set_unreadable(TABLE_FILE, *offset, true));
    let options = PageOptions { scrub_pages_per_tick: 0, ..build_small_options() };
    let mut replica = Replica::open_with_options(0, &disk, options).unwrap();
    change_pages(&mut replica, history, 0, 500);
    replica
}

#[test]
fn merge_repairs_unreadable_records_from_peer() {
    let whole_table = Vec::from_iter((PAGE_SIZE..8 * PAGE_SIZE).step_by(512));
    for offsets in [&[2 * PAGE_SIZE][..], &whole_table] {
        let mut history = History::with_hexadecimal_pages(DATABASE, 60);
        let mut replica = prepare_unreadable_table(&mut history, offsets);
        let mut peer = Replica::from_history(1, &history);
        (0..300).for_each(|_| _ = exchange_messages(&mut replica, &mut peer).unwrap());
        assert!(replica.disk.get_allocated_bytes() < peer.disk.get_allocated_bytes() * 5 / 4);
        assert_eq!(Replica::open(0, &replica.disk).unwrap().verify_pages(&history), 0);
    }
}

#[test]
fn merge_keeps_unreadable_records_that_no_peer_supplies() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 60);
    let mut replica = prepare_unreadable_table(&mut history, &[2 * PAGE_SIZE]);
    assert!(replica.verify_pages(&history) > 0);
    replica.disk.set_unreadable(TABLE_FILE, 2 * PAGE_SIZE, false);
    change_pages(&mut replica, &mut history, 0, 100);
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn opens_group_with_unreadable_header_and_manifest() {
    let history = build_one_database(6);
    let disk = Replica::from_history(0, &history).disk;
    disk.set_unreadable(TABLE_FILE, 0, true);
    let names = ["00001.manifest0", "00001.manifest1"];
    for name in names {
        disk.set_unreadable(name, 0, true);
        assert_eq!(Replica::open(0, &disk).unwrap().progress.applied_lsn, history.get_last_lsn());
    }
    // The device returns no block at all.
    names.iter().for_each(|name| disk.set_unreadable(name, 0, true));
    disk.set_unreadable(TABLE_FILE, PAGE_SIZE, true);
    assert!(Replica::open(0, &disk).is_err());
    disk.set_unreadable(names[0], 0, false);
    assert_eq!(Replica::open(0, &disk).unwrap().progress.applied_lsn, history.get_last_lsn());
}

#[test]
fn starts_group_again_after_bad_sectors_in_both_manifests() {
    let history = build_one_database(6);
    let disk = Replica::from_history(0, &history).disk;
    for name in ["00001.manifest0", "00001.manifest1"] {
        disk.set_unreadable(name, 0, true);
    }
    let mut replica = Replica::open(0, &disk).unwrap();
    assert_eq!(replica.progress.applied_lsn, Lsn::ZERO);
    replica.verify_replay(&history);
}

#[test]
fn slow_read_keeps_its_extent_from_being_reused() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 20);
    let mut replica = Replica::from_history(0, &history);
    replica.run_jobs(usize::MAX).unwrap();
    let expected = history.get_last_state()[&DATABASE][7].clone();
    replica.start_fetch(DATABASE, vec![7], Lsn::ZERO);
    let read = replica.jobs.pop().unwrap();
    change_pages(&mut replica, &mut history, 0, 500);
    replica.jobs.push(read);
    replica.run_jobs(usize::MAX).unwrap();
    assert!(replica.fetch_results.pop().unwrap().unwrap().pages == [Some(expected)]);
    // The old version must not have entered the cache.
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn inspection_reads_pages_of_checkpoint() {
    let mut history = build_one_database(20);
    let mut replica = Replica::from_history(0, &history);
    change_pages(&mut replica, &mut history, 0, 20);
    replica.wait_for_checkpoint();
    assert_eq!(PageInspection::list_groups(&replica.disk).unwrap(), [GROUP]);
    let inspection = PageInspection::open(&replica.disk, GROUP).unwrap().unwrap();
    let pages = (0..).map_while(|number| inspection.read_page(DATABASE, number).unwrap());
    assert!(pages.map(Vec::from).eq(history.get_last_state()[&DATABASE].iter().cloned()));
}
