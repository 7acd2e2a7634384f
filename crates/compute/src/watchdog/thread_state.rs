//! What procfs shows of the threads of this process.

use std::ffi::c_long;
use std::fs;
use std::path::Path;

/// The system calls in which a thread waits for another thread, a socket or a timer.
const WAIT_SYSCALLS: &[c_long] = &[
    libc::SYS_futex,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_epoll_wait,
    libc::SYS_epoll_pwait,
    libc::SYS_clock_nanosleep,
    // Continues a futex wait or a sleep with a timeout after `SIGCONT`.
    libc::SYS_restart_syscall,
];
const FUTEX_TIMEOUT_ARGUMENT_INDEX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ThreadState {
    /// Waits on a futex without a timeout, so that only another thread can wake it.
    UntimedWait,
    /// Waits for a socket or a timer.
    EventWait,
    /// Runs, is stopped, waits for a core, a page, a disk or a pipe, or cannot be inspected.
    Other,
}

/// Returns the state letter in the start of a thread's `stat` file.
pub(super) fn parse_state_letter(stat: &[u8]) -> Option<u8> {
    // The state follows the thread's identifier and its name, which is in parentheses.
    stat.rsplit(|&byte| byte == b')').next()?.strip_prefix(b" ")?.first().copied()
}

/// `directory` is that of a thread in procfs.
pub(super) fn read_thread_state(directory: &Path) -> ThreadState {
    let stat = fs::read(directory.join("stat")).unwrap_or_default();
    if parse_state_letter(&stat) != Some(b'S') {
        return ThreadState::Other;
    }
    let syscall = fs::read_to_string(directory.join("syscall")).unwrap_or_default();
    let mut fields = syscall.split(' ');
    match fields.next().and_then(|number| number.parse().ok()) {
        Some(libc::SYS_futex) if fields.nth(FUTEX_TIMEOUT_ARGUMENT_INDEX) == Some("0x0") => {
            ThreadState::UntimedWait
        }
        Some(number) if WAIT_SYSCALLS.contains(&number) => ThreadState::EventWait,
        _ => ThreadState::Other,
    }
}

/// Returns whether every thread of this process but the calling one is in a wait.
pub(super) fn are_other_threads_waiting() -> bool {
    let (Ok(own_path), Ok(mut entries)) =
        (fs::read_link("/proc/thread-self"), fs::read_dir("/proc/self/task"))
    else {
        return false;
    };
    entries.all(|entry| {
        entry.is_ok_and(|entry| {
            own_path.ends_with(entry.file_name())
                || read_thread_state(&entry.path()) != ThreadState::Other
        })
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::mpsc;
    use std::time::Duration;
    use std::{io, thread};

    use super::*;

    /// Returns the state of a thread that `block` has put to sleep in the system call `number`.
    fn read_blocked_state(number: c_long, block: impl FnOnce() + Send + 'static) -> ThreadState {
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            sender.send(fs::canonicalize("/proc/thread-self").unwrap()).unwrap();
            block();
        });
        let directory = receiver.recv().unwrap();
        let read_syscall = || fs::read_to_string(directory.join("syscall")).unwrap();
        let read_run_counters = || fs::read_to_string(directory.join("schedstat")).ok();
        loop {
            let previous = (read_syscall(), read_run_counters());
            thread::sleep(Duration::from_millis(50));
            let state = read_thread_state(&directory);
            if previous.0.starts_with(&format!("{number} "))
                && previous == (read_syscall(), read_run_counters())
            {
                return state;
            }
        }
    }

    #[test]
    fn distinguishes_untimed_wait_from_timer_and_full_pipe() {
        let (_untimed_sender, receiver) = mpsc::channel::<()>();
        let state = read_blocked_state(libc::SYS_futex, move || _ = receiver.recv());
        assert_eq!(state, ThreadState::UntimedWait);

        let (_timed_sender, receiver) = mpsc::channel::<()>();
        let timeout = Duration::from_secs(3600);
        let state = read_blocked_state(libc::SYS_futex, move || _ = receiver.recv_timeout(timeout));
        assert_eq!(state, ThreadState::EventWait);

        let (mut reader, mut writer) = io::pipe().unwrap();
        let fill_pipe = move || writer.write_all(&vec![0; 8 << 20]).unwrap();
        assert_eq!(read_blocked_state(libc::SYS_write, fill_pipe), ThreadState::Other);
        assert!(!are_other_threads_waiting());
        reader.read_to_end(&mut Vec::new()).unwrap();

        let own_state = read_thread_state(Path::new("/proc/thread-self"));
        assert_eq!(own_state, ThreadState::Other);
    }
}
