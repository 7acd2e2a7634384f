//! Switches and a trace for design experiments. `scripts/run_experiments.py` uses them.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

/// `CELLDB_EXPERIMENT` lists the enabled variants by name.
#[derive(Clone, Copy, Debug)]
pub enum Variant {
    Leases,
    CopyDeltas,
    Doublewrite,
    WarmSuccessors,
    SerialPrepare,
    EagerOpen,
    DeferredApply,
    SinglePageFetch,
    SharedConnection,
    LateConnect,
    NoCheckpoint,
}

const VARIANTS: [Variant; 11] = {
    use Variant::*;
    [
        Leases,
        CopyDeltas,
        Doublewrite,
        WarmSuccessors,
        SerialPrepare,
        EagerOpen,
        DeferredApply,
        SinglePageFetch,
        SharedConnection,
        LateConnect,
        NoCheckpoint,
    ]
};

static ENABLED: LazyLock<[bool; VARIANTS.len()]> = LazyLock::new(|| {
    let names = std::env::var("CELLDB_EXPERIMENT").unwrap_or_default();
    VARIANTS.map(|variant| names.split(',').any(|name| name == format!("{variant:?}")))
});
static TRACE_DIRECTORY: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::env::var_os("CELLDB_TRACE").map(PathBuf::from));
static TRACE_FILE: LazyLock<Option<File>> = LazyLock::new(|| {
    let path = TRACE_DIRECTORY.as_ref()?.join(format!("{}.trace", std::process::id()));
    File::options().append(true).create(true).open(path).ok()
});
static HAS_LOAD_STARTED: AtomicBool = AtomicBool::new(false);

impl Variant {
    pub fn is_enabled(self) -> bool {
        ENABLED[self as usize]
    }

    /// For the variants that would slow the set-up of a run down.
    pub fn is_enabled_under_load(self) -> bool {
        self.is_enabled() && HAS_LOAD_STARTED.load(Ordering::Relaxed)
    }
}

pub fn announce_load() {
    trace_event(format_args!("load"));
    if let Some(directory) = &*TRACE_DIRECTORY {
        File::create(directory.join("load")).ok();
    }
}

pub fn poll_load() {
    let has_started = TRACE_DIRECTORY.as_ref().is_some_and(|path| path.join("load").exists());
    HAS_LOAD_STARTED.store(has_started, Ordering::Relaxed);
}

/// Appends the wall time and `event` to this process's trace.
pub fn trace_event(event: std::fmt::Arguments) {
    if let Some(mut file) = TRACE_FILE.as_ref() {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        file.write_all(format!("{time:.6} {event}\n").as_bytes()).ok();
    }
}
