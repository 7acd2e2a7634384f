//! Keeps a retry from repeating `pg_cancel_backend`, `pg_terminate_backend`, or the creation or removal
//! of a replication slot, which commits by itself.
//!
//! A repetition could hit a later statement or another session. A receipt would wait for the very
//! session that is to be stopped, so the gateway records the request's first signal instead.

use std::cell::Cell;

use celldb_protocol::session::{CallAnswer, GatewayCall, Retry};
use celldb_sql_types::{SqlError, SqlResult};

use crate::attachment::Attachment;
use crate::session::create_takeover_error;

#[derive(Clone, Copy, Default)]
enum SignalState {
    #[default]
    Unrecorded,
    Recorded,
    SentByEarlierAttempt,
}

#[derive(Default)]
pub struct SignalGuard(Cell<SignalState>);

impl SignalGuard {
    pub fn begin_request(&self, retry: Option<Retry>) {
        self.0.set(match retry {
            Some(Retry { has_signal: true, .. }) => SignalState::SentByEarlierAttempt,
            _ => SignalState::Unrecorded,
        });
    }

    /// Blocks until the gateway knows that the request sends signals.
    pub fn admit_signal(&self, attachment: &Attachment) -> SqlResult<()> {
        match self.0.get() {
            SignalState::Recorded => Ok(()),
            SignalState::SentByEarlierAttempt => Err(create_repeated_signal_error()),
            SignalState::Unrecorded => {
                let answer = attachment
                    .get_link()
                    .call_gateway(GatewayCall::RecordSignal(attachment.get_id()));
                match attachment.wait_for_answer(answer)? {
                    Some(CallAnswer::Done) => self.0.set(SignalState::Recorded),
                    // Another attempt answers the request.
                    _ => attachment.detach(),
                }
                attachment.check_open()
            }
        }
    }
}

pub fn create_repeated_signal_error() -> SqlError {
    create_takeover_error().with_detail(
        "Its signal to a session or its change of a replication slot may have taken effect, and is \
         not repeated.",
    )
}
