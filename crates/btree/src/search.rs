//! Positions in a tree, and the descent to one.

use std::cmp::Ordering;
use std::sync::Arc;

use celldb_protocol::Page;
use celldb_sql_types::SqlResult;
use smallvec::SmallVec;

use crate::node::{MAX_DEPTH, Node, NodeHeader};
use crate::overflow::read_payload;
use crate::pages::{OrCorrupt, create_page_error, read_linked_page};
use crate::{Field, FieldOrder, PageId, PageSource, TreeKind, compare_record};

#[derive(Clone, Copy, Debug)]
pub enum Key<'a> {
    /// The key of a table.
    Rowid(i64),
    /// The leading fields of the records of an index, and the order of that index.
    Prefix(&'a [Field<'a>], &'a [FieldOrder]),
}

/// A gap between two adjacent entries of a tree.
#[derive(Clone, Copy, Debug)]
pub enum Position<'a> {
    Start,
    End,
    /// Before all entries with the key.
    Before(Key<'a>),
    /// After all entries with the key.
    After(Key<'a>),
    /// After approximately this part of the entries, from 0 to 1.
    Fraction(f64),
}

impl Key<'_> {
    pub(crate) fn get_tree_kind(self) -> TreeKind {
        match self {
            Self::Rowid(_) => TreeKind::Table,
            Self::Prefix(..) => TreeKind::Index,
        }
    }
}

/// A page on a path from the root.
#[derive(Clone)]
pub(crate) struct Frame {
    page: Arc<Page>,
    header: NodeHeader,
    pub page_id: PageId,
    /// The number of cells before the position, which in an interior page is the index of a child.
    pub index: usize,
}

pub(crate) type Path = SmallVec<[Frame; 4]>;

impl Frame {
    #[inline]
    pub fn read(pages: &dyn PageSource, page_id: PageId) -> SqlResult<Self> {
        let page = read_linked_page(pages, page_id)?;
        let header = Node::parse(&page, page_id).or_corrupt(page_id)?.header;
        Ok(Self { page, header, page_id, index: 0 })
    }

    #[inline(always)]
    pub fn get_node(&self) -> Node<'_> {
        Node { page: &self.page, header: self.header }
    }

    #[inline(always)]
    pub fn is_leaf(&self) -> bool {
        self.header.node_type.is_leaf
    }

    #[inline(always)]
    pub fn get_tree_kind(&self) -> TreeKind {
        self.header.node_type.kind
    }

    #[inline(always)]
    pub fn get_cell_count(&self) -> usize {
        self.get_node().get_cell_count()
    }

    #[inline]
    pub fn get_child(&self, index: usize) -> SqlResult<PageId> {
        self.get_node().get_child(index).or_corrupt(self.page_id)
    }

    /// Compares the cell at `index` with `key`.
    #[inline(always)]
    pub fn compare_cell(
        &self,
        pages: &dyn PageSource,
        index: usize,
        key: Key,
    ) -> SqlResult<Ordering> {
        match key {
            Key::Rowid(rowid) => {
                Ok(self.get_node().get_rowid(index).or_corrupt(self.page_id)?.cmp(&rowid))
            }
            Key::Prefix(prefix, orders) => {
                let prefix = prefix.iter().copied();
                let cell = self.get_node().get_cell(index).or_corrupt(self.page_id)?;
                if cell.first_overflow_page.is_none() {
                    return compare_record(cell.local_payload, prefix, orders);
                }
                let mut record = Vec::new();
                read_payload(pages, &cell, &mut record)?;
                compare_record(&record, prefix, orders)
            }
        }
    }

    /// Sets `index`. A fraction becomes the fraction within the child.
    #[inline]
    pub fn locate_position(
        &mut self,
        pages: &dyn PageSource,
        position: &mut Position,
    ) -> SqlResult<()> {
        let cell_count = self.get_cell_count();
        self.index = match *position {
            Position::Start => 0,
            Position::End => cell_count,
            Position::Before(key) => self.count_cells_below(pages, key, Ordering::Equal)?,
            Position::After(key) => self.count_cells_below(pages, key, Ordering::Greater)?,
            Position::Fraction(fraction) => {
                let scaled = fraction * (cell_count + usize::from(!self.is_leaf())) as f64;
                let index = (scaled as usize).min(cell_count);
                *position = Position::Fraction(scaled - index as f64);
                index
            }
        };
        Ok(())
    }

    /// Returns the index that `rowid` would have if the rows were evenly spaced, as they mostly are.
    #[inline]
    fn interpolate_rowid(&self, rowid: i64) -> Option<usize> {
        let (node, last_index) = (self.get_node(), self.get_cell_count().checked_sub(1)?);
        let (first, last) = (node.get_rowid(0)?, node.get_rowid(last_index)?);
        let offset = rowid.min(last).checked_sub(first)?.max(0).checked_mul(last_index as i64)?;
        usize::try_from(offset.checked_div(last.checked_sub(first)?)?).ok()
    }

    /// Returns the number of cells whose comparison with `key` is less than `limit`.
    #[inline]
    fn count_cells_below(
        &self,
        pages: &dyn PageSource,
        key: Key,
        limit: Ordering,
    ) -> SqlResult<usize> {
        if key.get_tree_kind() != self.get_tree_kind() {
            return Err(create_page_error(self.page_id));
        }
        let (mut start, mut end) = (0, self.get_cell_count());
        let mut guesses = match key {
            Key::Rowid(rowid) => {
                self.interpolate_rowid(rowid).map_or(0..0, |index| index..index + 2)
            }
            Key::Prefix(..) => 0..0,
        };
        while start < end {
            // The second guess is the neighbour of the first, on the side that remains.
            let middle =
                guesses.next().map_or((start + end) / 2, |guess| guess.clamp(start, end - 1));
            match self.compare_cell(pages, middle, key)? < limit {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        Ok(start)
    }
}

/// Extends `path` from `page_id` to the leaf with `position`.
pub(crate) fn descend_to_leaf(
    pages: &dyn PageSource,
    mut page_id: PageId,
    mut position: Position,
    path: &mut Path,
) -> SqlResult<()> {
    loop {
        let mut frame = Frame::read(pages, page_id)?;
        if path.len() == MAX_DEPTH
            || path.last().is_some_and(|parent| parent.get_tree_kind() != frame.get_tree_kind())
        {
            return Err(create_page_error(page_id));
        }
        frame.locate_position(pages, &mut position)?;
        if frame.is_leaf() {
            path.push(frame);
            return Ok(());
        }
        page_id = frame.get_child(frame.index)?;
        path.push(frame);
    }
}

pub(crate) fn find_path(
    pages: &dyn PageSource,
    root: PageId,
    position: Position,
) -> SqlResult<Path> {
    let mut path = Path::new();
    descend_to_leaf(pages, root, position, &mut path).map(|()| path)
}
