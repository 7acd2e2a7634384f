//! Names that several cells hold, as after the rollback of a cell that a database had left.

use std::collections::BTreeMap;

use celldb_protocol::CellMap;
use serde::{Deserialize, Serialize};

/// The cells that hold each such name.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DuplicateNames(pub BTreeMap<String, Vec<String>>);

impl DuplicateNames {
    /// Looks for the names that are `is_selected` in `maps`, each of which follows its cell's name.
    ///
    /// At the end of a move, two maps have the database. The source's still shows the move and has the
    /// lower LSN offset, so it does not count, unless that cell was rolled back.
    pub(crate) fn find<'a>(
        maps: impl IntoIterator<Item = (&'a str, &'a CellMap)>,
        is_selected: impl Fn(&String) -> bool,
    ) -> Self {
        let mut copies_by_name = BTreeMap::<_, Vec<_>>::new();
        for (cell, map) in maps {
            for (&id, entry) in map.databases.iter().filter(|(_, entry)| is_selected(&entry.name)) {
                let is_leaving = map.moves.find_active_move(id).is_some()
                    && map.rollback.is_none()
                    && !map.duplicate_databases.contains(&id);
                let copy = (cell, map.moves.get_lsn_offset(id), is_leaving);
                copies_by_name.entry(&entry.name).or_default().push(copy);
            }
        }
        copies_by_name.retain(|_, copies| copies.len() > 1);
        let duplicates = copies_by_name.into_iter().filter_map(|(name, mut copies)| {
            let max_offset = copies.iter().map(|&(_, offset, _)| offset).max()?;
            copies.retain(|&(_, offset, is_leaving)| !is_leaving || offset == max_offset);
            let cells = copies.iter().map(|&(cell, ..)| cell.to_owned());
            (copies.len() > 1).then(|| (name.clone(), cells.collect()))
        });
        Self(duplicates.collect())
    }

    pub fn require_unique(&self, name: &str) -> anyhow::Result<()> {
        let Some(cells) = self.0.get(name) else { return Ok(()) };
        anyhow::bail!(
            "{} each hold a database named {name:?}; delete the outdated one with \
             `celldb db delete --cell CELL {name}`",
            cells.join(" and ")
        )
    }

    pub fn require_empty(&self) -> anyhow::Result<()> {
        self.0.keys().try_for_each(|name| self.require_unique(name))
    }
}
