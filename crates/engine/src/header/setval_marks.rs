//! The requests that have called `setval`, which is logged before its transaction commits.
//!
//! A mark is in the same record as the new position of the sequence, so a retry finds it if and only
//! if the call has taken effect.

use celldb_protocol::Lsn;
use celldb_protocol::session::{RequestPoint, SessionKey};
use serde::{Deserialize, Serialize};

const MAX_MARK_COUNT: usize = 32;
/// The longest encodings of a mark, and of the other fields.
const MARK_BYTES: usize = 49;
const FIXED_BYTES: usize = 11;

/// The last call of a session. Each LSN here includes [`RequestPoint::lsn_offset`].
#[derive(Clone, Serialize, Deserialize)]
struct Mark {
    session: SessionKey,
    sequence: u64,
    position: u64,
    lsn: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SetvalMarks {
    /// The oldest comes first.
    marks: Vec<Mark>,
    /// The LSN of the last mark that has been evicted.
    evicted_lsn: u64,
}

impl SetvalMarks {
    pub fn add_mark(&mut self, point: RequestPoint, next_lsn: Lsn) {
        let RequestPoint { session, sequence, position, lsn_offset } = point;
        self.marks.retain(|mark| mark.session != session);
        self.marks.push(Mark { session, sequence, position, lsn: next_lsn.0 + lsn_offset });
        self.evict_marks(MAX_MARK_COUNT);
    }

    /// Returns a copy whose encoding has at most `max_bytes`.
    pub fn fit_into(&self, max_bytes: usize) -> Self {
        let mut copy = self.clone();
        copy.evict_marks((max_bytes - FIXED_BYTES) / MARK_BYTES);
        copy
    }

    fn evict_marks(&mut self, max_count: usize) {
        let excess_count = self.marks.len().saturating_sub(max_count);
        if let Some(last) = self.marks.drain(..excess_count).next_back() {
            self.evicted_lsn = last.lsn;
        }
    }

    /// Returns the last position at which the request of `point` may have called `setval`.
    pub fn find_position(
        &self,
        point: RequestPoint,
        sent_after: Lsn,
        next_lsn: Lsn,
    ) -> Option<u64> {
        if let Some(mark) = self.marks.iter().find(|mark| mark.session == point.session) {
            return (mark.sequence == point.sequence).then_some(mark.position);
        }
        // An LSN beyond the end of the log belongs to the database that this one was restored from.
        let later_lsns = sent_after.0 + 1..=next_lsn.0 + point.lsn_offset;
        later_lsns.contains(&self.evicted_lsn).then_some(u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_evicted_mark_counts_for_every_request_that_was_sent_before_it() {
        let create_point =
            |session| RequestPoint { session, sequence: 7, position: 3, lsn_offset: 0 };
        let mut marks = SetvalMarks::default();
        (1..=34).for_each(|session| marks.add_mark(create_point(session), Lsn(session as u64)));
        let find = |marks: &SetvalMarks, session, sent_after| {
            marks.find_position(create_point(session), Lsn(sent_after), Lsn(40))
        };
        assert_eq!((find(&marks, 2, 1), find(&marks, 2, 2)), (Some(u64::MAX), None));
        assert_eq!(find(&marks, 3, 1), Some(3));
        assert_eq!(find(&marks.fit_into(FIXED_BYTES), 34, 33), Some(u64::MAX));
    }

    #[test]
    fn the_longest_encoding_fits() {
        let (session, maximum) = (u128::MAX, u64::MAX);
        let mark = Mark { session, sequence: maximum, position: maximum, lsn: maximum };
        let marks = SetvalMarks { marks: vec![mark], evicted_lsn: maximum };
        assert_eq!(
            postcard::to_extend(&marks, Vec::new()).unwrap().len(),
            FIXED_BYTES + MARK_BYTES
        );
    }
}
