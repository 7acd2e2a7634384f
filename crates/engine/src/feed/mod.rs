//! The change feed: the committed changes of published tables, and the slots that consume them.
//!
//! Both are rows of a tree of the tenant's database, so they replicate and move with it. See
//! `journal/change-feed.md`.
//!
//! - FEED-1: a commit appends its changes in the same log record, if a slot is valid at that point.
//! - FEED-2: a valid slot has all transactions that end after its confirmed LSN.
//! - FEED-3: the first LSN of an epoch follows the clock. The LSNs of commits that a rollback or a
//!   restore has lost are therefore in a gap, and no consumer can continue from one.
//! - FEED-4: a slot is created only under the maintenance lock, so a draft that has found no slot
//!   may discard its changes.

mod append;
mod decoder;
mod format;
mod object_names;
mod options;
mod slots;
mod snapshots;
mod stream;
mod trim;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

pub(crate) use append::{AppendOutcome, append_changes, register_metrics, spill_changes};
pub use decoder::FeedMessage;
pub(crate) use object_names::has_object_names;
pub use options::OutputOptions;
use slots::SlotHold;
pub use snapshots::ExportedSnapshot;
pub use stream::ChangeStream;
pub(crate) use trim::remove_slots;

/// What an owner knows about the feed of a database without reading a page.
#[derive(Default)]
pub(crate) struct FeedState {
    /// The end of the feed, once it has been read or written.
    end_lsn: Cell<Option<u64>>,
    /// Whether this epoch has appended a transaction (FEED-3).
    has_appended: Cell<bool>,
    /// Whether the log has the warning about a slot that is far behind.
    has_warned: Cell<bool>,
    /// The number of slots that this epoch has invalidated, which need not change `end_lsn`.
    lost_slot_count: Cell<u32>,
    has_resumed_trim: Cell<bool>,
    needs_trim: Cell<bool>,
    is_trimming: Cell<bool>,
    holds: RefCell<Vec<Weak<SlotHold>>>,
    snapshots: RefCell<Vec<Weak<ExportedSnapshot>>>,
}

/// What a session or a transaction keeps until its end.
#[derive(Default)]
pub(crate) struct FeedResources {
    holds: RefCell<Vec<Rc<SlotHold>>>,
    pub snapshots: RefCell<Vec<Rc<ExportedSnapshot>>>,
}

impl FeedResources {
    pub fn keep_hold(&self, hold: &Rc<SlotHold>) {
        let holds = &mut *self.holds.borrow_mut();
        if !holds.iter().any(|other| Rc::ptr_eq(other, hold)) {
            holds.push(hold.clone());
        }
    }
}
