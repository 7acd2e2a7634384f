//! Copies a group's pages from peers that keep applying.
//!
//! The copy takes a peer's list of databases at some LSN, then reads the pages that changed after
//! its own `applied_lsn`, normally at that LSN or later. This satisfies PAGE-1 for the lowest LSN,
//! so applying continues from there. A crash in between returns to the previous checkpoint, for which
//! the copied pages are merely newer content.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use celldb_protocol::{DatabaseId, Lsn, NodeId, PageNumber};

use super::CopyProgress;
use super::change::Change;
use super::group::GroupPages;
use super::message::{DatabaseListing, MAX_RANGE_PAGE_COUNT, PageBody, RangeRequest};
use super::read::find_page_version;

/// Per group.
const MAX_OUTSTANDING_REQUEST_COUNT: usize = 8;

pub struct PageCopy {
    pub progress: CopyProgress,
    source: NodeId,

    /// Timeouts since the last reply.
    timeout_count: usize,
    /// `None` until the first request is sent to `source`.
    deadline_tick: Option<u64>,
    /// The lowest LSN of any reply; `None` until the list of databases has arrived.
    target_lsn: Option<Lsn>,
    /// One range per database, from which requests are cut.
    unrequested_ranges: VecDeque<RangeRequest>,
    outstanding_requests: Vec<RangeRequest>,
}

impl PageCopy {
    fn new(source: NodeId) -> PageCopy {
        PageCopy {
            progress: CopyProgress::default(),
            source,

            timeout_count: 0,
            deadline_tick: None,
            target_lsn: None,
            unrequested_ranges: VecDeque::new(),
            outstanding_requests: Vec::new(),
        }
    }

    fn cut_request(&mut self, max_page_count: u32) -> Option<RangeRequest> {
        let range = self.unrequested_ranges.front_mut()?;
        let page_count = range.page_count.min(max_page_count).min(MAX_RANGE_PAGE_COUNT);
        let request = RangeRequest { page_count, ..*range };
        range.first_page += page_count;
        range.page_count -= page_count;
        self.unrequested_ranges.pop_front_if(|range| range.page_count == 0);
        self.outstanding_requests.push(request);
        Some(request)
    }
}

impl GroupPages {
    pub fn start_copy(&mut self, source: NodeId) {
        self.partial_payloads.clear();
        self.repairs.clear();
        self.copy.get_or_insert_with(|| PageCopy::new(source));
    }

    /// Sends requests, and subtracts the newly requested pages from `page_budget`.
    pub fn advance_copy(&mut self, page_budget: &mut u32) {
        let Some(mut copy) = self.copy.take() else { return };
        let is_waiting = copy.target_lsn.is_none() || !copy.outstanding_requests.is_empty();
        let deadline_tick = self.context.tick.get() + self.context.options.peer_timeout_ticks;
        if !is_waiting {
            copy.deadline_tick = Some(deadline_tick);
        } else if copy
            .deadline_tick
            .is_none_or(|deadline_tick| deadline_tick <= self.context.tick.get())
        {
            if copy.deadline_tick.is_some() {
                self.switch_source(&mut copy);
            }
            copy.deadline_tick = Some(deadline_tick);
            if copy.target_lsn.is_none() {
                let min_lsn = self.state.applied_lsn.next();
                self.send_message(copy.source, PageBody::ListDatabases { min_lsn });
            }
            for request in &copy.outstanding_requests {
                self.send_message(copy.source, PageBody::ReadRange(*request));
            }
        }
        while *page_budget > 0
            && copy.outstanding_requests.len() < MAX_OUTSTANDING_REQUEST_COUNT
            && let Some(request) = copy.cut_request(*page_budget)
        {
            *page_budget -= request.page_count;
            self.send_message(copy.source, PageBody::ReadRange(request));
        }
        self.copy = Some(copy);
    }

    pub fn handle_databases(&mut self, lsn: Lsn, databases: &[DatabaseListing]) {
        let min_lsn = self.state.applied_lsn.next();
        let Some(mut copy) = self.copy.take_if(|copy| copy.target_lsn.is_none() && lsn >= min_lsn)
        else {
            return;
        };
        let mut deleted_databases: BTreeSet<DatabaseId> =
            self.state.layout.databases.keys().copied().collect();
        let changed_after = self.state.applied_lsn;
        for &DatabaseListing { database, page_count, changed_lsn } in databases {
            deleted_databases.remove(&database);
            self.resize_database(database, page_count, changed_lsn);
            if changed_lsn > changed_after {
                copy.progress.total_page_count += u64::from(page_count);
                let range = RangeRequest {
                    database,
                    first_page: 0,
                    page_count,
                    changed_after,
                    min_lsn: lsn,
                };
                copy.unrequested_ranges.push_back(range);
            }
        }
        deleted_databases.into_iter().for_each(|database| self.remove_database(database));
        (copy.target_lsn, copy.timeout_count) = (Some(lsn), 0);
        // The layout is now that of `lsn`, even if applying continues from an older LSN.
        self.state.complete_lsn = self.state.complete_lsn.max(lsn);
        self.copy = Some(copy);
        self.finish_copy_if_complete();
    }

    pub fn handle_copy_reply(
        &mut self,
        request: RangeRequest,
        lsn: Lsn,
        pages: &[(PageNumber, Bytes)],
    ) {
        let database = request.database;
        let Some(copy) = &mut self.copy else { return };
        let Some(index) =
            copy.outstanding_requests.iter().position(|outstanding| *outstanding == request)
        else {
            return;
        };
        if pages.iter().any(|(number, page)| find_page_version(page, (database, *number)).is_none())
        {
            return;
        }
        // The peer omits the pages that it has truncated since the list's LSN.
        self.state.complete_lsn = self.state.complete_lsn.max(lsn);
        copy.target_lsn = copy.target_lsn.min(Some(lsn));
        copy.outstanding_requests.remove(index);
        copy.timeout_count = 0;
        copy.progress.copied_page_count += u64::from(request.page_count);
        copy.deadline_tick =
            Some(self.context.tick.get() + self.context.options.peer_timeout_ticks);
        for (page_number, page) in pages {
            self.replace_page((database, *page_number), Change::from_page(page));
        }
        self.finish_copy_if_complete();
    }

    /// Once every peer has failed to supply a range, accepts it at an older LSN: the only intact
    /// copy may be on a former member, whose pages no longer advance.
    fn switch_source(&self, copy: &mut PageCopy) {
        copy.timeout_count += 1;
        if copy.timeout_count > self.peers.len() {
            let min_lsn = self.state.applied_lsn.next();
            copy.outstanding_requests.iter_mut().for_each(|request| request.min_lsn = min_lsn);
        }
        copy.source = self.find_next_peer(Some(copy.source)).unwrap_or(copy.source);
    }

    fn finish_copy_if_complete(&mut self) {
        let is_complete = |copy: &mut PageCopy| {
            copy.unrequested_ranges.is_empty() && copy.outstanding_requests.is_empty()
        };
        if let Some(target_lsn) = self.copy.take_if(is_complete).and_then(|copy| copy.target_lsn) {
            self.state.applied_lsn = target_lsn;
            (self.has_unsynced_changes, self.next_checkpoint_tick) = (true, 0);
        }
    }
}
