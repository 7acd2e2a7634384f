//! Corrects the size of a join for the frequent keys of a table.

use super::key_ranges::match_index;
use crate::estimate::{FrequentKeys, Measure};
use crate::logical::Scan;
use crate::plan::{Comparison, KeyValues, Scalar, Slot};
use crate::planner::Planner;

/// No key of a smaller table has many rows.
const MIN_ROW_COUNT: f64 = 1000.0;

impl Planner<'_> {
    /// Returns how many rows of `other` that pass `filter` join the average row of `scan`, through the
    /// frequent keys of `scan` alone. Each pair in `keys` has a slot of `scan` and one of `other`.
    pub(crate) fn count_frequent_matches(
        &self,
        scan: &Scan,
        other: &Scan,
        filter: &[Scalar],
        keys: &[(Slot, Slot)],
    ) -> Option<f64> {
        let catalog = self.request.catalog;
        if !self.uses_statistics
            || scan.has_unique_key(&keys.iter().map(|(slot, _)| *slot).collect(), catalog)
            || self.estimate_table_rows(scan) < MIN_ROW_COUNT
        {
            return None;
        }
        let column_indexes = keys
            .iter()
            .map(|&(slot, _)| scan.row.find_column_index(slot))
            .collect::<Option<_>>()?;
        let create_equality = |&(slot, other_slot): &_| {
            Scalar::from_comparison(
                Comparison::Equal,
                self.read_slot(other_slot),
                self.read_slot(slot),
            )
        };
        let equalities = Vec::from_iter(keys.iter().map(create_equality));
        // What is not tested would count as true for the frequent keys, and not for the others.
        let conditions = Vec::from_iter(equalities.iter().chain(filter));
        if !filter.iter().all(|condition| other.can_test(condition)) {
            return None;
        }
        let renumber = |scalar: &Scalar| {
            let mut scalar = scalar.clone();
            scalar.rename_slots(&|slot| {
                let key_index =
                    || Some(other.row.column_count + keys.iter().position(|key| key.0 == slot)?);
                Some(Slot(other.row.find_column_index(slot).or_else(key_index)? as u32))
            });
            scalar
        };
        let shapes = self.get_index_shapes(catalog.get_table(other.table_id).ok()?, other).ok()?;
        let lookups =
            shapes.iter().filter(|shape| shape.predicate.is_empty()).filter_map(|shape| {
                let matched = match_index(shape, &conditions, &[], self);
                let prefix =
                    Vec::from_iter(matched.ranges.prefix.iter().map_while(|values| match values {
                        KeyValues::Equal(value) => Some(value),
                        _ => None,
                    }));
                let key_count = prefix.iter().filter(|value| scan.is_read_by(value)).count();
                let rank = (matched.is_unique, key_count, prefix.len());
                (key_count > 0)
                    .then(|| (rank, (shape.index_id, prefix.into_iter().map(renumber).collect())))
            });
        let lookup = lookups.max_by_key(|(rank, _)| *rank).map(|(_, lookup)| lookup);
        let condition = Scalar::from_conjuncts(conditions.into_iter().map(renumber).collect());
        let keys =
            FrequentKeys { column_indexes, other_table_id: other.table_id, lookup, condition };
        self.observe(scan, || Measure::FrequentMatches(Box::new(keys)))
    }
}
