//! Stops single threads of a node with ptrace, while its other threads and its sockets stay alive.

use std::fs;
use std::process::Command;

use anyhow::{Context, ensure};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

/// A stopped thread of a child process. It continues when this is dropped, which must happen
/// before the process is killed, and on the thread that stopped it.
pub struct StoppedThread(Pid);

impl StoppedThread {
    /// Stops the thread `thread_id`. The id of a process is also that of its main thread.
    pub fn stop(thread_id: u32) -> anyhow::Result<Self> {
        let id = Pid::from_raw(thread_id.try_into()?);
        ptrace::seize(id, ptrace::Options::empty()).context("cannot attach with ptrace")?;
        let thread = Self(id);
        ptrace::interrupt(id)?;
        // Consumes the stop notification, which the launcher would mistake for an exit.
        waitpid(id, Some(WaitPidFlag::__WALL))?;
        Ok(thread)
    }

    /// Stops the threads of process `pid` that are named `name`.
    pub fn stop_by_name(pid: u32, name: &str) -> anyhow::Result<Vec<Self>> {
        let mut threads = Vec::new();
        for entry in fs::read_dir(format!("/proc/{pid}/task"))? {
            let entry = entry?;
            if fs::read_to_string(entry.path().join("comm"))?.trim_end() == name {
                threads.push(Self::stop(entry.file_name().to_string_lossy().parse()?)?);
            }
        }
        ensure!(!threads.is_empty(), "process {pid} has no thread named {name:?}");
        Ok(threads)
    }

    /// Checks that this machine permits ptrace on a child process.
    pub fn check_support() -> anyhow::Result<()> {
        let mut child = Command::new("sleep").arg("60").spawn()?;
        let result = Self::stop(child.id()).map(drop);
        child.kill()?;
        child.wait()?;
        result
    }
}

impl Drop for StoppedThread {
    fn drop(&mut self) {
        // This fails only if the thread no longer exists.
        let _ = ptrace::detach(self.0, None);
    }
}
