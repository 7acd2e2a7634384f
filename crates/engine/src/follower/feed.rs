//! The owner's side of a follower: the changes that it has not been sent yet.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use celldb_protocol::{Lsn, PAGE_SIZE, Page, PageNumber};

use crate::Database;
use crate::pages::Version;
use crate::storage::SchemaFingerprint;

/// With more changes than this between two updates, the follower drops its pages instead.
const MAX_PENDING_BYTES: usize = 4 << 20;
/// Bounds the time of one call of [`Feed::add_pages`] (I11).
const MAX_COPIED_PAGE_COUNT: usize = 128;

pub(super) enum Change {
    /// The payload of a log record.
    Commit(Bytes),
    /// The version of a page that all preceding changes have produced.
    Page(PageNumber, Box<Page>),
    /// Stands for changes that were discarded.
    Reset,
}

#[derive(Default)]
struct PendingChanges {
    changes: Vec<Change>,
    byte_count: usize,
}

impl PendingChanges {
    fn add_change(&mut self, change: Change, byte_count: usize) {
        self.changes.push(change);
        self.byte_count += byte_count;
        if self.byte_count > MAX_PENDING_BYTES {
            *self = Self { changes: vec![Change::Reset], byte_count: 0 };
        }
    }
}

/// The open feeds of one database.
#[derive(Default)]
pub(super) struct FeedList(RefCell<Vec<Weak<RefCell<PendingChanges>>>>);

impl FeedList {
    /// Must follow every append to the database's log.
    pub fn publish_commit(&self, payload: &Bytes) {
        self.0.borrow_mut().retain(|feed| {
            let Some(pending) = feed.upgrade() else { return false };
            pending.borrow_mut().add_change(Change::Commit(payload.clone()), payload.len());
            true
        });
    }
}

/// Moves a [`Follower`](super::Follower) to one version. It can be sent to another thread.
pub struct Update {
    pub(super) changes: Vec<Change>,
    pub(super) head: Version,
    pub(super) schema: SchemaFingerprint,
    /// Must be durable before anything that the follower reads in this version leaves the node.
    pub visible_lsn: Lsn,
}

/// Collects the changes of a database for one follower, until it is dropped.
pub struct Feed {
    database: Database,
    pending: Rc<RefCell<PendingChanges>>,
}

impl Feed {
    pub fn open(database: &Database) -> Self {
        let pending = Rc::default();
        database.0.store_log.feeds.0.borrow_mut().push(Rc::downgrade(&pending));
        Self { database: database.clone(), pending }
    }

    pub fn is_from_database(&self, database: &Database) -> bool {
        Rc::ptr_eq(&self.database.0, &database.0)
    }

    /// Returns the update to the head, which the follower must apply before any later one. Returns
    /// `None` while a query may have to wait, which only the database itself can do.
    pub fn take_update(&self) -> Option<Update> {
        let database = &self.database.0;
        let schema = database.header.borrow().schema;
        // A database that has not been loaded has the default fingerprint too.
        (schema != SchemaFingerprint::default() && !database.transactions.locks.may_block_queries())
            .then(|| Update {
                changes: self.pending.take().changes,
                head: database.store.get_head(),
                schema,
                visible_lsn: database.last_lsn.get(),
            })
    }

    /// Adds those of `page_numbers` to the next update that are in the page cache.
    pub fn add_pages(&self, page_numbers: impl IntoIterator<Item = PageNumber>) {
        for page_number in page_numbers.into_iter().take(MAX_COPIED_PAGE_COUNT) {
            if let Ok(Some(page)) = self.database.0.store.open_snapshot().find_page(page_number) {
                let change = Change::Page(page_number, Box::new(*page));
                self.pending.borrow_mut().add_change(change, PAGE_SIZE);
            }
        }
    }
}
