//! Scans of partitioned tables, and the selection of the partitions that they read.

use std::sync::Arc;

use celldb_sql_binder::partition::{KeyInterval, PartitionMap};
use celldb_sql_catalog::Oid;
use celldb_sql_types::{Context, SqlResult, Value, count_steps};
use rustc_hash::FxHashMap;

use super::{PlanNode, Scalar, Slot, SortKey};

/// The values of a further key are ignored if the combinations would exceed this number.
const MAX_COMBINATION_COUNT: usize = 4096;

/// Returns the rows of the leaves that `pruning` selects at each start.
#[derive(Clone, Debug)]
pub struct PartitionScan {
    pub pruning: Arc<Pruning>,
    /// They all write the slots of the partitioned table, and are in the order of their bounds.
    pub inputs: Vec<PlanNode>,
    /// For each input, its table and the index of that in `Catalog::list_leaves`.
    pub leaves: Vec<(Oid, usize)>,
    /// The operator adds the number of the leaf to the row id that an input leaves here.
    pub row_id: Slot,
    /// If not empty, the inputs are sorted by these, and are merged.
    pub merge_keys: Vec<SortKey>,
}

#[derive(Debug, Default)]
pub struct Pruning {
    pub table_id: Oid,
    /// They have the same values for all rows of one start.
    pub operands: Vec<Scalar>,
    /// For each partitioned table, its partitions and an index into `restrictions`.
    pub(crate) levels: FxHashMap<Oid, (PartitionMap, usize)>,
    /// For each distinct partition key, the alternatives of which each matching row satisfies one.
    pub(crate) restrictions: Vec<Vec<KeyRestriction>>,
}

/// Like [`KeyRanges`](super::KeyRanges), with indexes into [`Pruning::operands`].
#[derive(Debug)]
pub(crate) struct KeyRestriction {
    pub prefix: Vec<KeyOperands>,
    pub lower: Option<(usize, bool)>,
    pub upper: Option<(usize, bool)>,
    pub includes_null: bool,
}

#[derive(Debug)]
pub(crate) struct KeyOperands {
    pub indexes: std::ops::Range<usize>,
    /// The only operand is an array of the values.
    pub is_array: bool,
    pub matches_null: bool,
}

/// Returns the value of an operand, unless it is not known yet.
pub type OperandReader<'a, 'v> = &'a dyn Fn(usize) -> Option<&'v Value>;

impl Pruning {
    /// Returns at least the leaves that can have a matching row, in no particular order.
    pub fn select_leaves(&self, read: OperandReader, context: &dyn Context) -> SqlResult<Vec<Oid>> {
        let (mut leaf_ids, mut table_ids) = (Vec::new(), vec![self.table_id]);
        while let Some(table_id) = table_ids.pop() {
            let Some((map, index)) = self.levels.get(&table_id) else {
                leaf_ids.push(table_id);
                continue;
            };
            let mut partition_ids = Vec::new();
            for restriction in &self.restrictions[*index] {
                restriction.collect_partitions(map, read, context, &mut partition_ids)?;
            }
            partition_ids.sort_unstable();
            partition_ids.dedup();
            table_ids.append(&mut partition_ids);
        }
        Ok(leaf_ids)
    }

    /// Numbers the leaves in the order of their bounds.
    pub(crate) fn rank_leaves(&self) -> FxHashMap<Oid, usize> {
        let (mut ranks, mut table_ids) = (FxHashMap::default(), vec![self.table_id]);
        while let Some(table_id) = table_ids.pop() {
            let rank = ranks.len();
            if *ranks.entry(table_id).or_insert(rank) == rank
                && let Some((map, _)) = self.levels.get(&table_id)
            {
                table_ids.extend(Vec::from_iter(map.list_partitions()).into_iter().rev());
            }
        }
        ranks
    }
}

impl KeyRestriction {
    fn collect_partitions(
        &self,
        map: &PartitionMap,
        read: OperandReader,
        context: &dyn Context,
        table_ids: &mut Vec<Oid>,
    ) -> SqlResult<()> {
        let (mut lists, mut combination_count) = (Vec::new(), 1);
        for values in self.prefix.iter().map_while(|operands| operands.list_values(read)) {
            if combination_count > 1 && combination_count * values.len() > MAX_COMBINATION_COUNT {
                break;
            }
            combination_count *= values.len();
            lists.push(values);
        }
        let has_prefix = lists.len() == self.prefix.len();
        let [lower, upper] = [self.lower, self.upper].map(|bound| {
            let (index, is_inclusive) = bound.filter(|_| has_prefix)?;
            Some((read(index).filter(|value| !value.is_null())?, is_inclusive))
        });
        let includes_null = self.includes_null || !has_prefix;
        for mut number in 0..combination_count {
            count_steps(1)?;
            let prefix = &Vec::from_iter(lists.iter().map(|values| {
                let value = values[number % values.len()].copy();
                number /= values.len();
                value
            }));
            let interval = KeyInterval { prefix, lower, upper, includes_null };
            map.collect_partitions(interval, context, table_ids)?;
        }
        Ok(())
    }
}

impl KeyOperands {
    fn list_values<'v>(&self, read: OperandReader<'_, 'v>) -> Option<Vec<&'v Value>> {
        let mut values: Vec<_> = self.indexes.clone().map(read).collect::<Option<_>>()?;
        if let (true, [Value::Array(elements)]) = (self.is_array, &values[..]) {
            values = elements.iter().collect();
        }
        values.retain(|value| self.matches_null || !value.is_null());
        Some(values)
    }
}
