//! Takeovers, and owners that outlive them.

use std::slice;
use std::time::Duration;

use celldb_bench::postgres::QueryError;
use celldb_protocol::map::Role;
use tokio::time::{sleep, timeout};

use crate::harness::*;

const PAUSE: Duration = Duration::from_secs(20);

#[test]
fn sale_continues_without_reconnects_when_owner_is_killed() -> TestResult {
    run_with_cell(create_layout(), 60, async |cell| {
        let owner = cell.find_owner(0).await?;
        let mut options = create_sale_options(2 * SALE_PHASE);
        options.response_timeout = Some(options.request_timeout);
        let (sale, load) = run_sale(cell, options, async { cell.destroy_nodes(&[owner]) }).await?;
        // The gateways resolve every commit, so clients see no unknown outcome.
        assert_eq!(load.retries.keys().find(|label| *label != "40001"), None);
        assert_eq!(load.count_writable_databases(SALE_PHASE), 60);
        check_sale(sale, load).await
    })
}

#[test]
fn owner_of_50_databases_wakes_after_20_seconds_under_load() -> TestResult {
    run_with_cell(create_layout(), 180, async |cell| {
        let owner = cell.find_owner(0).await?;
        let databases = cell.get_status().await?.databases;
        let owned_count =
            databases.iter().filter(|entry| entry.owner.as_ref() == Some(&owner.name)).count();
        assert!(owned_count >= 50, "{} owns only {owned_count} databases", owner.name);
        let pause_owner = async {
            cell.freeze_nodes(slice::from_ref(&owner))?;
            sleep(PAUSE).await;
            cell.heal()
        };
        // The sale lasts until the woken node has had time to get databases back.
        let (sale, load) =
            run_sale(cell, create_sale_options(PAUSE + 5 * SALE_PHASE), pause_owner).await?;
        check_sale(sale, load).await
    })
}

/// The owner's gateway is frozen too, so that it wakes with a stale route and uses it.
#[test]
fn woken_owner_serves_no_stale_read_and_commits_no_write() -> TestResult {
    run_with_cell(create_layout(), 1, async |cell| {
        let owner = cell.find_owner(0).await?;
        let [mut stale_reader, mut stale_writer] =
            [(); 2].map(|()| create_client(cell, &owner.zone));
        let mut client = create_client(cell, get_other_zone(&owner));
        create_counter(&mut stale_writer).await?;
        assert_eq!(read_counter(&mut stale_reader).await?, [1]);

        cell.freeze_nodes(
            &cell.find_nodes(|node| node.zone == owner.zone && node.role != Role::Log),
        )?;
        client.connect().await?.query("UPDATE counter SET value = 2").await?;
        let (read, write, healed) = tokio::join!(
            read_counter(&mut stale_reader),
            async {
                let sql = "UPDATE counter SET value = value + 10 RETURNING value";
                query_values(stale_writer.connect().await?, sql).await
            },
            async {
                sleep(PAUSE).await;
                cell.heal()
            },
        );
        healed?;
        let read = read?;
        assert!(read == [2] || read == [12], "the read returned {read:?}");
        assert_eq!(write?, [12]);
        assert_eq!(read_counter(&mut client).await?, [12]);
        Ok(())
    })
}

#[test]
fn transaction_fails_every_statement_after_takeover_until_rollback() -> TestResult {
    run_with_cell(create_layout(), 1, async |cell| {
        let owner = cell.find_owner(0).await?;
        let mut client = create_client(cell, get_other_zone(&owner));
        create_counter(&mut client).await?;
        let gateway = cell.find_nodes(|node| node.role == Role::Gateway).remove(0).address;
        let (postgres, connection) = tokio_postgres::Config::new()
            .host(&gateway.host)
            .port(gateway.port)
            .user(&cell.urls[0].user)
            .password(&cell.urls[0].password)
            .dbname(&cell.urls[0].database)
            .connect(tokio_postgres::NoTls)
            .await?;
        tokio::spawn(connection);
        let increment = postgres.prepare("UPDATE counter SET value = value + 1").await?;
        postgres.batch_execute("BEGIN").await?;
        postgres.execute(&increment, &[]).await?;

        cell.destroy_nodes(&[owner])?;
        for expected in ["40001", "25P02"] {
            let error = postgres.execute(&increment, &[]).await.unwrap_err();
            assert_eq!(error.code().map(|code| code.code()), Some(expected));
        }
        let error = postgres.batch_execute("COMMIT").await.unwrap_err();
        assert_eq!(error.code().map(|code| code.code()), Some("40001"));
        assert_eq!(read_counter(&mut client).await?, [1]);
        // The session and its prepared statement have survived.
        postgres.execute(&increment, &[]).await?;
        assert_eq!(read_counter(&mut client).await?, [2]);
        Ok(())
    })
}

#[test]
fn nothing_is_answered_without_quorum_and_commit_applies_once_afterwards() -> TestResult {
    run_with_cell(create_layout(), 1, async |cell| {
        let [mut writer, mut reader] = ["a", "b"].map(|zone| create_client(cell, zone));
        create_counter(&mut writer).await?;
        assert_eq!(read_counter(&mut reader).await?, [1]);

        cell.freeze_nodes(&cell.find_nodes(|node| node.role == Role::Log && node.zone != "a"))?;
        let write = async {
            writer.connect().await?.query("UPDATE counter SET value = value + 1").await?;
            Ok::<_, QueryError>(())
        };
        let mut write = Box::pin(write);
        assert!(timeout(SALE_PHASE, &mut write).await.is_err(), "the write was answered");
        let mut read = Box::pin(read_counter(&mut reader));
        assert!(timeout(SALE_PHASE, &mut read).await.is_err(), "the read was answered");

        cell.heal()?;
        write.await?;
        let read = read.await?;
        assert!(read == [1] || read == [2], "the read returned {read:?}");
        assert_eq!(read_counter(&mut reader).await?, [2]);
        Ok(())
    })
}
