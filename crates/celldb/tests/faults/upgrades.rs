//! Rolling upgrades between the oldest and the newest format version.

use std::time::Duration;

use celldb_bench::faults::{CellFeatures, LocalCell, NodeVersions};
use celldb_protocol::FormatVersion;
use celldb_protocol::map::Role;

use crate::harness::*;

const OLD_CELL: CellFeatures =
    CellFeatures { has_tls: false, has_archive: false, versions: NodeVersions::Oldest };
const POLL_INTERVAL: Duration = Duration::from_millis(100);

async fn get_active_version(cell: &LocalCell) -> anyhow::Result<Option<FormatVersion>> {
    Ok(cell.wait_until_healthy().await?.cells[0].format_version)
}

async fn wait_for_log_line(cell: &LocalCell, name: &str, text: &str) -> TestResult {
    for _ in 0..600 {
        if std::fs::read_to_string(cell.region.get_log_path(name))?.contains(text) {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    anyhow::bail!("{name} has not logged {text:?}")
}

#[test]
fn upgrade_under_load_can_be_undone_until_it_is_finished() -> TestResult {
    run_with_features(OLD_CELL, 6, async |cell| {
        let upgrade = async {
            cell.restart_zone("a", FormatVersion::NEWEST).await?;
            let error = cell.finish_upgrade().await.unwrap_err().to_string();
            assert!(
                error.contains(&format!("cell1-log-b1 has version {}", FormatVersion::OLDEST)),
                "{error}"
            );
            cell.restart_zone("a", FormatVersion::OLDEST).await?;
            assert_eq!(get_active_version(cell).await?, Some(FormatVersion::OLDEST));
            cell.upgrade().await
        };
        let (sale, load) =
            run_sale(cell, create_sale_options(Duration::from_secs(60)), upgrade).await?;
        let retries = &load.retries;
        assert!(!retries.contains_key("40001") && !retries.contains_key("08007"), "{retries:?}");
        check_sale(sale, load).await?;

        cell.power_off().and_then(|()| cell.heal())?;
        assert_eq!(get_active_version(cell).await?, Some(FormatVersion::NEWEST));
        for role in [Role::Log, Role::Compute, Role::Gateway] {
            let name = &cell.find_nodes(|node| node.role == role)[0].name;
            cell.region.restart_node(name, FormatVersion::OLDEST).await?;
            wait_for_log_line(cell, name, "upgrade the older one").await?;
            cell.region.restart_node(name, FormatVersion::NEWEST).await?;
            cell.wait_until_healthy().await?;
        }
        Ok(())
    })
}

#[test]
fn stopping_gateway_finishes_open_transactions_and_refuses_the_next() -> TestResult {
    run_with_cell(create_layout(), 1, async |cell| {
        let mut client = create_client(cell, "a");
        create_counter(&mut client).await?;
        let connection = client.connect().await?;
        connection.query("BEGIN; UPDATE counter SET value = 2").await?;
        let finish_transaction = async {
            wait_for_log_line(cell, "cell1-gateway-a1", "shutting down").await?;
            connection.query("COMMIT").await?;
            let error = connection.query("UPDATE counter SET value = 3").await.err().unwrap();
            assert!(error.to_string().contains("shutting down"), "{error}");
            Ok(())
        };
        let restart = cell.region.restart_node("cell1-gateway-a1", FormatVersion::NEWEST);
        tokio::try_join!(restart, finish_transaction)?;
        assert_eq!(read_counter(&mut create_client(cell, "b")).await?, [2]);
        Ok(())
    })
}
