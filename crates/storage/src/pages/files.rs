//! The three files of a group: its pages, and two manifests that checkpoints overwrite in turn.

use std::io;
use std::sync::Arc;

use celldb_protocol::{DatabaseId, GroupId, Lsn, PAGE_SIZE, Page, PageNumber};
use serde::{Deserialize, Serialize};

use super::layout::{FileLayout, get_slot_offset};
use crate::header::Header;
use crate::{Disk, DiskFile, StorageError};

/// Describes the page file as of one checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub group: GroupId,
    /// Counts the group's checkpoints.
    pub sequence: u64,
    pub applied_lsn: Lsn,
    /// A copy leaves pages of different ages. They are complete once this LSN is applied.
    pub complete_lsn: Lsn,
    pub layout: FileLayout,
}

impl Manifest {
    pub fn is_complete(&self) -> bool {
        self.applied_lsn >= self.complete_lsn
    }

    pub fn get_checkpoint_lsn(&self) -> Lsn {
        if self.is_complete() { self.applied_lsn } else { Lsn::ZERO }
    }
}

impl Header for Manifest {
    const MAGIC: [u8; 8] = *b"celldbPM";
}

/// Shows that a page file is at least as new as a manifest. It fits in one sector, so it cannot tear.
#[derive(Debug, Serialize, Deserialize)]
pub struct PageFileHeader {
    pub group: GroupId,
    pub sequence: u64,
}

impl Header for PageFileHeader {
    const MAGIC: [u8; 8] = *b"celldbPF";
}

pub fn format_manifest_name(group: GroupId, sequence: u64) -> String {
    format!("{:05}.manifest{}", group.0, sequence % 2)
}

fn format_page_file_name(group: GroupId) -> String {
    format!("{:05}.pages", group.0)
}

/// Returns the group's newest checkpoint, or replaces its files with empty ones if it has none.
pub fn load_group_files(
    disk: &dyn Disk,
    group: GroupId,
) -> Result<(Manifest, Arc<dyn DiskFile>), StorageError> {
    if let Some(manifest) = load_newest_manifest(disk, group)? {
        match open_page_file(disk, &manifest)? {
            Some(file) => return Ok((manifest, file)),
            None => {
                tracing::error!(%group, "the page file is missing, short or older than its manifest")
            }
        }
    }
    remove_group_files(disk, group)?;
    for sequence in 0..2 {
        disk.create_file(&format_manifest_name(group, sequence))?;
    }
    let file = disk.create_file(&format_page_file_name(group))?;
    Ok((Manifest { group, ..Manifest::default() }, file))
}

pub fn remove_group_files(disk: &dyn Disk, group: GroupId) -> io::Result<()> {
    let [first_name, second_name] = [0, 1].map(|sequence| format_manifest_name(group, sequence));
    let mut has_removed_file = false;
    for name in [first_name, second_name, format_page_file_name(group)] {
        has_removed_file |= allow_not_found(disk.remove_file(&name))?.is_some();
    }
    // An old manifest must not reappear beside a new page file.
    if has_removed_file { disk.sync_directory() } else { Ok(()) }
}

pub fn write_manifest(file: &dyn DiskFile, manifest: &Manifest) -> io::Result<()> {
    file.write_at(0, &manifest.encode())?;
    file.sync_data()
}

/// A group's newest checkpoint, opened without writing to the disk.
pub struct PageInspection {
    manifest: Manifest,
    file: Arc<dyn DiskFile>,
}

impl PageInspection {
    pub fn list_groups(disk: &dyn Disk) -> io::Result<Vec<GroupId>> {
        let parse_name = |name: &String| Some(GroupId(name.strip_suffix(".pages")?.parse().ok()?));
        Ok(disk.list_files()?.iter().filter_map(parse_name).collect())
    }

    pub fn open(disk: &dyn Disk, group: GroupId) -> Result<Option<Self>, StorageError> {
        let Some((manifest, _)) = read_newest_manifest(disk, group)? else { return Ok(None) };
        Ok(open_page_file(disk, &manifest)?.map(|file| Self { manifest, file }))
    }

    pub fn get_lsn(&self) -> Lsn {
        self.manifest.applied_lsn
    }

    pub fn list_databases(&self) -> impl Iterator<Item = DatabaseId> {
        self.manifest.layout.databases.keys().copied()
    }

    /// Returns the unverified page, if it exists.
    pub fn read_page(&self, database: DatabaseId, number: PageNumber) -> io::Result<Option<Page>> {
        let Some(slot) = self.manifest.layout.find_slot(database, number) else { return Ok(None) };
        let mut page = [0; PAGE_SIZE];
        self.file.read_at(get_slot_offset(slot), &mut page).map(|()| Some(page))
    }
}

fn load_newest_manifest(disk: &dyn Disk, group: GroupId) -> Result<Option<Manifest>, StorageError> {
    let Some((manifest, file)) = read_newest_manifest(disk, group)? else { return Ok(None) };
    // The previous process may have stopped before its sync succeeded.
    write_manifest(&*file, &manifest)?;
    Ok(Some(manifest))
}

type ManifestFile = (Manifest, Arc<dyn DiskFile>);

fn read_newest_manifest(
    disk: &dyn Disk,
    group: GroupId,
) -> Result<Option<ManifestFile>, StorageError> {
    let mut candidates = Vec::new();
    for name in [0, 1].map(|sequence| format_manifest_name(group, sequence)) {
        let Some(file) = allow_not_found(disk.open_file(&name))? else { return Ok(None) };
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_at(0, &mut bytes)?;
        let manifest = Manifest::decode(&name, &bytes)?.filter(|manifest| manifest.group == group);
        candidates.extend(manifest.map(|manifest| (manifest, file)));
    }
    Ok(candidates.into_iter().max_by_key(|(manifest, _)| manifest.sequence))
}

fn open_page_file(
    disk: &dyn Disk,
    manifest: &Manifest,
) -> Result<Option<Arc<dyn DiskFile>>, StorageError> {
    let name = format_page_file_name(manifest.group);
    let Some(file) = allow_not_found(disk.open_file(&name))? else { return Ok(None) };
    if file.get_length()? < manifest.layout.get_file_length() {
        return Ok(None);
    }
    let mut bytes = [0; PAGE_SIZE];
    file.read_at(0, &mut bytes)?;
    let is_current = PageFileHeader::decode(&name, &bytes)?.is_some_and(|header| {
        header.group == manifest.group && header.sequence >= manifest.sequence
    });
    Ok(is_current.then_some(file))
}

fn allow_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
