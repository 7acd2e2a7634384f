//! Messages to a client. Every function appends one message to `output`.

use celldb_sql_types::{SqlError, SqlResult, SqlState, sql_error};

use crate::{Format, MAX_MESSAGE_BYTES};

/// The messages that have no body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum EmptyMessage {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    NoData = b'n',
    PortalSuspended = b's',
    EmptyQueryResponse = b'I',
    CopyDone = b'c',
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    Fatal,
    Error,
    Warning,
    Notice,
    Info,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum TransactionStatus {
    Idle = b'I',
    InBlock = b'T',
    Failed = b'E',
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum CopyResponse {
    In = b'G',
    Out = b'H',
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum Authentication {
    Ok = 0,
    Sasl = 10,
    SaslContinue = 11,
    SaslFinal = 12,
}

/// One column of a RowDescription.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FieldDescription<'a> {
    pub name: &'a str,
    pub table_oid: u32,
    pub column_number: i16,
    pub type_oid: u32,
    pub type_size: i16,
    pub type_modifier: i32,
    pub format: Format,
}

/// Appends a message with `tag` and the body that `write_body` appends.
pub fn write_message(output: &mut Vec<u8>, tag: u8, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend_from_slice(&[tag, 0, 0, 0, 0]);
    write_body(output);
    let length = (output.len() - start - 1) as u32;
    output[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
}

/// Appends a DataRow or CopyData message. On an error, `output` is unchanged.
pub fn write_row_message(
    output: &mut Vec<u8>,
    tag: u8,
    write_body: impl FnOnce(&mut Vec<u8>) -> SqlResult<()>,
) -> SqlResult<()> {
    let start = output.len();
    let mut result = Ok(());
    write_message(output, tag, |output| result = write_body(output));
    let length = output.len() - start;
    if length > MAX_MESSAGE_BYTES {
        result = Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "row size {length} exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
        ));
    }
    result.inspect_err(|_| output.truncate(start))
}

/// Appends a length prefix and the non-null value that `write_content` appends.
pub fn write_value(
    output: &mut Vec<u8>,
    write_content: impl FnOnce(&mut Vec<u8>) -> SqlResult<()>,
) -> SqlResult<()> {
    let start = output.len();
    output.extend_from_slice(&[0; 4]);
    write_content(output)?;
    let length = (output.len() - start - 4) as u32;
    output[start..start + 4].copy_from_slice(&length.to_be_bytes());
    Ok(())
}

pub fn write_null(output: &mut Vec<u8>) {
    output.extend_from_slice(&(-1_i32).to_be_bytes());
}

pub fn write_empty(output: &mut Vec<u8>, message: EmptyMessage) {
    output.extend_from_slice(&[message as u8, 0, 0, 0, 4]);
}

pub fn write_ready_for_query(output: &mut Vec<u8>, status: TransactionStatus) {
    output.extend_from_slice(&[b'Z', 0, 0, 0, 5, status as u8]);
}

pub fn write_authentication(output: &mut Vec<u8>, kind: Authentication, data: &[u8]) {
    write_message(output, b'R', |output| {
        output.extend_from_slice(&(kind as i32).to_be_bytes());
        output.extend_from_slice(data);
    });
}

/// Returns the error with which `pg_terminate_backend` ends a session.
pub fn create_termination_error() -> SqlError {
    sql_error!(ADMIN_SHUTDOWN, "terminating connection due to administrator command")
}

pub fn create_password_error(user: &str) -> SqlError {
    sql_error!(INVALID_PASSWORD, "password authentication failed for user \"{user}\"")
}

pub fn create_revocation_error() -> SqlError {
    sql_error!(ADMIN_SHUTDOWN, "the password of this connection was revoked")
}

pub fn write_backend_key(output: &mut Vec<u8>, process_id: i32, secret: i32) {
    write_message(output, b'K', |output| {
        output.extend_from_slice(&process_id.to_be_bytes());
        output.extend_from_slice(&secret.to_be_bytes());
    });
}

/// Tells the client that the server speaks version 3.0 and none of `extensions`.
pub fn write_protocol_negotiation(output: &mut Vec<u8>, extensions: &[String]) {
    write_message(output, b'v', |output| {
        output.extend_from_slice(&(3_u32 << 16).to_be_bytes());
        output.extend_from_slice(&(extensions.len() as u32).to_be_bytes());
        extensions.iter().for_each(|name| write_string(output, name));
    });
}

pub fn write_notification(output: &mut Vec<u8>, process_id: i32, channel: &str, payload: &str) {
    write_message(output, b'A', |output| {
        output.extend_from_slice(&process_id.to_be_bytes());
        write_string(output, channel);
        write_string(output, payload);
    });
}

pub fn write_parameter_status(output: &mut Vec<u8>, name: &str, value: &str) {
    write_message(output, b'S', |output| {
        write_string(output, name);
        write_string(output, value);
    });
}

pub fn write_command_complete(output: &mut Vec<u8>, command: &str, row_count: Option<u64>) {
    write_message(output, b'C', |output| {
        output.extend_from_slice(command.as_bytes());
        if let Some(row_count) = row_count {
            // The zero is the obsolete OID of the inserted row.
            output.extend_from_slice(if command == "INSERT" { b" 0 " } else { b" " });
            write_decimal(output, row_count);
        }
        output.push(0);
    });
}

pub fn write_parameter_description(output: &mut Vec<u8>, oids: impl ExactSizeIterator<Item = u32>) {
    write_message(output, b't', |output| {
        output.extend_from_slice(&(oids.len() as u16).to_be_bytes());
        output.extend(oids.flat_map(u32::to_be_bytes));
    });
}

pub fn write_row_description<'a>(
    output: &mut Vec<u8>,
    fields: impl ExactSizeIterator<Item = FieldDescription<'a>>,
) {
    write_message(output, b'T', |output| {
        output.extend_from_slice(&(fields.len() as u16).to_be_bytes());
        for field in fields {
            write_string(output, field.name);
            output.extend_from_slice(&field.table_oid.to_be_bytes());
            output.extend_from_slice(&field.column_number.to_be_bytes());
            output.extend_from_slice(&field.type_oid.to_be_bytes());
            output.extend_from_slice(&field.type_size.to_be_bytes());
            output.extend_from_slice(&field.type_modifier.to_be_bytes());
            output.extend_from_slice(&(field.format as u16).to_be_bytes());
        }
    });
}

pub fn write_copy_response(
    output: &mut Vec<u8>,
    response: CopyResponse,
    format: Format,
    column_count: usize,
) {
    write_message(output, response as u8, |output| {
        output.push(format as u8);
        output.extend_from_slice(&(column_count as u16).to_be_bytes());
        output.extend((0..column_count).flat_map(|_| (format as u16).to_be_bytes()));
    });
}

/// Appends an ErrorResponse or a NoticeResponse, according to `severity`.
pub fn write_error(output: &mut Vec<u8>, severity: Severity, error: &SqlError) {
    /// An error may quote a value of any size, so each of its fields is cut to this length. The
    /// session limits the size of notices.
    const MAX_ERROR_FIELD_BYTES: usize = 16 << 10;
    let (tag, severity) = match severity {
        Severity::Fatal => (b'E', "FATAL"),
        Severity::Error => (b'E', "ERROR"),
        Severity::Warning => (b'N', "WARNING"),
        Severity::Notice => (b'N', "NOTICE"),
        Severity::Info => (b'N', "INFO"),
    };
    let max_field_bytes = if tag == b'E' { MAX_ERROR_FIELD_BYTES } else { usize::MAX };
    let position = error.position.map(|position| position.to_string());
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(error.state.as_str())),
        (b'M', Some(error.message.as_str())),
        (b'D', error.detail.as_deref()),
        (b'H', error.hint.as_deref()),
        (b'P', position.as_deref()),
        (b's', error.schema.as_deref()),
        (b't', error.table.as_deref()),
        (b'c', error.column.as_deref()),
        (b'd', error.data_type.as_deref()),
        (b'n', error.constraint.as_deref()),
        (b'R', error.routine.as_deref()),
    ];
    write_message(output, tag, |output| {
        for (code, text) in fields {
            if let Some(text) = text {
                output.push(code);
                write_string(output, &text[..text.floor_char_boundary(max_field_bytes)]);
            }
        }
        output.push(0);
    });
}

/// Returns a FATAL ErrorResponse.
pub fn encode_fatal_error(error: &SqlError) -> Vec<u8> {
    let mut output = Vec::new();
    write_error(&mut output, Severity::Fatal, error);
    output
}

/// Returns the FATAL ErrorResponse that ends an open session. Any state but 08007 tells the client
/// that its request has not committed (I4), so that state replaces it if `may_have_committed`.
pub fn encode_session_error(error: &SqlError, may_have_committed: bool) -> Vec<u8> {
    let mut error = error.clone();
    if may_have_committed {
        error.state = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
    }
    encode_fatal_error(&error)
}

/// Returns the ErrorResponse `message` with the state 08007, and without the detail and the hint,
/// which may recommend a retry. An empty `message` stays empty.
pub fn mark_outcome_unknown(message: &[u8]) -> Vec<u8> {
    let Ok(Some(frame)) = crate::split_frame(message) else { return message.to_vec() };
    let mut output = Vec::new();
    write_message(&mut output, frame.tag, |output| {
        for field in frame.body.split_inclusive(|&byte| byte == 0) {
            match field[0] {
                b'C' => {
                    output.push(b'C');
                    write_string(output, SqlState::TRANSACTION_RESOLUTION_UNKNOWN.as_str());
                }
                b'D' | b'H' => {}
                _ => output.extend_from_slice(field),
            }
        }
    });
    output
}

/// Returns the SQLSTATE of `frame`, if it is an ErrorResponse.
pub fn find_error_state(frame: crate::Frame<'_>) -> Option<&[u8]> {
    let body = (frame.tag == b'E').then_some(frame.body)?;
    body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C"))
}

/// Returns whether `frame` is an ErrorResponse that ends the session.
pub fn is_fatal_error(frame: crate::Frame<'_>) -> bool {
    frame.tag == b'E' && frame.body.split(|&byte| byte == 0).any(|field| field == b"VFATAL")
}

/// Returns the ErrorResponse `frame` with the severity FATAL.
pub fn mark_fatal(frame: crate::Frame<'_>) -> Vec<u8> {
    let mut output = Vec::new();
    write_message(&mut output, frame.tag, |output| {
        for field in frame.body.split_inclusive(|&byte| byte == 0) {
            match field[0] {
                tag @ (b'S' | b'V') => {
                    output.push(tag);
                    write_string(output, "FATAL");
                }
                _ => output.extend_from_slice(field),
            }
        }
    });
    output
}

/// Appends `text` and a terminator. A NUL inside `text` would end the field, so it is omitted.
fn write_string(output: &mut Vec<u8>, text: &str) {
    output.extend(text.bytes().filter(|&byte| byte != 0));
    output.push(0);
}

fn write_decimal(output: &mut Vec<u8>, number: u64) {
    if number >= 10 {
        write_decimal(output, number / 10);
    }
    output.push(b'0' + (number % 10) as u8);
}
