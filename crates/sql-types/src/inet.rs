//! The `inet` type.

use std::fmt;
use std::net::IpAddr;

use crate::{SqlError, SqlResult, Type};

/// PostgreSQL's numbers for the address families in the binary format.
const FAMILY_V4: u8 = 2;
const FAMILY_V6: u8 = 3;

/// A host address, and the length in bits of its network's prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Inet {
    address: IpAddr,
    prefix_length: u8,
}

fn count_bits(address: IpAddr) -> u8 {
    if address.is_ipv4() { 32 } else { 128 }
}

impl Inet {
    fn new(address: IpAddr, prefix_length: u8) -> Option<Self> {
        (prefix_length <= count_bits(address)).then_some(Self { address, prefix_length })
    }

    fn from_octets(family: u8, prefix_length: u8, octets: &[u8]) -> Option<Self> {
        let address = match family {
            FAMILY_V4 => <[u8; 4]>::try_from(octets).ok()?.into(),
            FAMILY_V6 => <[u8; 16]>::try_from(octets).ok()?.into(),
            _ => return None,
        };
        Self::new(address, prefix_length)
    }

    /// Also returns the family.
    fn get_octets(self) -> (u8, Vec<u8>) {
        match self.address {
            IpAddr::V4(address) => (FAMILY_V4, address.octets().to_vec()),
            IpAddr::V6(address) => (FAMILY_V6, address.octets().to_vec()),
        }
    }

    pub(crate) fn parse(input: &str) -> SqlResult<Self> {
        let (host, prefix) =
            input.split_once('/').map_or((input, None), |(host, prefix)| (host, Some(prefix)));
        let parse_byte =
            |digits: &str| digits.parse::<u8>().ok().filter(|_| !digits.starts_with('+'));
        let parse_parts = || {
            // An IPv4 address may have leading zeros, and may omit the octets after its prefix.
            let Some(mut octets) = host.split('.').map(parse_byte).collect::<Option<Vec<_>>>()
            else {
                return Self::new(
                    IpAddr::V6(host.parse().ok()?),
                    prefix.map_or(Some(128), parse_byte)?,
                );
            };
            let prefix_length = prefix.map_or(Some(32), parse_byte)?;
            if (usize::from(prefix_length / 8)..4).contains(&octets.len()) {
                octets.resize(4, 0);
            }
            Self::from_octets(FAMILY_V4, prefix_length, &octets)
        };
        parse_parts().ok_or_else(|| SqlError::invalid_input(Type::Inet, input))
    }

    pub(crate) fn parse_binary(bytes: &[u8]) -> Option<Self> {
        let &[family, prefix_length, _is_cidr, length, ref octets @ ..] = bytes else {
            return None;
        };
        Self::from_octets(family, prefix_length, octets).filter(|_| octets.len() == length.into())
    }

    pub(crate) fn write_binary(self, output: &mut Vec<u8>) {
        let (family, octets) = self.get_octets();
        output.extend([family, self.prefix_length, 0, octets.len() as u8]);
        output.extend(octets);
    }

    /// Returns the stored form, whose byte order is PostgreSQL's order: the family, the network,
    /// the length of the prefix and the address.
    pub(crate) fn encode(self) -> Vec<u8> {
        let (family, octets) = self.get_octets();
        let network = (0..).step_by(8).zip(&octets).map(|(bit_offset, octet)| {
            let host_mask =
                u8::MAX.unbounded_shr(self.prefix_length.saturating_sub(bit_offset).into());
            octet & !host_mask
        });
        [vec![family], network.collect(), vec![self.prefix_length], octets].concat()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (&prefix_length, octets) = bytes[bytes.len() / 2..].split_first()?;
        Self::from_octets(bytes[0], prefix_length, octets)
    }

    /// Returns the result of a cast to `text`.
    pub(crate) fn format_with_prefix(self) -> String {
        format!(
            "{}/{}",
            Self { prefix_length: count_bits(self.address), ..self },
            self.prefix_length
        )
    }
}

impl fmt::Display for Inet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.address {
            IpAddr::V6(address)
                if let ([0, 0, 0, 0, 0, 0, 1..=u16::MAX, _], Some(embedded)) =
                    (address.segments(), address.to_ipv4()) =>
            {
                write!(formatter, "::{embedded}")?
            }
            address => write!(formatter, "{address}")?,
        }
        if self.prefix_length < count_bits(self.address) {
            write!(formatter, "/{}", self.prefix_length)?;
        }
        Ok(())
    }
}
