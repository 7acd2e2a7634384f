//! The TLS parameters of connection URLs.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{self, PathBuf};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use crate::SecurityConfig;

const ESCAPED_IN_PATH: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

impl SecurityConfig {
    /// Returns the end of every printed URL, with which a driver verifies the server's certificate
    /// and host. It is empty if TLS is off.
    pub fn format_url_parameters(&self) -> String {
        let Some(own_path) = self.get_ca_certificate() else { return String::new() };
        let own_path = path::absolute(&own_path).unwrap_or(own_path);
        let root_path = self.client_root_certificate.as_ref().unwrap_or(&own_path);
        let root_path = percent_encode(root_path.as_os_str().as_bytes(), ESCAPED_IN_PATH);
        format!("&sslmode=verify-full&sslrootcert={root_path}")
    }
}

/// Returns `url` in a form that `tokio_postgres` parses, and the value of `sslrootcert`. That
/// driver leaves the verification of the server to its TLS connector.
pub fn extract_tls_parameters(url: &str) -> (String, Option<PathBuf>) {
    let Some((base, query)) = url.split_once('?') else { return (url.to_owned(), None) };
    let (mut parameters, mut root_path) = (Vec::new(), None);
    for parameter in query.split('&') {
        match parameter.split_once('=') {
            Some(("sslrootcert", path)) => {
                root_path = Some(OsString::from_vec(percent_decode_str(path).collect()).into());
            }
            Some(("sslmode", "verify-ca" | "verify-full")) => parameters.push("sslmode=require"),
            _ => parameters.push(parameter),
        }
    }
    (format!("{base}?{}", parameters.join("&")), root_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_names_the_root_certificate_of_clients() {
        let mut security = SecurityConfig::default();
        assert_eq!(security.format_url_parameters(), "");
        security.tls_dir = Some("/etc/tls".into());
        assert_eq!(
            security.format_url_parameters(),
            "&sslmode=verify-full&sslrootcert=/etc/tls/ca.crt"
        );
        security.client_root_certificate = Some("a b&c.crt".into());
        let url = format!("postgresql://host/shop?port=1{}", security.format_url_parameters());
        assert!(url.ends_with("&sslrootcert=a%20b%26c.crt"), "{url}");
        let expected_url = "postgresql://host/shop?port=1&sslmode=require".to_owned();
        assert_eq!(extract_tls_parameters(&url), (expected_url, security.client_root_certificate));
    }
}
