//! Detects scans, and chooses the pages to fetch before SQLite reads them.

use std::cell::Cell;

use celldb_protocol::PageNumber;

/// A miss continues a scan if it is at most this many pages past the previous fetch. The pages of a
/// table are interleaved with those of its indexes and of other tables.
const MAX_SCAN_GAP: u32 = 16;
pub(super) const MAX_READ_AHEAD: u32 = 255;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The first page and the read-ahead of the last fetch that SQLite has needed.
    last_fetch: Cell<Option<(PageNumber, u32)>>,
    /// The first page of the window that a long scan has requested in advance.
    next_window: Cell<Option<PageNumber>>,
}

impl ReadAhead {
    pub fn reset(&self) {
        self.last_fetch.set(None);
        self.next_window.set(None);
    }

    /// Returns 0 for an isolated miss, and a window that quadruples while misses ascend.
    pub fn record_miss(&self, page_number: PageNumber) -> u32 {
        let read_ahead = match self.last_fetch.get() {
            Some((first, read_ahead))
                if page_number > first && page_number - first <= read_ahead + MAX_SCAN_GAP =>
            {
                (read_ahead * 4 + 3).min(MAX_READ_AHEAD)
            }
            _ => 0,
        };
        self.last_fetch.set(Some((page_number, read_ahead)));
        if read_ahead == MAX_READ_AHEAD {
            self.next_window.set(Some(page_number));
        }
        read_ahead
    }

    /// Returns the first page of a window to fetch in the background, if the scan has just entered
    /// the window before it. The transfer then overlaps with the scan.
    pub fn record_read(&self, page_number: PageNumber) -> Option<PageNumber> {
        let first = self.next_window.get()?;
        if page_number.checked_sub(first)? > MAX_READ_AHEAD {
            return None;
        }
        self.last_fetch.set(Some((first, MAX_READ_AHEAD)));
        self.next_window.set(first.checked_add(MAX_READ_AHEAD + 1));
        self.next_window.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stays_one_window_ahead_of_a_long_scan() {
        let read_ahead = ReadAhead::default();
        let misses = [100, 101, 105, 121].map(|page| read_ahead.record_miss(page));
        assert_eq!(misses, [0, 3, 15, 63]);
        assert_eq!(read_ahead.record_read(122), None);
        assert_eq!(read_ahead.record_miss(185), MAX_READ_AHEAD);
        let windows: Vec<_> = (185..700).filter_map(|page| read_ahead.record_read(page)).collect();
        assert_eq!(windows, [441, 697, 953]);
        assert_eq!([5, 9000].map(|page| read_ahead.record_read(page)), [None, None]);
    }
}
