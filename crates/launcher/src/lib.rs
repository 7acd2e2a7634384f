//! Runs a whole region as processes on one machine, for `celldb dev`, the demo and tests.

mod directory;
mod process;
mod region;
mod startup;

pub use celldb_config::LocalLayout;
pub use directory::CONFIG_FILE_NAME;
pub use region::{LaunchOptions, LocalNode, LocalRegion};
