//! Counts the pages of a B-tree while it reads few of its leaves.

use celldb_protocol::{PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::SqlResult;

use super::View;
use crate::pages::{BTreePage, MAX_BTREE_DEPTH};

/// The count is exact for a tree with at most this many pages on each level. A larger level is
/// sampled, which keeps the work independent of the size of the table.
const SAMPLE_PAGE_COUNT: usize = 512;

impl View {
    pub fn count_tree_pages(&self, root: PageNumber) -> SqlResult<u64> {
        // `sample` stands for the `level_size` pages of one level.
        let (mut sample, mut level_size, mut page_count) = (vec![root], 1, 0);
        for _ in 0..MAX_BTREE_DEPTH {
            self.get_snapshot()?.start_fetch(sample.iter().copied());
            let (mut children, mut overflow_count) = (Vec::new(), 0);
            for &page_number in &sample {
                let page = self.read_page(page_number)?;
                let Some(page) = BTreePage::parse(&page) else { continue };
                overflow_count += page.count_overflow_pages();
                children.extend(page.list_children().take_while(|_| !page.is_leaf));
            }
            let extrapolate = |count: usize| level_size * count as u64 / sample.len() as u64;
            page_count += level_size + extrapolate(overflow_count);
            if children.is_empty() {
                break;
            }
            level_size = extrapolate(children.len());
            let step = children.len().div_ceil(SAMPLE_PAGE_COUNT);
            sample = children.into_iter().step_by(step).collect();
        }
        Ok(page_count)
    }

    fn read_page(&self, page_number: PageNumber) -> SqlResult<Page> {
        let mut page = [0; PAGE_SIZE];
        self.read(&mut page, super::view::get_offset(page_number))?;
        Ok(page)
    }
}
