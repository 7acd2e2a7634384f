//! A bound on the log tails that are in flight to each peer.
//!
//! A peer repeats its `Prepare` or `Recover` until it has the reply, and each reply carries the
//! tail. On a slow link the copies would delay each other until the send queue overflows. So a
//! repeated reply is replaced by a probe. A connection keeps its order, so a peer that has answered
//! the probe and still asks has really lost the reply.

use std::collections::BTreeMap;

use celldb_protocol::log::{LogBody, LogMessage, RecoveryRequestId};
use celldb_protocol::{Epoch, GroupId, NodeId};

use crate::time::Tick;

/// A quarter of the transport's send queue.
const MAX_BYTES_PER_PEER: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Request {
    Prepare(Epoch),
    Recover(RecoveryRequestId),
}

#[derive(Debug)]
struct SentTail {
    request: Request,
    /// Includes the tails for the group's earlier requests that may still be in flight.
    byte_count: usize,
    sent_at: Tick,
}

#[derive(Debug, Default)]
pub struct TailThrottle {
    sent_tails: BTreeMap<NodeId, BTreeMap<GroupId, SentTail>>,
}

impl TailThrottle {
    /// Replaces `message` by a probe if its tail, or too many others, may be in flight to `peer`.
    pub fn throttle_message(&mut self, peer: NodeId, message: &mut LogMessage, now: Tick) {
        let (request, tail) = match &message.body {
            LogBody::Promise { epoch, log, .. } => (Request::Prepare(*epoch), &log.tail),
            LogBody::RecoverReply(reply) => (Request::Recover(reply.request), &reply.log.tail),
            _ => return,
        };
        let byte_count: usize = tail.iter().map(|record| record.payload.len()).sum();
        if byte_count == 0 {
            return;
        }
        let sent_tails = self.sent_tails.entry(peer).or_default();
        let previous = sent_tails.get(&message.group);
        if previous.is_some_and(|sent| sent.request == request)
            || sent_tails.values().map(|sent| sent.byte_count).sum::<usize>() >= MAX_BYTES_PER_PEER
        {
            message.body = LogBody::Probe { sent_at: now };
        } else {
            let byte_count = byte_count + previous.map_or(0, |sent| sent.byte_count);
            sent_tails.insert(message.group, SentTail { request, byte_count, sent_at: now });
        }
    }

    /// Takes note that `peer` has answered a probe that followed everything sent before `sent_at`.
    pub fn record_probe_reply(&mut self, peer: NodeId, sent_at: Tick) {
        if let Some(sent_tails) = self.sent_tails.get_mut(&peer) {
            sent_tails.retain(|_, sent| sent.sent_at >= sent_at);
        }
    }
}
