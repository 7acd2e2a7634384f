//! A temporary cell with databases, and the operations from which faults are composed.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use celldb_config::{ArchiveLocation, write_private_file};
use celldb_control::status::RegionStatus;
use celldb_launcher::{LaunchOptions, LocalLayout, LocalNode, LocalRegion};
use celldb_protocol::FormatVersion;
use celldb_protocol::map::Role;
use tempfile::TempDir;

use super::thread::StoppedThread;
use super::{PacketFilter, disk};
use crate::postgres::DatabaseUrl;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(90);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(200);
const REUSED_DIRECTORY_NAME: &str = "celldb-demo";
const URL_FILE_NAME: &str = "urls.txt";

pub struct CellOptions {
    /// The `celldb` binary.
    pub executable: PathBuf,
    /// Where the cell's temporary directory is created.
    pub parent_directory: PathBuf,
    pub layout: LocalLayout,
    pub database_count: usize,
    /// Needed for network faults.
    pub packet_filter: Option<PacketFilter>,
    /// Whether the cell has a fixed directory instead, which outlives it and is opened again.
    pub is_reused: bool,
    pub features: CellFeatures,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CellFeatures {
    pub has_tls: bool,
    pub has_archive: bool,
    pub versions: NodeVersions,
}

/// The newest format version of each node.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum NodeVersions {
    #[default]
    Newest,
    Oldest,
    /// As in the middle of an upgrade.
    Mixed,
}

/// One cell whose control process has been killed, so that nothing can depend on it.
///
/// Dropping it kills the nodes and deletes their data.
pub struct LocalCell {
    /// Declared before `region`, so that the threads continue before their processes are killed.
    stopped_threads: RefCell<Vec<StoppedThread>>,
    pub region: LocalRegion,
    pub urls: Vec<DatabaseUrl>,
    packet_filter: Option<PacketFilter>,
    pub path: PathBuf,
    temporary_directory: Option<TempDir>,
}

impl LocalCell {
    pub async fn start(options: CellOptions) -> anyhow::Result<Self> {
        let CellOptions {
            executable,
            parent_directory,
            mut layout,
            database_count,
            packet_filter,
            is_reused,
            features,
        } = options;
        let temporary_directory = (!is_reused)
            .then(|| TempDir::with_prefix_in("celldb-", &parent_directory))
            .transpose()
            .with_context(|| {
                format!("cannot create a directory in {}", parent_directory.display())
            })?;
        let path = temporary_directory
            .as_ref()
            .map_or(parent_directory.join(REUSED_DIRECTORY_NAME), |directory| {
                directory.path().to_owned()
            });
        layout.has_distinct_addresses |= packet_filter.is_some() || is_reused;
        let (settings, node_count) =
            (layout.settings.clone(), layout.build_config(&path, 1).cells[0].nodes.len());
        let format_version =
            (features.versions != NodeVersions::Newest).then_some(FormatVersion::OLDEST);
        let launch_options =
            LaunchOptions { layout, format_version, ..LaunchOptions::new(executable, &path) };
        let region = LocalRegion::spawn(launch_options, |config| {
            let cell = &mut config.cells[0];
            ensure!(
                (cell.nodes.len(), cell.settings.group_count) == (node_count, settings.group_count),
                "the cell in {} has another number of nodes or groups",
                path.display()
            );
            cell.settings = settings;
            let directory = path.canonicalize()?;
            cell.archive =
                features.has_archive.then(|| ArchiveLocation::Directory(directory.join("archive")));
            config.security.tls_dir = features.has_tls.then(|| directory.join("tls"));
            if features.has_tls {
                celldb_control::create_certificates(config)?;
            }
            Ok(())
        })?;
        region.wait_until_serving().await?;
        region.publish_files()?;
        let urls =
            create_missing_databases(&region, &path.join(URL_FILE_NAME), database_count).await?;
        let urls = urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
        region.kill_node(&region.get_config().control.name)?;
        let cell = Self {
            stopped_threads: RefCell::default(),
            region,
            urls,
            packet_filter,
            path,
            temporary_directory,
        };
        if features.versions == NodeVersions::Mixed {
            cell.mix_versions().await?;
        }
        Ok(cell)
    }

    /// Keeps the logs and data after the cell is dropped, and returns their directory.
    pub fn keep_directory(&mut self) -> &Path {
        self.temporary_directory.take().map(TempDir::keep);
        &self.path
    }

    /// Returns the cell's nodes that satisfy `is_included`.
    pub fn find_nodes(&self, is_included: impl Fn(&LocalNode) -> bool) -> Vec<LocalNode> {
        let mut nodes = self.region.list_nodes();
        nodes.retain(|node| node.cell.is_some() && is_included(node));
        nodes
    }

    pub fn get_packet_filter(&self) -> anyhow::Result<&PacketFilter> {
        self.packet_filter.as_ref().context("the cell was started without a packet filter")
    }

    pub async fn get_status(&self) -> anyhow::Result<RegionStatus> {
        celldb_control::get_status(self.region.get_config()).await
    }

    /// Returns the compute node that owns the database `urls[database_index]`.
    pub async fn find_owner(&self, database_index: usize) -> anyhow::Result<LocalNode> {
        let name = &self.urls[database_index].database;
        let status = self.wait_until_healthy().await?;
        let owner = status.find_database(name).and_then(|database| database.owner.as_ref());
        let node = self.find_nodes(|node| Some(&node.name) == owner).pop();
        node.with_context(|| format!("database {name} has no owner"))
    }

    pub fn kill_nodes(&self, nodes: &[LocalNode]) -> anyhow::Result<()> {
        // Frozen first, so that all nodes stop at the same moment.
        self.freeze_nodes(nodes)?;
        nodes.iter().try_for_each(|node| self.region.kill_node(&node.name))
    }

    /// Kills `nodes` and deletes their data.
    pub fn destroy_nodes(&self, nodes: &[LocalNode]) -> anyhow::Result<()> {
        self.kill_nodes(nodes)?;
        Ok(nodes.iter().try_for_each(|node| disk::remove_directory(&node.data_dir))?)
    }

    pub fn freeze_nodes(&self, nodes: &[LocalNode]) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|node| self.region.freeze_node(&node.name))
    }

    /// Keeps `threads` stopped until [`heal`](Self::heal).
    pub(super) fn hold_threads(&self, threads: impl IntoIterator<Item = StoppedThread>) {
        self.stopped_threads.borrow_mut().extend(threads);
    }

    pub fn start_nodes(&self, nodes: &[LocalNode]) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|node| self.region.start_node(&node.name))
    }

    /// Kills every node, and deletes the directories of compute nodes and gateways.
    pub fn power_off(&self) -> anyhow::Result<()> {
        self.freeze_nodes(&self.find_nodes(|_| true))?;
        self.kill_nodes(&self.find_nodes(|node| node.role == Role::Log))?;
        self.destroy_nodes(&self.find_nodes(|node| node.role != Role::Log))
    }

    /// Ends all faults: restores the network, resumes frozen nodes and starts killed ones.
    pub fn heal(&self) -> anyhow::Result<()> {
        self.stopped_threads.take();
        self.check_no_crash()?;
        self.packet_filter.iter().try_for_each(PacketFilter::remove_rules)?;
        self.find_nodes(|_| true).iter().try_for_each(|node| match node.pid {
            Some(_) => self.region.resume_node(&node.name),
            None => self.region.start_node(&node.name),
        })
    }

    /// Fails if a node has exited by itself.
    pub fn check_no_crash(&self) -> anyhow::Result<()> {
        let Some((name, status)) = self.region.reap_exited_nodes().pop() else { return Ok(()) };
        let log = std::fs::read_to_string(self.region.get_log_path(&name)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        bail!("{name} ended with {status}:\n{}", lines[lines.len().saturating_sub(5)..].join("\n"))
    }

    /// Waits until every replica has caught up and has been scrubbed since its last restart, so
    /// that the whole fault budget is available.
    pub async fn wait_until_healthy(&self) -> anyhow::Result<RegionStatus> {
        self.wait_until_healthy_within(HEALTH_TIMEOUT).await
    }

    pub async fn wait_until_healthy_within(
        &self,
        timeout: Duration,
    ) -> anyhow::Result<RegionStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            self.check_no_crash()?;
            let status = self.get_status().await?;
            let mut logs = status.nodes.iter().filter_map(|node| node.log.as_ref());
            if status.is_healthy() && logs.all(|log| !log.has_unverified_pages) {
                return Ok(status);
            }
            ensure!(
                Instant::now() < deadline,
                "the cell is not healthy after {timeout:?}: {}",
                describe_lag(&status)
            );
            tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
        }
    }
}

/// Returns the URLs of the first `database_count` tenants. `url_path` lists those of earlier runs.
async fn create_missing_databases(
    region: &LocalRegion,
    url_path: &Path,
    database_count: usize,
) -> anyhow::Result<Vec<String>> {
    let mut urls: Vec<_> =
        std::fs::read_to_string(url_path).unwrap_or_default().lines().map(str::to_owned).collect();
    if urls.len() < database_count {
        let names: Vec<_> =
            (urls.len()..database_count).map(|index| format!("tenant{index}")).collect();
        urls.extend(celldb_control::create_databases(region.get_config(), None, &names).await?);
        write_private_file(url_path, urls.join("\n").as_bytes())?;
    }
    urls.truncate(database_count);
    Ok(urls)
}

fn describe_lag(status: &RegionStatus) -> String {
    let down_node = status.nodes.iter().find(|node| node.cell.is_some() && !node.is_up);
    let mut groups = status.cells.iter().flat_map(|cell| &cell.groups);
    let group = groups.find(|group| {
        group.owner.is_none() || group.is_repairing || group.caught_up_replicas != group.replicas
    });
    match (down_node, group) {
        (Some(node), _) => format!("{} is down", node.name),
        (None, Some(group)) => format!("{group:?}"),
        (None, None) => "it has no cell map, a full disk or unscrubbed pages".to_owned(),
    }
}
