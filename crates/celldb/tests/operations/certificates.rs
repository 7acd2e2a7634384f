//! The expiry and renewal of certificates.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use celldb_config::RegionConfig;
use celldb_protocol::map::Role;
use celldb_transport::get_certificate_name;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

use crate::harness::{TestRegion, replace_hosts, wait_until};
use crate::metrics::read_metric;
use crate::security::{connect_with_tls, enable_tls};

const DAY: Duration = Duration::from_secs(86_400);
const GATEWAY: &str = "cell1-gateway-a1";

fn read_key(path: &Path) -> KeyPair {
    KeyPair::from_pem(&fs::read_to_string(path).unwrap()).unwrap()
}

fn build_authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "celldb region CA");
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params
}

/// Replaces the authority's certificate by one that expires in ten days, and every other one by one
/// that has expired.
fn expire_certificates(config: &RegionConfig) {
    let ca_path = config.security.get_tls_files(GATEWAY).unwrap().ca_certificate;
    let ca_key = read_key(&ca_path.with_extension("key"));
    let mut ca_params = build_authority_params();
    ca_params.not_after = (SystemTime::now() + 10 * DAY).into();
    fs::write(ca_path, ca_params.self_signed(&ca_key).unwrap().pem()).unwrap();
    let issuer = Issuer::new(ca_params, ca_key);
    for process in config.list_processes() {
        let files = config.security.get_tls_files(process.name).unwrap();
        let names = [get_certificate_name(process.name), process.address.host.clone()];
        let mut params = CertificateParams::new(names).unwrap();
        params.not_after = (SystemTime::now() - DAY).into();
        let certificate = params.signed_by(&read_key(&files.key), &issuer).unwrap();
        fs::write(files.certificate, certificate.pem()).unwrap();
    }
}

/// Waits until every process reports `expected_days` for its own certificate and the authority's.
async fn wait_for_remaining_days(region: &TestRegion, expected_days: [f64; 2]) {
    for process in region.get_config().list_processes() {
        for (kind, expected) in ["node", "authority"].into_iter().zip(expected_days) {
            let label = format!("certificate=\"{kind}\"");
            wait_until("the metric shows the new certificate", async || {
                let metric = "celldb_certificate_expiry_time_seconds";
                let expiry = read_metric(region, process.name, metric, &label).await.unwrap();
                let remaining_seconds = expiry - UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
                (remaining_seconds / DAY.as_secs_f64()).round() == expected
            })
            .await;
        }
    }
}

#[tokio::test]
async fn reports_expiry_and_loads_renewed_certificates_without_restart() {
    let region = TestRegion::start_with(1, enable_tls).await;
    let (config, url) = (region.get_config(), region.create_database("shop").await);
    let urls = [replace_hosts(&url, &config.routers[0].client_address), url];
    let can_connect = async |url: &str| connect_with_tls(config, url).await.is_ok();

    expire_certificates(config);
    wait_for_remaining_days(&region, [-1.0, 10.0]).await;
    for url in &urls {
        wait_until("clients see the expired certificate", async || !can_connect(url).await).await;
    }
    let warning_count = celldb_control::list_expiry_warnings(config).len();
    assert_eq!(warning_count, config.list_processes().count() + 1);

    assert_eq!(region.run("certs renew").await.unwrap().lines().count(), warning_count);
    wait_for_remaining_days(&region, [3.0 * 365.0, 30.0 * 365.0]).await;
    region.wait_until_healthy().await;
    for url in &urls {
        wait_until("clients see the renewed certificate", async || can_connect(url).await).await;
    }
    assert!(!region.run("certs renew").await.unwrap().contains("ca.crt"));
    assert_eq!(region.region.reap_exited_nodes(), []);
}

/// Enables TLS with certificates that an authority has signed with Ed25519.
fn enable_ed25519_tls(config: &mut RegionConfig, directory: &Path) {
    enable_tls(config, directory);
    let ca_path = config.security.get_tls_files(GATEWAY).unwrap().ca_certificate;
    let (ca_params, ca_key) =
        (build_authority_params(), KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap());
    fs::write(ca_path, ca_params.self_signed(&ca_key).unwrap().pem()).unwrap();
    let issuer = Issuer::new(ca_params, ca_key);
    for process in config.list_processes() {
        let files = config.security.get_tls_files(process.name).unwrap();
        let names = [get_certificate_name(process.name), process.address.host.clone()];
        let params = CertificateParams::new(names).unwrap();
        let certificate = params.signed_by(&read_key(&files.key), &issuer).unwrap();
        fs::write(files.certificate, certificate.pem()).unwrap();
    }
}

#[tokio::test]
async fn printed_url_and_commands_work_with_certificates_without_channel_binding() {
    let region = TestRegion::start_with(1, enable_ed25519_tls).await;
    let (config, url) = (region.get_config(), region.create_database("shop").await);
    connect_with_tls(config, &url).await.unwrap();
    for command in ["db export shop", "db connections shop"] {
        region.run(command).await.unwrap();
    }
    // Control's machine need not have the certificates of the gateways and routers.
    for process in config.list_processes().filter(|process| process.client_address.is_some()) {
        fs::remove_file(config.security.get_tls_files(process.name).unwrap().certificate).unwrap();
    }
    assert_eq!(region.run("db url shop").await.unwrap().trim_end(), url);
}

#[tokio::test]
async fn ignores_and_refuses_files_whose_keys_do_not_match() {
    let region = TestRegion::start_with(1, enable_tls).await;
    let files = region.get_config().security.get_tls_files(GATEWAY).unwrap();
    for path in [files.key, files.ca_certificate.with_extension("key")] {
        fs::write(path, KeyPair::generate().unwrap().serialize_pem()).unwrap();
    }
    wait_until("the gateway has read the key", async || {
        let log = fs::read_to_string(region.region.get_log_path(GATEWAY)).unwrap();
        log.contains("keeping the previous certificates")
    })
    .await;
    region.wait_until_healthy().await;
    let error = region.run("certs renew").await.unwrap_err();
    assert!(error.contains("ca.crt is not the certificate"), "{error}");
}

#[tokio::test]
async fn reports_outage_while_key_file_of_observer_is_unreadable() {
    let region = TestRegion::start_with(1, enable_tls).await;
    let is_available = async || read_metric(&region, GATEWAY, "celldb_cell_available", "").await;
    wait_until("the cell is available", async || is_available().await == Some(1.0)).await;
    fs::write(region.get_config().security.get_tls_files(GATEWAY).unwrap().key, "").unwrap();
    for node in region.get_config().cells[0].list_nodes(Role::Compute) {
        region.region.kill_node(&node.name).unwrap();
    }
    wait_until("the gateway reports the outage", async || is_available().await == Some(0.0)).await;
}

#[tokio::test]
async fn keeps_authority_and_needs_only_internal_names() {
    let region = TestRegion::start_with(1, |config, directory| {
        enable_tls(config, directory);
        let ca_path = config.security.get_tls_files(GATEWAY).unwrap().ca_certificate;
        let ca_key = read_key(&ca_path.with_extension("key"));
        let issuer = Issuer::new(build_authority_params(), ca_key);
        for process in config.list_processes() {
            let files = config.security.get_tls_files(process.name).unwrap();
            let params = CertificateParams::new([get_certificate_name(process.name)]).unwrap();
            let certificate = params.signed_by(&read_key(&files.key), &issuer).unwrap();
            fs::write(files.certificate, certificate.pem()).unwrap();
        }
    })
    .await;
    region.create_database("shop").await;
    region.run("db connections shop").await.unwrap();

    let ca_path = region.get_config().security.get_tls_files(GATEWAY).unwrap().ca_certificate;
    let key_path = ca_path.with_extension("key");
    let key = fs::read(&key_path).unwrap();
    fs::remove_file(&ca_path).unwrap();
    region.run("certs create").await.unwrap();
    assert!(fs::read(&key_path).unwrap() == key, "the authority's key was replaced");
    region.run("db export shop").await.unwrap();
    [ca_path, key_path].iter().for_each(|path| fs::remove_file(path).unwrap());
    let error = region.run("certs create").await.unwrap_err();
    assert!(error.contains("belongs to an authority whose files are missing"), "{error}");
}
