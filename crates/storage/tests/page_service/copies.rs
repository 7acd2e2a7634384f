//! What a copy costs its target and its sources.

use celldb_protocol::NodeId;
use celldb_storage::{PageCommand, PageOptions, SimulatedDisk};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::history::{GROUP, History};
use crate::replica::{Replica, build_small_options};
use crate::{DATABASE, PAGE_SIZE, build_one_database, copy_pages, exchange_messages};

#[test]
fn copy_resumes_after_power_loss() {
    let history = build_one_database(300);
    let mut source = Replica::from_history(1, &history);
    let mut target = Replica::open(0, &SimulatedDisk::new()).unwrap();
    target.handle(PageCommand::StartCopy { group: GROUP, source: source.node }).unwrap();
    while target.progress.copy.unwrap().copied_page_count < 250 {
        exchange_messages(&mut target, &mut source).unwrap();
    }
    target.disk.lose_power(&mut SmallRng::seed_from_u64(0));
    let mut target = Replica::open(0, &target.disk).unwrap();
    assert!(!target.progress.is_readable);
    let byte_count = copy_pages(&mut target, &mut source, &history).unwrap();
    assert!((byte_count as u64) < 150 * PAGE_SIZE, "byte_count={byte_count}");
    assert_eq!(target.verify_pages(&history), 0);
}

#[test]
fn copy_causes_no_backlog_on_a_slow_disk() {
    let history = build_one_database(300);
    let mut source = Replica::from_history(1, &history);
    let options = PageOptions { memory_bytes: 512 << 10, ..build_small_options() };
    let mut target = Replica::open_with_options(0, &SimulatedDisk::new(), options).unwrap();
    target.handle(PageCommand::StartCopy { group: GROUP, source: source.node }).unwrap();
    target.max_disk_bytes = 0;
    for _ in 0..100 {
        exchange_messages(&mut target, &mut source).unwrap();
        assert!(!target.service.has_backlog());
    }
    assert!(target.progress.copy.unwrap().copied_page_count > 32);
    target.max_disk_bytes = u64::MAX;
    copy_pages(&mut target, &mut source, &history).unwrap();
    assert_eq!(target.verify_pages(&history), 0);
}

#[test]
fn source_reads_only_changed_pages() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 300);
    let mut target = Replica::from_history(0, &history);
    let disk = Replica::from_history(1, &history).disk;
    let options = PageOptions { scrub_pages_per_tick: 0, ..build_small_options() };
    let mut source = Replica::open_with_options(1, &disk, options).unwrap();
    history.add_commit(DATABASE, 300, &[17, 280]);
    source.apply(&history, usize::MAX).unwrap();
    source.wait_for_checkpoint();
    let initial_count = disk.get_operation_count();
    copy_pages(&mut target, &mut source, &history).unwrap();
    // For each page: its patch, its image and the index of the image's table.
    assert_eq!(disk.get_operation_count() - initial_count, 6);
    assert_eq!(target.verify_pages(&history), 0);
}

#[test]
fn copy_reads_from_every_peer_that_has_the_pages() {
    let history = build_one_database(300);
    let mut sources = [1, 2].map(|node| Replica::from_history(node, &history));
    let options = PageOptions { background_pages_per_tick: 20, ..build_small_options() };
    let options = PageOptions { peer_timeout_ticks: 100, ..options };
    let mut target = Replica::open_with_options(0, &SimulatedDisk::new(), options).unwrap();
    let peers = vec![NodeId(1), NodeId(2), NodeId(3)];
    target.handle(PageCommand::AddGroup { group: GROUP, peers }).unwrap();
    target.handle(PageCommand::StartCopy { group: GROUP, source: NodeId(1) }).unwrap();
    let mut byte_counts = [0; 2];
    while target.progress.copy.is_some() {
        target.run_tick().unwrap();
        for (to, message) in std::mem::take(&mut target.outbox) {
            if let Some(source) = sources.iter_mut().find(|source| source.node == to) {
                source.handle(PageCommand::Peer { from: target.node, message }).unwrap();
            }
        }
        for (source, byte_count) in sources.iter_mut().zip(&mut byte_counts) {
            source.run_tick().unwrap();
            *byte_count += source.deliver_messages(&mut target).unwrap() as u64;
        }
    }
    assert!(byte_counts.iter().all(|count| *count > 75 * PAGE_SIZE), "{byte_counts:?}");
    assert_eq!(target.verify_pages(&history), 0);
}
