//! What a transaction has done, in a form that can be repeated on a newer snapshot.

use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_sql::catalog::Oid;
use celldb_sql::{CommandTag, Plan};
use celldb_sql_types::{SqlResult, Value};
use smallvec::SmallVec;

use super::inputs::Inputs;
use super::row_changes::RowChange;

/// A savepoint is identified by the number of savepoints that enclose it.
pub(super) enum SavepointCommand {
    Create,
    Release { depth: usize },
    RollBack { depth: usize },
}

/// Everything that the client has learned from a statement.
#[derive(PartialEq)]
pub(super) struct Outcome {
    pub result: SqlResult<CommandTag>,
    /// Covers the rows and the notices.
    pub output_hash: u64,
}

/// The tables of a statement that has only read.
pub(super) struct ReadSet {
    pub table_ids: SmallVec<[Oid; 4]>,
    /// The newest version on which the statement is known to have its outcome.
    pub lsn: Lsn,
}

pub(super) struct RecordedStatement {
    pub plan: Rc<Plan>,
    pub parameters: Vec<Value>,
    pub inputs: Inputs,
    pub outcome: Outcome,
    /// See [`Workspace::hash_hidden_writes`](super::workspace::Workspace::hash_hidden_writes).
    pub write_hash: Option<u64>,
    /// The work of the original run; see [`Interrupt::limit_replay`](crate::interrupt::Interrupt::limit_replay).
    pub check_count: u64,
    pub read_set: Option<ReadSet>,
    /// Such a statement is still replayed, because the client has seen its outcome.
    pub is_rolled_back: bool,
}

pub(super) enum Step {
    /// A statement of a serializable transaction.
    Statement(Box<RecordedStatement>),
    /// The effect of a statement of a READ COMMITTED transaction.
    RowChanges(Vec<RowChange>),
    Savepoint(SavepointCommand),
}

impl Step {
    fn get_size(&self) -> usize {
        let content_size = match self {
            Self::Statement(statement) => {
                size_of::<RecordedStatement>()
                    + estimate_size(&statement.parameters)
                    + statement.inputs.get_size()
            }
            Self::RowChanges(changes) => changes.iter().map(RowChange::get_size).sum(),
            Self::Savepoint(_) => 0,
        };
        size_of::<Self>() + content_size
    }
}

#[derive(Default)]
pub(super) struct History {
    pub steps: Vec<Step>,
    size: usize,
    has_statements: bool,
    is_discarded: bool,
}

impl History {
    /// Returns the approximate memory in bytes.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Returns whether the client has seen results that tie the transaction to its snapshot.
    pub fn has_statements(&self) -> bool {
        self.has_statements || self.is_discarded
    }

    pub fn is_discarded(&self) -> bool {
        self.is_discarded
    }

    /// Frees the history. The transaction can no longer leave its snapshot.
    pub fn discard(&mut self) {
        *self = Self { is_discarded: true, ..Self::default() };
    }

    pub fn add_step(&mut self, step: Step) {
        if !self.is_discarded {
            self.size += step.get_size();
            self.has_statements |= matches!(step, Step::Statement(_));
            self.steps.push(step);
        }
    }

    pub fn mark_rolled_back(&mut self, first_index: usize) {
        for step in self.steps.iter_mut().skip(first_index) {
            match step {
                Step::Statement(statement) => statement.is_rolled_back = true,
                // Their locks are released, so they may no longer apply.
                Step::RowChanges(changes) => changes.clear(),
                Step::Savepoint(_) => {}
            }
        }
    }
}

/// Returns the approximate memory of `values` in bytes.
pub(super) fn estimate_size(values: &[Value]) -> usize {
    values.iter().map(Value::get_size).sum()
}
