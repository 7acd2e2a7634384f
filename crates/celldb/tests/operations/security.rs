//! Authentication, TLS, and the independence of serving nodes from control.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::process::Stdio;

use celldb_config::{Process, RegionConfig, Secret};
use celldb_control::{create_certificates, get_status, list_databases};
use celldb_protocol::map::Role;
use celldb_transport::{bind_listener, load_gateway_client_tls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::harness::{
    TestRegion, build_command, read_value, replace_hosts, wait_until, write_value,
};

pub fn enable_tls(config: &mut RegionConfig, directory: &Path) {
    config.security.tls_dir = Some(directory.join("tls"));
    create_certificates(config).unwrap();
}

/// Verifies the certificate and the host name, like `sslmode=verify-full`.
fn build_connector(config: &RegionConfig) -> MakeRustlsConnect {
    let files = config.security.get_tls_files("control").unwrap();
    MakeRustlsConnect::new(load_gateway_client_tls(&files.ca_certificate).unwrap())
}

/// Connects with the printed `url`.
pub async fn connect_with_tls(
    config: &RegionConfig,
    url: &str,
) -> Result<tokio_postgres::Client, tokio_postgres::Error> {
    let (url, root_path) = celldb_config::extract_tls_parameters(url);
    assert_eq!(
        root_path,
        config.security.get_tls_files("control").map(|files| files.ca_certificate)
    );
    let (client, connection) = tokio_postgres::connect(&url, build_connector(config)).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn get_refusal(config: &RegionConfig) -> String {
    list_databases(config).await.unwrap_err().root_cause().to_string()
}

#[tokio::test]
async fn requires_tls_and_secret() {
    let region = TestRegion::start_with(1, enable_tls).await;
    let (config, url) = (region.get_config(), region.create_database("shop").await);
    let router = &config.routers[0];
    for url in [
        replace_hosts(&url, &router.client_address),
        replace_hosts(&url, &router.cell_addresses["cell1"]),
        url,
    ] {
        let (plaintext_url, _) = url.split_once("&sslmode=verify-full&sslrootcert=").unwrap();
        assert_eq!(read_value(plaintext_url).await, Err("28000".to_owned()));
        let client =
            connect_with_tls(config, &format!("{url}&channel_binding=require")).await.unwrap();
        assert_eq!(client.query_one("SELECT 6 * 7", &[]).await.unwrap().get::<_, i32>(0), 42);
    }
    assert!(region.run("db export shop").await.unwrap().ends_with("\nCOMMIT;\n"));
    assert_eq!(region.run("certs create").await.unwrap(), "");

    let mut wrong_config = config.clone();
    wrong_config.control.secret = Secret::generate();
    assert_eq!(get_refusal(&wrong_config).await, "the peer has a different secret");

    // This caller has the secret and trusts the region, but its certificate is from another CA.
    let mut wrong_config = config.clone();
    let other_directory = region.directory.path().join("other");
    enable_tls(&mut wrong_config, &other_directory);
    fs::copy(region.directory.path().join("tls/ca.crt"), other_directory.join("tls/ca.crt"))
        .unwrap();
    assert!(list_databases(&wrong_config).await.is_err());

    wrong_config.security.tls_dir = None;
    assert_eq!(get_refusal(&wrong_config).await, "TLS is enabled on only one side");
}

#[tokio::test]
async fn router_serves_clients_with_and_without_tls_if_plaintext_is_allowed() {
    let region = TestRegion::start_with(1, |config, directory| {
        enable_tls(config, directory);
        config.security.allow_plaintext = true;
    })
    .await;
    let (config, url) = (region.get_config(), region.create_database("shop").await);
    let url = replace_hosts(&url, &config.routers[0].client_address);
    connect_with_tls(config, &format!("{url}&channel_binding=require")).await.unwrap();

    // libpq refuses an offer of channel binding on a connection without TLS.
    let mut socket = TcpStream::connect(config.routers[0].client_address.as_tuple()).await.unwrap();
    socket.write_all(b"\0\0\0\x13\0\x03\0\0user\0shop\0\0").await.unwrap();
    let mut offer = [0; 24];
    socket.read_exact(&mut offer).await.unwrap();
    assert_eq!(&offer, b"R\0\0\0\x17\0\0\0\x0aSCRAM-SHA-256\0\0");
}

#[tokio::test]
async fn processes_run_without_the_control_secret() {
    let region = TestRegion::start(2).await;
    let (config, mut children) = (region.get_config(), Vec::new());
    let contains =
        |text: &str, secret: &Secret| text.contains(str::from_utf8(secret.as_bytes()).unwrap());
    let is_selected = |process: &Process| process.zone == "b" && process.role != Role::Control;
    for process in config.list_processes().filter(is_selected) {
        let text = region.run(&format!("config extract {}", process.name)).await.unwrap();
        assert!(!contains(&text, &config.control.secret), "{}", process.name);
        // The status page's token derives from the placeholder, which must not be predictable.
        assert_ne!(text, region.run(&format!("config extract {}", process.name)).await.unwrap());
        for cell in &config.cells {
            let is_needed = process.cell == Some(&cell.name)
                || matches!(process.role, Role::Gateway | Role::Compute);
            assert_eq!(contains(&text, &cell.secret), is_needed, "{}", process.name);
        }
        let path = region.directory.path().join(format!("{}.toml", process.name));
        fs::write(&path, text).unwrap();
        region.region.kill_node(process.name).unwrap();
        let mut command = build_command(["node", "--name", process.name, "--config"]);
        children.push(command.arg(path).stderr(Stdio::null()).spawn().unwrap());
    }
    wait_until("every process answers", async || {
        get_status(config).await.unwrap().nodes.iter().all(|node| node.is_up)
    })
    .await;
    region.wait_until_healthy().await;
    let url = region.create_database("shop").await;
    write_value(&url, 1).await;
    let router_url = replace_hosts(&url, &config.routers[1].client_address);
    wait_until("the router has the route", async || read_value(&router_url).await == Ok(1)).await;
}

#[tokio::test]
async fn ends_tls_cleanly_after_cancel_request() {
    const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
    const CANCEL_REQUEST: [u8; 16] = [0, 0, 0, 16, 4, 210, 22, 46, 0, 0, 0, 1, 0, 0, 0, 2];
    let region = TestRegion::start_with(1, enable_tls).await;
    let config = region.get_config();
    let router = &config.routers[0];
    let gateway = config.cells[0].list_nodes(Role::Gateway).next().unwrap();
    let gateway_address = gateway.client_address.as_ref().unwrap();
    for address in [gateway_address, &router.client_address, &router.cell_addresses["cell1"]] {
        let mut socket = TcpStream::connect(address.as_tuple()).await.unwrap();
        socket.write_all(&TLS_REQUEST).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), b'S');
        let connector = MakeTlsConnect::<TcpStream>::make_tls_connect(
            &mut build_connector(config),
            &address.host,
        );
        let mut stream = connector.unwrap().connect(socket).await.unwrap();
        stream.write_all(&CANCEL_REQUEST).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(stream.read(&mut [0]).await.map_err(|error| error.kind()), Ok(0), "{address}");
    }
}

#[tokio::test]
async fn rotates_password_and_logs_no_secret() {
    let region = TestRegion::start(1).await;
    let old_url = region.create_database("shop").await;
    write_value(&old_url, 1).await;
    let new_url = region.run("db rotate-password shop").await.unwrap().trim_end().to_owned();
    assert_eq!(read_value(&old_url).await, Err("28P01".to_owned()));
    assert_eq!(read_value(&new_url).await, Ok(1));

    let config = region.get_config();
    let passwords = [&old_url, &new_url].map(|url| url.split([':', '@']).nth(2).unwrap());
    let secrets = [&config.control.secret, &config.cells[0].secret]
        .map(|secret| str::from_utf8(secret.as_bytes()).unwrap());
    let mut outputs = vec![region.run("status --json").await.unwrap(), format!("{config:?}")];
    for process in config.list_processes() {
        outputs.push(fs::read_to_string(region.region.get_log_path(process.name)).unwrap());
    }
    for node in region.region.list_nodes() {
        outputs.push(fs::read_to_string(format!("/proc/{}/cmdline", node.pid.unwrap())).unwrap());
    }
    for output in outputs {
        assert!(
            !passwords.iter().chain(&secrets).any(|secret| output.contains(secret)),
            "{output}"
        );
    }
}

#[tokio::test]
async fn serving_nodes_never_dial_control() {
    let region = TestRegion::start(1).await;
    let (config, url) = (region.get_config(), region.create_database("shop").await);
    let router_url = replace_hosts(&url, &config.routers[1].client_address);
    write_value(&url, 1).await;
    region.region.kill_node("control").unwrap();
    let listener = bind_listener(&config.control.address).unwrap();

    // A cold start, a look-up of an unknown name, and the loss of a zone.
    let processes: Vec<_> =
        config.list_processes().filter(|process| process.role != Role::Control).collect();
    processes.iter().for_each(|process| region.region.kill_node(process.name).unwrap());
    processes.iter().for_each(|process| region.region.start_node(process.name).unwrap());
    // The status query is an administrator's call, and would itself dial control.
    let mut status_config = config.clone();
    status_config.control.address = config.routers[0].address.clone();
    wait_until("the cell is healthy", async || {
        get_status(&status_config).await.unwrap().is_healthy()
    })
    .await;
    wait_until("the router serves", async || read_value(&router_url).await == Ok(1)).await;
    for url in [&url, &router_url] {
        assert_eq!(read_value(&url.replace("/shop?", "/other?")).await, Err("3D000".to_owned()));
    }
    for process in processes.iter().filter(|process| process.zone == "a") {
        region.region.kill_node(process.name).unwrap();
    }
    wait_until("the survivors serve", async || read_value(&router_url).await == Ok(1)).await;

    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
