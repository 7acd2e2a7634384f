//! The `--config` option that most commands share.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use celldb_config::RegionConfig;
use celldb_launcher::CONFIG_FILE_NAME;

pub const DEFAULT_DATA_DIR: &str = "celldb-data";

#[derive(clap::Args)]
pub struct ConfigOption {
    /// The region's configuration [default: celldb-data/region.toml]
    #[arg(long, env = "CELLDB_CONFIG", value_name = "FILE", global = true)]
    config: Option<PathBuf>,
}

impl ConfigOption {
    pub fn load(&self) -> anyhow::Result<RegionConfig> {
        Ok(RegionConfig::load(&self.get_path()?)?)
    }

    pub fn get_path(&self) -> anyhow::Result<PathBuf> {
        let default_path = Path::new(DEFAULT_DATA_DIR).join(CONFIG_FILE_NAME);
        ensure!(
            self.config.is_some() || default_path.exists(),
            "no configuration: pass --config FILE, set CELLDB_CONFIG, or run `celldb dev` in this directory"
        );
        Ok(self.config.clone().unwrap_or(default_path))
    }
}
