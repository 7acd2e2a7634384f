//! Reads of records that are no longer in memory. They run on other threads, for the page feed or
//! for a peer.

use celldb_protocol::history::EpochHistory;
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{GroupId, Lsn, NodeId, Record};
use celldb_storage::{ReadJob, ReadResult};

use super::LogServer;

/// Size of one reply to a peer.
const REPLY_BYTES: usize = 512 << 10;

/// Any number of these may run at once. Pass the result to [`LogServer::finish_read`].
pub struct LogRead {
    pub(super) request: ReadRequest,
    pub(super) job: ReadJob,
}

#[must_use]
pub struct LogReadResult {
    request: ReadRequest,
    result: ReadResult,
}

pub(super) struct ReadRequest {
    pub group: GroupId,
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    /// The peer that has asked, with its history. `None` for the page feed.
    pub peer: Option<(NodeId, EpochHistory)>,
}

impl LogRead {
    pub fn run(self) -> LogReadResult {
        LogReadResult { request: self.request, result: self.job.run() }
    }
}

impl LogServer {
    pub fn finish_read(&mut self, LogReadResult { request, result }: LogReadResult) {
        let records = self.replicas.disk.finish_read(&request, result);
        match request.peer {
            None => self.pages.finish_read(request.group, records, &mut self.replicas),
            // The records may have been copied to another segment meanwhile.
            Some(_) if records.is_empty() => self.serve_records(request),
            Some((peer, _)) => self.send_records(peer, request.group, request.first_lsn, records),
        }
    }

    /// Sends committed records to the peer of `request`, at once or after a read.
    pub(super) fn serve_records(&mut self, mut request: ReadRequest) {
        let ReadRequest { group, first_lsn, peer: Some((peer, ref history)), .. } = request else {
            return;
        };
        let committed_lsn = self
            .replicas
            .get_replica(group)
            .map(|hosted| hosted.find_committed_lsn(history, request.last_lsn));
        request.last_lsn = request.last_lsn.min(committed_lsn.unwrap_or_default());
        if let Some(records) = self.replicas.disk.start_read(request, REPLY_BYTES) {
            self.send_records(peer, group, first_lsn, records);
        }
    }

    fn send_records(&mut self, peer: NodeId, group: GroupId, first_lsn: Lsn, records: Vec<Record>) {
        self.environment
            .outbox
            .send_transfer(peer, TransferMessage::Records { group, first_lsn, records });
    }
}
