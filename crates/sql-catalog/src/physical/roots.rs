//! The root pages of a database. Databases with the same history of DDL differ only in these.

use celldb_btree::PageId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::layout::Tree;

/// In ascending order of the trees.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TreeRoots(Vec<(Tree, PageId)>);

impl TreeRoots {
    pub fn count_trees(&self) -> usize {
        self.0.len()
    }

    /// Returns the highest root, or 0 if there is no tree.
    pub fn get_last_root(&self) -> PageId {
        self.0.iter().map(|&(_, root)| root).max().unwrap_or(0)
    }

    /// Returns 0, which is no page, for an unknown tree.
    #[inline]
    pub(super) fn get_root(&self, tree: Tree) -> PageId {
        match self.0.get((tree as usize).wrapping_sub(1)) {
            Some(&(usual_tree, root)) if usual_tree == tree => root,
            _ => self.find_index(tree).map_or(0, |index| self.0[index].1),
        }
    }

    /// Adds a tree after all others.
    pub(super) fn add_root(&mut self, tree: Tree, root: PageId) {
        self.0.push((tree, root));
    }

    pub(super) fn get_last_tree(&self) -> Tree {
        self.0.last().map_or(0, |&(tree, _)| tree)
    }

    pub(super) fn remove_root(&mut self, tree: Tree) {
        self.find_index(tree).map(|index| self.0.remove(index));
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }

    pub(super) fn encode_plainly(&self) -> Vec<u8> {
        let entries = self.0.iter().map(|&(tree, root)| u64::from(tree) << 32 | u64::from(root));
        Vec::from_iter(entries.map(u64::to_le_bytes)).into_flattened()
    }

    fn find_index(&self, tree: Tree) -> Option<usize> {
        self.0.binary_search_by_key(&tree, |&(tree, _)| tree).ok()
    }
}

/// Writes each entry as its difference from the previous one, which is usually small.
impl Serialize for TreeRoots {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = (0, 0);
        serializer.collect_seq(self.0.iter().map(|&(tree, root)| {
            let (previous_tree, previous_root) = std::mem::replace(&mut previous, (tree, root));
            (tree.wrapping_sub(previous_tree), root.wrapping_sub(previous_root) as i32)
        }))
    }
}

impl<'de> Deserialize<'de> for TreeRoots {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut entry: (Tree, PageId) = (0, 0);
        let differences = Vec::<(Tree, i32)>::deserialize(deserializer)?;
        let entries = differences.iter().map(|&(tree_difference, root_difference)| {
            entry = (
                entry.0.wrapping_add(tree_difference),
                entry.1.wrapping_add_signed(root_difference),
            );
            entry
        });
        Ok(Self(entries.collect()))
    }
}
