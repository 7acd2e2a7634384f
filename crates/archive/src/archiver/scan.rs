//! Splits a group's records into batches by database, without I/O.
//!
//! Small batches go into the round's segment. A large one is only noted as pending, and its records
//! are read again for an upload of its own, so a round's upload stays small whatever a tenant writes.

use std::collections::{BTreeMap, BTreeSet};

use celldb_protocol::commit::{Commit, CommitError};
use celldb_protocol::moves::MovedTo;
use celldb_protocol::{DatabaseId, Lsn, PAGE_SIZE, Record, RecordKind};
use jiff::Timestamp;

use crate::format::batch::{Batch, BatchHeader, BatchKind, Segment, Span};
use crate::format::dating::RoundTimes;
use crate::format::state::{GroupState, LogCursor, PendingBatch};

const MAX_SMALL_BATCH_BYTES: usize = 512 << 10;
/// A batch ends with the first record that takes it past this size.
const BATCH_BYTES: usize = 4 << 20;
/// A round stores a head whenever it has collected or read this much.
const SEGMENT_BYTES: usize = 4 << 20;
const MAX_READ_BYTES: usize = 32 << 20;
/// Even the smallest batch may cost a restore one request.
const MIN_BATCH_COST_BYTES: usize = PAGE_SIZE;

/// The batches since the last head. The state must not be stored before their segment.
#[derive(Default)]
pub(super) struct LogScan {
    open_batches: BTreeMap<DatabaseId, OpenBatch>,
    /// The databases that have had a large batch since the last head.
    large_writers: BTreeSet<DatabaseId>,
    /// Whether a record without a valid time has followed the last one that has one.
    has_undated_record: bool,
    read_bytes: usize,
    output: ScanOutput,
}

#[derive(Default)]
pub(super) struct ScanOutput {
    pub segment: Segment,
    pub segment_bytes: usize,
    pub gaps: Vec<Span>,
}

struct OpenBatch {
    header: BatchHeader,
    /// The position before the first record.
    cursor: LogCursor,
    byte_count: usize,
    /// `None` for a large batch.
    records: Option<Vec<Record>>,
}

impl LogScan {
    /// Adds the next record of the log. A time marker only advances the time of `state`.
    pub fn add_record(
        &mut self,
        state: &mut GroupState,
        record: Record,
        round: RoundTimes,
    ) -> Result<(), CommitError> {
        let (cursor, size) = (state.cursor, record.payload.len());
        self.read_bytes += size;
        match record.kind {
            RecordKind::Marker => state.marker_lsn = record.lsn,
            _ => state.last_record = Some((record.lsn, record.checksum)),
        }
        let (kind, end_time) = state.date_record(&record, round);
        if kind == BatchKind::Untimed {
            self.has_undated_record = true;
        } else if record.kind != RecordKind::Marker && std::mem::take(&mut self.has_undated_record)
        {
            self.limit_end_times(end_time);
        }
        let Some(commit) = state.cursor.pass_record(&record)? else { return Ok(()) };
        // The first base of a database that is not archived yet will have its earlier commits.
        let Some(database) = state.databases.get_mut(&commit.database) else { return Ok(()) };
        let span = Span { previous_lsn: database.last_lsn, last_lsn: record.lsn };
        (database.last_lsn, database.page_count) = (record.lsn, commit.page_count);
        if cursor.get_commit_boundary() == cursor.last_lsn
            && record.kind == RecordKind::Final
            && let Some(Ok(MovedTo { target, .. })) =
                MovedTo::from_commit(&Commit::decode(&record.payload)?)
        {
            state.destinations.insert(commit.database, (target.cell, target.database));
        }

        if self.open_batches.get(&commit.database).is_some_and(|OpenBatch { header, .. }| {
            header.kind != kind
                || end_time < header.end_time
                || (kind == BatchKind::Untimed && end_time > header.end_time)
        }) {
            self.close_batch(state, commit.database);
        }
        let (first_lsn, start_time) = (record.lsn, state.time);
        let batch = self.open_batches.entry(commit.database).or_insert_with(|| OpenBatch {
            header: BatchHeader { span, first_lsn, start_time, end_time, kind },
            cursor,
            byte_count: 0,
            records: (!self.large_writers.contains(&commit.database)).then(Vec::new),
        });
        (batch.header.span.last_lsn, batch.header.end_time) = (record.lsn, end_time);
        batch.byte_count += size;
        if let Some(records) = &mut batch.records {
            records.push(record);
            self.output.segment_bytes += size;
        }
        if batch.byte_count > MAX_SMALL_BATCH_BYTES && batch.records.take().is_some() {
            self.output.segment_bytes -= batch.byte_count;
            self.large_writers.insert(commit.database);
        }
        if batch.byte_count >= BATCH_BYTES {
            self.close_batch(state, commit.database);
        }
        Ok(())
    }

    /// Records that the records up to `last_lsn`, which is between two commits, are lost.
    pub fn add_gap(&mut self, state: &mut GroupState, last_lsn: Lsn, end_time: Timestamp) {
        self.close_batches(state);
        let (first_lsn, start_time) = (state.cursor.last_lsn.next(), state.time);
        for (&id, database) in &mut state.databases {
            if database.deletion_time.is_none_or(|time| time > start_time) {
                let span = Span { previous_lsn: database.last_lsn, last_lsn };
                let header =
                    BatchHeader { span, first_lsn, start_time, end_time, kind: BatchKind::Gap };
                self.output.segment.push((id, Batch { header, records: Vec::new() }));
                database.last_lsn = last_lsn;
                database.invalidate_bases();
            }
        }
        (state.cursor, state.last_record) = (LogCursor::new(last_lsn), None);
        self.output.gaps.push(Span { previous_lsn: first_lsn.previous(), last_lsn });
    }

    pub fn is_full(&self) -> bool {
        self.output.segment_bytes >= SEGMENT_BYTES || self.read_bytes >= MAX_READ_BYTES
    }

    pub fn finish(mut self, state: &mut GroupState) -> ScanOutput {
        self.close_batches(state);
        self.output
    }

    /// Records that the open batches were written before `time`, which a later record has.
    fn limit_end_times(&mut self, time: Timestamp) {
        for OpenBatch { header, .. } in self.open_batches.values_mut() {
            if header.kind == BatchKind::Untimed {
                header.end_time = header.end_time.min(time);
            }
        }
    }

    fn close_batches(&mut self, state: &mut GroupState) {
        while let Some(&id) = self.open_batches.keys().next() {
            self.close_batch(state, id);
        }
    }

    fn close_batch(&mut self, state: &mut GroupState, id: DatabaseId) {
        let Some((batch, database)) =
            self.open_batches.remove(&id).zip(state.databases.get_mut(&id))
        else {
            return;
        };
        let OpenBatch { header, cursor, byte_count, records } = batch;
        let cost = byte_count.max(MIN_BATCH_COST_BYTES) as u64;
        database.changed_bytes = database.changed_bytes.saturating_add(cost);
        match records {
            Some(records) => self.output.segment.push((id, Batch { header, records })),
            None => database.pending_batches.push(PendingBatch { header, cursor }),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use celldb_protocol::GroupId;
    use celldb_protocol::clock::{ClockReport, ClockTrust, RecordTime};
    use celldb_protocol::commit::CommitEncoder;

    use super::*;
    use crate::format::state::{DatabaseState, Watermark};

    const SMALL: DatabaseId = DatabaseId(1);
    const LARGE: DatabaseId = DatabaseId(2);

    #[test]
    fn keeps_large_commit_out_of_segment_and_spans_contiguous() {
        let databases = [SMALL, LARGE].map(|id| (id, DatabaseState::default())).into();
        let mut state = GroupState { databases, ..GroupState::default() };
        let build_time = |second| Timestamp::from_second(second).unwrap();
        let (mut scan, now) = (LogScan::default(), build_time(9));
        let round = RoundTimes { start_time: now, end_time: now, tolerance: Duration::ZERO };
        let records = [
            (SMALL, RecordKind::Final, 100),
            (DatabaseId(3), RecordKind::Final, 100),
            (LARGE, RecordKind::Partial, BATCH_BYTES),
            (LARGE, RecordKind::Final, 100),
            (SMALL, RecordKind::Partial, 100),
            (SMALL, RecordKind::Marker, 0),
            (SMALL, RecordKind::Partial, 100),
        ];
        for (lsn, (database, kind, size)) in (1..).map(Lsn).zip(records) {
            let mut payload = CommitEncoder::new(database, 1).finish().to_vec();
            payload.resize(size, 0);
            let clock =
                ClockReport { unix_time: Duration::from_secs(lsn.0), trust: ClockTrust::Confirmed };
            let time = Some(RecordTime::new(0, clock));
            let record = Record::with_time(GroupId(1), lsn, kind, time, payload.into());
            scan.add_record(&mut state, record, round).unwrap();
        }
        let output = scan.finish(&mut state);

        let [(SMALL, batch)] = &output.segment[..] else { panic!("{:?}", output.segment) };
        assert_eq!(Vec::from_iter(batch.records.iter().map(|record| record.lsn.0)), [1, 5, 6, 7]);
        assert_eq!(output.segment_bytes, 300);
        let spans = state.databases[&LARGE].pending_batches.iter().map(|batch| batch.header.span);
        let spans = spans.map(|span| (span.previous_lsn.0, span.last_lsn.0));
        assert_eq!(Vec::from_iter(spans), [(0, 3), (3, 4)]);

        let get_watermark = |id| state.get_database_watermark(&state.databases[&id]);
        assert_eq!(get_watermark(SMALL), Watermark { lsn: Lsn(6), time: build_time(7) });
        assert_eq!(get_watermark(LARGE), Watermark { lsn: Lsn(2), time: build_time(3) });
        assert_eq!(state.get_archived_lsn(), Lsn(2));
    }

    #[test]
    fn dates_untimed_commit_no_later_than_next_timed_record() {
        let databases = [(SMALL, DatabaseState::default())].into();
        let mut state = GroupState { databases, ..GroupState::default() };
        let (mut scan, now) = (LogScan::default(), Timestamp::from_second(9).unwrap());
        let round = RoundTimes { start_time: now, end_time: now, tolerance: Duration::ZERO };
        let clock = ClockReport { unix_time: Duration::from_secs(4), trust: ClockTrust::Confirmed };
        let (payload, time) = (CommitEncoder::new(SMALL, 1).finish(), RecordTime::new(0, clock));
        for record in [
            Record::new(GroupId(1), Lsn(1), RecordKind::Final, payload),
            Record::with_time(GroupId(1), Lsn(2), RecordKind::TimeMarker, Some(time), "".into()),
        ] {
            scan.add_record(&mut state, record, round).unwrap();
        }
        assert_eq!(scan.finish(&mut state).segment[0].1.header.end_time.as_second(), 4);
    }
}
