//! A map from disjoint LSN ranges to values.

use std::collections::BTreeMap;

use celldb_protocol::{Lsn, Record};
use serde::{Deserialize, Serialize};

/// The LSNs from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LsnRange {
    pub first: Lsn,
    pub last: Lsn,
}

impl LsnRange {
    pub const ALL: LsnRange = LsnRange { first: Lsn::ZERO, last: Lsn(u64::MAX) };

    pub fn from_records(records: &[Record]) -> Option<LsnRange> {
        Some(LsnRange { first: records.first()?.lsn, last: records.last()?.lsn })
    }

    pub fn contains(self, lsn: Lsn) -> bool {
        self.first <= lsn && lsn <= self.last
    }

    pub fn is_empty(self) -> bool {
        self.first > self.last
    }

    pub fn intersect(self, other: LsnRange) -> LsnRange {
        LsnRange { first: self.first.max(other.first), last: self.last.min(other.last) }
    }
}

/// Entries are keyed by their last LSN, so that a search from an LSN finds its entry first.
pub struct RangeMap<V>(BTreeMap<Lsn, (Lsn, V)>);

impl<V> Default for RangeMap<V> {
    fn default() -> Self {
        RangeMap(BTreeMap::new())
    }
}

impl<V: Copy + PartialEq> RangeMap<V> {
    /// Returns the entries that overlap `range`, in order and clipped to it.
    pub fn iter(&self, range: LsnRange) -> impl Iterator<Item = (LsnRange, V)> {
        self.0
            .range(range.first..)
            .map(move |(&last, &(first, value))| (LsnRange { first, last }.intersect(range), value))
            .take_while(|(range, _)| !range.is_empty())
    }

    pub fn get(&self, lsn: Lsn) -> Option<V> {
        self.iter(LsnRange { first: lsn, last: lsn }).next().map(|(_, value)| value)
    }

    /// Removes `range`. Calls `on_change` with the value of each entry that overlapped it, and the
    /// number of entries (0 to 2) that remain of that one.
    pub fn remove(&mut self, range: LsnRange, mut on_change: impl FnMut(V, usize)) {
        while let Some((&last, &(first, value))) = self.0.range(range.first..).next()
            && first <= range.last
        {
            self.0.remove(&last);
            let (has_head, has_tail) = (first < range.first, range.last < last);
            if has_head {
                self.0.insert(range.first.previous(), (first, value));
            }
            if has_tail {
                self.0.insert(last, (range.last.next(), value));
            }
            on_change(value, usize::from(has_head) + usize::from(has_tail));
        }
    }

    /// Inserts a `range` that overlaps no entry.
    pub fn insert(&mut self, range: LsnRange, value: V) {
        self.0.insert(range.last, (range.first, value));
    }

    /// Sets `range` to `value`, and joins it with adjacent entries that have the same value.
    pub fn assign(&mut self, mut range: LsnRange, value: V) {
        self.remove(range, |_, _| {});
        if self.get(range.first.previous()) == Some(value)
            && let Some((first, _)) = self.0.remove(&range.first.previous())
        {
            range.first = first;
        }
        if let Some((&last, next_entry)) = self.0.range(range.last..).next()
            && *next_entry == (range.last.next(), value)
        {
            range.last = last;
        }
        self.insert(range, value);
    }

    /// Returns the parts of `range` that no entry covers.
    pub fn find_gaps(&self, range: LsnRange) -> Vec<LsnRange> {
        let mut gaps = Vec::new();
        let mut first = range.first;
        for (covered, _) in self.iter(range) {
            if first < covered.first {
                gaps.push(LsnRange { first, last: covered.first.previous() });
            }
            first = covered.last.next();
        }
        gaps.extend(Some(LsnRange { first, last: range.last }).filter(|gap| !gap.is_empty()));
        gaps
    }
}
