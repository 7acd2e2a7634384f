//! Takes a session from a working gateway to another one. See `journal/session-transfers.md`.

use std::io;
use std::time::Duration;

use celldb_protocol::session::MIGRATION_TIMEOUT;
use celldb_sql_types::sql_error;
use tokio::time::{Instant, timeout};

use super::{LastOutput, Session};
use crate::login::Upstream;
use crate::session_copy::GatewayEvent;

/// A session stays on its gateway if another one has not accepted it within this time.
const MOVE_TIMEOUT: Duration = Duration::from_secs(1);

impl<'a> Session<'a> {
    /// A stopping gateway passes other sessions on by closing their connections.
    pub(super) fn should_leave_stopping_gateway(&self) -> bool {
        self.has_stop_notice && self.copy.is_transferable() && self.needs_transfer()
    }

    fn needs_transfer(&self) -> bool {
        self.is_role || !self.copy.is_movable()
    }

    /// Replaces `upstream` if another gateway accepts the session. The inner error means that the
    /// gateway of `upstream`, as it is then, has failed.
    pub(super) async fn try_move_session(
        &mut self,
        upstream: &mut Upstream<'a>,
    ) -> Result<io::Result<()>, LastOutput> {
        assert!(self.copy.is_transferable(), "the session has a request or a transaction");
        let needs_transfer = self.needs_transfer();
        (self.has_stop_notice, self.last_move_time) = (false, Some(Instant::now()));
        // A session that has been idle since a takeover has no attachment to transfer.
        if needs_transfer && let Err(error) = self.run_probe(upstream, None).await? {
            return Ok(Err(error));
        }
        let Some(next) = self.find_next_upstream(upstream.assignment.index).await? else {
            return Ok(Ok(()));
        };
        let mut previous = std::mem::replace(upstream, next);
        self.has_stop_notice = false;
        if !needs_transfer {
            return Ok(Ok(()));
        } else if !self.copy.has_session_locks() {
            // The attachment lasts only while `previous` is open.
            return self.run_probe(upstream, None).await;
        }
        match timeout(MIGRATION_TIMEOUT, self.run_probe(upstream, Some(&mut previous))).await {
            Ok(Ok(Ok(()))) => Ok(Ok(())),
            Ok(Err(last_output)) => Err(last_output),
            Ok(Ok(Err(_))) | Err(_) => Err(self.copy.encode_error(&sql_error!(
                CONNECTION_FAILURE,
                "the session has lost its advisory locks, channels or temporary objects in a change of gateway"
            ))),
        }
    }

    /// Returns a connection to another gateway than `current_index`, if one accepts the session.
    /// Otherwise the present connection is still usable: an offer has no request, so no owner
    /// learns of it.
    async fn find_next_upstream(
        &mut self,
        current_index: usize,
    ) -> Result<Option<Upstream<'a>>, LastOutput> {
        let (deadline, mut failed_indexes) = (Instant::now() + MOVE_TIMEOUT, vec![current_index]);
        while Instant::now() < deadline
            && let Some(assignment) = self.pool.assign_gateway(&failed_indexes)
        {
            let mut frames = Vec::new();
            if self.copy.write_offer(&mut frames).is_err() {
                break;
            }
            match self.offer_session(assignment.gateway, frames, deadline).await? {
                Some((GatewayEvent::Resumed, peer)) => {
                    return Ok(Some(Upstream { assignment, peer }));
                }
                _ => failed_indexes.push(assignment.index),
            }
        }
        Ok(None)
    }

    /// Sends a probe through `upstream`, and returns with its answer.
    ///
    /// With `previous`, the owner must confirm a transfer on both connections. The notifications of
    /// `previous` reach the client first, because `upstream` is read only up to the answer.
    async fn run_probe(
        &mut self,
        upstream: &mut Upstream<'a>,
        mut previous: Option<&mut Upstream<'a>>,
    ) -> Result<io::Result<()>, LastOutput> {
        let (needs_confirmation, mut is_answered) = (previous.is_some(), false);
        self.copy.begin_probe();
        self.copy.write_unsent(&mut upstream.peer.output);
        while !is_answered || previous.is_some() {
            let (frame, is_previous) = tokio::select! {
                biased;
                frame = receive_frame(previous.as_deref_mut()) => (frame, true),
                frame = receive_frame(Some(&mut *upstream).filter(|_| !is_answered)) => (frame, false),
                result = self.serve_client_once() => {
                    result?;
                    continue;
                }
            };
            // Only the present gateway gets the answer to a challenge.
            let output = if is_previous { &mut Vec::new() } else { &mut upstream.peer.output };
            let event = frame
                .and_then(|frame| self.copy.handle_frame(frame, output).map_err(io::Error::other));
            match event {
                Ok(GatewayEvent::Output(data)) => self.client.output.extend_from_slice(&data),
                Ok(GatewayEvent::Fatal(error)) => return Err(self.copy.adjust_error(error)),
                Ok(GatewayEvent::Transferred) if is_previous => previous = None,
                Ok(GatewayEvent::Stopping) if !is_previous => self.has_stop_notice = true,
                Ok(GatewayEvent::ProbeAnswered { has_session_locks: false })
                    if needs_confirmation =>
                {
                    return Ok(Err(io::Error::other("the owner has not transferred the session")));
                }
                Ok(GatewayEvent::ProbeAnswered { .. }) => is_answered = true,
                Ok(_) => {}
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(Ok(()))
    }
}

/// Without an `upstream`, it never returns. It is cancel safe.
async fn receive_frame(upstream: Option<&mut Upstream<'_>>) -> io::Result<bytes::Bytes> {
    let Some(Upstream { assignment, peer }) = upstream else { return std::future::pending().await };
    assignment.gateway.run_unless_dark(peer.receive_frame()).await
}
