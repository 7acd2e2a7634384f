//! Serves verified pages to owners, to peers and to the local node.

use std::ops::Range;

use bytes::Bytes;
use celldb_protocol::page::{FetchedPages, get_page_lsn, verify_page};
use celldb_protocol::{DatabaseId, Lsn, NodeId, PageNumber};

use super::command::FetchToken;
use super::group::GroupPages;
use super::message::{DatabaseListing, MAX_RANGE_PAGE_COUNT, PageBody, RangeRequest};
use super::{Context, PageEvent};

/// Per group. A replica with more waiting requests lags, and its callers should use another.
const MAX_WAITING_REQUEST_COUNT: usize = 1024;
/// Bounds the memory for one reply, at 16 MiB.
const MAX_FETCH_PAGE_COUNT: usize = 4096;

pub enum Request {
    Fetch { token: FetchToken, database: DatabaseId, pages: Vec<PageNumber> },
    ListDatabases { from: NodeId },
    ReadRange { from: NodeId, request: RangeRequest },
}

pub struct WaitingRequest {
    pub request: Request,
    min_lsn: Lsn,
    deadline_tick: u64,
}

impl Request {
    /// Peers need no refusal: they ask another node after a timeout.
    pub fn refuse(self, context: &mut Context) {
        if let Request::Fetch { token, .. } = self {
            context.events.push(PageEvent::Fetched { token, pages: None });
        }
    }
}

/// Returns the LSN of the version of the page that `bytes` is, if it is intact.
pub fn find_page_version(
    bytes: &[u8],
    database: DatabaseId,
    page_number: PageNumber,
) -> Option<Lsn> {
    verify_page(bytes, database, page_number).then_some(get_page_lsn(bytes.try_into().ok()?))
}

impl GroupPages {
    pub fn submit_request(&mut self, context: &mut Context, request: Request, min_lsn: Lsn) {
        if !self.is_readable() {
            request.refuse(context);
        } else if min_lsn <= self.state.applied_lsn {
            self.serve_request(context, request);
        } else if self.waiting_requests.len() < MAX_WAITING_REQUEST_COUNT {
            let deadline_tick = context.tick + context.options.request_timeout_ticks;
            self.waiting_requests.push(WaitingRequest { request, min_lsn, deadline_tick });
        } else {
            request.refuse(context);
        }
    }

    /// Serves the requests that have become possible, and refuses those past their deadline.
    pub fn resume_requests(&mut self, context: &mut Context) {
        for waiting in std::mem::take(&mut self.waiting_requests) {
            if self.is_readable() && waiting.min_lsn <= self.state.applied_lsn {
                self.serve_request(context, waiting.request);
            } else if waiting.deadline_tick <= context.tick {
                waiting.request.refuse(context);
            } else {
                self.waiting_requests.push(waiting);
            }
        }
        if self.is_readable() {
            for database in std::mem::take(&mut self.waiting_databases) {
                self.read_database(context, database);
            }
        }
    }

    /// Returns the pages in `range` that exist, if all of them verify.
    pub fn read_page_range(
        &mut self,
        context: &mut Context,
        database: DatabaseId,
        range: Range<PageNumber>,
    ) -> Option<Vec<Bytes>> {
        let end = range.end.min(self.state.layout.get_page_count(database));
        self.read_pages(context, database, &Vec::from_iter(range.start..end))
    }

    /// Returns those of `page_numbers` that exist, as of `applied_lsn` (PAGE-2). If any of them is
    /// damaged or newer, returns `None` and starts the repair of the damaged ones.
    fn read_pages(
        &mut self,
        context: &mut Context,
        database: DatabaseId,
        page_numbers: &[PageNumber],
    ) -> Option<Vec<Bytes>> {
        let layout = &self.state.layout;
        let (page_numbers, slots): (Vec<_>, Vec<_>) = (page_numbers.iter())
            .filter_map(|&number| Some((number, layout.find_slot(database, number)?)))
            .unzip();
        let pages = context.cache.read_pages(self.state.group, &slots);
        let mut is_current = true;
        for (page_number, page) in page_numbers.into_iter().zip(&pages) {
            let version = find_page_version(page, database, page_number);
            is_current &= version.is_some_and(|lsn| lsn <= self.state.applied_lsn);
            if version.is_none() {
                self.start_repair(context, database, page_number);
            }
        }
        is_current.then_some(pages)
    }

    fn serve_request(&mut self, context: &mut Context, request: Request) {
        match request {
            Request::Fetch { token, database, pages } => {
                let pages = self.fetch_pages(context, database, &pages);
                context.events.push(PageEvent::Fetched { token, pages });
            }
            Request::ListDatabases { from } => self.send_databases(context, from),
            Request::ReadRange { from, request } => self.send_range(context, from, request),
        }
    }

    fn fetch_pages(
        &mut self,
        context: &mut Context,
        database: DatabaseId,
        page_numbers: &[PageNumber],
    ) -> Option<FetchedPages> {
        if page_numbers.len() > MAX_FETCH_PAGE_COUNT {
            return None;
        }
        let page_count = self.state.layout.get_page_count(database);
        let mut existing_pages = self.read_pages(context, database, page_numbers)?.into_iter();
        let pages = page_numbers
            .iter()
            .map(|number| (*number < page_count).then(|| existing_pages.next())?);
        Some(FetchedPages { page_count, pages: pages.collect() })
    }

    fn read_database(&mut self, context: &mut Context, database: DatabaseId) {
        let (group, lsn) = (self.state.group, self.state.applied_lsn);
        match self.read_page_range(context, database, 0..PageNumber::MAX) {
            Some(pages) => context.events.push(PageEvent::Database { group, database, lsn, pages }),
            None => self.waiting_databases.push(database),
        }
    }

    fn send_databases(&self, context: &mut Context, to: NodeId) {
        let databases =
            self.state.layout.databases.iter().map(|(&database, layout)| DatabaseListing {
                database,
                page_count: layout.page_count,
                changed_lsn: layout.changed_lsn,
            });
        let body =
            PageBody::Databases { lsn: self.state.applied_lsn, databases: databases.collect() };
        self.send_message(context, to, body);
    }

    fn send_range(&mut self, context: &mut Context, to: NodeId, request: RangeRequest) {
        let RangeRequest { database, first_page, page_count, changed_after, .. } = request;
        let range = first_page..first_page.saturating_add(page_count);
        if page_count <= MAX_RANGE_PAGE_COUNT
            && let Some(pages) = self.read_page_range(context, database, range.clone())
        {
            let is_changed = |(_, page): &(_, Bytes)| {
                page.as_array().is_some_and(|page| get_page_lsn(page) > changed_after)
            };
            let pages = range.zip(pages).filter(is_changed).collect();
            let lsn = self.state.applied_lsn;
            self.send_message(context, to, PageBody::Range { request, lsn, pages });
        }
    }
}
