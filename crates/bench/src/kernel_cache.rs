//! Keeps files out of the kernel's page cache, so that a large machine can model cold data.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use walkdir::WalkDir;

/// At 100,000 reads of 4 KiB per second, 20 MB enter the cache in this time.
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);
/// The number of cachestat(2) on x86-64 and on AArch64. It exists from Linux 6.5 on.
const SYS_CACHESTAT: libc::c_long = 451;

/// Eviction needs no privilege. It also starts the write-back of dirty pages, which it cannot drop.
pub struct CacheEvictor {
    stop_signal: mpsc::Sender<()>,
    thread: JoinHandle<Option<u64>>,
}

impl CacheEvictor {
    /// Returns after the first eviction of the files below `directories`.
    pub fn start(directories: Vec<PathBuf>) -> Self {
        evict_files(&directories);
        let (stop_signal, receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let mut peak_bytes = None;
            while receiver.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                peak_bytes = peak_bytes.max(evict_files(&directories));
            }
            peak_bytes
        });
        Self { stop_signal, thread }
    }

    /// Returns the most bytes that one eviction found cached, if the kernel can tell.
    pub fn stop(self) -> Option<u64> {
        drop(self.stop_signal);
        self.thread.join().ok()?
    }
}

/// Returns the bytes that were cached. Files may disappear meanwhile, so errors are skipped.
fn evict_files(directories: &[PathBuf]) -> Option<u64> {
    let entries = directories.iter().flat_map(WalkDir::new).flatten();
    let files = entries
        .filter(|entry| entry.file_type().is_file())
        .flat_map(|entry| File::open(entry.path()));
    let evict_file = |file: File| {
        let cached_bytes = count_cached_bytes(&file);
        if cached_bytes != Some(0) {
            fadvise(&file, 0, None, Advice::DontNeed).ok();
        }
        cached_bytes
    };
    files.filter_map(evict_file).reduce(|sum, bytes| sum + bytes)
}

fn count_cached_bytes(file: &File) -> Option<u64> {
    let (whole_file, mut page_counts) = ([0_u64; 2], [0_u64; 5]);
    // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
    let result =
        unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &whole_file, &mut page_counts, 0) };
    (result == 0).then(|| page_counts[0] * rustix::param::page_size() as u64)
}
