//! The bounds of the direct partitions of one table, arranged for searches.

use std::cmp::Ordering;

use celldb_sql_catalog::{BoundValue, Catalog, Oid, PartitionBound, Table};
use celldb_sql_parser::ast::PartitionStrategy;
use celldb_sql_types::{
    Context, SqlResult, Type, Value, compare_for_sort, compare_values, count_infallible_steps,
    count_steps,
};

use super::hash::hash_key;
use super::{get_key, list_key_types};
use crate::CompileContext;

const MOVED_RANGES_PER_STEP: usize = 16;

/// Only the list of its strategy has elements.
#[derive(Debug)]
pub struct PartitionMap {
    strategy: PartitionStrategy,
    types: Vec<Type>,
    /// In ascending order, as are the other lists.
    ranges: Vec<RangeEntry>,
    values: Vec<(Value, Oid)>,
    /// The modulus and the remainder of each partition.
    remainders: Vec<((u32, u32), Oid)>,
    null_id: Option<Oid>,
    default_id: Option<Oid>,
}

#[derive(Debug)]
struct RangeEntry {
    lower: Vec<Limit>,
    upper: Vec<Limit>,
    table_id: Oid,
}

#[derive(Clone, Debug)]
enum Limit {
    Minimum,
    Value(Value),
    Maximum,
}

/// The keys that start with `prefix`, and whose next part lies within the bounds.
#[derive(Clone, Copy)]
pub struct KeyInterval<'a> {
    pub prefix: &'a [Value],
    /// A value other than null, and whether it is included.
    pub lower: Option<(&'a Value, bool)>,
    pub upper: Option<(&'a Value, bool)>,
    /// The next part may also be null.
    pub includes_null: bool,
}

/// Returns the number of leading `elements` for which `is_before` holds.
fn count_leading<T>(elements: &[T], is_before: impl Fn(&T) -> SqlResult<bool>) -> SqlResult<usize> {
    let mut result = Ok(());
    let count = elements.partition_point(|element| {
        is_before(element).unwrap_or_else(|error| {
            result = Err(error);
            false
        })
    });
    result.map(|()| count)
}

impl PartitionMap {
    pub fn new(table: &Table, catalog: &Catalog) -> SqlResult<Self> {
        let types = list_key_types(table, catalog)?.into_iter().map(|(data_type, _)| data_type);
        let mut map = Self {
            strategy: get_key(table)?.strategy,
            types: types.collect(),
            ranges: Vec::new(),
            values: Vec::new(),
            remainders: Vec::new(),
            null_id: None,
            default_id: None,
        };
        let context = &CompileContext::new(catalog);
        for partition in catalog.list_partitions(table.id) {
            if let Some(parent) = &partition.partitioning.parent {
                map.add_partition(partition.id, &parent.bound, context)?;
            }
        }
        let data_type = map.types[0];
        map.values.sort_by(|(left, _), (right, _)| {
            count_infallible_steps(1);
            compare_for_sort(left, right, data_type, context)
        });
        map.remainders.sort_unstable();
        Ok(map)
    }

    fn add_partition(
        &mut self,
        table_id: Oid,
        bound: &PartitionBound,
        context: &dyn Context,
    ) -> SqlResult<()> {
        count_steps(16)?;
        match *bound {
            PartitionBound::Default => self.default_id = Some(table_id),
            PartitionBound::Range { ref lower, ref upper } => {
                let (lower, upper) = (self.decode(lower, context)?, self.decode(upper, context)?);
                let index = self.count_ranges_below(&lower, context)?;
                count_steps((self.ranges.len() - index) / MOVED_RANGES_PER_STEP)?;
                self.ranges.insert(index, RangeEntry { lower, upper, table_id });
            }
            PartitionBound::List(ref values) => {
                for value in values {
                    count_steps(1)?;
                    match value.decode(self.types[0], context)? {
                        Value::Null => self.null_id = Some(table_id),
                        value => self.values.push((value, table_id)),
                    }
                }
            }
            PartitionBound::Hash { modulus, remainder } => {
                self.remainders.push(((modulus, remainder), table_id))
            }
        }
        Ok(())
    }

    pub fn get_default_id(&self) -> Option<Oid> {
        self.default_id
    }

    /// Returns the partitions in the order of their bounds. One with a list may occur repeatedly.
    pub fn list_partitions(&self) -> impl Iterator<Item = Oid> {
        (self.ranges.iter().map(|range| range.table_id))
            .chain(self.values.iter().map(|entry| entry.1))
            .chain(self.remainders.iter().map(|entry| entry.1))
            .chain(self.null_id)
            .chain(self.default_id)
    }

    /// Returns the partition of a row that has `key`.
    pub fn find_partition(&self, key: &[Value], context: &dyn Context) -> SqlResult<Option<Oid>> {
        let table_id = match self.strategy {
            PartitionStrategy::Hash => self.find_remainder(hash_key(key, &self.types)?),
            _ if key.iter().any(Value::is_null) => self.null_id,
            PartitionStrategy::List => self.find_listed_value(&key[0], context)?,
            PartitionStrategy::Range => {
                let is_at_most_key = |limits: &[Limit]| {
                    let parts = limits.iter().zip(key).zip(&self.types);
                    find_difference(parts.map(|((limit, value), &data_type)| {
                        limit.compare_value(value, data_type, context)
                    }))
                    .map(Ordering::is_le)
                };
                let index = count_leading(&self.ranges, |range| is_at_most_key(&range.upper))?;
                match self.ranges.get(index) {
                    Some(range) if is_at_most_key(&range.lower)? => Some(range.table_id),
                    _ => None,
                }
            }
        };
        Ok(table_id.or(self.default_id))
    }

    /// Adds at least the partitions that can have a key in `interval` to `table_ids`.
    pub fn collect_partitions(
        &self,
        interval: KeyInterval,
        context: &dyn Context,
        table_ids: &mut Vec<Oid>,
    ) -> SqlResult<()> {
        match self.strategy {
            _ if interval.prefix.len() == self.types.len() => {
                table_ids.extend(self.find_partition(interval.prefix, context)?)
            }
            PartitionStrategy::Hash => table_ids.extend(self.list_partitions()),
            _ if interval.prefix.iter().any(Value::is_null) => table_ids.extend(self.default_id),
            PartitionStrategy::Range => self.collect_ranges(interval, context, table_ids)?,
            PartitionStrategy::List => {
                let start = interval.lower.map_or(Ok(0), |(value, is_inclusive)| {
                    self.count_values_below(value, !is_inclusive, context)
                })?;
                let end =
                    interval.upper.map_or(Ok(self.values.len()), |(value, is_inclusive)| {
                        self.count_values_below(value, is_inclusive, context)
                    })?;
                table_ids.extend(self.values[start..end.max(start)].iter().map(|entry| entry.1));
                table_ids.extend(self.null_id.filter(|_| interval.includes_null));
                table_ids.extend(self.default_id);
            }
        }
        Ok(())
    }

    fn collect_ranges(
        &self,
        KeyInterval { prefix, lower, upper, includes_null }: KeyInterval,
        context: &dyn Context,
        table_ids: &mut Vec<Oid>,
    ) -> SqlResult<()> {
        let create_limits = |bound: Option<(&Value, bool)>, [outer, inner]: [Limit; 2]| {
            let values = prefix.iter().chain(bound.map(|(value, _)| value));
            let mut limits = Vec::from_iter(values.cloned().map(Limit::Value));
            limits.resize(self.types.len(), if is_included(bound) { outer } else { inner });
            limits
        };
        let start = create_limits(lower, [Limit::Minimum, Limit::Maximum]);
        let end = create_limits(upper, [Limit::Maximum, Limit::Minimum]);
        let is_before_end = |limits: &[Limit]| {
            let ordering = self.compare_limits(limits, &end, context)?;
            SqlResult::Ok(ordering.is_lt() || (ordering.is_eq() && is_included(upper)))
        };
        let mut may_use_default = includes_null || prefix.len() + 1 < self.types.len();
        let mut covered_end = &start;
        for range in &self.ranges[self.count_ranges_below(&start, context)?..] {
            if !is_before_end(&range.lower)? {
                break;
            }
            may_use_default |= self.compare_limits(&range.lower, covered_end, context)?.is_gt();
            covered_end = &range.upper;
            table_ids.push(range.table_id);
        }
        if may_use_default || is_before_end(covered_end)? {
            table_ids.extend(self.default_id);
        }
        Ok(())
    }

    /// Returns a partition that has a key in common with `bound`, or the default if that is `bound`.
    pub fn find_overlap(
        &self,
        bound: &PartitionBound,
        context: &dyn Context,
    ) -> SqlResult<Option<Oid>> {
        match bound {
            PartitionBound::Default => Ok(self.default_id),
            PartitionBound::Range { lower, upper } => {
                let (lower, upper) = (self.decode(lower, context)?, self.decode(upper, context)?);
                Ok(match self.ranges.get(self.count_ranges_below(&lower, context)?) {
                    Some(next) if self.compare_limits(&next.lower, &upper, context)?.is_lt() => {
                        Some(next.table_id)
                    }
                    _ => None,
                })
            }
            PartitionBound::List(values) => {
                let find_owner = |value: &BoundValue| match value.decode(self.types[0], context)? {
                    Value::Null => Ok(self.null_id),
                    value => self.find_listed_value(&value, context),
                };
                let mut owners =
                    values.iter().map(|value| count_steps(8).and_then(|()| find_owner(value)));
                owners.find_map(Result::transpose).transpose()
            }
            &PartitionBound::Hash { modulus, remainder } => {
                let overlaps = |&&((other_modulus, other_remainder), _): &&((u32, u32), Oid)| {
                    let divisor = modulus.min(other_modulus);
                    remainder % divisor == other_remainder % divisor
                };
                Ok(self.remainders.iter().find(overlaps).map(|entry| entry.1))
            }
        }
    }

    /// Returns whether `modulus` is a factor or a multiple of each existing modulus.
    pub fn accepts_modulus(&self, modulus: u32) -> bool {
        let mut moduli = self.remainders.iter().map(|&((other, _), _)| other);
        moduli.all(|other| other.max(modulus).is_multiple_of(other.min(modulus)))
    }

    pub fn is_empty_range(
        &self,
        [lower, upper]: [&[BoundValue]; 2],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let (lower, upper) = (self.decode(lower, context)?, self.decode(upper, context)?);
        self.compare_limits(&lower, &upper, context).map(Ordering::is_ge)
    }

    fn find_remainder(&self, hash: u64) -> Option<Oid> {
        let mut entries = &self.remainders[..];
        while let Some(&((modulus, _), _)) = entries.first() {
            let key = (modulus, (hash % u64::from(modulus)) as u32);
            if let Ok(index) = entries.binary_search_by_key(&key, |entry| entry.0) {
                return Some(entries[index].1);
            }
            entries = &entries[entries.partition_point(|entry| entry.0.0 == modulus)..];
        }
        None
    }

    fn find_listed_value(&self, value: &Value, context: &dyn Context) -> SqlResult<Option<Oid>> {
        let index = self.count_values_below(value, false, context)?;
        let Some((next, table_id)) = self.values.get(index) else { return Ok(None) };
        Ok(compare_values(next, value, self.types[0], context)?.is_eq().then_some(*table_id))
    }

    fn count_values_below(
        &self,
        value: &Value,
        counts_equal: bool,
        context: &dyn Context,
    ) -> SqlResult<usize> {
        count_leading(&self.values, |(listed, _)| {
            let ordering = compare_values(listed, value, self.types[0], context)?;
            Ok(ordering.is_lt() || (ordering.is_eq() && counts_equal))
        })
    }

    fn count_ranges_below(&self, limits: &[Limit], context: &dyn Context) -> SqlResult<usize> {
        count_leading(&self.ranges, |range| {
            self.compare_limits(&range.upper, limits, context).map(Ordering::is_le)
        })
    }

    fn decode(&self, values: &[BoundValue], context: &dyn Context) -> SqlResult<Vec<Limit>> {
        let decode_limit = |(value, &data_type): (&BoundValue, &Type)| match value {
            BoundValue::Minimum => Ok(Limit::Minimum),
            BoundValue::Maximum => Ok(Limit::Maximum),
            _ => value.decode(data_type, context).map(Limit::Value),
        };
        values.iter().zip(&self.types).map(decode_limit).collect()
    }

    fn compare_limits(
        &self,
        left: &[Limit],
        right: &[Limit],
        context: &dyn Context,
    ) -> SqlResult<Ordering> {
        let parts = left.iter().zip(right).zip(&self.types);
        find_difference(parts.map(|(pair, &data_type)| match pair {
            (left, Limit::Value(right)) => left.compare_value(right, data_type, context),
            (Limit::Minimum, Limit::Minimum) | (Limit::Maximum, Limit::Maximum) => {
                Ok(Ordering::Equal)
            }
            (_, Limit::Minimum) => Ok(Ordering::Greater),
            (_, Limit::Maximum) => Ok(Ordering::Less),
        }))
    }
}

impl Limit {
    fn compare_value(
        &self,
        value: &Value,
        data_type: Type,
        context: &dyn Context,
    ) -> SqlResult<Ordering> {
        match self {
            Self::Minimum => Ok(Ordering::Less),
            Self::Value(limit) => compare_values(limit, value, data_type, context),
            Self::Maximum => Ok(Ordering::Greater),
        }
    }
}

fn is_included(bound: Option<(&Value, bool)>) -> bool {
    bound.is_none_or(|(_, is_inclusive)| is_inclusive)
}

fn find_difference(mut parts: impl Iterator<Item = SqlResult<Ordering>>) -> SqlResult<Ordering> {
    parts.find(|ordering| !matches!(ordering, Ok(Ordering::Equal))).unwrap_or(Ok(Ordering::Equal))
}
