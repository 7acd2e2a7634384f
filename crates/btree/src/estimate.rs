//! Estimates the size of a range from three descents: to its ends, and to a leaf between them.

use celldb_sql_types::SqlResult;

use crate::pages::create_page_error;
use crate::search::{Frame, find_path};
use crate::{PageId, PageSource, Position, TreeKind};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RangeEstimate {
    /// Exact if the range has at most two leaves, or three with one parent.
    pub entry_count: f64,
    pub leaf_count: f64,
    /// The number of levels of the tree.
    pub depth: usize,
}

/// Estimates the entries between `start` and `end`. There are none if `end` precedes `start`.
pub fn estimate_range(
    pages: &dyn PageSource,
    root: PageId,
    start: Position,
    end: Position,
) -> SqlResult<RangeEstimate> {
    let (start, end) = (find_path(pages, root, start)?, find_path(pages, root, end)?);
    let depth = start.len();
    let mut estimate = RangeEstimate { entry_count: 0.0, leaf_count: 1.0, depth };
    let fork_level = start.iter().zip(&end).position(|(start, end)| start.index != end.index);
    let Some(fork_level) = fork_level.filter(|&level| start[level].index < end[level].index) else {
        return Ok(estimate);
    };
    if end.len() != depth {
        return Err(create_page_error(root));
    }
    // The cells of both paths that are within the range.
    let count_cells = |level: usize| match level == fork_level {
        true => end[level].index - start[level].index,
        false => start[level].get_cell_count() - start[level].index + end[level].index,
    };
    let count_inner_children = |level| count_cells(level) - usize::from(level == fork_level);

    // The pages at the ends of a tree are often nearly empty, so an inner subtree is the sample.
    let sample_level = (fork_level..depth - 1).find(|&level| count_inner_children(level) > 0);
    let mut sample = Default::default();
    if let Some(level) = sample_level {
        let (start, end) = (&start[level], &end[level]);
        let child = match level == fork_level {
            true => start.get_child(start.index.midpoint(end.index)),
            false if end.index > 0 => end.get_child(end.index / 2),
            false => start.get_child((start.index + 1).midpoint(start.get_cell_count())),
        };
        sample = find_path(pages, child?, Position::Fraction(0.45))?;
    }
    let is_index = start[0].get_tree_kind() == TreeKind::Index;
    let count_entries = |frame: &Frame, cell_count: usize| match frame.is_leaf() || is_index {
        true => cell_count as f64,
        false => 0.0,
    };
    // The size of a subtree below the current level.
    let (mut subtree_entry_count, mut subtree_leaf_count) = (0.0, 0.0);
    for level in (fork_level..depth).rev() {
        let child_count = count_inner_children(level) as f64;
        estimate.entry_count +=
            count_entries(&start[level], count_cells(level)) + child_count * subtree_entry_count;
        estimate.leaf_count += child_count * subtree_leaf_count;
        if let Some(frame) = sample.pop() {
            let fanout = (frame.get_cell_count() + 1) as f64;
            subtree_entry_count =
                count_entries(&frame, frame.get_cell_count()) + fanout * subtree_entry_count;
            subtree_leaf_count = (fanout * subtree_leaf_count).max(1.0);
        }
    }
    estimate.leaf_count += f64::from(fork_level < depth - 1);
    Ok(estimate)
}
