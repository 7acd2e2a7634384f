//! A process's certificate files: reading them, reloading them, and reporting when they expire.

use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock, Weak};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use celldb_config::TlsFiles;
use tokio_rustls::rustls::pki_types::pem::PemObject;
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
            key: PrivateKeyDer::from_pem_file(&files.key)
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

pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| TlsError::Read { path: path.to_owned(), error })
}
