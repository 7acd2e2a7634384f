//! Creates, drops, lists and advances replication slots, each in a commit of its own.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use celldb_btree::{PageId, PageSource};
use celldb_sql_binder::SlotStatus;
use celldb_sql_catalog::Catalog;
use celldb_sql_catalog::physical::SystemTree;
use celldb_sql_types::{PgLsn, SqlError, SqlResult, SqlState, sql_error};
use celldb_transaction::FeedChanges;
use celldb_transaction::locks::{Acquisition, Lock};

use super::append::{append_transaction, skip_to_clock};
use super::format::{Entry, Head, Slot, find_row};
use super::{AppendOutcome, ExportedSnapshot, FeedState};
use crate::pages::{CommitPages, PageView};
use crate::session::SessionState;
use crate::storage::{DatabaseStorage, StorageCommitter};
use crate::{CommitKind, Session};

/// Each commit to a published table reads and writes all slots.
const MAX_SLOT_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 63;
const DROP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The right of one session to use the slot `name`.
pub(crate) struct SlotHold {
    pub name: String,
    session_key: u128,
    process_id: i32,
    /// The `creation_lsn` of the temporary slot that exists for as long as this does.
    temporary_lsn: Cell<Option<u64>>,
}

impl FeedState {
    fn find_hold(&self, name: &str) -> Option<Rc<SlotHold>> {
        self.holds.borrow().iter().filter_map(Weak::upgrade).find(|hold| hold.name == name)
    }

    /// Removes the temporary slots whose sessions have ended, and returns whether there were any.
    pub(super) fn remove_ended_slots(&self, head: &mut Head) -> bool {
        let has_ended = |slot: &mut Slot| {
            slot.is_temporary
                && self.find_hold(&slot.name).and_then(|hold| hold.temporary_lsn.get())
                    != Some(slot.creation_lsn)
        };
        head.slots.extract_if(.., has_ended).count() > 0
    }
}

/// The feed in one snapshot.
pub(super) struct FeedView {
    pub pages: PageView,
    /// It is not used if `head` has no slot.
    pub root: PageId,
    pub head: Head,
    pub catalog: Arc<Catalog>,
}

impl Head {
    pub(super) fn get_slot(&self, name: &str) -> SqlResult<&Slot> {
        let slot = self.slots.iter().find(|slot| slot.name == name);
        slot.ok_or_else(|| {
            sql_error!(UNDEFINED_OBJECT, "replication slot \"{name}\" does not exist")
        })
    }

    pub(super) fn get_valid_slot(&self, name: &str) -> SqlResult<&Slot> {
        let slot = self.get_slot(name)?;
        if slot.is_lost {
            return Err(create_resynchronization_error(
                format!("can no longer get changes from replication slot \"{name}\""),
                "It has retained more changes than the database allows.",
            ));
        }
        Ok(slot)
    }
}

fn create_resynchronization_error(message: String, detail: &str) -> SqlError {
    sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}")
        .with_detail(detail)
        .with_hint("Drop the slot, and start the consumer again from a new slot and a new copy.")
}

impl FeedView {
    /// Returns the position in the feed that a consumer of `slot` means by `lsn`. The protocol lets it
    /// name the next byte instead. Fails if `lsn` belongs to another history (FEED-3).
    pub fn resolve_position(&self, slot: &Slot, lsn: u64) -> SqlResult<u64> {
        let is_known = |lsn| match lsn <= slot.confirmed_lsn {
            true => Ok(lsn >= slot.creation_lsn),
            false => find_row::<Entry>(&self.pages, self.root, lsn)
                .map(|row| row.is_some_and(|(_, entry)| entry.transaction.start_lsn <= lsn)),
        };
        if lsn == 0 || is_known(lsn)? {
            return Ok(lsn);
        }
        is_known(lsn - 1)?.then_some(lsn - 1).ok_or_else(|| {
            create_resynchronization_error(
                format!("position {} is not in the history of replication slot \"{}\"", PgLsn(lsn), slot.name),
                "The consumer is older than the slot, or has received changes that a restore or a rollback has undone.",
            )
        })
    }
}

/// Moves the slot `name` forward to `lsn`, unless it is no longer valid.
pub(super) fn confirm_slot(
    pages: &dyn PageSource,
    root: PageId,
    head: &mut Head,
    name: &str,
    lsn: u64,
) -> SqlResult<()> {
    let lsn = lsn.min(head.end_lsn);
    let is_behind =
        |slot: &&mut Slot| slot.name == name && !slot.is_lost && slot.confirmed_lsn < lsn;
    let Some(slot) = head.slots.iter_mut().find(is_behind) else { return Ok(()) };
    let next = find_row::<Entry>(pages, root, lsn + 1)?;
    slot.confirmed_lsn = lsn;
    slot.confirmed_byte_count =
        next.map_or(head.byte_count, |(_, entry)| entry.transaction.byte_offset);
    Ok(())
}

fn create_active_slot_error(name: &str, process_id: i32) -> SqlError {
    sql_error!(OBJECT_IN_USE, "replication slot \"{name}\" is active for PID {process_id}")
}

fn check_slot_name(name: &str) -> SqlResult<()> {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
    if name.len() > MAX_NAME_BYTES {
        return Err(sql_error!(NAME_TOO_LONG, "replication slot name \"{name}\" is too long"));
    } else if name.is_empty() || !name.bytes().all(is_allowed) {
        return Err(sql_error!(INVALID_NAME, "replication slot name \"{name}\" is invalid")
            .with_hint("It must consist of lower case letters, digits and underscores."));
    }
    Ok(())
}

impl SessionState {
    /// Returns a storage that is independent of the session's transaction.
    pub(super) fn open_feed_storage(&self) -> SqlResult<DatabaseStorage> {
        let storage = DatabaseStorage::new(
            self.database.clone(),
            self.interrupt.clone(),
            self.seen_lsns.clone(),
        );
        storage.admit_transaction()?;
        self.observe_header();
        Ok(storage)
    }

    pub(super) fn open_feed(&self) -> SqlResult<FeedView> {
        let (snapshot, schema) = self.open_feed_storage()?.open_head()?;
        let root = snapshot.directory.find_system_root(SystemTree::ChangeFeed);
        let mut head =
            root.map(|root| Head::read(&snapshot.pages, root)).transpose()?.unwrap_or_default();
        let feed = &self.database.feed;
        feed.end_lsn.update(|end_lsn| end_lsn.max(Some(head.end_lsn)));
        feed.remove_ended_slots(&mut head);
        let (root, catalog) = (root.unwrap_or_default(), schema.catalog.clone());
        Ok(FeedView { pages: snapshot.pages, root, head, catalog })
    }

    /// Commits `change`, and does not yield after that.
    fn change_slots(
        &self,
        kind: CommitKind,
        mut change: impl FnMut(&mut CommitPages, PageId, &mut Head) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (storage, mut outcome) = (self.open_feed_storage()?, AppendOutcome::default());
        let committer = StorageCommitter::new(&storage, None, &|| Ok(()));
        committer.with_kind(kind).commit_system_change(|writer| {
            let root = writer.open_system_tree(SystemTree::ChangeFeed)?;
            let pages = writer.get_pages_mut();
            let mut head = Head::read(pages, root)?;
            let old_end_lsn = head.end_lsn;
            self.database.feed.remove_ended_slots(&mut head);
            change(pages, root, &mut head)?;
            (outcome.end_lsn, outcome.has_appended) = (head.end_lsn, head.end_lsn > old_end_lsn);
            head.write(pages, root)
        })?;
        outcome.needs_trim = true;
        outcome.publish(&self.database);
        Ok(())
    }

    /// A slot shows all published rows, whatever the privileges on their tables.
    pub fn check_replication_privilege(&self, catalog: &Catalog) -> SqlResult<()> {
        if !catalog.has_role_attribute(celldb_sql_parser::ast::RoleAttribute::Replication) {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to use replication slots"
            )
            .with_detail("Only roles with the REPLICATION attribute may use replication slots."));
        }
        Ok(())
    }

    /// Replaces an error that an earlier attempt of the request may have caused.
    fn check_unrepeated(&self, result: SqlResult<()>) -> SqlResult<()> {
        result.or_else(|error| self.context.prepare_signal().and(Err(error)))
    }

    /// Returns the slot and the process id of each stream that an earlier owner has begun, and that
    /// has sent this one no request yet. It blocks to ask the gateways.
    fn list_detached_streams(&self) -> SqlResult<Vec<(String, i32)>> {
        let sessions = self.context.list_detached_sessions()?.into_iter();
        Ok(sessions.filter_map(|other| Some((other.slot_name?, other.process_id))).collect())
    }

    /// It may block.
    pub fn acquire_slot(&self, name: &str) -> SqlResult<Rc<SlotHold>> {
        if self.database.feed.find_hold(name).is_none() {
            let streams = self.list_detached_streams()?;
            if let Some(&(_, process_id)) = streams.iter().find(|(other, _)| other == name) {
                return Err(create_active_slot_error(name, process_id));
            }
        }
        self.acquire_local_slot(name)
    }

    /// Like [`acquire_slot`](Self::acquire_slot), if no detached stream can have the slot.
    pub(super) fn acquire_local_slot(&self, name: &str) -> SqlResult<Rc<SlotHold>> {
        let (feed, session_key) = (&self.database.feed, self.context.get_session_key());
        match feed.find_hold(name) {
            Some(hold) if hold.session_key == session_key => Ok(hold),
            Some(hold) => Err(create_active_slot_error(name, hold.process_id)),
            None => {
                let (name, process_id) = (name.to_owned(), self.context.get_backend_pid());
                let hold = Rc::new(SlotHold {
                    name,
                    session_key,
                    process_id,
                    temporary_lsn: Cell::default(),
                });
                let holds = &mut *feed.holds.borrow_mut();
                holds.retain(|hold| hold.strong_count() > 0);
                holds.push(Rc::downgrade(&hold));
                Ok(hold)
            }
        }
    }

    pub fn list_slots(&self) -> SqlResult<Vec<SlotStatus>> {
        let (FeedView { head, catalog, .. }, feed) = (self.open_feed()?, &self.database.feed);
        let max_bytes = catalog.get_settings().get_max_slot_lag_bytes();
        let streams = match head.slots.iter().all(|slot| feed.find_hold(&slot.name).is_some()) {
            true => Vec::new(),
            false => self.list_detached_streams()?,
        };
        let find_process_id = |name: &str| {
            let stream = streams.iter().find(|(other, _)| other == name);
            feed.find_hold(name).map(|hold| hold.process_id).or(stream.map(|&(_, id)| id))
        };
        let describe_slot = |slot: Slot| SlotStatus {
            is_temporary: slot.is_temporary,
            process_id: find_process_id(&slot.name),
            confirmed_lsn: PgLsn(slot.confirmed_lsn),
            remaining_bytes: (!slot.is_lost).then(|| {
                max_bytes.unwrap_or_default() as i64
                    - (head.byte_count - slot.confirmed_byte_count) as i64
            }),
            name: slot.name,
        };
        Ok(head.slots.iter().cloned().map(describe_slot).collect())
    }

    pub fn read_feed_end(&self) -> SqlResult<PgLsn> {
        Ok(PgLsn(self.open_feed()?.head.end_lsn))
    }

    /// Returns the LSN from which the slot has all changes, and the database at that LSN.
    pub fn create_slot(
        &self,
        name: &str,
        plugin: &str,
        is_temporary: bool,
    ) -> SqlResult<(PgLsn, Rc<ExportedSnapshot>)> {
        check_slot_name(name)?;
        if plugin != "pgoutput" {
            return Err(SqlError::unsupported(format!("the output plugin \"{plugin}\""))
                .with_hint("Use pgoutput."));
        }
        let check_absence = |head: &Head| match head.get_slot(name) {
            Ok(_) => {
                Err(sql_error!(DUPLICATE_OBJECT, "replication slot \"{name}\" already exists"))
            }
            Err(_) if head.slots.len() < MAX_SLOT_COUNT => Ok(()),
            Err(_) => Err(sql_error!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "all {MAX_SLOT_COUNT} replication slots are in use"
            )),
        };
        self.check_unrepeated(check_absence(&self.open_feed()?.head))?;
        let (hold, mut lsn) = (self.acquire_local_slot(name)?, 0);
        // The session's own draft, even one that was rolled back to a savepoint, would miss the slot.
        if self.acquire_lock(Lock::MAINTENANCE, true)? == Acquisition::AlreadyHeld {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "cannot create logical replication slot in transaction that has performed writes"
            ));
        }
        // A temporary slot ends with its owner, so a retry can create it again.
        let admission = if is_temporary { Ok(()) } else { self.context.prepare_signal() };
        let add_slot = |pages: &mut CommitPages, root, head: &mut Head| {
            check_absence(head)?;
            // The empty transaction makes the LSN valid for the consumers of the other slots.
            skip_to_clock(head);
            append_transaction(pages, root, head, &FeedChanges::default(), &Arc::default())?;
            lsn = head.end_lsn;
            hold.temporary_lsn.set(is_temporary.then_some(lsn));
            head.slots.push(Slot {
                name: name.to_owned(),
                is_temporary,
                creation_lsn: lsn,
                confirmed_lsn: lsn,
                confirmed_byte_count: head.byte_count,
                is_lost: false,
            });
            Ok(())
        };
        let result = admission.and_then(|()| self.change_slots(CommitKind::Ordinary, add_slot));
        // Nothing has yielded since the commit.
        let snapshot = result.and_then(|()| self.database.export_head(&self.interrupt));
        self.release_lock(Lock::MAINTENANCE);
        if is_temporary && snapshot.is_ok() {
            self.feed.keep_hold(&hold);
        }
        Ok((PgLsn(lsn), snapshot?))
    }

    pub fn drop_slot(&self, name: &str, should_wait: bool) -> SqlResult<()> {
        let hold = loop {
            match self.acquire_slot(name) {
                Err(error) if should_wait && error.state == SqlState::OBJECT_IN_USE => {
                    let sleep = || self.interrupt.wait(tokio::time::sleep(DROP_POLL_INTERVAL));
                    self.interrupt.wait_deliberately(sleep)?
                }
                result => break result?,
            }
        };
        self.context.prepare_signal()?;
        self.open_feed()?.head.get_slot(name)?;
        self.change_slots(CommitKind::Freeing, |_, _, head| {
            head.slots.retain(|slot| slot.name != name);
            Ok(())
        })?;
        self.feed.holds.borrow_mut().retain(|other| !Rc::ptr_eq(other, &hold));
        Ok(())
    }

    /// Implements `pg_replication_slot_advance`.
    pub fn advance_slot(&self, name: &str, PgLsn(lsn): PgLsn) -> SqlResult<PgLsn> {
        let (hold, view) = (self.acquire_slot(name)?, self.open_feed()?);
        let (slot, lsn) = (view.head.get_valid_slot(name)?, lsn.min(view.head.end_lsn));
        if lsn < slot.confirmed_lsn {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot advance replication slot to {}, minimum is {}",
                PgLsn(lsn),
                PgLsn(slot.confirmed_lsn)
            ));
        }
        let lsn = view.resolve_position(slot, lsn)?;
        drop(view);
        self.commit_confirmation(&hold, lsn).map(|()| PgLsn(lsn))
    }

    pub(super) fn commit_confirmation(&self, hold: &SlotHold, lsn: u64) -> SqlResult<()> {
        self.change_slots(CommitKind::Freeing, |pages, root, head| {
            confirm_slot(pages, root, head, &hold.name, lsn)
        })
    }
}

/// The commands of a replication connection. They may block, and the caller checks the privilege.
impl Session {
    pub fn check_replication_privilege(&self, catalog: &Catalog) -> SqlResult<()> {
        self.0.check_replication_privilege(catalog)
    }

    pub fn read_feed_end(&self) -> SqlResult<PgLsn> {
        self.run_feed_operation(|| self.0.read_feed_end())
    }

    /// Returns the LSN from which the slot has all changes, and the database at that LSN. The open
    /// transaction must not have written anything.
    pub fn create_slot(
        &self,
        name: &str,
        plugin: &str,
        is_temporary: bool,
    ) -> SqlResult<(PgLsn, Rc<ExportedSnapshot>)> {
        self.run_feed_operation(|| self.0.create_slot(name, plugin, is_temporary))
    }

    pub fn drop_slot(&self, name: &str, should_wait: bool) -> SqlResult<()> {
        self.run_feed_operation(|| self.0.drop_slot(name, should_wait))
    }

    pub(super) fn run_feed_operation<T>(
        &self,
        operation: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.run_preemptible(|| crate::run_in_host(operation))
    }
}
