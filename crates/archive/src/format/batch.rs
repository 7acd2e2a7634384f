//! A batch: the records of one database from one round.

use celldb_protocol::{DatabaseId, Lsn, Record};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::dating::find_record_time;
use super::{History, parse_numbers};
use crate::store::StoreResult;

/// The LSNs after `previous_lsn`, up to and including `last_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub previous_lsn: Lsn,
    pub last_lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchHeader {
    /// The database has no record in this span besides those of the batch. Each span starts where
    /// the previous one ends, so a missing batch is always noticed.
    pub span: Span,
    /// The first record of the batch.
    pub first_lsn: Lsn,
    /// None of the commits was acknowledged before this time.
    pub start_time: Timestamp,
    /// All the records were written before this time.
    pub end_time: Timestamp,
    pub kind: BatchKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BatchKind {
    /// Only the header dates the records. Their own times are doubtful, or precede format 4.
    Untimed,
    /// The log nodes dropped the records before the archiver read them.
    Gap,
    /// Each commit is dated by its records.
    Timed,
}

/// A commit may continue in the next batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub header: BatchHeader,
    pub records: Vec<Record>,
}

/// The batches that share one object, so that a round costs one request and not one per database.
pub(crate) type Segment = Vec<(DatabaseId, Batch)>;

impl BatchHeader {
    pub fn is_gap(&self) -> bool {
        self.kind == BatchKind::Gap
    }
}

impl Batch {
    /// Splits the batch so that each header dates its records as precisely as the archive can.
    pub fn split_by_time(self) -> Vec<Self> {
        if self.header.kind != BatchKind::Timed {
            return vec![self];
        }
        let BatchHeader { span: Span { mut previous_lsn, .. }, start_time: mut time, kind, .. } =
            self.header;
        let build_batch = |record: Record| {
            let (first_lsn, span) = (record.lsn, Span { previous_lsn, last_lsn: record.lsn });
            (previous_lsn, time) =
                (record.lsn, time.max(find_record_time(&record).unwrap_or(time)));
            let header = BatchHeader { span, first_lsn, start_time: time, end_time: time, kind };
            Self { header, records: vec![record] }
        };
        self.records.into_iter().map(build_batch).collect()
    }
}

impl Span {
    /// Keys sort by `last_lsn`, so a listing can start at an LSN.
    pub fn format_key(&self) -> String {
        format!("{:020}-{:020}", self.last_lsn.0, self.previous_lsn.0)
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        let [last_lsn, previous_lsn] = parse_numbers(key)?.map(Lsn);
        Some(Self { previous_lsn, last_lsn })
    }
}

impl History {
    /// Stores `batches`, which are in LSN order, as one object per run of consecutive ones.
    pub async fn write_changes(&self, database: DatabaseId, batches: &[Batch]) -> StoreResult {
        let is_consecutive = |batch: &Batch, next: &Batch| {
            batch.header.span.last_lsn == next.header.span.previous_lsn
        };
        for run in batches.chunk_by(is_consecutive) {
            let last_lsn = run[run.len() - 1].header.span.last_lsn;
            let span = Span { last_lsn, ..run[0].header.span };
            self.open_changes(database).write_object(&span.format_key(), run).await?;
        }
        Ok(())
    }
}
