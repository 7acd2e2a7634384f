//! A compute node's copy of the log nodes' disk clocks.
//!
//! The log nodes that start after a power loss may all be rolled back or long outdated, and then
//! agree on an old state. A compute node that ran meanwhile makes them wait for the others.

use celldb_protocol::NodeId;
use celldb_protocol::disk_clock::DiskClocks;
use celldb_protocol::heartbeat::Heartbeat;

/// How many of its own heartbeats a compute node sends per [`Heartbeat::DiskClocks`].
pub const CLOCK_REPORT_PERIOD: u64 = 5;

/// The first advance of a log node's counter after a start exceeds this.
pub(crate) const MIN_SKIPPED_COUNT: u64 = 1 << 20;

/// Updates `clocks` from a heartbeat that `sender` has sent. Returns a reply if the counter has gone
/// back or has skipped values, since `sender` must learn of a rollback before a takeover begins.
///
/// No entry ever decreases. After a restore from snapshots, each log node raises its own counter
/// for the groups that it has recovered. An entry begins only once its node has recovered, so that an
/// empty compute node does not vouch for a disk with the counter that it has just got from it.
pub fn witness_disk_clock(
    clocks: &mut DiskClocks,
    sender: NodeId,
    heartbeat: &Heartbeat,
) -> Option<Heartbeat> {
    let Heartbeat::Log(heartbeat) = heartbeat else { return None };
    let known_value = clocks.get_clock(sender).get_value();
    let is_continuous =
        (known_value..known_value + MIN_SKIPPED_COUNT).contains(&heartbeat.disk_clock.get_value());
    let reply = (known_value > 0 && !is_continuous).then(|| Heartbeat::DiskClocks(clocks.clone()));
    if heartbeat.has_recovered || known_value > 0 {
        clocks.merge_clock(sender, &heartbeat.disk_clock);
    }
    reply
}
