//! A process's certificate files: reading them, reloading them, and reporting when they expire.

use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock, Weak};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, io, thread};

use celldb_config::TlsFiles;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::TlsError;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The content of [`TlsFiles`].
#[derive(PartialEq)]
pub(crate) struct Credentials {
    pub authorities: Vec<CertificateDer<'static>>,
    pub chain: Vec<CertificateDer<'static>>,
    pub key: PrivateKeyDer<'static>,
}

impl Credentials {
    fn read(files: &TlsFiles) -> Result<Self, TlsError> {
        Ok(Self {
            authorities: read_certificates(&files.ca_certificate)?,
            key: read_pem_file(&files.key)
                .map_err(pem::Error::Io)
                .and_then(|text| PrivateKeyDer::from_pem_slice(text.as_bytes()))
                .map_err(|error| TlsError::Read { path: files.key.clone(), error })?,
            chain: read_certificates(&files.certificate)?,
        })
    }

    fn export_expiry_times(&self) {
        for (kind, certificates) in [("node", &self.chain), ("authority", &self.authorities)] {
            let unix_time =
                find_expiry_time(certificates).map(|time| time.duration_since(UNIX_EPOCH));
            if let Some(Ok(unix_time)) = unix_time {
                metrics::gauge!("celldb_certificate_expiry_time_seconds", "certificate" => kind)
                    .set(unix_time);
            }
        }
    }
}

type Builder<T> = fn(&Credentials) -> Result<T, TlsError>;

/// A value that a thread builds again whenever the files change, so no handshake waits for a disk.
#[derive(Debug)]
pub(crate) struct Reloadable<T>(RwLock<T>);

impl<T: Clone + Send + Sync + 'static> Reloadable<T> {
    pub fn load(files: &TlsFiles, build: Builder<T>) -> Result<Arc<Self>, TlsError> {
        let credentials = Credentials::read(files)?;
        let value = Arc::new(Self(RwLock::new(build(&credentials)?)));
        credentials.export_expiry_times();
        let (target, files) = (Arc::downgrade(&value), files.clone());
        let reload = move || Self::reload_until_dropped(&target, &files, credentials, build);
        thread::Builder::new().name("certificates".into()).spawn(reload)?;
        Ok(value)
    }

    pub fn get_current(&self) -> T {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Keeps the last value while the files are unusable, as they are in the middle of a copy.
    fn reload_until_dropped(
        target: &Weak<Self>,
        files: &TlsFiles,
        mut current: Credentials,
        build: Builder<T>,
    ) {
        let mut last_error = None;
        while let Some(target) = target.upgrade() {
            let result = Credentials::read(files).and_then(|credentials| {
                if credentials != current {
                    *target.0.write().unwrap_or_else(PoisonError::into_inner) =
                        build(&credentials)?;
                    credentials.export_expiry_times();
                    current = credentials;
                    tracing::info!("reloaded {}", files.certificate.display());
                }
                Ok(())
            });
            let error = result.err().map(|error| error.to_string());
            if let Some(message) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!("keeping the previous certificates: {message}");
            }
            last_error = error;
            drop(target);
            thread::sleep(RELOAD_INTERVAL);
        }
    }
}

/// Returns when the first of the certificates in the PEM file at `path` expires, if it has any.
pub fn read_expiry_time(path: &Path) -> Option<SystemTime> {
    find_expiry_time(&read_certificates(path).ok()?)
}

fn find_expiry_time(certificates: &[CertificateDer]) -> Option<SystemTime> {
    let parsed = certificates.iter().filter_map(|bytes| Certificate::from_der(bytes).ok());
    parsed.map(|certificate| certificate.tbs_certificate.validity.not_after.to_system_time()).min()
}

/// Returns the text of a PEM file without byte order marks, blank lines and whitespace around lines.
/// The PEM parsers reject a section that has those, or skip it silently.
pub fn read_pem_file(path: &Path) -> io::Result<String> {
    let text = String::from_utf8_lossy(&fs::read(path)?).replace('\u{feff}', "");
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
    Ok(lines.flat_map(|line| [line, "\n"]).collect())
}

pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    read_pem_file(path)
        .map_err(pem::Error::Io)
        .and_then(|text| CertificateDer::pem_slice_iter(text.as_bytes()).collect())
        .map_err(|error| TlsError::Read { path: path.to_owned(), error })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_every_certificate_of_an_edited_bundle() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("ca.crt");
        let text = "-----BEGIN CERTIFICATE-----\nAQID\n-----END CERTIFICATE-----\n";
        for variant in [
            format!("\u{feff}{text}"),
            format!("{text}\n \n"),
            text.replace('\n', "\r\n"),
            text.replace('\n', " \t\n"),
        ] {
            fs::write(&path, variant.repeat(2)).unwrap();
            let expected = vec![CertificateDer::from(vec![1, 2, 3]); 2];
            assert_eq!(read_certificates(&path).unwrap(), expected, "{variant:?}");
            assert_eq!(read_pem_file(&path).unwrap(), text.repeat(2));
        }
    }
}
