//! What a writer knows about one replica.

use std::time::Duration;

use celldb_protocol::log::PageLag;
use celldb_protocol::map::Member;
use celldb_protocol::{Lsn, NodeId, Round};

use super::Writer;
use crate::time::{TICKS_PER_SECOND, Tick};

/// A replica that leaves a round unanswered for this long stops receiving records, which bounds
/// the bytes in flight to a dark or slow node.
const RESPONSE_TIMEOUT_TICKS: Tick = TICKS_PER_SECOND / 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Follower {
    pub member: Member,
    /// The last record sent while the replica receives every record, and the round in which that
    /// stream began. `None` while it receives only probes.
    pub stream: Option<(Lsn, Round)>,
    /// The durable end of its log in this epoch, as reported by its current incarnation.
    pub durable_lsn: Option<Lsn>,
    pub confirmed_round: Round,
    /// The oldest unanswered round and when it was sent.
    pub unanswered: Option<(Round, Tick)>,
    /// Set when its zone goes dark, until its next reply.
    is_suspected: bool,
    pub checkpoint_lsn: Lsn,
    pub has_current_pages: bool,
    pub page_lag: PageLag,
    pub is_disk_full: bool,
    pub max_commit_mib: u32,
    pub max_freeing_commit_mib: u32,
    /// The end of the latest read lease that it has granted, on the owner's clock.
    pub lease_expires_at: Duration,
}

impl Follower {
    pub fn new(member: Member) -> Self {
        Self {
            member,
            stream: None,
            durable_lsn: None,
            confirmed_round: Round(0),
            unanswered: None,
            is_suspected: false,
            checkpoint_lsn: Lsn::ZERO,
            has_current_pages: false,
            page_lag: PageLag::NotApplying,
            is_disk_full: false,
            max_commit_mib: u32::MAX,
            max_freeing_commit_mib: u32::MAX,
            lease_expires_at: Duration::ZERO,
        }
    }

    pub fn confirm_round(&mut self, round: Round) {
        self.confirmed_round = self.confirmed_round.max(round);
        self.is_suspected = false;
        self.unanswered.take_if(|(unanswered_round, _)| *unanswered_round <= round);
    }

    /// Returns whether a commit of `size_mib`, rounded down, fits on its disk.
    pub fn has_disk_space(&self, size_mib: u32) -> bool {
        !self.is_disk_full && size_mib <= self.max_commit_mib
    }

    pub fn is_responsive(&self, now: Tick) -> bool {
        !self.is_suspected
            && self.unanswered.is_none_or(|(_, sent_at)| now - sent_at < RESPONSE_TIMEOUT_TICKS)
    }

    /// Discards what an earlier incarnation reported, since the replica may have lost its disk.
    pub fn discard_progress(&mut self) {
        self.durable_lsn = None;
        self.checkpoint_lsn = Lsn::ZERO;
        self.has_current_pages = false;
        self.page_lag = PageLag::NotApplying;
    }
}

impl Writer {
    /// Stops sending records to `replica`, and makes it the last page source, until it answers.
    pub fn suspect_replica(&mut self, replica: NodeId) {
        if let Some(index) = self.find_follower(replica) {
            let follower = &mut self.followers[index];
            (follower.is_suspected, follower.has_current_pages) = (true, false);
        }
    }

    /// Returns whether bulk writes should wait. They keep the pace of the slowest page replica, which
    /// may be the only one after the loss of a zone and one more node.
    pub fn has_lagging_pages(&self) -> bool {
        self.count_page_replicas(&[PageLag::High, PageLag::Critical]) > 0
    }

    /// Returns whether exactly one page replica lags, and another does not.
    pub fn has_single_lagging_replica(&self) -> bool {
        self.count_page_replicas(&[PageLag::High, PageLag::Critical]) == 1
            && self.count_page_replicas(&[PageLag::Low]) > 0
    }

    /// Returns whether every commit should wait, because the next owner could be left with only
    /// replicas whose lag is critical. One slow disk beside another page replica delays no small commit.
    pub(super) fn has_critical_page_lag(&self) -> bool {
        self.count_page_replicas(&[PageLag::Low, PageLag::High])
            < self.count_page_replicas(&[PageLag::Critical]).min(2)
    }

    fn count_page_replicas(&self, lags: &[PageLag]) -> usize {
        let is_counted = |follower: &&Follower| {
            follower.member.keeps_pages
                && follower.is_responsive(self.now)
                && lags.contains(&follower.page_lag)
        };
        self.followers.iter().filter(is_counted).count()
    }
}
