//! A private certificate authority, and a certificate for every process of a region.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use celldb_config::{Process, RegionConfig, TlsFiles, write_private_file};
use celldb_protocol::map::Role;
use celldb_transport::{get_certificate_name, read_expiry_time, read_pem_file};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use time::{Duration, OffsetDateTime};
use x509_cert::Certificate;
use x509_cert::der::{Decode, DecodePem};

/// Every client has a copy of the authority's certificate, so it outlasts many renewals.
const AUTHORITY_VALIDITY: Duration = Duration::days(30 * 365);
const PROCESS_VALIDITY: Duration = Duration::days(3 * 365);
/// Certificates are backdated, so that a machine with a slow clock accepts them.
const MAX_CLOCK_SKEW: Duration = Duration::days(1);
/// As in the alert `CertificateExpiring`.
const EXPIRY_WARNING_PERIOD: Duration = Duration::days(90);

/// Creates the certificates and keys that are missing from `security.tls_dir`, and returns the
/// paths of the new certificates.
pub fn create_certificates(config: &RegionConfig) -> anyhow::Result<Vec<PathBuf>> {
    let ca_path = get_files(config, &config.control.name)?.ca_certificate;
    let mut created_paths = Vec::new();
    if !ca_path.exists() {
        fs::create_dir_all(ca_path.with_file_name(""))?;
        let key_path = ca_path.with_extension("key");
        if !key_path.exists() {
            for process in config.list_processes() {
                let path = get_files(config, process.name)?.certificate;
                ensure!(
                    !path.exists(),
                    "{} belongs to an authority whose files are missing; bring ca.crt and ca.key \
                     back, or delete every certificate to start a new one",
                    path.display()
                );
            }
            create_key(&key_path)?;
        }
        created_paths.push(sign_authority_certificate(ca_path)?);
    }
    for process in config.list_processes() {
        let files = get_files(config, process.name)?;
        if !files.certificate.exists() {
            let issuer = load_issuer(&files.ca_certificate)?;
            create_key(&files.key)?;
            created_paths.push(sign_process_certificate(config, process, &issuer)?);
        }
    }
    Ok(created_paths)
}

/// Signs every process's certificate again, and the authority's if it would expire before them.
/// Returns their paths.
///
/// The keys stay the same. Old and new files therefore verify each other, and can be distributed in
/// any order.
pub fn renew_certificates(config: &RegionConfig) -> anyhow::Result<Vec<PathBuf>> {
    let ca_path = get_files(config, &config.control.name)?.ca_certificate;
    let issuer = load_issuer(&ca_path)?;
    let mut renewed_paths = Vec::new();
    if find_expiry_within(&ca_path, PROCESS_VALIDITY + EXPIRY_WARNING_PERIOD).is_some() {
        renewed_paths.push(sign_authority_certificate(ca_path)?);
    }
    for process in config.list_processes() {
        renewed_paths.push(sign_process_certificate(config, process, &issuer)?);
    }
    Ok(renewed_paths)
}

/// Describes each certificate in `security.tls_dir` that has expired or will soon.
pub fn list_expiry_warnings(config: &RegionConfig) -> Vec<String> {
    let files =
        config.list_processes().filter_map(|process| config.security.get_tls_files(process.name));
    let paths: BTreeSet<_> =
        files.flat_map(|files| [files.ca_certificate, files.certificate]).collect();
    let describe = |path: &PathBuf| {
        let date = find_expiry_within(path, EXPIRY_WARNING_PERIOD)?.date();
        Some(format!("the expiry date of {} is {date}; run `celldb certs renew`", path.display()))
    };
    paths.iter().filter_map(describe).collect()
}

fn find_expiry_within(path: &Path, period: Duration) -> Option<OffsetDateTime> {
    let expiry_time = OffsetDateTime::from(read_expiry_time(path)?);
    (expiry_time < OffsetDateTime::now_utc() + period).then_some(expiry_time)
}

fn get_files(config: &RegionConfig, name: &str) -> anyhow::Result<TlsFiles> {
    config.security.get_tls_files(name).context("the configuration does not set security.tls_dir")
}

/// Every login needs a signature, which costs many times as much on P-384, the library's default.
fn create_key(path: &Path) -> anyhow::Result<()> {
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok(write_private_file(path, key.serialize_pem().as_bytes())?)
}

fn read_key(path: &Path) -> anyhow::Result<KeyPair> {
    let read = || anyhow::Ok(KeyPair::from_pem(&read_pem_file(path)?)?);
    read().with_context(|| format!("cannot read the key {}", path.display()))
}

/// Fails for another authority's certificate, which would not verify what this module signs.
fn load_issuer(ca_path: &Path) -> anyhow::Result<Issuer<'static, KeyPair>> {
    let key = read_key(&ca_path.with_extension("key"))?;
    let expected = Certificate::from_der(build_authority_params()?.self_signed(&key)?.der())?;
    let expected = expected.tbs_certificate;
    let is_own = |Certificate { tbs_certificate: actual, .. }| {
        actual.subject == expected.subject
            && actual.subject_public_key_info == expected.subject_public_key_info
    };
    ensure!(
        Certificate::from_pem(read_pem_file(ca_path)?).is_ok_and(is_own),
        "{} is not the certificate that `celldb certs create` made for ca.key",
        ca_path.display()
    );
    Ok(Issuer::new(build_authority_params()?, key))
}

fn sign_authority_certificate(path: PathBuf) -> anyhow::Result<PathBuf> {
    let key = read_key(&path.with_extension("key"))?;
    write_private_file(&path, build_authority_params()?.self_signed(&key)?.pem().as_bytes())?;
    Ok(path)
}

fn sign_process_certificate(
    config: &RegionConfig,
    process: Process,
    issuer: &Issuer<KeyPair>,
) -> anyhow::Result<PathBuf> {
    let files = get_files(config, process.name)?;
    let certificate =
        build_process_params(config, process)?.signed_by(&read_key(&files.key)?, issuer)?;
    write_private_file(&files.certificate, certificate.pem().as_bytes())?;
    Ok(files.certificate)
}

fn build_authority_params() -> anyhow::Result<CertificateParams> {
    let mut params = build_params("celldb region CA", Vec::new(), AUTHORITY_VALIDITY)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

/// Besides the name that peers verify, a certificate has every host name that clients may verify.
/// A router's per-cell port passes TLS through, so a gateway's certificate has those hosts too.
fn build_process_params(
    config: &RegionConfig,
    process: Process,
) -> anyhow::Result<CertificateParams> {
    let router_addresses = config.routers.iter().filter_map(|router| {
        router.cell_addresses.get(process.cell.filter(|_| process.role == Role::Gateway)?)
    });
    let hosts = process
        .client_address
        .into_iter()
        .chain(router_addresses)
        .map(|address| address.host.clone());
    let names: BTreeSet<_> = hosts.chain([get_certificate_name(process.name)]).collect();
    let mut params = build_params(process.name, names.into_iter().collect(), PROCESS_VALIDITY)?;
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

fn build_params(
    common_name: &str,
    alternative_names: Vec<String>,
    validity: Duration,
) -> anyhow::Result<CertificateParams> {
    let mut params = CertificateParams::new(alternative_names)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = OffsetDateTime::now_utc() - MAX_CLOCK_SKEW;
    params.not_after = OffsetDateTime::now_utc() + validity;
    Ok(params)
}
