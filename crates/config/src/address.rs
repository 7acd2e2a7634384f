//! Network addresses of the form `host:port`.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

/// A host name or IP address, and a TCP port.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    /// An IPv6 address is stored without its brackets.
    pub host: String,
    pub port: u16,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("address {0:?} must have the form host:port, with a port from 1 to 65535")]
pub struct AddressError(String);

impl Address {
    pub fn new(host: impl Into<String>, port: u16) -> Self {
        Self { host: host.into(), port }
    }

    /// Returns `(host, port)`, which the socket functions of `std` and `tokio` accept.
    pub fn as_tuple(&self) -> (&str, u16) {
        (&self.host, self.port)
    }

    /// Returns a socket that is bound to this address but does not listen yet. It fails if another
    /// socket listens there, and keeps no other socket from doing so.
    pub fn bind_socket(&self) -> io::Result<Socket> {
        let address = pick_socket_address(self.as_tuple().to_socket_addrs()?)?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        Ok(socket)
    }

    pub(crate) fn is_unspecified(&self) -> bool {
        self.host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified())
    }

    /// Returns whether the address is on the loopback interface, without a DNS lookup.
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

/// Prefers IPv4, so that listeners and dialers agree on a host name that has both families.
pub fn pick_socket_address(candidates: impl Iterator<Item = SocketAddr>) -> io::Result<SocketAddr> {
    let address = candidates.min_by_key(SocketAddr::is_ipv6);
    address.ok_or_else(|| io::Error::other("the host name has no address"))
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let address = text.parse::<SocketAddr>().map(Self::from).ok().or_else(|| {
            let (host, port) = text.rsplit_once(':')?;
            // Digits and dots alone are a mistyped IP address, which a resolver might still accept.
            let is_host_name = host.bytes().any(|byte| byte.is_ascii_alphabetic())
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
            is_host_name.then_some(Self::new(host.to_ascii_lowercase(), port.parse().ok()?))
        });
        address.filter(|address| address.port != 0).ok_or_else(|| AddressError(text.to_owned()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.host.contains(':') {
            write!(formatter, "[{}]:{}", self.host, self.port)
        } else {
            write!(formatter, "{}:{}", self.host, self.port)
        }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self::new(address.ip().to_string(), address.port())
    }
}

impl TryFrom<String> for Address {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_host_names_and_ip_addresses() {
        for (text, is_loopback) in [
            ("log-1.example.com:7000", false),
            ("localhost:1", true),
            ("127.0.3.1:65535", true),
            ("10.0.0.1:7000", false),
            ("[::1]:7000", true),
        ] {
            let address: Address = text.parse().unwrap();
            assert_eq!((address.to_string().as_str(), address.is_loopback()), (text, is_loopback));
        }
    }

    #[test]
    fn rejects_malformed_addresses() {
        for text in
            ["", "host", ":7000", "host:0", "host:65536", "::1:7000", "a b:7000", "10.0.0.256:1"]
        {
            assert_eq!(text.parse::<Address>(), Err(AddressError(text.to_owned())));
        }
    }
}
