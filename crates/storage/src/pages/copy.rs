//! Copies a group's pages from peers that keep applying.
//!
//! The copy takes a peer's list of databases at some LSN, then reads the pages that changed after
//! its own `applied_lsn`, normally at that LSN or later. This satisfies PAGE-1 for the lowest LSN,
//! so applying continues from there. Until then the copied pages are merely newer content, and
//! checkpoints store them together with the list of what remains.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use celldb_protocol::{Lsn, NodeId, PAGE_SIZE, PageNumber};
use serde::{Deserialize, Serialize};

use super::CopyProgress;
use super::change::Change;
use super::group::GroupPages;
use super::message::{MAX_RANGE_PAGE_COUNT, PageBody, RangeRequest};
use super::read::find_page_version;
use super::state::DatabaseListing;

/// Per group and source.
const MAX_OUTSTANDING_REQUEST_COUNT: usize = 8;
/// This many of the first peers are asked whether they have the pages too, once in
/// `PROBE_TIMEOUT_COUNT` peer timeouts.
const PROBED_PEER_COUNT: usize = 3;
const PROBE_TIMEOUT_COUNT: u64 = 10;

/// The durable part of a copy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CopyPlan {
    pub progress: CopyProgress,
    /// The lowest LSN of any reply.
    target_lsn: Lsn,
    /// One range per database, from which requests are cut.
    unrequested_ranges: VecDeque<RangeRequest>,
    unanswered_requests: Vec<UnansweredRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct UnansweredRequest {
    request: RangeRequest,
    /// `None` if the request must be sent.
    #[serde(skip)]
    source: Option<NodeId>,
}

pub struct PageCopy {
    /// Orders the copies of one node.
    pub sequence: u64,
    /// The peers that are believed to have the pages, each with the deadline of its next reply.
    sources: BTreeMap<NodeId, u64>,
    /// The peer that was last tried for lack of sources.
    candidate: NodeId,
    /// The source of the latest request.
    last_source: NodeId,
    /// Timeouts since the last range arrived.
    timeout_count: usize,
    next_probe_tick: u64,
}

impl CopyPlan {
    fn count_requests(&self, source: NodeId) -> usize {
        self.unanswered_requests.iter().filter(|entry| entry.source == Some(source)).count()
    }

    fn assign_request(&mut self, source: NodeId, max_page_count: u32) -> Option<RangeRequest> {
        if let Some(entry) =
            self.unanswered_requests.iter_mut().find(|entry| entry.source.is_none())
        {
            entry.source = Some(source);
            return Some(entry.request);
        }
        let range = self.unrequested_ranges.front_mut()?;
        let page_count = range.page_count.min(max_page_count);
        let request = RangeRequest { page_count, ..*range };
        range.first_page += page_count;
        range.page_count -= page_count;
        self.unrequested_ranges.pop_front_if(|range| range.page_count == 0);
        self.unanswered_requests.push(UnansweredRequest { request, source: Some(source) });
        Some(request)
    }
}

impl GroupPages {
    /// Resumes the copy that a restart has interrupted, if there is one.
    pub fn start_copy(&mut self, source: NodeId, sequence: u64) {
        if self.is_halted {
            return;
        }
        self.discard_unapplied_records();
        self.abandon_repairs();
        let sources = BTreeMap::from([(source, self.get_reply_deadline())]);
        let copy = PageCopy {
            sequence,
            sources,
            candidate: source,
            last_source: source,
            timeout_count: 0,
            next_probe_tick: 0,
        };
        self.copy.get_or_insert(copy);
    }

    /// Returns whether a copy runs for which a peer has listed its pages.
    pub fn has_copy_source(&self) -> bool {
        self.copy.is_some() && self.state.copy_plan.is_some()
    }

    /// Returns the size of the pages for which the group's copy awaits replies.
    pub fn count_requested_bytes(&self) -> usize {
        let entries = self.state.copy_plan.iter().flat_map(|plan| &plan.unanswered_requests);
        let sent_entries = entries.filter(|entry| entry.source.is_some());
        sent_entries.map(|entry| entry.request.page_count as usize * PAGE_SIZE).sum()
    }

    /// Call it once per tick.
    pub fn advance_copy(&mut self) {
        let Some(mut copy) = self.copy.take() else { return };
        let tick = self.context.tick.get();
        self.replace_silent_sources(&mut copy);
        if copy.next_probe_tick <= tick {
            copy.next_probe_tick =
                tick + PROBE_TIMEOUT_COUNT * self.context.options.peer_timeout_ticks;
            let peers = self.peers.iter().copied().take(PROBED_PEER_COUNT).chain([copy.candidate]);
            for peer in BTreeSet::from_iter(peers) {
                if self.state.copy_plan.is_none() || !copy.sources.contains_key(&peer) {
                    let min_lsn = self.state.applied_lsn.next();
                    self.send_message(peer, PageBody::ListDatabases { min_lsn });
                }
            }
        }
        self.copy = Some(copy);
        self.send_copy_requests();
    }

    pub fn handle_databases(&mut self, source: NodeId, lsn: Lsn, databases: &[DatabaseListing]) {
        let (changed_after, deadline_tick) = (self.state.applied_lsn, self.get_reply_deadline());
        let Some(copy) = self.copy.as_mut().filter(|_| lsn > changed_after) else { return };
        if self.state.copy_plan.is_some() {
            copy.sources.entry(source).or_insert(deadline_tick);
            return;
        }
        (copy.sources, copy.timeout_count) = (BTreeMap::from([(source, deadline_tick)]), 0);
        let catalog = &mut self.state.catalog;
        let mut deleted_databases =
            BTreeSet::from_iter(catalog.list_databases().map(|listing| listing.database));
        let mut plan = CopyPlan { target_lsn: lsn, ..CopyPlan::default() };
        for &listing in databases {
            let DatabaseListing { database, page_count, changed_lsn } = listing;
            deleted_databases.remove(&database);
            catalog.update_database(listing);
            if changed_lsn > changed_after {
                plan.progress.total_page_count += u64::from(page_count);
                let range = RangeRequest {
                    database,
                    first_page: 0,
                    page_count,
                    changed_after,
                    min_lsn: lsn,
                };
                plan.unrequested_ranges.push_back(range);
            }
        }
        catalog.remove_databases(|database| deleted_databases.contains(&database));
        // The catalog is now that of `lsn`, even if applying continues from an older LSN.
        self.state.complete_lsn = self.state.complete_lsn.max(lsn);
        self.state.copy_plan = Some(plan);
        self.continue_copy();
    }

    pub fn handle_copy_reply(
        &mut self,
        source: NodeId,
        request: RangeRequest,
        lsn: Lsn,
        pages: &[(PageNumber, Bytes)],
    ) {
        let (database, deadline_tick) = (request.database, self.get_reply_deadline());
        let Some((copy, plan)) = self.copy.as_mut().zip(self.state.copy_plan.as_mut()) else {
            return;
        };
        let Some(index) =
            plan.unanswered_requests.iter().position(|entry| entry.request == request)
        else {
            return;
        };
        if pages.iter().any(|(number, page)| find_page_version(page, (database, *number)).is_none())
        {
            return;
        }
        // The peer omits the pages that it has truncated since the list's LSN.
        self.state.complete_lsn = self.state.complete_lsn.max(lsn);
        plan.target_lsn = plan.target_lsn.min(lsn);
        plan.unanswered_requests.remove(index);
        plan.progress.copied_page_count += u64::from(request.page_count);
        copy.timeout_count = 0;
        copy.sources.insert(source, deadline_tick);
        self.context.refund_omitted_pages(request, pages.len());
        for (page_number, page) in pages {
            self.replace_page((database, *page_number), Change::from_page(page));
        }
        self.continue_copy();
    }

    fn get_reply_deadline(&self) -> u64 {
        self.context.tick.get() + self.context.options.peer_timeout_ticks
    }

    /// Takes their requests from the sources that have missed their deadline.
    fn replace_silent_sources(&mut self, copy: &mut PageCopy) {
        let (tick, next_deadline_tick) = (self.context.tick.get(), self.get_reply_deadline());
        let plan = &mut self.state.copy_plan;
        copy.sources.retain(|&source, deadline_tick| {
            if plan.as_ref().is_some_and(|plan| plan.count_requests(source) == 0) {
                *deadline_tick = next_deadline_tick;
            }
            copy.timeout_count += usize::from(*deadline_tick <= tick);
            *deadline_tick > tick
        });
        for entry in plan.iter_mut().flat_map(|plan| &mut plan.unanswered_requests) {
            // Once every peer has failed to supply a range, accept it at an older LSN: the only
            // intact copy may be on a former member, whose pages no longer advance.
            if entry.source.take_if(|source| !copy.sources.contains_key(source)).is_some()
                && copy.timeout_count > self.peers.len()
            {
                entry.request.min_lsn = self.state.applied_lsn.next();
            }
        }
        if copy.sources.is_empty() {
            copy.candidate = self.find_next_peer(Some(copy.candidate)).unwrap_or(copy.candidate);
            copy.sources.insert(copy.candidate, next_deadline_tick);
            if self.state.copy_plan.is_none() {
                copy.next_probe_tick = tick;
            }
        }
    }

    /// Gives each request to the source with the fewest, so faster sources supply more. Equal ones take turns.
    fn send_copy_requests(&mut self) {
        let max_page_count =
            MAX_RANGE_PAGE_COUNT.min(self.context.options.background_pages_per_tick);
        while self.context.pacer.borrow().has_budget()
            && let Some((copy, plan)) = self.copy.as_mut().zip(self.state.copy_plan.as_mut())
            && let Some((request_count, _, source)) = (copy.sources.keys())
                .map(|&source| (plan.count_requests(source), source <= copy.last_source, source))
                .min()
            && request_count < MAX_OUTSTANDING_REQUEST_COUNT
            && self.context.has_copy_memory(request_count == 0)
            && let Some(request) = plan.assign_request(source, max_page_count)
        {
            copy.last_source = source;
            self.context.pacer.borrow_mut().charge_pages(request.page_count.into());
            let byte_count = request.page_count as usize * PAGE_SIZE;
            self.context.requested_bytes.update(|total| total + byte_count);
            self.send_message(source, PageBody::ReadRange(request));
        }
    }

    fn continue_copy(&mut self) {
        self.has_unflushed_changes = true;
        let is_complete = |plan: &mut CopyPlan| {
            plan.unrequested_ranges.is_empty() && plan.unanswered_requests.is_empty()
        };
        match self.state.copy_plan.take_if(is_complete) {
            Some(plan) => {
                (self.state.applied_lsn, self.copy) = (plan.target_lsn, None);
                self.checkpoint.is_flush_requested = true;
            }
            None => self.send_copy_requests(),
        }
    }
}
