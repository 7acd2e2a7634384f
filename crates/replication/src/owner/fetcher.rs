//! Page fetches in flight, with hedging across the page replicas.

use std::collections::BTreeMap;

use celldb_protocol::page::{FetchedPages, get_page_lsn, verify_page};
use celldb_protocol::transfer::{Fetch, FetchId, TransferMessage};
use celldb_protocol::{GroupId, Lsn, NodeId, Page, ZoneId};

use crate::time::{RETRY_TICKS, Tick};
use crate::{Outbox, Writer};

/// The delay before the next attempt doubles this many times, so that retries do not multiply the
/// load on replicas that are merely slow.
const MAX_BACKOFF_EXPONENT: usize = 3;

#[derive(Debug)]
struct PendingFetch {
    request: Fetch,
    attempt_count: usize,
    retry_at: Tick,
}

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    /// The zone of this node, whose replicas are tried first.
    pub zone: Option<ZoneId>,
    pending: BTreeMap<FetchId, PendingFetch>,
}

impl Fetcher {
    pub fn start(&mut self, request: Fetch, writer: &Writer, now: Tick, outbox: &mut Outbox) {
        let mut fetch = PendingFetch { request, attempt_count: 0, retry_at: now };
        fetch.send_attempt(&writer.list_page_sources(self.zone), now, outbox);
        self.pending.insert(fetch.request.id, fetch);
    }

    /// Returns the pages if the reply completes its fetch.
    pub fn handle_reply(
        &mut self,
        id: FetchId,
        pages: Option<FetchedPages>,
        writers: &BTreeMap<GroupId, Writer>,
        now: Tick,
    ) -> Option<FetchedPages> {
        let fetch = self.pending.get_mut(&id)?;
        let commit_lsn = writers.get(&fetch.request.group)?.get_commit_lsn();
        let pages = pages.filter(|pages| verify_reply(&fetch.request, pages, commit_lsn));
        if pages.is_some() {
            self.pending.remove(&id);
        } else {
            fetch.retry_at =
                fetch.retry_at.min(now + (fetch.attempt_count as Tick).min(RETRY_TICKS));
        }
        pages
    }

    pub fn tick(&mut self, writers: &BTreeMap<GroupId, Writer>, now: Tick, outbox: &mut Outbox) {
        for fetch in self.pending.values_mut().filter(|fetch| fetch.retry_at <= now) {
            if let Some(writer) = writers.get(&fetch.request.group) {
                fetch.send_attempt(&writer.list_page_sources(self.zone), now, outbox);
            }
        }
    }

    pub fn cancel_group(&mut self, group: GroupId) {
        self.pending.retain(|_, fetch| fetch.request.group != group);
    }
}

impl PendingFetch {
    fn send_attempt(&mut self, sources: &[NodeId], now: Tick, outbox: &mut Outbox) {
        if let Some(source) = sources.iter().cycle().nth(self.attempt_count % sources.len().max(1))
        {
            outbox.send_transfer(*source, TransferMessage::Fetch(self.request.clone()));
        }
        self.retry_at = now + (RETRY_TICKS << self.attempt_count.min(MAX_BACKOFF_EXPONENT));
        self.attempt_count += 1;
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
