//! Connection URLs.

use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use tokio_postgres::config::{Host, SslMode};

const DEFAULT_PORT: u16 = 5432;

/// The parts of a libpq connection string that the workloads use.
#[derive(Clone)]
pub struct DatabaseUrl {
    /// One `host:port` per gateway or server. Never empty.
    pub addresses: Vec<String>,
    pub database: String,
    pub user: String,
    pub password: Vec<u8>,
}

impl FromStr for DatabaseUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let config: tokio_postgres::Config = text.parse()?;
        ensure!(config.get_ssl_mode() != SslMode::Require, "sslmode=require is not supported");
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
        Ok(Self {
            addresses,
            database: config.get_dbname().unwrap_or(user).to_owned(),
            user: user.to_owned(),
            password: config.get_password().unwrap_or_default().to_vec(),
        })
    }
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
    fn rejects_url_without_user() {
        let error = "postgres://one/shop".parse::<DatabaseUrl>().err().unwrap();
        assert_eq!(error.to_string(), "the URL has no user name");
    }
}
