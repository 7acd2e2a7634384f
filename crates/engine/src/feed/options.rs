//! The options of `pgoutput`.

use celldb_sql_binder::settings::parse_bool;
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

/// The later versions add messages for streamed and prepared transactions, which are never sent.
const MAX_PROTOCOL_VERSION: u32 = 3;

#[derive(Clone, Debug, Default)]
pub struct OutputOptions {
    pub(super) publication_names: Vec<String>,
    /// Those that the names have at the start of the stream, so that a renaming leaves no gap. It is
    /// empty until then, unless an earlier owner has started the stream.
    pub publication_ids: Vec<u32>,
    pub(super) is_binary: bool,
}

impl OutputOptions {
    pub fn parse(options: &[(String, Option<String>)]) -> SqlResult<Self> {
        let (mut output, mut version) = (Self::default(), 0);
        for (index, (name, value)) in options.iter().enumerate() {
            let create_error =
                || sql_error!(INVALID_PARAMETER_VALUE, "invalid value of option \"{name}\"");
            let (text, flag) = (
                value.as_deref().unwrap_or_default(),
                value.as_deref().map_or(Some(true), parse_bool),
            );
            match name.as_str() {
                _ if options[..index].iter().any(|(earlier_name, _)| earlier_name == name) => {
                    return Err(sql_error!(SYNTAX_ERROR, "conflicting or redundant options"));
                }
                "proto_version" => version = text.parse().map_err(|_| create_error())?,
                "publication_names" => {
                    output.publication_names = parse_names(text).ok_or_else(create_error)?
                }
                "binary" => output.is_binary = flag.ok_or_else(create_error)?,
                "messages" | "streaming" | "two_phase" => _ = flag.ok_or_else(create_error)?,
                _ => {
                    return Err(sql_error!(
                        INVALID_PARAMETER_VALUE,
                        "unrecognized pgoutput option: {name}"
                    ));
                }
            }
        }
        if !(1..=MAX_PROTOCOL_VERSION).contains(&version) {
            return Err(SqlError::unsupported(format!("proto_version {version}"))
                .with_hint(format!("Pass a version from 1 to {MAX_PROTOCOL_VERSION}.")));
        } else if output.publication_names.is_empty() {
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "publication_names parameter missing"));
        }
        Ok(output)
    }
}

/// Parses identifiers that are separated by commas.
fn parse_names(text: &str) -> Option<Vec<String>> {
    let tokens: Vec<_> =
        Lexer::new(text).map(|token| Some(token.ok()?.kind)).collect::<Option<_>>()?;
    let parse_name = |tokens: &[TokenKind]| match tokens {
        [TokenKind::Word(name)] => Some(name.to_string()),
        [TokenKind::QuotedIdentifier(name)] => Some(name.to_string()),
        _ => None,
    };
    tokens.split(|token| matches!(token, TokenKind::Punctuation(","))).map(parse_name).collect()
}
