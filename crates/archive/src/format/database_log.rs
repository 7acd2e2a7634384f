//! Finds the objects that hold the log of one database. A restore and the scheduled check both
//! read it this way, so the check fails if the restore would.

use std::collections::BTreeMap;

use celldb_protocol::{DatabaseId, GroupId, Lsn};
use futures_util::{StreamExt, stream};

use super::History;
use super::batch::{Batch, Segment, Span};
use super::legacy::LegacySegment;
use super::state::{GroupState, SegmentEntry, SegmentName};
use crate::store::{StoreError, StoreResult};

const CONCURRENT_READ_COUNT: usize = 8;

/// The content of some of a group's segments.
#[derive(Default)]
pub(crate) struct SegmentBatches {
    /// In LSN order.
    pub batches: BTreeMap<DatabaseId, Vec<Batch>>,
    /// The segments whose batches are absent, and why.
    pub damage: Vec<(SegmentName, StoreError)>,
}

/// Consecutive parts of one database's log. They may overlap after a change of writer.
pub(crate) struct DatabaseLog<'a> {
    history: &'a History,
    group: GroupId,
    database: DatabaseId,
    pub parts: Vec<LogPart>,
    /// Where `parts` end, if an object is missing before the end of the log.
    pub hole_lsn: Option<Lsn>,
}

pub(crate) enum LogPart {
    Changes(Span),
    /// A batch of a segment, which has been read already.
    Batch(Batch),
    Legacy(LegacySegment),
}

impl History {
    pub async fn read_segments(
        &self,
        group: GroupId,
        entries: impl IntoIterator<Item = &SegmentEntry>,
    ) -> StoreResult<SegmentBatches> {
        let (store, mut content) = (self.open_segments(group), SegmentBatches::default());
        let reads = stream::iter(entries).map(async |entry| {
            (entry.name, store.read_object::<Segment>(&entry.name.format_key()).await)
        });
        let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
        while let Some((name, result)) = reads.next().await {
            match result {
                Err(error) if error.concerns_one_object() => content.damage.push((name, error)),
                segment => segment?.into_iter().for_each(|(database, batch)| {
                    content.batches.entry(database).or_default().push(batch);
                }),
            }
        }
        Ok(content)
    }

    /// Returns the LSN after which the oldest part of the log of `database` starts.
    pub async fn find_log_start(
        &self,
        segments: &SegmentBatches,
        database: DatabaseId,
    ) -> StoreResult<Option<Lsn>> {
        let objects = self.open_changes(database).list_objects().await?;
        let spans = objects.iter().filter_map(|object| Span::parse_key(&object.key));
        let batches = segments.batches.get(&database).into_iter().flatten();
        let spans = spans.chain(batches.map(|batch| batch.header.span));
        Ok(spans.map(|span| span.previous_lsn).min())
    }

    /// Returns the log of `database` from after `start_lsn` to its end in `state`. `segments`
    /// holds the segments of `state`.
    pub async fn open_log(
        &self,
        (group, state): (GroupId, &GroupState),
        segments: &SegmentBatches,
        database: DatabaseId,
        start_lsn: Lsn,
    ) -> StoreResult<DatabaseLog<'_>> {
        let batches = segments.batches.get(&database).into_iter().flatten().cloned();
        let mut parts: Vec<_> = batches.map(LogPart::Batch).collect();
        let offset = Span { previous_lsn: start_lsn, last_lsn: start_lsn }.format_key();
        let objects = self.open_changes(database).list_objects_after(&offset).await?;
        let spans = objects.iter().filter_map(|object| Span::parse_key(&object.key));
        parts.extend(spans.map(LogPart::Changes));
        if start_lsn < state.legacy_lsn {
            let segments = self.list_legacy_segments(group).await?.into_iter();
            let segments = segments.filter(|segment| segment.header.first_lsn <= state.legacy_lsn);
            parts.extend(segments.map(LogPart::Legacy));
        }
        let end_lsn = state.databases[&database].get_stored_lsn();
        let (parts, hole_lsn) = select_parts(parts, start_lsn, end_lsn);
        Ok(DatabaseLog { history: self, group, database, parts, hole_lsn })
    }
}

impl DatabaseLog<'_> {
    pub async fn read_part(&self, part: &LogPart) -> StoreResult<Vec<Batch>> {
        let Self { history, group, database, .. } = *self;
        match part {
            LogPart::Changes(span) => {
                history.open_changes(database).read_object(&span.format_key()).await
            }
            LogPart::Batch(batch) => Ok(vec![batch.clone()]),
            LogPart::Legacy(segment) => {
                Ok(vec![history.read_legacy_batch(group, segment, database).await?])
            }
        }
    }
}

impl LogPart {
    pub fn get_span(&self) -> Span {
        match self {
            Self::Changes(span) => *span,
            Self::Batch(batch) => batch.header.span,
            Self::Legacy(segment) => segment.header.span,
        }
    }
}

/// Returns the parts that lead from `start_lsn` to `end_lsn`, and where they end if they fall short.
fn select_parts(
    mut parts: Vec<LogPart>,
    start_lsn: Lsn,
    end_lsn: Lsn,
) -> (Vec<LogPart>, Option<Lsn>) {
    // In format 1, a second writer could store a gap beside the records that it lacked.
    let is_legacy_gap =
        |part: &_| matches!(part, LogPart::Legacy(segment) if segment.header.is_gap());
    let spans =
        Vec::from_iter(parts.iter().filter(|part| !is_legacy_gap(part)).map(LogPart::get_span));
    let is_covered =
        |lsn| spans.iter().any(|span| (span.previous_lsn..span.last_lsn).contains(&lsn));
    parts.retain(|part| !is_legacy_gap(part) || !is_covered(part.get_span().previous_lsn));
    // A writer that has found no head stores one gap over all earlier parts, which may return.
    parts.sort_by_key(|part| part.get_span().last_lsn);
    let mut position = start_lsn;
    parts.retain(|part| {
        let Span { previous_lsn, last_lsn } = part.get_span();
        let is_next = position < end_lsn
            && (previous_lsn..last_lsn).contains(&position)
            && (previous_lsn == position || !is_legacy_gap(part));
        if is_next {
            position = last_lsn;
        }
        is_next
    });
    (parts, (position < end_lsn).then_some(position))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last LSNs of the selected parts, and the hole.
    fn select_spans(start_lsn: u64, end_lsn: u64) -> (Vec<u64>, Option<Lsn>) {
        let spans = [(30, 40), (0, 4), (4, 6), (4, 9), (6, 9)].map(|(previous, last)| {
            LogPart::Changes(Span { previous_lsn: Lsn(previous), last_lsn: Lsn(last) })
        });
        let (parts, hole_lsn) = select_parts(spans.into(), Lsn(start_lsn), Lsn(end_lsn));
        (parts.iter().map(|part| part.get_span().last_lsn.0).collect(), hole_lsn)
    }

    #[test]
    fn prefers_returned_parts_to_the_one_that_spans_them() {
        let spans = [(0, 30), (0, 4), (4, 6), (6, 9), (30, 40)].map(|(previous, last)| {
            LogPart::Changes(Span { previous_lsn: Lsn(previous), last_lsn: Lsn(last) })
        });
        let (parts, hole_lsn) = select_parts(spans.into(), Lsn(5), Lsn(40));
        let last_lsns = Vec::from_iter(parts.iter().map(|part| part.get_span().last_lsn.0));
        assert_eq!((last_lsns, hole_lsn), (vec![6, 9, 30, 40], None));
    }

    #[test]
    fn accepts_overlap_but_never_crosses_hole() {
        assert_eq!(select_spans(2, 9), (vec![4, 6, 9], None));
        assert_eq!(select_spans(35, 40), (vec![40], None));
        assert_eq!(select_spans(45, 40), (vec![], None));
        assert_eq!(select_spans(2, 40), (vec![4, 6, 9], Some(Lsn(9))));
        assert_eq!(select_spans(35, 50), (vec![40], Some(Lsn(40))));
    }
}
