//! Which work waits for the disk, and in what order.

use celldb_protocol::{DatabaseId, GroupId, Lsn};
use celldb_storage::{PageCommand, PageOptions, SimulatedDisk};

use crate::history::History;
use crate::replica::{Replica, build_small_options};
use crate::{DATABASE, build_one_database, damage_page};

const OTHER_DATABASE: DatabaseId = DatabaseId(1);

/// Returns a replica with a fetch for each of 500 pages, none of whose reads has ended.
fn start_scan() -> Replica {
    let mut history = build_one_database(500);
    history.add_commit(OTHER_DATABASE, 1, &[]);
    let mut replica = Replica::from_history(0, &history);
    replica.run_jobs(usize::MAX).unwrap();
    (0..500).for_each(|page_number| replica.start_fetch(DATABASE, vec![page_number], Lsn::ZERO));
    replica
}

fn count_fetch_reads(replica: &mut Replica, page_number: u32) -> u64 {
    replica.run_jobs(usize::MAX).unwrap();
    let initial_count = replica.disk.get_operation_count();
    replica.fetch_page(DATABASE, page_number).unwrap();
    replica.disk.get_operation_count() - initial_count
}

#[test]
fn fetch_overtakes_scan_of_other_database() {
    let mut replica = start_scan();
    replica.start_fetch(OTHER_DATABASE, vec![0], Lsn::ZERO);
    assert_eq!(replica.jobs.len(), 64);
    let _stalled_reads = replica.jobs.split_off(1);
    replica.run_jobs(3).unwrap();
    assert!(replica.fetch_results.iter().flatten().any(|reply| reply.page_count == 1));
}

#[test]
fn refuses_fetches_that_wait_too_long_for_the_disk() {
    let mut replica = start_scan();
    let stalled_reads = std::mem::take(&mut replica.jobs);
    (0..5).for_each(|_| replica.run_tick().unwrap());
    assert_eq!(replica.fetch_results, vec![None; 500 - stalled_reads.len()]);
}

#[test]
fn applies_records_while_disk_stalls_and_reports_backlog() {
    let mut history = build_one_database(500);
    let mut replica = Replica::from_history(0, &history);
    for (pages, has_backlog) in [(0..10, false), (10..500, true)] {
        history.add_commit(DATABASE, 500, &Vec::from_iter(pages));
        replica.apply(&history, usize::MAX).unwrap();
        assert_eq!(replica.progress.applied_lsn, history.get_last_lsn());
        assert_eq!(replica.service.has_backlog(), has_backlog);
    }
    replica.run_jobs(usize::MAX).unwrap();
    assert!(!replica.service.has_backlog());
}

#[test]
fn holds_records_while_buffers_are_far_above_their_memory() {
    let mut history = build_one_database(17_000);
    let mut replica = Replica::open(0, &SimulatedDisk::new()).unwrap();
    replica.apply(&history, usize::MAX).unwrap();
    history.add_commit(DATABASE, 17_000, &[0]);
    replica.apply(&history, usize::MAX).unwrap();
    assert!(replica.progress.applied_lsn < history.get_last_lsn());
    replica.wait_for_checkpoint();
    assert_eq!(replica.progress.applied_lsn, history.get_last_lsn());
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn page_that_changes_after_its_fetch_stays_one_read() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 200);
    let mut replica = Replica::from_history(0, &history);
    assert_eq!([10, 10].map(|number| count_fetch_reads(&mut replica, number)), [1, 0]);
    history.add_commit(DATABASE, 200, &[10, 20]);
    replica.apply(&history, usize::MAX).unwrap();
    replica.wait_for_checkpoint();
    assert_eq!([10, 20].map(|number| count_fetch_reads(&mut replica, number)), [1, 2]);
}

/// Returns a replica with 600 pages and a cache of 128 KiB, which its indexes and buffers share.
fn open_replica_without_scrubbing() -> (History, Replica) {
    let history = History::with_hexadecimal_pages(DATABASE, 600);
    let disk = Replica::from_history(0, &history).disk;
    let options = PageOptions { scrub_pages_per_tick: 0, ..build_small_options() };
    (history, Replica::open_with_options(0, &disk, options).unwrap())
}

/// Changes the page, and returns the reads of its next fetch.
fn count_reads_after_change(replica: &mut Replica, history: &mut History, page_number: u32) -> u64 {
    history.add_commit(DATABASE, 600, &[page_number]);
    replica.apply(history, usize::MAX).unwrap();
    replica.wait_for_checkpoint();
    let read_count = count_fetch_reads(replica, page_number);
    assert_eq!(replica.verify_pages(history), 0);
    read_count
}

#[test]
fn page_that_is_served_during_long_queue_stays_one_read() {
    let (mut history, mut replica) = open_replica_without_scrubbing();
    (0..600).step_by(3).for_each(|number| _ = count_fetch_reads(&mut replica, number));
    replica.start_fetch(DATABASE, vec![1], Lsn::ZERO);
    let first_read = replica.jobs.pop().unwrap();
    (300..600).for_each(|number| replica.start_fetch(DATABASE, vec![number], Lsn::ZERO));
    replica.run_jobs(usize::MAX).unwrap();
    replica.jobs.push(first_read);
    replica.run_jobs(usize::MAX).unwrap();
    assert_eq!(replica.fetch_results.drain(..).flatten().count(), 301);
    assert_eq!(count_reads_after_change(&mut replica, &mut history, 1), 1);
}

#[test]
fn cache_keeps_more_pages_than_fit_uncompressed() {
    let (mut history, mut replica) = open_replica_without_scrubbing();
    (0..40).for_each(|number| _ = count_fetch_reads(&mut replica, number));
    assert_eq!(count_reads_after_change(&mut replica, &mut history, 0), 1);
}

#[test]
fn cached_page_survives_more_changes_than_its_size() {
    let (mut history, mut replica) = open_replica_without_scrubbing();
    count_fetch_reads(&mut replica, 7);
    for _ in 0..60 {
        history.add_commit(DATABASE, 600, &[7]);
        replica.apply(&history, usize::MAX).unwrap();
        let expected = history.get_last_state()[&DATABASE][7].clone();
        assert!(replica.fetch_page(DATABASE, 7).unwrap().pages == [Some(expected)]);
    }
    assert_eq!(count_reads_after_change(&mut replica, &mut history, 7), 1);
}

#[test]
fn serves_pages_with_less_memory_than_one_index() {
    let history = History::generate(7, 150);
    let options = PageOptions { memory_bytes: 16, ..build_small_options() };
    let mut replica = Replica::open_with_options(0, &SimulatedDisk::new(), options).unwrap();
    while replica.progress.applied_lsn < history.get_last_lsn() {
        replica.apply(&history, 4).unwrap();
        replica.run_tick().unwrap();
        assert_eq!(replica.verify_pages(&history), 0);
    }
}

#[test]
fn scrubbing_reaches_last_page_despite_restarts() {
    let mut history = build_one_database(1000);
    let disk = Replica::from_history(0, &history).disk;
    damage_page(&disk, &history, 999);
    let options = PageOptions { background_pages_per_tick: 64, ..build_small_options() };
    let has_found_damage = (0..20).any(|_| {
        let mut replica = Replica::open_with_options(0, &disk, options.clone()).unwrap();
        replica.run_tick().unwrap();
        history.add_commit(DATABASE, 1000, &[0]);
        replica.apply(&history, usize::MAX).unwrap();
        (0..3).for_each(|_| replica.run_tick().unwrap());
        assert!(!replica.progress.is_scrubbed);
        replica.progress.damaged_page_count == 1
    });
    assert!(has_found_damage);
}

#[test]
fn completes_fetches_that_together_exceed_the_timeout() {
    const DATABASE_COUNT: u64 = 70;
    const PAGE_COUNT: u32 = 160;
    const READS_PER_TICK: usize = 10;
    let mut history = History::with_hexadecimal_pages(DATABASE, PAGE_COUNT);
    (1..DATABASE_COUNT).for_each(|id| history.add_commit(DatabaseId(id), PAGE_COUNT, &[]));
    let disk = Replica::from_history(0, &history).disk;
    let options = PageOptions { scrub_pages_per_tick: 0, ..build_small_options() };
    let mut replica = Replica::open_with_options(0, &disk, options).unwrap();
    let page_numbers = Vec::from_iter((0..PAGE_COUNT).step_by(10));
    for id in 0..DATABASE_COUNT {
        replica.start_fetch(DatabaseId(id), page_numbers.clone(), Lsn::ZERO);
    }
    let mut job_count = 0;
    while !replica.jobs.is_empty() {
        job_count += READS_PER_TICK;
        replica.run_jobs(READS_PER_TICK).unwrap();
        replica.handle(PageCommand::Tick).unwrap();
    }
    // Each page needs at most its table's index and its record, so no read was in vain.
    let completed_count = replica.fetch_results.iter().flatten().count();
    assert_eq!(replica.fetch_results.len(), DATABASE_COUNT as usize);
    assert!(completed_count > 0);
    assert!(job_count <= 2 * completed_count * page_numbers.len() + READS_PER_TICK, "{job_count}");
}

#[test]
fn quiet_group_is_checkpointed_once_a_load_has_written_far_past_it() {
    let options = PageOptions { checkpoint_interval_ticks: 100_000, ..build_small_options() };
    let mut replica = Replica::open_with_options(0, &SimulatedDisk::new(), options).unwrap();
    let mut history = History::new(0);
    history.add_commit(DATABASE, 1, &[]);
    replica.apply(&history, usize::MAX).unwrap();
    replica.wait_for_checkpoint();
    history.add_commit(DATABASE, 1, &[0]);
    replica.apply(&history, usize::MAX).unwrap();

    let group = GroupId(2);
    replica.handle(PageCommand::AddGroup { group, peers: Vec::new() }).unwrap();
    let mut load = History::with_hexadecimal_pages(DatabaseId(7), 5);
    let mut checkpoint_lsns = Vec::new();
    for page_count in [5, 20] {
        load.add_commit(DatabaseId(7), page_count, &[]);
        replica.handle(PageCommand::Apply { group, records: load.records.clone() }).unwrap();
        (0..20).for_each(|_| replica.run_tick().unwrap());
        checkpoint_lsns.push(replica.progress.checkpoint_lsn);
    }
    assert!(checkpoint_lsns[0] < history.get_last_lsn(), "{checkpoint_lsns:?}");
    assert_eq!(checkpoint_lsns[1], history.get_last_lsn());
}
