//! The CopyData messages of a replication stream. Times count microseconds from the year 2000.

use celldb_sql_types::{SqlResult, sql_error};

use crate::Reader;
use crate::backend::write_message;

/// The name under which a session has the startup parameter `replication=database`.
pub const REPLICATION_SETTING: &str = "celldb.replication";

/// The request with which a gateway asks for more of a stream. It is no message of PostgreSQL.
pub const POLL_MESSAGE: &[u8] = b"d\0\0\0\x05P";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamRequest {
    Poll,
    /// The consumer has stored everything up to `flush_lsn`.
    Status {
        flush_lsn: u64,
        needs_reply: bool,
    },
    /// Only a physical standby has a use for it.
    StandbyFeedback,
}

impl StreamRequest {
    pub fn decode(body: &[u8]) -> SqlResult<Self> {
        let reader = &mut Reader::new(body);
        match reader.read_u8()? {
            b'P' => Ok(Self::Poll),
            b'h' => Ok(Self::StandbyFeedback),
            b'r' => {
                let (_write_lsn, flush_lsn) = (reader.read_u64()?, reader.read_u64()?);
                let (_apply_lsn, _time) = (reader.read_u64()?, reader.read_u64()?);
                Ok(Self::Status { flush_lsn, needs_reply: reader.read_u8()? != 0 })
            }
            tag => Err(sql_error!(PROTOCOL_VIOLATION, "invalid standby message type {tag}")),
        }
    }
}

pub fn write_copy_both_response(output: &mut Vec<u8>) {
    write_message(output, b'W', |output| output.extend([0; 3]));
}

pub fn write_stream_data(output: &mut Vec<u8>, lsn: u64, time: i64, data: &[u8]) {
    write_message(output, b'd', |output| {
        output.push(b'w');
        output.extend([lsn.to_be_bytes(), lsn.to_be_bytes(), time.to_be_bytes()].as_flattened());
        output.extend_from_slice(data);
    });
}

/// Tells the consumer that it has been sent everything up to `lsn`.
pub fn write_keepalive(output: &mut Vec<u8>, lsn: u64, time: i64, needs_reply: bool) {
    write_message(output, b'd', |output| {
        output.push(b'k');
        output.extend([lsn.to_be_bytes(), time.to_be_bytes()].as_flattened());
        output.push(needs_reply.into());
    });
}
