//! Allocates the extents of a table file.

use std::ops::Range;

use rangemap::RangeSet;

use crate::disk::BLOCK_SIZE;

/// The first block holds the file's header.
const ALL_OFFSETS: Range<u64> = BLOCK_SIZE as u64..u64::MAX;

pub struct SpaceMap {
    free: RangeSet<u64>,
    /// The part of `free` that may still occupy blocks of the file system. Writing there is cheaper
    /// than writing to a hole, and succeeds on a full disk.
    spare: RangeSet<u64>,
    spare_bytes: u64,
}

impl SpaceMap {
    /// # Panics
    /// Panics if two of `used_extents` overlap (PAGE-3).
    pub fn new(used_extents: impl Iterator<Item = Range<u64>>, file_length: u64) -> SpaceMap {
        let mut free = RangeSet::from([ALL_OFFSETS]);
        for extent in used_extents {
            let is_free = free.get(&extent.start).is_some_and(|gap| extent.end <= gap.end);
            assert!(is_free, "PAGE-3 violated: {extent:?} is used twice");
            free.remove(extent);
        }
        let mut spare = free.clone();
        spare.remove(file_length..u64::MAX);
        let spare_bytes = spare.iter().map(|extent| extent.end - extent.start).sum();
        SpaceMap { free, spare, spare_bytes }
    }

    pub fn get_spare_bytes(&self) -> u64 {
        self.spare_bytes
    }

    /// Returns the lowest spare extent of `length` bytes, or else the lowest free one.
    pub fn allocate_extent(&mut self, length: u64) -> Range<u64> {
        let mut gaps = self.spare.iter().chain(self.free.iter());
        let gap = gaps.find(|gap| gap.end - gap.start >= length).expect("the last gap is endless");
        let extent = gap.start..gap.start + length;
        self.reserve_extent(&extent);
        extent
    }

    /// Reserves the smallest spare extents, up to `max_count` of them, until at most `kept_bytes`
    /// are spare.
    pub fn reserve_spare_extents(&mut self, kept_bytes: u64, max_count: usize) -> Vec<Range<u64>> {
        let mut extents = Vec::from_iter(self.spare.iter().cloned());
        extents.sort_by_key(|extent| extent.end - extent.start);
        extents.truncate(max_count);
        extents.retain(|extent| {
            let is_excess = self.spare_bytes > kept_bytes;
            if is_excess {
                self.reserve_extent(extent);
            }
            is_excess
        });
        extents
    }

    pub fn free_extent(&mut self, extent: Range<u64>) {
        self.free_hole(extent.clone());
        self.spare_bytes += extent.end - extent.start;
        self.spare.insert(extent);
    }

    /// Frees an extent whose blocks were returned to the file system.
    pub fn free_hole(&mut self, extent: Range<u64>) {
        assert!(!self.free.overlaps(&extent), "PAGE-3 violated: {extent:?} is freed twice");
        self.free.insert(extent);
    }

    fn reserve_extent(&mut self, extent: &Range<u64>) {
        for spare in self.spare.overlapping(extent) {
            self.spare_bytes -= spare.end.min(extent.end) - spare.start.max(extent.start);
        }
        self.spare.remove(extent.clone());
        self.free.remove(extent.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "PAGE-3 violated")]
    fn detects_extent_that_is_used_twice() {
        SpaceMap::new([4096..12288, 8192..16384].into_iter(), 16384);
    }

    #[test]
    fn prefers_spare_extents_to_holes() {
        let mut space = SpaceMap::new([8192..12288, 20480..24576].into_iter(), 24576);
        assert_eq!(space.get_spare_bytes(), 12288);
        let holes = space.reserve_spare_extents(8192, usize::MAX);
        holes.into_iter().for_each(|extent| space.free_hole(extent));
        let offsets = [(); 4].map(|()| space.allocate_extent(4096).start);
        assert_eq!((offsets, space.get_spare_bytes()), ([12288, 16384, 4096, 24576], 0));
    }
}
