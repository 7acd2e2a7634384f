//! Properties that are derived from a tree.

use celldb_sql_catalog::Catalog;
use celldb_sql_types::{Value, Volatility};

use super::{Logical, Operator, Scan};
use crate::plan::{Comparison, Scalar};
use crate::scalar_analysis::SlotSet;

impl Operator {
    /// Locking and writing rows count as volatile.
    pub fn get_volatility(&self) -> Volatility {
        let mut highest = match self {
            Self::LockRows { .. } | Self::Modify(_) => {
                return Volatility::Volatile;
            }
            Self::FunctionScan { calls, .. } | Self::ProjectSet(calls) => calls
                .iter()
                .map(|call| call.callee.volatility)
                .max()
                .unwrap_or(Volatility::Immutable),
            _ => Volatility::Immutable,
        };
        self.visit_scalars(&mut |scalar| highest = highest.max(scalar.get_volatility()));
        highest
    }

    pub fn is_volatile(&self) -> bool {
        self.get_volatility() == Volatility::Volatile
    }
}

impl Logical {
    pub fn contains(&self, predicate: impl Fn(&Operator) -> bool) -> bool {
        let mut is_found = false;
        self.visit_operators(&mut |operator| is_found = is_found || predicate(operator));
        is_found
    }

    pub fn is_volatile(&self) -> bool {
        self.contains(Operator::is_volatile)
    }

    /// Returns the only input, unless the root does not pass on the order of its rows.
    pub fn find_ordering_input(&self) -> Option<&Self> {
        match (&self.operator, &self.inputs[..]) {
            (Operator::Aggregate(_), _) => None,
            (_, [input]) => Some(input),
            _ => None,
        }
    }

    /// Returns the slots that any operator of the tree defines.
    pub fn list_defined_slots(&self) -> SlotSet {
        let mut slots = SlotSet::default();
        self.visit_operators(&mut |operator| {
            operator.visit_defined_slots(&mut |slot| slots.extend([slot]))
        });
        slots
    }

    /// Returns the slots that the tree reads but does not define.
    pub fn list_outer_slots(&self) -> SlotSet {
        let (defined, mut slots) = (self.list_defined_slots(), SlotSet::default());
        self.visit_operators(&mut |operator| {
            operator.visit_read_slots(&mut |slot| {
                slots.extend((!defined.contains(&slot)).then_some(slot))
            });
        });
        slots
    }

    /// Returns the height of the physical plan, in which a join has a level for each input.
    pub fn measure_height(&self) -> usize {
        let own_height =
            if let Operator::Join { members, .. } = &self.operator { members.len() } else { 1 };
        own_height + self.inputs.iter().map(Self::measure_height).max().unwrap_or(0)
    }

    /// Returns true only if no two rows have equal values, none of them null, in `slots`.
    pub fn has_unique_key(&self, mut slots: SlotSet, catalog: &Catalog) -> bool {
        match &self.operator {
            Operator::Scan(scan) => scan.has_unique_key(&slots, catalog),
            // PostgreSQL does not see keys through these, and so keeps their side effects.
            Operator::Project(_) if self.operator.is_volatile() => false,
            Operator::Sort(_) | Operator::Limit { .. } | Operator::Window { .. }
                if self.is_volatile() =>
            {
                false
            }
            Operator::Values { rows, .. } => rows.len() <= 1,
            Operator::Filter(conditions) => {
                slots.extend(list_fixed_slots(conditions, &self.list_defined_slots()));
                self.inputs[0].has_unique_key(slots, catalog)
            }
            Operator::Aggregate(grouping) => {
                grouping.grouping_sets.is_none()
                    && grouping.keys.iter().all(|key| slots.contains(&key.output))
            }
            Operator::Distinct { keys, .. } if keys.iter().all(|key| slots.contains(key)) => true,
            Operator::Limit { limit: Some(limit), ties, .. }
                if ties.keys.is_empty()
                    && matches!(limit.as_constant(), Some(Value::Int(0 | 1))) =>
            {
                true
            }
            Operator::Project(_)
            | Operator::Sort(_)
            | Operator::Limit { .. }
            | Operator::Distinct { .. }
            | Operator::Window { .. } => self.inputs[0].has_unique_key(slots, catalog),
            _ => false,
        }
    }
}

impl Scan {
    pub fn has_unique_key(&self, slots: &SlotSet, catalog: &Catalog) -> bool {
        let Ok(table) = catalog.get_table(self.table_id) else { return false };
        let has_column = |id| {
            table.get_column_index(id).is_ok_and(|index| slots.contains(&self.row.get_slot(index)))
        };
        let mut indexes = table.indexes.iter().filter(|index| {
            index.is_unique && index.predicate.is_none() && table.is_valid_index(index)
        });
        slots.contains(&self.row_id)
            || indexes.any(|index| {
                index.keys.iter().all(|key| key.get_column_id().is_some_and(has_column))
            })
    }

    /// Returns whether the planner can evaluate `condition` for a row of the table.
    pub fn can_test(&self, condition: &Scalar) -> bool {
        !condition.reads_slot(|slot| self.row.find_column_index(slot).is_none())
            && !condition.may_read_tables()
            && !condition.is_volatile()
            && condition.is_copyable()
    }

    pub fn is_read_by(&self, scalar: &Scalar) -> bool {
        scalar.reads_slot(|slot| slot == self.row_id || self.row.find_column_index(slot).is_some())
    }
}

/// Returns the slots of `local_slots` that `conditions` equate with a value that depends on none of them.
pub(crate) fn list_fixed_slots(conditions: &[Scalar], local_slots: &SlotSet) -> SlotSet {
    let forms = conditions.iter().flat_map(Scalar::list_comparison_forms);
    forms
        .filter(|(_, operator, value)| {
            *operator == Comparison::Equal && !value.reads_any(local_slots) && !value.is_volatile()
        })
        .filter_map(|(key, ..)| key.as_slot().filter(|slot| local_slots.contains(slot)))
        .collect()
}
