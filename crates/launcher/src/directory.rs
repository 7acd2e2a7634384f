//! The files of a local region's data directory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use celldb_config::{RegionConfig, write_private_file};

/// The configuration for commands and for the user to edit. It is written once the region serves.
pub const CONFIG_FILE_NAME: &str = "region.toml";
/// The configuration with which the nodes were launched.
const LAUNCH_CONFIG_FILE_NAME: &str = "launch.toml";
/// Its presence signals that the region serves.
const NODE_LIST_FILE_NAME: &str = "nodes.json";
const LOG_DIRECTORY_NAME: &str = "logs";

/// A data directory, locked against other launchers.
pub(crate) struct RegionDirectory {
    pub path: PathBuf,
    lock: File,
}

impl RegionDirectory {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(path.join(LOG_DIRECTORY_NAME))
            .with_context(|| format!("cannot create data directory {}", path.display()))?;
        let lock = File::open(path)?;
        lock.try_lock()
            .ok()
            .with_context(|| format!("another region is running in {}", path.display()))?;
        let directory = Self { path: path.canonicalize()?, lock };
        match fs::remove_file(directory.path.join(NODE_LIST_FILE_NAME)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(directory),
        }
    }

    /// Returns the configuration of the previous run, if there was one.
    pub fn load_config(&self) -> anyhow::Result<Option<RegionConfig>> {
        let paths = [self.get_config_path(), self.get_launch_config_path()];
        let path = paths.iter().find(|path| path.exists());
        Ok(path.map(|path| RegionConfig::load(path)).transpose()?)
    }

    /// Writes `config` with paths relative to the directory, so that the directory can be moved.
    pub fn write_config(&self, config: &RegionConfig, path: &Path) -> anyhow::Result<()> {
        let mut config = config.clone();
        for entry in config.list_paths_mut() {
            *entry = entry.strip_prefix(&self.path).unwrap_or(entry).to_owned();
        }
        Ok(write_private_file(path, config.to_toml()?.as_bytes())?)
    }

    pub fn write_node_list(&self, nodes: &impl serde::Serialize) -> anyhow::Result<()> {
        Ok(write_private_file(
            &self.path.join(NODE_LIST_FILE_NAME),
            &serde_json::to_vec_pretty(nodes)?,
        )?)
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.path.join(CONFIG_FILE_NAME)
    }

    pub fn get_launch_config_path(&self) -> PathBuf {
        self.path.join(LAUNCH_CONFIG_FILE_NAME)
    }

    pub fn get_log_path(&self, node_name: &str) -> PathBuf {
        self.path.join(LOG_DIRECTORY_NAME).join(format!("{node_name}.log"))
    }
}

impl Drop for RegionDirectory {
    /// Closing the file is not enough while another thread's forked child has a copy of it.
    fn drop(&mut self) {
        drop(self.lock.unlock());
    }
}
