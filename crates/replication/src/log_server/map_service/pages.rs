//! The cell map as the pages of a database, so that checkpoints, catch-up and scrubbing serve it
//! like any other data.

use bytes::Bytes;
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::legacy_map::{
    decode_format_1, decode_format_2, decode_format_3, decode_format_4,
};
use celldb_protocol::page::{PAGE_CONTENT_SIZE, stamp_page};
use celldb_protocol::{CellMap, DatabaseId, FormatVersion, Lsn, PAGE_SIZE, Page};

use crate::log_server::LogServerError;

/// Returns what is left of `map` once it has been stored, unless its format is the newest.
pub(super) fn reduce_to_active_format(map: &CellMap) -> Option<CellMap> {
    (map.format_version < FormatVersion::NEWEST).then(|| {
        let mut bytes = Vec::new();
        map.format_version.encode_into(map, &mut bytes);
        map.format_version.decode(&bytes).expect("an encoded map can be decoded")
    })
}

#[derive(Debug, Default)]
pub(super) struct MapPages(Vec<Page>);

impl MapPages {
    pub fn new(pages: &[Bytes]) -> Self {
        Self(pages.iter().filter_map(|page| page.first_chunk().copied()).collect())
    }

    /// Returns `None` in a new cell, whose map has never been written.
    pub fn decode_map(&self) -> Result<Option<CellMap>, LogServerError> {
        let content =
            self.0.iter().map(|page| &page[..PAGE_CONTENT_SIZE]).collect::<Vec<_>>().concat();
        match content.split_first() {
            None => Ok(None),
            Some((&version @ 5.., encoded_map)) if version <= FormatVersion::NEWEST.0 => {
                let format_version = FormatVersion(version);
                Ok(Some(CellMap { format_version, ..format_version.decode(encoded_map)? }))
            }
            Some((4, encoded_map)) => Ok(Some(decode_format_4(encoded_map)?)),
            Some((3, encoded_map)) => Ok(Some(decode_format_3(encoded_map)?)),
            Some((2, encoded_map)) => Ok(Some(decode_format_2(encoded_map)?)),
            Some((1, encoded_map)) => Ok(Some(decode_format_1(encoded_map)?)),
            Some((&version, _)) => Err(LogServerError::UnsupportedMapVersion(version)),
        }
    }

    /// Replaces the content with `map`, and returns the commit at `lsn` that does the same.
    pub fn store_map(&mut self, map: &CellMap, lsn: Lsn) -> Bytes {
        let mut content = vec![map.format_version.0];
        map.format_version.encode_into(map, &mut content);
        let page_count = content.len().div_ceil(PAGE_CONTENT_SIZE).max(self.0.len());
        content.resize(page_count * PAGE_CONTENT_SIZE, 0);
        let mut encoder = CommitEncoder::new(DatabaseId::MAP, page_count as u32);
        for (index, page_content) in content.chunks(PAGE_CONTENT_SIZE).enumerate() {
            let before = self.0.get(index);
            if before.is_some_and(|page| page.starts_with(page_content)) {
                continue;
            }
            let mut page = [0; PAGE_SIZE];
            page[..PAGE_CONTENT_SIZE].copy_from_slice(page_content);
            stamp_page(&mut page, DatabaseId::MAP, index as u32, lsn);
            encoder.add_page(index as u32, before, &page);
            match self.0.get_mut(index) {
                Some(stored_page) => *stored_page = page,
                None => self.0.push(page),
            }
        }
        encoder.finish()
    }
}
