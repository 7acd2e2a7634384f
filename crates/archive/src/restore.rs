//! Rebuilds a database as of a time or an LSN. It needs only the archive, not the cell.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use celldb_config::RegionConfig;
use celldb_protocol::commit::Commit;
use celldb_protocol::moves::MovedTo;
use celldb_protocol::{DatabaseId, GroupId, Lsn, Record, RecordKind};
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;

use crate::base::CHUNK_PAGE_COUNT;
use crate::catalog::list_histories;
use crate::image::DatabaseImage;
use crate::state::{
    ArchivedDatabase, Base, GroupState, MAX_ROUND_DELAY, Segment, find_next_segment,
};
use crate::store::{Archive, BaseName, get_segment_key};

const CONCURRENT_READ_COUNT: usize = 8;

#[derive(Clone, Copy, Debug)]
pub enum RestoreTarget {
    /// The newest archived state, which for a deleted database is its last.
    Latest,
    Time(Timestamp),
    /// An LSN of the database's group.
    Lsn(Lsn),
}

/// The state that a restore has produced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestorePoint {
    pub lsn: Lsn,
    /// When the archiver saw `lsn` as the end of the log. `None` for a restore to a chosen LSN.
    pub time: Option<Timestamp>,
}

/// One database of one history.
struct Source {
    archive: Archive,
    id: DatabaseId,
    database: ArchivedDatabase,
    group_state: GroupState,
    /// How much earlier than a requested time the restored state may be.
    tolerance: Duration,
}

/// Rebuilds the database that had the name `name` at `target`, in temporary files. It passes the
/// numbers of read and of all objects to `report_progress`.
pub async fn rebuild_database(
    config: &RegionConfig,
    name: &str,
    target: RestoreTarget,
    mut report_progress: impl FnMut(usize, usize),
) -> anyhow::Result<(DatabaseImage, RestorePoint)> {
    let source = find_source(config, name, target).await?;
    let segments = source.archive.list_segments(source.database.group).await?;
    let point = resolve_target(target, &segments, source.group_state, source.tolerance)?;
    let (base_name, base) = source.choose_base(target, point.lsn).await?;
    let last_lsn = point.lsn.max(base.get_min_lsn());
    let segments = select_segments(&segments, base.start_lsn, last_lsn)?;

    let object_count = base.page_count.div_ceil(CHUNK_PAGE_COUNT) as usize + segments.len();
    let mut read_count = 0;
    let mut count_object = || {
        read_count += 1;
        report_progress(read_count, object_count);
    };
    let mut image = source.load_base(&base_name, base, &mut count_object).await?;
    let mut replay = Replay {
        database: source.id,
        position: base.start_lsn,
        base_lsn: base.get_min_lsn(),
        last_lsn,
        partial: None,
        whole_lsn: base.start_lsn,
    };
    let reads = segments.iter().map(|segment| source.read_segment(source.database.group, segment));
    let mut reads = stream::iter(reads).buffered(CONCURRENT_READ_COUNT);
    while replay.position < replay.last_lsn
        && let Some(records) = reads.try_next().await?
    {
        records.into_iter().try_for_each(|record| replay.apply_record(record, &mut image))?;
        count_object();
    }
    ensure!(
        replay.position == replay.last_lsn,
        "the archive lacks record {}",
        replay.position.next()
    );
    image.finish(source.id, replay.whole_lsn)?;
    Ok((image, RestorePoint { lsn: replay.whole_lsn, ..point }))
}

/// Searches every history of every cell, since names are reused and cells are rebuilt.
async fn find_source(
    config: &RegionConfig,
    name: &str,
    target: RestoreTarget,
) -> anyhow::Result<Source> {
    let mut sources = Vec::new();
    for (cell, archive, state) in list_histories(config).await? {
        let tolerance = cell.settings.get_archive_interval() + MAX_ROUND_DELAY;
        for (id, database) in
            state.databases.into_iter().filter(|(_, database)| database.name == name)
        {
            let group_state = state.groups.get(&database.group).copied().unwrap_or_default();
            sources.push(Source { archive: archive.clone(), id, database, group_state, tolerance });
        }
    }
    ensure!(!sources.is_empty(), "no archive has a database named {name:?}");
    if let RestoreTarget::Time(time) = target {
        sources.retain(|source| source.database.creation_time <= time);
    }
    let newest = sources.into_iter().max_by_key(|source| source.database.creation_time);
    newest.with_context(|| format!("database {name:?} was not archived yet at that time"))
}

/// Returns the last LSN to replay. For a time, every commit up to that LSN is older than the time,
/// and the archiver looked for newer ones at most `tolerance` before it.
fn resolve_target(
    target: RestoreTarget,
    segments: &[Segment],
    state: GroupState,
    tolerance: Duration,
) -> anyhow::Result<RestorePoint> {
    match target {
        RestoreTarget::Latest => Ok(RestorePoint { lsn: state.last_lsn, time: Some(state.time) }),
        RestoreTarget::Lsn(lsn) => {
            ensure!(lsn <= state.last_lsn, "the archive ends at LSN {}", state.last_lsn);
            Ok(RestorePoint { lsn, time: None })
        }
        RestoreTarget::Time(time) => {
            ensure!(time <= state.time, "the archive ends at {}", state.time);
            let Some(next) = find_next_segment(segments, state.last_lsn, time) else {
                return Ok(RestorePoint { lsn: state.last_lsn, time: Some(time) });
            };
            ensure!(
                time <= next.start_time + tolerance,
                "the archive has no state between {} and {}",
                next.start_time,
                next.end_time
            );
            Ok(RestorePoint {
                lsn: next.first_lsn.previous(),
                time: Some(next.start_time.min(time)),
            })
        }
    }
}

/// Returns segments that hold every record after `start_lsn` up to `last_lsn`.
fn select_segments(
    segments: &[Segment],
    start_lsn: Lsn,
    last_lsn: Lsn,
) -> anyhow::Result<Vec<Segment>> {
    let (mut selected, mut position) = (Vec::<Segment>::new(), start_lsn);
    for segment in segments.iter().filter(|segment| !segment.is_gap) {
        if position < last_lsn && (segment.first_lsn..=segment.last_lsn).contains(&position.next())
        {
            position = segment.last_lsn;
            selected.push(*segment);
        }
    }
    if position < last_lsn {
        bail!(
            "the archive has a gap after LSN {position} and no later base yet; --lsn {position} restores the state before the gap"
        );
    }
    Ok(selected)
}

impl Source {
    /// Returns the newest base that has nothing from after `target`, which has resolved to `lsn`. A
    /// base from before a target time may be newer than `lsn`, which the round before that time saw.
    async fn choose_base(
        &self,
        target: RestoreTarget,
        lsn: Lsn,
    ) -> anyhow::Result<(BaseName, Base)> {
        let time = if let RestoreTarget::Time(time) = target { Some(time) } else { None };
        let max_lsn = if time.is_some() { self.group_state.last_lsn } else { lsn };
        let mut oldest_base = None;
        for name in self.archive.list_base_names(self.id).await?.into_iter().rev() {
            let Some(base) = self.archive.find_base(&name).await? else { continue };
            if base.is_usable(max_lsn, time) {
                return Ok((name, base));
            }
            oldest_base = Some(base);
        }
        let name = &self.database.name;
        let base = oldest_base.with_context(|| match self.database.deletion_time {
            Some(time) => {
                format!("database {name:?} was deleted at {time}, and no base of it is left")
            }
            None => format!("database {name:?} has no base yet"),
        })?;
        let (start_time, start_lsn) = (base.time, base.get_min_lsn());
        ensure!(
            start_lsn <= self.group_state.last_lsn || time.is_some_and(|time| time < start_time),
            "the first base of database {name:?} needs the log up to LSN {start_lsn}, which is not archived yet"
        );
        bail!("the archive of database {name:?} starts at {start_time}, LSN {start_lsn}")
    }

    async fn load_base(
        &self,
        name: &BaseName,
        base: Base,
        mut count_object: impl FnMut(),
    ) -> anyhow::Result<DatabaseImage> {
        let image =
            DatabaseImage::create(base.page_count).context("cannot create a temporary file")?;
        let reads =
            (0..base.page_count).step_by(CHUNK_PAGE_COUNT as usize).map(async |first_page| {
                let pages: Vec<Bytes> =
                    self.archive.read_object(&name.get_chunk_key(first_page)).await?;
                anyhow::Ok((first_page, pages))
            });
        let mut reads = stream::iter(reads).buffered(CONCURRENT_READ_COUNT);
        while let Some((first_page, pages)) = reads.try_next().await? {
            (first_page..)
                .zip(pages)
                .try_for_each(|(number, page)| image.write_page(number, &page))?;
            count_object();
        }
        Ok(image)
    }

    async fn read_segment(&self, group: GroupId, segment: &Segment) -> anyhow::Result<Vec<Record>> {
        self.archive.read_object(&get_segment_key(group, segment)).await
    }
}

/// Assembles a group's records into commits, and applies those of one database.
struct Replay {
    database: DatabaseId,
    /// The last record that has been read.
    position: Lsn,
    /// The end of the last whole commit that has been read.
    whole_lsn: Lsn,
    /// The base has pages of the commit that starts here, so that commit is read to its end.
    base_lsn: Lsn,
    /// The last record to read. The deletion of the database lowers it.
    last_lsn: Lsn,
    /// The first LSN and the payload so far of a commit that has several records.
    partial: Option<(Lsn, Vec<u8>)>,
}

impl Replay {
    fn apply_record(&mut self, record: Record, image: &mut DatabaseImage) -> anyhow::Result<()> {
        if record.lsn != self.position.next() || record.lsn > self.last_lsn {
            return Ok(());
        }
        self.position = record.lsn;
        let (first_lsn, mut payload) = self.partial.take().unwrap_or((record.lsn, Vec::new()));
        payload.extend_from_slice(&record.payload);
        match record.kind {
            RecordKind::Partial => {
                self.partial = Some((first_lsn, payload));
                if first_lsn <= self.base_lsn {
                    self.last_lsn = self.last_lsn.max(record.lsn.next());
                }
            }
            RecordKind::Marker => self.whole_lsn = record.lsn,
            RecordKind::Final => {
                let commit = Commit::decode(&payload)?;
                if commit.database == self.database && commit.page_count == 0 {
                    self.last_lsn = record.lsn;
                    return Ok(());
                }
                if commit.database == self.database {
                    if let Some(MovedTo { target, .. }) =
                        MovedTo::from_commit(&commit).transpose()?
                    {
                        bail!(
                            "the database moved to {} at LSN {first_lsn}, and no archive of that cell has it yet; an earlier --time restores a state before the move",
                            target.cell
                        );
                    }
                    image.apply_commit(first_lsn, commit)?;
                }
                self.whole_lsn = record.lsn;
            }
        }
        Ok(())
    }
}

impl fmt::Display for RestorePoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LSN {}", self.lsn)?;
        self.time.map_or(Ok(()), |time| write!(formatter, ", {time}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(second: i64) -> Timestamp {
        Timestamp::from_second(second).unwrap()
    }

    /// Rounds ran at 5, 10 and 15 s, then not until 100 s, and then until 120 s.
    fn build_segments() -> Vec<Segment> {
        let fields = [
            (1, 4, 5, 10, false),
            (5, 6, 10, 15, false),
            (5, 9, 10, 16, false),
            (10, 30, 16, 100, true),
            (31, 40, 110, 115, false),
        ];
        let build = |(first, last, start, end, is_gap)| Segment {
            first_lsn: Lsn(first),
            last_lsn: Lsn(last),
            start_time: build_time(start),
            end_time: build_time(end),
            is_gap,
        };
        fields.map(build).into()
    }

    #[test]
    fn resolves_time_to_earlier_state_within_tolerance() {
        let state = GroupState { gap_end_lsn: Lsn(30), last_lsn: Lsn(40), time: build_time(120) };
        let resolve = |second| {
            let target = RestoreTarget::Time(build_time(second));
            let point = resolve_target(target, &build_segments(), state, Duration::from_secs(8));
            point.map_or_else(|error| error.to_string(), |point| point.to_string())
        };
        assert_eq!(resolve(14), "LSN 4, 1970-01-01T00:00:10Z");
        assert_eq!(resolve(20), "LSN 9, 1970-01-01T00:00:16Z");
        assert_eq!(
            resolve(25),
            "the archive has no state between 1970-01-01T00:00:16Z and 1970-01-01T00:01:40Z"
        );
        assert_eq!(resolve(105), "LSN 30, 1970-01-01T00:01:45Z");
        assert_eq!(resolve(118), "LSN 40, 1970-01-01T00:01:58Z");
        assert_eq!(resolve(121), "the archive ends at 1970-01-01T00:02:00Z");
    }

    #[test]
    fn accepts_overlap_but_never_crosses_gap() {
        let segments = build_segments();
        assert_eq!(select_segments(&segments, Lsn(2), Lsn(8)).unwrap(), segments[..3]);
        assert_eq!(select_segments(&segments, Lsn(30), Lsn(40)).unwrap(), segments[4..]);
        assert!(
            select_segments(&segments, Lsn(2), Lsn(35))
                .unwrap_err()
                .to_string()
                .contains("gap after LSN 9")
        );
        assert!(
            segments
                .iter()
                .all(|segment| Segment::parse_name(&segment.format_name()) == Some(*segment))
        );
    }
}
