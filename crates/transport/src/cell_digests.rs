//! Lets control check that a node's configuration can reach another cell, without sending a secret.

use std::collections::BTreeMap;

use celldb_config::{CellConfig, NodeConfig, RegionConfig};
use celldb_protocol::admin::ProcessStatus;
use celldb_protocol::map::Role;
use ring::hmac;

use crate::config_file::get_latest_config;

/// Returns whether `process`, which has `role`, knows the secret of `cell` and the address of one of
/// its nodes with that role.
pub fn can_dial_cell(process: &ProcessStatus, role: Role, cell: &CellConfig) -> bool {
    let digests = process.cell_digests.get(&cell.name);
    digests.is_some_and(|digests| list_digests(cell, role).any(|digest| digests.contains(&digest)))
}

/// Returns [`ProcessStatus::cell_digests`].
pub(crate) fn compute_cell_digests(
    config: &RegionConfig,
    role: Role,
) -> BTreeMap<String, Vec<u64>> {
    let cells = config.cells.iter().filter(|_| matches!(role, Role::Gateway | Role::Compute));
    cells.map(|cell| (cell.name.clone(), list_digests(cell, role).collect())).collect()
}

/// Returns `digests`, and those of the file that a gateway has read since its start.
pub(crate) fn add_latest_digests(
    mut digests: BTreeMap<String, Vec<u64>>,
) -> BTreeMap<String, Vec<u64>> {
    for cell in get_latest_config().iter().flat_map(|config| &config.cells) {
        let cell_digests = digests.entry(cell.name.clone()).or_default();
        cell_digests.extend(list_digests(cell, Role::Gateway));
        cell_digests.sort_unstable();
        cell_digests.dedup();
    }
    digests
}

fn list_digests(cell: &CellConfig, role: Role) -> impl Iterator<Item = u64> {
    let key = hmac::Key::new(hmac::HMAC_SHA256, cell.secret.as_bytes());
    cell.list_nodes(role).map(move |NodeConfig { id, name, address, .. }| {
        let tag = hmac::sign(&key, format!("node digest {id} {name} {address}").as_bytes());
        u64::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 32 bytes"))
    })
}
