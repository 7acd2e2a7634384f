//! Inserts, replaces and deletes entries.

use celldb_sql_types::SqlResult;

use crate::overflow::{CellBuffer, Chain, create_cell};
use crate::pages::{OrCorrupt, create_page_error};
use crate::rebalance::*;
use crate::search::{Frame, descend_to_leaf, find_path};
use crate::{Key, PageId, PageSink, PageSource, Position, TreeKind};

/// An existing entry.
struct Match {
    /// The index in the path of the step whose cell is the entry.
    level: usize,
    chain: Option<Chain>,
}

/// Returns the path to the gap before `key`, and the entry that follows it if that has `key`.
fn find_entry(pages: &dyn PageSource, root: PageId, key: Key) -> SqlResult<(Steps, Option<Match>)> {
    let path = find_path(pages, root, Position::Before(key))?;
    let mut entry = None;
    if let Some(level) = path.iter().rposition(|frame| frame.index < frame.get_cell_count())
        && let frame = &path[level]
        && (frame.is_leaf() || frame.get_tree_kind() == TreeKind::Index)
        && frame.compare_cell(pages, frame.index, key)?.is_eq()
    {
        let cell = frame.get_node().get_cell(frame.index).or_corrupt(frame.page_id)?;
        entry = Some(Match { level, chain: Chain::from_cell(&cell) });
    }
    Ok((release_path(path), entry))
}

/// Writes `payload` at `key`, and returns whether it has replaced the first entry with that key. In
/// an index, `payload` is a record that starts with the fields of `key`.
pub fn put_entry(
    pages: &mut dyn PageSink,
    root: PageId,
    key: Key,
    payload: &[u8],
) -> SqlResult<bool> {
    let (path, entry) = find_entry(pages, root, key)?;
    if let Some(Match { chain: Some(chain), .. }) = entry {
        chain.free_pages(pages)?;
    }
    let rowid = if let Key::Rowid(rowid) = key { Some(rowid) } else { None };
    let cell = create_cell(pages, rowid, payload)?;
    match entry {
        Some(Match { level, .. }) if level + 1 < path.len() => {
            replace_interior_entry(pages, &path[..=level], &cell)?
        }
        Some(_) => write_cells(pages, &path, Edit::Replace, &[&cell])?,
        None => write_cells(pages, &path, Edit::Insert, &[&cell])?,
    };
    Ok(entry.is_some())
}

/// Deletes the first entry with `key`, and returns whether there was one.
pub fn delete_entry(pages: &mut dyn PageSink, root: PageId, key: Key) -> SqlResult<bool> {
    let (mut path, Some(Match { level, chain })) = find_entry(pages, root, key)? else {
        return Ok(false);
    };
    chain.map_or(Ok(()), |chain| chain.free_pages(pages))?;
    let Step { page_id: leaf_id, index } = path[path.len() - 1];
    if level + 1 == path.len() {
        edit_node(pages, leaf_id, |editor| editor.remove_cell(index))?;
    } else {
        // The entry is in an interior page, and its predecessor at the end of the leaf replaces it.
        let index = index.checked_sub(1).or_corrupt(leaf_id)?;
        let predecessor = (Frame::read(pages, leaf_id)?.get_node().get_cell(index))
            .map(|cell| CellBuffer::from_slice(cell.bytes))
            .or_corrupt(leaf_id)?;
        edit_node(pages, leaf_id, |editor| editor.remove_cell(index))?;
        if replace_interior_entry(pages, &path[..=level], &predecessor)? {
            path = find_preceding_leaf(pages, root, key)?;
        }
    }
    merge_underfull_pages(pages, path).map(|()| true)
}

/// Returns whether a split has made `path` invalid.
fn replace_interior_entry(
    pages: &mut dyn PageSink,
    path: &[Step],
    leaf_cell: &[u8],
) -> SqlResult<bool> {
    let Step { page_id, index } = path[path.len() - 1];
    let child = Frame::read(pages, page_id)?.get_child(index)?;
    write_cells(pages, path, Edit::Replace, &[&create_interior_cell(child, leaf_cell)])
}

/// Returns the path to the leaf before the one at whose start `key` would be.
fn find_preceding_leaf(pages: &dyn PageSource, root: PageId, key: Key) -> SqlResult<Steps> {
    let mut path = find_path(pages, root, Position::Before(key))?;
    let level = path.iter().rposition(|frame| frame.index > 0).or_corrupt(root)?;
    path.truncate(level + 1);
    path[level].index -= 1;
    descend_to_leaf(pages, path[level].get_child(path[level].index)?, Position::End, &mut path)?;
    Ok(release_path(path))
}

/// Builds a tree from sorted entries, without comparisons and with full pages. Nothing else may
/// write the tree between its calls.
pub struct Appender {
    root: PageId,
    /// The path to the end of the tree. It is empty after a split.
    path: Steps,
}

impl Appender {
    pub fn new(root: PageId) -> Self {
        Self { root, path: Steps::new() }
    }

    /// Adds an entry that sorts after all others. It has a `rowid` if the tree is a table.
    pub fn append_entry(
        &mut self,
        pages: &mut dyn PageSink,
        rowid: Option<i64>,
        payload: &[u8],
    ) -> SqlResult<()> {
        if self.path.is_empty() {
            let path = find_path(pages, self.root, Position::End)?;
            if (path[0].get_tree_kind() == TreeKind::Table) != rowid.is_some() {
                return Err(create_page_error(self.root));
            }
            self.path = release_path(path);
        }
        let cell = create_cell(pages, rowid, payload)?;
        let leaf_level = self.path.len() - 1;
        match write_cells(pages, &self.path, Edit::Insert, &[&cell])? {
            true => self.path.clear(),
            false => self.path[leaf_level].index += 1,
        }
        Ok(())
    }
}
