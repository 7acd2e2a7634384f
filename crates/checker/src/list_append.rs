//! Transactions that read lists and append unique elements to them.
//!
//! A read of a list reveals the order of all earlier writes to it, from which the dependencies
//! between transactions follow. The method is that of Elle (Kingsbury and Alvaro, 2020).

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::graph::{Dependency, DependencyGraph};
use crate::{Anomaly, AnomalyKind, Outcome, Transaction};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// `element` is unique among all appends to `key`.
    Append { key: u64, element: u64 },
    /// A read whose result the client received. Other reads are left out of the history.
    Read { key: u64, elements: Vec<u64> },
}

pub type ListTransaction = Transaction<Vec<Operation>>;

/// Returns the anomalies of `history`, in which every list starts empty.
///
/// End the history with a read of every key, so that lost writes and aborted writes are seen.
/// Reads of aborted transactions must also return committed data, but they may be stale.
pub fn check_history(history: &[ListTransaction]) -> Vec<Anomaly> {
    let mut anomalies = Vec::new();
    let lists = index_history(history, &mut anomalies);
    for (key, list) in &lists {
        anomalies.extend(list.check_elements(*key, history));
    }
    // The dependencies are meaningless unless every list has one order of valid elements.
    if !anomalies.is_empty() {
        return anomalies;
    }
    let mut is_committed: Vec<_> =
        history.iter().map(|entry| entry.outcome == Outcome::Committed).collect();
    for list in lists.values() {
        list.get_order()
            .iter()
            .for_each(|element| is_committed[list.writes[element].transaction] = true);
    }
    let mut graph = DependencyGraph::new(history);
    for (key, list) in &lists {
        list.add_dependencies(*key, &is_committed, &mut graph);
    }
    graph.find_cycles()
}

struct Write {
    transaction: usize,
    /// The element that the same transaction appended to the same list just before.
    previous_element: Option<u64>,
    /// Whether the transaction appended nothing more to the list.
    is_last: bool,
}

struct Read<'a> {
    transaction: usize,
    /// The result without the transaction's own appends.
    elements: &'a [u64],
}

/// The operations on one key.
#[derive(Default)]
struct List<'a> {
    /// By element. Ordered, so that the output is reproducible.
    writes: BTreeMap<u64, Write>,
    reads: Vec<Read<'a>>,
}

fn index_history<'a>(
    history: &'a [ListTransaction],
    anomalies: &mut Vec<Anomaly>,
) -> BTreeMap<u64, List<'a>> {
    let mut lists = BTreeMap::<u64, List>::new();
    for (transaction, entry) in history.iter().enumerate() {
        let mut own_appends = HashMap::<u64, Vec<u64>>::new();
        for operation in &entry.body {
            let (Operation::Append { key, .. } | Operation::Read { key, .. }) = operation;
            let (list, own_elements) =
                (lists.entry(*key).or_default(), own_appends.entry(*key).or_default());
            match operation {
                Operation::Append { element, .. } => {
                    let previous_element = own_elements.last().copied();
                    if let Some(previous) = previous_element.and_then(|element| list.writes.get_mut(&element)) {
                        previous.is_last = false;
                    }
                    list.writes.insert(*element, Write { transaction, previous_element, is_last: true });
                    own_elements.push(*element);
                }
                Operation::Read { elements, .. } => match elements.strip_suffix(own_elements.as_slice()) {
                    Some(elements) => list.reads.push(Read { transaction, elements }),
                    None => anomalies.push(Anomaly {
                        kind: AnomalyKind::InternalInconsistency,
                        description: format!(
                            "T{transaction} read key {key} as {elements:?} after it appended {own_elements:?}"
                        ),
                    }),
                },
            }
        }
    }
    lists
}

impl List<'_> {
    fn find_longest_read(&self) -> Option<&Read<'_>> {
        self.reads.iter().max_by_key(|read| read.elements.len())
    }

    /// Returns the observed elements in the order of their writes.
    fn get_order(&self) -> &[u64] {
        self.find_longest_read().map_or(&[], |read| read.elements)
    }

    /// Returns the first anomaly that is evident from this list alone.
    fn check_elements(&self, key: u64, history: &[ListTransaction]) -> Option<Anomaly> {
        let longest = self.find_longest_read()?;
        let (read, (kind, reason)) =
            (self.check_order(longest.elements, history).map(|error| (longest, error))).or_else(
                || self.reads.iter().find_map(|read| Some((read, self.check_read(read, longest)?))),
            )?;
        let Read { transaction, elements } = read;
        Some(Anomaly {
            kind,
            description: format!("T{transaction} read key {key} as {elements:?}: {reason}"),
        })
    }

    fn check_order(
        &self,
        order: &[u64],
        history: &[ListTransaction],
    ) -> Option<(AnomalyKind, String)> {
        let mut seen_elements = HashSet::new();
        order.iter().find_map(|element| {
            let Some(Write { transaction, previous_element, .. }) = self.writes.get(element) else {
                return Some((AnomalyKind::GarbageRead, format!("nobody appended {element}")));
            };
            if !seen_elements.insert(*element) {
                return Some((AnomalyKind::DuplicateWrite, format!("{element} occurs twice")));
            }
            if history[*transaction].outcome == Outcome::Aborted {
                let reason = format!("T{transaction} appended {element} and aborted");
                return Some((AnomalyKind::AbortedRead, reason));
            }
            let previous = previous_element.filter(|previous| !seen_elements.contains(previous))?;
            Some((
                AnomalyKind::IntermediateRead,
                format!("T{transaction} appended {previous} before {element}"),
            ))
        })
    }

    /// Requires that `check_order` accepted `longest`.
    fn check_read(&self, read: &Read, longest: &Read) -> Option<(AnomalyKind, String)> {
        if !longest.elements.starts_with(read.elements) {
            let reason = format!("T{} read it as {:?}", longest.transaction, longest.elements);
            return Some((AnomalyKind::IncompatibleOrder, reason));
        }
        let element = read.elements.last()?;
        let Write { transaction, is_last, .. } = self.writes[element];
        if transaction == read.transaction {
            return Some((
                AnomalyKind::InternalInconsistency,
                format!("it appended {element} only later"),
            ));
        }
        let reason = || format!("T{transaction} appended more after {element}");
        (!is_last).then(|| (AnomalyKind::IntermediateRead, reason()))
    }

    fn add_dependencies(&self, key: u64, is_committed: &[bool], graph: &mut DependencyGraph) {
        let order = self.get_order();
        let writers: Vec<_> =
            order.iter().map(|element| self.writes[element].transaction).collect();
        // A committed write that no read returned follows every observed write.
        let observed_elements: HashSet<_> = order.iter().collect();
        let unobserved_writers: Vec<_> = (self.writes.iter())
            .filter(|(element, write)| {
                is_committed[write.transaction] && !observed_elements.contains(element)
            })
            .map(|(_, write)| write.transaction)
            .collect();
        let get_next_writers =
            |length: usize| writers.get(length..=length).unwrap_or(&unobserved_writers);
        for (position, writer) in writers.iter().enumerate() {
            for next_writer in get_next_writers(position + 1) {
                graph.add_dependency(*writer, *next_writer, Dependency::WriteWrite { key });
            }
        }
        for Read { transaction, elements } in
            self.reads.iter().filter(|read| is_committed[read.transaction])
        {
            if let Some(writer) = writers[..elements.len()].last() {
                graph.add_dependency(*writer, *transaction, Dependency::WriteRead { key });
            }
            for next_writer in get_next_writers(elements.len()) {
                graph.add_dependency(*transaction, *next_writer, Dependency::ReadWrite { key });
            }
        }
    }
}
