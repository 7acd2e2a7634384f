//! The dependency graph of committed transactions. A cycle proves that no valid order exists.

use std::collections::BTreeMap;

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::{EdgeFiltered, EdgeRef};

use crate::{Anomaly, AnomalyKind, Outcome, Transaction};

/// Why one transaction must precede another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependency {
    /// The second wrote `key` after the first.
    WriteWrite { key: u64 },
    /// The second read the first's write of `key`.
    WriteRead { key: u64 },
    /// The first read `key` without the second's write: an anti-dependency.
    ReadWrite { key: u64 },
    /// The first was acknowledged before the second started.
    RealTime,
}

/// Node `i` is transaction `i`. Further nodes are points in time, which keep the number of
/// real-time edges linear.
pub struct DependencyGraph {
    graph: DiGraph<(), Dependency>,
    transaction_count: usize,
}

impl DependencyGraph {
    /// Creates a graph with the real-time order of `history`.
    pub fn new<Body>(history: &[Transaction<Body>]) -> Self {
        let mut graph = DiGraph::new();
        let nodes: Vec<_> = history.iter().map(|_| graph.add_node(())).collect();
        let mut acknowledgements = BTreeMap::new();
        for (transaction, node) in history.iter().zip(&nodes) {
            if transaction.outcome == Outcome::Committed {
                let time = *acknowledgements
                    .entry(transaction.end_ns)
                    .or_insert_with(|| graph.add_node(()));
                graph.add_edge(*node, time, Dependency::RealTime);
            }
        }
        for (earlier, later) in acknowledgements.values().zip(acknowledgements.values().skip(1)) {
            graph.add_edge(*earlier, *later, Dependency::RealTime);
        }
        for (transaction, node) in history.iter().zip(&nodes) {
            if let Some((_, time)) = acknowledgements.range(..transaction.start_ns).next_back() {
                graph.add_edge(*time, *node, Dependency::RealTime);
            }
        }
        Self { graph, transaction_count: history.len() }
    }

    pub fn add_dependency(&mut self, first: usize, second: usize, dependency: Dependency) {
        if first != second {
            self.graph.add_edge(NodeIndex::new(first), NodeIndex::new(second), dependency);
        }
    }

    /// Returns one short cycle from each strongly connected component.
    pub fn find_cycles(&self) -> Vec<Anomaly> {
        let components = kosaraju_scc(&self.graph).into_iter().filter(|nodes| nodes.len() > 1);
        components.filter_map(|nodes| Some(self.describe_cycle(&self.find_cycle(nodes)?))).collect()
    }

    /// Returns a shortest cycle through one data dependency, as its nodes without repetition.
    fn find_cycle(&self, mut component: Vec<NodeIndex>) -> Option<Vec<NodeIndex>> {
        component.sort();
        let contains = |node| component.binary_search(&node).is_ok();
        // Real-time order alone is acyclic, so the component has a data dependency.
        let edge = (component.iter().flat_map(|node| self.graph.edges(*node)))
            .filter(|edge| *edge.weight() != Dependency::RealTime && contains(edge.target()))
            .max_by_key(|edge| *edge.weight())?;
        let subgraph = EdgeFiltered::from_fn(&self.graph, |edge| contains(edge.target()));
        // A step through time costs more than a data dependency, however long the step is.
        let get_cost =
            |source, target| match (self.is_transaction(source), self.is_transaction(target)) {
                (false, false) => 0,
                _ => 1,
            };
        let is_goal = |node| node == edge.source();
        let (_, path) = astar(
            &subgraph,
            edge.target(),
            is_goal,
            |step| get_cost(step.source(), step.target()),
            |_| 0,
        )?;
        Some(path)
    }

    fn is_transaction(&self, node: NodeIndex) -> bool {
        node.index() < self.transaction_count
    }

    fn describe_cycle(&self, cycle: &[NodeIndex]) -> Anomaly {
        let mut description = String::new();
        let mut dependencies = Vec::new();
        for (source, target) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
            if self.is_transaction(*source) {
                let edges = self.graph.edges_connecting(*source, *target);
                let dependency =
                    edges.map(|edge| *edge.weight()).min().unwrap_or(Dependency::RealTime);
                let label = match dependency {
                    Dependency::WriteWrite { key } => format!("ww {key}"),
                    Dependency::WriteRead { key } => format!("wr {key}"),
                    Dependency::ReadWrite { key } => format!("rw {key}"),
                    Dependency::RealTime => "real time".to_owned(),
                };
                description += &format!("T{} -[{label}]-> ", source.index());
                dependencies.push(dependency);
            }
        }
        description += &format!("T{}", cycle[0].index());
        Anomaly { kind: classify_cycle(&dependencies), description }
    }
}

fn classify_cycle(dependencies: &[Dependency]) -> AnomalyKind {
    let is_anti_dependency =
        |dependency: &&Dependency| matches!(dependency, Dependency::ReadWrite { .. });
    match dependencies.iter().max() {
        Some(Dependency::RealTime) | None => AnomalyKind::RealTimeCycle,
        Some(Dependency::WriteWrite { .. }) => AnomalyKind::WriteCycle,
        Some(Dependency::WriteRead { .. }) => AnomalyKind::CircularInformationFlow,
        Some(Dependency::ReadWrite { .. }) => {
            match dependencies.iter().filter(is_anti_dependency).count() {
                1 => AnomalyKind::SingleAntiDependency,
                _ => AnomalyKind::AntiDependencyCycle,
            }
        }
    }
}
