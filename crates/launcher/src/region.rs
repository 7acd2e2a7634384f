//! Starts the processes of a local region, and kills, freezes and restarts them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use celldb_config::{Address, CellSettings, LocalLayout, PortReservation, RegionConfig};
use celldb_protocol::FormatVersion;
use celldb_protocol::map::Role;
use celldb_transport::MAX_VERSION_VARIABLE;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;

use crate::directory::RegionDirectory;
use crate::process::Spawner;
use crate::startup::StartupProgress;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
/// After this time, a region whose cells all serve counts as started even if a replica still lags.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REPORTED_CONDITIONS: usize = 5;

pub struct LaunchOptions {
    /// The `celldb` binary.
    pub executable: PathBuf,
    pub data_dir: PathBuf,
    /// Applies only if `data_dir` holds no region yet.
    pub layout: LocalLayout,
    /// The first of the region's consecutive ports. By default, a new region gets free ports, and
    /// an existing one keeps its own.
    pub base_port: Option<u16>,
    /// Whether the kernel kills the nodes if this process dies without stopping them.
    pub kills_orphans: bool,
    /// Variables that the nodes get besides those of this process.
    pub environment: Vec<(String, String)>,
    /// Makes the nodes act as an older release, until [`LocalRegion::restart_node`] upgrades them.
    pub format_version: Option<FormatVersion>,
}

impl LaunchOptions {
    pub fn new(executable: impl Into<PathBuf>, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            data_dir: data_dir.into(),
            layout: LocalLayout::default(),
            base_port: None,
            kills_orphans: true,
            environment: Vec::new(),
            format_version: None,
        }
    }
}

/// One entry of `nodes.json`.
#[derive(Clone, Debug, Serialize)]
pub struct LocalNode {
    pub name: String,
    pub role: Role,
    /// `None` for control and routers, which belong to the region.
    pub cell: Option<String>,
    pub zone: String,
    /// `None` after the node has exited.
    pub pid: Option<u32>,
    /// The client port of a gateway or router, and otherwise the node's only port.
    pub address: Address,
    pub data_dir: PathBuf,
    /// The command that starts the node.
    pub argv: Vec<String>,
}

/// A running region. Dropping it kills its processes, frozen ones too, and keeps its data.
pub struct LocalRegion {
    config: RegionConfig,
    nodes: Vec<LocalNode>,
    children: Mutex<BTreeMap<String, Child>>,
    /// Of the nodes that act as an older release.
    format_versions: Mutex<BTreeMap<String, FormatVersion>>,
    spawner: Spawner,
    directory: RegionDirectory,
    _ports: Option<PortReservation>,
}

impl LocalRegion {
    /// Starts or reopens the region in `options.data_dir`, and returns once it serves.
    pub async fn start(options: LaunchOptions) -> anyhow::Result<Self> {
        let region = Self::spawn(options, |_| Ok(()))?;
        region.wait_until_serving().await?;
        region.publish_files()?;
        Ok(region)
    }

    /// Starts the processes without waiting for them. `edit_config` may change the configuration.
    pub fn spawn(
        options: LaunchOptions,
        edit_config: impl FnOnce(&mut RegionConfig) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let directory = RegionDirectory::open(&options.data_dir)?;
        let (mut config, ports) = prepare_config(&options, &directory)?;
        edit_config(&mut config)?;
        config.validate()?;
        for (address, user) in config.list_addresses() {
            address
                .bind_socket()
                .with_context(|| format!("cannot start {user}: cannot listen on {address}"))?;
        }
        directory.write_config(&config, &directory.get_launch_config_path())?;
        let format_versions = (config.list_processes())
            .filter_map(|process| Some((process.name.to_owned(), options.format_version?)));
        let region = Self {
            format_versions: Mutex::new(format_versions.collect()),
            nodes: describe_nodes(&config, &options.executable, &directory),
            config,
            children: Mutex::default(),
            spawner: Spawner::start(options.kills_orphans, options.environment)?,
            directory,
            _ports: ports,
        };
        region.nodes.iter().try_for_each(|node| region.start_node(&node.name))?;
        Ok(region)
    }

    /// Waits until every node is up, every group has an owner, and every gateway has the map.
    pub async fn wait_until_serving(&self) -> anyhow::Result<()> {
        let start_time = Instant::now();
        let mut progress = StartupProgress::default();
        loop {
            let requires_health = start_time.elapsed() < CATCH_UP_TIMEOUT;
            let conditions = progress.poll_unmet_conditions(&self.config, requires_health).await?;
            if let Some((name, status)) = self.reap_exited_nodes().first() {
                let log = fs::read_to_string(self.get_log_path(name)).unwrap_or_default();
                bail!("{name} ended with {status}: {}", log.lines().last().unwrap_or_default());
            }
            if conditions.is_empty() {
                return Ok(());
            }
            ensure!(
                start_time.elapsed() < STARTUP_TIMEOUT,
                "the region does not serve after {STARTUP_TIMEOUT:?}: it lacks {}; its logs are in {}",
                conditions[..conditions.len().min(MAX_REPORTED_CONDITIONS)].join(", "),
                self.directory.path.display()
            );
            tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
        }
    }

    /// Writes `region.toml` and then `nodes.json`.
    pub fn publish_files(&self) -> anyhow::Result<()> {
        // An unchanged file is kept, with the comments that its user has added.
        if !RegionConfig::load(&self.get_config_path()).is_ok_and(|config| config == self.config) {
            self.directory.write_config(&self.config, &self.get_config_path())?;
        }
        self.directory.write_node_list(&self.list_nodes())
    }

    /// Changes the settings with which nodes start from now on, until the region is reopened.
    pub fn override_settings(&self, edit: impl Fn(&mut CellSettings)) -> anyhow::Result<()> {
        let mut config = self.config.clone();
        config.cells.iter_mut().for_each(|cell| edit(&mut cell.settings));
        self.directory.write_config(&config, &self.directory.get_launch_config_path())
    }

    pub fn get_config(&self) -> &RegionConfig {
        &self.config
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.get_config_path()
    }

    /// Returns the file that receives the output of the node `name`.
    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.directory.get_log_path(name)
    }

    pub fn list_nodes(&self) -> Vec<LocalNode> {
        let children = self.lock_children();
        let add_pid = |node: &LocalNode| LocalNode {
            pid: children.get(&node.name).map(Child::id),
            ..node.clone()
        };
        self.nodes.iter().map(add_pid).collect()
    }

    /// Starts the node `name`, which must have been killed or reaped. It does not wait for it.
    pub fn start_node(&self, name: &str) -> anyhow::Result<()> {
        let node = self.nodes.iter().find(|node| node.name == name);
        let node = node.with_context(|| format!("the region has no node named {name:?}"))?;
        let mut children = self.lock_children();
        ensure!(!children.contains_key(name), "{name} is already running");
        let variable = (self.lock_format_versions().get(name))
            .map(|version| (MAX_VERSION_VARIABLE, version.to_string()));
        let child = self.spawner.spawn_process(&node.argv, variable, &self.get_log_path(name));
        children.insert(
            name.to_owned(),
            child.with_context(|| format!("cannot run {}", node.argv[0]))?,
        );
        Ok(())
    }

    /// Sends SIGKILL to the node `name`, and waits until it has exited.
    pub fn kill_node(&self, name: &str) -> anyhow::Result<()> {
        self.signal_node(name, Signal::KILL)?;
        let child = self.lock_children().remove(name);
        child.map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    /// Sends SIGTERM to the node `name`, waits until it has exited, and starts it as a release whose
    /// newest format is `version`.
    pub async fn restart_node(&self, name: &str, version: FormatVersion) -> anyhow::Result<()> {
        self.signal_node(name, Signal::TERM)?;
        let is_running = || {
            self.lock_children()
                .get_mut(name)
                .is_some_and(|child| matches!(child.try_wait(), Ok(None)))
        };
        while is_running() {
            tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
        }
        self.lock_children().remove(name);
        self.lock_format_versions().insert(name.to_owned(), version);
        self.start_node(name)
    }

    /// Sends SIGSTOP to the node `name`. Its sockets stay open.
    pub fn freeze_node(&self, name: &str) -> anyhow::Result<()> {
        self.signal_node(name, Signal::STOP)
    }

    pub fn resume_node(&self, name: &str) -> anyhow::Result<()> {
        self.signal_node(name, Signal::CONT)
    }

    /// Returns the nodes that have exited since the last call, other than by `kill_node`.
    pub fn reap_exited_nodes(&self) -> Vec<(String, ExitStatus)> {
        let mut exits = Vec::new();
        self.lock_children().retain(|name, child| {
            let status = child.try_wait().ok().flatten();
            exits.extend(status.map(|status| (name.clone(), status)));
            status.is_none()
        });
        exits
    }

    fn signal_node(&self, name: &str, signal: Signal) -> anyhow::Result<()> {
        let children = self.lock_children();
        let child = children.get(name).with_context(|| format!("{name} is not running"))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    fn lock_format_versions(&self) -> MutexGuard<'_, BTreeMap<String, FormatVersion>> {
        self.format_versions.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_children(&self) -> MutexGuard<'_, BTreeMap<String, Child>> {
        self.children.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for LocalRegion {
    /// Nodes need no shutdown procedure: whatever they have acknowledged is already durable.
    fn drop(&mut self) {
        let mut children = self.lock_children();
        children.values_mut().for_each(|child| drop(child.kill()));
        children.values_mut().for_each(|child| drop(child.wait()));
    }
}

fn prepare_config(
    options: &LaunchOptions,
    directory: &RegionDirectory,
) -> anyhow::Result<(RegionConfig, Option<PortReservation>)> {
    let existing_config = directory.load_config()?;
    let ports = (existing_config.is_none() && options.base_port.is_none())
        .then(|| PortReservation::reserve(options.layout.get_port_count()))
        .transpose()?;
    let mut config =
        existing_config.unwrap_or_else(|| options.layout.build_config(&directory.path, 1));
    if let Some(base_port) =
        options.base_port.or(ports.as_ref().map(PortReservation::get_base_port))
    {
        move_ports(&mut config, base_port)?;
    }
    Ok((config, ports))
}

/// Shifts all ports by the same distance, so that the lowest becomes `base_port`.
fn move_ports(config: &mut RegionConfig, base_port: u16) -> anyhow::Result<()> {
    let lowest_port = config.list_addresses_mut().map(|address| address.port).min().unwrap_or(0);
    for address in config.list_addresses_mut() {
        let port = base_port.checked_add(address.port - lowest_port);
        address.port =
            port.with_context(|| format!("base port {base_port} leaves too few ports"))?;
    }
    Ok(())
}

fn describe_nodes(
    config: &RegionConfig,
    executable: &Path,
    directory: &RegionDirectory,
) -> Vec<LocalNode> {
    let config_path = directory.get_launch_config_path();
    let build_argv = |name: &str| {
        let (executable, config_path) =
            (executable.to_string_lossy(), config_path.to_string_lossy());
        [&executable, "node", "--config", &config_path, "--name", name].map(str::to_owned).into()
    };
    let describe = |process: celldb_config::Process| LocalNode {
        name: process.name.to_owned(),
        role: process.role,
        cell: process.cell.map(str::to_owned),
        zone: process.zone.to_owned(),
        pid: None,
        address: process.client_address.unwrap_or(process.address).clone(),
        data_dir: process.data_dir.to_owned(),
        argv: build_argv(process.name),
    };
    config.list_processes().map(describe).collect()
}
