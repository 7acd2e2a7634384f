//! Nothing waits for the failure timeout when a whole zone falls silent.

use std::time::Duration;

use tokio::time::timeout;

use crate::harness::*;

/// Long enough that a loaded machine cannot blur it with the zone timeout, which is a quarter of it.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(20);

#[test]
fn groups_and_row_locks_of_a_frozen_zone_are_free_before_the_failure_timeout() -> TestResult {
    for is_owner_frozen in [true, false] {
        let mut layout = create_layout();
        layout.settings.failure_timeout_ms = FAILURE_TIMEOUT.as_millis() as u64;
        run_with_cell(layout, 1, async |cell| {
            let owner = cell.find_owner(0).await?;
            let mut zones = [get_other_zone(&owner), &owner.zone];
            zones.rotate_left(is_owner_frozen.into());
            let [mut lock_holder, mut survivor] = zones.map(|zone| create_client(cell, zone));
            create_counter(&mut survivor).await?;
            lock_holder.connect().await?.query("BEGIN; SELECT * FROM counter FOR UPDATE").await?;

            cell.freeze_nodes(&cell.find_nodes(|node| node.zone == zones[0]))?;
            let sql = "UPDATE counter SET value = value + 1 RETURNING value";
            let update = query_values(survivor.connect().await?, sql);
            assert_eq!(timeout(FAILURE_TIMEOUT * 3 / 4, update).await??, [2]);
            Ok(())
        })?;
    }
    Ok(())
}
