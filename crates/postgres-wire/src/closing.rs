//! For how long the requests of a client that has closed its connection still run.
//!
//! A client may send a `COMMIT` or a confirmation and close at once, and PostgreSQL runs it. A client
//! that has waited for its reply has given up instead, so its request must not keep locks or use CPU.

use std::time::{Duration, Instant};

const REQUEST_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// A stream's input has only confirmations, which may have to wait for a takeover.
const STREAM_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// Call it when the client has left. `submission_time` is when its latest request began.
pub fn compute_closing_deadline(submission_time: Instant, is_streaming: bool) -> Instant {
    match is_streaming {
        true => Instant::now() + STREAM_GRACE_PERIOD,
        false => submission_time + REQUEST_GRACE_PERIOD,
    }
}
