//! The page thread on real files.

use std::sync::{Arc, mpsc as std_mpsc};
use std::time::{Duration, Instant};

use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::stamp_page;
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{BootId, DatabaseId, GroupId, Lsn, NodeId, Page, Record, RecordKind};
use celldb_storage::{FileDisk, PageCommand, PageEvent, PageOptions, PageService};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;

use super::notifier::Notifier;
use super::ring::Ring;
use super::runner::Runner;

const GROUP: GroupId = GroupId(1);
const DATABASE: DatabaseId = DatabaseId(1);
/// More than are read at once.
const PAGE_COUNT: u32 = 300;
const TIMEOUT: Duration = Duration::from_secs(120);

fn create_page(page_number: u32) -> Page {
    let mut page = SmallRng::seed_from_u64(page_number.into()).random();
    stamp_page(&mut page, DATABASE, page_number, Lsn(1));
    page
}

fn create_fetch(page_number: u32) -> PageCommand {
    let token = (NodeId(1), FetchId { boot: BootId(1), sequence: page_number.into() });
    PageCommand::Fetch {
        token,
        group: GROUP,
        database: DATABASE,
        pages: vec![page_number],
        min_lsn: Lsn(1),
    }
}

fn write_and_fetch_pages(open_ring: fn(&Notifier) -> Option<Ring>) {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let (command_sender, command_batches) = std_mpsc::channel();
    let (event_sender, mut event_batches) = mpsc::unbounded_channel();
    let notifier = Notifier::new().unwrap();
    let thread_notifier = notifier.clone();
    let thread = std::thread::spawn(move || {
        let options = PageOptions {
            request_timeout_ticks: 1 << 40,
            ..PageOptions::from_limits(1 << 20, 1 << 30)
        };
        Runner::new(PageService::open(disk, options)?, open_ring(&thread_notifier), thread_notifier)
            .run_commands(&command_batches, &event_sender)
    });
    let mut encoder = CommitEncoder::new(DATABASE, PAGE_COUNT);
    (0..PAGE_COUNT).for_each(|number| encoder.add_page(number, None, &create_page(number)));
    let records = vec![Record::new(GROUP, Lsn(1), RecordKind::Final, encoder.finish())];
    let mut commands = vec![
        PageCommand::AddGroup { group: GROUP, peers: Vec::new() },
        PageCommand::Apply { group: GROUP, records },
    ];
    let (mut fetches, mut reply_count) = ((0..PAGE_COUNT).map(create_fetch), 0);
    let start_time = Instant::now();
    while reply_count < PAGE_COUNT {
        assert!(start_time.elapsed() < TIMEOUT, "reply_count={reply_count}");
        commands.push(PageCommand::Tick);
        command_sender.send(std::mem::take(&mut commands)).unwrap();
        notifier.notify();
        for event in event_batches.blocking_recv().unwrap().unwrap().events {
            match event {
                PageEvent::Progress { progress, .. } if progress.checkpoint_lsn == Lsn(1) => {
                    commands.extend(&mut fetches)
                }
                PageEvent::Fetched { token, pages } => {
                    let expected = create_page(token.1.sequence as u32);
                    assert!(pages.unwrap().pages[0].as_deref() == Some(&expected));
                    reply_count += 1;
                }
                _ => {}
            }
        }
    }
    drop(command_sender);
    notifier.notify();
    thread.join().unwrap().unwrap();
}

#[test]
fn serves_stored_pages_through_io_uring_if_available() {
    write_and_fetch_pages(|notifier| Ring::open(notifier).ok());
}

#[test]
fn serves_stored_pages_through_thread_pool() {
    write_and_fetch_pages(|_| None);
}
