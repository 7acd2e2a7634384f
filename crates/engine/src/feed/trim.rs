//! Deletes the transactions that no slot needs, in small commits in the background.

use std::rc::Rc;
use std::time::Duration;

use celldb_btree::{PageId, PageSink, PageSource, delete_entry, drop_tree};
use celldb_sql_catalog::physical::{Directory, SystemTree};
use celldb_sql_types::SqlResult;

use super::format::{Chunk, Entry, EntryBody, Head, convert_key, find_row};
use crate::CommitKind;
use crate::coroutine::run_coroutine;
use crate::database::DatabaseState;
use crate::interrupt::Interrupt;
use crate::storage::{DatabaseStorage, StorageCommitter};

/// Collects the confirmations of this time in one pass.
const TRIM_DELAY: Duration = Duration::from_millis(500);
/// One commit deletes rows with about this many changes.
const BATCH_CHANGE_COUNT: usize = 1024;
const BATCH_BYTES: usize = 256 << 10;

/// A row to delete, or without a key an empty tree.
type Deletion = (PageId, Option<u64>);

impl DatabaseState {
    /// Follows each commit. An earlier owner may have left rows to delete.
    #[inline]
    pub fn resume_feed_trim(self: &Rc<Self>, directory: &Directory) {
        if directory.find_system_root(SystemTree::ChangeFeed).is_some()
            && !self.feed.has_resumed_trim.replace(true)
        {
            self.start_feed_trim();
        }
    }

    pub(super) fn start_feed_trim(self: &Rc<Self>) {
        self.feed.needs_trim.set(true);
        if self.feed.is_trimming.replace(true) {
            return;
        }
        let database = self.clone();
        tokio::task::spawn_local(run_coroutine(move || {
            let interrupt = Rc::new(Interrupt::new(database.tenant.clone()));
            while database.feed.needs_trim.get() {
                if database.run_trim_pass(&interrupt).is_err() {
                    // The next commit starts another pass, also if no slot is left to confirm anything.
                    database.feed.has_resumed_trim.set(false);
                    break;
                }
            }
            database.feed.is_trimming.set(false);
        }));
    }

    fn run_trim_pass(self: &Rc<Self>, interrupt: &Rc<Interrupt>) -> SqlResult<()> {
        interrupt.wait(tokio::time::sleep(TRIM_DELAY))?;
        self.feed.needs_trim.set(false);
        loop {
            let storage = DatabaseStorage::new(self.clone(), interrupt.clone(), Rc::default());
            storage.admit_transaction()?;
            // Nothing else deletes these rows, and no slot can come to need them. Reading them first
            // keeps the fetches out of the commit.
            let (head, _) = storage.open_head()?;
            let Some(root) = head.directory.find_system_root(SystemTree::ChangeFeed) else {
                return Ok(());
            };
            let deletions = list_deletions(&head.pages, root)?;
            drop(head);
            if deletions.is_empty() {
                return Ok(());
            }
            StorageCommitter::new(&storage, None, &|| Ok(()))
                .with_kind(CommitKind::Cleanup)
                .commit_system_change(|writer| delete_rows(writer.get_pages_mut(), &deletions))?;
            interrupt.check()?;
        }
    }
}

fn list_deletions(pages: &dyn PageSource, root: PageId) -> SqlResult<Vec<Deletion>> {
    let head = Head::read(pages, root)?;
    let max_lsn = head.list_valid_slots().map(|slot| slot.confirmed_lsn).min().unwrap_or(u64::MAX);
    let (mut deletions, mut key, mut change_count, mut byte_count) = (Vec::new(), 0, 0, 0);
    let mut fills_batch = |chunk: &Chunk| {
        change_count += chunk.changes.len().max(4);
        byte_count += chunk.count_row_bytes();
        change_count >= BATCH_CHANGE_COUNT || byte_count >= BATCH_BYTES
    };
    while let Some((next_key, Entry { transaction, body })) = find_row(pages, root, key + 1)?
        && transaction.end_lsn <= max_lsn
    {
        key = next_key;
        let is_full = match body {
            EntryBody::Changes { chunk, .. } => fills_batch(&chunk),
            EntryBody::Spilled(spilled) => {
                let mut number = 0;
                while let Some((next_number, chunk)) = find_row(pages, spilled.root, number + 1)? {
                    number = next_number;
                    deletions.push((spilled.root, Some(number)));
                    if fills_batch(&chunk) {
                        return Ok(deletions);
                    }
                }
                deletions.push((spilled.root, None));
                false
            }
        };
        deletions.push((root, Some(key)));
        if is_full {
            break;
        }
    }
    Ok(deletions)
}

fn delete_rows(pages: &mut dyn PageSink, deletions: &[Deletion]) -> SqlResult<()> {
    deletions.iter().try_for_each(|&(root, key)| match key {
        Some(key) => delete_entry(pages, root, convert_key(key)).map(drop),
        None => drop_tree(pages, root),
    })
}

/// Drops the slots of a restored database, whose consumers follow the original. Its first commit starts
/// the deletion of their transactions.
pub(crate) fn remove_slots(pages: &mut dyn PageSink, directory: &Directory) -> SqlResult<()> {
    let Some(root) = directory.find_system_root(SystemTree::ChangeFeed) else { return Ok(()) };
    let mut head = Head::read(pages, root)?;
    head.slots.clear();
    head.write(pages, root)
}
