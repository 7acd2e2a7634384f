//! Why this process cannot do its job (I12). `/health`, `celldb status` and the metric
//! `celldb_node_problem` all report this one table.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

static PROBLEMS: Mutex<BTreeMap<&'static str, String>> = Mutex::new(BTreeMap::new());

/// Records the problem named `kind`, or its end if `description` is `None`.
pub fn set_problem(kind: &'static str, description: Option<String>) {
    let is_present = description.is_some();
    let previous_description = match description {
        Some(description) => lock_problems().insert(kind, description),
        None => lock_problems().remove(kind),
    };
    if previous_description.is_some() != is_present {
        tracing::info!(kind, is_present, "the health of this node changed");
        metrics::gauge!("celldb_node_problem", "kind" => kind).set(f64::from(is_present));
    }
}

pub(crate) fn list_problems() -> Vec<String> {
    let stall = crate::monitoring::is_stalled().then(|| "the event loop is stalled".to_owned());
    stall.into_iter().chain(lock_problems().values().cloned()).collect()
}

fn lock_problems() -> MutexGuard<'static, BTreeMap<&'static str, String>> {
    PROBLEMS.lock().unwrap_or_else(PoisonError::into_inner)
}
