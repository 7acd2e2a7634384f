//! Limits on the size of a statement, with its views and common tables expanded.
//!
//! A short text can stand for an exponentially large tree, so everything that repeats a subtree
//! is counted here.

use celldb_quota::WorkingMemory;
use celldb_sql_parser::ast;
use celldb_sql_types::{SqlResult, count_steps, fail_statement, sql_error};

use super::Binder;
use crate::tree::Expr;

/// Bounds the stack of every pass over the tree. It exceeds the parser's limit
/// because views and common tables add to the depth.
const MAX_DEPTH: usize = 500;
const MAX_NODE_COUNT: usize = 2_000_000;
/// The approximate memory of a node, with its syntax and the copies that planning makes.
const BYTES_PER_NODE: usize = 400;
/// Binding a call compares its arguments with every overload.
const STEPS_PER_NODE: usize = 8;
/// PostgreSQL's limit on outputs. It also bounds the lists whose items are compared in pairs.
pub(super) const MAX_LIST_LENGTH: usize = 1664;

#[derive(Default)]
pub(super) struct TreeSize {
    depth: usize,
    peak_depth: usize,
    node_count: usize,
    /// How often the subtree that is being bound will be bound again, at least.
    repetition_count: usize,
    memory: WorkingMemory,
}

/// The size of a subtree that the planner may expand at each reference to it.
#[derive(Clone, Copy, Default)]
pub(super) struct SubtreeSize {
    height: usize,
    node_count: usize,
}

impl SubtreeSize {
    /// Returns what the first reference adds, given that the definition has been counted.
    pub fn without_nodes(self) -> Self {
        Self { node_count: 0, ..self }
    }
}

impl Binder<'_> {
    /// Returns the size of what has been bound, with its views and common tables expanded.
    pub fn get_node_count(&self) -> usize {
        self.size.node_count
    }

    /// Returns the memory that the binder has charged for those nodes.
    pub fn get_charged_bytes(&self) -> usize {
        self.size.node_count * BYTES_PER_NODE
    }

    /// Runs `bind` one level deeper in the tree.
    pub(super) fn descend<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.count_subtree(SubtreeSize { height: 1, node_count: 1 })?;
        self.size.depth += 1;
        let result = bind(self);
        self.size.depth -= 1;
        result
    }

    /// Runs `bind`, and also returns the size of what it has bound.
    pub(super) fn measure<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<(T, SubtreeSize)> {
        let TreeSize { depth, peak_depth, node_count, .. } = self.size;
        self.size.peak_depth = depth;
        let result = bind(self)?;
        let size = SubtreeSize {
            height: self.size.peak_depth - depth,
            node_count: self.size.node_count - node_count,
        };
        self.size.peak_depth = self.size.peak_depth.max(peak_depth);
        Ok((result, size))
    }

    /// Binds `expr`, which the caller binds `copy_count` times from now on. It fails before the first
    /// repetition if the copies would exceed the limit, so nested repetitions take no exponential time.
    pub(super) fn bind_copied_expr(
        &mut self,
        expr: &ast::Expr,
        copy_count: usize,
    ) -> SqlResult<Expr> {
        let TreeSize { repetition_count: outer_count, node_count, .. } = self.size;
        let total_count = ((outer_count + 1) * copy_count).min(MAX_NODE_COUNT + 1);
        self.size.repetition_count = total_count - 1;
        let result = self.bind_expr(expr);
        self.size.repetition_count = outer_count;
        let bound = result?;
        check_node_count(total_count * (self.size.node_count - node_count)).map(|()| bound)
    }

    pub(super) fn count_subtree(&mut self, subtree: SubtreeSize) -> SqlResult<()> {
        self.size.peak_depth = self.size.peak_depth.max(self.size.depth + subtree.height);
        if self.size.peak_depth > MAX_DEPTH {
            return Err(sql_error!(
                STATEMENT_TOO_COMPLEX,
                "the statement is nested more than {MAX_DEPTH} levels deep, with its views and common tables"
            ));
        }
        self.count_nodes(subtree.node_count)
    }

    pub(super) fn count_nodes(&mut self, node_count: usize) -> SqlResult<()> {
        self.size.node_count += node_count;
        check_node_count(self.size.node_count)?;
        let byte_count = self.size.node_count * BYTES_PER_NODE;
        self.size.memory.resize(byte_count).inspect_err(fail_statement)?;
        count_steps(node_count * STEPS_PER_NODE)
    }

    pub(super) fn copy_expr(&mut self, expr: &Expr) -> SqlResult<Expr> {
        let mut node_count = 0;
        expr.visit(&mut |_| node_count += 1);
        self.count_nodes(node_count)?;
        Ok(expr.clone())
    }
}

fn check_node_count(node_count: usize) -> SqlResult<()> {
    if node_count > MAX_NODE_COUNT {
        return Err(sql_error!(
            STATEMENT_TOO_COMPLEX,
            "the statement has more than {MAX_NODE_COUNT} elements, with its views and common tables"
        ));
    }
    Ok(())
}

pub(super) fn check_list_length(length: usize, clause: &str) -> SqlResult<()> {
    if length > MAX_LIST_LENGTH {
        return Err(sql_error!(
            TOO_MANY_COLUMNS,
            "{clause} can have at most {MAX_LIST_LENGTH} entries"
        ));
    }
    Ok(())
}
