//! Chooses where an overfull page splits. See `journal/page-splits.md`.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use crate::node::{NodeType, get_cell_space, sum_cell_space};

/// Returns the cells of each resulting page. Except in the leaves of a table, one cell between two
/// pages belongs to neither, and moves to the parent.
///
/// `run_index` is the index of a new cell that continues an ascending run. The split is then at that
/// cell, which leaves the left page full. Any other split is in the middle.
pub(crate) fn partition_cells(
    node_type: NodeType,
    cells: &[&[u8]],
    run_index: Option<usize>,
) -> Option<SmallVec<[Range<usize>; 3]>> {
    let divider_count = usize::from(!node_type.is_table_leaf());
    let is_valid = |range: &Range<usize>| {
        !range.is_empty() && sum_cell_space(&cells[range.clone()]) <= node_type.get_capacity()
    };
    let middle = count_fitting_cells(cells, sum_cell_space(cells) / 2);
    let run_end = run_index.filter(|&index| index > middle).map(|index| match index + 1 {
        // The cells after the run move away, so that it continues at the end of a page.
        end if end + divider_count < cells.len() => end,
        _ => cells.len() - 1 - divider_count,
    });
    for end in run_end.into_iter().chain([middle, middle + 1]) {
        let ranges: SmallVec<_> = smallvec![0..end, end + divider_count..cells.len()];
        if end < cells.len() && ranges.iter().all(is_valid) {
            return Some(ranges);
        }
    }
    // A row that nearly fills a page can need three pages, or one if it leaves the first page.
    let (mut ranges, mut start) = (SmallVec::new(), 0);
    while start < cells.len() {
        let end = start + count_fitting_cells(&cells[start..], node_type.get_capacity());
        if end == start || !node_type.is_table_leaf() {
            return None;
        }
        ranges.push(start..end);
        start = end;
    }
    Some(ranges)
}

fn count_fitting_cells(cells: &[&[u8]], capacity: usize) -> usize {
    let mut size = 0;
    let is_fitting = |cell: &&&[u8]| {
        size += get_cell_space(cell);
        size <= capacity
    };
    cells.iter().take_while(is_fitting).count()
}
