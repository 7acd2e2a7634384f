//! The task that serves one client, through one gateway after another.

mod transfer;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use celldb_event_loop::ThinkTimer;
use celldb_postgres_wire::RequestScanner;
use celldb_postgres_wire::backend::encode_fatal_error;
use celldb_postgres_wire::startup::{ProxyPurpose, Startup, StartupPacket};
use celldb_protocol::credentials::Access;
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_protocol::proxy::{FromProxy, write_control_frame};
use celldb_protocol::session::{CancelKey, HOLD_TIMEOUT};
use celldb_router::startup::{STARTUP_TIMEOUT, StartedClient, receive_startup};
use celldb_router::stream::LINGER_TIMEOUT;
use celldb_sql_types::{SqlError, sql_error};
use celldb_transport::LoginSlot;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Proxy;
use crate::cancellation::Cancellations;
use crate::gateways::{Gateway, GatewayPool};
use crate::login::{Upstream, is_retryable_error, log_in};
use crate::peer::Peer;
use crate::session_copy::{GatewayEvent, SessionCopy, create_login_error};

/// During a request, the client's further input is read up to this size.
const PREFETCH_BYTES: usize = 256 << 10;
/// The same, while the client reads nothing, because it may first finish sending a pipeline.
const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
/// The gateway is not read while more output waits for the client. An owner's window is smaller.
const MAX_OUTPUT_BYTES: usize = 1 << 20;
/// Sessions without a request resume within this time, after those that have one.
const IDLE_RESUMPTION_DELAYS_MS: std::ops::Range<u64> = 1000..5000;
/// The pause after every gateway has failed.
const RETRY_DELAYS_MS: std::ops::Range<u64> = 50..250;
/// A connection that lasts this long counts as a success, even without a request.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(10);
/// A session tries to leave a slow gateway at most once in this time.
const MIN_MOVE_INTERVAL: Duration = Duration::from_secs(5);

/// The last bytes for a client whose session has ended.
type LastOutput = Bytes;

pub async fn serve_client(proxy: Arc<Proxy>, socket: TcpStream, slot: Option<LoginSlot>) {
    // Rarely used futures are boxed, so that they do not enlarge the task of an idle connection.
    let startup = Box::pin(timeout(STARTUP_TIMEOUT, receive_startup(socket, None))).await;
    let Ok(Ok((packet, StartedClient { stream, packet_bytes, .. }))) = startup else { return };
    let mut client = Peer::new(stream);
    let last_output = match packet {
        StartupPacket::CancelRequest { process_id, secret } => {
            return proxy.cancellations.cancel_request(CancelKey { process_id, secret });
        }
        StartupPacket::Startup(startup) => {
            run_session(&proxy, &mut client, is_role_login(startup), packet_bytes, slot).await
        }
        _ => {
            encode_fatal_error(&sql_error!(PROTOCOL_VIOLATION, "expected a startup packet")).into()
        }
    };
    client.output.extend_from_slice(&last_output);
    Box::pin(timeout(LINGER_TIMEOUT, close_client(client))).await.ok();
}

/// Discards input meanwhile. Closing a socket with unread input sends a reset, which can destroy the
/// error message before the client reads it.
async fn close_client(mut client: Peer) -> std::io::Result<u64> {
    while !client.output.is_empty() {
        client.input.clear();
        client.transfer(true).await?;
    }
    client.stream.shutdown().await?;
    tokio::io::copy(&mut client.stream, &mut tokio::io::sink()).await
}

/// The users whose passwords are in the cell map are named after their database.
fn is_role_login(Startup { user, database, .. }: Startup) -> bool {
    Access::ALL.iter().all(|access| access.format_user_name(&database) != user)
}

async fn run_session(
    proxy: &Proxy,
    client: &mut Peer,
    is_role: bool,
    startup_packet: Vec<u8>,
    slot: Option<LoginSlot>,
) -> LastOutput {
    let login = Box::pin(timeout(HOLD_TIMEOUT, log_in(&proxy.gateways, client, &startup_packet)));
    let (upstream, key) = match login.await {
        Ok(Ok(login)) => login,
        Ok(Err(error)) => return error,
        Err(_) => return encode_fatal_error(&create_login_error()).into(),
    };
    drop((startup_packet, slot));
    let mut session = Session {
        pool: &proxy.gateways,
        client,
        scanner: RequestScanner::default(),
        copy: SessionCopy::after_login(),
        cancellations: proxy.cancellations.register_session(key),
        think_timer: ThinkTimer::default(),
        outage: None,
        is_role,
        last_move_time: None,
        has_stop_notice: false,
    };
    let Err(last_output) = session.run(upstream).await;
    last_output
}

struct Session<'a> {
    pool: &'a GatewayPool,
    client: &'a mut Peer,
    scanner: RequestScanner,
    copy: SessionCopy,
    cancellations: Cancellations<'a>,
    think_timer: ThinkTimer,
    /// Present from the loss of a gateway until another one has passed on a reply, or has lasted.
    outage: Option<Outage>,
    /// A role's session leaves a working gateway by a transfer. At a plain resumption, its owner would
    /// check the role's password again.
    is_role: bool,
    /// The latest attempt to leave a working gateway.
    last_move_time: Option<Instant>,
    /// Whether the gateway has announced its stop since the last attempt to leave it.
    has_stop_notice: bool,
}

/// Why a session stops relaying through its gateway.
enum RelayEnd {
    GatewayLost,
    /// The session is between two transactions, and another gateway is better.
    MoveRequested,
}

struct Outage {
    deadline: Instant,
    /// The gateways that have failed in the current round of attempts.
    failed_indexes: Vec<usize>,
}

impl<'a> Session<'a> {
    async fn run(
        &mut self,
        mut upstream: Upstream<'a>,
    ) -> Result<std::convert::Infallible, LastOutput> {
        loop {
            let start_time = Instant::now();
            if let RelayEnd::MoveRequested = self.relay_messages(&mut upstream).await?
                && Box::pin(self.try_move_session(&mut upstream)).await?.is_ok()
            {
                continue;
            }
            let index = upstream.assignment.index;
            drop(upstream);
            self.has_stop_notice = false;
            self.copy.check_resumable().map_err(|error| self.copy.encode_error(&error))?;
            self.outage.take_if(|_| start_time.elapsed() > STABLE_CONNECTION_AGE);
            upstream = Box::pin(self.resume_session(index)).await?;
        }
    }

    async fn relay_messages(
        &mut self,
        upstream: &mut Upstream<'a>,
    ) -> Result<RelayEnd, LastOutput> {
        let Upstream { assignment, peer: gateway } = upstream;
        let mut eviction = pin!(assignment.gateway.wait_until_dark());
        let mut next_report_time = Instant::now();
        loop {
            while let Some(frame) = gateway.take_frame() {
                assignment.gateway.record_traffic();
                match self.copy.handle_frame(frame, &mut gateway.output) {
                    Ok(GatewayEvent::Output(data)) => {
                        self.client.output.extend_from_slice(&data);
                        self.think_timer.record_reply();
                        self.outage = None;
                    }
                    Ok(GatewayEvent::Fatal(error)) => return Err(error),
                    Ok(GatewayEvent::Stopping) => self.has_stop_notice = true,
                    Ok(GatewayEvent::Idle) if self.pool.should_leave(assignment.gateway) => {
                        return Ok(RelayEnd::MoveRequested);
                    }
                    Ok(_) => {}
                    Err(_) => return Ok(RelayEnd::GatewayLost),
                }
            }
            if self.client.output.is_empty() {
                self.copy.acknowledge_replies(&mut gateway.output);
            }
            if self.should_leave_stopping_gateway()
                || self.should_leave_slow_gateway(assignment.gateway)
            {
                return Ok(RelayEnd::MoveRequested);
            }
            self.take_request()?;
            self.copy.write_unsent(&mut gateway.output);
            let has_partial_request = !self.copy.has_request() && !self.client.input.is_empty();
            if has_partial_request
                && self.copy.has_transaction()
                && Instant::now() >= next_report_time
            {
                next_report_time = Instant::now() + HEARTBEAT_INTERVAL;
                write_control_frame(&mut gateway.output, &FromProxy::ReportPartialRequest);
            }
            let should_read = self.client.output.len() < MAX_OUTPUT_BYTES;
            tokio::select! {
                biased;
                result = gateway.transfer(should_read) => if result.is_err() {
                    return Ok(RelayEnd::GatewayLost);
                },
                result = self.serve_client_once() => result?,
                () = &mut eviction => return Ok(RelayEnd::GatewayLost),
            }
        }
    }

    /// The busiest sessions ask most often, so they get the permits first.
    fn should_leave_slow_gateway(&self, gateway: &Gateway) -> bool {
        gateway.has_move_permit()
            && self.copy.is_movable()
            && self.last_move_time.is_none_or(|time| time.elapsed() >= MIN_MOVE_INTERVAL)
            && self.pool.should_leave(gateway)
            && gateway.try_take_move_permit()
    }

    /// Begins the next request of the client's input, unless the session has one.
    fn take_request(&mut self) -> Result<(), LastOutput> {
        if self.copy.has_request() {
            return Ok(());
        }
        match self.scanner.take_request(&self.client.input) {
            Ok(Some(length)) => {
                let data = self.client.take_input(length);
                self.think_timer.record_request();
                if self.copy.begin_request(data) {
                    self.cancellations.record_request();
                }
                Ok(())
            }
            Ok(None) if self.scanner.is_terminated() => Err(Bytes::new()),
            Ok(None) => Ok(()),
            Err(error) => Err(encode_fatal_error(&error).into()),
        }
    }

    /// Waits for input of the client, the end of its output, or a cancellation. It is cancel safe.
    async fn serve_client_once(&mut self) -> Result<(), LastOutput> {
        let max_length =
            if self.client.output.is_empty() { PREFETCH_BYTES } else { MAX_READ_AHEAD_BYTES };
        let should_read = !self.copy.has_request() || self.client.input.len() < max_length;
        tokio::select! {
            biased;
            result = self.client.transfer(should_read) => if result.is_err() {
                return Err(Bytes::new());
            },
            () = self.cancellations.wait_for_cancellation() => self.copy.cancel_request(),
        }
        Ok(())
    }

    /// Serves the client, without a gateway, until `future` is ready or `should_stop` holds.
    async fn serve_client_until<T>(
        &mut self,
        future: impl Future<Output = T>,
        should_stop: impl Fn(&SessionCopy) -> bool,
    ) -> Result<Option<T>, LastOutput> {
        let mut future = pin!(future);
        loop {
            self.take_request()?;
            if should_stop(&self.copy) {
                return Ok(None);
            }
            tokio::select! {
                biased;
                output = &mut future => return Ok(Some(output)),
                result = self.serve_client_once() => result?,
            }
        }
    }

    /// Returns a connection that has accepted the session, after the gateway `lost_index` has failed.
    async fn resume_session(&mut self, lost_index: usize) -> Result<Upstream<'a>, LastOutput> {
        if self.outage.is_none() {
            let delay = sleep_randomly(IDLE_RESUMPTION_DELAYS_MS);
            self.serve_client_until(delay, SessionCopy::has_request).await?;
        }
        let Outage { deadline, mut failed_indexes } = self.outage.take().unwrap_or(Outage {
            deadline: Instant::now() + HOLD_TIMEOUT,
            failed_indexes: Vec::new(),
        });
        failed_indexes.push(lost_index);
        let mut refusal = None;
        while Instant::now() < deadline {
            let Some(assignment) = self.pool.assign_gateway(&failed_indexes) else {
                failed_indexes.clear();
                self.serve_client_until(sleep_randomly(RETRY_DELAYS_MS), |_| false).await?;
                continue;
            };
            let mut frames = Vec::new();
            (self.copy.write_resumption(&mut frames))
                .map_err(|error| self.copy.encode_error(&error))?;
            match self.offer_session(assignment.gateway, frames, deadline).await? {
                Some((GatewayEvent::Resumed, peer)) => {
                    self.outage = Some(Outage { deadline, failed_indexes });
                    return Ok(Upstream { assignment, peer });
                }
                Some((GatewayEvent::Fatal(error), _)) if is_retryable_error(&error) => {
                    refusal = Some(error);
                }
                Some((GatewayEvent::Fatal(error), _)) => return Err(self.copy.adjust_error(error)),
                _ => {}
            }
            failed_indexes.push(assignment.index);
        }
        Err(match refusal {
            Some(error) => self.copy.adjust_error(error),
            None => self.copy.encode_error(&create_timeout_error()),
        })
    }

    /// Sends the `frames` of a resumption to `gateway`. Returns its answer, if that precedes `deadline`.
    async fn offer_session(
        &mut self,
        gateway: &Gateway,
        mut frames: Vec<u8>,
        deadline: Instant,
    ) -> Result<Option<(GatewayEvent, Peer)>, LastOutput> {
        let pool = self.pool;
        let offer = gateway.run_unless_dark(async {
            let mut peer = pool.connect(gateway, ProxyPurpose::Resumption).await?;
            peer.output.append(&mut frames);
            Ok((peer.receive_frame().await?, peer))
        });
        let answer = self.serve_client_until(timeout_at(deadline, offer), |_| false).await?;
        let Some(Ok(Ok((frame, mut peer)))) = answer else { return Ok(None) };
        Ok(self.copy.handle_frame(frame, &mut peer.output).ok().map(|event| (event, peer)))
    }
}

async fn sleep_randomly(milliseconds: std::ops::Range<u64>) {
    sleep(Duration::from_millis(rand::random_range(milliseconds))).await;
}

fn create_timeout_error() -> SqlError {
    sql_error!(CANNOT_CONNECT_NOW, "the proxy has reached no gateway for {HOLD_TIMEOUT:?}")
}
