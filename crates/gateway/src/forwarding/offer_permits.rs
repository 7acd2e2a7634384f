//! Bounds and orders the offers to one cell.
//!
//! A move makes all sessions of a database offer themselves at once, and each offer is a handshake on
//! the event loops of two gateways. Without a bound they advance together, and all time out.

use celldb_protocol::session::Phase;
use tokio::sync::Semaphore;

use crate::multiplexer::ExportedSession;

/// About 50 ms of TLS handshakes, and enough to hide a round trip of several milliseconds.
const MAX_URGENT_OFFER_COUNT: usize = 64;
const MAX_IDLE_OFFER_COUNT: usize = 4;

/// Who waits for an offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// The next owner, which runs no statement until it has the session's locks.
    Migration,
    /// The client.
    Request,
    /// Nobody, until the client sends something.
    Idle,
}

impl Urgency {
    pub fn from_session(session: &ExportedSession, has_input: bool) -> Self {
        if session.state.migration.is_some() {
            Self::Migration
        } else if has_input || session.has_request() || session.state.phase != Phase::Ready {
            Self::Request
        } else {
            Self::Idle
        }
    }
}

/// Each [`Urgency`] has its own permits, and so waits behind no other.
pub(super) struct OfferPermits([Semaphore; 3]);

impl Default for OfferPermits {
    fn default() -> Self {
        Self(
            [MAX_URGENT_OFFER_COUNT, MAX_URGENT_OFFER_COUNT, MAX_IDLE_OFFER_COUNT]
                .map(Semaphore::new),
        )
    }
}

impl OfferPermits {
    pub async fn acquire_permit(&self, urgency: Urgency) -> tokio::sync::SemaphorePermit<'_> {
        self.0[urgency as usize].acquire().await.expect("the semaphore is never closed")
    }
}
