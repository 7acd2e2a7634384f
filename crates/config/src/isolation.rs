//! The routers and hosts that serve several cells, and so cannot isolate them from each other.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::RegionConfig;

/// The `[isolation]` table: what the operator accepts to be shared between cells.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IsolationConfig {
    pub allow_shared_routers: Vec<String>,
    pub allow_shared_hosts: Vec<String>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "each of these {kind} serves several cells, so one cell's load can delay another's requests; \
     give each cell its own {kind}, or add them to isolation.allow_shared_{kind}: {names:?}"
)]
pub struct IsolationError {
    kind: &'static str,
    names: Vec<String>,
}

impl IsolationConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl RegionConfig {
    /// Checks that cells share nothing off loopback that `isolation` does not name. A node starts
    /// even if they do.
    pub fn validate_isolation(&self) -> Result<(), IsolationError> {
        let IsolationConfig { allow_shared_routers, allow_shared_hosts } = &self.isolation;
        let mut shared_routers = BTreeSet::new();
        let mut cells_by_host = BTreeMap::<_, BTreeSet<_>>::new();
        for process in self.list_processes() {
            let cells: Vec<_> = match (process.cell, self.find_router(process.name)) {
                (Some(cell), _) => vec![cell],
                (_, Some(router)) => {
                    self.list_router_cells(router).map(|cell| cell.name.as_str()).collect()
                }
                // Control carries no request.
                (None, None) => continue,
            };
            for address in process.list_addresses().filter(|address| !address.is_loopback()) {
                shared_routers.extend((cells.len() > 1).then_some(process.name));
                cells_by_host.entry(address.host.as_str()).or_default().insert(cells.clone());
            }
        }
        require_allowed("routers", shared_routers, allow_shared_routers)?;
        // A host that runs nothing but shared routers has been accepted with them.
        cells_by_host.retain(|_, cell_sets| cell_sets.len() > 1);
        require_allowed("hosts", cells_by_host.into_keys(), allow_shared_hosts)
    }
}

fn require_allowed<'a>(
    kind: &'static str,
    names: impl IntoIterator<Item = &'a str>,
    allowed_names: &[String],
) -> Result<(), IsolationError> {
    let is_allowed =
        |name: &str| allowed_names.iter().any(|allowed| allowed.eq_ignore_ascii_case(name));
    let names: Vec<_> =
        names.into_iter().filter(|name| !is_allowed(name)).map(str::to_owned).collect();
    if names.is_empty() { Ok(()) } else { Err(IsolationError { kind, names }) }
}
