//! The task that serves one client connection.

mod consumer_timer;

use std::rc::Rc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::{Buf, Bytes};
use celldb_postgres_wire::frontend::SYNC_MESSAGE;
use celldb_postgres_wire::replication::{POLL_MESSAGE, write_keepalive};
use celldb_postgres_wire::{RequestScanner, STREAM_GRACE_PERIOD, UnansweredRequest, backend};
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_protocol::proxy::FRAME_HEADER_BYTES;
use celldb_protocol::session::MIGRATION_TIMEOUT;
use celldb_quota::WorkingMemory;
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transport::LoginSlot;
use tokio::time::Instant;

use self::consumer_timer::ConsumerTimer;
use crate::databases::create_deletion_error;
use crate::gateway::{Gateway, Registration};
use crate::handshake::{Opening, open_connection};
use crate::multiplexer::Delivery;
use crate::proxied::{find_request_frame, resume_session, send_heartbeats};
use crate::stream::{ClientStream, ConnectionEnd, SMALL_INPUT_BYTES};
use crate::stream_poller::StreamPoller;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The start of the year 2000, in Unix time.
const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);
const COPY_DATA_TAG: u8 = b'd';

/// How far a connection has passed on its client's input.
#[derive(Default)]
struct RequestProgress {
    scanner: RequestScanner,
    is_busy: bool,
    /// Whether the session has continued in another cell, whose gateway gets the remaining input.
    is_forwarded: bool,
}

pub async fn serve_connection(
    gateway: Rc<Gateway>,
    mut stream: ClientStream,
    slot: LoginSlot,
    is_tls_required: bool,
) {
    let outcome = run_session(&gateway, &mut stream, slot, is_tls_required).await;
    close_connection(stream, outcome).await;
}

async fn close_connection(stream: ClientStream, outcome: Result<Bytes, ConnectionEnd>) {
    let last_output = match outcome {
        Ok(fatal_error) => fatal_error,
        Err(ConnectionEnd::Closed) => return,
        Err(ConnectionEnd::Error(error)) => report_connection_error(&error),
    };
    // Rarely used futures are boxed, so that they do not enlarge the task of an idle connection.
    Box::pin(stream.close(&last_output)).await;
}

/// Logs and counts `error`, and returns its FATAL ErrorResponse.
fn report_connection_error(error: &SqlError) -> Bytes {
    tracing::debug!(%error, "closing a client connection");
    let state = error.state.to_string();
    metrics::counter!("celldb_gateway_connection_errors_total", "sqlstate" => state).increment(1);
    backend::encode_fatal_error(error).into()
}

/// Returns the encoded error with which the multiplexer ended the session.
async fn run_session(
    gateway: &Gateway,
    stream: &mut ClientStream,
    slot: LoginSlot,
    is_tls_required: bool,
) -> Result<Bytes, ConnectionEnd> {
    let handshake = open_connection(gateway, stream, is_tls_required);
    let opening =
        Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake)).await.map_err(|_| {
            sql_error!(CONNECTION_FAILURE, "authentication took longer than {HANDSHAKE_TIMEOUT:?}")
        })??;
    drop(slot);
    let mut client = match opening {
        Opening::Login(client) => client,
        Opening::Resumption(ticket) => {
            return Box::pin(resume_session(gateway, stream, ticket)).await;
        }
        Opening::Heartbeats => return Box::pin(send_heartbeats(gateway, stream, None)).await,
        Opening::Discovery => return Ok(gateway.proxies.encode_gateway_list()?),
        Opening::DiscoveryAndHeartbeats => {
            let gateway_list = gateway.proxies.encode_gateway_list()?;
            return Box::pin(send_heartbeats(gateway, stream, Some(gateway_list))).await;
        }
    };
    let mut output = std::mem::take(&mut client.output);
    let connection = Connection { gateway, registration: gateway.register_client(client)? };
    let Registration { id, cancel_key: key, .. } = connection.registration;
    stream.set_account(&connection.registration.accounts.buffers);
    backend::write_backend_key(&mut output, key.process_id, key.secret);
    stream.write_output(&output).await?;
    drop(output);
    // The owner answers the first Sync with the session's parameters and ReadyForQuery.
    gateway.submit_request(id, Bytes::from_static(SYNC_MESSAGE));
    connection.serve_session(stream, true).await
}

/// An authenticated connection. Dropping it closes the session.
pub struct Connection<'a> {
    pub gateway: &'a Gateway,
    pub registration: Registration,
}

impl Connection<'_> {
    /// Continues a session that a gateway of another cell has handed over.
    pub async fn serve_imported_session(self, mut stream: ClientStream, request_length: usize) {
        let outcome = self.continue_session(&mut stream, request_length).await;
        close_connection(stream, outcome).await;
    }

    /// Serves an imported session. `stream` starts with the `request_length` bytes of its request.
    pub async fn continue_session(
        self,
        stream: &mut ClientStream,
        request_length: usize,
    ) -> Result<Bytes, ConnectionEnd> {
        stream.set_account(&self.registration.accounts.buffers);
        // No error is sent, because the request may have committed through the other gateway.
        let data = stream.receive_bytes(request_length).await.map_err(|_| ConnectionEnd::Closed)?;
        let id = self.registration.id;
        self.gateway.update_multiplexer(|multiplexer| multiplexer.confirm_import(id, data));
        self.serve_session(stream, request_length > 0).await
    }

    pub async fn serve_session(
        &self,
        stream: &mut ClientStream,
        is_busy: bool,
    ) -> Result<Bytes, ConnectionEnd> {
        let mut progress = RequestProgress { is_busy, ..RequestProgress::default() };
        let outcome = self.relay_requests(stream, &mut progress).await;
        if matches!(outcome, Err(ConnectionEnd::Closed)) {
            if !progress.is_forwarded && !self.registration.is_proxied {
                let completion = self.finish_confirmations(stream, progress);
                Box::pin(tokio::time::timeout(STREAM_GRACE_PERIOD, completion)).await.ok();
            }
            Box::pin(tokio::time::timeout(MIGRATION_TIMEOUT, self.finish_migration(stream)))
                .await
                .ok();
        }
        outcome
    }

    /// Runs the remaining input of a closed replication stream, and discards the replies.
    async fn finish_confirmations(
        &self,
        stream: &mut ClientStream,
        RequestProgress { mut scanner, mut is_busy, .. }: RequestProgress,
    ) -> Result<(), ConnectionEnd> {
        let Registration { id, ref mailbox, .. } = self.registration;
        scanner.is_streaming = true;
        while self.gateway.is_streaming(id) {
            if !is_busy {
                is_busy = self.submit_next_request(stream, &mut scanner).await?;
                if !is_busy {
                    stream.read_input().await?;
                }
                continue;
            }
            if !mailbox.has_reply() {
                self.gateway.update_multiplexer(|multiplexer| multiplexer.acknowledge_replies(id));
            }
            match mailbox.receive().await {
                Delivery::Partial(_) | Delivery::Notification(_) | Delivery::Cancel => {}
                Delivery::Last(_) => {
                    stream.release_taken_input();
                    is_busy = false;
                }
                Delivery::Fatal(_) => break,
                Delivery::Moved => {
                    mailbox.push(Delivery::Moved);
                    break;
                }
            }
        }
        Ok(())
    }

    /// The next owner waits for a migrating session, even if its client has left.
    async fn finish_migration(&self, stream: &mut ClientStream) {
        while self.gateway.is_migrating(self.registration.id) {
            tokio::select! {
                delivery = self.registration.mailbox.receive() => if delivery == Delivery::Moved {
                    self.follow_database(stream).await;
                },
                () = self.gateway.ticks.notified() => {}
            }
        }
    }

    async fn relay_requests(
        &self,
        stream: &mut ClientStream,
        RequestProgress { scanner, is_busy, is_forwarded }: &mut RequestProgress,
    ) -> Result<Bytes, ConnectionEnd> {
        let Registration { id, ref mailbox, ref throttle, mut keepalive, is_proxied, .. } =
            self.registration;
        let ticks = &self.gateway.ticks;
        let mut state_memory = WorkingMemory::new(&self.registration.accounts.session_state);
        if let Err(error) = state_memory.resize(self.gateway.get_state_bytes(id)) {
            self.gateway.update_multiplexer(|multiplexer| multiplexer.abort_session(id, error));
        }
        // The next owner waits only briefly for a migrating session, whose client may be reading slowly.
        let must_follow = || mailbox.has_move() && self.gateway.is_migrating(id);
        let mut next_report_time = Instant::now();
        let (mut poller, mut consumer_timer) = (StreamPoller::default(), None);
        scanner.is_streaming = self.gateway.is_streaming(id);
        poller.record_reply(scanner.is_streaming, 0);
        keepalive.is_copying = self.gateway.is_copying(id);
        loop {
            if is_proxied {
                self.handle_proxy_messages(stream)?;
            }
            // Errors about the input are raised only between requests, when no commit is in doubt.
            if !*is_busy {
                *is_busy = self.submit_next_request(stream, scanner).await?;
                if *is_busy && is_proxied {
                    continue;
                }
            }
            if !*is_busy && poller.take_due_poll() {
                if let Some(message) = self.check_consumer(stream, &mut consumer_timer)? {
                    stream.write_with_read_ahead(&message, ticks, must_follow).await?;
                }
                self.gateway.submit_request(id, Bytes::from_static(POLL_MESSAGE));
                *is_busy = true;
            }
            if !*is_busy && !stream.get_input().is_empty() && Instant::now() >= next_report_time {
                next_report_time = Instant::now() + HEARTBEAT_INTERVAL;
                self.gateway
                    .update_multiplexer(|multiplexer| multiplexer.report_partial_request(id));
            }
            // Reading during a request notices a client that has gone away.
            let should_read = !*is_busy || stream.get_input().len() < SMALL_INPUT_BYTES;
            let delivery = tokio::select! {
                biased;
                delivery = mailbox.receive() => delivery,
                result = stream.read_input(), if should_read => {
                    result?;
                    continue;
                }
                () = poller.wait_until_due(), if !*is_busy => continue,
                () = ticks.notified(), if *is_busy || keepalive.covers_idle_time => {
                    if !should_read {
                        stream.read_ahead()?;
                    }
                    if let Some(message) = keepalive.handle_tick() {
                        stream.write_with_read_ahead(&message, ticks, must_follow).await?;
                    }
                    continue;
                }
            };
            match delivery {
                Delivery::Partial(data) => {
                    keepalive.record_output(&data);
                    stream.write_with_read_ahead(&data, ticks, must_follow).await?;
                    if !is_proxied && !mailbox.has_reply() {
                        self.gateway
                            .update_multiplexer(|multiplexer| multiplexer.acknowledge_replies(id));
                    }
                }
                Delivery::Last(mut data) => {
                    *is_busy = false;
                    let ticket = self.registration.unsent_ticket.take();
                    if !ticket.is_empty() {
                        data = [ticket, data].concat().into();
                    }
                    keepalive.record_output(&data);
                    keepalive.is_copying = self.gateway.is_copying(id);
                    scanner.is_streaming = self.gateway.is_streaming(id);
                    if !scanner.is_streaming {
                        (consumer_timer, stream.write_timeout) = (None, None);
                    }
                    throttle.wait_for_turn().await;
                    stream.release_taken_input();
                    stream.write_with_read_ahead(&data, ticks, must_follow).await?;
                    poller.record_reply(scanner.is_streaming, data.len());
                    if let Err(error) = state_memory.resize(self.gateway.get_state_bytes(id)) {
                        let error = report_connection_error(&error);
                        return Ok(UnansweredRequest::None.adjust_fatal_error(error));
                    }
                }
                Delivery::Notification(data) => {
                    stream.write_with_read_ahead(&data, ticks, must_follow).await?
                }
                Delivery::Fatal(error) => return Ok(error),
                Delivery::Moved => {
                    if let Some(outcome) = Box::pin(self.follow_database(stream)).await {
                        *is_forwarded = true;
                        return outcome;
                    }
                }
                Delivery::Cancel => {}
            }
        }
    }

    /// Precedes each poll of a replication stream. Returns a request for the consumer's reply, if one is due.
    fn check_consumer(
        &self,
        stream: &mut ClientStream,
        timer: &mut Option<Box<ConsumerTimer>>,
    ) -> SqlResult<Option<Vec<u8>>> {
        let Registration { id, keepalive, .. } = self.registration;
        stream.write_timeout = keepalive.get_consumer_timeout();
        let Some(timeout) = stream.write_timeout else { return Ok(None) };
        let (activity_count, now) = (stream.get_activity_count(), Instant::now());
        let timer = timer
            .get_or_insert_with(|| Box::new(ConsumerTimer::start(timeout, activity_count, now)));
        if !timer.check_consumer(activity_count, now)? {
            return Ok(None);
        }
        let lsn = self.gateway.update_multiplexer(|multiplexer| multiplexer.find_stream_lsn(id));
        let time =
            SystemTime::now().duration_since(UNIX_EPOCH + POSTGRES_EPOCH).unwrap_or_default();
        let mut message = Vec::new();
        write_keepalive(&mut message, lsn.unwrap_or_default(), time.as_micros() as i64, true);
        Ok(Some(message))
    }

    /// Returns `None` if the multiplexer has ended the session, whose error is then in the mailbox.
    async fn follow_database(
        &self,
        stream: &mut ClientStream,
    ) -> Option<Result<Bytes, ConnectionEnd>> {
        let Self { gateway, registration: registration @ Registration { id, database, .. } } = self;
        let Some(forward) = gateway.databases.find_forward(*database) else {
            let error = create_deletion_error();
            gateway.update_multiplexer(|multiplexer| multiplexer.abort_session(*id, error));
            return None;
        };
        let request =
            gateway.update_multiplexer(|multiplexer| multiplexer.get_unanswered_request(*id));
        let session = gateway.update_multiplexer(|multiplexer| multiplexer.export_session(*id))?;
        let outcome =
            gateway.forwarder.forward_session(forward, session, stream, registration).await;
        Some(match outcome {
            Ok(error) => Ok(request.adjust_fatal_error(error)),
            Err(ConnectionEnd::Error(error)) => {
                Ok(request.adjust_fatal_error(report_connection_error(&error)))
            }
            outcome => outcome,
        })
    }

    /// Returns whether the input held a request.
    async fn submit_next_request(
        &self,
        stream: &mut ClientStream,
        scanner: &mut RequestScanner,
    ) -> Result<bool, ConnectionEnd> {
        let Registration { id, ref mailbox, ref throttle, is_proxied, .. } = self.registration;
        stream.charge_input()?;
        let (length, header_length) = match is_proxied {
            true => (find_request_frame(stream.get_input())?, FRAME_HEADER_BYTES),
            false => (scanner.take_request(stream.get_input())?, 0),
        };
        let Some(length) = length else {
            return if scanner.is_terminated() { Err(ConnectionEnd::Closed) } else { Ok(false) };
        };
        throttle.wait_for_turn().await;
        if length > SMALL_INPUT_BYTES {
            Box::pin(self.gateway.wait_for_link_capacity(id)).await;
        }
        let mut request = stream.take_input(length);
        request.advance(header_length);
        // The data of a COPY continues the statement that a cancellation may have named.
        if request.first() != Some(&COPY_DATA_TAG) {
            mailbox.record_request();
        }
        self.gateway.submit_request(id, request);
        Ok(true)
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        self.gateway.unregister_client(self.registration.id);
    }
}
