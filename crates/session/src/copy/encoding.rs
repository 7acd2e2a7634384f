//! The encodings that `COPY FROM` reads. All agree with ASCII, so fields are split before decoding.

use std::borrow::Cow;

use celldb_sql_types::{SqlError, SqlResult, decode_utf8, sql_error};
use encoding_rs::{ISO_8859_15, WINDOWS_1252};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Utf8,
    Latin1,
    Latin9,
    Windows1252,
}

impl Encoding {
    pub fn from_name(name: &str) -> SqlResult<Self> {
        match name.to_ascii_lowercase().replace(['-', '_'], "").as_str() {
            "utf8" | "unicode" => Ok(Self::Utf8),
            "latin1" | "iso88591" => Ok(Self::Latin1),
            "latin9" | "iso885915" => Ok(Self::Latin9),
            "win1252" | "windows1252" => Ok(Self::Windows1252),
            _ => Err(SqlError::unsupported(format_args!("the encoding \"{name}\""))),
        }
    }

    pub fn decode_field(self, bytes: &[u8]) -> SqlResult<Cow<'_, str>> {
        match self {
            _ if self == Self::Utf8 || bytes.contains(&0) => decode_utf8(bytes).map(Cow::from),
            Self::Latin9 => Ok(ISO_8859_15.decode_without_bom_handling(bytes).0),
            Self::Windows1252 => {
                match bytes.iter().find(|byte| b"\x81\x8d\x8f\x90\x9d".contains(byte)) {
                    Some(byte) => Err(sql_error!(
                        UNTRANSLATABLE_CHARACTER,
                        "character with byte sequence {byte:#04x} in encoding \"WIN1252\" has no equivalent in encoding \"UTF8\""
                    )),
                    None => Ok(WINDOWS_1252.decode_without_bom_handling(bytes).0),
                }
            }
            _ => Ok(encoding_rs::mem::decode_latin1(bytes)),
        }
    }
}
