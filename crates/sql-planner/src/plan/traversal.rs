//! Traversal of operators.

use super::{Definitions, KeyRanges, KeyValues, NodeKind, PlanNode, Scalar};

/// Expands to the body of a function that lists the inputs of an operator.
macro_rules! list_inputs {
    ($kind:expr, $iter:ident $(, $mutable:tt)?) => {
        match $kind {
            NodeKind::Scan(_)
            | NodeKind::Values { .. }
            | NodeKind::FunctionScan { .. }
            | NodeKind::CommonTableScan { .. }
            | NodeKind::WorkTableScan { .. } => Vec::new(),
            NodeKind::Filter { input, .. }
            | NodeKind::OneTimeFilter { input, .. }
            | NodeKind::Project { input, .. }
            | NodeKind::ProjectSet { input, .. }
            | NodeKind::HashLookup { input, .. }
            | NodeKind::Sort { input, .. }
            | NodeKind::Limit { input, .. }
            | NodeKind::Distinct { input, .. }
            | NodeKind::Window { input, .. }
            | NodeKind::ResetCommonTables { input, .. }
            | NodeKind::LockRows { input, .. } => vec![&$($mutable)? **input],
            NodeKind::PartitionScan(scan) => scan.inputs.$iter().collect(),
            NodeKind::Join(join) => vec![&$($mutable)? join.outer, &$($mutable)? join.inner],
            NodeKind::Aggregate(aggregate) => vec![&$($mutable)? aggregate.input],
            NodeKind::Modify(modification) => vec![&$($mutable)? modification.input],
            NodeKind::Append { inputs, .. } => inputs.$iter().map(|input| &$($mutable)? input.node).collect(),
            NodeKind::SetOperation { left, right, .. }
            | NodeKind::RecursiveUnion { initial: left, recursive: right, .. } => {
                vec![&$($mutable)? left.node, &$($mutable)? right.node]
            }
        }
    };
}

impl PlanNode {
    pub fn list_inputs(&self) -> Vec<&PlanNode> {
        list_inputs!(&self.kind, iter)
    }

    pub(crate) fn list_inputs_mut(&mut self) -> Vec<&mut PlanNode> {
        list_inputs!(&mut self.kind, iter_mut, mut)
    }

    /// Visits each operator before its inputs.
    pub fn visit_nodes<'a>(&'a self, visit: &mut dyn FnMut(&'a PlanNode)) {
        visit(self);
        self.list_inputs().into_iter().for_each(|input| input.visit_nodes(visit));
    }
}

impl Definitions {
    /// Returns the roots of all subplans and common tables.
    pub fn list_roots(&self) -> impl Iterator<Item = &PlanNode> {
        let tables = self.common_tables.iter().flatten().map(|table| &table.source.node);
        self.subplans.iter().flatten().map(|subplan| &subplan.root).chain(tables)
    }
}

impl NodeKind {
    /// Visits the top-level expressions of the operator itself.
    pub fn visit_scalars(&self, visit: &mut dyn FnMut(&Scalar)) {
        match self {
            Self::Scan(scan) => scan.ranges.list_scalars().chain(&scan.filter).for_each(visit),
            Self::PartitionScan(scan) => scan.pruning.operands.iter().for_each(visit),
            Self::Values { rows, .. } => rows.iter().flatten().for_each(visit),
            Self::FunctionScan { calls, .. } | Self::ProjectSet { calls, .. } => {
                calls.iter().for_each(|call| call.visit_scalars(visit));
            }
            Self::Filter { conditions: scalars, .. }
            | Self::OneTimeFilter { conditions: scalars, .. }
            | Self::HashLookup { values: scalars, .. }
            | Self::Sort { limit_terms: scalars, .. } => scalars.iter().for_each(visit),
            Self::LockRows { recheck, .. } => {
                recheck.iter().for_each(|step| visit(step.get_scalar()))
            }
            Self::Project { projection, .. } => {
                projection.iter().for_each(|(_, value)| visit(value))
            }
            Self::Join(join) => join.conditions.iter().for_each(visit),
            Self::Limit { limit, offset, .. } => limit.iter().chain(offset).for_each(visit),
            Self::Aggregate(aggregate) => {
                aggregate.calls.iter().for_each(|call| call.visit_scalars(visit))
            }
            Self::Window { calls, .. } => calls.iter().for_each(|call| call.visit_scalars(visit)),
            Self::Modify(modification) => modification.target.visit_scalars(visit),
            Self::Distinct { .. }
            | Self::Append { .. }
            | Self::SetOperation { .. }
            | Self::CommonTableScan { .. }
            | Self::ResetCommonTables { .. }
            | Self::RecursiveUnion { .. }
            | Self::WorkTableScan { .. } => {}
        }
    }
}

impl KeyRanges {
    pub fn list_scalars(&self) -> impl Iterator<Item = &Scalar> {
        let bounds = self.lower.iter().chain(&self.upper).flat_map(|bound| &bound.values);
        self.prefix.iter().flat_map(KeyValues::get_scalars).chain(bounds)
    }
}

impl KeyValues {
    pub fn get_scalars(&self) -> &[Scalar] {
        match self {
            Self::Equal(value) | Self::NotDistinct(value) | Self::Array(value) => {
                std::slice::from_ref(value)
            }
            Self::List(values) => values,
            Self::Each { .. } => &[],
        }
    }

    pub fn is_single_value(&self) -> bool {
        matches!(self, Self::Equal(_) | Self::NotDistinct(_))
    }
}
