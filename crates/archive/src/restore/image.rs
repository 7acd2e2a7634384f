//! The pages of a database that is being restored, in temporary files.

use std::io;
use std::os::unix::fs::FileExt;

use anyhow::{Context, ensure};
use celldb_engine::{HEADER_PAGE_COUNT, remove_receipts};
use celldb_protocol::commit::Commit;
use celldb_protocol::page::{PAGE_CONTENT_SIZE, get_page_lsn, verify_page};
use celldb_protocol::{DatabaseId, FormatVersion, Lsn, PAGE_SIZE, Page, PageNumber};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub struct DatabaseImage {
    header_file: NamedTempFile,
    /// The pages after the engine's header, which form an SQLite file.
    sqlite_file: NamedTempFile,
    pub(crate) page_count: u32,
    /// The active version that a cell needs to hold these pages, if the archive has recorded one.
    pub min_format_version: Option<FormatVersion>,
}

impl DatabaseImage {
    pub(crate) fn create(page_count: u32) -> io::Result<Self> {
        Ok(Self {
            header_file: NamedTempFile::new()?,
            sqlite_file: NamedTempFile::new()?,
            page_count,
            min_format_version: Some(FormatVersion::NEWEST),
        })
    }

    /// A page that was never written reads as zeros.
    pub(crate) fn read_page(&self, page_number: PageNumber) -> io::Result<Page> {
        let ((file, offset), mut page) = (self.locate_page(page_number), [0; PAGE_SIZE]);
        match file.as_file().read_exact_at(&mut page, offset) {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Ok(page),
        }
    }

    pub(crate) fn write_page(&self, page_number: PageNumber, page: &[u8]) -> io::Result<()> {
        let (file, offset) = self.locate_page(page_number);
        file.as_file().write_all_at(page, offset)
    }

    /// Applies the commit that starts at `lsn`, except to the pages that already contain it. With a
    /// `digest`, it also applies the change of [`Self::compute_digest`] to that.
    pub(crate) fn apply_commit(
        &mut self,
        lsn: Lsn,
        commit: Commit,
        mut digest: Option<&mut u128>,
    ) -> anyhow::Result<()> {
        let mut toggle_page = |page_number, page: &Page| {
            digest.iter_mut().for_each(|digest| **digest ^= hash_page(page_number, page));
        };
        self.page_count = commit.page_count;
        for delta in commit {
            let delta = delta?;
            let mut page = self.read_page(delta.page_number)?;
            if get_page_lsn(&page) < lsn {
                toggle_page(delta.page_number, &page);
                delta.apply(&mut page)?;
                toggle_page(delta.page_number, &page);
                self.write_page(delta.page_number, &page)?;
            }
        }
        Ok(())
    }

    /// Checks that every page is an intact page of `database` as of `lsn` or earlier, and then
    /// removes the commit receipts, whose LSNs mean nothing in another log.
    pub(crate) fn finish(&mut self, database: DatabaseId, lsn: Lsn) -> anyhow::Result<()> {
        for page_number in 0..self.page_count {
            let page = self.read_page(page_number)?;
            ensure!(
                verify_page(&page, database, page_number) && get_page_lsn(&page) <= lsn,
                "the archive does not yield an intact version of page {page_number}"
            );
        }
        if self.page_count > HEADER_PAGE_COUNT {
            let file = self.sqlite_file.as_file();
            file.set_len(self.locate_page(self.page_count).1)?;
            remove_receipts(file).context("cannot remove the commit receipts")?;
            self.page_count =
                HEADER_PAGE_COUNT + u32::try_from(file.metadata()?.len() / PAGE_SIZE as u64)?;
        }
        Ok(())
    }

    pub(crate) fn has_zero_header(&self) -> io::Result<bool> {
        Ok(self.page_count > 0 && self.read_page(0)?[..PAGE_CONTENT_SIZE] == [0; PAGE_CONTENT_SIZE])
    }

    /// Ignores the stamps of the pages.
    pub(crate) fn has_same_content(&self, other: &Self) -> io::Result<bool> {
        for page_number in 0..self.page_count {
            let (page, other_page) = (self.read_page(page_number)?, other.read_page(page_number)?);
            if page[..PAGE_CONTENT_SIZE] != other_page[..PAGE_CONTENT_SIZE] {
                return Ok(false);
            }
        }
        Ok(self.page_count == other.page_count)
    }

    /// Returns the exclusive or of the hashes of all pages.
    pub(crate) fn compute_digest(&self) -> io::Result<u128> {
        (0..self.page_count).try_fold(0, |digest, page_number| {
            Ok(digest ^ hash_page(page_number, &self.read_page(page_number)?))
        })
    }

    fn locate_page(&self, page_number: PageNumber) -> (&NamedTempFile, u64) {
        let (file, index) = match page_number.checked_sub(HEADER_PAGE_COUNT) {
            Some(index) => (&self.sqlite_file, index),
            None => (&self.header_file, page_number),
        };
        (file, u64::from(index) * PAGE_SIZE as u64)
    }
}

/// Ignores the stamp. The hash of a page that was never written is 0, like that of an absent one.
fn hash_page(page_number: PageNumber, page: &Page) -> u128 {
    match &page[..PAGE_CONTENT_SIZE] {
        content if content == [0; PAGE_CONTENT_SIZE] => 0,
        content => xxh3_128_with_seed(content, page_number.into()),
    }
}
