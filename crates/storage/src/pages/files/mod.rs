//! The three files of a group: its tables, and two copies of its manifest.

mod legacy;

use std::io;
use std::sync::Arc;

use celldb_protocol::GroupId;
use serde::{Deserialize, Serialize};

pub use self::legacy::LegacyLayout;
use self::legacy::{LegacyFileHeader, LegacyManifest};
use super::store::{StoreFiles, StoreSnapshot};
use crate::disk::{BLOCK_SIZE, read_around_bad_blocks};
use crate::header::Header;
use crate::{AlignedBuffer, Disk, DiskFile, StorageError};

const MANIFEST_EXTENSIONS: [&str; 2] = ["manifest0", "manifest1"];
const TABLE_EXTENSION: &str = "tables";
const LEGACY_EXTENSION: &str = "pages";

/// Describes the table file as of one checkpoint.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub group: GroupId,
    /// Counts the group's checkpoints.
    pub sequence: u64,
    pub store: StoreSnapshot,
}

impl Header for Manifest {
    const MAGIC: [u8; 8] = *b"celldbPM";
    const VERSION: u32 = 2;
}

/// Shows that a table file belongs to a manifest. It fits in one sector, so it cannot tear.
#[derive(Debug, Serialize, Deserialize)]
struct TableFileHeader {
    group: GroupId,
    sequence: u64,
}

impl Header for TableFileHeader {
    const MAGIC: [u8; 8] = *b"celldbPT";
    const VERSION: u32 = 2;
}

/// Holds open files, not names, so it cannot affect a group that is removed and added again.
pub struct ManifestWriter {
    disk: Arc<dyn Disk>,
    table_file: Arc<dyn DiskFile>,
    manifest_files: Vec<Arc<dyn DiskFile>>,
    /// That of the first manifest since the files were opened.
    first_sequence: u64,
}

impl ManifestWriter {
    /// Makes `manifest` and its tables durable.
    pub fn write_checkpoint(&self, manifest: &Manifest) -> io::Result<()> {
        let Manifest { group, sequence, .. } = *manifest;
        let header = TableFileHeader { group, sequence }.encode();
        self.table_file.write_at(0, &AlignedBuffer::from_slice(&header))?;
        self.table_file.sync_data()?;
        if sequence == self.first_sequence {
            self.disk.sync_directory()?;
        }
        write_manifest(&self.manifest_files, &manifest.encode())
    }

    pub fn remove_legacy_file(&self, group: GroupId) -> io::Result<()> {
        allow_not_found(self.disk.remove_file(&format_name(group, LEGACY_EXTENSION))).map(drop)
    }
}

/// One copy is intact while the other is written.
fn write_manifest(files: &[Arc<dyn DiskFile>], bytes: &[u8]) -> io::Result<()> {
    files.iter().try_for_each(|file| file.write_at(0, bytes).and_then(|()| file.sync_data()))
}

fn format_name(group: GroupId, extension: &str) -> String {
    format!("{:05}.{extension}", group.0)
}

pub fn list_groups(disk: &dyn Disk) -> io::Result<Vec<GroupId>> {
    let parse_name = |name: &String| {
        let (group, extension) = name.split_once('.')?;
        group.parse().ok().map(GroupId).filter(|_| extension == MANIFEST_EXTENSIONS[0])
    };
    Ok(disk.list_files()?.iter().filter_map(parse_name).collect())
}

/// Returns the group's newest checkpoint, or replaces its files with empty ones if it has none.
pub fn load_group_files(
    disk: &Arc<dyn Disk>,
    group: GroupId,
) -> Result<(Manifest, StoreFiles, ManifestWriter), StorageError> {
    let checkpoint = match StoredCheckpoint::open(&**disk, group)? {
        Some(checkpoint) => {
            // The previous process may have stopped before its syncs succeeded.
            write_manifest(&checkpoint.manifest_files, &checkpoint.manifest_bytes)?;
            checkpoint
        }
        None => {
            remove_group_files(&**disk, group)?;
            let names = MANIFEST_EXTENSIONS.iter().map(|extension| format_name(group, extension));
            let manifest_files =
                names.map(|name| disk.create_file(&name)).collect::<io::Result<_>>()?;
            StoredCheckpoint { manifest_files, ..StoredCheckpoint::default() }
        }
    };
    let StoredCheckpoint { manifest, manifest_files, table_file, legacy_file, .. } = checkpoint;
    let table_file =
        table_file.map_or_else(|| disk.create_file(&format_name(group, TABLE_EXTENSION)), Ok)?;
    legacy_file.iter().chain([&table_file]).for_each(|file| file.enable_direct_io());
    let files = StoreFiles { tables: table_file.clone(), legacy: legacy_file };
    let first_sequence = manifest.sequence + 1;
    let writer = ManifestWriter { disk: disk.clone(), table_file, manifest_files, first_sequence };
    if files.legacy.is_none() {
        writer.remove_legacy_file(group)?;
    }
    Ok((Manifest { group, ..manifest }, files, writer))
}

pub fn remove_group_files(disk: &dyn Disk, group: GroupId) -> io::Result<()> {
    let mut has_removed_file = false;
    for extension in MANIFEST_EXTENSIONS.into_iter().chain([TABLE_EXTENSION, LEGACY_EXTENSION]) {
        has_removed_file |=
            allow_not_found(disk.remove_file(&format_name(group, extension)))?.is_some();
    }
    // An old manifest must not reappear beside a new table file.
    if has_removed_file { disk.sync_directory() } else { Ok(()) }
}

/// A group's newest checkpoint, as found on the disk.
#[derive(Default)]
pub struct StoredCheckpoint {
    pub manifest: Manifest,
    manifest_bytes: Vec<u8>,
    /// The first one has `manifest_bytes`.
    manifest_files: Vec<Arc<dyn DiskFile>>,
    /// `None` in format 1.
    pub table_file: Option<Arc<dyn DiskFile>>,
    pub legacy_file: Option<Arc<dyn DiskFile>>,
}

impl StoredCheckpoint {
    /// Writes nothing. Returns `None` unless all files of a checkpoint are present and match.
    pub fn open(disk: &dyn Disk, group: GroupId) -> Result<Option<Self>, StorageError> {
        let (mut manifest_files, mut candidates) = (Vec::new(), Vec::new());
        let mut read_result = Ok(());
        for name in MANIFEST_EXTENSIONS.map(|extension| format_name(group, extension)) {
            let Some(file) = allow_not_found(disk.open_file(&name))? else { return Ok(None) };
            let mut bytes = vec![0; file.get_length()? as usize];
            if let Err(error) = read_around_bad_blocks(disk, &*file, 0, &mut bytes) {
                tracing::warn!(name, %error, "cannot read a manifest");
                (read_result, bytes) = (Err(error), Vec::new());
            }
            let manifest =
                decode_manifest(&name, &bytes)?.filter(|manifest| manifest.group == group);
            candidates.extend(manifest.map(|manifest| (manifest, bytes, manifest_files.len())));
            manifest_files.push(file);
        }
        let newest = candidates.into_iter().max_by_key(|(manifest, ..)| manifest.sequence);
        // Files that cannot be read now may be intact, and the only copy.
        let Some((manifest, manifest_bytes, file_index)) = newest else {
            return Ok(read_result.map(|()| None)?);
        };
        manifest_files.swap(0, file_index);

        let migration = manifest.store.migration.as_ref();
        let needs_tables = migration.is_none_or(|migration| migration.sequence < manifest.sequence);
        let table_file = if needs_tables { open_table_file(disk, &manifest)? } else { None };
        let legacy_file = open_legacy_file(disk, &manifest)?;
        if table_file.is_some() != needs_tables || legacy_file.is_some() != migration.is_some() {
            tracing::error!(%group, "a page file is missing, short or does not match its manifest");
            return Ok(read_result.map(|()| None)?);
        }
        Ok(Some(Self { manifest, manifest_bytes, manifest_files, table_file, legacy_file }))
    }
}

fn decode_manifest(name: &str, bytes: &[u8]) -> Result<Option<Manifest>, StorageError> {
    match LegacyManifest::decode(name, bytes) {
        Err(StorageError::UnsupportedVersion { .. }) => Manifest::decode(name, bytes),
        result => Ok(result?.map(Manifest::from)),
    }
}

type OpenResult = Result<Option<Arc<dyn DiskFile>>, StorageError>;

/// After two more checkpoints, the extents of `manifest` may have been reused.
fn open_table_file(disk: &dyn Disk, manifest: &Manifest) -> OpenResult {
    let Manifest { group, sequence, ref store } = *manifest;
    let name = format_name(group, TABLE_EXTENSION);
    open_matching_file(disk, &name, store.get_min_file_length(), |file| {
        // Records of another checkpoint fail verification, so an unreadable header risks nothing.
        let mut bytes = [0; BLOCK_SIZE];
        let Ok(()) = file.read_at(0, &mut bytes) else { return Ok(true) };
        Ok(TableFileHeader::decode(&name, &bytes)?.is_some_and(|header| {
            header.group == group && (sequence..=sequence + 1).contains(&header.sequence)
        }))
    })
}

fn open_legacy_file(disk: &dyn Disk, manifest: &Manifest) -> OpenResult {
    let Some(migration) = &manifest.store.migration else { return Ok(None) };
    let name = format_name(manifest.group, LEGACY_EXTENSION);
    open_matching_file(disk, &name, migration.layout.get_file_length(), |file| {
        let mut bytes = [0; BLOCK_SIZE];
        read_around_bad_blocks(disk, file, 0, &mut bytes)?;
        Ok(LegacyFileHeader::decode(&name, &bytes)?.is_some_and(|header| {
            header.group == manifest.group && header.sequence >= migration.sequence
        }))
    })
}

fn open_matching_file(
    disk: &dyn Disk,
    name: &str,
    min_length: u64,
    is_match: impl FnOnce(&dyn DiskFile) -> Result<bool, StorageError>,
) -> OpenResult {
    let Some(file) = allow_not_found(disk.open_file(name))? else { return Ok(None) };
    if file.get_length()? < min_length.max(BLOCK_SIZE as u64) {
        return Ok(None);
    }
    Ok(is_match(&*file)?.then_some(file))
}

fn allow_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
