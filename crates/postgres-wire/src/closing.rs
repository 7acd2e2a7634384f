//! What still runs after a client has closed its connection.
//!
//! Only the input of a replication stream does: its confirmations are true however late they apply.
//! An SQL request stops, because its client may have timed out long ago and repeated it elsewhere.

use std::time::Duration;

/// How long the last confirmations of a closed stream may wait, for example for a takeover.
pub const STREAM_GRACE_PERIOD: Duration = Duration::from_secs(5);
