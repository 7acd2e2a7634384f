//! A private certificate authority, and a certificate for every process of a region.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use celldb_config::{Process, RegionConfig, write_private_file};
use celldb_protocol::map::Role;
use celldb_transport::get_certificate_name;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

const VALIDITY: Duration = Duration::days(3650);
/// Certificates are backdated, so that a machine with a slow clock accepts them.
const MAX_CLOCK_SKEW: Duration = Duration::days(1);

/// Creates the certificates and keys that are missing from `security.tls_dir`, and returns the
/// paths of the new certificates.
pub fn create_certificates(config: &RegionConfig) -> anyhow::Result<Vec<PathBuf>> {
    let get_files = |name| {
        config
            .security
            .get_tls_files(name)
            .context("the configuration does not set security.tls_dir")
    };
    let ca_certificate = get_files(&config.control.name)?.ca_certificate;
    let ca_key_path = ca_certificate.with_extension("key");
    let mut created_paths = Vec::new();
    if !ca_certificate.exists() {
        fs::create_dir_all(ca_certificate.with_file_name(""))?;
        let key = KeyPair::generate()?;
        write_pair(
            &ca_certificate,
            &build_authority_params()?.self_signed(&key)?,
            &ca_key_path,
            &key,
        )?;
        created_paths.push(ca_certificate);
    }
    for process in config.list_processes() {
        let files = get_files(process.name)?;
        if !files.certificate.exists() {
            let ca_key = fs::read_to_string(&ca_key_path)
                .with_context(|| format!("cannot read the CA key {}", ca_key_path.display()))?;
            let issuer = Issuer::new(build_authority_params()?, KeyPair::from_pem(&ca_key)?);
            let key = KeyPair::generate()?;
            let certificate = build_process_params(config, process)?.signed_by(&key, &issuer)?;
            write_pair(&files.certificate, &certificate, &files.key, &key)?;
            created_paths.push(files.certificate);
        }
    }
    Ok(created_paths)
}

/// Writes the certificate last, because its presence marks the pair as complete.
fn write_pair(
    certificate_path: &Path,
    certificate: &rcgen::Certificate,
    key_path: &Path,
    key: &KeyPair,
) -> anyhow::Result<()> {
    write_private_file(key_path, key.serialize_pem().as_bytes())?;
    Ok(write_private_file(certificate_path, certificate.pem().as_bytes())?)
}

fn build_authority_params() -> anyhow::Result<CertificateParams> {
    let mut params = build_params("celldb region CA", Vec::new())?;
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
    let mut params = build_params(process.name, names.into_iter().collect())?;
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

fn build_params(
    common_name: &str,
    alternative_names: Vec<String>,
) -> anyhow::Result<CertificateParams> {
    let mut params = CertificateParams::new(alternative_names)?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = OffsetDateTime::now_utc() - MAX_CLOCK_SKEW;
    params.not_after = OffsetDateTime::now_utc() + VALIDITY;
    Ok(params)
}
