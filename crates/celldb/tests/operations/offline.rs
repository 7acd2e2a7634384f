//! Commands that need no running region.

use std::fs;
use std::net::Shutdown;
use std::path::{Path, PathBuf};

use celldb_config::{LocalLayout, PortReservation, RegionConfig};

use crate::harness::{build_command, build_failure, run_command, run_with_config};

fn write_config(directory: &Path) -> (RegionConfig, PathBuf, PortReservation) {
    let layout = LocalLayout::default();
    let ports = PortReservation::reserve(layout.get_port_count()).unwrap();
    let config = layout.build_config(directory, ports.get_base_port());
    let path = directory.join("region.toml");
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    (config, path, ports)
}

#[tokio::test]
async fn explains_missing_and_invalid_configuration() {
    let directory = tempfile::tempdir().unwrap();
    assert_eq!(
        run_command(build_command(["status"]).current_dir(&directory)).await,
        build_failure(
            "no configuration: pass --config FILE, set CELLDB_CONFIG, or run `celldb dev` in this directory"
        )
    );
    let (config, path, _ports) = write_config(directory.path());
    assert_eq!(
        run_with_config(&path, "node --name nobody").await,
        build_failure(r#"the configuration has no node named "nobody""#)
    );
    fs::write(&path, config.to_toml().unwrap().replace("group_count = 64", "group_count = 0"))
        .unwrap();
    assert_eq!(
        run_command(build_command(["node", "--name", "control"]).env("CELLDB_CONFIG", &path)).await,
        build_failure(format!(
            "invalid configuration file {}: group_count of cell1 is 0, but must be from 2 to 1024",
            path.display()
        ))
    );
}

#[tokio::test]
async fn names_port_that_is_in_use() {
    let directory = tempfile::tempdir().unwrap();
    let (config, path, ports) = write_config(directory.path());
    for name in ["cell1-gateway-a1", "cell1-compute-a1", "cell1-log-a1", "control"] {
        let address = config.get_process(name).unwrap().address;
        let listener = address.bind_socket().unwrap();
        listener.listen(1).unwrap();
        let expected = format!("cannot listen on {address}: Address already in use (os error 98)");
        let output = run_with_config(&path, &format!("node --name {name}")).await.unwrap_err();
        assert_eq!(output.lines().last().unwrap(), format!("error: {expected}"));

        let mut dev =
            build_command(["dev", "--base-port", &ports.get_base_port().to_string(), "--data-dir"]);
        assert_eq!(
            run_command(dev.arg(directory.path())).await,
            build_failure(format!("cannot start {name}: {expected}"))
        );
        // Closing is not enough: a child that another test is forking may hold the socket open.
        listener.shutdown(Shutdown::Both).unwrap();
    }
}

#[tokio::test]
async fn reports_region_that_is_down() {
    let directory = tempfile::tempdir().unwrap();
    let (config, path, _ports) = write_config(directory.path());
    assert_eq!(
        run_with_config(&path, "db create shop").await,
        build_failure(format!(
            "cannot reach control at {}: Connection refused (os error 111)",
            config.control.address
        ))
    );
    let status = run_with_config(&path, "status").await.unwrap();
    assert!(status.contains("cell1 is unavailable; no log node serves the cell map"), "{status}");
}

#[tokio::test]
async fn accepts_example_configuration() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/region.toml");
    assert_eq!(
        run_with_config(&path, "config check").await,
        build_failure(r#"invalid configuration file PATH: the secret of cell1 must have at least 16 characters"#.replace("PATH", path.to_str().unwrap()))
    );
    let text = fs::read_to_string(&path).unwrap().replacen("CHANGE-ME", &"1".repeat(16), 1);
    let config = RegionConfig::parse(&text.replace("CHANGE-ME", &"2".repeat(16)), &path).unwrap();
    assert!(
        celldb_control::compute_database_limit(&config, &config.cells[0]).database_count >= 4000
    );
}

#[tokio::test]
async fn requires_archive_off_loopback_unless_turned_off_by_name() {
    let template = include_str!("../../../../deploy/region.toml");
    let template = template.replacen("CHANGE-ME", &"1".repeat(16), 1);
    let template = template.replace("CHANGE-ME", &"2".repeat(16));
    let file = tempfile::NamedTempFile::new().unwrap();
    let check_config = async |text: &str| {
        fs::write(&file, text).unwrap();
        run_with_config(file.path(), "config check").await
    };
    check_config(&template).await.unwrap();
    let text = template.replace("\narchive = ", "\n# archive = ");
    let error = check_config(&text).await.unwrap_err();
    assert!(error.contains("cell1 has no archive"), "{error}");
    let text = text.replace("[cells.settings]", "[cells.settings]\nallow_no_archive = true");
    check_config(&text).await.unwrap();
}

#[tokio::test]
async fn plans_pool_for_workload() {
    let arguments = "plan --databases 40000 --data-gib 200000 --requests-per-second 400000";
    let output = run_command(&mut build_command(arguments.split(' '))).await.unwrap();
    assert!(output.starts_with("Cells: 10, each with 4000 databases."), "{output}");
    let log_row = output.lines().find(|line| line.starts_with("log")).unwrap();
    assert_eq!(
        Vec::from_iter(log_row.split_whitespace()),
        ["log", "13", "39", "390", "log", "disk", "93%"]
    );
    assert!(output.contains("of which 799 GiB hold the log of 24 hours"), "{output}");
    assert!(output.ends_with(
        "planned_requests_per_second = 10.0\nplanned_connections = 2.0\nplanned_size_mib = 5120.0\n"
    ));
}

#[tokio::test]
async fn refuses_plan_whose_busiest_database_exceeds_one_owner() {
    let plan = async |options: &str| {
        let arguments = format!("plan --data-gib 100 --requests-per-second 40000 {options}");
        run_command(&mut build_command(arguments.split(' '))).await
    };
    let output = plan("--databases 4000").await.unwrap();
    assert!(output.contains("planned_busiest_requests_per_second = 4509\n"), "{output}");
    plan("--databases 20 --busiest-requests-per-second 3000").await.unwrap();
    for (options, expected_rate) in [
        ("--databases 20", 11_118),
        ("--databases 2 --busiest-requests-per-second 3000", 20_000),
        ("--databases 4000 --busiest-requests-per-second 36000", 36_000),
    ] {
        let error = plan(options).await.unwrap_err();
        assert!(error.contains(&format!("would get {expected_rate} requests")), "{error}");
    }
}

#[tokio::test]
async fn refuses_configuration_whose_busiest_database_exceeds_one_owner() {
    let template = include_str!("../../../../deploy/region.toml");
    let template = template.replacen("CHANGE-ME", &"1".repeat(16), 1);
    let template = template.replace("CHANGE-ME", &"2".repeat(16));
    let file = tempfile::NamedTempFile::new().unwrap();
    for setting in
        ["planned_requests_per_second = 20000.0", "planned_busiest_requests_per_second = 20000"]
    {
        fs::write(&file, template.replace("planned_requests_per_second = 2.5", setting)).unwrap();
        let error = run_with_config(file.path(), "config check").await.unwrap_err();
        assert!(error.contains("would get 20000 requests"), "{error}");
    }
}

#[tokio::test]
async fn explains_typing_mistakes_without_repeating_secrets() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("region.toml");
    let example = include_str!("../../../../deploy/region.toml");
    let example = example.replacen("CHANGE-ME", &"1".repeat(16), 1);
    let example = example.replace("CHANGE-ME", &"2".repeat(16));
    for (old, new, expected_end) in [
        (
            r#""1111111111111111""#,
            "1111111111111111",
            "column 10: secret must be a string in quotes",
        ),
        (
            "tls_dir = ",
            "tls_dir =\u{a0}",
            "column 10 (U+00A0): missing opening quote, expected `\"`",
        ),
        (
            r#"= "tls""#,
            r#"= "~/tls""#,
            r#""~/tls" must not be empty or start with ~, which only a shell expands"#,
        ),
        (
            "a1.db.example.com:7000",
            "0.0.0.0:7000",
            "gateway-a1 has the address 0.0.0.0:7000, but needs one that its peers and clients can dial",
        ),
        (
            "a2.db.example.com:7200",
            "A1.db.example.com:7200",
            "a1.db.example.com:7200 is used by both log-a1 and log-a2",
        ),
        ("celldb/log-a1", "celldb/gateway-a1/", "is used by both gateway-a1 and log-a1"),
        (
            r#"archive = { s3 = "s3://"#,
            r#"archive = { s3 = "s3://KEY:1111@"#,
            "endpoint belong in AWS_* variables",
        ),
    ] {
        fs::write(&path, example.replace(old, new)).unwrap();
        let error = run_with_config(&path, "config check").await.unwrap_err();
        assert!(error.trim_end().ends_with(expected_end) && !error.contains("1111"), "{error}");
    }

    let list_warnings = |text: &str| RegionConfig::parse(text, &path).unwrap().list_warnings();
    assert_eq!(list_warnings(&example), [""; 0]);
    assert_eq!(
        list_warnings(&example.replace("b1.db.example.com:7200", "a1.db.example.com:7201")),
        ["gateway-a1 and log-b1 are in different zones, but share the host a1.db.example.com"]
    );
}

#[tokio::test]
async fn logs_fatal_error_as_json() {
    let directory = tempfile::tempdir().unwrap();
    let (_, path, _ports) = write_config(directory.path());
    let output = run_with_config(&path, "node --name nobody --log-format json").await.unwrap_err();
    let line: serde_json::Value = serde_json::from_str(&output).unwrap();
    assert_eq!(line["level"], "ERROR");
    assert_eq!(line["fields"]["message"], r#"the configuration has no node named "nobody""#);
}
