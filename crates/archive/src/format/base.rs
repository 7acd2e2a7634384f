//! A base: a copy of a database's pages, taken while it was being written.

use std::ops::Range;

use celldb_protocol::{DatabaseId, Lsn, PageNumber};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{History, convert_milliseconds, parse_numbers};
use crate::store::StoreResult;

/// 4 MiB per object.
const CHUNK_PAGE_COUNT: u32 = 1024;

/// Identifies a base among those of its database. Names and their keys sort oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BaseName {
    pub start_lsn: Lsn,
    pub start_time: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    /// Every page is at least as new as this LSN, so a replay starts after it.
    pub start_lsn: Lsn,
    /// The LSN of the newest page. The base cannot restore an earlier state.
    pub max_page_lsn: Lsn,
    pub page_count: u32,
    /// When the copy ended.
    pub time: Timestamp,
}

impl BaseName {
    pub fn format_key(&self) -> String {
        format!("{:020}-{}", self.start_lsn.0, self.start_time.as_millisecond())
    }

    pub fn format_chunk_key(&self, first_page: PageNumber) -> String {
        format!("{}/{first_page:010}", self.format_key())
    }

    fn parse_key(key: &str) -> Option<Self> {
        let [lsn, time] = parse_numbers(key)?;
        Some(Self { start_lsn: Lsn(lsn), start_time: convert_milliseconds(time)? })
    }
}

impl Base {
    /// Returns the first LSN of the newest commit that the base may hold.
    pub fn get_min_lsn(&self) -> Lsn {
        self.start_lsn.max(self.max_page_lsn)
    }

    /// Returns whether the base has nothing from after `max_lsn`, or from after `max_time`.
    pub fn precedes(&self, max_lsn: Lsn, max_time: Timestamp) -> bool {
        self.get_min_lsn() <= max_lsn && self.time <= max_time
    }
}

/// Divides `pages`, which starts at a chunk boundary, into chunks.
pub(crate) fn list_chunks(pages: Range<PageNumber>) -> impl Iterator<Item = Range<PageNumber>> {
    let end = pages.end;
    let starts = pages.step_by(CHUNK_PAGE_COUNT as usize);
    starts.map(move |start| start..end.min(start.saturating_add(CHUNK_PAGE_COUNT)))
}

impl History {
    /// Returns the complete bases of `database`, oldest first.
    pub async fn list_base_names(&self, database: DatabaseId) -> StoreResult<Vec<BaseName>> {
        let objects = self.open_bases(database).list_objects().await?;
        Ok(objects.iter().filter_map(|object| BaseName::parse_key(&object.key)).collect())
    }

    pub async fn read_base(&self, database: DatabaseId, name: BaseName) -> StoreResult<Base> {
        self.open_bases(database).read_object(&name.format_key()).await
    }

    /// Returns the bases that were started by `max_lsn` and `max_time`, newest first.
    pub async fn list_candidate_bases(
        &self,
        database: DatabaseId,
        max_lsn: Lsn,
        max_time: Timestamp,
    ) -> StoreResult<Vec<BaseName>> {
        let names = self.list_base_names(database).await?.into_iter().rev();
        Ok(names.filter(|name| name.start_lsn <= max_lsn && name.start_time <= max_time).collect())
    }

    /// Returns the newest base that precedes `max_lsn` and `max_time`.
    pub async fn find_newest_base(
        &self,
        database: DatabaseId,
        max_lsn: Lsn,
        max_time: Timestamp,
    ) -> StoreResult<Option<(BaseName, Base)>> {
        for name in self.list_candidate_bases(database, max_lsn, max_time).await? {
            let base = self.read_base(database, name).await?;
            if base.precedes(max_lsn, max_time) {
                return Ok(Some((name, base)));
            }
        }
        Ok(None)
    }
}
