//! The open page files, behind a bounded write-back cache.
//!
//! Only changed pages enter the cache, so that a page that changes often costs no system call per
//! change. Reads rely on the kernel's cache.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use celldb_protocol::{GroupId, PAGE_SIZE, Page};
use rustc_hash::FxHashMap;

use super::layout::{Slot, get_slot_offset};
use crate::DiskFile;

const MAX_WRITTEN_SLOT_COUNT: usize = 1 << 18;

struct Frame {
    key: Option<(GroupId, Slot)>,
    is_dirty: bool,
    /// Whether the page changed again since the clock hand last passed it.
    is_referenced: bool,
    page: Box<Page>,
}

pub struct PageCache {
    files: BTreeMap<GroupId, Arc<dyn DiskFile>>,
    /// The slots that were written to each file since [`Self::take_written_slots`].
    written_slots: FxHashMap<GroupId, Vec<Slot>>,
    frames: Vec<Frame>,
    frame_indexes: FxHashMap<(GroupId, Slot), usize>,
    clock_hand: usize,
    capacity: usize,
    hit_counter: metrics::Counter,
    miss_counter: metrics::Counter,
}

impl PageCache {
    pub fn new(capacity: usize) -> PageCache {
        PageCache {
            files: BTreeMap::new(),
            written_slots: FxHashMap::default(),
            frames: Vec::new(),
            frame_indexes: FxHashMap::default(),
            clock_hand: 0,
            capacity: capacity.max(1),
            hit_counter: metrics::counter!("celldb_log_page_hits_total"),
            miss_counter: metrics::counter!("celldb_log_page_misses_total"),
        }
    }

    pub fn add_file(&mut self, group: GroupId, file: Arc<dyn DiskFile>) {
        self.files.insert(group, file);
    }

    pub fn get_file(&self, group: GroupId) -> Arc<dyn DiskFile> {
        self.files[&group].clone()
    }

    /// Closes the group's file and discards its changes.
    pub fn remove_file(&mut self, group: GroupId) {
        self.files.remove(&group);
        self.written_slots.remove(&group);
        for frame in &mut self.frames {
            if let Some(key) = frame.key.take_if(|key| key.0 == group) {
                self.frame_indexes.remove(&key);
                (frame.is_dirty, frame.is_referenced) = (false, false);
            }
        }
    }

    /// Returns a page for changing. If `is_overwrite`, its content is unspecified.
    pub fn get_page_mut(
        &mut self,
        group: GroupId,
        slot: Slot,
        is_overwrite: bool,
    ) -> io::Result<&mut Page> {
        let key = (group, slot);
        let cached_index = self.frame_indexes.get(&key).copied();
        let index = cached_index.map_or_else(|| self.allocate_frame(), Ok)?;
        self.hit_counter.increment(cached_index.is_some().into());
        let frame = &mut self.frames[index];
        if cached_index.is_none() {
            frame.key = Some(key);
            self.frame_indexes.insert(key, index);
            if !is_overwrite {
                self.miss_counter.increment(1);
                read_slots(&*self.files[&group], slot, &mut *frame.page)?;
            }
        }
        (frame.is_dirty, frame.is_referenced) = (true, cached_index.is_some());
        Ok(&mut frame.page)
    }

    /// Returns the unverified content of `slots`, reading adjacent slots in one system call.
    pub fn read_pages(&self, group: GroupId, slots: &[Slot]) -> Vec<Bytes> {
        let find_frame = |slot: Slot| self.frame_indexes.get(&(group, slot));
        let is_one_read = |left: &Slot, right: &Slot| {
            left + 1 == *right && find_frame(*left).is_none() && find_frame(*right).is_none()
        };
        let mut pages = Vec::with_capacity(slots.len());
        for run in slots.chunk_by(is_one_read) {
            let mut buffer = vec![0; run.len() * PAGE_SIZE];
            match find_frame(run[0]) {
                Some(index) => {
                    self.hit_counter.increment(1);
                    buffer.copy_from_slice(&*self.frames[*index].page);
                }
                None => {
                    self.miss_counter.increment(run.len() as u64);
                    if let Err(error) = read_slots(&*self.files[&group], run[0], &mut buffer) {
                        tracing::warn!(%group, slot = run[0], %error, "cannot read from a page file");
                        buffer.fill(0);
                    }
                }
            }
            let mut buffer = Bytes::from(buffer);
            pages.extend(run.iter().map(|_| buffer.split_to(PAGE_SIZE)));
        }
        pages
    }

    pub fn list_dirty_slots(&self, group: GroupId) -> Vec<Slot> {
        let keys = self.frames.iter().filter(|frame| frame.is_dirty).filter_map(|frame| frame.key);
        let mut slots: Vec<_> = keys.filter(|key| key.0 == group).map(|(_, slot)| slot).collect();
        slots.sort_unstable();
        slots
    }

    /// Writes the page to its file if it has changed. It is not durable until the file is synced.
    /// Returns `false` if the disk is full, since waiting for space would delay fetches.
    pub fn try_write_back(&mut self, group: GroupId, slot: Slot) -> io::Result<bool> {
        let Some(&index) = self.frame_indexes.get(&(group, slot)) else { return Ok(true) };
        match self.write_frame(index, DiskFile::try_write_at) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns the slots of `group` that were written since the last call, up to a limit, in any
    /// order and with repetitions.
    pub fn take_written_slots(&mut self, group: GroupId) -> Vec<Slot> {
        self.written_slots.remove(&group).unwrap_or_default()
    }

    fn write_frame(
        &mut self,
        index: usize,
        write: impl Fn(&(dyn DiskFile + 'static), u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let frame = &mut self.frames[index];
        if frame.is_dirty
            && let Some((group, slot)) = frame.key
        {
            write(&*self.files[&group], get_slot_offset(slot), &*frame.page)?;
            frame.is_dirty = false;
            let written_slots = self.written_slots.entry(group).or_default();
            if written_slots.len() < MAX_WRITTEN_SLOT_COUNT {
                written_slots.push(slot);
            }
        }
        Ok(())
    }

    fn allocate_frame(&mut self) -> io::Result<usize> {
        if self.frames.len() < self.capacity {
            let page = Box::new([0; PAGE_SIZE]);
            self.frames.push(Frame { key: None, is_dirty: false, is_referenced: false, page });
            return Ok(self.frames.len() - 1);
        }
        loop {
            let index = self.clock_hand;
            self.clock_hand = (index + 1) % self.capacity;
            if !std::mem::take(&mut self.frames[index].is_referenced) {
                self.write_frame(index, DiskFile::write_at)?;
                if let Some(key) = self.frames[index].key.take() {
                    self.frame_indexes.remove(&key);
                }
                return Ok(index);
            }
        }
    }
}

/// Pages past the end of the file become zeros, which fail verification and are repaired from a
/// peer. Any other error is returned: writing such a page back could destroy the only copy.
fn read_slots(file: &dyn DiskFile, slot: Slot, buffer: &mut [u8]) -> io::Result<()> {
    match file.read_at(get_slot_offset(slot), buffer) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            buffer.fill(0);
            Ok(())
        }
        result => result,
    }
}
