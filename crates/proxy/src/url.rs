//! The URL of a database, which names the gateways and how to verify them.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use celldb_config::{Address, extract_tls_parameters};
use tokio_postgres::config::{Host, SslMode};

const DEFAULT_PORT: u16 = 5432;
/// The beginnings of the parameters that concern the connection to a gateway.
const GATEWAY_PARAMETERS: [&str; 8] = [
    "channel_binding=",
    "connect_timeout=",
    "host",
    "keepalives",
    "load_balance_hosts=",
    "port=",
    "ssl",
    "tcp_user_timeout=",
];

#[derive(Clone)]
pub struct CellUrl {
    /// Distinct, and never empty.
    pub addresses: Vec<Address>,
    /// Present if the URL requires TLS.
    pub root_certificate: Option<PathBuf>,
    /// The parts before and after the hosts.
    prefix: String,
    suffix: String,
}

impl CellUrl {
    /// Returns the URL with which clients reach the same database through a proxy at `address`.
    pub fn format_local_url(&self, address: &Address) -> String {
        format!("{}{address}{}", self.prefix, self.suffix)
    }
}

impl FromStr for CellUrl {
    type Err = anyhow::Error;

    /// No error quotes `text`, which may have a password.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (_, rest) = text.split_once("://").context("the URL must start with postgresql://")?;
        let (driver_url, root_certificate) = extract_tls_parameters(text);
        let config: tokio_postgres::Config = driver_url.parse().context("the URL is invalid")?;
        let (ports, mut addresses) = (config.get_ports(), Vec::new());
        for (index, host) in config.get_hosts().iter().enumerate() {
            let Host::Tcp(host) = host else { bail!("the URL names a Unix-domain socket") };
            let port = ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT);
            let address = Address::new(host, *port);
            addresses.extend((!addresses.contains(&address)).then_some(address));
        }
        ensure!(!addresses.is_empty(), "the URL has no host");
        let requires_tls = config.get_ssl_mode() == SslMode::Require;
        ensure!(
            root_certificate.is_some() || !requires_tls,
            "the proxy always verifies the gateways' certificates, so the URL needs sslrootcert"
        );

        let location = rest.split_once('@').map_or(rest, |(_, location)| location);
        let (base, query) = location.split_once('?').unwrap_or((location, ""));
        let is_kept =
            |parameter: &&str| !GATEWAY_PARAMETERS.iter().any(|name| parameter.starts_with(name));
        let query = query.split_terminator('&').filter(is_kept).collect::<Vec<_>>().join("&");
        let path = base.find('/').map_or("", |index| &base[index..]);
        Ok(Self {
            addresses,
            root_certificate: root_certificate
                .filter(|_| config.get_ssl_mode() != SslMode::Disable),
            prefix: text[..text.len() - location.len()].to_owned(),
            suffix: if query.is_empty() { path.to_owned() } else { format!("{path}?{query}") },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_only_the_parameters_of_the_session() {
        let url: CellUrl = "postgresql://shop:p%40@a:1,[::1]:2,a:1/shop?connect_timeout=2&\
            application_name=x&keepalives_idle=1&sslmode=verify-full&sslrootcert=/c%20a"
            .parse()
            .unwrap();
        assert_eq!(url.addresses, [Address::new("a", 1), Address::new("::1", 2)]);
        assert_eq!(url.root_certificate, Some("/c a".into()));
        let local_url = url.format_local_url(&Address::new("127.0.0.1", 9));
        assert_eq!(local_url, "postgresql://shop:p%40@127.0.0.1:9/shop?application_name=x");
    }

    #[test]
    fn refuses_tls_without_a_root_certificate() {
        let error = "postgres://a/shop?sslmode=require".parse::<CellUrl>().err().unwrap();
        assert!(error.to_string().ends_with("needs sslrootcert"), "{error}");
    }
}
