//! The page feed: what a log node exchanges with its page service, which is committed records,
//! fetches and the starts of copies.

mod group_feed;

use std::collections::BTreeMap;

use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::{Fetch, TransferMessage};
use celldb_protocol::{Epoch, GroupId, NodeId, Record};
use celldb_storage::{FetchToken, PageCommand, PageProgress};

pub use self::group_feed::GroupFeed;
use super::disk_space::DiskSpace;
use super::replica_host::ReplicaHost;
use crate::Outbox;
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
    /// Whether the page service is so far behind that it should get no records.
    pub has_backlog: bool,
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

    /// Passes one tick's records to the page service: first those for which a fetch waits, even if
    /// it has a backlog, and then those of all groups in turn. The group that goes first rotates.
    pub fn tick(&mut self, replicas: &mut ReplicaHost, now: Tick) {
        let mut groups: Vec<_> = self.feeds.keys().copied().collect();
        groups.rotate_left(now as usize % self.feeds.len().max(1));
        let (mut budget, has_backlog) = (FEED_BYTES_PER_TICK, self.has_backlog);
        let mut feed_groups = |is_selected: fn(&GroupFeed) -> bool| {
            let previous_budget = budget;
            for group in &groups {
                if budget > 0 && is_selected(&self.feeds[group]) {
                    budget = budget.saturating_sub(self.feed_records(*group, replicas));
                }
            }
            budget < previous_budget
        };
        feed_groups(GroupFeed::is_awaited);
        while !has_backlog && feed_groups(|_| true) {}
        for (group, feed) in &mut self.feeds {
            feed.measure_delay(replicas.get_commit_lsn(*group));
        }
    }

    /// Passes on committed `records`, if they start at the LSN that the pages of `group` need next.
    /// Returns their size.
    pub fn apply_records(&mut self, group: GroupId, records: Vec<Record>) -> usize {
        if !self.feeds.get_mut(&group).is_some_and(|feed| feed.accept_records(&records)) {
            return 0;
        }
        let byte_count = records.iter().map(|record| record.payload.len()).sum();
        self.commands.push(PageCommand::Apply { group, records });
        byte_count
    }

    /// Starts to copy the pages of `group`, whose size is `page_bytes`, if they fit on the disk.
    pub fn start_copy(
        &mut self,
        group: GroupId,
        source: NodeId,
        page_bytes: u64,
        space: &mut DiskSpace,
    ) {
        if let Some(feed) = self.feeds.get_mut(&group)
            && feed.try_start_copy(page_bytes, space)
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

    /// Passes on the next committed records of `group` from the log, and returns their size.
    fn feed_records(&mut self, group: GroupId, replicas: &mut ReplicaHost) -> usize {
        let Some(feed) = self.feeds.get_mut(&group) else { return 0 };
        let commit_lsn = replicas.get_commit_lsn(group);
        let records =
            feed.read_records(group, commit_lsn, FEED_BYTES_PER_GROUP, &mut replicas.disk);
        self.apply_records(group, records)
    }
}
