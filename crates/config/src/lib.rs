//! The configuration file that describes a region's fixed machine pool.
//!
//! Every node and every command reads the same TOML file, apart from its secrets. [`RegionConfig::load`] returns only a
//! validated configuration.

mod address;
mod disk_plan;
mod extraction;
mod file;
mod isolation;
mod local;
mod process;
mod region;
mod secret;
mod security;
mod settings;
mod tls_url;
mod validation;
mod warnings;

pub use address::{Address, AddressError, pick_socket_address};
pub use disk_plan::DiskPlan;
pub use file::{make_directory_private, write_private_file};
pub use isolation::{IsolationConfig, IsolationError};
pub use local::{LocalLayout, PortReservation};
pub use process::Process;
pub use region::{
    ArchiveLocation, CellConfig, ConfigError, ControlConfig, NodeConfig, RegionConfig, RouterConfig,
};
pub use secret::Secret;
pub use security::{SecurityConfig, TlsFiles};
pub use settings::CellSettings;
pub use tls_url::extract_tls_parameters;
pub use validation::{FIRST_TEMPORARY_NODE_ID, ValidationError};
