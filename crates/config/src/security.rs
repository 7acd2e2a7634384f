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
        self.tls_dir.as_ref().map(|directory| TlsFiles {
            ca_certificate: directory.join("ca.crt"),
            certificate: directory.join(format!("{node_name}.crt")),
            key: directory.join(format!("{node_name}.key")),
        })
    }

    /// Returns whether gateways and routers refuse PostgreSQL clients that do not use TLS.
    pub fn is_client_tls_required(&self) -> bool {
        self.tls_dir.is_some() && !self.allow_plaintext
    }
}
