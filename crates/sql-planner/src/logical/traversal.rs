//! Traversal of the operators, expressions and slots of a tree.

use celldb_sql_types::count_infallible_steps;

use super::{Logical, Operator};
use crate::plan::{
    AggregateCall, FrameBound, MergeAction, RecheckStep, Scalar, SetCall, SetClause, Slot, Ties,
    WindowCall, WriteAction, WriteTarget,
};

/// Defines the visitors of top-level expressions, by shared or by mutable reference.
macro_rules! define_scalar_visitors {
    ($name:ident, $iter:ident $(, $mutable:tt)?) => {
        impl SetCall {
            pub(crate) fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Scalar)) {
                self.arguments.$iter().for_each(visit);
            }
        }

        impl AggregateCall {
            pub(crate) fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Scalar)) {
                let keys = self.order_by.$iter().map(|key| &$($mutable)? key.value);
                self.arguments.$iter().chain(self.filter.$iter()).chain(keys).for_each(visit);
            }
        }

        impl WindowCall {
            pub(crate) fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Scalar)) {
                self.arguments.$iter().chain(self.filter.$iter()).for_each(&mut *visit);
                for bound in [&$($mutable)? self.frame.start, &$($mutable)? self.frame.end] {
                    if let FrameBound::Preceding(offset) | FrameBound::Following(offset) = bound {
                        visit(&$($mutable)? offset.distance);
                        offset.boundary.$iter().for_each(&mut *visit);
                    }
                }
            }
        }

        impl WriteTarget {
            pub(crate) fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Scalar)) {
                let mut assignment_lists = vec![&$($mutable)? self.rules.generated_columns];
                let mut set_clauses = Vec::new();
                match &$($mutable)? self.action {
                    WriteAction::Insert { values, copy_filter, on_conflict } => {
                        assignment_lists.push(values);
                        copy_filter.$iter().for_each(&mut *visit);
                        if let Some(on_conflict) = on_conflict {
                            let arbiters = on_conflict.arbiters.$iter();
                            arbiters.flat_map(|arbiter| arbiter.condition.$iter()).for_each(&mut *visit);
                            if let Some(update) = &$($mutable)? on_conflict.update {
                                set_clauses.push(&$($mutable)? update.set);
                                update.filter.$iter().for_each(&mut *visit);
                            }
                        }
                    }
                    WriteAction::Update { search, set, increment } => {
                        set_clauses.push(set);
                        search.recheck.$iter().for_each(&mut *visit);
                        if let Some(increment) = increment {
                            increment.operands.$iter().for_each(|(_, value)| visit(value));
                            increment.sharing_conditions.$iter().for_each(&mut *visit);
                        }
                    }
                    WriteAction::Delete { search } => search.recheck.$iter().for_each(&mut *visit),
                    WriteAction::Merge { search, clauses } => {
                        search.recheck.$iter().for_each(&mut *visit);
                        for clause in clauses {
                            clause.condition.$iter().for_each(&mut *visit);
                            match &$($mutable)? clause.action {
                                MergeAction::Insert(values) => assignment_lists.push(values),
                                MergeAction::Update(set) => set_clauses.push(set),
                                MergeAction::Delete | MergeAction::Nothing => {}
                            }
                        }
                    }
                }
                for rules in self.partition_rules.$iter() {
                    assignment_lists.push(&$($mutable)? rules.generated_columns);
                    rules.checks.$iter().for_each(&mut *visit);
                }
                for SetClause { row_values, assignments } in set_clauses {
                    row_values.$iter().for_each(|(_, value)| visit(value));
                    assignment_lists.push(assignments);
                }
                for assignment in assignment_lists.into_iter().flatten() {
                    visit(&$($mutable)? assignment.value);
                }
                self.rules.checks.$iter().for_each(&mut *visit);
                self.rules.domain_checks.$iter().for_each(|(_, check)| visit(check));
                self.rules.policy_checks.$iter().for_each(|(_, check)| visit(check));
                self.returning.$iter().for_each(|(_, value)| visit(value));
            }
        }

        impl Operator {
            pub fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Scalar)) {
                match self {
                    Self::Values { rows, .. } => rows.$iter().flatten().for_each(visit),
                    Self::FunctionScan { calls, .. } | Self::ProjectSet(calls) => {
                        calls.$iter().for_each(|call| call.$name(visit));
                    }
                    Self::Filter(conditions)
                    | Self::FullJoin(conditions) => conditions.$iter().for_each(visit),
                    Self::LockRows { recheck, .. } => {
                        use RecheckStep::*;
                        for Test(scalar) | Assign(_, scalar) | Match(_, scalar) in recheck {
                            visit(scalar);
                        }
                    }
                    Self::Project(projection) | Self::ResetCommonTables { bindings: projection, .. } => {
                        projection.$iter().for_each(|(_, value)| visit(value));
                    }
                    Self::Join { members, conditions } => {
                        let members = members.$iter().flat_map(|member| member.conditions.$iter());
                        members.chain(conditions).for_each(visit);
                    }
                    Self::Limit { limit, offset, .. } => limit.$iter().chain(offset).for_each(visit),
                    Self::Aggregate(grouping) => grouping.calls.$iter().for_each(|call| call.$name(visit)),
                    Self::Window { calls, .. } => calls.$iter().for_each(|call| call.$name(visit)),
                    Self::Modify(target) => target.$name(visit),
                    Self::Scan(_)
                    | Self::Sort(_)
                    | Self::Distinct { .. }
                    | Self::Combine { .. }
                    | Self::CommonTableScan { .. }
                    | Self::WorkTableScan { .. } => {}
                }
            }
        }

        impl Logical {
            pub fn $name(&$($mutable)? self, visit: &mut dyn FnMut(&$($mutable)? Scalar)) {
                self.operator.$name(visit);
                self.inputs.$iter().for_each(|input| input.$name(visit));
            }
        }
    };
}

define_scalar_visitors!(visit_scalars, iter);
define_scalar_visitors!(visit_scalars_mut, iter_mut, mut);

impl Operator {
    pub fn visit_read_slots(&self, visit: &mut dyn FnMut(Slot)) {
        self.visit_scalars(&mut |scalar| scalar.visit_slots(visit));
        match self {
            Self::Sort(keys) => keys.iter().for_each(|key| visit(key.slot)),
            Self::Limit { ties: Ties { keys, .. }, .. } | Self::Distinct { keys, .. } => {
                keys.iter().copied().for_each(visit);
            }
            Self::Aggregate(grouping) => grouping.keys.iter().for_each(|key| visit(key.input)),
            Self::Window { partition_keys, order_keys, .. } => {
                let order_slots = order_keys.iter().map(|key| key.slot);
                partition_keys.iter().copied().chain(order_slots).for_each(visit);
            }
            Self::Combine { sources, .. } => sources.iter().flatten().copied().for_each(visit),
            Self::LockRows { locks, .. } => locks.iter().for_each(|lock| visit(lock.row_id)),
            Self::Modify(target) => {
                target.action.get_search().into_iter().for_each(|search| visit(search.row_id))
            }
            _ => {}
        }
    }

    pub fn visit_defined_slots(&self, visit: &mut dyn FnMut(Slot)) {
        let list_columns = |call: &SetCall| call.columns.clone();
        match self {
            Self::Scan(scan) => {
                (0..scan.row.column_count).for_each(|index| visit(scan.row.get_slot(index)));
                visit(scan.row_id);
            }
            Self::Values { columns, .. }
            | Self::Combine { columns, .. }
            | Self::CommonTableScan { columns, .. }
            | Self::WorkTableScan { columns, .. } => columns.iter().copied().for_each(visit),
            Self::FunctionScan { calls, ordinality } => {
                calls.iter().flat_map(list_columns).chain(*ordinality).for_each(visit);
            }
            Self::ProjectSet(calls) => calls.iter().flat_map(list_columns).for_each(visit),
            Self::Project(projection) | Self::ResetCommonTables { bindings: projection, .. } => {
                projection.iter().for_each(|(slot, _)| visit(*slot));
            }
            Self::Aggregate(grouping) => {
                grouping.keys.iter().for_each(|key| visit(key.output));
                grouping.calls.iter().for_each(|call| visit(call.output));
                grouping.grouping_sets.iter().for_each(|sets| visit(sets.set_index));
            }
            Self::Window { calls, .. } => calls.iter().for_each(|call| visit(call.output)),
            Self::Modify(target) => target.returning.iter().for_each(|(slot, _)| visit(*slot)),
            Self::Filter(_)
            | Self::Join { .. }
            | Self::FullJoin(_)
            | Self::Sort(_)
            | Self::Limit { .. }
            | Self::Distinct { .. }
            | Self::LockRows { .. } => {}
        }
    }
}

impl Logical {
    pub fn visit_operators<'a>(&'a self, visit: &mut dyn FnMut(&'a Operator)) {
        count_infallible_steps(1);
        visit(&self.operator);
        self.inputs.iter().for_each(|input| input.visit_operators(visit));
    }
}
