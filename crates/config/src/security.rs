//! Where certificates and keys are stored.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The `[security]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SecurityConfig {
    /// Enables mutual TLS between nodes and TLS for clients. Holds `ca.crt`, and `NAME.crt` and
    /// `NAME.key` for each process that runs on the machine.
    pub tls_dir: Option<PathBuf>,
    /// Without `tls_dir`: permits addresses other than loopback. With it: also accepts PostgreSQL
    /// clients that do not use TLS.
    pub allow_plaintext: bool,
    /// The `sslrootcert` of printed URLs: where clients keep their copy of `ca.crt`. The default is
    /// the file in `tls_dir`.
    pub client_root_certificate: Option<PathBuf>,
}

/// The PEM files of one process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TlsFiles {
    pub ca_certificate: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl SecurityConfig {
    /// Returns the files of the process named `node_name`, or `None` if TLS is off.
    pub fn get_tls_files(&self, node_name: &str) -> Option<TlsFiles> {
        let directory = self.tls_dir.as_ref()?;
        Some(TlsFiles {
            ca_certificate: self.get_ca_certificate()?,
            certificate: directory.join(format!("{node_name}.crt")),
            key: directory.join(format!("{node_name}.key")),
        })
    }

    pub(crate) fn get_ca_certificate(&self) -> Option<PathBuf> {
        Some(self.tls_dir.as_ref()?.join("ca.crt"))
    }

    /// Returns whether gateways and routers refuse PostgreSQL clients that do not use TLS.
    pub fn is_client_tls_required(&self) -> bool {
        self.tls_dir.is_some() && !self.allow_plaintext
    }
}
