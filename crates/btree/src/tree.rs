//! Creates, measures, empties and drops whole trees.

use celldb_sql_types::{SqlResult, count_steps};

use crate::file::advance_schema_version;
use crate::node::NodeType;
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
    let mut page_ids =
        list_nodes(pages, root, |chain| chain.list_pages(pages, &mut overflow_pages))?;
    page_ids.swap_remove(0);
    page_ids.append(&mut overflow_pages);
    free_pages(pages, page_ids)?;
    let mut editor = NodeEditor::new(pages.modify_page(root)?, root);
    editor.fill_page(NodeType { kind, is_leaf: true }, &[], 0).or_corrupt(root)
}

pub fn drop_tree(pages: &mut dyn PageSink, root: PageId) -> SqlResult<()> {
    clear_tree(pages, root)?;
    advance_schema_version(pages)?;
    pages.free_page(root)
}

/// Returns the number of pages of a tree. It counts the overflow pages without reading them.
pub fn count_tree_pages(pages: &dyn PageSource, root: PageId) -> SqlResult<usize> {
    let mut overflow_page_count = 0;
    let nodes = list_nodes(pages, root, |chain| {
        chain.count_pages(pages).map(|page_count| overflow_page_count += page_count)
    })?;
    Ok(nodes.len() + overflow_page_count)
}

/// Frees `page_ids` so that they are allocated again in ascending order.
pub(crate) fn free_pages(pages: &mut dyn PageSink, mut page_ids: Vec<PageId>) -> SqlResult<()> {
    page_ids.sort_unstable();
    if let Some(pair) = page_ids.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(create_link_error(pair[0]));
    }
    page_ids.into_iter().rev().try_for_each(|page_id| pages.free_page(page_id))
}

/// Returns the pages with cells, level by level from `root`, and visits each overflow chain.
fn list_nodes(
    pages: &dyn PageSource,
    root: PageId,
    mut visit_chain: impl FnMut(Chain) -> SqlResult<()>,
) -> SqlResult<Vec<PageId>> {
    let (mut page_ids, mut overflow_page_count) = (vec![root], 0);
    let (mut read_count, mut announced_count) = (0, 0);
    while let Some(&page_id) = page_ids.get(read_count) {
        if read_count >= announced_count && pages.get_prefetch_limit() > 0 {
            announced_count = page_ids.len().min(read_count + pages.get_prefetch_limit());
            pages.announce_pages(&page_ids[read_count..announced_count]);
        }
        let frame = Frame::read(pages, page_id)?;
        count_steps(frame.get_cell_count())?;
        for index in 0..=frame.get_cell_count() {
            if !frame.is_leaf() {
                page_ids.push(frame.get_child(index)?);
            }
            if index < frame.get_cell_count()
                && let Some(chain) =
                    Chain::from_cell(&frame.get_node().get_cell(index).or_corrupt(page_id)?)
            {
                overflow_page_count += chain.count_pages(pages)?;
                visit_chain(chain)?;
            }
            if page_ids.len() + overflow_page_count > pages.get_page_count() as usize {
                return Err(create_page_error(page_id));
            }
        }
        read_count += 1;
    }
    Ok(page_ids)
}
