//! The options of a `COPY` statement.

use celldb_postgres_wire::Format;
use celldb_postgres_wire::backend::CopyResponse;
use celldb_sql_executor::ResultColumn;
use celldb_sql_parser::ast::{CopyOption, CopyOptionValue};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::encoding::Encoding;
use crate::settings::parse_bool;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    Absent,
    Present,
    /// The input's header must list the column names.
    Match,
}

#[derive(Clone, Debug)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub header: Header,
    pub delimiter: u8,
    pub null_text: String,
    pub quote: u8,
    pub escape: u8,
    pub encoding: Encoding,
    // One flag per column.
    pub force_quote: Vec<bool>,
    pub force_not_null: Vec<bool>,
    pub force_null: Vec<bool>,
}

impl CopyOptions {
    pub fn parse(
        options: &[CopyOption],
        columns: &[ResultColumn],
        direction: CopyResponse,
    ) -> SqlResult<Self> {
        let find_option = |name: &str| options.iter().find(|option| option.name == name);
        let format = find_option("format").map_or(Ok(CopyFormat::Text), parse_format)?;
        for (index, option) in options.iter().enumerate() {
            if options[..index].iter().any(|earlier| earlier.name == option.name) {
                return Err(sql_error!(SYNTAX_ERROR, "conflicting or redundant options"));
            }
            check_applicable(option, format, direction)?;
        }
        let (delimiter, null_text) =
            if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
        let get_byte = |name, default| find_option(name).map_or(Ok(default), parse_byte);
        let get_flags = |name| parse_column_flags(find_option(name), columns);
        let quote = get_byte("quote", b'"')?;
        let options = Self {
            format,
            header: find_option("header")
                .map_or(Ok(Header::Absent), |option| parse_header(option, direction))?,
            delimiter: get_byte("delimiter", delimiter)?,
            null_text: find_option("null").map_or(Ok(null_text), get_text)?.to_owned(),
            quote,
            encoding: find_option("encoding")
                .map_or(Ok(Encoding::Utf8), |option| Encoding::from_name(get_text(option)?))?,
            escape: get_byte("escape", quote)?,
            force_quote: get_flags("force_quote")?,
            force_not_null: get_flags("force_not_null")?,
            force_null: get_flags("force_null")?,
        };
        options.check_unambiguous().map(|()| options)
    }

    pub fn get_wire_format(&self) -> Format {
        if self.format == CopyFormat::Binary { Format::Binary } else { Format::Text }
    }

    fn check_unambiguous(&self) -> SqlResult<()> {
        let (delimiter, null_text) = (self.delimiter, self.null_text.as_bytes());
        let is_csv = self.format == CopyFormat::Csv;
        let problem = if matches!(delimiter, b'\n' | b'\r') || self.null_text.contains(['\n', '\r'])
        {
            "COPY delimiter and null representation cannot use newline or carriage return"
        } else if !is_csv && matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
            "COPY delimiter cannot be a backslash, a period, a lowercase letter or a digit"
        } else if is_csv && delimiter == self.quote {
            "COPY delimiter and quote must be different"
        } else if null_text.contains(&delimiter) || is_csv && null_text.contains(&self.quote) {
            "COPY delimiter and quote must not appear in the NULL specification"
        } else {
            return Ok(());
        };
        Err(sql_error!(INVALID_PARAMETER_VALUE, "{problem}"))
    }
}

fn check_applicable(
    option: &CopyOption,
    format: CopyFormat,
    direction: CopyResponse,
) -> SqlResult<()> {
    let name = option.name.as_str();
    let (is_csv, is_input) = (format == CopyFormat::Csv, direction == CopyResponse::In);
    let is_applicable = match name {
        "format" | "freeze" => true,
        "delimiter" | "null" if format == CopyFormat::Binary => {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "cannot specify {} in BINARY mode",
                name.to_uppercase()
            ));
        }
        "delimiter" | "null" => true,
        "header" => {
            format != CopyFormat::Binary || parse_header(option, direction)? == Header::Absent
        }
        "quote" | "escape" => is_csv,
        "force_quote" => is_csv && !is_input,
        "force_not_null" | "force_null" => is_csv && is_input,
        "encoding" => {
            Encoding::from_name(get_text(option)?)? == Encoding::Utf8
                || is_input && format != CopyFormat::Binary
        }
        "default" | "on_error" | "log_verbosity" | "reject_limit" => false,
        _ => return Err(sql_error!(SYNTAX_ERROR, "option \"{name}\" not recognized")),
    };
    is_applicable
        .then_some(())
        .ok_or_else(|| SqlError::unsupported(format!("this use of the COPY option {name}")))
}

fn get_text(option: &CopyOption) -> SqlResult<&str> {
    match &option.value {
        CopyOptionValue::Text(text) => Ok(text),
        _ => Err(sql_error!(SYNTAX_ERROR, "{} requires a parameter", option.name)),
    }
}

fn parse_format(option: &CopyOption) -> SqlResult<CopyFormat> {
    match get_text(option)? {
        "text" => Ok(CopyFormat::Text),
        "csv" => Ok(CopyFormat::Csv),
        "binary" => Ok(CopyFormat::Binary),
        text => Err(sql_error!(INVALID_PARAMETER_VALUE, "COPY format \"{text}\" not recognized")),
    }
}

fn parse_header(option: &CopyOption, direction: CopyResponse) -> SqlResult<Header> {
    let text = if option.value == CopyOptionValue::None { "on" } else { get_text(option)? };
    match parse_bool(text) {
        Some(true) => Ok(Header::Present),
        Some(false) => Ok(Header::Absent),
        None if !text.eq_ignore_ascii_case("match") => {
            Err(sql_error!(SYNTAX_ERROR, "header requires a Boolean value or \"match\""))
        }
        None if direction == CopyResponse::Out => {
            Err(SqlError::unsupported("HEADER MATCH in COPY TO"))
        }
        None => Ok(Header::Match),
    }
}

fn parse_byte(option: &CopyOption) -> SqlResult<u8> {
    match get_text(option)?.as_bytes() {
        &[byte] => Ok(byte),
        _ => Err(sql_error!(
            FEATURE_NOT_SUPPORTED,
            "COPY {} must be a single one-byte character",
            option.name
        )),
    }
}

fn parse_column_flags(
    option: Option<&CopyOption>,
    columns: &[ResultColumn],
) -> SqlResult<Vec<bool>> {
    let Some(option) = option else { return Ok(vec![false; columns.len()]) };
    let names = match &option.value {
        CopyOptionValue::Star => return Ok(vec![true; columns.len()]),
        CopyOptionValue::Columns(names) => names,
        _ => {
            return Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "argument to option \"{}\" must be a list of column names",
                option.name
            ));
        }
    };
    if let Some(name) =
        names.iter().find(|&name| !columns.iter().any(|column| column.name == *name))
    {
        return Err(sql_error!(
            INVALID_COLUMN_REFERENCE,
            "{} column \"{name}\" not referenced by COPY",
            option.name.to_uppercase()
        ));
    }
    Ok(columns.iter().map(|column| names.contains(&column.name)).collect())
}
