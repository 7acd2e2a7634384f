//! Assembles a database's batches into commits, and applies them to a base.

use std::io;
use std::time::Duration;

use anyhow::ensure;
use celldb_protocol::commit::Commit;
use celldb_protocol::moves::MovedTo;
use celldb_protocol::{DatabaseId, Lsn, Record, RecordKind};
use jiff::Timestamp;

use super::{DatabaseImage, RestorePoint};
use crate::format::base::Base;
use crate::format::batch::{Batch, BatchHeader, BatchKind};

pub(super) struct Replay {
    pub image: DatabaseImage,
    /// The base has pages of the commit that starts here, so that commit is applied in any case.
    base_lsn: Lsn,
    /// Where the replay ends.
    limit: RestorePoint,
    /// A batch that may hold a commit from after this time lowers `limit`.
    max_time: Timestamp,
    /// How much earlier than `max_time` the restored state may be.
    tolerance: Duration,
    /// Every record of the database up to this LSN has been read.
    position: Lsn,
    /// The first LSN and the payload so far of a commit that has several records.
    open_commit: Option<(Lsn, Vec<u8>)>,
    pub has_reached_deletion: bool,
    /// The last batch that has been applied or has ended the replay, unless it has the deletion.
    last_live_batch: Option<BatchHeader>,
    /// Whether a commit has changed part of a page. A move writes only whole ones.
    pub has_changed_page: bool,
    /// Until then, the page count before each commit, and the `digest_change` at that point.
    earlier_states: Vec<(u32, u128)>,
    /// The exclusive or of the image's digest and that of the base, until `has_changed_page`.
    digest_change: u128,
    /// The cell to which the database has moved, if the replay has ended before that record.
    pub destination: Option<String>,
    /// Whether `--lsn` would select this database too.
    pub is_lsn_selectable: bool,
    /// Whether the replay ends before the first commit that would set `has_changed_page`.
    ends_before_changed_page: bool,
}

impl Replay {
    /// `image` holds the pages of `base`.
    pub fn new(
        image: DatabaseImage,
        base: Base,
        limit: RestorePoint,
        max_time: Timestamp,
        tolerance: Duration,
    ) -> Self {
        let (base_lsn, position) = (base.get_min_lsn(), base.start_lsn);
        Self {
            image,
            base_lsn,
            limit,
            max_time,
            tolerance,
            position,
            open_commit: None,
            has_reached_deletion: false,
            last_live_batch: None,
            has_changed_page: false,
            earlier_states: Vec::new(),
            digest_change: 0,
            destination: None,
            is_lsn_selectable: true,
            ends_before_changed_page: false,
        }
    }

    /// Makes the replay apply every commit that a move may have written, whatever its time.
    pub fn limit_to_copied_pages(&mut self) {
        (self.max_time, self.ends_before_changed_page) = (Timestamp::MAX, true);
    }

    /// Returns whether the replay has ended with a move that may be later than the state of `copy`.
    pub fn may_have_moved_after(&self, copy: &Self) -> bool {
        let batch = self.last_live_batch.filter(|_| self.destination.is_some());
        batch.zip(copy.limit.time).is_some_and(|(batch, time)| time <= batch.end_time)
    }

    /// Returns whether the image has the content of `other`, or had it before commits of whole pages.
    pub fn has_reached_content(&self, other: &DatabaseImage) -> io::Result<bool> {
        if self.image.has_same_content(other)? {
            return Ok(true);
        } else if self.has_changed_page {
            return Ok(false);
        }
        let base_digest = self.image.compute_digest()? ^ self.digest_change;
        Ok(self.earlier_states.contains(&(other.page_count, base_digest ^ other.compute_digest()?)))
    }

    /// Records that the state has every commit that the state of `copy` has.
    pub fn adopt_time(&mut self, copy: &Self) {
        self.limit.time = self.limit.time.max(copy.limit.time);
        self.tolerance = copy.tolerance;
    }

    /// Returns whether later batches would change nothing.
    pub fn is_complete(&self) -> bool {
        self.position >= self.limit.lsn
            && self.open_commit.as_ref().is_none_or(|(first_lsn, _)| *first_lsn > self.base_lsn)
    }

    /// The span of `batch` must not start after those of all earlier batches have ended.
    pub fn apply_batch(&mut self, batch: Batch) -> anyhow::Result<()> {
        batch.split_by_time().into_iter().try_for_each(|part| self.apply_batch_part(part))
    }

    fn apply_batch_part(&mut self, Batch { header, records }: Batch) -> anyhow::Result<()> {
        if header.span.last_lsn <= self.position || self.is_complete() {
            return Ok(());
        }
        self.position = self.position.max(header.first_lsn.previous());
        let is_deletion = |record: &Record| {
            Commit::decode(&record.payload).is_ok_and(|commit| commit.page_count == 0)
        };
        if !header.is_gap() && !records.iter().any(is_deletion) {
            self.last_live_batch = Some(header);
        }
        // An earlier release let a wrong clock end a batch before its start.
        if header.end_time.max(header.start_time) > self.max_time {
            let has_doubtful_time = header.kind == BatchKind::Untimed
                && records.first().is_some_and(|record| record.time.is_some());
            let tolerance = if has_doubtful_time { Duration::ZERO } else { self.tolerance };
            self.lower_limit(header, tolerance)?;
        }
        ensure!(!header.is_gap() || self.is_complete(), self.describe_gap());
        for record in records {
            self.position = self.position.max(record.lsn.previous());
            if record.lsn > self.position && !self.is_complete() {
                self.apply_record(record)?;
            }
        }
        self.position = self.position.max(header.span.last_lsn);
        if self.destination.is_some() {
            self.limit.time = self.limit.time.min(Some(header.start_time));
        }
        Ok(())
    }

    /// Returns whether the state has every commit up to a requested time.
    pub fn is_exact(&self) -> bool {
        self.limit.time.is_some_and(|time| self.max_time <= time)
    }

    /// Returns whether the replay has ended shortly enough before a requested time.
    pub fn is_within_tolerance(&self) -> bool {
        self.limit.time.is_some_and(|time| self.max_time <= time + self.tolerance)
    }

    /// Returns whether the database existed shortly before a requested time, by its own commits or
    /// by `last_seen_time`. Its deletion reaches the log only once its group has an owner.
    pub fn proves_existence(&self, last_seen_time: Timestamp) -> bool {
        let time = self.last_live_batch.map_or(last_seen_time, |batch| batch.start_time);
        self.max_time <= time.max(last_seen_time) + self.tolerance
    }

    /// Like [`Self::proves_existence`], but for the requested time itself.
    pub fn proves_exact_existence(&self, last_seen_time: Timestamp) -> bool {
        self.max_time <= last_seen_time
            || self.last_live_batch.is_some_and(|batch| self.max_time <= batch.end_time)
    }

    /// Returns the last time that the replay has proven to select the database.
    pub fn find_last_live_time(&self, last_seen_time: Timestamp) -> Timestamp {
        let batch = self.last_live_batch.filter(|batch| {
            batch.end_time <= self.max_time && batch.end_time <= batch.start_time + self.tolerance
        });
        batch.map_or(last_seen_time, |batch| batch.end_time.max(last_seen_time))
    }

    pub fn get_time(&self) -> Option<Timestamp> {
        self.limit.time
    }

    pub fn get_last_lsn(&self) -> Lsn {
        self.limit.lsn
    }

    pub fn describe_gap(&self) -> String {
        let lsn = self.position;
        let hint = match self.is_lsn_selectable {
            true => format!("--lsn {lsn} restores the state before the gap"),
            false => "an earlier --time restores a state before the gap".to_owned(),
        };
        format!("the archive has a gap after LSN {lsn} and no later base yet; {hint}")
    }

    pub fn finish(mut self, database: DatabaseId) -> anyhow::Result<(DatabaseImage, RestorePoint)> {
        self.image.finish(database, self.limit.lsn)?;
        Ok((self.image, self.limit))
    }

    /// Ends the replay before the batch with `header`, as far as the base permits.
    fn lower_limit(&mut self, header: BatchHeader, tolerance: Duration) -> anyhow::Result<()> {
        let BatchHeader { start_time, end_time, .. } = header;
        ensure!(
            self.max_time <= start_time + tolerance,
            "the archive has no state between {start_time} and {end_time}"
        );
        self.limit.lsn = self.limit.lsn.min(self.position.max(self.base_lsn));
        self.limit.time = self.limit.time.min(Some(start_time));
        Ok(())
    }

    fn apply_record(&mut self, record: Record) -> anyhow::Result<()> {
        self.position = record.lsn;
        let (first_lsn, mut payload) = self.open_commit.take().unwrap_or((record.lsn, Vec::new()));
        payload.extend_from_slice(&record.payload);
        match record.kind {
            RecordKind::Marker | RecordKind::TimeMarker => {}
            RecordKind::Partial => self.open_commit = Some((first_lsn, payload)),
            RecordKind::Final => {
                self.limit.lsn = self.limit.lsn.max(record.lsn);
                self.apply_commit(first_lsn, Commit::decode(&payload)?)?;
            }
        }
        Ok(())
    }

    fn apply_commit(&mut self, first_lsn: Lsn, commit: Commit) -> anyhow::Result<()> {
        if commit.page_count == 0 {
            self.has_reached_deletion = true;
            self.limit.lsn = first_lsn.previous();
            return Ok(());
        }
        if let Some(MovedTo { target, .. }) = MovedTo::from_commit(&commit).transpose()? {
            (self.destination, self.limit.lsn) = (Some(target.cell), first_lsn.previous());
            return Ok(());
        }
        let has_changed_page = commit.clone().flatten().any(|delta| !delta.is_reset);
        if has_changed_page && self.ends_before_changed_page {
            self.limit.lsn = first_lsn.previous();
            return Ok(());
        }
        self.has_changed_page |= has_changed_page;
        if self.has_changed_page {
            return self.image.apply_commit(first_lsn, commit, None);
        }
        self.earlier_states.push((self.image.page_count, self.digest_change));
        self.image.apply_commit(first_lsn, commit, Some(&mut self.digest_change))
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::PAGE_SIZE;
    use celldb_protocol::commit::CommitEncoder;
    use celldb_protocol::page::stamp_page;

    use super::*;
    use crate::format::batch::Span;

    const DATABASE: DatabaseId = DatabaseId(1);

    fn build_time(second: i64) -> Timestamp {
        Timestamp::from_second(second).unwrap()
    }

    /// Returns two records from `lsn` on, whose commit fills page 0 with `lsn`.
    fn build_commit(lsn: u8) -> [Record; 2] {
        let (mut page, lsn) = ([lsn; PAGE_SIZE], Lsn(lsn.into()));
        stamp_page(&mut page, DATABASE, 0, lsn);
        let mut encoder = CommitEncoder::new(DATABASE, 1);
        encoder.add_page(0, None, &page);
        let payload = encoder.finish();
        [
            Record::new(Default::default(), lsn, RecordKind::Partial, payload.slice(..100)),
            Record::new(Default::default(), lsn.next(), RecordKind::Final, payload.slice(100..)),
        ]
    }

    /// Rounds ran at 5, 10, 15 and 16 s, and then not until 100 s, which left a gap after LSN 12.
    /// The commit at LSN 7 continues in the next round.
    fn build_batches() -> [Batch; 4] {
        let [first_record, second_record] = build_commit(7);
        [
            ((0, 3, 4), (5, 10), build_commit(3).into()),
            ((4, 7, 7), (10, 15), vec![first_record]),
            ((7, 8, 8), (15, 16), vec![second_record]),
            ((8, 13, 30), (16, 100), Vec::new()),
        ]
        .map(|((previous, first, last), (start, end), records)| Batch {
            header: BatchHeader {
                span: Span { previous_lsn: Lsn(previous), last_lsn: Lsn(last) },
                first_lsn: Lsn(first),
                start_time: build_time(start),
                end_time: build_time(end),
                kind: if records.is_empty() { BatchKind::Gap } else { BatchKind::Untimed },
            },
            records,
        })
    }

    /// Returns the content of page 0, and the LSN that the replay has reached.
    fn replay(max_page_lsn: u64, max_lsn: u64, max_time: Timestamp) -> Result<(u8, u64), String> {
        let (max_page_lsn, time) = (Lsn(max_page_lsn), build_time(1));
        let base = Base { start_lsn: Lsn(1), max_page_lsn, page_count: 0, time };
        let limit = RestorePoint { lsn: Lsn(max_lsn), time: None };
        let image = DatabaseImage::create(0).unwrap();
        let mut replay = Replay::new(image, base, limit, max_time, Duration::from_secs(8));
        // Each batch comes twice, as from overlapping objects.
        for batch in build_batches().into_iter().flat_map(|batch| [batch.clone(), batch]) {
            replay.apply_batch(batch).map_err(|error| error.to_string())?;
        }
        let (image, point) = replay.finish(DATABASE).unwrap();
        Ok((image.read_page(0).unwrap()[0], point.lsn.0))
    }

    #[test]
    fn ends_before_time_within_tolerance() {
        assert_eq!(replay(0, 40, build_time(14)), Ok((3, 6)));
        assert_eq!(replay(0, 40, build_time(15)), Ok((3, 7)));
        assert_eq!(replay(0, 40, build_time(24)), Ok((7, 12)));
        assert_eq!(
            replay(0, 40, build_time(25)).unwrap_err(),
            "the archive has no state between 1970-01-01T00:00:16Z and 1970-01-01T00:01:40Z"
        );
    }

    #[test]
    fn completes_commit_of_which_base_has_pages() {
        assert_eq!(replay(7, 40, build_time(14)), Ok((7, 8)));
        assert_eq!(replay(7, 7, Timestamp::MAX), Ok((7, 8)));
    }

    #[test]
    fn never_crosses_gap() {
        assert_eq!(replay(0, 7, Timestamp::MAX), Ok((3, 7)));
        assert_eq!(replay(0, 12, Timestamp::MAX), Ok((7, 12)));
        let error = replay(0, 13, Timestamp::MAX).unwrap_err();
        assert!(error.starts_with("the archive has a gap after LSN 12 "), "{error}");
    }
}
