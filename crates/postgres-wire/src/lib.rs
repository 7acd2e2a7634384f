//! Decoders and encoders for version 3.0 of the PostgreSQL wire protocol.
//!
//! Decoded messages borrow from the input, and encoders append to a caller's buffer, so neither
//! allocates per message. The crate performs no I/O.

pub mod backend;
mod cleanup;
mod closing;
mod frame;
pub mod frontend;
pub mod pgoutput;
mod reader;
pub mod replication;
pub mod startup;
mod termination;

pub use cleanup::{
    binds_paged_query, is_retryable_state, is_session_cleanup, is_transient_state,
    starts_with_bare_sync,
};
pub use closing::STREAM_GRACE_PERIOD;
pub use frame::{Frame, MAX_MESSAGE_BYTES, RequestScanner, list_frames, split_frame};
pub use reader::Reader;
pub use termination::UnansweredRequest;

/// The format of a parameter or a result column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text = 0,
    Binary = 1,
}
