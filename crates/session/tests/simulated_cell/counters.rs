//! Reads the metrics of a simulation, to show which paths it has reached.

use std::cell::RefCell;
use std::collections::BTreeMap;

use metrics_util::debugging::{DebugValue, DebuggingRecorder};

pub const ANSWERED_LOOKUPS: &str = "celldb_compute_reader_answers_total";
pub const DECLINED_LOOKUPS: &str = "celldb_compute_reader_declines_total";

#[derive(Default)]
pub struct Counters {
    recorder: DebuggingRecorder,
    /// A snapshot of the recorder resets its counters.
    totals: RefCell<BTreeMap<String, u64>>,
}

impl Counters {
    pub fn record<T>(&self, function: impl FnOnce() -> T) -> T {
        metrics::with_local_recorder(&self.recorder, function)
    }

    pub fn get_count(&self, name: &str) -> u64 {
        let mut totals = self.totals.borrow_mut();
        for (key, _, _, value) in self.recorder.snapshotter().snapshot().into_vec() {
            if let DebugValue::Counter(count) = value {
                *totals.entry(key.key().name().to_owned()).or_default() += count;
            }
        }
        totals.get(name).copied().unwrap_or(0)
    }

    pub fn assert_reached(&self, names: &[&str]) {
        for name in names {
            println!("{name}: {}", self.get_count(name));
            assert!(self.get_count(name) > 0, "no seed has reached {name}");
        }
    }
}
