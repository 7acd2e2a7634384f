//! Replaces a damaged page with a peer's copy while the page keeps changing.
//!
//! A repair notes `applied_lsn`, asks a peer for the page as of that LSN or later, and records the
//! bytes that commits write meanwhile. The peer's version with those bytes on top is the current
//! one, however busy the page is and however far the peer lags.

use bytes::Bytes;
use celldb_protocol::{Lsn, NodeId, PageNumber};

use super::change::{Change, PageKey};
use super::device::{Cause, Requester};
use super::group::GroupPages;
use super::message::{PageBody, RangeRequest};
use super::read::{find_page_version, read_pages};

/// Per group. A fetch that finds further damaged pages is repeated, and finds them again. Scrubbing
/// passes each page once, so it may exceed this by one step, and pauses instead.
const MAX_REPAIR_COUNT: usize = 128;

pub struct PageRepair {
    request: RangeRequest,
    peer: Option<NodeId>,
    retry_tick: u64,
    /// The changes after `request.min_lsn`.
    pub change: Change,
    /// The peer's page and its LSN. It waits here if it is newer than `applied_lsn`.
    reply: Option<(Bytes, Lsn)>,
}

impl GroupPages {
    pub fn has_repair_capacity(&self) -> bool {
        self.repairs.len() < MAX_REPAIR_COUNT / 2
    }

    pub fn start_repair(&mut self, key: PageKey, cause: Cause) {
        if (cause == Cause::Scrub || self.repairs.len() < MAX_REPAIR_COUNT) && self.is_readable() {
            self.repairs.entry(key).or_insert_with(|| PageRepair {
                request: RangeRequest {
                    database: key.0,
                    first_page: key.1,
                    page_count: 1,
                    changed_after: Lsn::ZERO,
                    min_lsn: self.state.applied_lsn,
                },
                peer: None,
                retry_tick: self.context.tick.get(),
                change: Change::default(),
                reply: None,
            });
        }
    }

    pub fn handle_repair_reply(&mut self, request: RangeRequest, pages: &[(PageNumber, Bytes)]) {
        let key = (request.database, request.first_page);
        if let Some(repair) = self.repairs.get_mut(&key)
            && repair.request == request
            && let [(_, page)] = pages
            && let Some(lsn) = find_page_version(page, key)
        {
            repair.reply.get_or_insert((page.clone(), lsn));
        }
    }

    pub fn advance_repairs(&mut self) {
        for (key, mut repair) in std::mem::take(&mut self.repairs) {
            if !self.advance_repair(key, &mut repair) {
                self.repairs.insert(key, repair);
            }
        }
    }

    /// Returns whether the repair has ended.
    fn advance_repair(&mut self, key: PageKey, repair: &mut PageRepair) -> bool {
        let (database, page_number) = key;
        if !self.state.catalog.has_page(key) {
            return true;
        }
        if let Some((page, _)) = repair.reply.take_if(|(_, lsn)| *lsn <= self.state.applied_lsn) {
            let mut image = Change::from_page(&page);
            image.add_change(&repair.change);
            self.replace_page(key, image);
            let group = self.id;
            tracing::warn!(%group, %database, page_number, "repaired a page from a peer");
            return true;
        }
        let tick = self.context.tick.get();
        if repair.retry_tick <= tick {
            repair.retry_tick = tick + self.context.options.peer_timeout_ticks;
            repair.peer = self.find_next_peer(repair.peer);
            if let Some(peer) = repair.peer.filter(|_| repair.reply.is_none()) {
                self.send_message(peer, PageBody::ReadRange(repair.request));
            }
            // A read that finds the page intact ends the repair.
            let requester =
                Requester { cause: Cause::Scrub, database, deadline_tick: repair.retry_tick };
            self.spawn_read(async move |group| {
                read_pages(group, &[page_number], requester).await;
            });
        }
        false
    }
}
