//! CPU time of server processes, read from `/proc`.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;

/// A process tree whose CPU time is counted under `label`.
#[derive(Clone, Debug, PartialEq)]
pub struct ServerProcess {
    pub label: String,
    pub pid: u32,
}

impl FromStr for ServerProcess {
    type Err = anyhow::Error;

    /// Parses `PID` or `LABEL=PID`.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (label, pid) = text.split_once('=').unwrap_or(("server", text));
        let pid = pid.parse().with_context(|| format!("{pid:?} is not a process id"))?;
        anyhow::ensure!(read_usage(pid).is_some(), "process {pid} does not exist");
        Ok(Self { label: label.to_owned(), pid })
    }
}

/// Accumulates the CPU time of process trees across samples. A process that exits keeps the time
/// that it had at the previous sample.
#[derive(Default)]
pub struct CpuMeter {
    previous_ticks: HashMap<u32, u64>,
}

impl CpuMeter {
    /// Returns the CPU time per label that `servers` have used since the previous call.
    pub fn take_sample(&mut self, servers: &[ServerProcess]) -> BTreeMap<String, Duration> {
        let mut times = BTreeMap::new();
        if servers.is_empty() {
            return times;
        }
        let processes = read_processes();
        for server in servers {
            let ticks = sum_tree_ticks(&processes, server.pid);
            let previous = self.previous_ticks.entry(server.pid).or_default();
            *times.entry(server.label.clone()).or_default() +=
                convert_ticks(ticks.saturating_sub(*previous));
            *previous = ticks.max(*previous);
        }
        times
    }
}

/// Returns the CPU time of this process, without its children.
pub fn get_own_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

struct ProcessUsage {
    parent_pid: u32,
    /// User and system time, including that of children that were waited for.
    ticks: u64,
}

fn convert_ticks(ticks: u64) -> Duration {
    Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

fn read_processes() -> HashMap<u32, ProcessUsage> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter_map(|pid| Some((pid, read_usage(pid)?))).collect()
}

fn read_usage(pid: u32) -> Option<ProcessUsage> {
    parse_usage(&fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)
}

/// Parses `ppid` and `utime` to `cstime`, fields 4 and 14 to 17 of proc_pid_stat(5).
fn parse_usage(stat: &str) -> Option<ProcessUsage> {
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    let parent_pid = fields.nth(1)?.parse().ok()?;
    let ticks = fields.skip(9).take(4).map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ProcessUsage { parent_pid, ticks })
}

fn sum_tree_ticks(processes: &HashMap<u32, ProcessUsage>, root_pid: u32) -> u64 {
    let is_in_tree = |pid| {
        std::iter::successors(Some(pid), |pid| Some(processes.get(pid)?.parent_pid))
            .take(processes.len())
            .any(|ancestor| ancestor == root_pid)
    };
    processes.iter().filter(|(pid, _)| is_in_tree(**pid)).map(|(_, usage)| usage.ticks).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_stat_with_parenthesis_in_command_name() {
        let usage = parse_usage("7 (a) b) S 5 7 7 0 -1 4 9 9 0 0 1000 200 30 4 20 0 1").unwrap();
        assert_eq!((usage.parent_pid, usage.ticks), (5, 1234));
    }

    #[test]
    fn sums_descendants_only() {
        let processes = [(1, 0, 1), (2, 1, 20), (3, 2, 300), (4, 3, 4000), (5, 1, 50000)]
            .map(|(pid, parent_pid, ticks)| (pid, ProcessUsage { parent_pid, ticks }));
        assert_eq!(sum_tree_ticks(&processes.into(), 2), 4320);
    }
}
