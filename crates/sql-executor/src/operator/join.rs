//! The semantics of the kinds of joins, which all methods share.

use celldb_sql_planner::plan::{Join, JoinKey, JoinKind, JoinMethod};
use celldb_sql_types::{SqlResult, Value};

use super::hash_join::HashJoin;
use super::key_columns::KeyColumns;
use super::merge_join::MergeJoin;
use super::nested_loop::{MaterializedLoop, NestedLoop};
use super::read_ahead::is_repeatable;
use super::read_narrowing::KeySources;
use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::{Register, clear_registers, to_registers};

pub(super) struct JoinNode {
    pub kind: JoinKind,
    method: JoinMethod,
    pub outer: JoinInput,
    pub inner: JoinInput,
    conditions: Program,
    /// The first outer row costs less than all inner rows.
    pub has_cheap_outer_start: bool,
    pub can_read_ahead: bool,
}

pub(super) struct JoinInput {
    pub node: BoxedNode,
    pub columns: Box<[Register]>,
    pub keys: KeyColumns,
    /// The rows without a match are in the result.
    pub is_preserved: bool,
    /// Present if a row without a match has no effect, so that a commit may change it.
    pub key_sources: Option<KeySources>,
}

/// Finds the candidates for each outer row.
pub(super) trait JoinAlgorithm {
    fn fetch_outer_row(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool>;

    /// Fetches the next inner row that may match the outer row.
    fn fetch_candidate(
        &mut self,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<bool>;

    /// Records that the last candidate has matched. Called only if the inner input is preserved.
    fn mark_candidate(&mut self) {}

    /// After the last outer row, fetches the next inner row that was never marked.
    fn fetch_unmarked_row(&mut self, _: &mut [Value], _: &Execution) -> SqlResult<bool> {
        Ok(false)
    }

    /// After those rows, returns whether another partition of both inputs follows.
    fn begin_next_partition(&mut self, _: &mut [Value], _: &Execution) -> SqlResult<bool> {
        Ok(false)
    }

    fn reset(&mut self);
}

struct JoinOperator<'p, Algorithm> {
    node: &'p JoinNode,
    algorithm: Algorithm,
    phase: Phase,
}

#[derive(Clone, Copy)]
enum Phase {
    OuterRow,
    Candidates { has_match: bool },
    UnmarkedRows,
}

impl Compiler<'_> {
    pub(super) fn compile_join(&mut self, join: &Join) -> SqlResult<BoxedNode> {
        let keys: &[JoinKey] = match &join.method {
            JoinMethod::Hash { keys } | JoinMethod::Merge { keys } => keys,
            JoinMethod::NestedLoop | JoinMethod::Materialized => &[],
        };
        let mut outer = JoinInput {
            key_sources: None,
            node: self.compile_node(&join.outer)?,
            columns: to_registers(&join.outer.output),
            keys: self.compile_keys(keys.iter().map(|key| &key.outer)),
            is_preserved: matches!(join.kind, JoinKind::Left | JoinKind::Full | JoinKind::Anti),
        };
        let registers = to_registers(keys.iter().map(|key| &key.inner));
        let mut inner = JoinInput {
            key_sources: None,
            node: self.compile_node(&join.inner)?,
            columns: to_registers(&join.inner.output),
            keys: KeyColumns { registers, types: outer.keys.types.clone() },
            is_preserved: matches!(join.kind, JoinKind::Right | JoinKind::Full),
        };
        if matches!(join.method, JoinMethod::Hash { .. }) {
            let (outer_keys, inner_keys): (Vec<_>, Vec<_>) =
                keys.iter().map(|key| (key.outer, key.inner)).unzip();
            for (input, plan, keys) in
                [(&mut outer, &join.outer, outer_keys), (&mut inner, &join.inner, inner_keys)]
            {
                if !input.is_preserved {
                    input.key_sources = self.find_key_sources(plan, &keys);
                }
            }
        }
        Ok(Box::new(JoinNode {
            kind: join.kind,
            method: join.method.clone(),
            outer,
            inner,
            conditions: self.compile_conditions(&join.conditions),
            can_read_ahead: join.method == JoinMethod::NestedLoop
                && is_repeatable(&join.outer)
                && is_repeatable(&join.inner),
            has_cheap_outer_start: join.outer.estimate.startup_cost
                < join.inner.estimate.total_cost,
        }))
    }
}

impl JoinNode {
    fn wrap_algorithm<'p>(&'p self, algorithm: impl JoinAlgorithm + 'p) -> BoxedOperator<'p> {
        Box::new(JoinOperator { node: self, algorithm, phase: Phase::OuterRow })
    }
}

impl Node for JoinNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        match self.method {
            JoinMethod::NestedLoop => self.wrap_algorithm(NestedLoop::new(self)),
            JoinMethod::Materialized => self.wrap_algorithm(MaterializedLoop::new(self)),
            JoinMethod::Hash { .. } => self.wrap_algorithm(HashJoin::new(self)),
            JoinMethod::Merge { .. } => self.wrap_algorithm(MergeJoin::new(self)),
        }
    }
}

impl<Algorithm: JoinAlgorithm> Operator for JoinOperator<'_, Algorithm> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let Self { node, algorithm, phase } = self;
        loop {
            match *phase {
                Phase::OuterRow => {
                    *phase = match algorithm.fetch_outer_row(registers, execution)? {
                        true => Phase::Candidates { has_match: false },
                        false => Phase::UnmarkedRows,
                    };
                }
                Phase::Candidates { .. } if algorithm.fetch_candidate(registers, execution)? => {
                    if !node.conditions.test(registers, execution)? {
                        continue;
                    }
                    if node.inner.is_preserved {
                        algorithm.mark_candidate();
                    }
                    *phase = match node.kind {
                        JoinKind::Semi | JoinKind::Anti => Phase::OuterRow,
                        _ => Phase::Candidates { has_match: true },
                    };
                    if node.kind != JoinKind::Anti {
                        return Ok(true);
                    }
                }
                Phase::Candidates { has_match } => {
                    *phase = Phase::OuterRow;
                    if !has_match && node.outer.is_preserved {
                        clear_registers(registers, &node.inner.columns);
                        return Ok(true);
                    }
                }
                Phase::UnmarkedRows => {
                    if node.inner.is_preserved
                        && algorithm.fetch_unmarked_row(registers, execution)?
                    {
                        clear_registers(registers, &node.outer.columns);
                        return Ok(true);
                    }
                    if !algorithm.begin_next_partition(registers, execution)? {
                        return Ok(false);
                    }
                    *phase = Phase::OuterRow;
                }
            }
        }
    }

    fn reset(&mut self) {
        self.phase = Phase::OuterRow;
        self.algorithm.reset();
    }
}
