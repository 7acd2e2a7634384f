use std::path::Path;

use celldb_config::{LocalLayout, PortReservation, RegionConfig, Secret};
use celldb_protocol::NodeId;
use celldb_protocol::map::Role;

fn build_config() -> RegionConfig {
    let layout = LocalLayout {
        cell_count: 2,
        compute_nodes_per_zone: 1,
        gateways_per_zone: 1,
        ..LocalLayout::default()
    };
    layout.build_config(Path::new("data"), 7000)
}

fn parse(text: &str) -> Result<RegionConfig, String> {
    RegionConfig::parse(text, Path::new("/etc/region.toml")).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_invalid(edit: impl FnOnce(&mut RegionConfig), expected_message: &str) {
    let mut config = build_config();
    edit(&mut config);
    assert_eq!(config.validate().unwrap_err().to_string(), expected_message);
}

#[test]
fn round_trips_and_resolves_relative_paths() {
    let mut expected = build_config();
    let actual = parse(&expected.to_toml().unwrap()).unwrap();
    for path in expected.list_paths_mut() {
        *path = Path::new("/etc").join(&path);
    }
    assert_eq!(actual, expected);
}

#[test]
fn uses_exactly_the_announced_ports() {
    let layout = LocalLayout { cell_count: 3, has_routers: true, ..LocalLayout::default() };
    let config = layout.build_config(Path::new("data"), 7000);
    let mut ports: Vec<_> = config.list_addresses().map(|(address, _)| address.port).collect();
    ports.sort_unstable();
    assert_eq!(ports, Vec::from_iter(7000..7000 + layout.get_port_count()));
}

#[test]
fn reservations_do_not_overlap() {
    let reservations: Vec<_> = (0..10).map(|_| PortReservation::reserve(70).unwrap()).collect();
    let mut base_ports: Vec<_> = reservations.iter().map(PortReservation::get_base_port).collect();
    base_ports.sort_unstable();
    assert!(base_ports.windows(2).all(|pair| pair[0] + 70 <= pair[1]), "{base_ports:?}");
}

#[test]
fn reports_line_of_syntax_error_without_quoting_it() {
    assert_eq!(
        parse("zones = []\n[control]\nsecert = \"hunter2\"\n").unwrap_err(),
        "invalid configuration file /etc/region.toml: line 3, column 1: unknown field `secert`, expected one \
         of `name`, `zone`, `address`, `api_address`, `data_dir`, `secret`"
    );
    assert!(!format!("{:?}", Secret::new("hunter2")).contains("hunter2"));
}

#[test]
fn rejects_pool_that_cannot_survive_zone_loss() {
    assert_invalid(
        |config| config.zones[2] = "a".to_owned(),
        r#"zones must list exactly 3 different names, but lists ["a", "b", "a"]"#,
    );
    assert_invalid(
        |config| drop(config.cells[1].nodes.pop()),
        r#"cell2 has 2 log nodes in zone "c", but needs at least 3"#,
    );
    assert_invalid(
        |config| config.cells[0].nodes[0].zone = "d".to_owned(),
        r#"cell1-gateway-a1 is in zone "d", which is not listed in zones"#,
    );
}

#[test]
fn rejects_shared_identity() {
    assert_invalid(
        |config| config.cells[0].nodes[1].id = NodeId(1),
        "id 1 is used by both cell1-gateway-a1 and cell1-gateway-b1",
    );
    assert_invalid(
        |config| config.cells[1].nodes[0].address = config.cells[0].nodes[0].address.clone(),
        "address 127.0.0.1:7001 is used by both cell1-gateway-a1 and cell2-gateway-a1",
    );
    assert_invalid(
        |config| config.cells[0].nodes[1].data_dir = "data/cell1-gateway-a1".into(),
        "data_dir 127.0.0.1:data/cell1-gateway-a1 is used by both cell1-gateway-a1 and \
         cell1-gateway-b1",
    );
    assert_invalid(
        |config| config.cells[1].secret = config.cells[0].secret.clone(),
        "cell1 and cell2 must not have the same secret",
    );
}

#[test]
fn rejects_invalid_fields() {
    assert_invalid(
        |config| config.cells[0].settings.failure_timeout_ms = 5,
        "failure_timeout_ms of cell1 is 5, but must be from 100 to 60000",
    );
    assert_invalid(
        |config| config.cells[0].nodes[0].client_address = None,
        r#"cell1-gateway-a1 must have a client_address if and only if its role is "gateway""#,
    );
    assert_invalid(
        |config| config.cells[0].nodes[0].role = Role::Control,
        r#"the role of cell1-gateway-a1 must be "log", "compute" or "gateway""#,
    );
    assert_invalid(
        |config| config.control.secret = Secret::new("short"),
        "the secret of control must have at least 16 characters",
    );
}

#[test]
fn requires_tls_off_loopback_unless_turned_off_by_name() {
    let mut config = build_config();
    config.control.address = "control.example.com:7000".parse().unwrap();
    assert_eq!(
        config.validate().unwrap_err().to_string(),
        "control listens on control.example.com:7000, which is not a loopback address: set \
         security.tls_dir, or set security.allow_plaintext = true to run without TLS"
    );
    config.security.allow_plaintext = true;
    assert_eq!(config.validate(), Ok(()));
}
