//! A cell that is filled to its admitted limit.

use anyhow::ensure;
use celldb_bench::sale::SaleOptions;

use crate::harness::{
    SALE_PHASE, TestResult, check_sale, create_layout, create_sale_options, run_sale, run_with_cell,
};

const DATABASE_COUNT: usize = 12;
/// The planned connections of all databases fill the gateways of two zones exactly.
const CONNECTIONS_PER_DATABASE: u16 = 4;

#[test]
fn full_cell_survives_loss_of_each_zone_at_its_peak() -> TestResult {
    let mut layout = create_layout();
    layout.settings.planned_requests_per_second = 30.0;
    layout.settings.planned_connections = CONNECTIONS_PER_DATABASE.into();
    layout.settings.max_client_connections = 24;
    run_with_cell(layout, DATABASE_COUNT, async |cell| {
        let status = cell.wait_until_healthy().await?;
        ensure!(status.cells[0].database_limit == DATABASE_COUNT, "{:?}", status.cells[0]);
        for (seed, zone) in (1..).zip(["a", "b", "c"]) {
            let options = SaleOptions {
                rate: Some(30.0 * DATABASE_COUNT as f64),
                pool_size: Some(CONNECTIONS_PER_DATABASE),
                seed,
                ..create_sale_options(2 * SALE_PHASE)
            };
            let nodes = cell.find_nodes(|node| node.zone == zone);
            let (sale, load) = run_sale(cell, options, async { cell.freeze_nodes(&nodes) }).await?;
            check_sale(sale, load).await?;
            cell.heal()?;
            cell.wait_until_healthy().await?;
        }
        Ok(())
    })
}
