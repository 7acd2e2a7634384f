//! Sessions of databases that have moved to another cell.
//!
//! The gateway that has the client's connection hands the session, with any request in flight, to a
//! gateway of the new cell, and from then on relays bytes. To the owner there it is a takeover: it
//! restores the session, and looks for the request's receipt, which has moved with the pages.

mod accept;
mod liveness;
mod offer;
mod offer_permits;

use bytes::Bytes;
use celldb_protocol::session::CancelKey;
use celldb_protocol::{DatabaseId, Since};
use serde::{Deserialize, Serialize};

pub use self::accept::serve_forwarded_stream;
use self::liveness::SenderId;
pub use self::liveness::SenderMonitor;
pub use self::offer::Forwarder;
use crate::multiplexer::ExportedSession;

/// The first message on a stream between gateways of two cells.
#[derive(Serialize, Deserialize)]
enum ForwardRequest {
    /// The bytes of the request in flight follow only after [`OfferReply::Accepted`]. Until it has
    /// sent them, the sender can offer the session elsewhere.
    Offer(Box<Offer>),
    Cancel(CancelKey),
    /// The sender is stopping, so the session should end between two transactions. A gateway of an
    /// earlier release closes the stream.
    Depart(CancelKey),
    /// Each later byte of the stream is a heartbeat, which the receiver echoes.
    Heartbeats(SenderId),
}

#[derive(Serialize, Deserialize)]
struct Offer {
    database: DatabaseId,
    /// The salt of the password with which a new session has authenticated.
    salt: Option<[u8; 16]>,
    session: ExportedSession,
    /// `None` if the sender has no heartbeats.
    #[serde(with = "Since::<8>")]
    sender: Option<SenderId>,
}

#[derive(Serialize, Deserialize)]
enum OfferReply {
    /// With the key of the session on the receiving gateway.
    Accepted(CancelKey),
    /// `error` is an encoded FATAL ErrorResponse.
    Refused { error: Bytes, is_retryable: bool },
}
