//! The simple and extended query protocols, with text parameters and results.

use std::fmt::{Display, Write};
use std::io;
use std::str::FromStr;
use std::time::Duration;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{DataRowBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use super::QueryError;

/// Larger than a typical response, so that one read returns all of it.
const READ_SIZE: usize = 4096;
const FAILED_TRANSACTION_STATUS: u8 = b'E';

/// A named prepared statement. The server infers its parameter types.
#[derive(Clone, Copy)]
pub struct Statement {
    pub name: &'static str,
    pub sql: &'static str,
}

pub struct Row(DataRowBody);

impl Row {
    /// Returns the text of the non-NULL value in `column_index`.
    pub fn get_text(&self, column_index: usize) -> Result<&str, QueryError> {
        let range = self.0.ranges().nth(column_index)?.flatten();
        range.and_then(|range| str::from_utf8(&self.0.buffer()[range]).ok()).ok_or_else(|| {
            QueryError::WrongAnswer(format!("column {column_index} is missing, NULL or not UTF-8"))
        })
    }

    pub fn parse<T: FromStr>(&self, column_index: usize) -> Result<T, QueryError> {
        let text = self.get_text(column_index)?;
        text.parse().map_err(|_| {
            QueryError::WrongAnswer(format!("column {column_index} has malformed value {text:?}"))
        })
    }
}

pub struct StatementResult {
    /// The command tag, such as `UPDATE 1`.
    pub tag: String,
    pub rows: Vec<Row>,
}

impl StatementResult {
    /// Checks that `results` have exactly the command tags `expected`.
    pub fn check_tags(results: &[Self], expected: &[&str]) -> Result<(), QueryError> {
        let tags = results.iter().map(|result| result.tag.as_str());
        if tags.clone().eq(expected.iter().copied()) {
            return Ok(());
        }
        let actual: Vec<_> = tags.collect();
        Err(QueryError::WrongAnswer(format!("command tags are {actual:?}, expected {expected:?}")))
    }
}

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

/// One authenticated session. The `queue_*` methods only buffer messages; `sync` sends them.
pub struct Connection {
    stream: Box<dyn Stream>,
    pub(super) output: BytesMut,
    input: BytesMut,
    /// The longest time that the server may be silent while a response is outstanding.
    response_timeout: Duration,
    is_idle: bool,
}

impl Connection {
    pub(super) fn new(stream: Box<dyn Stream>, response_timeout: Duration) -> Self {
        let (output, input) = (BytesMut::new(), BytesMut::new());
        Self { stream, output, input, response_timeout, is_idle: true }
    }

    /// Whether the last exchange ended with ReadyForQuery, so that another may start.
    pub fn is_usable(&self) -> bool {
        self.is_idle
    }

    pub fn queue_parse(&mut self, name: &str, sql: &str) -> Result<(), QueryError> {
        Ok(frontend::parse(name, sql, [], &mut self.output)?)
    }

    /// Queues Bind and Execute for the prepared statement `name`.
    pub fn queue_execute<P: Display>(
        &mut self,
        name: &str,
        parameters: impl IntoIterator<Item = P>,
    ) -> Result<(), QueryError> {
        let encode = |parameter: P, buffer: &mut BytesMut| {
            write!(buffer, "{parameter}")?;
            Ok(IsNull::No)
        };
        frontend::bind("", name, [], parameters, encode, [], &mut self.output)
            .map_err(|_| io::Error::other(format!("cannot encode the parameters of {name:?}")))?;
        Ok(frontend::execute("", 0, &mut self.output)?)
    }

    pub fn queue(
        &mut self,
        statement: Statement,
        parameters: &[&dyn Display],
    ) -> Result<(), QueryError> {
        self.queue_execute(statement.name, parameters)
    }

    /// Sends the queued statements in one round trip and returns their results.
    pub async fn sync(&mut self) -> Result<Vec<StatementResult>, QueryError> {
        frontend::sync(&mut self.output);
        self.collect_results().await
    }

    /// Sends the one queued statement and returns its rows.
    pub async fn fetch_rows(&mut self) -> Result<Vec<Row>, QueryError> {
        match <[_; 1]>::try_from(self.sync().await?) {
            Ok([result]) => Ok(result.rows),
            Err(results) => Err(QueryError::WrongAnswer(format!(
                "one statement returned {} results",
                results.len()
            ))),
        }
    }

    /// Runs `sql` with the simple query protocol.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<StatementResult>, QueryError> {
        frontend::query(sql, &mut self.output)?;
        self.collect_results().await
    }

    /// Runs `sql` and passes each row to `handle_row` without retaining it.
    pub async fn stream_rows(
        &mut self,
        sql: &str,
        mut handle_row: impl FnMut(Row) -> Result<(), QueryError>,
    ) -> Result<(), QueryError> {
        frontend::query(sql, &mut self.output)?;
        self.exchange(|message| match message {
            Message::DataRow(body) => handle_row(Row(body)),
            _ => Ok(()),
        })
        .await
    }

    async fn collect_results(&mut self) -> Result<Vec<StatementResult>, QueryError> {
        let (mut results, mut rows) = (Vec::new(), Vec::new());
        self.exchange(|message| {
            match message {
                Message::DataRow(body) => rows.push(Row(body)),
                Message::CommandComplete(body) => results.push(StatementResult {
                    tag: body.tag()?.to_owned(),
                    rows: std::mem::take(&mut rows),
                }),
                _ => {}
            }
            Ok(())
        })
        .await?;
        Ok(results)
    }

    /// Sends the buffered messages and reads up to ReadyForQuery. Rolls back a failed transaction.
    pub(super) async fn exchange(
        &mut self,
        mut handle_message: impl FnMut(Message) -> Result<(), QueryError>,
    ) -> Result<(), QueryError> {
        self.is_idle = false;
        let mut server_error = None;
        let result = async {
            loop {
                match self.receive().await? {
                    Message::ErrorResponse(body) => {
                        server_error.get_or_insert_with(|| QueryError::from_response(&body));
                    }
                    Message::ReadyForQuery(body) if body.status() == FAILED_TRANSACTION_STATUS => {
                        frontend::query("ROLLBACK", &mut self.output)?;
                    }
                    Message::ReadyForQuery(_) => return Ok(()),
                    message if server_error.is_none() => handle_message(message)?,
                    _ => {}
                }
            }
        }
        .await;
        self.is_idle = result.is_ok();
        // The server's error states the outcome, even if the connection fails afterwards.
        server_error.map_or(result, Err)
    }

    /// Sends any buffered messages and returns the next message from the server.
    pub(super) async fn receive(&mut self) -> Result<Message, QueryError> {
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            self.input.reserve(READ_SIZE);
            let transfer = async {
                self.stream.write_all_buf(&mut self.output).await?;
                self.stream.flush().await?;
                self.stream.read_buf(&mut self.input).await
            };
            match timeout(self.response_timeout, transfer).await {
                Ok(Ok(0)) => return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()),
                Ok(result) => result?,
                Err(_) => return Err(QueryError::Timeout),
            };
        }
    }
}
