//! Delays the end of a process that crashes in a request, until the watchdog has reported it.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use celldb_engine::find_job_database;
use celldb_protocol::DatabaseId;
use celldb_session::find_running_request;

/// A panic, a failed allocation and a failed assertion in C all end in `SIGABRT`.
const SIGNALS: [c_int; 5] =
    [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];
/// The watchdog may need a lock that the crashed thread holds, so the wait for it is bounded.
const MAX_WAIT_COUNT: u32 = 1000;
const WAIT_INTERVAL: Duration = Duration::from_millis(10);

static PREVIOUS_ACTIONS: [OnceLock<libc::sigaction>; SIGNALS.len()] =
    [const { OnceLock::new() }; SIGNALS.len()];
/// The identifier of the cell map until a request crashes.
static CRASHED_DATABASE: AtomicU64 = AtomicU64::new(DatabaseId::MAP.0);
static IS_REPORTED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_EVENT_LOOP: Cell<bool> = const { Cell::new(false) };
}

/// Must be called on the thread of the event loop.
pub(super) fn install_handlers() -> io::Result<()> {
    IS_EVENT_LOOP.set(true);
    for (signal, previous_action) in SIGNALS.into_iter().zip(&PREVIOUS_ACTIONS) {
        // SAFETY: `sigaction` is plain data, for which zeros mean no handler, flag or mask.
        let [mut action, mut previous]: [libc::sigaction; 2] = unsafe { mem::zeroed() };
        action.sa_sigaction = handle_signal as *const () as usize;
        // After a stack overflow, only the alternate stack that the Rust runtime sets up is usable.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESETHAND;
        // SAFETY: both pointers are valid, and the handler is async-signal-safe.
        if unsafe { libc::sigaction(signal, &action, &mut previous) } != 0 {
            return Err(io::Error::last_os_error());
        }
        previous_action.get_or_init(|| previous);
    }
    Ok(())
}

/// Makes the watchdog report the running request, and returns whether this thread has one. The
/// thread must then end the process. This function is async-signal-safe.
pub fn start_crash_report() -> bool {
    let request = find_running_request().filter(|_| IS_EVENT_LOOP.get());
    let database = request.map(|request| request.database).or_else(find_job_database);
    database.inspect(|database| CRASHED_DATABASE.store(database.0, Ordering::Release)).is_some()
}

/// Returns the database in whose request the event loop or a worker has crashed.
pub(super) fn find_crashed_database() -> Option<DatabaseId> {
    Some(DatabaseId(CRASHED_DATABASE.load(Ordering::Acquire))).filter(|id| *id != DatabaseId::MAP)
}

pub(super) fn release_crashed_thread() {
    IS_REPORTED.store(true, Ordering::Release);
}

/// Uses only atomics, `getpid`, `nanosleep`, `sigaction` and `raise`.
extern "C" fn handle_signal(signal: c_int, info: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, which has a sender unless `si_code` is positive.
    let (is_fault, is_own) =
        unsafe { ((*info).si_code > 0, (*info).si_code > 0 || (*info).si_pid() == libc::getpid()) };
    if is_own && start_crash_report() {
        for _ in (0..MAX_WAIT_COUNT).take_while(|_| !IS_REPORTED.load(Ordering::Acquire)) {
            thread::sleep(WAIT_INTERVAL);
        }
    }
    let index = SIGNALS.iter().position(|candidate| *candidate == signal);
    if let Some(previous) = index.and_then(|index| PREVIOUS_ACTIONS[index].get()) {
        // SAFETY: `previous` is an action that the kernel returned for this signal.
        unsafe { libc::sigaction(signal, previous, ptr::null_mut()) };
    }
    // A faulting instruction runs again after the return, and so raises the signal by itself.
    if !is_fault {
        // SAFETY: `raise` has no preconditions.
        unsafe { libc::raise(signal) };
    }
}
