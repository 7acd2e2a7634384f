//! `celldb db`.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, Instant};

use celldb_config::PortReservation;
use celldb_control::{Operation, apply_operation, get_status};
use celldb_protocol::map::Role;
use futures_util::future::join_all;

use crate::harness::{
    TestRegion, build_command, build_failure, connect, read_value, replace_hosts, run_with_config,
    wait_until, write_value,
};

#[tokio::test]
async fn creates_lists_and_deletes_databases() {
    let region = TestRegion::start(2).await;
    let url = region.create_database("--cell cell2 shop").await;
    for gateway in region.get_config().cells[1].nodes.iter().flat_map(|node| &node.client_address) {
        connect(&replace_hosts(&url, gateway)).await.unwrap();
    }
    write_value(&url, 1).await;
    let error = connect(&url).await.unwrap().batch_execute("SELEC 1").await.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!(
        (error.code().code(), error.message()),
        ("42601", r#"syntax error at or near "SELEC""#)
    );

    for (arguments, expected_error) in [
        ("db create --cell cell1 other shop", r#"database "shop" already exists"#),
        ("db create twice twice", r#"database "twice" already exists"#),
        ("db create --cell cell3 other", r#"the configuration has no cell named "cell3""#),
        ("db delete shop other", r#"database "other" does not exist"#),
    ] {
        assert_eq!(region.run(arguments).await, build_failure(expected_error));
    }
    assert_eq!(region.create_database("b c a").await.lines().count(), 3);
    assert_eq!(region.run("db list").await.unwrap(), "a\nb\nc\nshop\n");
    assert_eq!(region.run("db list --cell cell1").await.unwrap(), "b\nc\n");

    // Control has no state to lose.
    region.restart_node("control");
    wait_until("control answers", async || region.run("db list").await.is_ok()).await;
    assert_eq!(region.run("db url shop").await.unwrap().trim_end(), url);

    assert_eq!(region.run("db delete shop").await.unwrap(), "");
    assert_eq!(read_value(&url).await, Err("3D000".to_owned()));
    let new_url = region.create_database("--cell cell2 shop").await;
    assert_eq!(read_value(&url).await, Err("28P01".to_owned()));
    assert_eq!(read_value(&new_url).await, Err("42P01".to_owned()));
}

#[tokio::test]
async fn gives_contested_name_to_one_caller() {
    let region = TestRegion::start(2).await;
    let commands =
        ["cell1", "cell2", "cell1", "cell2"].map(|cell| format!("db create --cell {cell} shop"));
    let results = join_all(commands.iter().map(|command| region.run(command))).await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
    assert_eq!(region.run("db list").await.unwrap(), "shop\n");
}

#[tokio::test]
async fn gives_name_to_one_cell_when_two_control_processes_run() {
    let region = TestRegion::start(2).await;
    let (mut config, port) = (region.get_config().clone(), PortReservation::reserve(1).unwrap());
    config.control.address.port = port.get_base_port();
    config.control.data_dir.set_file_name("second-control");
    let paths = [region.region.get_config_path(), region.directory.path().join("second.toml")];
    fs::write(&paths[1], config.to_toml().unwrap()).unwrap();
    let mut command = build_command(["node", "--name", "control", "--config"]);
    let _second_control = command.arg(&paths[1]).stderr(Stdio::null()).spawn().unwrap();
    let is_ready = async || run_with_config(&paths[1], "db create first").await.is_ok();
    wait_until("the second control process creates a database", is_ready).await;

    let mut expected_names = vec!["first".to_owned()];
    for name in (0..20).map(|index| format!("shop{index:02}")) {
        let commands = ["cell1", "cell2"].map(|cell| format!("db create --cell {cell} {name}"));
        // Each process may fence off the other, and then neither creates the database.
        wait_until("a creation succeeds", async || {
            let runs =
                paths.iter().zip(&commands).map(|(path, words)| run_with_config(path, words));
            let results = join_all(runs).await;
            assert!(results.iter().any(Result::is_err), "{results:?}");
            results.iter().any(Result::is_ok)
        })
        .await;
        expected_names.push(name);
    }
    wait_until("each name is in one cell", async || {
        let databases = get_status(region.get_config()).await.unwrap().databases;
        let mut names = Vec::from_iter(databases.into_iter().map(|database| database.name));
        names.sort();
        names == expected_names
    })
    .await;
}

#[tokio::test]
async fn answers_each_of_many_concurrent_creations_with_its_own_result() {
    let region = TestRegion::start(1).await;
    region.create_database("shop7").await;
    let commands = Vec::from_iter((0..24).map(|index| format!("db create shop{index}")));
    let results = join_all(commands.iter().map(|command| region.run(command))).await;
    for (index, result) in results.into_iter().enumerate() {
        if index == 7 {
            assert_eq!(result, build_failure(r#"database "shop7" already exists"#));
        } else {
            let client = connect(result.unwrap().trim_end()).await.unwrap();
            let row = client.query_one("SELECT current_database()", &[]).await.unwrap();
            assert_eq!(row.get::<_, &str>(0), format!("shop{index}"));
        }
    }
}

#[tokio::test]
async fn refuses_database_that_would_not_fit_without_one_zone() {
    let region = TestRegion::start_with(1, |config, _| {
        config.cells[0].settings.max_client_connections = 150;
        config.cells[0].settings.planned_connections = 100.0;
    })
    .await;
    let expected = build_failure(
        "the pool is full: cell1 has room for 3 databases with a zone gone, limited by gateway connections",
    );
    assert_eq!(region.run("db create a b c d").await, expected);
    region.create_database("a b c").await;
    assert_eq!(region.run("db create d").await, expected);
    region.run("db delete a").await.unwrap();
    region.create_database("d").await;
}

#[tokio::test]
async fn keeps_database_limit_until_configuration_is_applied() {
    let region = TestRegion::start(1).await;
    region.region.override_settings(|settings| settings.planned_size_mib = 1e9).unwrap();
    region.restart_node("control");
    wait_until("control answers", async || region.run("db list").await.is_ok()).await;
    region.create_database("shop").await;
}

#[tokio::test]
async fn keeps_name_in_one_cell_when_timed_out_creation_is_repeated() {
    let region = TestRegion::start(2).await;
    region.create_database("--cell cell1 first").await;
    let log_nodes = || region.get_config().cells[0].list_nodes(Role::Log);
    log_nodes().for_each(|node| region.region.freeze_node(&node.name).unwrap());
    let error = region.run("db create --cell cell1 shop").await.unwrap_err();
    assert!(error.ends_with("the change may still take effect\n"), "{error}");
    assert_eq!(
        region.run("db create --cell cell2 shop").await,
        build_failure(r#"an earlier creation of database "shop" may still take effect in cell1"#)
    );
    region.create_database("--cell cell2 other").await;

    log_nodes().for_each(|node| region.region.resume_node(&node.name).unwrap());
    wait_until("the first creation is settled", async || {
        let result = region.run("db create --cell cell2 shop").await;
        result.is_ok() || result == build_failure(r#"database "shop" already exists"#)
    })
    .await;
    region.wait_until_healthy().await;
    let databases = get_status(region.get_config()).await.unwrap().databases;
    assert_eq!(databases.iter().filter(|database| database.name == "shop").count(), 1);
}

#[tokio::test]
async fn failed_cell_gets_no_new_database_and_leaves_permits_for_other_cells() {
    let region = TestRegion::start(2).await;
    region.create_database("--cell cell1 first second").await;
    region.create_database("--cell cell2 shop").await;
    let log_nodes = region.get_config().cells[1].list_nodes(Role::Log);
    log_nodes.for_each(|node| region.region.kill_node(&node.name).unwrap());
    region.create_database("early").await;
    region.run("db delete early").await.unwrap();

    let repeat_deletion = async |_| {
        loop {
            let names = ["shop".to_owned()];
            apply_operation(region.get_config(), &Operation::Delete, &names).await.unwrap_err();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let mut attempt_count = 0;
    // A creation that gets a free permit waits 15 s for another error, so it is abandoned.
    let wait_for_refusal = wait_until("control refuses to wait for the cell", async || {
        attempt_count += 1;
        let command = format!("db create --cell cell2 refused{attempt_count}");
        let result = tokio::time::timeout(Duration::from_secs(3), region.run(&command)).await;
        result == Ok(build_failure("cell2 does not answer"))
    });
    tokio::select! {
        _ = join_all((0..48).map(repeat_deletion)) => unreachable!(),
        () = wait_for_refusal => {}
    }
    region.create_database("third").await;
    assert_eq!(region.run("db list --cell cell1").await.unwrap(), "first\nsecond\nthird\n");
}

/// Control's timeout for the update of a forward is 3 s. A request that waits for it is never faster.
#[tokio::test]
async fn outdated_forward_of_failed_cell_does_not_delay_unrelated_deletions() {
    let region = TestRegion::start(2).await;
    region.create_database("--cell cell1 shop").await;
    region.run("db move --cell cell2 shop").await.unwrap();
    let log_nodes = region.get_config().cells[0].list_nodes(Role::Log);
    log_nodes.for_each(|node| region.region.kill_node(&node.name).unwrap());
    region.run("db rotate-password shop").await.unwrap();
    wait_until("a deletion does not wait for cell1", async || {
        region.create_database("--cell cell2 unrelated").await;
        let start_time = Instant::now();
        region.run("db delete unrelated").await.unwrap();
        start_time.elapsed() < Duration::from_secs(3)
    })
    .await;
}
