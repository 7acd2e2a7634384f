//! Orders the archived databases that have had one name.
//!
//! Their lifetimes are disjoint, but an archiver notices a creation or a deletion any time later. So
//! the order rests on identifiers, on the records of moves, and on times at which a database existed.

use std::iter;
use std::rc::Rc;

use celldb_protocol::DatabaseId;
use jiff::Timestamp;

use super::catalog::ArchivedGroup;
use super::{RestoreRequest, RestoreTarget};
use crate::format::state::{DatabaseState, Watermark};

/// One database of one history.
#[derive(Clone)]
pub(super) struct ArchivedDatabase<'a> {
    pub group: ArchivedGroup<'a>,
    pub id: DatabaseId,
}

pub(super) fn list_namesakes<'a>(
    groups: &[ArchivedGroup<'a>],
    name: &str,
) -> impl Iterator<Item = ArchivedDatabase<'a>> {
    groups.iter().flat_map(move |group| {
        let matches = group.state.databases.iter().filter(move |(_, state)| state.name == name);
        matches.map(|(&id, _)| ArchivedDatabase { group: group.clone(), id })
    })
}

/// Returns the last of the `namesakes` that were whole by `max_time`.
pub(super) fn select_newest<'a, 'b>(
    namesakes: &'b [ArchivedDatabase<'a>],
    max_time: Timestamp,
) -> Option<&'b ArchivedDatabase<'a>> {
    let list_candidates = || namesakes.iter().filter(|database| database.was_whole_by(max_time));
    let unreplaced = list_candidates().filter(|database| {
        // The last time that is known of a database can precede that of its predecessor.
        !list_candidates().any(|other| {
            database.is_replaced_by(other, namesakes)
                || (database.precedes(other, namesakes) && !other.precedes(database, namesakes))
        })
    });
    unreplaced.max_by_key(|database| database.get_min_end_time())
}

impl ArchivedDatabase<'_> {
    pub fn get_state(&self) -> &DatabaseState {
        &self.group.state.databases[&self.id]
    }

    pub fn get_watermark(&self) -> Watermark {
        self.group.state.get_database_watermark(self.get_state())
    }

    pub fn find_destination(&self) -> Option<(&str, DatabaseId)> {
        self.group.state.destinations.get(&self.id).map(|(cell, id)| (cell.as_str(), *id))
    }

    /// Returns false for the unfinished copy of a move.
    pub fn is_whole(&self) -> bool {
        self.get_state().get_first_whole_lsn().is_some()
    }

    pub fn was_whole_by(&self, time: Timestamp) -> bool {
        self.is_whole() && self.get_state().creation_time <= time
    }

    pub fn is_adopted_by(&self, cell: &str) -> bool {
        self.group.is_adopted && self.group.cell.name == cell
    }

    pub fn is_live(&self, request: &RestoreRequest) -> bool {
        request.live_database.as_ref().is_some_and(|live| {
            !self.group.is_adopted && live.cell == self.group.cell.name && live.id == self.id
        })
    }

    /// Returns whether the database is known to have existed at the target of `request`. Names are
    /// unique in a region, so no other archive can have a better answer.
    pub fn had_name(&self, request: &RestoreRequest) -> bool {
        match request.target {
            RestoreTarget::Time(time) => {
                self.was_whole_by(time) && time <= self.get_state().last_seen_time
            }
            _ => self.is_whole() && self.is_live(request),
        }
    }

    /// Returns a time at which the database had not ended yet.
    pub fn get_min_end_time(&self) -> Timestamp {
        self.get_state().last_seen_time.max(self.get_state().absence_time)
    }

    pub fn is_same(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.group.state, &other.group.state) && self.id == other.id
    }

    /// Returns whether the database is proven to have ended before `other` began.
    pub fn precedes(&self, other: &Self, namesakes: &[Self]) -> bool {
        self.is_replaced_by(other, namesakes)
            || (!other.is_replaced_by(self, namesakes)
                && self.get_state().creation_time <= other.get_min_end_time())
    }

    /// Returns whether `other` is the copy to which the database has moved.
    pub fn has_moved_to(&self, other: &Self) -> bool {
        // A rebuilt cell uses its identifiers again.
        let is_earlier_incarnation =
            other.group.is_adopted && other.group.state.time < self.get_state().absence_time;
        self.find_destination() == Some((&other.group.cell.name, other.id))
            && !is_earlier_incarnation
    }

    /// Returns whether one or more moves through `namesakes` lead from the database to `other`.
    pub fn is_origin_of(&self, other: &Self, namesakes: &[Self]) -> bool {
        let chain = iter::successors(Some(self), |database| {
            namesakes.iter().find(|copy| database.has_moved_to(copy))
        });
        chain.take(namesakes.len()).any(|database| database.has_moved_to(other))
    }

    fn is_replaced_by(&self, other: &Self, namesakes: &[Self]) -> bool {
        (self.group.history.id == other.group.history.id && self.id < other.id)
            || self.is_origin_of(other, namesakes)
    }
}
