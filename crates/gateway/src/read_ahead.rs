//! Keeps a client's receive window from staying closed while its upload waits.
//!
//! Linux ends a connection with `tcp_user_timeout` whose peer accepts no data for that long, even if
//! the peer answers. A `COPY` or a long pipeline must survive a lock wait or a takeover, so the
//! gateway goes on reading it slowly. See `journal/client-timeouts.md`.

use std::collections::VecDeque;

use celldb_quota::{Account, Charge};

/// The kernel reopens a window once a sixteenth of the receive buffer is free. At this rate that
/// takes under a second for buffers of up to 20 MiB.
pub const READ_AHEAD_BYTES_PER_TICK: usize = 128 << 10;
/// Lasts for 50 s.
const MAX_BYTES: usize = 64 << 20;

/// Input that has left the socket, but for which the connection has no room yet.
pub struct ReadAheadQueue {
    chunks: VecDeque<Vec<u8>>,
    byte_count: usize,
    charge: Charge,
}

impl ReadAheadQueue {
    pub fn new(account: &Account) -> Self {
        Self { chunks: VecDeque::new(), byte_count: 0, charge: account.create_charge() }
    }

    /// Returns whether the queue and its database have room for a chunk of one tick.
    pub fn reserve_chunk(&mut self) -> bool {
        let byte_count = self.byte_count + READ_AHEAD_BYTES_PER_TICK;
        byte_count <= MAX_BYTES && self.charge.resize(byte_count).is_ok()
    }

    /// Ends the reservation. `chunk` may be empty.
    pub fn push(&mut self, mut chunk: Vec<u8>) {
        chunk.shrink_to_fit();
        self.byte_count += chunk.len();
        self.charge.shrink_to(self.byte_count);
        self.chunks.extend((!chunk.is_empty()).then_some(chunk));
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let chunk = self.chunks.pop_front()?;
        self.byte_count -= chunk.len();
        self.charge.shrink_to(self.byte_count);
        Some(chunk)
    }
}
