//! A log node's bulk traffic: fetches, backfill, and the exchange with its page service.

use celldb_protocol::NodeId;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::{Fetch, TransferMessage};
use celldb_storage::{FetchToken, PageCommand, PageEvent};

use super::environment::Environment;
use super::hosted_group::HostedGroup;
use super::page_feed::PageFeed;
use super::{LogServer, LogServerError};

/// Further fetches are refused until the page service has answered some.
const MAX_PENDING_FETCH_COUNT: usize = 16_384;
/// Records passed to the page service per tick (400 MB/s), and per group at a time.
const FEED_BYTES_PER_TICK: usize = 4 << 20;
const FEED_BYTES_PER_GROUP: usize = 1 << 20;
/// Throttles backfill to about 100 MB/s per node, below the appends that share its disk.
const BACKFILL_REQUESTS_PER_TICK: usize = 2;

impl LogServer {
    /// Handles an event of the page service. The caller handles `RunCheckpoint` itself.
    pub fn handle_page_event(&mut self, event: PageEvent) -> Result<(), LogServerError> {
        match event {
            PageEvent::Progress { group, progress } => {
                if let Some(hosted_group) = self.groups.get_mut(&group) {
                    hosted_group.handle_page_progress(progress);
                }
            }
            PageEvent::Fetched { token, pages } => self.finish_fetch(token, pages),
            PageEvent::Database { lsn, pages, .. } => self.map_owner.handle_pages(lsn, &pages)?,
            PageEvent::Send { to, message } => {
                self.environment.outbox.send_transfer(to, TransferMessage::PageService(message))
            }
            PageEvent::RunCheckpoint(_) => unreachable!("the caller runs checkpoint jobs"),
        }
        Ok(())
    }

    /// Tells the server whether the page service is so far behind that it should get no records.
    pub fn set_page_backlog(&mut self, has_page_backlog: bool) {
        self.has_page_backlog = has_page_backlog;
    }

    pub(super) fn list_page_feeds(&self) -> impl Iterator<Item = &PageFeed> {
        self.groups.values().filter_map(|group| group.pages.as_ref())
    }

    pub(super) fn handle_transfer(&mut self, sender: NodeId, message: TransferMessage) {
        let environment = &mut self.environment;
        match message {
            TransferMessage::Fetch(fetch) => self.start_fetch(sender, fetch),
            TransferMessage::ReadRecords { group, first_lsn, last_lsn, history } => {
                let records = self.groups.get(&group).map(|group| {
                    group.read_committed_records(first_lsn, last_lsn, &history, environment)
                });
                environment.outbox.send_transfer(
                    sender,
                    TransferMessage::Records {
                        group,
                        first_lsn,
                        records: records.unwrap_or_default(),
                    },
                );
            }
            TransferMessage::Records { group, first_lsn, records } => {
                if let Some(hosted_group) = self.groups.get_mut(&group) {
                    hosted_group.store_backfill(sender, first_lsn, &records, environment);
                }
            }
            TransferMessage::PageService(message) if !self.has_page_backlog => {
                environment.page_commands.push(PageCommand::Peer { from: sender, message });
            }
            TransferMessage::PageService(_) | TransferMessage::FetchReply { .. } => {}
        }
    }

    /// Feeds the page service and advances backfill. The group that goes first rotates, so that
    /// the budgets are shared fairly.
    pub(super) fn advance_transfers(&mut self) {
        let environment = &mut self.environment;
        let mut request_budget =
            if environment.is_disk_stalled() { 0 } else { BACKFILL_REQUESTS_PER_TICK };
        let mut groups: Vec<_> = self.groups.values_mut().collect();
        let first_index = environment.now as usize % groups.len().max(1);
        groups.rotate_left(first_index);
        feed_page_service(&mut groups, self.has_page_backlog, environment);
        for hosted_group in groups {
            if request_budget > 0 {
                let health = self.map_owner.owner.get_health();
                let has_sent_request = if hosted_group.is_retired() {
                    !self.has_page_backlog
                        && hosted_group.advance_retired_pages(health, environment)
                } else {
                    hosted_group.advance_backfill(health, environment)
                };
                request_budget -= usize::from(has_sent_request);
            }
            hosted_group.truncate_log(environment);
        }
    }

    fn start_fetch(&mut self, owner: NodeId, fetch: Fetch) {
        let Fetch { id, group, epoch, database, page_numbers, min_lsn } = fetch;
        let environment = &mut self.environment;
        let has_capacity = self.pending_fetches.len() < MAX_PENDING_FETCH_COUNT;
        let Some(hosted_group) =
            self.groups.get_mut(&group).filter(|group| has_capacity && group.admits_fetch(epoch))
        else {
            return environment
                .outbox
                .send_transfer(owner, TransferMessage::FetchReply { id, pages: None });
        };
        if self.pending_fetches.insert((owner, id), (group, epoch)).is_some() {
            return;
        }
        hosted_group.replica.observe_commit(epoch, min_lsn, &mut environment.store);
        if let Some(pages) = &mut hosted_group.pages
            && pages.await_lsn(min_lsn)
            && (pages.is_awaited() || !self.has_page_backlog)
        {
            hosted_group.feed_pages(FEED_BYTES_PER_GROUP, environment);
        }
        environment.page_commands.push(PageCommand::Fetch {
            token: (owner, id),
            group,
            database,
            pages: page_numbers,
            min_lsn,
        });
    }

    /// Checks the epoch again, because a later owner may have written while the fetch waited.
    fn finish_fetch(&mut self, token: FetchToken, pages: Option<FetchedPages>) {
        let Some((group, epoch)) = self.pending_fetches.remove(&token) else { return };
        let pages = pages
            .filter(|_| self.groups.get(&group).is_some_and(|group| group.admits_fetch(epoch)));
        self.environment
            .outbox
            .send_transfer(token.0, TransferMessage::FetchReply { id: token.1, pages });
    }
}

/// Passes one tick's records to the page service: first those for which a fetch waits, even if it
/// has a backlog, and then those of all groups in turn.
fn feed_page_service(
    groups: &mut [&mut HostedGroup],
    has_backlog: bool,
    environment: &mut Environment,
) {
    let mut budget = FEED_BYTES_PER_TICK;
    let mut feed_groups = |is_selected: fn(&PageFeed) -> bool| {
        let previous_budget = budget;
        for group in groups.iter_mut().filter(|group| group.pages.as_ref().is_some_and(is_selected))
        {
            if budget > 0 {
                budget = budget.saturating_sub(group.feed_pages(FEED_BYTES_PER_GROUP, environment));
            }
        }
        budget < previous_budget
    };
    feed_groups(PageFeed::is_awaited);
    while !has_backlog && feed_groups(|_| true) {}
    for group in groups {
        if let Some(pages) = &mut group.pages {
            pages.measure_delay(group.replica.get_commit_lsn());
        }
    }
}
