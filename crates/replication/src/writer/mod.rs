//! One epoch on one log.
//!
//! A writer collects promises, adopts the highest log among them, and commits a marker record in
//! its own epoch. From then on it serves: it appends records and confirms its epoch in numbered
//! rounds, until a replica reports a higher epoch. A repair is the same sequence with promises
//! from the old replica set and the marker on the new one, except that it commits nothing.

mod election;
mod follower;
mod lease;
mod record_times;
mod tail;

use std::time::Duration;

use bytes::Bytes;
use celldb_protocol::clock::{ClockReport, RecordTime};
use celldb_protocol::history::EpochHistory;
use celldb_protocol::log::{Append, AppendReply, Incarnations, LogBody, LogSummary};
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::{Epoch, GroupId, Lsn, NodeId, Record, RecordKind, Round, ZONE_COUNT, ZoneId};

use self::election::Election;
use self::follower::Follower;
use self::tail::Tail;
use crate::Outbox;
use crate::quorum::{find_quorum_value, get_read_quorum, get_write_quorum};
use crate::replica::are_records_valid;
use crate::time::{RETRY_TICKS, Tick};

/// A larger commit is split into several records, so that the window bounds it too.
const MAX_RECORD_BYTES: usize = 256 << 10;
/// A round that is unconfirmed after this long is repeated to every replica.
const HEDGE_TICKS: Tick = 2;

/// Whether a writer should be given more commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capacity {
    Available,
    /// The window is full until more records commit.
    Exhausted,
    /// The replicas must first apply more records to their pages.
    PagesLagging,
    /// No write quorum has free disk space.
    DiskFull,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    group: GroupId,
    epoch: Epoch,
    /// The higher epoch that ended this one.
    fenced_by: Option<Epoch>,
    is_repair: bool,
    /// Present until a quorum has promised.
    election: Option<Election>,
    followers: Vec<Follower>,
    incarnations: Incarnations,
    history: EpochHistory,
    marker_lsn: Lsn,
    tail: Tail,
    truncate_lsn: Lsn,
    sent_round: Round,
    requested_round: Round,
    confirmed_round: Round,
    /// When `confirmed_round` last advanced, or when the writer started.
    confirmed_at: Tick,
    /// When a request last went to every replica.
    broadcast_at: Tick,
    /// The last tick at which every round and released record had been acknowledged.
    idle_at: Tick,
    /// The end of the read lease of a write quorum. `None` if the writer has never asked for one.
    lease_expires_at: Option<Duration>,
    /// The time of the next record. `None` while neither the log nor the caller has had one.
    record_time: Option<RecordTime>,
    /// The last argument of [`Self::set_clock`].
    clock: Option<ClockReport>,
    now: Tick,
}

/// A replica from which the writer's node can fetch pages.
pub struct PageSource {
    pub node: NodeId,
    pub zone: ZoneId,
    pub is_responsive: bool,
    pub has_current_pages: bool,
}

impl Writer {
    /// Starts a takeover of `group` in `epoch`, or its repair if `placement` has a target.
    pub fn start(
        group: GroupId,
        epoch: Epoch,
        placement: &GroupPlacement,
        outbox: &mut Outbox,
    ) -> Self {
        assert_eq!(
            epoch.generation, placement.generation,
            "an epoch belongs to its placement's generation"
        );
        let member_count = placement.members.len();
        // A repair must work with a zone and one more node gone. A read quorum of promises finds
        // every committed record and leaves too few replicas for any write quorum.
        let (promise_count, members) = match &placement.target {
            Some(target) => (get_read_quorum(member_count), target),
            None => (get_write_quorum(member_count), &placement.members),
        };
        let mut writer = Self {
            group,
            epoch,
            fenced_by: None,
            is_repair: placement.target.is_some(),
            election: Some(Election::new(&placement.members, promise_count)),
            followers: members.iter().copied().map(Follower::new).collect(),
            incarnations: Incarnations::default(),
            history: EpochHistory::default(),
            marker_lsn: Lsn::ZERO,
            tail: Tail::default(),
            truncate_lsn: Lsn::ZERO,
            sent_round: Round(0),
            requested_round: Round(0),
            confirmed_round: Round(0),
            confirmed_at: 0,
            broadcast_at: 0,
            idle_at: 0,
            lease_expires_at: None,
            record_time: None,
            clock: None,
            now: 0,
        };
        writer.broadcast(outbox);
        writer
    }

    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn get_fencing_epoch(&self) -> Option<Epoch> {
        self.fenced_by
    }

    /// Returns whether the marker has committed and no higher epoch is known.
    pub fn is_serving(&self) -> bool {
        self.fenced_by.is_none()
            && self.election.is_none()
            && self.get_commit_lsn() >= self.marker_lsn
    }

    /// Returns whether this repair has stored the log on a write quorum of the target members.
    pub fn has_copied_log(&self) -> bool {
        self.election.is_none() && self.find_durable_lsn() >= self.marker_lsn
    }

    pub fn get_marker_lsn(&self) -> Lsn {
        self.marker_lsn
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        self.tail.get_commit_lsn()
    }

    pub fn get_truncate_lsn(&self) -> Lsn {
        self.truncate_lsn
    }

    pub fn get_next_lsn(&self) -> Lsn {
        self.tail.get_last_lsn().next()
    }

    /// Returns the first round that has not been sent. Its confirmation proves that the epoch was
    /// still the highest at some time after this call (I2).
    pub fn get_next_round(&self) -> Round {
        Round(self.sent_round.0 + 1)
    }

    /// Returns whether `lsn` is committed and a write quorum has answered `round` or a later one.
    pub fn has_confirmed(&self, lsn: Lsn, round: Round) -> bool {
        self.get_commit_lsn() >= lsn && self.confirmed_round >= round
    }

    pub fn count_unconfirmed_ticks(&self) -> Tick {
        self.now - self.confirmed_at
    }

    pub fn get_capacity(&self) -> Capacity {
        if !self.has_disk_space(0) {
            Capacity::DiskFull
        } else if self.tail.exceeds_window() {
            Capacity::Exhausted
        } else if self.has_critical_page_lag() {
            Capacity::PagesLagging
        } else {
            Capacity::Available
        }
    }

    /// Returns whether a commit of `size_mib`, rounded down, fits on the disks that it depends on.
    pub fn has_disk_space(&self, size_mib: u32) -> bool {
        self.followers.iter().all(|follower| follower.has_disk_space(size_mib))
            || self.has_quorum_with_disk_space(size_mib)
    }

    /// Like [`Self::has_disk_space`], for a commit that frees pages.
    pub fn has_reserve_space(&self, size_mib: u32) -> bool {
        let has_space = |follower: &Follower| size_mib <= follower.max_freeing_commit_mib;
        self.followers.iter().all(has_space) || self.has_responsive_quorum(has_space)
    }

    /// Returns false if such a commit would take a page replica into its reserve, and another lacks the
    /// space too. Unlike the log, pages cannot skip a commit. One full disk must not stop a load, though,
    /// nor must replicas that the load can no longer harm.
    pub fn has_page_space(&self, size_mib: u32) -> bool {
        let mut lacking = self.followers.iter().filter(|follower| {
            follower.member.keeps_pages
                && follower.is_responsive(self.now)
                && !follower.has_disk_space(size_mib)
        });
        lacking.clone().count() < 2 || lacking.all(|follower| follower.is_disk_full)
    }

    pub fn get_uncommitted_bytes(&self) -> usize {
        self.tail.get_byte_count()
    }

    pub fn list_page_sources(&self) -> impl Iterator<Item = PageSource> {
        self.followers.iter().filter(|follower| follower.member.keeps_pages).map(|follower| {
            PageSource {
                node: follower.member.node,
                zone: follower.member.zone,
                is_responsive: follower.is_responsive(self.now),
                has_current_pages: follower.has_current_pages,
            }
        })
    }

    /// Takes note of members that became page replicas within the same generation.
    pub fn update_placement(&mut self, placement: &GroupPlacement) {
        for (follower, member) in self.followers.iter_mut().zip(placement.get_next_members()) {
            follower.member.keeps_pages = member.keeps_pages;
        }
    }

    /// Appends an encoded commit and returns the LSN of its last record. [`Self::flush`] sends it.
    pub fn append(&mut self, mut payload: Bytes) -> Lsn {
        assert!(self.election.is_none(), "epoch {} appended before it adopted a log", self.epoch);
        while payload.len() > MAX_RECORD_BYTES {
            self.push_record(RecordKind::Partial, payload.split_to(MAX_RECORD_BYTES));
        }
        self.push_record(RecordKind::Final, payload)
    }

    /// Makes [`Self::flush`] send `round` even if there are no records to send.
    pub fn request_round(&mut self, round: Round) {
        self.requested_round = self.requested_round.max(round);
    }

    pub fn needs_flush(&self) -> bool {
        self.is_serving() && (self.tail.can_release() || self.requested_round > self.sent_round)
    }

    /// Sends one round with the records and barrier requests that have accumulated.
    pub fn flush(&mut self, outbox: &mut Outbox) {
        if !self.needs_flush() {
            return;
        }
        if self.tail.can_release() {
            self.send_appends(false, outbox);
        } else {
            self.send_barrier(outbox);
        }
    }

    /// Ends this epoch if `promised` is higher.
    pub fn observe_epoch(&mut self, promised: Epoch) {
        if promised > self.epoch {
            self.fenced_by = self.fenced_by.max(Some(promised));
        }
    }

    pub fn handle_reply(&mut self, replica: NodeId, reply: LogBody, outbox: &mut Outbox) {
        match reply {
            LogBody::Refusal { promised } => self.observe_epoch(promised),
            _ if self.fenced_by.is_some() => {}
            LogBody::Promise { epoch, incarnations, log } if epoch == self.epoch => {
                self.handle_promise(replica, &incarnations, log, outbox);
            }
            LogBody::AppendReply(reply) if reply.epoch == self.epoch => {
                self.handle_append_reply(replica, &reply, outbox)
            }
            LogBody::BarrierReply { epoch, round } if epoch == self.epoch => {
                if let Some(index) = self.find_follower(replica) {
                    self.confirm_round(index, round);
                }
            }
            LogBody::LeaseGrant { epoch, expires_at } if epoch == self.epoch => {
                self.handle_lease_grant(replica, expires_at)
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, outbox: &mut Outbox) {
        self.now += 1;
        if self.fenced_by.is_some() {
            return;
        }
        if self.has_confirmed(self.tail.get_released_lsn(), self.sent_round) {
            self.idle_at = self.now;
        }
        let is_hedge_due = self.now - self.idle_at.max(self.confirmed_at) == HEDGE_TICKS;
        if is_hedge_due || self.now - self.broadcast_at >= RETRY_TICKS {
            self.broadcast(outbox);
        }
    }

    /// Sends the periodic request to every replica now, so that it shares packets with other groups'.
    pub fn send_keepalive(&mut self, outbox: &mut Outbox) {
        if self.broadcast_at < self.now {
            self.broadcast(outbox);
        }
    }

    /// Sends a request to every replica, which repairs any loss and keeps their positions current.
    fn broadcast(&mut self, outbox: &mut Outbox) {
        self.broadcast_at = self.now;
        let Some(election) = &self.election else {
            return self.send_appends(true, outbox);
        };
        for voter in election.list_missing_voters() {
            outbox.send_log(
                voter,
                self.group,
                LogBody::Prepare { epoch: self.epoch, incarnations: self.incarnations.clone() },
            );
        }
    }

    fn handle_promise(
        &mut self,
        voter: NodeId,
        incarnations: &Incarnations,
        log: LogSummary,
        outbox: &mut Outbox,
    ) {
        self.merge_incarnations(incarnations);
        let Some(election) = &mut self.election else { return };
        if are_records_valid(self.group, log.commit_lsn.next(), &log.tail) {
            election.add_promise(voter, incarnations.get(voter), log);
        }
        if let Some(log) = election.find_result(&self.incarnations) {
            self.adopt_log(log, outbox);
        }
    }

    fn adopt_log(&mut self, log: LogSummary, outbox: &mut Outbox) {
        self.election = None;
        self.confirmed_at = self.now;
        self.truncate_lsn = log.truncate_lsn;
        self.tail = Tail::new(log.commit_lsn);
        log.tail.into_iter().for_each(|record| self.tail.push(record));
        self.inherit_time(log.max_unix_micros);
        self.marker_lsn = self.push_record(RecordKind::Marker, Bytes::new());
        self.history = log.history;
        self.history.start_epoch(self.epoch, self.marker_lsn);
        let stream = Some((log.commit_lsn, self.get_next_round()));
        self.followers.iter_mut().for_each(|follower| follower.stream = stream);
        self.broadcast(outbox);
    }

    fn push_record(&mut self, kind: RecordKind, payload: Bytes) -> Lsn {
        let lsn = self.get_next_lsn();
        self.tail.push(Record::with_time(self.group, lsn, kind, self.record_time, payload));
        lsn
    }

    fn send_appends(&mut self, includes_probes: bool, outbox: &mut Outbox) {
        self.sent_round = self.get_next_round();
        self.tail.release(self.marker_lsn);
        for index in 0..self.followers.len() {
            if !self.should_stream(index) {
                self.followers[index].stream = None;
            }
            if includes_probes || self.followers[index].stream.is_some() {
                self.send_append(index, outbox);
            }
        }
    }

    /// Sends the follower the records that it has not been sent, or a probe if it has no stream.
    fn send_append(&mut self, index: usize, outbox: &mut Outbox) {
        let commit_lsn = self.tail.get_commit_lsn();
        let follower = &mut self.followers[index];
        let (previous_lsn, records) = match &mut follower.stream {
            Some((sent_lsn, _)) => {
                let previous_lsn =
                    std::mem::replace(sent_lsn, self.tail.get_released_lsn()).max(commit_lsn);
                (previous_lsn, self.tail.copy_released(previous_lsn))
            }
            None => (commit_lsn, Vec::new()),
        };
        let needs_context = follower.durable_lsn.is_none() || follower.stream.is_none();
        let append = Append {
            epoch: self.epoch,
            round: self.sent_round,
            context: needs_context
                .then(|| Box::new((self.history.clone(), self.incarnations.clone()))),
            previous_lsn,
            records,
            commit_lsn,
            truncate_lsn: self.truncate_lsn,
        };
        follower.unanswered.get_or_insert((self.sent_round, self.now));
        outbox.send_log(follower.member.node, self.group, LogBody::Append(append));
    }

    /// Sends a round to the write quorum of replicas that answered most recently.
    fn send_barrier(&mut self, outbox: &mut Outbox) {
        self.sent_round = self.get_next_round();
        let quorum = self.get_quorum();
        let cutoff_round = find_quorum_value(
            self.followers.iter().map(|follower| follower.confirmed_round),
            quorum,
        );
        for follower in self
            .followers
            .iter()
            .filter(|follower| follower.confirmed_round >= cutoff_round)
            .take(quorum)
        {
            outbox.send_log(
                follower.member.node,
                self.group,
                LogBody::Barrier { epoch: self.epoch, round: self.sent_round },
            );
        }
    }

    fn handle_append_reply(&mut self, replica: NodeId, reply: &AppendReply, outbox: &mut Outbox) {
        let Some(index) = self.find_follower(replica) else { return };
        self.merge_incarnations(&reply.incarnations);
        if reply.incarnations.get(replica) < self.incarnations.get(replica) {
            return;
        }
        self.confirm_round(index, reply.round);
        let follower = &mut self.followers[index];
        follower.is_disk_full = reply.is_disk_full;
        follower.max_commit_mib = reply.max_commit_mib;
        follower.max_freeing_commit_mib = reply.max_freeing_commit_mib;
        follower.has_current_pages = reply.has_current_pages;
        follower.page_lag = reply.page_lag;
        follower.durable_lsn = follower.durable_lsn.max(reply.durable_lsn);
        if reply.durable_lsn.is_none() {
            follower.stream.take_if(|(_, first_round)| *first_round <= reply.round);
        }
        if std::mem::replace(&mut follower.checkpoint_lsn, reply.checkpoint_lsn)
            != reply.checkpoint_lsn
        {
            self.advance_truncation();
        }
        self.advance_commit();
        if self.followers[index].stream.is_none() && self.should_stream(index) {
            self.restart_stream(index, reply.durable_lsn.is_some(), outbox);
        }
    }

    /// Resumes a follower's stream at the commit LSN or later. The follower skips to that point,
    /// which is on a write quorum of disks, and backfills the gap from its peers.
    fn restart_stream(&mut self, index: usize, is_log_connected: bool, outbox: &mut Outbox) {
        let first_round = self.get_next_round();
        let follower = &mut self.followers[index];
        if !is_log_connected {
            follower.durable_lsn = None;
        }
        let previous_lsn =
            follower.durable_lsn.unwrap_or_default().min(self.tail.get_released_lsn());
        follower.stream = Some((previous_lsn, first_round));
        self.send_append(index, outbox);
    }

    fn merge_incarnations(&mut self, incarnations: &Incarnations) {
        for follower in &mut self.followers {
            if incarnations.get(follower.member.node) > self.incarnations.get(follower.member.node)
            {
                follower.discard_progress();
            }
        }
        self.incarnations.merge(incarnations);
    }

    fn confirm_round(&mut self, index: usize, round: Round) {
        self.followers[index].confirm_round(round);
        let round = find_quorum_value(
            self.followers.iter().map(|follower| follower.confirmed_round),
            self.get_quorum(),
        );
        if round > self.confirmed_round {
            (self.confirmed_round, self.confirmed_at) = (round, self.now);
        }
    }

    /// Adopted records commit only together with the marker: a quorum of copies in an older epoch
    /// can still be outranked by a shorter log with a newer one.
    ///
    /// A repair commits nothing. Another attempt may collect promises from old members that have not
    /// seen this one's marker, and replace it. The first owner of the next generation decides.
    fn advance_commit(&mut self) {
        let lsn = self.find_durable_lsn();
        if lsn >= self.marker_lsn && !self.is_repair {
            self.tail.commit(lsn);
        }
    }

    fn find_durable_lsn(&self) -> Lsn {
        let durable_lsns = self.followers.iter().filter_map(|follower| follower.durable_lsn);
        find_quorum_value(durable_lsns, self.get_quorum())
    }

    /// A prefix may be removed once its pages are durable in every zone or on a write quorum (I1).
    fn advance_truncation(&mut self) {
        let page_replicas = || self.followers.iter().filter(|follower| follower.member.keeps_pages);
        let zone_lsns = (0..ZONE_COUNT as u8).filter_map(|zone| {
            page_replicas()
                .filter(|follower| follower.member.zone == ZoneId(zone))
                .map(|follower| follower.checkpoint_lsn)
                .max()
        });
        let every_zone_lsn = find_quorum_value(zone_lsns, ZONE_COUNT);
        let quorum_lsn = find_quorum_value(
            page_replicas().map(|follower| follower.checkpoint_lsn),
            self.get_quorum(),
        );
        self.truncate_lsn =
            self.truncate_lsn.max(every_zone_lsn.max(quorum_lsn).min(self.get_commit_lsn()));
        self.history.remove_prefix(self.truncate_lsn);
    }

    /// A follower with a full disk gets records only while the quorum depends on it. New commits
    /// are refused then, so it gets at most the ones in flight, and those that free pages. The latter
    /// are admitted only while the quorum needs no follower whose reserve is used up.
    fn should_stream(&self, index: usize) -> bool {
        let follower = &self.followers[index];
        let has_reserve =
            |follower: &Follower| !follower.is_disk_full || follower.max_freeing_commit_mib > 0;
        follower.is_responsive(self.now)
            && !(follower.is_disk_full && self.has_quorum_with_disk_space(0))
            && (has_reserve(follower) || !self.has_responsive_quorum(has_reserve))
    }

    fn has_quorum_with_disk_space(&self, size_mib: u32) -> bool {
        self.has_responsive_quorum(|follower| follower.has_disk_space(size_mib))
    }

    fn has_responsive_quorum(&self, is_usable: impl Fn(&Follower) -> bool) -> bool {
        let usable = self
            .followers
            .iter()
            .filter(|follower| follower.is_responsive(self.now) && is_usable(follower));
        usable.count() >= self.get_quorum()
    }

    fn find_follower(&self, node: NodeId) -> Option<usize> {
        self.followers.iter().position(|follower| follower.member.node == node)
    }

    fn get_quorum(&self) -> usize {
        get_write_quorum(self.followers.len())
    }
}
