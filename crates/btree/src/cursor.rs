//! Reads the entries of a tree in either direction.

use std::ops::Range;

use celldb_sql_types::SqlResult;

use crate::node::Cell;
use crate::overflow::read_payload;
use crate::pages::{OrCorrupt, create_page_error};
use crate::prefetch::ReadAhead;
use crate::search::{Path, descend_to_leaf};
use crate::{Key, PageId, PageSource, Position, TreeKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

/// A cursor owns the pages of its path and borrows nothing, so it can be suspended. After the tree
/// has changed or a call has failed, only [`seek`](Self::seek) makes it valid again.
pub struct Cursor {
    root: PageId,
    direction: Direction,
    /// Ends with the page of the current entry. The index of that frame has already passed the entry.
    path: Path,
    rowid: i64,
    /// The payload within the last page of `path`, or `None` if it has overflow pages.
    local_payload: Option<Range<usize>>,
    /// A payload with overflow pages. It is empty until it is read.
    large_payload: Vec<u8>,
    /// The leaves entered since the seek. No valid tree has more than the database has pages.
    leaf_count: u32,
    read_ahead: ReadAhead,
}

impl Cursor {
    /// Returns a cursor without entries. It reads no page.
    #[inline]
    pub fn new(root: PageId) -> Self {
        Self {
            root,
            direction: Direction::Forward,
            path: Path::new(),
            rowid: 0,
            local_payload: None,
            large_payload: Vec::new(),
            leaf_count: 0,
            read_ahead: ReadAhead::default(),
        }
    }

    pub fn get_root(&self) -> PageId {
        self.root
    }

    /// Moves to `position`. The next [`advance`](Self::advance) reaches the adjacent entry in
    /// `direction`.
    #[inline]
    pub fn seek(
        &mut self,
        pages: &dyn PageSource,
        position: Position,
        direction: Direction,
    ) -> SqlResult<()> {
        (self.direction, self.leaf_count, self.read_ahead) = (direction, 0, ReadAhead::default());
        self.path.clear();
        descend_to_leaf(pages, self.root, position, &mut self.path)
    }

    /// Makes the row with `rowid` the current entry of a table, and returns whether it exists. It
    /// reads no page if the row is in the current leaf.
    pub fn find_row(&mut self, pages: &dyn PageSource, rowid: i64) -> SqlResult<bool> {
        let mut position = Position::Before(Key::Rowid(rowid));
        let current_leaf = self.path.last_mut().filter(|frame| {
            let node = frame.get_node();
            frame.is_leaf()
                && node.get_cell_count() > 0
                && node.get_rowid(0) <= Some(rowid)
                && Some(rowid) <= node.get_rowid(node.get_cell_count() - 1)
        });
        match current_leaf {
            Some(leaf) => leaf.locate_position(pages, &mut position)?,
            None => self.seek(pages, position, Direction::Forward)?,
        }
        (self.direction, self.leaf_count) = (Direction::Forward, 0);
        Ok(self.take_adjacent_cell()? && self.rowid == rowid)
    }

    /// Moves to the next entry in the direction of the seek, and returns `false` at the end.
    #[inline]
    pub fn advance(&mut self, pages: &dyn PageSource) -> SqlResult<bool> {
        if self.path.last().is_some_and(|frame| frame.is_leaf()) && self.take_adjacent_cell()? {
            return Ok(true);
        }
        self.advance_across_pages(pages)
    }

    fn advance_across_pages(&mut self, pages: &dyn PageSource) -> SqlResult<bool> {
        while let Some(frame) = self.path.last() {
            let is_table = frame.get_tree_kind() == TreeKind::Table;
            if !frame.is_leaf() {
                self.enter_child(pages)?;
            }
            while !self.path.is_empty() && !self.take_adjacent_cell()? {
                self.path.pop();
            }
            if self.path.last().is_some_and(|frame| frame.is_leaf() || !is_table) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Descends from the interior page at the end of the path to the nearest leaf.
    fn enter_child(&mut self, pages: &dyn PageSource) -> SqlResult<()> {
        let parent = &self.path[self.path.len() - 1];
        self.leaf_count += 1;
        if self.leaf_count > pages.get_page_count() {
            return Err(create_page_error(parent.page_id));
        }
        self.read_ahead.announce_children(pages, parent, self.direction, self.leaf_count);
        let position = match self.direction {
            Direction::Forward => Position::Start,
            Direction::Backward => Position::End,
        };
        descend_to_leaf(pages, parent.get_child(parent.index)?, position, &mut self.path)
    }

    /// Passes one cell in the last page of the path, unless the position is at its end.
    #[inline(always)]
    fn take_adjacent_cell(&mut self) -> SqlResult<bool> {
        let Some(frame) = self.path.last_mut() else { return Ok(false) };
        let cell_index;
        (cell_index, frame.index) = match self.direction {
            Direction::Forward if frame.index < frame.get_cell_count() => {
                (frame.index, frame.index + 1)
            }
            Direction::Backward if frame.index > 0 => (frame.index - 1, frame.index - 1),
            _ => return Ok(false),
        };
        let node = frame.get_node();
        let (offset, cell) = (node.get_cell_offset(cell_index).zip(node.get_cell(cell_index)))
            .or_corrupt(frame.page_id)?;
        let end = offset + cell.bytes.len();
        self.rowid = cell.rowid;
        self.local_payload =
            cell.first_overflow_page.is_none().then(|| end - cell.local_payload.len()..end);
        self.large_payload.clear();
        Ok(true)
    }

    /// Returns the rowid of the current entry of a table.
    #[inline]
    pub fn get_rowid(&self) -> i64 {
        self.rowid
    }

    /// Returns the payload of the current entry. Only the first call reads its overflow pages.
    #[inline]
    pub fn read_payload(&mut self, pages: &dyn PageSource) -> SqlResult<&[u8]> {
        if self.local_payload.is_none() && self.large_payload.is_empty() {
            self.read_large_payload(pages)?;
        }
        Ok(self.get_payload())
    }

    /// Returns what [`read_payload`](Self::read_payload) has returned for the current entry.
    #[inline]
    pub fn get_payload(&self) -> &[u8] {
        match (&self.local_payload, self.path.last()) {
            (Some(range), Some(frame)) => &frame.get_node().page[range.clone()],
            _ => &self.large_payload,
        }
    }

    /// Returns the start of the current payload, if its rest is on overflow pages.
    #[inline]
    pub fn find_payload_prefix(&self) -> Option<&[u8]> {
        if self.local_payload.is_some() {
            return None;
        }
        get_current_cell(&self.path, self.direction).map(|cell| cell.local_payload)
    }

    fn read_large_payload(&mut self, pages: &dyn PageSource) -> SqlResult<()> {
        let cell = get_current_cell(&self.path, self.direction).or_corrupt(self.root)?;
        read_payload(pages, &cell, &mut self.large_payload)
            .inspect_err(|_| self.large_payload.clear())
    }

    /// Returns the payloads that follow the current entry in its leaf, up to the first one with
    /// overflow pages. A scan of an index predicts from them which rows it will look up.
    pub fn peek_payloads(&self) -> impl Iterator<Item = &[u8]> {
        let leaf = self.path.last().filter(|frame| frame.is_leaf());
        (0..).map_while(move |distance| {
            let leaf = leaf?;
            let index = match self.direction {
                Direction::Forward => leaf.index + distance,
                Direction::Backward => leaf.index.checked_sub(distance + 1)?,
            };
            let cell = leaf.get_node().get_cell(index).filter(|_| index < leaf.get_cell_count())?;
            cell.first_overflow_page.is_none().then_some(cell.local_payload)
        })
    }
}

fn get_current_cell(path: &Path, direction: Direction) -> Option<Cell<'_>> {
    let frame = path.last()?;
    frame.get_node().get_cell(frame.index.checked_sub((direction == Direction::Forward).into())?)
}
