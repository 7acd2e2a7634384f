//! Serves the requests of owners, of peers and of the local node.

use bytes::Bytes;
use celldb_protocol::page::{FetchedPages, MAX_FETCH_PAGE_COUNT, get_page_lsn};
use celldb_protocol::{DatabaseId, Lsn, NodeId, PageNumber};

use super::command::FetchToken;
use super::device::{Cause, Requester};
use super::group::{GroupPages, SharedGroup};
use super::message::{MAX_RANGE_PAGE_COUNT, PageBody, RangeRequest};
use super::read::{PageSet, read_changed_pages, read_pages};
use super::{Context, PageEvent};

/// Per group. A replica with more waiting requests lags, and its callers should use another.
const MAX_WAITING_REQUEST_COUNT: usize = 1024;

#[derive(PartialEq)]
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
    pub fn refuse(self, context: &Context) {
        if let Request::Fetch { token, .. } = self {
            context.emit_event(PageEvent::Fetched { token, pages: None });
        }
    }

    fn is_oversized(&self) -> bool {
        match self {
            Request::Fetch { pages, .. } => pages.len() > MAX_FETCH_PAGE_COUNT,
            Request::ListDatabases { .. } => false,
            Request::ReadRange { request, .. } => request.page_count > MAX_RANGE_PAGE_COUNT,
        }
    }
}

impl GroupPages {
    pub fn submit_request(&mut self, request: Request, min_lsn: Lsn) {
        let deadline_tick = self.context.tick.get() + self.context.options.request_timeout_ticks;
        if !self.is_readable() || request.is_oversized() {
            request.refuse(&self.context);
        } else if self.can_serve(&request, min_lsn) {
            self.serve_request(request, deadline_tick);
        } else if self.waiting_requests.len() < MAX_WAITING_REQUEST_COUNT
            && !self.is_repetition(&request)
        {
            self.waiting_requests.push(WaitingRequest { request, min_lsn, deadline_tick });
        } else {
            request.refuse(&self.context);
        }
    }

    /// Serves the requests that have become possible, and refuses those past their deadline.
    pub fn resume_requests(&mut self) {
        for waiting in std::mem::take(&mut self.waiting_requests) {
            if self.is_readable() && self.can_serve(&waiting.request, waiting.min_lsn) {
                self.serve_request(waiting.request, waiting.deadline_tick);
            } else if waiting.deadline_tick <= self.context.tick.get() {
                waiting.request.refuse(&self.context);
            } else {
                self.waiting_requests.push(waiting);
            }
        }
        if self.is_readable() {
            for database in std::mem::take(&mut self.waiting_databases) {
                self.spawn_read(async move |group| read_database(group, database).await);
            }
        }
    }

    /// The requests of copies are paced, unlike those of repairs, which are for one page.
    fn can_serve(&self, request: &Request, min_lsn: Lsn) -> bool {
        let is_paced =
            matches!(request, Request::ReadRange { request, .. } if request.page_count > 1);
        min_lsn <= self.state.applied_lsn && (!is_paced || self.context.pacer.borrow().has_budget())
    }

    fn is_repetition(&self, request: &Request) -> bool {
        !matches!(request, Request::Fetch { .. })
            && self.waiting_requests.iter().any(|waiting| waiting.request == *request)
    }

    fn serve_request(&self, request: Request, deadline_tick: u64) {
        match request {
            Request::Fetch { database, .. } if self.context.is_deleted(database) => {
                request.refuse(&self.context);
            }
            Request::Fetch { token, database, pages } => self.spawn_read(async move |group| {
                let requester = Requester { cause: Cause::Fetch, database, deadline_tick };
                let pages = (read_pages(group, &pages, requester).await)
                    .map(|PageSet { page_count, pages, .. }| FetchedPages { page_count, pages });
                group.borrow().context.emit_event(PageEvent::Fetched { token, pages });
            }),
            Request::ListDatabases { from } => {
                let databases = self.state.catalog.list_databases().collect();
                self.send_message(
                    from,
                    PageBody::Databases { lsn: self.state.applied_lsn, databases },
                );
            }
            Request::ReadRange { from, request } => {
                self.context.pacer.borrow_mut().charge_pages(request.page_count.into());
                self.spawn_read(async move |group| {
                    if let Some(body) = read_range(group, request, deadline_tick).await {
                        group.borrow().send_message(from, body);
                    }
                });
            }
        }
    }
}

async fn read_database(group: &SharedGroup, database: DatabaseId) {
    let expected_page_count = group.borrow().state.catalog.get_page_count(database);
    let requester = Requester { database, ..Cause::Fetch.into() };
    let result = read_pages(group, &Vec::from_iter(0..expected_page_count), requester).await;
    let mut group = group.borrow_mut();
    match result.filter(|result| result.page_count == expected_page_count) {
        Some(PageSet { lsn, pages, .. }) => group.context.emit_event(PageEvent::Database {
            group: group.id,
            database,
            lsn,
            pages: pages.into_iter().flatten().collect(),
        }),
        None => drop(group.waiting_databases.insert(database)),
    }
}

async fn read_range(
    group: &SharedGroup,
    request: RangeRequest,
    deadline_tick: u64,
) -> Option<PageBody> {
    let RangeRequest { database, first_page, page_count, changed_after, .. } = request;
    let page_numbers = Vec::from_iter(first_page..first_page.saturating_add(page_count));
    let requester = Requester { cause: Cause::Copy, database, deadline_tick };
    let PageSet { lsn, pages, .. } =
        read_changed_pages(group, &page_numbers, changed_after, requester).await?;
    let is_changed =
        |page: &Bytes| page.as_array().is_some_and(|page| get_page_lsn(page) > changed_after);
    let pages: Vec<_> = (page_numbers.into_iter().zip(pages))
        .filter_map(|(page_number, page)| Some((page_number, page.filter(is_changed)?)))
        .collect();
    group.borrow().context.refund_omitted_pages(request, pages.len());
    Some(PageBody::Range { request, lsn, pages })
}
