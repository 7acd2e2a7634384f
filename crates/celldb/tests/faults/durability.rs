//! Acknowledged writes outlive processes, caches and disks.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::time::Duration;

use celldb_bench::sale::SaleOptions;
use celldb_protocol::map::Role;
use tokio::time::timeout;

use crate::harness::*;

const MIB: u64 = 1 << 20;

#[test]
fn cell_restarts_from_log_disks_alone_and_never_dials_control() -> TestResult {
    run_with_cell(create_layout(), 60, async |cell| {
        let control = TcpListener::bind(cell.region.get_config().control.address.to_string())?;
        control.set_nonblocking(true)?;
        let restart_cell = async { cell.power_off().and_then(|()| cell.heal()) };
        let (sale, load) =
            run_sale(cell, create_sale_options(2 * SALE_PHASE), restart_cell).await?;
        // The audit reads after a second restart, so that no cache can answer it.
        cell.power_off()?;
        cell.heal()?;
        check_sale(sale, load).await?;
        assert_eq!(
            control.accept().map(drop).map_err(|error| error.kind()),
            Err(ErrorKind::WouldBlock)
        );
        Ok(())
    })
}

#[test]
fn database_larger_than_cache_survives_zone_loss() -> TestResult {
    let mut layout = create_layout();
    layout.settings.compute_cache_mib = 2;
    run_with_cell(layout, 1, async |cell| {
        let owner = cell.find_owner(0).await?;
        // The keys alone, stored four times at 32 bytes each, are larger than the cache.
        let options =
            SaleOptions { history: 40_000, accounts: 2000, ..create_sale_options(3 * SALE_PHASE) };
        let freeze_zone =
            async { cell.freeze_nodes(&cell.find_nodes(|node| node.zone == owner.zone)) };
        let (sale, load) = run_sale(cell, options, freeze_zone).await?;
        check_sale(sale, load).await
    })
}

#[test]
fn sale_survives_loss_of_zone_and_log_node_with_their_disks() -> TestResult {
    run_with_cell(create_layout(), 60, async |cell| {
        let victims = cell.find_nodes(|node| node.zone == "a" || node.name.ends_with("log-b1"));
        let options = create_sale_options(3 * SALE_PHASE);
        let (sale, load) = run_sale(cell, options, async { cell.destroy_nodes(&victims) }).await?;
        assert_eq!(load.count_writable_databases(SALE_PHASE), 60);
        check_sale(sale, load).await
    })
}

/// Each zone in turn returns empty, so in the end every byte has come from a repair.
#[test]
fn data_survives_replacement_of_every_disk() -> TestResult {
    run_with_cell(create_layout(), 20, async |cell| {
        let replace_disks = async {
            for zone in ["a", "b", "c"] {
                cell.destroy_nodes(&cell.find_nodes(|node| node.zone == zone))?;
                cell.heal()?;
                cell.wait_until_healthy().await?;
            }
            Ok(())
        };
        let (sale, load) =
            run_sale(cell, create_sale_options(4 * SALE_PHASE), replace_disks).await?;
        cell.power_off()?;
        cell.heal()?;
        check_sale(sale, load).await
    })
}

#[test]
fn log_stays_bounded_during_long_outage_and_zone_returns_under_load() -> TestResult {
    const LOG_LIMIT_MIB: u64 = 64;
    let mut layout = create_layout();
    layout.settings.log_disk_limit_mib = Some(LOG_LIMIT_MIB);
    run_with_cell(layout, 20, async |cell| {
        let mut client = create_client(cell, "b");
        client
            .connect()
            .await?
            .query("CREATE TABLE documents (id int PRIMARY KEY, body text)")
            .await?;
        cell.freeze_nodes(&cell.find_nodes(|node| node.zone == "a"))?;
        // Each statement changes every byte of a 256 KiB value: in all, twice the log's limit.
        let write_count = 8 * LOG_LIMIT_MIB;
        for index in 0..write_count {
            let sql = format!(
                "INSERT INTO documents VALUES (1, repeat('{}', {})) \
                 ON CONFLICT (id) DO UPDATE SET body = excluded.body",
                index % 10,
                MIB / 4
            );
            client.run_with_retries(async |connection| connection.query(&sql).await).await?;
        }
        for node in cell.get_status().await?.nodes {
            let log_bytes = node.log.map_or(0, |log| log.log_bytes);
            assert!(log_bytes <= LOG_LIMIT_MIB * MIB, "{} has {log_bytes} bytes of log", node.name);
        }

        let mut options = create_sale_options(4 * SALE_PHASE);
        options.pool_size = Some(2);
        let (sale, load) = run_sale(cell, options, async { cell.heal() }).await?;
        cell.wait_until_healthy().await?;
        // The returned zone must now be able to stand in for another.
        cell.destroy_nodes(
            &cell.find_nodes(|node| node.zone == "c" || node.name.ends_with("compute-b1")),
        )?;
        let sql = format!(
            "SELECT id FROM documents WHERE body = repeat('{}', {})",
            (write_count - 1) % 10,
            MIB / 4
        );
        assert_eq!(query_values(client.connect().await?, &sql).await?, [1]);
        check_sale(sale, load).await
    })
}

#[test]
fn cell_past_fault_budget_stops_instead_of_serving_empty_database() -> TestResult {
    /// Longer than the grace period of a cold start.
    const OBSERVATION_TIME: Duration = Duration::from_secs(10);
    run_with_cell(create_layout(), 1, async |cell| {
        let mut client = create_client(cell, "a");
        create_counter(&mut client).await?;
        let (lost_nodes, absent_nodes): (Vec<_>, _) = cell
            .find_nodes(|node| node.role == Role::Log)
            .into_iter()
            .partition(|node| node.zone != "c");
        cell.kill_nodes(&absent_nodes)?;
        cell.destroy_nodes(&lost_nodes)?;
        cell.destroy_nodes(&cell.find_nodes(|node| node.role == Role::Compute))?;
        cell.start_nodes(&cell.find_nodes(|node| node.pid.is_none() && node.zone != "c"))?;
        match timeout(OBSERVATION_TIME, read_counter(&mut client)).await {
            Ok(Ok(values)) => panic!("six empty log nodes answered {values:?}"),
            Ok(Err(error)) => assert!(error.is_transient(), "six empty log nodes answered {error}"),
            Err(_) => {}
        }
        Ok(())
    })
}
