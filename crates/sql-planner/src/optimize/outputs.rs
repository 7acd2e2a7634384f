//! The last passes over a chosen plan, which tell each operator what its consumer reads.

use crate::plan::{JoinKind, JoinMethod, NodeKind, PlanNode, RowSource, SetCall, Slot, Ties};
use crate::scalar_analysis::SlotSet;

/// Sets the `output` of each operator, and reduces each scan to the columns that are read.
pub(super) fn assign_outputs(root: &mut PlanNode, columns: &[Slot]) {
    assign_output(root, &mut columns.iter().copied().collect());
}

/// `read_slots` has what the operators that receive the rows of `node` read. It gains what the subtree
/// reads, because the outer input of a nested loop must provide that.
fn assign_output(node: &mut PlanNode, read_slots: &mut SlotSet) {
    let mut own_reads = Vec::new();
    visit_read_slots(&node.kind, &mut |slot| {
        own_reads.extend(read_slots.insert(slot).then_some(slot))
    });
    let mut output = Vec::new();
    match &mut node.kind {
        NodeKind::Scan(scan) => {
            scan.columns.retain(|(_, slot)| read_slots.contains(slot));
            scan.row_id.take_if(|slot| !read_slots.contains(slot));
        }
        NodeKind::Append { inputs, columns, .. } => {
            let is_read: Vec<_> = columns.iter().map(|slot| read_slots.contains(slot)).collect();
            for columns in inputs.iter_mut().map(|input| &mut input.columns).chain([columns]) {
                let mut is_read = is_read.iter();
                columns.retain(|_| is_read.next() == Some(&true));
            }
            inputs.iter_mut().for_each(|input| assign_source_output(input, read_slots));
        }
        NodeKind::SetOperation { left, right, .. }
        | NodeKind::RecursiveUnion { initial: left, recursive: right, .. } => {
            assign_source_output(left, read_slots);
            assign_source_output(right, read_slots);
        }
        NodeKind::Join(join) => {
            let ancestor_reads =
                (join.method == JoinMethod::NestedLoop).then(|| read_slots.clone());
            assign_output(&mut join.inner, read_slots);
            assign_output(&mut join.outer, read_slots);
            let is_read =
                |slot: &&Slot| ancestor_reads.as_ref().is_none_or(|reads| reads.contains(slot));
            output.extend(join.outer.output.iter().filter(is_read));
            if !matches!(join.kind, JoinKind::Semi | JoinKind::Anti) {
                output.extend(&join.inner.output);
            }
        }
        NodeKind::PartitionScan(scan) => {
            let mut input_reads = SlotSet::default();
            for input in &mut scan.inputs {
                let mut own_slots = read_slots.clone();
                assign_output(input, &mut own_slots);
                output.extend(&input.output);
                input_reads.extend(own_slots);
            }
            read_slots.extend(input_reads);
        }
        NodeKind::Aggregate(aggregate) => assign_output(&mut aggregate.input, read_slots),
        _ => {
            for input in node.list_inputs_mut() {
                assign_output(input, read_slots);
                output.extend(&input.output);
            }
        }
    }
    if let NodeKind::LockRows { locks, input, .. } = &mut node.kind {
        locks.iter_mut().for_each(|lock| {
            lock.columns.retain(|(_, slot)| input.output.binary_search(slot).is_ok())
        });
    }
    output.extend(
        list_written_slots(&node.kind).into_iter().filter(|slot| read_slots.contains(slot)),
    );
    own_reads.sort_unstable();
    output.retain(|slot| own_reads.binary_search(slot).is_err());
    output.sort_unstable();
    output.dedup();
    node.output = output;
}

/// The inputs of one operator may write the same slots, so each starts with only its columns.
fn assign_source_output(source: &mut RowSource, read_slots: &mut SlotSet) {
    let mut source_reads = source.columns.iter().copied().collect();
    assign_output(&mut source.node, &mut source_reads);
    read_slots.extend(source_reads);
}

fn list_written_slots(kind: &NodeKind) -> Vec<Slot> {
    let list_columns = |call: &SetCall| call.columns.clone();
    match kind {
        NodeKind::Scan(scan) => {
            scan.columns.iter().map(|(_, slot)| *slot).chain(scan.row_id).collect()
        }
        NodeKind::Values { columns, .. }
        | NodeKind::Append { columns, .. }
        | NodeKind::SetOperation { columns, .. }
        | NodeKind::CommonTableScan { columns, .. }
        | NodeKind::RecursiveUnion { columns, .. }
        | NodeKind::WorkTableScan { columns, .. } => columns.clone(),
        NodeKind::FunctionScan { calls, ordinality } => {
            calls.iter().flat_map(list_columns).chain(*ordinality).collect()
        }
        NodeKind::ProjectSet { calls, .. } => calls.iter().flat_map(list_columns).collect(),
        NodeKind::Project { projection, .. } => projection.iter().map(|(slot, _)| *slot).collect(),
        NodeKind::Aggregate(aggregate) => {
            let set_index = aggregate.grouping_sets.as_ref().map(|sets| sets.set_index);
            let keys = aggregate.keys.iter().map(|key| key.output);
            keys.chain(aggregate.calls.iter().map(|call| call.output)).chain(set_index).collect()
        }
        NodeKind::Window { calls, .. } => calls.iter().map(|call| call.output).collect(),
        NodeKind::Modify(modification) => {
            modification.target.returning.iter().map(|(slot, _)| *slot).collect()
        }
        _ => Vec::new(),
    }
}

/// Visits the slots that the operator itself reads, apart from the columns of a [`RowSource`].
fn visit_read_slots(kind: &NodeKind, visit: &mut dyn FnMut(Slot)) {
    kind.visit_scalars(&mut |scalar| scalar.visit_slots(visit));
    match kind {
        NodeKind::Join(join) => {
            if let JoinMethod::Hash { keys } | JoinMethod::Merge { keys } = &join.method {
                keys.iter().flat_map(|key| [key.outer, key.inner]).for_each(visit);
            }
        }
        NodeKind::Sort { keys, .. } | NodeKind::Append { merge_keys: keys, .. } => {
            keys.iter().for_each(|key| visit(key.slot))
        }
        NodeKind::HashLookup { keys, .. }
        | NodeKind::Limit { ties: Ties { keys, .. }, .. }
        | NodeKind::Distinct { keys, .. } => {
            keys.iter().copied().for_each(visit);
        }
        NodeKind::PartitionScan(scan) => scan.merge_keys.iter().for_each(|key| visit(key.slot)),
        NodeKind::Aggregate(aggregate) => aggregate.keys.iter().for_each(|key| visit(key.input)),
        NodeKind::Window { partition_keys, order_keys, .. } => {
            partition_keys
                .iter()
                .copied()
                .chain(order_keys.iter().map(|key| key.slot))
                .for_each(visit);
        }
        NodeKind::LockRows { locks, .. } => locks.iter().for_each(|lock| visit(lock.row_id)),
        NodeKind::Modify(modification) => modification
            .target
            .action
            .get_search()
            .into_iter()
            .for_each(|search| visit(search.row_id)),
        _ => {}
    }
}

/// Reduces the expected entries of the scans, for a consumer that fetches `fetched_count` rows of `node`.
pub(super) fn limit_entry_counts(node: &mut PlanNode, fetched_count: f64) {
    let mut fraction = (fetched_count / node.estimate.row_count).min(1.0);
    match &mut node.kind {
        NodeKind::Scan(scan) => {
            scan.expected_entry_count = (scan.expected_entry_count * fraction).max(1.0)
        }
        NodeKind::Limit { input, .. } => {
            let run_cost =
                node.estimate.get_partial_cost(fetched_count) - input.estimate.startup_cost;
            fraction = run_cost / input.estimate.get_run_cost().max(f64::MIN_POSITIVE);
        }
        NodeKind::Sort { presorted_key_count: 0, .. }
        | NodeKind::HashLookup { .. }
        | NodeKind::SetOperation { .. } => fraction = 1.0,
        NodeKind::Aggregate(aggregate) if !aggregate.is_sorted => fraction = 1.0,
        NodeKind::Join(join) => {
            let needs_one_row = matches!(join.kind, JoinKind::Semi | JoinKind::Anti)
                && join.method == JoinMethod::NestedLoop;
            limit_entry_counts(&mut join.inner, if needs_one_row { 1.0 } else { f64::INFINITY });
            let outer_count = join.outer.estimate.row_count * fraction;
            return limit_entry_counts(&mut join.outer, outer_count);
        }
        _ => {}
    }
    for input in node.list_inputs_mut() {
        limit_entry_counts(input, input.estimate.row_count * fraction);
    }
}
