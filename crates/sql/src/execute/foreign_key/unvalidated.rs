//! Deferred checks of foreign keys that are `NOT VALID`.
//!
//! A deferred check looks for any row that refers to a missing key. Under a `NOT VALID` constraint
//! such a row may be an old one, so the check applies only while the row that queued it still has the
//! key. Rowids change in a rebase, so rows are followed by their content.

use std::hash::Hash;

use celldb_sql_types::Value;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::Xxh3Default;

use super::{KeyEvent, Side};
use crate::catalog::Oid;
use crate::execute::transaction_state::DeferrableEvent;

/// Identifies a row or a key, together with a constraint.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Fingerprint(u128);

impl Fingerprint {
    fn new(constraint_id: Oid, values: &[Value]) -> Self {
        let mut hasher = Xxh3Default::new();
        (constraint_id, values).hash(&mut hasher);
        Self(hasher.digest128())
    }
}

/// A write to the referencing table of a constraint that is `NOT VALID` and deferred.
pub(in crate::execute) struct ReferencingWrite {
    pub(super) constraint_id: Oid,
    old_row: Option<Fingerprint>,
    new_row: Option<Fingerprint>,
    /// `None` if the write deletes the row or leaves its key unchanged.
    new_key: Option<Vec<Value>>,
}

impl ReferencingWrite {
    pub(super) fn new(
        constraint_id: Oid,
        rows: [Option<&[Value]>; 2],
        new_key: Option<Vec<Value>>,
    ) -> Self {
        let [old_row, new_row] =
            rows.map(|row| row.map(|row| Fingerprint::new(constraint_id, row)));
        Self { constraint_id, old_row, new_row, new_key }
    }
}

impl DeferrableEvent for ReferencingWrite {
    fn get_rows(&self) -> impl Iterator<Item = &Vec<Value>> {
        self.new_key.iter()
    }
}

/// The keys whose checks were queued only by rows that no longer have them.
pub(super) struct ObsoleteChecks(FxHashSet<Fingerprint>);

impl ObsoleteChecks {
    /// `writes` are in the order of their execution.
    pub fn from_writes<'a>(writes: impl Iterator<Item = &'a ReferencingWrite>) -> Self {
        let mut keys = FxHashSet::default();
        let mut unchecked_rows = FxHashMap::<Fingerprint, Vec<Fingerprint>>::default();
        for write in writes {
            let old_key = write.old_row.and_then(|row| unchecked_rows.get_mut(&row)?.pop());
            let new_key =
                write.new_key.as_ref().map(|key| Fingerprint::new(write.constraint_id, key));
            keys.extend(new_key);
            if let Some((row, key)) = write.new_row.zip(new_key.or(old_key)) {
                unchecked_rows.entry(row).or_default().push(key);
            }
        }
        for key in unchecked_rows.values().flatten() {
            keys.remove(key);
        }
        Self(keys)
    }

    pub fn contains(&self, event: &KeyEvent) -> bool {
        !self.0.is_empty()
            && event.side == Side::Referencing
            && self.0.contains(&Fingerprint::new(event.constraint_id, &event.key))
    }
}
