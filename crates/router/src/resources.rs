//! Divides the process's file descriptors and CPUs between the cells.

use std::io;

use celldb_config::RouterConfig;
use rustix::process::{Resource, getrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const MAX_PENDING_CLIENT_COUNT: usize = 1024;

/// Limits whose sum fits the descriptors, so that no cell can use up those of another.
pub(crate) struct ConnectionLimits {
    /// Clients of the shared port that have not named their database yet. As many again may wait
    /// for a refusal.
    pub pending_count: usize,
    /// Relayed connections of each cell.
    pub relayed_count: usize,
    /// Further connections of each cell and port, which may only cancel a statement.
    pub cancellation_count: usize,
    /// CancelRequests of each cell that wait on the shared port for one of those connections.
    pub waiting_cancellation_count: usize,
}

impl ConnectionLimits {
    pub fn from_process_limit(cell_count: usize) -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
        Self::new(limit as usize, cell_count)
    }

    /// A relayed connection needs two descriptors. Half of the reserve is for listeners, event
    /// loops, probes, cancellations and the node port.
    fn new(descriptor_count: usize, cell_count: usize) -> Self {
        let pending_count = MAX_PENDING_CLIENT_COUNT.min(descriptor_count / 8);
        Self {
            pending_count,
            relayed_count: (descriptor_count - 4 * pending_count) / 2 / cell_count,
            cancellation_count: (pending_count / 8 / cell_count).max(1),
            waiting_cancellation_count: (pending_count / 2 / cell_count).max(1),
        }
    }
}

/// Runs `spawn`, whose new threads inherit `cpus`. An empty list leaves them the present CPUs.
pub(crate) fn spawn_on_cpus<T>(cpus: &[usize], spawn: impl FnOnce() -> T) -> io::Result<T> {
    if cpus.is_empty() {
        return Ok(spawn());
    }
    let (own_cpus, mut set) = (sched_getaffinity(None)?, CpuSet::new());
    cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
    sched_setaffinity(None, &set)?;
    let result = spawn();
    sched_setaffinity(None, &own_cpus)?;
    Ok(result)
}

/// Takes the calling thread, and those that it starts, off the CPUs that belong to a cell.
pub(crate) fn leave_cell_cpus(router: &RouterConfig) -> io::Result<()> {
    let mut set = sched_getaffinity(None)?;
    let cell_cpus = router.cell_cpus.values().flatten();
    cell_cpus.filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.unset(cpu));
    Ok(sched_setaffinity(None, &set)?)
}
