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

/// Returns whether no problem is recorded.
pub fn is_healthy() -> bool {
    lock_problems().is_empty()
}

pub(crate) fn list_problems() -> BTreeMap<String, String> {
    let mut problems = lock_problems().clone();
    if crate::monitoring::is_stalled() {
        problems.insert("event_loop_stalled", "the event loop is stalled".to_owned());
    }
    problems.into_iter().map(|(kind, description)| (kind.to_owned(), description)).collect()
}

fn lock_problems() -> MutexGuard<'static, BTreeMap<&'static str, String>> {
    PROBLEMS.lock().unwrap_or_else(PoisonError::into_inner)
}
