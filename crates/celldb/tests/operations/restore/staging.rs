//! A restore is whole or absent.

use std::time::Duration;

use anyhow::bail;
use celldb_config::ArchiveLocation;
use celldb_control::{StagingConflict, create_database_atomically};
use celldb_protocol::FormatVersion;
use celldb_protocol::map::Role;
use futures_util::future::try_join_all;

use super::{
    add_entries, count_entries, create_source, enable_archive, wait_until_archived,
    wait_until_current,
};
use crate::harness::{TestRegion, build_command, connect, read_value, wait_until, write_value};

#[tokio::test]
async fn repeats_killed_restore_under_name_of_deleted_source() {
    let region = TestRegion::start_with(1, enable_archive).await;
    add_entries(&create_source(&region).await, 1000).await;
    wait_until_archived(&region, 1000).await;
    region.run("db delete shop").await.unwrap();
    let compute_nodes = || region.get_config().cells[0].list_nodes(Role::Compute);

    for deletes_copy in [true, false] {
        // The restore then stops between the creation of the copy and its first page.
        compute_nodes().for_each(|node| region.region.freeze_node(&node.name).unwrap());
        let mut command =
            build_command(["db", "restore", "shop", "shop", "--allow-stale", "--config"]);
        let mut restore = command.arg(region.region.get_config_path()).spawn().unwrap();
        wait_until("the copy exists", async || {
            !region.run("db url shop").await.is_err_and(|error| error.contains("does not exist"))
        })
        .await;
        restore.kill().await.unwrap();
        compute_nodes().for_each(|node| region.restart_node(&node.name));
        region.region.wait_until_serving().await.unwrap();
        // Many rounds, in which the archiver must ignore the copy.
        tokio::time::sleep(Duration::from_secs(2)).await;
        for arguments in ["db list", "db list --archived"] {
            assert_eq!(region.run(arguments).await.unwrap(), "");
        }
        if deletes_copy {
            region.run("db delete shop").await.unwrap();
        }
    }
    assert_eq!(count_entries(&region.run("db restore shop shop").await.unwrap()).await, 1000);
}

#[tokio::test]
async fn publishes_only_last_of_overlapping_loads_and_discards_failed_one() {
    let region = TestRegion::start(1).await;
    let config = region.get_config();
    let result =
        create_database_atomically(config, None, "shop", StagingConflict::Replace, async |first| {
            write_value(&first.url, 1).await;
            let owner = connect(&first.url).await.unwrap();
            owner.batch_execute("CREATE USER clerk PASSWORD 'secret'").await.unwrap();
            let url = format!("postgresql://clerk:secret@{}", first.url.split_once('@').unwrap().1);
            assert_eq!(connect(&url).await.err().as_deref(), Some("28P01"));
            for arguments in ["db create shop", "db url shop", "db rotate-password shop"] {
                let error = region.run(arguments).await.unwrap_err();
                assert!(error.contains("has not finished"), "{error}");
            }
            let load = async |second: &celldb_control::StagedDatabase| {
                write_value(&second.url, 2).await;
                Ok(())
            };
            create_database_atomically(config, None, "shop", StagingConflict::Replace, load)
                .await
                .map(drop)
        });
    assert_eq!(
        result.await.unwrap_err().to_string(),
        "the new database was deleted or replaced while it was being loaded"
    );
    assert_eq!(read_value(region.run("db url shop").await.unwrap().trim_end()).await, Ok(2));

    let result =
        create_database_atomically(config, None, "other", StagingConflict::Replace, async |_| {
            bail!("failed")
        });
    assert_eq!(result.await.unwrap_err().to_string(), "failed");
    region.create_database("other").await;
}

#[tokio::test]
async fn copies_pages_only_to_cells_that_have_activated_their_format_version() {
    let (old_version, new_version) = (FormatVersion(7), FormatVersion::NEWEST);
    let region = TestRegion::start_with_options(
        2,
        |options| options.format_version = Some(old_version),
        |config, directory| {
            for cell in &mut config.cells {
                cell.archive = Some(ArchiveLocation::Directory(directory.join(&cell.name)));
                cell.settings.archive_interval_ms = 100;
            }
        },
    )
    .await;
    let config = region.get_config();
    write_value(&region.create_database("--cell cell1 shop").await, 1).await;
    region.create_database("--cell cell1 second third").await;
    let processes = config.list_processes();
    try_join_all(processes.map(|process| region.region.restart_node(process.name, new_version)))
        .await
        .unwrap();
    region.wait_until_healthy().await;
    region.run("db restore shop early").await.unwrap();

    region.run("finish-upgrade --cell cell1").await.unwrap();
    wait_until_current(&region).await;
    let expected = format!("cell2 has not activated format version {new_version};");
    for command in ["db restore shop copy", "db create --template shop copy", "db move shop"] {
        let error = region.run(&format!("{command} --cell cell2")).await.expect_err(command);
        assert!(error.contains(&expected), "{command}: {error}");
    }
    // cell2 has more room.
    let url = region.run("db restore shop copy").await.unwrap();
    assert_eq!(read_value(url.trim_end()).await, Ok(1));
    assert_eq!(region.run("db list --cell cell2").await.unwrap(), "early\n");

    region.run("finish-upgrade --cell cell2").await.unwrap();
    region.run("db restore shop late --cell cell2").await.unwrap();
}
