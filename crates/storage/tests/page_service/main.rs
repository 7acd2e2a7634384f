//! The page service against a model, with a fault at every disk operation.

mod copies;
mod full_disk;
mod history;
mod migration;
mod replica;
mod scheduling;
mod storage;

use celldb_protocol::page::FetchedPages;
use celldb_protocol::{DatabaseId, Lsn, RecordKind};
use celldb_storage::{Disk, DiskFailure, PageCommand, PageOptions, SimulatedDisk, StorageError};
use history::{GROUP, History};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use replica::Replica;

const DATABASE: DatabaseId = DatabaseId(0);
const TABLE_FILE: &str = "00001.tables";
const PAGE_SIZE: u64 = 4096;

fn build_one_database(page_count: u32) -> History {
    let mut history = History::new(0);
    history.add_commit(DATABASE, page_count, &[]);
    history
}

fn read_table_file(disk: &SimulatedDisk) -> Vec<u8> {
    let file = disk.open_file(TABLE_FILE).unwrap();
    let mut content = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

/// Flips a bit in the newest record of a page of `DATABASE`, and returns its offset. It finds the
/// record by the page's checksum, which compression leaves as it is.
fn damage_page(disk: &SimulatedDisk, history: &History, page_number: usize) -> u64 {
    let checksum = history.get_last_state()[&DATABASE][page_number].last_chunk::<8>().unwrap();
    let offset = read_table_file(disk).windows(8).position(|bytes| bytes == checksum).unwrap();
    disk.flip_bit(TABLE_FILE, offset as u64, 0);
    offset as u64
}

/// Applies `history` until an operation fails. Returns the last reported checkpoint.
fn apply_until_failure(disk: &SimulatedDisk, history: &History) -> Lsn {
    let Ok(mut replica) = Replica::open(0, disk) else { return Lsn::ZERO };
    while replica.progress.applied_lsn < history.get_last_lsn() {
        if replica.apply(history, 4).and_then(|()| replica.run_tick()).is_err() {
            break;
        }
    }
    replica.progress.checkpoint_lsn
}

/// Runs one tick on both replicas and one round trip from `replica` to `peer`. Returns the size of
/// the replies.
fn exchange_messages(replica: &mut Replica, peer: &mut Replica) -> Result<usize, StorageError> {
    replica.run_tick()?;
    peer.run_tick()?;
    replica.deliver_messages(peer)?;
    peer.deliver_messages(replica)
}

/// Copies from `source` while that applies more of `history`. Returns the bytes transferred.
fn copy_pages(
    target: &mut Replica,
    source: &mut Replica,
    history: &History,
) -> Result<usize, StorageError> {
    target.handle(PageCommand::StartCopy { group: GROUP, source: source.node })?;
    let mut byte_count = 0;
    while target.progress.copy.is_some() {
        assert!(!target.progress.is_readable);
        source.apply(history, 5)?;
        byte_count += exchange_messages(target, source)?;
    }
    Ok(byte_count)
}

#[test]
fn serves_exact_pages_at_every_lsn() {
    for seed in 0..5 {
        let history = History::generate(seed, 150);
        let mut replica = Replica::open(0, &SimulatedDisk::new()).unwrap();
        for record in &history.records {
            // The record is sent twice, and once after a gap.
            let records = vec![record.clone(), record.clone(), history.records[0].clone()];
            replica.handle(PageCommand::Apply { group: GROUP, records }).unwrap();
            replica.run_tick().unwrap();
            assert_eq!(replica.verify_pages(&history), 0);
        }
        assert_eq!(replica.progress.applied_lsn, history.get_last_lsn());
    }
}

#[test]
fn replay_mends_pages_after_power_loss_at_every_operation() {
    for seed in 0..2 {
        let history = History::generate(seed, 80);
        let disk = SimulatedDisk::new();
        assert!(apply_until_failure(&disk, &history) > Lsn(40));
        for operation_index in 0..disk.get_operation_count() {
            let disk = SimulatedDisk::new();
            disk.fail_after(operation_index, DiskFailure::Persistent);
            let checkpoint_lsn = apply_until_failure(&disk, &history);
            disk.lose_power(&mut SmallRng::seed_from_u64(operation_index));
            let mut replica = Replica::open(0, &disk).unwrap();
            assert!(replica.progress.applied_lsn >= checkpoint_lsn, "operation={operation_index}");
            replica.verify_replay(&history);
        }
    }
}

#[test]
fn keeps_checkpoint_after_error_at_every_operation() {
    let history = History::generate(2, 60);
    let disk = SimulatedDisk::new();
    apply_until_failure(&disk, &history);
    for operation_index in 0..disk.get_operation_count() {
        let disk = SimulatedDisk::new();
        disk.fail_after(operation_index, DiskFailure::Transient);
        let checkpoint_lsn = apply_until_failure(&disk, &history);
        disk.clear_failure();
        let reported_lsn = Replica::open(0, &disk).unwrap().progress.checkpoint_lsn;
        disk.lose_power(&mut SmallRng::seed_from_u64(operation_index));
        let mut replica = Replica::open(0, &disk).unwrap();
        assert!(reported_lsn >= checkpoint_lsn && replica.progress.applied_lsn >= reported_lsn);
        replica.apply(&history, usize::MAX).unwrap();
        assert_eq!(replica.verify_pages(&history), 0, "operation_index={operation_index}");
    }
}

#[test]
fn fetch_waits_for_min_lsn_until_timeout() {
    let history = build_one_database(2);
    let last_lsn = history.get_last_lsn();
    let mut replica = Replica::open(0, &SimulatedDisk::new()).unwrap();
    replica.start_fetch(DATABASE, vec![1, 7, 0], last_lsn);
    replica.start_fetch(DATABASE, vec![0], last_lsn.next());
    assert_eq!(replica.fetch_results, []);
    replica.apply(&history, usize::MAX).unwrap();
    (0..5).for_each(|_| replica.run_tick().unwrap());
    let pages = &history.get_last_state()[&DATABASE];
    let pages = vec![Some(pages[1].clone()), None, Some(pages[0].clone())];
    assert_eq!(replica.fetch_results, [Some(FetchedPages { page_count: 2, pages }), None]);
}

#[test]
fn repairs_page_that_changes_faster_than_peer_answers() {
    for peer_lag in [-3, 0, 3] {
        let mut history = build_one_database(4);
        let (mut replica, mut peer) =
            (Replica::from_history(0, &history), Replica::from_history(1, &history));
        damage_page(&replica.disk, &history, 0);
        replica = Replica::open(0, &replica.disk).unwrap();
        assert_eq!(replica.fetch_page(DATABASE, 0), None);
        (0..100).for_each(|_| history.add_commit(DATABASE, 4, &[0]));
        let (leader, lead) =
            if peer_lag < 0 { (&mut peer, -peer_lag) } else { (&mut replica, peer_lag) };
        leader.apply(&history, lead as usize).unwrap();
        for _ in 0..8 {
            replica.apply(&history, 4).unwrap();
            replica.run_tick().unwrap();
            peer.apply(&history, 4).unwrap();
            peer.deliver_messages(&mut replica).unwrap();
            replica.deliver_messages(&mut peer).unwrap();
            replica.verify_pages(&history);
        }
        assert_eq!(replica.verify_pages(&history), 0, "peer_lag={peer_lag}");
    }
}

#[test]
fn scrubbing_repairs_different_pages_on_two_replicas() {
    let history = build_one_database(30);
    let mut replicas = [0, 1].map(|node| {
        let disk = Replica::from_history(node, &history).disk;
        damage_page(&disk, &history, 2 + node as usize * 20);
        Replica::open(node, &disk).unwrap()
    });
    let [first, second] = &mut replicas;
    for _ in 0..40 {
        exchange_messages(first, second).unwrap();
    }
    for replica in replicas {
        replica.disk.lose_power(&mut SmallRng::seed_from_u64(0));
        assert_eq!(Replica::open(0, &replica.disk).unwrap().verify_pages(&history), 0);
    }
}

/// Returns a replica of `history` in which every page is damaged, with the default scrubbing.
fn open_damaged_replica(history: &History, page_count: usize) -> Replica {
    let disk = Replica::from_history(0, history).disk;
    (0..page_count).for_each(|page_number| _ = damage_page(&disk, history, page_number));
    Replica::open_with_options(0, &disk, PageOptions::from_limits(32 << 20, 1 << 30)).unwrap()
}

fn wait_until_verified(replica: &mut Replica, peer: &mut Replica) {
    let is_verified = (0..2000).any(|_| {
        exchange_messages(replica, peer).unwrap();
        replica.progress.is_scrubbed && replica.progress.damaged_page_count == 0
    });
    assert!(is_verified);
}

#[test]
fn reports_verified_pages_only_after_repairing_all_damaged_ones() {
    let history = build_one_database(600);
    let mut replica = open_damaged_replica(&history, 600);
    wait_until_verified(&mut replica, &mut Replica::from_history(1, &history));
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn finds_damaged_pages_again_after_a_copy() {
    let mut history = build_one_database(20);
    let mut replica = open_damaged_replica(&history, 10);
    (0..3).for_each(|_| replica.run_tick().unwrap());
    assert_eq!((replica.progress.is_scrubbed, replica.progress.damaged_page_count), (true, 10));
    replica.outbox.clear();
    history.add_commit(DATABASE, 20, &[15]);
    let mut peer = Replica::from_history(1, &history);
    copy_pages(&mut replica, &mut peer, &history).unwrap();
    wait_until_verified(&mut replica, &mut peer);
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn starts_empty_if_page_file_is_missing_short_or_old() {
    let mut history = build_one_database(8);
    let mut replica = Replica::from_history(0, &history);
    let disk = replica.disk.clone();
    let old_content = read_table_file(&disk);
    history.add_commit(DATABASE, 8, &[3]);
    replica.apply(&history, usize::MAX).unwrap();
    replica.wait_for_checkpoint();

    let snapshot = disk.take_snapshot();
    let faults: [&dyn Fn() -> std::io::Result<()>; 4] = [
        &|| disk.remove_file(TABLE_FILE),
        &|| disk.remove_file("00001.manifest0"),
        &|| disk.open_file(TABLE_FILE)?.set_length(2 * PAGE_SIZE - 1),
        &|| disk.open_file(TABLE_FILE)?.write_at(0, &old_content),
    ];
    for inject_fault in faults {
        disk.restore_snapshot(&snapshot);
        inject_fault().unwrap();
        let mut replica = Replica::open(0, &disk).unwrap();
        assert_eq!(replica.progress.applied_lsn, Lsn::ZERO);
        replica.verify_replay(&history);
    }
}

#[test]
fn never_serves_wrong_page_after_bit_flips() {
    for seed in 0..100 {
        let history = History::generate(seed, 60);
        let disk = SimulatedDisk::new();
        apply_until_failure(&disk, &history);
        let mut random = SmallRng::seed_from_u64(seed);
        disk.lose_power(&mut random);
        (0..5).for_each(|_| drop(disk.flip_random_bit(&mut random)));
        let (mut replica, mut peer) =
            (Replica::open(0, &disk).unwrap(), Replica::from_history(1, &history));
        for _ in 0..30 {
            replica.verify_pages(&history);
            replica.apply(&history, 8).unwrap();
            exchange_messages(&mut replica, &mut peer).unwrap();
        }
        assert_eq!(replica.verify_pages(&history), 0, "seed={seed}");
    }
}

#[test]
fn copies_from_busy_peer_with_power_loss_at_every_operation() {
    for seed in 0..4 {
        let history = History::generate(seed, 140);
        for operation_index in 0.. {
            let [mut target, mut source] =
                [(0, seed as usize * 15), (1, 90)].map(|(node, count)| {
                    let mut replica = Replica::open(node, &SimulatedDisk::new()).unwrap();
                    replica.apply(&history, count).unwrap();
                    replica.wait_for_checkpoint();
                    replica
                });
            target.disk.fail_after(operation_index, DiskFailure::Persistent);
            let result = copy_pages(&mut target, &mut source, &history)
                .and_then(|_| (0..5).try_for_each(|_| target.run_tick()));
            target.disk.lose_power(&mut SmallRng::seed_from_u64(operation_index));
            let mut target = Replica::open(0, &target.disk).unwrap();
            if result.is_ok() {
                assert!(target.progress.applied_lsn >= Lsn(90));
                target.verify_replay(&history);
                break;
            }
            if operation_index % 2 == 0 && target.progress.applied_lsn < Lsn(90) {
                copy_pages(&mut target, &mut source, &history).unwrap();
            }
            target.verify_replay(&history);
        }
    }
}

#[test]
fn copies_over_unreliable_network() {
    for seed in 0..30 {
        let history = History::generate(seed, 200);
        let mut random = SmallRng::seed_from_u64(seed);
        let mut replicas = [0, 1].map(|node| Replica::open(node, &SimulatedDisk::new()).unwrap());
        replicas[1].apply(&history, 100).unwrap();
        let source = replicas[1].node;
        replicas[0].handle(PageCommand::StartCopy { group: GROUP, source }).unwrap();
        let mut messages = Vec::new();
        for _ in 0..400 {
            replicas[1].apply(&history, 4).unwrap();
            for replica in &mut replicas {
                replica.run_tick().unwrap();
                let from = replica.node;
                messages.extend(replica.outbox.drain(..).map(|(to, message)| (from, to, message)));
            }
            messages.retain(|(from, to, message)| {
                if random.random_bool(0.3) {
                    let command = PageCommand::Peer { from: *from, message: message.clone() };
                    replicas[to.0 as usize].handle(command).unwrap();
                }
                random.random_bool(0.7)
            });
        }
        assert_eq!(replicas[0].progress.copy, None, "seed={seed}");
        replicas[0].verify_replay(&history);
    }
}

#[test]
fn copies_only_changed_pages() {
    let mut history = build_one_database(100);
    let mut target = Replica::from_history(0, &history);
    history.add_commit(DATABASE, 100, &[17, 80]);
    let mut source = Replica::from_history(1, &history);
    let byte_count = copy_pages(&mut target, &mut source, &history).unwrap();
    assert_eq!(byte_count as u64 / PAGE_SIZE, 2);
    assert_eq!(target.progress.applied_lsn, history.get_last_lsn());
    assert_eq!(target.verify_pages(&history), 0);
}

#[test]
fn reads_database_at_one_lsn_during_replay() {
    let mut history = build_one_database(20);
    let mut replica = Replica::from_history(0, &history);
    (0..20).for_each(|page| history.add_commit(DATABASE, 20, &[page]));
    replica.apply(&history, usize::MAX).unwrap();
    let mut replica = Replica::open(0, &replica.disk).unwrap();
    replica.handle(PageCommand::ReadDatabase { group: GROUP, database: DATABASE }).unwrap();
    assert_eq!(replica.databases, []);
    for _ in 0..20 {
        replica.apply(&history, 4).unwrap();
        replica.run_jobs(4).unwrap();
    }
    let [(lsn, pages)] = &replica.databases[..] else { panic!("expected one result") };
    assert!(*pages == history.states[lsn][&DATABASE]);
}

#[test]
fn reuses_space_of_deleted_database() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 0);
    let mut replica = Replica::open(0, &SimulatedDisk::new()).unwrap();
    for database in (0..10).map(DatabaseId) {
        for page_count in [32, 0] {
            history.add_commit(database, page_count, &[]);
            replica.apply(&history, usize::MAX).unwrap();
            replica.wait_for_checkpoint();
            // The file header and two manifests, and nothing per database but its pages.
            assert!(replica.disk.get_allocated_bytes() <= u64::from(page_count + 3) * PAGE_SIZE);
        }
    }
    assert!(read_table_file(&replica.disk).len() as u64 <= 33 * PAGE_SIZE);
}

#[test]
fn checkpoint_of_removed_group_does_not_restore_it() {
    let mut replica = Replica::open(0, &SimulatedDisk::new()).unwrap();
    replica.apply(&build_one_database(2), usize::MAX).unwrap();
    replica.run_tick().unwrap();
    assert!(!replica.jobs.is_empty());
    replica.handle(PageCommand::RemoveGroup { group: GROUP }).unwrap();
    assert_eq!(replica.disk.list_files().unwrap(), [""; 0]);
    assert_eq!(replica.fetch_page(DATABASE, 0), None);
    replica.handle(PageCommand::AddGroup { group: GROUP, peers: Vec::new() }).unwrap();
    replica.wait_for_checkpoint();
    assert_eq!(Replica::open(0, &replica.disk).unwrap().progress.applied_lsn, Lsn::ZERO);
}

#[test]
fn halts_group_on_malformed_commit() {
    let mut history = build_one_database(2);
    let valid_lsn = history.get_last_lsn();
    history.add_record(RecordKind::Final, "not a commit".into());
    let mut replica = Replica::open(0, &SimulatedDisk::new()).unwrap();
    replica.apply(&history, usize::MAX).unwrap();
    replica.handle(PageCommand::Peer { from: replica.node, message: "\u{7f}".into() }).unwrap();
    assert_eq!((replica.progress.applied_lsn, replica.progress.is_readable), (valid_lsn, false));
    assert_eq!(replica.fetch_page(DATABASE, 0), None);
}

#[test]
fn finishes_copy_from_peer_that_no_longer_applies() {
    for seed in 0..20 {
        let history = History::generate(seed, 120);
        let mut current = Replica::from_history(1, &history);
        let mut stale = Replica::open(1, &SimulatedDisk::new()).unwrap();
        stale.apply(&history, 60).unwrap();
        let mut target = Replica::open(0, &SimulatedDisk::new()).unwrap();
        target.handle(PageCommand::StartCopy { group: GROUP, source: current.node }).unwrap();
        for tick in 0..1000 {
            exchange_messages(&mut target, if tick < 3 { &mut current } else { &mut stale })
                .unwrap();
        }
        assert_eq!(target.progress.applied_lsn, stale.progress.applied_lsn, "seed={seed}");
        target.verify_replay(&history);
    }
}

#[test]
fn checkpoints_early_after_many_applied_bytes() {
    let mut history = build_one_database(1);
    let mut replica = Replica::open(0, &SimulatedDisk::new()).unwrap();
    for (commit_count, is_checkpoint_due) in [(0, true), (10, false), (300, true)] {
        (0..commit_count).for_each(|_| history.add_commit(DATABASE, 1, &[0]));
        replica.apply(&history, usize::MAX).unwrap();
        replica.run_tick().unwrap();
        replica.run_jobs(usize::MAX).unwrap();
        assert_eq!(replica.progress.checkpoint_lsn == history.get_last_lsn(), is_checkpoint_due);
    }
}

#[test]
fn scrubs_group_as_soon_as_it_is_added() {
    let history = build_one_database(100);
    let disk = Replica::from_history(0, &history).disk;
    damage_page(&disk, &history, 99);
    let options = PageOptions::from_limits(32 << 20, 1 << 30);
    let mut replica = Replica::open_with_options(0, &disk, options).unwrap();
    assert!(!replica.progress.is_scrubbed);
    (0..3).for_each(|_| replica.run_tick().unwrap());
    assert_eq!((replica.progress.is_scrubbed, replica.progress.damaged_page_count), (true, 1));
}
