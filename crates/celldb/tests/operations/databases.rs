//! `celldb db`.

use celldb_protocol::map::Role;
use futures_util::future::join_all;

use crate::harness::{
    TestRegion, build_failure, connect, read_value, replace_hosts, wait_until, write_value,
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
    let databases = celldb_control::get_status(region.get_config()).await.unwrap().databases;
    assert_eq!(databases.iter().filter(|database| database.name == "shop").count(), 1);
}
