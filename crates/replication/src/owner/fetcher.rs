//! Page fetches in flight: which replica gets each, and when it is repeated.
//!
//! A replica that has stopped answering loses its fetches at once. One that merely has a queue keeps
//! them, apart from a small budget, because repeating them would add load exactly when the disks are
//! behind. See `journal/page-fetches.md`.

mod sources;

use std::collections::BTreeMap;

use celldb_protocol::page::{FetchedPages, get_page_lsn, verify_page};
use celldb_protocol::transfer::{Fetch, FetchId, TransferMessage};
use celldb_protocol::{GroupId, Lsn, NodeId, Page, ZoneId};

use self::sources::SourceLoads;
use crate::time::{RETRY_TICKS, TICKS_PER_SECOND, Tick};
use crate::{Outbox, Writer};

/// The delay before the next attempt doubles this many times.
const MAX_BACKOFF_EXPONENT: usize = 3;
/// A replica refuses a fetch that has not begun within a second, so after this long a message was
/// probably lost.
const LOSS_TIMEOUT_TICKS: Tick = TICKS_PER_SECOND * 3 / 2;
/// This many completed fetches pay for one hedge.
const HEDGE_COST: usize = 32;
const MAX_HEDGE_BUDGET: usize = 32 * HEDGE_COST;

#[derive(Debug)]
struct PendingFetch {
    request: Fetch,
    /// The replicas of the latest attempts, each once and the most recent last, and when each was
    /// sent its attempt.
    tried_sources: Vec<(NodeId, Tick)>,
    /// The replica of the last attempt, until it refuses.
    awaited_source: Option<NodeId>,
    attempt_count: usize,
    sent_at: Tick,
    retry_at: Tick,
}

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    /// The zone of this node.
    pub zone: Option<ZoneId>,
    pending: BTreeMap<FetchId, PendingFetch>,
    sources: SourceLoads,
    /// The part of [`MAX_HEDGE_BUDGET`] that is used up.
    hedge_debt: usize,
}

impl Fetcher {
    pub fn start(&mut self, request: Fetch, writer: &Writer, now: Tick, outbox: &mut Outbox) {
        let mut fetch = PendingFetch {
            request,
            tried_sources: Vec::new(),
            awaited_source: None,
            attempt_count: 0,
            sent_at: now,
            retry_at: now,
        };
        fetch.send_attempt(writer, self.zone, &mut self.sources, now, outbox);
        self.pending.insert(fetch.request.id, fetch);
    }

    /// Returns the pages if the reply of `source` completes its fetch.
    pub fn handle_reply(
        &mut self,
        source: NodeId,
        id: FetchId,
        pages: Option<FetchedPages>,
        writers: &BTreeMap<GroupId, Writer>,
        now: Tick,
    ) -> Option<FetchedPages> {
        self.sources.record_reply(source, now);
        let fetch = self.pending.get_mut(&id)?;
        let commit_lsn = writers.get(&fetch.request.group)?.get_commit_lsn();
        let pages = pages.filter(|pages| verify_reply(&fetch.request, pages, commit_lsn));
        if pages.is_some() {
            if let Some((_, sent_at)) = fetch.tried_sources.iter().find(|tried| tried.0 == source) {
                self.sources.record_latency(now - sent_at);
                self.sources.record_source_latency(source, now - sent_at, now);
            }
            for (node, sent_at) in fetch.tried_sources.iter().filter(|tried| tried.0 != source) {
                self.sources.record_min_latency(*node, now - sent_at, now);
            }
            fetch.end_attempt(&mut self.sources);
            self.pending.remove(&id);
            self.hedge_debt = self.hedge_debt.saturating_sub(1);
        } else if fetch.awaited_source == Some(source) {
            fetch.end_attempt(&mut self.sources);
            fetch.retry_at = now + (fetch.attempt_count as Tick).min(RETRY_TICKS);
        }
        pages
    }

    pub fn tick(&mut self, writers: &BTreeMap<GroupId, Writer>, now: Tick, outbox: &mut Outbox) {
        for fetch in self.pending.values_mut().filter(|fetch| fetch.retry_at <= now) {
            let Some(writer) = writers.get(&fetch.request.group) else { continue };
            let is_queued = now - fetch.sent_at < LOSS_TIMEOUT_TICKS
                && fetch.awaited_source.is_some_and(|source| !self.sources.is_silent(source, now));
            if is_queued {
                if self.hedge_debt + HEDGE_COST > MAX_HEDGE_BUDGET {
                    continue;
                }
                self.hedge_debt += HEDGE_COST;
            }
            fetch.end_attempt(&mut self.sources);
            fetch.send_attempt(writer, self.zone, &mut self.sources, now, outbox);
        }
    }

    pub fn cancel_fetch(&mut self, id: FetchId) {
        if let Some(mut fetch) = self.pending.remove(&id) {
            fetch.end_attempt(&mut self.sources);
        }
    }

    pub fn cancel_group(&mut self, group: GroupId) {
        for (_, mut fetch) in self.pending.extract_if(.., |_, fetch| fetch.request.group == group) {
            fetch.end_attempt(&mut self.sources);
        }
    }
}

impl PendingFetch {
    fn send_attempt(
        &mut self,
        writer: &Writer,
        zone: Option<ZoneId>,
        sources: &mut SourceLoads,
        now: Tick,
        outbox: &mut Outbox,
    ) {
        let tried_nodes: Vec<_> = self.tried_sources.iter().map(|(node, _)| *node).collect();
        self.awaited_source =
            sources.select_source(writer.list_page_sources(), zone, &tried_nodes, now);
        if let Some(source) = self.awaited_source {
            self.tried_sources.retain(|tried| tried.0 != source);
            self.tried_sources.push((source, now));
            sources.add_pages(source, self.request.page_numbers.len(), now);
            outbox.send_transfer(source, TransferMessage::Fetch(self.request.clone()));
        }
        self.sent_at = now;
        self.retry_at =
            now + (sources::SILENCE_TICKS << self.attempt_count.min(MAX_BACKOFF_EXPONENT));
        self.attempt_count += 1;
    }

    fn end_attempt(&mut self, sources: &mut SourceLoads) {
        if let Some(source) = self.awaited_source.take() {
            sources.remove_pages(source, self.request.page_numbers.len());
        }
    }
}

/// A page with an LSN past `commit_lsn` can only have been written by a later owner.
fn verify_reply(request: &Fetch, reply: &FetchedPages, commit_lsn: Lsn) -> bool {
    reply.pages.len() == request.page_numbers.len()
        && request.page_numbers.iter().zip(&reply.pages).all(|(page_number, page)| match page {
            Some(page) => <&Page>::try_from(&page[..]).is_ok_and(|page| {
                verify_page(page, request.database, *page_number)
                    && get_page_lsn(page) <= commit_lsn
            }),
            None => *page_number >= reply.page_count,
        })
}
