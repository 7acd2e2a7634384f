//! Changes the cells of a page, and splits or merges pages up to the root as that requires.

use celldb_sql_types::SqlResult;
use smallvec::SmallVec;

use crate::node::*;
use crate::node_edit::{NodeEditor, has_room};
use crate::overflow::CellBuffer;
use crate::pages::{OrCorrupt, create_page_error};
use crate::search::{Frame, Path};
use crate::split::partition_cells;
use crate::varint::put_varint;
use crate::{PageId, PageSink};

/// A page with less than this part in use merges with a sibling, if the result is not too full.
const MIN_USED_PERCENT: usize = 33;
/// Leaves room after a merge, so that alternating inserts and deletes do not split and merge.
const MAX_MERGED_PERCENT: usize = 90;

/// A [`Frame`] without its page, whose reference would force a copy at each write.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub page_id: PageId,
    pub index: usize,
}

pub(crate) type Steps = SmallVec<[Step; 6]>;

pub(crate) fn release_path(path: Path) -> Steps {
    path.iter().map(|frame| Step { page_id: frame.page_id, index: frame.index }).collect()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Edit {
    Insert,
    Replace,
}

/// The future content of a page, which may exceed it.
struct Content<'a> {
    node_type: NodeType,
    cells: &'a [&'a [u8]],
    last_child: PageId,
    /// See [`partition_cells`].
    run_index: Option<usize>,
}

pub(crate) fn edit_node(
    pages: &mut dyn PageSink,
    page_id: PageId,
    edit: impl FnOnce(&mut NodeEditor) -> Option<()>,
) -> SqlResult<()> {
    edit(&mut NodeEditor::new(pages.modify_page(page_id)?, page_id)).or_corrupt(page_id)
}

pub(crate) fn create_interior_cell(child: PageId, key: &[u8]) -> CellBuffer {
    let mut cell = CellBuffer::from_slice(&child.to_be_bytes());
    cell.extend_from_slice(key);
    cell
}

/// Writes `new_cells` at the end of `path`. Returns whether a split has made `path` invalid.
pub(crate) fn write_cells(
    pages: &mut dyn PageSink,
    path: &[Step],
    edit: Edit,
    new_cells: &[&[u8]],
) -> SqlResult<bool> {
    let Step { page_id, index } = path[path.len() - 1];
    let frame = Frame::read(pages, page_id)?;
    let node = frame.get_node();
    let removed = index..index + usize::from(edit == Edit::Replace);
    if removed.end > node.get_cell_count() {
        return Err(create_page_error(page_id));
    }
    let mut added_size = sum_cell_space(new_cells);
    if edit == Edit::Replace {
        let old_cell = node.get_cell(index).or_corrupt(page_id)?.bytes;
        if let [cell] = new_cells
            && cell.len() == old_cell.len()
        {
            if *cell != old_cell {
                drop(frame);
                edit_node(pages, page_id, |editor| editor.overwrite_cell(index, cell))?;
            }
            return Ok(false);
        }
        added_size = added_size.saturating_sub(get_cell_space(old_cell));
    }
    if has_room(node, added_size).or_corrupt(page_id)? {
        drop(frame);
        edit_node(pages, page_id, |editor| {
            removed.into_iter().try_for_each(|index| editor.remove_cell(index))?;
            (index..).zip(new_cells).try_for_each(|(index, cell)| editor.insert_cell(index, cell))
        })?;
        return Ok(false);
    }
    // The newest cell of a page has the lowest offset.
    let is_run = edit == Edit::Insert
        && index > 0
        && (node.get_cell_offset(index - 1) == node.get_content_start()
            || (node.get_type().kind == TreeKind::Table && index == node.get_cell_count()));
    let mut cells = node.list_cells().or_corrupt(page_id)?;
    cells.splice(removed, new_cells.iter().copied());
    let content = Content {
        node_type: node.get_type(),
        cells: &cells,
        last_child: node.get_last_child().or_corrupt(page_id)?,
        run_index: is_run.then_some(index),
    };
    split_page(pages, path, content, index).map(|()| true)
}

/// Distributes `content` over the page at the end of `path` and new pages to its right. The first
/// `unchanged_count` cells are already in that page.
fn split_page(
    pages: &mut dyn PageSink,
    path: &[Step],
    content: Content,
    unchanged_count: usize,
) -> SqlResult<()> {
    let Content { node_type, cells, last_child, run_index } = content;
    let (old_id, ancestors) = (path[path.len() - 1].page_id, &path[..path.len() - 1]);
    let mut dividers = SmallVec::<[CellBuffer; 2]>::new();
    let mut page_id = old_id;
    for range in partition_cells(node_type, cells, run_index).or_corrupt(old_id)? {
        let next_cell = cells.get(range.end);
        let last_child = match next_cell {
            Some(cell) if !node_type.is_leaf => read_u32(cell, 0).or_corrupt(old_id)?,
            _ => last_child,
        };
        // A root keeps its page id, so all of its cells move.
        let is_new_page = range.start > 0 || ancestors.is_empty();
        if is_new_page {
            page_id = pages.allocate_page()?;
            pages.reset_page(page_id)?;
        }
        if !is_new_page && run_index.is_some() && range.end <= unchanged_count {
            truncate_page(pages, page_id, range.end, last_child)?;
        } else {
            let cells = &cells[range.clone()];
            edit_node(pages, page_id, |editor| editor.fill_page(node_type, cells, last_child))?;
        }
        let Some(next_cell) = next_cell else { break };
        let mut divider = create_interior_cell(page_id, &[]);
        if node_type.is_table_leaf() {
            let last_cell = node_type.parse_cell(cells[range.end - 1]).or_corrupt(old_id)?;
            put_varint(&mut divider, last_cell.rowid as u64);
        } else {
            divider.extend_from_slice(&next_cell[node_type.get_child_size()..]);
        }
        dividers.push(divider);
    }
    let dividers: SmallVec<[&[u8]; 2]> = dividers.iter().map(|cell| &cell[..]).collect();
    let Some(parent) = ancestors.last() else {
        let root_type = NodeType { is_leaf: false, ..node_type };
        return edit_node(pages, old_id, |editor| editor.fill_page(root_type, &dividers, page_id));
    };
    edit_node(pages, parent.page_id, |editor| editor.set_child(parent.index, page_id))?;
    write_cells(pages, ancestors, Edit::Insert, &dividers).map(drop)
}

/// Keeps the first `cell_count` cells where they are.
fn truncate_page(
    pages: &mut dyn PageSink,
    page_id: PageId,
    cell_count: usize,
    last_child: PageId,
) -> SqlResult<()> {
    let frame = Frame::read(pages, page_id)?;
    let (removed, is_leaf) = (cell_count..frame.get_cell_count(), frame.is_leaf());
    drop(frame);
    if removed.is_empty() && is_leaf {
        return Ok(());
    }
    edit_node(pages, page_id, |editor| {
        removed.rev().try_for_each(|index| editor.remove_cell(index))?;
        if is_leaf { Some(()) } else { editor.set_child(cell_count, last_child) }
    })
}

/// Merges the page at the end of `path`, which has lost a cell, and then its ancestors, for as long
/// as they are underfull. Afterwards only a root can be without cells.
pub(crate) fn merge_underfull_pages(pages: &mut dyn PageSink, mut path: Steps) -> SqlResult<()> {
    while let [.., parent, Step { page_id, .. }] = path[..] {
        let frame = Frame::read(pages, page_id)?;
        let node_type = frame.get_node().get_type();
        let used_bytes = frame.get_node().count_used_bytes().or_corrupt(page_id)?;
        let is_empty = frame.get_cell_count() == 0;
        drop(frame);
        if used_bytes * 100 >= node_type.get_capacity() * MIN_USED_PERCENT {
            return Ok(());
        }
        // Only the first page can have a single child, which did not fit in it.
        if Frame::read(pages, parent.page_id)?.get_cell_count() > 0 {
            if is_empty && node_type.is_table_leaf() {
                unlink_child(pages, parent)?;
                pages.free_page(page_id)?;
            } else if !merge_with_sibling(pages, &mut path, is_empty)? {
                return Ok(());
            }
        }
        path.pop();
    }
    collapse_root(pages, path[0].page_id)
}

/// Removes a child and an adjacent divider from an interior page of a table.
fn unlink_child(pages: &mut dyn PageSink, Step { page_id, index }: Step) -> SqlResult<()> {
    let parent = Frame::read(pages, page_id)?;
    let (divider_index, sibling_index) = if index > 0 { (index - 1, index - 1) } else { (0, 1) };
    let sibling = parent.get_child(sibling_index)?;
    drop(parent);
    join_children(pages, Step { page_id, index: divider_index }, sibling)
}

/// Replaces the cell at `divider` and the children on both of its sides with `child`.
fn join_children(pages: &mut dyn PageSink, divider: Step, child: PageId) -> SqlResult<()> {
    edit_node(pages, divider.page_id, |editor| {
        editor.remove_cell(divider.index)?;
        editor.set_child(divider.index, child)
    })
}

/// Returns whether the parent has lost a cell. If the page `is_empty` and its sibling is too full for
/// a merge, they share the sibling's cells instead.
fn merge_with_sibling(
    pages: &mut dyn PageSink,
    path: &mut [Step],
    is_empty: bool,
) -> SqlResult<bool> {
    let [.., divider, child] = path else { return Ok(false) };
    let parent = Frame::read(pages, divider.page_id)?;
    divider.index = divider.index.saturating_sub(1);
    let left = Frame::read(pages, parent.get_child(divider.index)?)?;
    let right = Frame::read(pages, parent.get_child(divider.index + 1)?)?;
    let (left_node, right_node) = (left.get_node(), right.get_node());
    let node_type = left_node.get_type();
    if node_type != right_node.get_type() || left.page_id == right.page_id {
        return Err(create_page_error(parent.page_id));
    }
    let key = parent.get_node().get_cell(divider.index).or_corrupt(parent.page_id)?;
    let key = &key.bytes[PAGE_ID_SIZE..];
    let middle_cell = match node_type.is_leaf {
        true => (!node_type.is_table_leaf()).then(|| CellBuffer::from_slice(key)),
        false => Some(create_interior_cell(left.get_child(left.get_cell_count())?, key)),
    };
    drop(parent);
    let merged_size = left_node.count_used_bytes().or_corrupt(left.page_id)?
        + middle_cell.as_deref().map_or(0, get_cell_space)
        + right_node.count_used_bytes().or_corrupt(right.page_id)?;
    if !is_empty && merged_size * 100 > node_type.get_capacity() * MAX_MERGED_PERCENT {
        return Ok(false);
    }
    let mut cells = left_node.list_cells().or_corrupt(left.page_id)?;
    cells.extend(middle_cell.as_deref());
    cells.extend(right_node.list_cells().or_corrupt(right.page_id)?);
    let last_child = right_node.get_last_child().or_corrupt(right.page_id)?;
    join_children(pages, *divider, left.page_id)?;
    pages.free_page(right.page_id)?;
    if merged_size <= node_type.get_capacity() {
        edit_node(pages, left.page_id, |editor| editor.fill_page(node_type, &cells, last_child))?;
        return Ok(true);
    }
    child.page_id = left.page_id;
    let content = Content { node_type, cells: &cells, last_child, run_index: None };
    split_page(pages, path, content, 0).map(|()| false)
}

/// Moves the only child of `root` into it, if that fits.
fn collapse_root(pages: &mut dyn PageSink, root: PageId) -> SqlResult<()> {
    let frame = Frame::read(pages, root)?;
    if frame.is_leaf() || frame.get_cell_count() > 0 {
        return Ok(());
    }
    let child = Frame::read(pages, frame.get_child(0)?)?;
    let node = child.get_node();
    let (cells, last_child) =
        node.list_cells().zip(node.get_last_child()).or_corrupt(child.page_id)?;
    if get_header_offset(root) + sum_cell_space(&cells) > node.get_type().get_capacity() {
        return Ok(());
    }
    edit_node(pages, root, |editor| editor.fill_page(node.get_type(), &cells, last_child))?;
    pages.free_page(child.page_id)
}
