//! Narrows the recorded reads of a scan to the rows that can affect an operator above it.
//!
//! A hash table or a sort reads rows that it never returns. Once such an operator has finished, a later
//! commit conflicts only if its row has a key that was joined, or sorts before the last returned row.

use std::cell::{OnceCell, RefCell};
use std::cmp::Ordering;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_planner::plan::{JoinKind, NodeKind, PlanNode, Scalar, ScalarKind, Slot, TableScan};
use celldb_sql_types::{Context, SqlResult, Type, Value};
use celldb_transaction::{ColumnEquality, RowFilter};

use super::read_filter::{BoundExpression, ScanExpression, is_detachable};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::rows::{OrderKey, compare_rows, hash_key};

/// Bounds the expressions that result from inlining nested projections.
const MAX_INLINED_COUNT: usize = 64;

/// Identifies a scan within one compiled plan.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ScanId(usize);

impl ScanId {
    pub fn new(scan: &TableScan) -> Self {
        Self(std::ptr::from_ref(scan).addr())
    }
}

/// The scans from whose rows alone the keys of an operator's input are computed.
pub(super) struct KeySources(Vec<(ScanId, Box<[ScanExpression]>)>);

/// The keys that can affect a finished operator.
pub(super) enum RelevantKeys {
    /// In ascending order.
    Hashes {
        hashes: Vec<u64>,
        types: Box<[Type]>,
    },
    UpTo {
        last_key: Vec<Value>,
        order: Arc<[OrderKey]>,
    },
}

/// One run of an operator. Its scans match all rows, unless it is finished with their keys.
pub(super) struct Narrowing {
    keys: Rc<OnceCell<Option<RelevantKeys>>>,
}

/// The filters of the running operators of one execution.
#[derive(Default)]
pub(crate) struct NarrowingFilters(RefCell<Vec<(ScanId, Rc<KeyFilter>)>>);

struct KeyFilter {
    expressions: Vec<BoundExpression>,
    keys: Rc<OnceCell<Option<RelevantKeys>>>,
}

struct Conjunction<'a>(Rc<dyn RowFilter + 'a>, Rc<dyn RowFilter + 'a>);

pub(super) fn add_condition(
    filter: Option<Rc<dyn RowFilter>>,
    condition: Rc<dyn RowFilter>,
) -> Option<Rc<dyn RowFilter>> {
    Some(match filter {
        Some(filter) => Rc::new(Conjunction(filter, condition)),
        None => condition,
    })
}

impl Compiler<'_> {
    /// Returns `None` if `input` has no such scan, or if a row may have an effect within `input`.
    pub(super) fn find_key_sources(
        &mut self,
        input: &PlanNode,
        keys: &[Slot],
    ) -> Option<KeySources> {
        let mut has_effect = false;
        input.visit_nodes(&mut |node| {
            has_effect |= matches!(node.kind, NodeKind::Modify(_));
            node.kind.visit_scalars(&mut |scalar| has_effect |= scalar.is_volatile());
        });
        if has_effect || keys.is_empty() {
            return None;
        }
        let keys = keys.iter().map(|&slot| Scalar::from_slot(slot, self.get_type(slot)));
        let (keys, mut sources) = (Vec::from_iter(keys), Vec::new());
        self.collect_sources(input, keys, &mut sources);
        (!sources.is_empty()).then_some(KeySources(sources))
    }

    fn collect_sources(
        &mut self,
        node: &PlanNode,
        mut keys: Vec<Scalar>,
        sources: &mut Vec<(ScanId, Box<[ScanExpression]>)>,
    ) {
        match &node.kind {
            NodeKind::Scan(scan) => {
                let is_foreign = |part: &Scalar| {
                    part.as_slot().is_some_and(|slot| scan.columns.iter().all(|own| own.1 != slot))
                };
                if keys.iter().all(|key| is_detachable(key, scan) && !key.contains(&is_foreign)) {
                    let keys = keys
                        .into_iter()
                        .map(|key| ScanExpression::new(key, &scan.columns, &[], self));
                    sources.push((ScanId::new(scan), keys.collect()));
                }
            }
            NodeKind::Filter { input, .. }
            | NodeKind::OneTimeFilter { input, .. }
            | NodeKind::Sort { input, .. } => self.collect_sources(input, keys, sources),
            NodeKind::Project { input, projection } => {
                for (slot, value) in projection.iter().rev() {
                    let find_value = |other| (other == *slot).then(|| value.clone());
                    if inline_slots(&mut keys, &find_value) > MAX_INLINED_COUNT {
                        return;
                    }
                }
                self.collect_sources(input, keys, sources)
            }
            NodeKind::PartitionScan(scan) => scan
                .inputs
                .iter()
                .for_each(|input| self.collect_sources(input, keys.clone(), sources)),
            NodeKind::Append { inputs, columns, .. } => {
                for input in inputs {
                    let find_value = |slot| {
                        let index = columns.iter().position(|&column| column == slot)?;
                        Some(Scalar::from_slot(input.columns[index], self.get_type(slot)))
                    };
                    let mut keys = keys.clone();
                    inline_slots(&mut keys, &find_value);
                    self.collect_sources(&input.node, keys, sources);
                }
            }
            // A row of any other input can also replace a result that has other keys.
            NodeKind::Join(join) => {
                if !matches!(join.kind, JoinKind::Right | JoinKind::Full) {
                    self.collect_sources(&join.outer, keys.clone(), sources);
                }
                if matches!(join.kind, JoinKind::Inner | JoinKind::Right) {
                    self.collect_sources(&join.inner, keys, sources);
                }
            }
            _ => {}
        }
    }
}

/// Replaces the slots for which `find_value` has an expression. Returns the number of nodes in `keys`.
fn inline_slots(keys: &mut [Scalar], find_value: &dyn Fn(Slot) -> Option<Scalar>) -> usize {
    fn replace_slots(scalar: &mut Scalar, find_value: &dyn Fn(Slot) -> Option<Scalar>) {
        match scalar.kind {
            ScalarKind::Slot(slot) => {
                find_value(slot).into_iter().for_each(|value| *scalar = value)
            }
            _ => scalar.visit_operands_mut(&mut |operand| replace_slots(operand, find_value)),
        }
    }
    let mut node_count = 0;
    for key in keys {
        replace_slots(key, find_value);
        key.visit_nodes(&mut |_| node_count += 1);
    }
    node_count
}

impl KeySources {
    /// Must precede the start of the scans. Returns `None` if the transaction records no reads.
    pub fn begin_narrowing(&self, registers: &[Value], execution: &Execution) -> Option<Narrowing> {
        if !execution.store.records_reads() {
            return None;
        }
        let (filters, keys) = (&execution.shared.narrowing_filters.0, Rc::default());
        filters.borrow_mut().retain(|(_, filter)| filter.keys.get().is_none());
        for (scan_id, expressions) in &self.0 {
            let bound = expressions.iter().map(|key| key.bind_values(registers, execution));
            if let Some(expressions) = bound.collect() {
                let filter = KeyFilter { expressions, keys: Rc::clone(&keys) };
                filters.borrow_mut().push((*scan_id, Rc::new(filter)));
            }
        }
        Some(Narrowing { keys })
    }
}

impl Narrowing {
    pub fn finish(self, keys: RelevantKeys) {
        self.keys.get_or_init(|| Some(keys));
    }
}

impl Drop for Narrowing {
    fn drop(&mut self) {
        self.keys.get_or_init(|| None);
    }
}

impl NarrowingFilters {
    /// Adds the filters of the operators above a starting scan to its own `filter`.
    pub(super) fn narrow_filter(
        &self,
        scan_id: ScanId,
        mut filter: Option<Rc<dyn RowFilter>>,
    ) -> Option<Rc<dyn RowFilter>> {
        for (id, key_filter) in self.0.borrow().iter() {
            if *id == scan_id && key_filter.keys.get().is_none() {
                filter = add_condition(filter, key_filter.clone());
            }
        }
        filter
    }
}

impl KeyFilter {
    /// Returns `Less` for a relevant key, and `Equal` for one that ties with the last row of a sort.
    fn locate_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<Ordering> {
        let Some(Some(keys)) = self.keys.get() else { return Ok(Ordering::Less) };
        let key = self.expressions.iter().map(|expression| expression.evaluate(row, context));
        let key = key.collect::<SqlResult<Vec<_>>>()?;
        Ok(match keys {
            RelevantKeys::Hashes { hashes, types } => {
                let index = hashes.binary_search(&hash_key(key.iter(), types));
                if index.is_ok() { Ordering::Less } else { Ordering::Greater }
            }
            RelevantKeys::UpTo { last_key, order } => compare_rows(&key, last_key, order, context),
        })
    }
}

impl RowFilter for KeyFilter {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        self.locate_row(row, context).map(Ordering::is_le)
    }

    /// SQL leaves the order of ties open, so a new job may follow the last claimed one.
    fn matches_late_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        self.locate_row(row, context).map(Ordering::is_lt)
    }
}

impl RowFilter for Conjunction<'_> {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        Ok(self.0.matches_row(row, context)? && self.1.matches_row(row, context)?)
    }

    fn matches_late_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        Ok(self.0.matches_late_row(row, context)? && self.1.matches_late_row(row, context)?)
    }

    fn list_equalities(&self) -> Vec<ColumnEquality<'_>> {
        self.0.list_equalities().into_iter().chain(self.1.list_equalities()).collect()
    }

    fn begin_series(&self) -> Option<Rc<dyn RowFilter + '_>> {
        let [first, second] =
            [&self.0, &self.1].map(|part| part.begin_series().unwrap_or_else(|| part.clone()));
        Some(Rc::new(Conjunction(first, second)))
    }
}
