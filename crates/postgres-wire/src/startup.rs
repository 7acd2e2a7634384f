//! The packets that open a connection. Unlike later messages, they have no tag.

use celldb_sql_types::{SqlResult, sql_error};

use crate::Reader;
use crate::replication::REPLICATION_SETTING;

/// PostgreSQL's limit on a startup packet.
const MAX_PACKET_BYTES: usize = 10_000;

const CANCEL_CODE: i32 = 80_877_102;
const TLS_CODE: i32 = 80_877_103;
const GSS_ENCRYPTION_CODE: i32 = 80_877_104;
/// PostgreSQL assigns its codes in order, and is far from this one.
const PROXY_CODE: i32 = 80_878_000;

/// The first byte of a TLS handshake record. No startup packet is long enough to begin with it.
pub const TLS_HANDSHAKE_BYTE: u8 = 0x16;

/// The encoding of [`StartupPacket::TlsRequest`]: its length and its code.
pub const TLS_REQUEST: [u8; 8] = (8 << 32 | TLS_CODE as u64).to_be_bytes();

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StartupPacket {
    TlsRequest,
    GssEncryptionRequest,
    CancelRequest { process_id: i32, secret: i32 },
    Startup(Startup),
    ProxyRequest(ProxyRequest),
}

/// Switches the connection to the protocol of `celldb proxy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProxyRequest {
    pub version: u16,
    pub purpose: ProxyPurpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProxyPurpose {
    /// The startup packet of a client follows.
    Login = 0,
    Resumption = 1,
    Heartbeats = 2,
    /// The gateway sends the list of its cell's gateways, and closes the connection.
    Discovery = 3,
    /// The list, and then heartbeats, for a proxy whose URL does not have this gateway.
    DiscoveryAndHeartbeats = 4,
}

impl ProxyPurpose {
    const ALL: [Self; 5] = [
        Self::Login,
        Self::Resumption,
        Self::Heartbeats,
        Self::Discovery,
        Self::DiscoveryAndHeartbeats,
    ];
}

impl ProxyRequest {
    pub fn encode(self) -> Vec<u8> {
        let parameters = i32::from(self.version) << 16 | self.purpose as i32;
        [12, PROXY_CODE, parameters].map(i32::to_be_bytes).concat()
    }

    fn read(reader: &mut Reader<'_>) -> SqlResult<Self> {
        let (version, code) = (reader.read_u16()?, reader.read_u16()?);
        let purpose = ProxyPurpose::ALL
            .into_iter()
            .find(|purpose| *purpose as u16 == code)
            .ok_or_else(|| sql_error!(PROTOCOL_VIOLATION, "invalid proxy request {code}"))?;
        Ok(Self { version, purpose })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Startup {
    /// The client asked for protocol version 3.`minor_version`.
    pub minor_version: u16,
    pub user: String,
    pub database: String,
    /// Run-time settings, including those in the `options` parameter.
    pub settings: Vec<(String, String)>,
    /// The names of requested protocol extensions.
    pub extensions: Vec<String>,
}

impl StartupPacket {
    /// Returns the packet at the start of `input` and its length, or `None` if it is incomplete.
    pub fn decode(input: &[u8]) -> SqlResult<Option<(Self, usize)>> {
        let Some(length) = input.first_chunk() else { return Ok(None) };
        let length = u32::from_be_bytes(*length) as usize;
        if !(8..=MAX_PACKET_BYTES).contains(&length) {
            return Err(sql_error!(
                PROTOCOL_VIOLATION,
                "invalid length {length} of startup packet"
            ));
        }
        let Some(body) = input.get(4..length) else { return Ok(None) };
        let mut reader = Reader::new(body);
        let packet = match reader.read_i32()? {
            TLS_CODE => Self::TlsRequest,
            GSS_ENCRYPTION_CODE => Self::GssEncryptionRequest,
            PROXY_CODE => Self::ProxyRequest(ProxyRequest::read(&mut reader)?),
            CANCEL_CODE => {
                Self::CancelRequest { process_id: reader.read_i32()?, secret: reader.read_i32()? }
            }
            version => Self::Startup(Startup::read(version, &mut reader)?),
        };
        reader.finish()?;
        Ok(Some((packet, length)))
    }
}

impl Startup {
    fn read(version: i32, reader: &mut Reader<'_>) -> SqlResult<Self> {
        let (major_version, minor_version) = ((version >> 16) as u16, version as u16);
        if major_version != 3 {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "unsupported frontend protocol {major_version}.{minor_version}: server supports 3.0"
            ));
        }
        let mut startup = Self { minor_version, ..Self::default() };
        loop {
            let name = reader.read_string()?;
            if name.is_empty() {
                break;
            }
            startup.add_parameter(name, reader.read_string()?)?;
        }
        if startup.user.is_empty() {
            return Err(sql_error!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "no PostgreSQL user name specified in startup packet"
            ));
        }
        if startup.database.is_empty() {
            startup.database.clone_from(&startup.user);
        }
        Ok(startup)
    }

    fn add_parameter(&mut self, name: &str, value: &str) -> SqlResult<()> {
        match name {
            "user" => self.user = value.to_owned(),
            "database" => self.database = value.to_owned(),
            // Other parameters override the options, so the options go first.
            "options" => drop(self.settings.splice(..0, parse_options(value)?)),
            "replication" if matches!(value, "false" | "off" | "no" | "0") => {}
            // A copy that a row policy has filtered would not match the stream, so it must fail instead.
            "replication" if value == "database" => self.settings.extend(
                [(REPLICATION_SETTING, value), ("row_security", "off")]
                    .map(|(name, value)| (name.into(), value.into())),
            ),
            "replication" => {
                return Err(sql_error!(
                    FEATURE_NOT_SUPPORTED,
                    "physical replication is not supported"
                ));
            }
            _ if name.starts_with("_pq_.") => self.extensions.push(name.to_owned()),
            _ => self.settings.push((name.to_ascii_lowercase(), value.to_owned())),
        }
        Ok(())
    }
}

/// Parses server options of the forms `-c name=value`, `-cname=value` and `--name=value`.
fn parse_options(options: &str) -> SqlResult<Vec<(String, String)>> {
    let mut settings = Vec::new();
    let mut words = split_words(options).into_iter();
    while let Some(word) = words.next() {
        let assignment = match word.as_str() {
            "-c" => words.next(),
            _ => word.strip_prefix("--").or(word.strip_prefix("-c")).map(str::to_owned),
        };
        let Some((name, value)) = assignment.as_deref().and_then(|text| text.split_once('='))
        else {
            return Err(sql_error!(SYNTAX_ERROR, "invalid argument in startup options: {word}"));
        };
        settings.push((name.to_ascii_lowercase().replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

/// Splits at whitespace. A backslash escapes the next character.
fn split_words(text: &str) -> Vec<String> {
    let (mut words, mut word) = (Vec::new(), String::new());
    let mut characters = text.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.push(word);
    words.retain(|word| !word.is_empty());
    words
}
