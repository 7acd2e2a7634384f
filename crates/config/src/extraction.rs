//! The configuration of one machine, without the secrets that its processes do not need.

use std::fs;
use std::path::Path;

use celldb_protocol::map::Role;

use crate::{ConfigError, RegionConfig, RouterConfig, Secret};

impl RegionConfig {
    pub fn get_router_secret(&self, router: &RouterConfig) -> Secret {
        let derive_secret = || self.control.secret.derive(&format!("router {}", router.name));
        router.secret.clone().unwrap_or_else(derive_secret)
    }

    /// Returns the file at `path` for the machine that runs `process_names`.
    pub fn extract_config(path: &Path, process_names: &[String]) -> Result<String, ConfigError> {
        let text = fs::read_to_string(path)
            .map_err(|error| ConfigError::Read { path: path.to_owned(), error })?;
        Self::parse(&text, path)?.remove_secrets(text, process_names)
    }

    /// `text` is what `self` was parsed from. Unlike `self`, it has the relative paths.
    fn remove_secrets(
        &self,
        text: String,
        process_names: &[String],
    ) -> Result<String, ConfigError> {
        let processes = process_names.iter().map(|name| self.get_process(name));
        let processes = processes.collect::<Result<Vec<_>, _>>()?;
        let has_role = |role| processes.iter().any(|process| process.role == role);
        if has_role(Role::Control) {
            return Ok(text);
        }
        let mut config: Self = toml::from_str(&text).expect("the text has been parsed before");
        // A placeholder still derives secrets, such as the status page's token.
        let create_placeholder = |name: &str| {
            let suffix = String::from_utf8_lossy(Secret::generate().as_bytes()).into_owned();
            Secret::new(format!("not on this machine: {name} {suffix}"))
        };
        config.control.secret = create_placeholder(&self.control.name);
        for router in &mut config.routers {
            router.secret =
                process_names.contains(&router.name).then(|| self.get_router_secret(router));
        }
        // Gateways and compute nodes dial the cells to which databases move.
        let needs_all_cells = has_role(Role::Gateway) || has_role(Role::Compute);
        for cell in config.cells.iter_mut().filter(|_| !needs_all_cells) {
            if processes.iter().all(|process| process.cell != Some(&cell.name)) {
                cell.secret = create_placeholder(&cell.name);
            }
        }
        config.to_toml()
    }
}
