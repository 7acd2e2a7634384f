//! A sorted run: tables with ascending, disjoint key ranges.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::Table;
use super::usage::Usage;
use crate::pages::change::PageKey;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    tables: VecDeque<Arc<Table>>,
    usage: Usage,
    /// The records before this key have moved to the output of a merge.
    min_key: PageKey,
    /// Unless it is 0, this run is the output of an unfinished merge of as many preceding runs.
    pub input_count: usize,
}

impl Run {
    /// Returns a copy of a run from a manifest, with the usage that its tables estimate.
    pub fn recount_usage(&self) -> Run {
        Run { usage: self.tables.iter().map(|table| table.estimate_usage()).sum(), ..self.clone() }
    }

    pub fn list_tables(&self) -> impl ExactSizeIterator<Item = &Arc<Table>> {
        self.tables.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn get_usage(&self) -> Usage {
        self.usage
    }

    pub fn get_min_key(&self) -> PageKey {
        self.min_key
    }

    /// Returns the only table that may have a record for `key`.
    pub fn find_table(&self, key: PageKey) -> Option<&Arc<Table>> {
        let index = self.tables.partition_point(|table| table.last_key < key);
        self.tables.get(index).filter(|table| table.first_key.max(self.min_key) <= key)
    }

    pub fn push_table(&mut self, table: Arc<Table>) {
        let last_key = self.tables.back().map(|last| last.last_key);
        assert!(last_key < Some(table.first_key), "{table:?} does not follow {last_key:?}");
        self.usage += table.estimate_usage();
        self.tables.push_back(table);
    }

    /// Hides the records before `min_key`. Returns the tables that have no others.
    pub fn remove_prefix(&mut self, min_key: PageKey) -> Vec<Arc<Table>> {
        self.min_key = self.min_key.max(min_key);
        let table_count = self.tables.partition_point(|table| table.last_key < min_key);
        let tables = self.tables.drain(..table_count);
        tables.inspect(|table| self.usage -= table.estimate_usage()).collect()
    }

    pub fn remove_tables(&mut self, is_removed: impl Fn(&Table) -> bool) -> Vec<Arc<Table>> {
        let (removed, kept): (Vec<_>, _) =
            self.tables.drain(..).partition(|table| is_removed(table));
        self.tables = kept.into();
        self.usage -= removed.iter().map(|table| table.estimate_usage()).sum();
        removed
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::encoding::{decode, encode};
    use celldb_protocol::{DatabaseId, Lsn};

    use super::*;
    use crate::pages::store::TableBuilder;

    #[test]
    fn estimates_patch_count_after_restart() {
        let mut builder = TableBuilder::new(Lsn(1));
        for index in 0..1000 {
            builder.add_payload((DatabaseId(1), 20 * index), &[0; 100], index % 4 == 0);
        }
        let mut run = Run::default();
        run.push_table(builder.finish().unwrap().table.into());
        assert_eq!(run.get_usage().patch_count, 750);
        let mut run = decode::<Run>(&encode(&run)).unwrap().recount_usage();
        assert!((650..900).contains(&run.get_usage().patch_count), "{:?}", run.get_usage());
        run.remove_tables(|_| true);
        assert_eq!(run.get_usage().patch_count, 0);
    }
}
