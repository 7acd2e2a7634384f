//! Snapshots of the data directories of stopped nodes.

use std::fs;
use std::process::Command;

use celldb_config::NodeConfig;

use crate::harness::TestRegion;

/// Returns the nodes of the first cell that are `is_selected`.
pub fn select_nodes(
    region: &TestRegion,
    is_selected: impl Fn(&NodeConfig) -> bool,
) -> Vec<&NodeConfig> {
    region.get_config().cells[0].nodes.iter().filter(|node| is_selected(node)).collect()
}

pub fn kill_nodes(region: &TestRegion, nodes: &[&NodeConfig]) {
    nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
}

pub fn start_nodes(region: &TestRegion, nodes: &[&NodeConfig]) {
    nodes.iter().for_each(|node| region.region.start_node(&node.name).unwrap());
}

pub fn take_snapshots(nodes: &[&NodeConfig]) {
    run_script(nodes, r#"cp -a "$0" "$0.snapshot""#);
}

pub fn restore_snapshots(nodes: &[&NodeConfig]) {
    run_script(nodes, r#"rm -r "$0" && mv "$0.snapshot" "$0""#);
}

pub fn remove_directories(nodes: &[&NodeConfig]) {
    nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
}

/// Removes the flush proofs of the log nodes among `nodes`, as a reboot does.
pub fn remove_flush_proofs(nodes: &[&NodeConfig]) {
    for node in nodes {
        let Ok(text) = fs::read_to_string(node.data_dir.join("log/identity")) else { continue };
        let json = text.lines().next().unwrap().splitn(3, ' ').nth(2).unwrap();
        let identity: serde_json::Value = serde_json::from_str(json).unwrap();
        let incarnation = identity["origin"]["incarnation"].as_u64().unwrap();
        fs::remove_file(format!("/dev/shm/celldb-flush-{incarnation:016x}-{}", node.id)).unwrap();
    }
}

fn run_script(nodes: &[&NodeConfig], script: &str) {
    for node in nodes {
        let status = Command::new("sh").args(["-c", script]).arg(&node.data_dir).status();
        assert!(status.unwrap().success());
    }
}
