//! The metrics on which the alerts depend.

use crate::harness::{TestRegion, wait_until};
use crate::maintenance::fetch_page;

/// Returns the first series of `metric` in the process `node_name` whose labels contain `label`.
pub async fn read_metric(
    region: &TestRegion,
    node_name: &str,
    metric: &str,
    label: &str,
) -> Option<f64> {
    let page =
        fetch_page(region.get_config().get_process(node_name).unwrap().address, "/metrics").await;
    let prefix = format!("{metric}{{");
    let line = page.lines().find(|line| line.starts_with(&prefix) && line.contains(label))?;
    line.rsplit_once(' ')?.1.parse().ok()
}

#[tokio::test]
async fn gateways_report_state_of_cell_without_control() {
    let region = TestRegion::start(1).await;
    for (lost_zone, expected_availability) in [("a", 1.0), ("b", 0.0)] {
        for process in
            region.get_config().list_processes().filter(|process| process.zone == lost_zone)
        {
            region.region.kill_node(process.name).unwrap();
        }
        wait_until("the gateway reports the loss", async || {
            let read = async |metric| read_metric(&region, "cell1-gateway-c1", metric, "").await;
            read("celldb_cell_healthy").await == Some(0.0)
                && read("celldb_cell_available").await == Some(expected_availability)
        })
        .await;
    }
}
