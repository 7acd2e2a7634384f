//! Replaces a damaged page with a peer's copy while the page keeps changing.
//!
//! A repair notes `applied_lsn`, asks a peer for the page as of that LSN or later, and records the
//! bytes that commits write meanwhile. The peer's version with those bytes on top is the current
//! one, however busy the page is and however far the peer lags.

use std::io;

use bytes::Bytes;
use celldb_protocol::commit::{CommitError, PageDelta};
use celldb_protocol::{DatabaseId, Lsn, NodeId, PAGE_SIZE, Page, PageNumber};

use super::Context;
use super::group::GroupPages;
use super::message::{PageBody, RangeRequest};
use super::read::find_page_version;

/// Per group. Further damaged pages are found again by a later read.
const MAX_REPAIR_COUNT: usize = 128;

pub struct PageRepair {
    request: RangeRequest,
    peer: Option<NodeId>,
    retry_tick: u64,
    /// Two pages that start different in every byte and receive every delta, so that they are
    /// equal exactly where a delta has written.
    overlays: Box<[Page; 2]>,
    /// The peer's page and its LSN. It waits here if it is newer than `applied_lsn`.
    reply: Option<(Bytes, Lsn)>,
}

impl PageRepair {
    pub fn record_delta(&mut self, delta: &PageDelta<'_>) -> Result<(), CommitError> {
        self.overlays.iter_mut().try_for_each(|overlay| delta.apply(overlay))
    }

    fn merge_page(&self, peer_page: &[u8], output: &mut Page) {
        let [zeros, ones] = &*self.overlays;
        for index in 0..PAGE_SIZE {
            output[index] =
                if zeros[index] == ones[index] { zeros[index] } else { peer_page[index] };
        }
    }
}

impl GroupPages {
    pub fn has_repair_capacity(&self) -> bool {
        self.repairs.len() < MAX_REPAIR_COUNT / 2
    }

    pub fn start_repair(&mut self, context: &Context, database: DatabaseId, page: PageNumber) {
        if self.repairs.len() < MAX_REPAIR_COUNT {
            self.repairs.entry((database, page)).or_insert_with(|| PageRepair {
                request: RangeRequest {
                    database,
                    first_page: page,
                    page_count: 1,
                    changed_after: Lsn::ZERO,
                    min_lsn: self.state.applied_lsn,
                },
                peer: None,
                retry_tick: context.tick,
                overlays: Box::new([[0; PAGE_SIZE], [0xFF; PAGE_SIZE]]),
                reply: None,
            });
        }
    }

    pub fn handle_repair_reply(&mut self, request: RangeRequest, pages: &[(PageNumber, Bytes)]) {
        if let Some(repair) = self.repairs.get_mut(&(request.database, request.first_page))
            && repair.request == request
            && let [(_, page)] = pages
            && let Some(lsn) = find_page_version(page, request.database, request.first_page)
        {
            repair.reply.get_or_insert((page.clone(), lsn));
        }
    }

    pub fn advance_repairs(&mut self, context: &mut Context) -> io::Result<()> {
        for (key, mut repair) in std::mem::take(&mut self.repairs) {
            if !self.advance_repair(context, &mut repair)? {
                self.repairs.insert(key, repair);
            }
        }
        Ok(())
    }

    /// Returns whether the repair has ended.
    fn advance_repair(
        &mut self,
        context: &mut Context,
        repair: &mut PageRepair,
    ) -> io::Result<bool> {
        let usable_reply = repair.reply.take_if(|(_, lsn)| *lsn <= self.state.applied_lsn);
        if usable_reply.is_none() && context.tick < repair.retry_tick {
            return Ok(false);
        }
        let RangeRequest { database, first_page: page_number, .. } = repair.request;
        let group = self.state.group;
        let Some(slot) = self.state.layout.find_slot(database, page_number) else {
            return Ok(true);
        };
        // After a restart, replay mends torn pages without help.
        let local_page = &context.cache.read_pages(group, &[slot])[0];
        if find_page_version(local_page, database, page_number).is_some() {
            return Ok(true);
        }
        if let Some((peer_page, _)) = usable_reply {
            repair.merge_page(&peer_page, context.cache.get_page_mut(group, slot, true)?);
            self.has_unsynced_changes = true;
            tracing::warn!(%group, %database, page_number, "repaired a page from a peer");
            return Ok(true);
        }
        repair.retry_tick = context.tick + context.options.peer_timeout_ticks;
        repair.peer = self.find_next_peer(repair.peer);
        if let Some(peer) = repair.peer.filter(|_| repair.reply.is_none()) {
            self.send_message(context, peer, PageBody::ReadRange(repair.request));
        }
        Ok(false)
    }
}
