//! The page feed: what a log node exchanges with its page service, which is committed records,
//! fetches and the starts of copies.

mod checkpoint_lag;
mod debt;
mod group_feed;
mod rate_meter;

use std::collections::BTreeMap;

use celldb_protocol::log::PageLag;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::{Fetch, TransferMessage};
use celldb_protocol::{Epoch, GroupId, NodeId, Record};
use celldb_storage::{FetchToken, PageCommand, PageProgress};

use self::checkpoint_lag::{LagSample, PageWork};
use self::debt::PageDebt;
pub use self::group_feed::GroupFeed;
use self::group_feed::count_payload_bytes;
use super::catch_up::LatencyMeter;
use super::disk_space::DiskSpace;
use super::replica_host::ReplicaHost;
use crate::Outbox;
use crate::owner::HealthView;
use crate::time::Tick;

/// Further fetches are refused until the page service has answered some.
const MAX_PENDING_FETCH_COUNT: usize = 16_384;
/// Records passed to the page service per tick (400 MB/s), and per group at a time.
const FEED_BYTES_PER_TICK: usize = 4 << 20;
const FEED_BYTES_PER_GROUP: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct PageFeed {
    /// The groups whose pages this node has.
    feeds: BTreeMap<GroupId, GroupFeed>,
    pending_fetches: BTreeMap<FetchToken, (GroupId, Epoch)>,
    pub fetch_latency: LatencyMeter,
    /// What remains of this tick's records.
    budget_bytes: usize,
    /// Whether the page service is so far behind that it should get no records.
    pub has_backlog: bool,
    /// The sum of the groups' debts at the last tick.
    debt_bytes: usize,
    /// The work of all groups up to the last sample of their checkpoints.
    work: PageWork,
    /// To be executed in order.
    pub commands: Vec<PageCommand>,
}

impl PageFeed {
    pub fn get_feed(&self, group: GroupId) -> Option<&GroupFeed> {
        self.feeds.get(&group)
    }

    pub fn list_feeds(&self) -> impl Iterator<Item = &GroupFeed> {
        self.feeds.values()
    }

    pub fn list_copying_groups(&self) -> impl Iterator<Item = GroupId> {
        self.feeds
            .iter()
            .filter(|(_, feed)| feed.get_progress().copy.is_some())
            .map(|(group, _)| *group)
    }

    /// `peers` are the other log nodes, in the order in which to ask them for pages.
    pub fn add_group(&mut self, group: GroupId, peers: Vec<NodeId>) {
        self.feeds.entry(group).or_default();
        self.commands.push(PageCommand::AddGroup { group, peers });
    }

    /// Returns whether the node had pages of `group`.
    pub fn remove_group(&mut self, group: GroupId) -> bool {
        let had_pages = self.feeds.remove(&group).is_some();
        if had_pages {
            self.commands.push(PageCommand::RemoveGroup { group });
        }
        had_pages
    }

    pub fn handle_progress(&mut self, group: GroupId, progress: PageProgress) {
        self.feeds.entry(group).and_modify(|feed| feed.handle_progress(progress));
    }

    /// Takes note of `records` that an owner has sent.
    pub fn record_writes(&mut self, group: GroupId, records: &[Record]) {
        self.feeds.entry(group).and_modify(|feed| feed.record_writes(records));
    }

    /// Returns whether the records of `group` are passed on even during a backlog. That includes the
    /// cell map, without which no database could be deleted to end the backlog of a full disk.
    pub fn is_urgent(&self, group: GroupId) -> bool {
        group == GroupId::MAP || self.feeds.get(&group).is_some_and(GroupFeed::is_awaited)
    }

    /// Passes one tick's records to the page service: first the urgent ones, and then those of all
    /// groups in turn. The group that goes first rotates.
    pub fn tick(&mut self, replicas: &mut ReplicaHost, now: Tick) {
        let mut groups: Vec<_> = self.feeds.keys().copied().collect();
        groups.rotate_left(now as usize % self.feeds.len().max(1));
        self.budget_bytes = FEED_BYTES_PER_TICK;
        self.feed_groups(&groups, Self::is_urgent, replicas);
        while !self.has_backlog && self.feed_groups(&groups, |_, _| true, replicas) {}
        for (group, feed) in &mut self.feeds {
            feed.tick(replicas.get_commit_lsn(*group), self.has_backlog);
        }
        self.fetch_latency.tick(self.pending_fetches.len(), now);
    }

    /// Call it after each [`Self::tick`]. A node that waits for space applies no group's records.
    pub fn update_debts(&mut self, replicas: &ReplicaHost, is_disk_usable: bool) {
        let can_write_pages = is_disk_usable && !self.list_feeds().any(GroupFeed::is_out_of_space);
        for (group, feed) in &mut self.feeds {
            feed.update_debt(replicas.get_commit_lsn(*group), can_write_pages);
        }
        let debts = self.list_feeds().filter_map(|feed| feed.debt.as_ref());
        self.debt_bytes = debts.map(PageDebt::get_byte_count).sum();
    }

    /// Call it once per second.
    pub fn sample_checkpoints(&mut self, replicas: &ReplicaHost, log_limit_bytes: u64, now: Tick) {
        for feed in self.feeds.values_mut() {
            feed.arrived_bytes += feed.recent_work.arrived_bytes;
            self.work.add_work(std::mem::take(&mut feed.recent_work));
        }
        for (group, feed) in &mut self.feeds {
            let sample = LagSample {
                time: now,
                commit_lsn: replicas.get_commit_lsn(*group),
                group_arrived_bytes: feed.arrived_bytes,
                node_work: self.work,
            };
            let checkpoint_lsn = feed.get_progress().checkpoint_lsn;
            feed.checkpoint_lag.record_sample(sample, checkpoint_lsn, log_limit_bytes);
        }
    }

    pub fn classify_lag(&self, group: GroupId, limit_bytes: usize) -> PageLag {
        let debt = self.feeds.get(&group).and_then(|feed| feed.debt.as_ref());
        debt.map_or(PageLag::NotApplying, |debt| debt.classify_lag(self.debt_bytes, limit_bytes))
    }

    /// Passes on the `records` of a read, and starts the next without waiting for a tick.
    pub fn finish_read(
        &mut self,
        group: GroupId,
        records: Vec<Record>,
        replicas: &mut ReplicaHost,
    ) {
        self.apply_records(group, records);
        if !self.has_backlog {
            self.feed_groups(&[group], |_, _| true, replicas);
        }
    }

    /// Passes on committed `records`, if they start at the LSN that the pages of `group` need next.
    pub fn apply_records(&mut self, group: GroupId, records: Vec<Record>) {
        if self.feeds.get_mut(&group).is_some_and(|feed| feed.accept_records(&records)) {
            self.budget_bytes = self.budget_bytes.saturating_sub(count_payload_bytes(&records));
            self.commands.push(PageCommand::Apply { group, records });
        }
    }

    /// Starts to copy the pages of `group`, if they fit on the disk.
    pub fn start_copy(
        &mut self,
        group: GroupId,
        source: NodeId,
        health: &HealthView,
        space: &mut DiskSpace,
    ) {
        if let Some(feed) = self.feeds.get_mut(&group)
            && feed.try_start_copy(
                health.get_page_bytes(group),
                health.find_stored_page_bytes(group),
                space,
            )
        {
            let applied_lsn = feed.get_progress().applied_lsn;
            tracing::info!(%group, %source, %applied_lsn, "copying pages");
            self.commands.push(PageCommand::StartCopy { group, source });
        }
    }

    pub fn start_fetch(
        &mut self,
        owner: NodeId,
        fetch: Fetch,
        replicas: &mut ReplicaHost,
        outbox: &mut Outbox,
    ) {
        let Fetch { id, group, epoch, database, page_numbers, min_lsn } = fetch;
        if self.pending_fetches.len() >= MAX_PENDING_FETCH_COUNT
            || !self.admits_fetch(group, epoch, replicas)
        {
            return outbox.send_transfer(owner, TransferMessage::FetchReply { id, pages: None });
        }
        let token = (owner, id);
        if self.pending_fetches.insert(token, (group, epoch)).is_some() {
            return;
        }
        self.fetch_latency.record_start();
        self.feeds
            .entry(group)
            .and_modify(|feed| feed.page_operations.record_amount(page_numbers.len()));
        replicas.observe_commit(group, epoch, min_lsn);
        if let Some(feed) = self.feeds.get_mut(&group)
            && feed.await_lsn(min_lsn)
            && (feed.is_awaited() || !self.has_backlog)
        {
            self.feed_records(group, replicas);
        }
        self.commands.push(PageCommand::Fetch {
            token,
            group,
            database,
            pages: page_numbers,
            min_lsn,
        });
    }

    /// Checks the epoch again, because a later owner may have written while the fetch waited.
    pub fn finish_fetch(
        &mut self,
        token: FetchToken,
        pages: Option<FetchedPages>,
        replicas: &ReplicaHost,
        outbox: &mut Outbox,
    ) {
        let Some((group, epoch)) = self.pending_fetches.remove(&token) else { return };
        let pages = pages.filter(|_| self.admits_fetch(group, epoch, replicas));
        outbox.send_transfer(token.0, TransferMessage::FetchReply { id: token.1, pages });
    }

    fn admits_fetch(&self, group: GroupId, epoch: Epoch, replicas: &ReplicaHost) -> bool {
        self.feeds.contains_key(&group)
            && replicas.get_replica(group).is_some_and(|hosted| hosted.admits_fetch(epoch))
    }

    /// Gives each of `groups` that `is_selected` a turn, while the budget lasts. Returns whether any
    /// had records.
    fn feed_groups(
        &mut self,
        groups: &[GroupId],
        is_selected: fn(&Self, GroupId) -> bool,
        replicas: &mut ReplicaHost,
    ) -> bool {
        let previous_budget = self.budget_bytes;
        for group in groups {
            if self.budget_bytes > 0 && is_selected(self, *group) {
                self.feed_records(*group, replicas);
            }
        }
        self.budget_bytes < previous_budget
    }

    /// Passes on the next committed records of `group` from the log.
    fn feed_records(&mut self, group: GroupId, replicas: &mut ReplicaHost) {
        let Some(feed) = self.feeds.get_mut(&group) else { return };
        let commit_lsn = replicas.get_commit_lsn(group);
        let records =
            feed.read_records(group, commit_lsn, FEED_BYTES_PER_GROUP, &mut replicas.disk);
        self.apply_records(group, records);
    }
}
