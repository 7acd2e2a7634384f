//! Child processes that do not outlive their launcher.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::{io, thread};

use rustix::process::{Signal, set_parent_process_death_signal};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Starts processes from one long-lived thread, because Linux sends the parent-death signal when
/// the *thread* that forked a process exits.
pub(crate) struct Spawner {
    requests: mpsc::Sender<SpawnRequest>,
    kills_orphans: bool,
    environment: Vec<(String, String)>,
}

impl Spawner {
    pub fn start(kills_orphans: bool, environment: Vec<(String, String)>) -> io::Result<Self> {
        let (requests, receiver) = mpsc::channel::<SpawnRequest>();
        thread::Builder::new().name("spawner".to_owned()).spawn(move || {
            receiver.into_iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())));
        })?;
        Ok(Self { requests, kills_orphans, environment })
    }

    /// Runs `argv` with one more `variable`, and appends its output to the file at `log_path`.
    pub fn spawn_process(
        &self,
        argv: &[String],
        variable: Option<(&str, String)>,
        log_path: &Path,
    ) -> io::Result<Child> {
        let log = File::options().create(true).append(true).open(log_path)?;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.envs(self.environment.iter().cloned()).envs(variable);
        if self.kills_orphans {
            let set_signal = || Ok(set_parent_process_death_signal(Some(Signal::KILL))?);
            // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
            unsafe { command.pre_exec(set_signal) };
        }
        let (reply, result) = mpsc::channel();
        drop(self.requests.send((command, reply)));
        result.recv().map_err(io::Error::other)?
    }
}
