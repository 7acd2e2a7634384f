//! Routers and hosts that belong to one cell.

use std::fs;

use celldb_config::{ArchiveLocation, LocalLayout, RegionConfig};

use crate::harness::{
    TestRegion, list_files, read_value, replace_hosts, run_with_config, write_value,
};

fn assign_routers(config: &mut RegionConfig, cell: &str) {
    for router in &mut config.routers {
        router.cell = Some(cell.to_owned());
        router.cell_addresses.retain(|name, _| name == cell);
    }
}

#[tokio::test]
async fn router_of_one_cell_serves_only_that_cell_and_stores_nothing() {
    let region = TestRegion::start_with(2, |config, _| assign_routers(config, "cell2")).await;
    let router = &region.get_config().routers[0];
    for (cell, expected) in [("cell1", Err("3D000".to_owned())), ("cell2", Ok(1))] {
        let url = region.create_database(&format!("shop_{cell} --cell {cell}")).await;
        write_value(&url, 1).await;
        assert_eq!(read_value(&replace_hosts(&url, &router.client_address)).await, expected);
    }
    assert!(list_files(&router.data_dir).is_empty());
}

#[tokio::test]
async fn config_check_refuses_shared_router_or_host_unless_named() {
    let directory = tempfile::tempdir().unwrap();
    let check_config = async |config: &RegionConfig| {
        let path = directory.path().join("region.toml");
        fs::write(&path, config.to_toml().unwrap()).unwrap();
        run_with_config(&path, "config check").await
    };
    let assert_refusal = async |config: &RegionConfig, expected: &str| {
        let error = check_config(config).await.unwrap_err();
        assert!(error.contains(expected), "{error}");
    };
    let layout = LocalLayout { cell_count: 2, has_routers: true, ..LocalLayout::default() };
    let mut config = layout.build_config(directory.path(), 7000);
    check_config(&config).await.unwrap();

    config.security.allow_plaintext = true;
    config
        .list_addresses_mut()
        .for_each(|address| address.host = format!("host{}.test", address.port));
    for cell in &mut config.cells {
        cell.archive = Some(ArchiveLocation::S3(format!("s3://backups/{}", cell.name)));
    }
    config.isolation.allow_shared_routers = vec!["router-a".into(), "router-b".into()];
    assert_refusal(&config, r#"allow_shared_routers: ["router-c"]"#).await;
    config.isolation.allow_shared_routers.push("router-c".into());
    check_config(&config).await.unwrap();

    config.isolation.allow_shared_routers.clear();
    config.routers[0].cell = Some("cell3".into());
    assert_refusal(&config, r#"cell of router-a names "cell3", which is not a cell"#).await;
    config.routers[0].cell = Some("cell2".into());
    assert_refusal(&config, "the router serves only another cell").await;
    assign_routers(&mut config, "cell2");
    check_config(&config).await.unwrap();

    config.routers[0].client_address.host = "host7000.test".into();
    config.cells[1].nodes[0].address.host = "host7001.test".into();
    assert_refusal(&config, r#"allow_shared_hosts: ["host7000.test", "host7001.test"]"#).await;
    config.isolation.allow_shared_hosts = vec!["host7000.test".into(), "HOST7001.test".into()];
    check_config(&config).await.unwrap();
}
