//! An in-memory [`Disk`] that loses power, fails operations, flips bits and rolls back.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::Rng;
use rand::seq::IteratorRandom;

use super::{BLOCK_SIZE, Disk, DiskFile};

/// The unit that a power loss never tears.
const SECTOR_SIZE: usize = 512;

/// Clones share one disk, so a test keeps a clone to inject faults.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

/// The durable content of a [`SimulatedDisk`] at one moment.
#[derive(Clone, Default)]
pub struct DiskSnapshot(BTreeMap<String, Content>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFailure {
    /// One operation fails.
    Transient,
    /// Every operation fails until [`SimulatedDisk::clear_failure`] or a power loss.
    Persistent,
}

type Inode = u64;

#[derive(Default)]
struct DiskState {
    files: BTreeMap<Inode, FileState>,
    next_inode: Inode,
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced_renames: Vec<Rename>,
    operation_count: u64,
    failure: Option<(u64, DiskFailure)>,
}

/// A directory change. Creation has no `old_name`, and removal has no `new_name`.
struct Rename {
    inode: Inode,
    old_name: Option<String>,
    new_name: Option<String>,
}

#[derive(Default)]
struct FileState {
    current: Content,
    durable: Content,
    unsynced_changes: Vec<Change>,
    /// A read of the byte at one of these offsets fails, until it is overwritten.
    unreadable_offsets: BTreeSet<u64>,
}

enum Change {
    Write { offset: u64, data: Vec<u8> },
    SetLength(u64),
    Discard { offset: u64, length: u64 },
}

/// A sparse byte array whose clones share unchanged blocks.
#[derive(Clone, Default)]
struct Content {
    blocks: BTreeMap<u64, Arc<[u8; BLOCK_SIZE]>>,
    length: u64,
}

impl SimulatedDisk {
    pub fn new() -> SimulatedDisk {
        SimulatedDisk::default()
    }

    /// Returns the number of [`Disk`] and [`DiskFile`] calls so far.
    pub fn get_operation_count(&self) -> u64 {
        self.lock().operation_count
    }

    /// Lets `operation_count` more operations succeed, and then fails.
    pub fn fail_after(&self, operation_count: u64, failure: DiskFailure) {
        let mut state = self.lock();
        state.failure = Some((state.operation_count + operation_count, failure));
    }

    pub fn clear_failure(&self) {
        self.lock().failure = None;
    }

    /// Keeps, drops or tears each unsynced change. Open files become invalid.
    pub fn lose_power(&self, random: &mut impl Rng) {
        let mut state = self.lock();
        for rename in std::mem::take(&mut state.unsynced_renames) {
            if random.random_bool(0.5) {
                rename.apply(&mut state.durable_names);
            }
        }
        for file in state.files.values_mut() {
            for change in file.unsynced_changes.drain(..) {
                match (random.random_range(0..3), change) {
                    (0, _) => {}
                    (1, Change::Write { offset, data }) => file.durable.tear(offset, &data, random),
                    (_, change) => file.durable.apply(&change),
                }
            }
        }
        let snapshot = state.take_snapshot();
        state.restore_snapshot(&snapshot);
    }

    /// Inverts one random bit of written data. Returns the file's name, or `None` without data.
    pub fn flip_random_bit(&self, random: &mut impl Rng) -> Option<String> {
        let state = self.lock();
        let blocks = state.names.iter().flat_map(|(name, inode)| {
            let blocks = &state.files[inode].current.blocks;
            blocks.iter().map(move |(index, block)| (name, index, block))
        });
        let (name, index, block) = blocks.choose(random)?;
        // Blocks are often mostly padding, in which a flipped bit tests nothing.
        let last_used_byte = block.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        let offset = index * BLOCK_SIZE as u64 + random.random_range(0..=last_used_byte) as u64;
        let name = name.clone();
        drop(state);
        self.flip_bit(&name, offset, random.random_range(0..8));
        Some(name)
    }

    /// Inverts bit `bit` of the byte at `offset`, if the file `name` has such a byte.
    pub fn flip_bit(&self, name: &str, offset: u64, bit: u8) {
        let mut state = self.lock();
        let Some(inode) = state.names.get(name).copied() else { return };
        let Some(file) = state.files.get_mut(&inode) else { return };
        for content in [&mut file.current, &mut file.durable] {
            if offset < content.length {
                let mut byte = [0];
                content.read(offset, &mut byte);
                content.write(offset, &[byte[0] ^ (1 << bit)]);
            }
        }
    }

    /// Makes every read of the byte at `offset` of the file `name` fail, or succeed again.
    pub fn set_unreadable(&self, name: &str, offset: u64, is_unreadable: bool) {
        let mut state = self.lock();
        let file = state.find_inode(name).and_then(|inode| state.get_file(inode));
        let offsets = &mut file.expect("the file `name` exists").unreadable_offsets;
        if is_unreadable {
            offsets.insert(offset)
        } else {
            offsets.remove(&offset)
        };
    }

    pub fn take_snapshot(&self) -> DiskSnapshot {
        self.lock().take_snapshot()
    }

    /// Replaces the whole content; the default snapshot is an empty disk. Open files become invalid.
    pub fn restore_snapshot(&self, snapshot: &DiskSnapshot) {
        self.lock().restore_snapshot(snapshot);
    }

    /// Returns the bytes that all files occupy, not counting holes and blocks never written.
    pub fn get_allocated_bytes(&self) -> u64 {
        let state = self.lock();
        let block_counts =
            state.names.values().map(|inode| state.files[inode].current.blocks.len());
        (block_counts.sum::<usize>() * BLOCK_SIZE) as u64
    }

    fn lock(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().expect("a panic poisoned the simulated disk")
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock();
        state.count_operation()?;
        Ok(state)
    }
}

impl DiskState {
    fn count_operation(&mut self) -> io::Result<()> {
        let index = self.operation_count;
        self.operation_count += 1;
        let is_failing = self.failure.is_some_and(|(first_index, failure)| match failure {
            DiskFailure::Transient => index == first_index,
            DiskFailure::Persistent => index >= first_index,
        });
        if is_failing {
            return Err(io::Error::other(format!("injected failure of disk operation {index}")));
        }
        Ok(())
    }

    fn add_file(&mut self, file: FileState) -> Inode {
        self.next_inode += 1;
        self.files.insert(self.next_inode, file);
        self.next_inode
    }

    fn find_inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn get_file(&mut self, inode: Inode) -> io::Result<&mut FileState> {
        self.files.get_mut(&inode).ok_or_else(|| io::ErrorKind::StaleNetworkFileHandle.into())
    }

    fn rename(&mut self, inode: Inode, old_name: Option<&str>, new_name: Option<&str>) {
        let (old_name, new_name) = (old_name.map(String::from), new_name.map(String::from));
        let rename = Rename { inode, old_name, new_name };
        rename.apply(&mut self.names);
        self.unsynced_renames.push(rename);
    }

    fn take_snapshot(&self) -> DiskSnapshot {
        let get_content = |inode| self.files[inode].durable.clone();
        let names = self.durable_names.iter();
        DiskSnapshot(names.map(|(name, inode)| (name.clone(), get_content(inode))).collect())
    }

    fn restore_snapshot(&mut self, snapshot: &DiskSnapshot) {
        let (next_inode, operation_count) = (self.next_inode, self.operation_count);
        *self = DiskState { next_inode, operation_count, ..DiskState::default() };
        for (name, content) in &snapshot.0 {
            let (current, durable) = (content.clone(), content.clone());
            let inode = self.add_file(FileState { current, durable, ..FileState::default() });
            self.names.insert(name.clone(), inode);
        }
        self.durable_names = self.names.clone();
    }
}

impl Rename {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(old_name) = &self.old_name {
            names.retain(|name, inode| name != old_name && *inode != self.inode);
        }
        if let Some(new_name) = &self.new_name {
            names.insert(new_name.clone(), self.inode);
        }
    }
}

/// Splits `length` bytes at `offset` on multiples of `unit`, into ranges relative to `offset`.
fn split_aligned(
    offset: u64,
    length: usize,
    unit: usize,
) -> impl Iterator<Item = std::ops::Range<usize>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let end = length.min(start + unit - (offset as usize + start) % unit);
        (start < length).then(|| std::mem::replace(&mut start, end)..end)
    })
}

/// Returns the block index and the offset within that block.
fn locate_byte(offset: u64) -> (u64, usize) {
    (offset / BLOCK_SIZE as u64, offset as usize % BLOCK_SIZE)
}

impl Content {
    fn read(&self, offset: u64, buffer: &mut [u8]) {
        for range in split_aligned(offset, buffer.len(), BLOCK_SIZE) {
            let (index, start) = locate_byte(offset + range.start as u64);
            let part = &mut buffer[range];
            match self.blocks.get(&index) {
                Some(block) => part.copy_from_slice(&block[start..start + part.len()]),
                None => part.fill(0),
            }
        }
    }

    fn write(&mut self, offset: u64, data: &[u8]) {
        for range in split_aligned(offset, data.len(), BLOCK_SIZE) {
            let (index, start) = locate_byte(offset + range.start as u64);
            let part = &data[range];
            if part == [0; BLOCK_SIZE] {
                self.blocks.remove(&index);
            } else {
                let block = self.blocks.entry(index).or_insert_with(|| Arc::new([0; BLOCK_SIZE]));
                Arc::make_mut(block)[start..start + part.len()].copy_from_slice(part);
            }
        }
        self.length = self.length.max(offset + data.len() as u64);
    }

    fn tear(&mut self, offset: u64, data: &[u8], random: &mut impl Rng) {
        for range in split_aligned(offset, data.len(), SECTOR_SIZE) {
            if random.random_bool(0.5) {
                self.write(offset + range.start as u64, &data[range]);
            }
        }
    }

    fn apply(&mut self, change: &Change) {
        match *change {
            Change::Write { offset, ref data } => self.write(offset, data),
            Change::SetLength(length) => {
                let (index, start) = locate_byte(length);
                self.blocks.split_off(&length.div_ceil(BLOCK_SIZE as u64));
                if let Some(block) = self.blocks.get_mut(&index) {
                    Arc::make_mut(block)[start..].fill(0);
                }
                self.length = length;
            }
            Change::Discard { offset, length } => {
                let indexes = offset.div_ceil(BLOCK_SIZE as u64)..locate_byte(offset + length).0;
                self.blocks.retain(|index, _| !indexes.contains(index));
            }
        }
    }
}

impl Disk for SimulatedDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.start_operation()?;
        let inode = state.add_file(FileState::default());
        state.rename(inode, None, Some(name));
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode }))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let inode = self.start_operation()?.find_inode(name)?;
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.start_operation()?.names.keys().cloned().collect())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let inode = state.find_inode(old_name)?;
        state.rename(inode, Some(old_name), Some(new_name));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let inode = state.find_inode(name)?;
        state.rename(inode, Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.start_operation()?;
        state.unsynced_renames.clear();
        state.durable_names = state.names.clone();
        Ok(())
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: Inode,
}

impl SimulatedFile {
    fn apply(&self, change: Change) -> io::Result<()> {
        let mut state = self.disk.start_operation()?;
        let file = state.get_file(self.inode)?;
        if let Change::Write { offset, data } = &change {
            let range = *offset..offset + data.len() as u64;
            file.unreadable_offsets.retain(|offset| !range.contains(offset));
        }
        file.current.apply(&change);
        file.unsynced_changes.push(change);
        Ok(())
    }
}

impl DiskFile for SimulatedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.start_operation()?;
        let FileState { current: content, unreadable_offsets, .. } = state.get_file(self.inode)?;
        if unreadable_offsets.range(offset..offset + buffer.len() as u64).next().is_some() {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        if offset + buffer.len() as u64 > content.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        content.read(offset, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.apply(Change::Write { offset, data: data.to_vec() })
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.disk.lock();
        let result = state.count_operation();
        let is_transient = matches!(state.failure, Some((_, DiskFailure::Transient)));
        let file = state.get_file(self.inode)?;
        if result.is_ok() {
            for change in file.unsynced_changes.drain(..) {
                file.durable.apply(&change);
            }
        } else if is_transient {
            // Like Linux, mark the pages clean: they stay readable, and no later sync writes them.
            file.unsynced_changes.retain(|change| !matches!(change, Change::Write { .. }));
        }
        result
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.start_operation()?.get_file(self.inode)?.current.length)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.apply(Change::SetLength(length))
    }

    fn discard_range(&self, offset: u64, length: u64) -> io::Result<()> {
        self.apply(Change::Discard { offset, length })
    }
}
