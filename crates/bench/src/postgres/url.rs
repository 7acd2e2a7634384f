//! Connection URLs.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use celldb_config::extract_tls_parameters;
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};
use tokio_rustls::TlsConnector;

use super::tls;

const DEFAULT_PORT: u16 = 5432;

/// The parts of a libpq connection string that the workloads use.
#[derive(Clone)]
pub struct DatabaseUrl {
    /// One `host:port` per gateway or server. Never empty.
    pub addresses: Vec<String>,
    /// Whether `load_balance_hosts` is `random`, which spreads a pool over `addresses`.
    pub balances_hosts: bool,
    pub database: String,
    pub user: String,
    pub password: Vec<u8>,
    /// Present if `sslmode` is `require` or stricter.
    pub tls_connector: Option<TlsConnector>,
    /// The file that `tls_connector` was loaded from.
    pub root_certificate: Option<PathBuf>,
    pub tcp_user_timeout: Option<Duration>,
}

impl FromStr for DatabaseUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (text, root_path) = extract_tls_parameters(text);
        let config: tokio_postgres::Config = text.parse()?;
        let requires_tls = config.get_ssl_mode() == SslMode::Require;
        let user = config.get_user().context("the URL has no user name")?;
        let ports = config.get_ports();
        let mut addresses = Vec::new();
        for (index, host) in config.get_hosts().iter().enumerate() {
            let Host::Tcp(host) = host else { bail!("Unix-domain sockets are not supported") };
            let port = ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT);
            let is_ipv6 = host.contains(':');
            addresses.push(if is_ipv6 {
                format!("[{host}]:{port}")
            } else {
                format!("{host}:{port}")
            });
        }
        ensure!(!addresses.is_empty(), "the URL has no host");
        let root_certificate =
            requires_tls.then(|| find_root_certificate(root_path)).transpose()?;
        Ok(Self {
            addresses,
            balances_hosts: config.get_load_balance_hosts() == LoadBalanceHosts::Random,
            database: config.get_dbname().unwrap_or(user).to_owned(),
            user: user.to_owned(),
            password: config.get_password().unwrap_or_default().to_vec(),
            tls_connector: root_certificate.as_deref().map(load_connector).transpose()?,
            root_certificate,
            tcp_user_timeout: config.get_tcp_user_timeout().copied(),
        })
    }
}

fn find_root_certificate(root_path: Option<PathBuf>) -> anyhow::Result<PathBuf> {
    let path = root_path.or_else(|| std::env::var_os("PGSSLROOTCERT").map(PathBuf::from));
    path.context("TLS needs the CA certificate: set sslrootcert or PGSSLROOTCERT")
}

fn load_connector(path: &Path) -> anyhow::Result<TlsConnector> {
    tls::create_connector(path).with_context(|| format!("cannot load {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_multiple_hosts() {
        let url: DatabaseUrl = "postgres://ann:a%40b@one:1,[::1]:2,three/shop".parse().unwrap();
        assert_eq!(url.addresses, ["one:1", "[::1]:2", "three:5432"]);
        assert_eq!((&*url.user, &*url.password, &*url.database), ("ann", &b"a@b"[..], "shop"));
    }

    #[test]
    fn loads_root_certificate_only_if_tls_is_required() {
        let parse = |mode| {
            format!("postgres://ann@one?sslmode={mode}&sslrootcert=/absent").parse::<DatabaseUrl>()
        };
        assert!(parse("prefer").unwrap().tls_connector.is_none());
        assert_eq!(parse("verify-full").err().unwrap().to_string(), "cannot load /absent");
    }

    #[test]
    fn rejects_url_without_user() {
        let error = "postgres://one/shop".parse::<DatabaseUrl>().err().unwrap();
        assert_eq!(error.to_string(), "the URL has no user name");
    }
}
