//! Creates, measures, empties and drops whole trees.

use celldb_sql_types::{SqlResult, count_steps};

use crate::file::advance_schema_version;
use crate::node::{MAX_DEPTH, NodeType};
use crate::node_edit::NodeEditor;
use crate::overflow::Chain;
use crate::pages::{OrCorrupt, create_link_error, create_page_error};
use crate::search::Frame;
use crate::{PageId, PageSink, PageSource, TreeKind};

/// Returns the root of a new, empty tree.
pub fn create_tree(pages: &mut dyn PageSink, kind: TreeKind) -> SqlResult<PageId> {
    advance_schema_version(pages)?;
    let root = pages.allocate_page()?;
    let mut editor = NodeEditor::new(pages.reset_page(root)?, root);
    editor.fill_page(NodeType { kind, is_leaf: true }, &[], 0).or_corrupt(root)?;
    Ok(root)
}

/// Removes all entries, and frees all pages but `root`.
pub fn clear_tree(pages: &mut dyn PageSink, root: PageId) -> SqlResult<()> {
    let kind = Frame::read(pages, root)?.get_tree_kind();
    let mut overflow_pages = Vec::new();
    let mut page_ids = visit_nodes(pages, root, |frame| {
        count_steps(frame.get_cell_count())?;
        visit_chains(frame, |chain| {
            if overflow_pages.len() > pages.get_page_count() as usize {
                return Err(create_page_error(frame.page_id));
            }
            chain.list_pages(pages, &mut overflow_pages)
        })
    })?;
    page_ids.swap_remove(0);
    page_ids.append(&mut overflow_pages);
    free_pages(pages, page_ids)?;
    let mut editor = NodeEditor::new(pages.modify_page(root)?, root);
    editor.fill_page(NodeType { kind, is_leaf: true }, &[], 0).or_corrupt(root)
}

/// Frees at least `page_count` pages of a tree that will be dropped, or all but `root`, and subtracts
/// their number. The leaves may then be empty and at different depths, so no search may use the tree.
pub fn shrink_tree(
    pages: &mut dyn PageSink,
    root: PageId,
    page_count: &mut usize,
) -> SqlResult<()> {
    shrink_subtree(pages, root, page_count, MAX_DEPTH)
}

fn shrink_subtree(
    pages: &mut dyn PageSink,
    page_id: PageId,
    page_count: &mut usize,
    max_depth: usize,
) -> SqlResult<()> {
    let max_depth = max_depth.checked_sub(1).ok_or_else(|| create_page_error(page_id))?;
    let (frame, mut children) = (Frame::read(pages, page_id)?, Vec::new());
    count_steps(frame.get_cell_count())?;
    add_children(&frame, &mut children)?;
    let mut freed_count = children.len();
    visit_chains(&frame, |chain| chain.count_pages(pages).map(|count| freed_count += count))?;
    drop(frame);
    for batch in children.chunks(pages.get_prefetch_limit().max(1)) {
        pages.announce_pages(&batch[..batch.len().min(pages.get_prefetch_limit())]);
        for &child in batch {
            shrink_subtree(pages, child, page_count, max_depth)?;
            if *page_count == 0 {
                return Ok(());
            }
        }
    }
    // Each child is now a leaf without overflow pages.
    if freed_count > 0 {
        clear_tree(pages, page_id)?;
    }
    *page_count = page_count.saturating_sub(freed_count);
    Ok(())
}

pub fn drop_tree(pages: &mut dyn PageSink, root: PageId) -> SqlResult<()> {
    clear_tree(pages, root)?;
    advance_schema_version(pages)?;
    pages.free_page(root)
}

/// Returns the number of pages of a tree. It samples a level of more than 512 pages, which keeps the
/// work independent of the size of the tree.
pub fn count_tree_pages(pages: &dyn PageSource, root: PageId) -> SqlResult<usize> {
    const SAMPLE_PAGE_COUNT: usize = 512;
    // `sample` stands for the `level_size` pages of one level.
    let (mut sample, mut level_size, mut page_count) = (vec![root], 1.0, 0.0);
    for _ in 0..MAX_DEPTH {
        let (mut children, mut overflow_count) = (Vec::new(), 0);
        for batch in sample.chunks(pages.get_prefetch_limit().max(1)) {
            pages.announce_pages(&batch[..batch.len().min(pages.get_prefetch_limit())]);
            for &page_id in batch {
                let frame = Frame::read(pages, page_id)?;
                add_children(&frame, &mut children)?;
                visit_chains(&frame, |chain| {
                    chain.count_pages(pages).map(|count| overflow_count += count)
                })?;
            }
        }
        let weight = level_size / sample.len() as f64;
        page_count += level_size + weight * overflow_count as f64;
        if children.is_empty() {
            return Ok(page_count.round() as usize);
        }
        level_size = weight * children.len() as f64;
        let step = children.len().div_ceil(SAMPLE_PAGE_COUNT);
        sample = children.into_iter().step_by(step).collect();
    }
    Err(create_page_error(root))
}

/// Returns the number of entries. It reads each page of the tree, and parses no entry.
pub fn count_entries(pages: &dyn PageSource, root: PageId) -> SqlResult<usize> {
    let mut entry_count = 0;
    visit_nodes(pages, root, |frame| {
        if frame.is_leaf() || frame.get_tree_kind() == TreeKind::Index {
            entry_count += frame.get_cell_count();
        }
        Ok(())
    })?;
    Ok(entry_count)
}

/// Frees `page_ids` so that they are allocated again in ascending order.
pub(crate) fn free_pages(pages: &mut dyn PageSink, mut page_ids: Vec<PageId>) -> SqlResult<()> {
    page_ids.sort_unstable();
    if let Some(pair) = page_ids.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(create_link_error(pair[0]));
    }
    page_ids.into_iter().rev().try_for_each(|page_id| pages.free_page(page_id))
}

/// Visits and returns the pages with cells, level by level from `root`.
fn visit_nodes(
    pages: &dyn PageSource,
    root: PageId,
    mut visit: impl FnMut(&Frame) -> SqlResult<()>,
) -> SqlResult<Vec<PageId>> {
    let (mut page_ids, mut read_count, mut announced_count) = (vec![root], 0, 0);
    while let Some(&page_id) = page_ids.get(read_count) {
        if read_count >= announced_count && pages.get_prefetch_limit() > 0 {
            announced_count = page_ids.len().min(read_count + pages.get_prefetch_limit());
            pages.announce_pages(&page_ids[read_count..announced_count]);
        }
        let frame = Frame::read(pages, page_id)?;
        visit(&frame)?;
        add_children(&frame, &mut page_ids)?;
        if page_ids.len() > pages.get_page_count() as usize {
            return Err(create_page_error(page_id));
        }
        read_count += 1;
    }
    Ok(page_ids)
}

fn add_children(frame: &Frame, page_ids: &mut Vec<PageId>) -> SqlResult<()> {
    let child_count = if frame.is_leaf() { 0 } else { frame.get_cell_count() + 1 };
    (0..child_count).try_for_each(|index| frame.get_child(index).map(|child| page_ids.push(child)))
}

fn visit_chains(frame: &Frame, mut visit: impl FnMut(Chain) -> SqlResult<()>) -> SqlResult<()> {
    (0..frame.get_cell_count()).try_for_each(|index| {
        let cell = frame.get_node().get_cell(index).or_corrupt(frame.page_id)?;
        Chain::from_cell(&cell).map_or(Ok(()), &mut visit)
    })
}
