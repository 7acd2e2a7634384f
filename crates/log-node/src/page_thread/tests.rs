//! The page thread on real files.

use std::io;
use std::sync::{Arc, RwLock, mpsc as std_mpsc};
use std::time::{Duration, Instant};

use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::stamp_page;
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{BootId, DatabaseId, GroupId, Lsn, NodeId, Page, Record, RecordKind};
use celldb_storage::{
    Disk, DiskFile, FileDisk, PageCommand, PageEvent, PageJob, PageOptions, PageService,
};
use futures_util::FutureExt;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;

use super::notifier::Notifier;
use super::pool::ThreadPool;
use super::ring::Ring;
use super::runner::Runner;
use super::{PageThread, STALL_TIMEOUT};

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

/// Its directory syncs wait while `gate` is locked for writing.
struct GatedDisk {
    disk: FileDisk,
    gate: Arc<RwLock<()>>,
}

impl Disk for GatedDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.create_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        drop(self.gate.read());
        self.disk.sync_directory()
    }
}

/// Submits ticks until `thread` is stalled or not, as `expected`.
fn wait_for_stall_state(thread: &mut PageThread, expected: bool) {
    let start_time = Instant::now();
    while thread.is_stalled(Instant::now()) != expected {
        assert!(start_time.elapsed() < TIMEOUT, "is_stalled is not {expected}");
        thread.submit_commands(Vec::new(), true);
        std::thread::sleep(Duration::from_millis(10));
        while let Some(events) = thread.receive_events().now_or_never() {
            events.unwrap();
        }
    }
}

#[test]
fn reports_stall_while_disk_hangs() {
    let (directory, gate) = (tempfile::tempdir().unwrap(), Arc::new(RwLock::new(())));
    let guard = gate.write().unwrap();
    let disk = GatedDisk { disk: FileDisk::open(directory.path()).unwrap(), gate: gate.clone() };
    let options = PageOptions::from_limits(1 << 20, 1 << 30);
    let start_time = Instant::now();
    let mut thread = PageThread::start(Arc::new(disk), options).unwrap();
    thread.submit_commands(vec![PageCommand::AddGroup { group: GROUP, peers: Vec::new() }], true);
    wait_for_stall_state(&mut thread, true);
    assert!(start_time.elapsed() >= STALL_TIMEOUT);
    drop(guard);
    wait_for_stall_state(&mut thread, false);
}

#[test]
fn reports_oldest_job_while_later_ones_finish() {
    let mut pool = ThreadPool::new(Notifier::new().unwrap());
    let ((release_sender, release), (done_sender, done)) =
        (std_mpsc::channel(), std_mpsc::channel());
    pool.submit_job(PageJob::Blocking(Box::new(move || release.recv().unwrap()))).unwrap();
    let first_time = pool.find_oldest_job_time().unwrap();
    pool.submit_job(PageJob::Blocking(Box::new(move || done_sender.send(()).unwrap()))).unwrap();
    done.recv().unwrap();
    assert_eq!(pool.find_oldest_job_time(), Some(first_time));
    release_sender.send(()).unwrap();
    while pool.find_oldest_job_time().is_some() {
        assert!(first_time.elapsed() < TIMEOUT, "a finished job is still listed");
        std::thread::yield_now();
    }
}
