//! Look-ups: requests that run one query in a transaction of its own, and fetch all its rows.

use std::sync::Arc;

use bytes::Bytes;
use celldb_engine::follower::{FollowerQuery, QuerySettings, create_declined_error};
use celldb_postgres_wire::backend::{self, EmptyMessage};
use celldb_postgres_wire::frontend::{Bind, FrontendMessage, SYNC_MESSAGE};
use celldb_postgres_wire::{Format, split_frame};
use celldb_sql_catalog::Bindings;
use celldb_sql_executor::{PlanCache, ResultColumn, RowSink, is_data_statement};
use celldb_sql_types::{SqlResult, TimeZone, Type, Value};

use crate::output::{FULL_REPLY_BYTES, INITIAL_BUFFER_BYTES};
use crate::parameters::{decode_parameters, prepare_simple_statement};
use crate::rows::{Formats, hash_description, write_description, write_fields};

/// A larger request is charged to its database, which only the event loop can do.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Both refer to the unnamed portal, and the Execute has no row limit.
const DESCRIBE_MESSAGE: &[u8] = b"D\0\0\0\x06P\0";
const EXECUTE_MESSAGE: &[u8] = b"E\0\0\0\x09\0\0\0\0\0";

/// The forms of request that can be a look-up.
pub enum LookupMessages<'a> {
    /// A Query that starts with `SELECT`.
    Simple(&'a str),
    /// Bind, an optional Describe, Execute and Sync.
    Prepared { bind: Bind<'a>, has_describe: bool },
}

impl<'a> LookupMessages<'a> {
    pub fn from_request(request: &'a [u8]) -> Option<Self> {
        let frame = split_frame(request).ok()?.filter(|_| request.len() <= MAX_REQUEST_BYTES)?;
        let rest = &request[frame.get_encoded_length()..];
        match FrontendMessage::decode(frame).ok()? {
            FrontendMessage::Query(text) if rest.is_empty() => {
                let first_word = text.trim_start().get(.."SELECT".len())?;
                first_word.eq_ignore_ascii_case("SELECT").then_some(Self::Simple(text))
            }
            FrontendMessage::Bind(bind) if bind.portal.is_empty() => {
                match rest.strip_suffix(SYNC_MESSAGE)?.strip_suffix(EXECUTE_MESSAGE)? {
                    [] => Some(Self::Prepared { bind, has_describe: false }),
                    DESCRIBE_MESSAGE => Some(Self::Prepared { bind, has_describe: true }),
                    _ => None,
                }
            }
            _ => None,
        }
    }
}

/// What any thread needs to compile a prepared statement.
pub struct StatementSource {
    pub text: Arc<str>,
    pub parameter_types: Vec<Type>,
    pub description_hash: u64,
    /// The values that the enum literals of `text` must have.
    pub enum_bindings: Option<Arc<Bindings>>,
}

pub struct Lookup {
    /// Has one of the forms of [`LookupMessages`].
    pub request: Bytes,
    /// The statement that the Bind names.
    pub statement: Option<StatementSource>,
    pub settings: QuerySettings,
}

impl Lookup {
    /// Returns the messages that precede ReadyForQuery. Any error declines the look-up.
    pub(super) fn run(&self, query: &FollowerQuery, plans: &PlanCache) -> SqlResult<Vec<u8>> {
        let (catalog, context) = (&query.get_catalog(), query.get_time_context());
        let mut output = Vec::with_capacity(INITIAL_BUFFER_BYTES);
        let messages = LookupMessages::from_request(&self.request);
        let (plan, parameters, formats, needs_description) = match (messages, &self.statement) {
            (Some(LookupMessages::Simple(text)), _) if is_data_statement(text) => {
                let (plan, parameters) = prepare_simple_statement(plans, text, catalog, &context)?;
                (plan, parameters, Formats::All(Format::Text), true)
            }
            (Some(LookupMessages::Prepared { bind, has_describe }), Some(statement)) => {
                let plan = plans.prepare(&statement.text, &statement.parameter_types, catalog)?;
                let (types, columns) = (plan.get_parameter_types(), plan.get_columns());
                if bind.parameter_count != types.len()
                    || hash_description(columns) != statement.description_hash
                    || (statement.enum_bindings.is_some()
                        && plan.find_enum_bindings()? != statement.enum_bindings)
                {
                    return Err(create_declined_error());
                }
                let parameters = decode_parameters(bind, types, Some(&plan), &context, |_, _| {
                    Err(create_declined_error())
                })?;
                let formats = Formats::from_codes(bind.result_formats, columns.len())?;
                backend::write_empty(&mut output, EmptyMessage::BindComplete);
                (plan, parameters, formats, has_describe)
            }
            _ => return Err(create_declined_error()),
        };
        let columns = plan.get_columns();
        if needs_description {
            write_description(&mut output, columns, &formats);
        }
        let mut sink = AnswerSink { output, columns, formats, time_zone: context.time_zone };
        let tag = query.execute(&plan, &parameters, &mut sink)?;
        backend::write_command_complete(&mut sink.output, tag.command, tag.row_count);
        Ok(sink.output)
    }
}

/// Declines a result that needs several replies, and with them flow control.
struct AnswerSink<'a> {
    output: Vec<u8>,
    columns: &'a [ResultColumn],
    formats: Formats,
    time_zone: TimeZone,
}

impl RowSink for AnswerSink<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        backend::write_row_message(&mut self.output, b'D', |output| {
            write_fields(output, row, self.columns, &self.formats, &self.time_zone)
        })?;
        if self.output.len() < FULL_REPLY_BYTES { Ok(()) } else { Err(create_declined_error()) }
    }
}
