//! The physical plan. It is immutable, and shared between executions, threads and databases.
//!
//! An execution has one register for each [`Slot`]. An operator returns a row by writing its slots.
//! It may read the slots of its inputs, and the *outer slots* that enclosing nested loops and
//! subplan calls have set before its start.

mod modification;
mod node;
mod partition;
mod scalar;
mod scan;
mod traversal;

use celldb_sql_types::Type;

pub use modification::*;
pub use node::*;
pub use partition::*;
pub use scalar::*;
pub use scan::*;

/// Identifies a column or a computed value within one statement. Slots are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u32);

impl Slot {
    pub fn get_index(self) -> usize {
        self.0 as usize
    }
}

/// What the operators and expressions of a plan refer to by index.
#[derive(Clone, Debug, Default)]
pub struct Definitions {
    pub slot_types: Vec<Type>,
    /// `None` if a rewrite has removed all calls.
    pub subplans: Vec<Option<Subplan>>,
    /// `None` if the table is inlined or unused.
    pub common_tables: Vec<Option<CommonTable>>,
}

/// A query or a modification.
#[derive(Clone, Debug)]
pub struct PhysicalPlan {
    pub definitions: Definitions,
    pub root: PlanNode,
    /// The result columns. A slot may occur several times.
    pub columns: Vec<Slot>,
    pub assumptions: crate::Assumptions,
}

/// Expressions outside a query, such as those of an index or of a PL/pgSQL assignment.
#[derive(Clone, Debug)]
pub struct ExpressionPlan {
    /// If the expressions belong to a table, its column with index `n` is `Slot(n)`.
    pub definitions: Definitions,
    pub expressions: Vec<Scalar>,
}

/// A query in an expression. Several calls may share it, but none runs inside another.
#[derive(Clone, Debug)]
pub struct Subplan {
    /// A call first stores its arguments here. Nothing else links the subplan with its caller.
    pub parameters: Vec<Slot>,
    pub root: PlanNode,
    pub kind: SubplanKind,
    /// If false, `root` runs at most once, when its rows are first needed.
    pub is_correlated: bool,
    /// It repeats a condition for a row that has changed before its lock, so `EXPLAIN` omits it.
    pub is_recheck: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum SubplanKind {
    Exists,
    /// The value of the only row, null if there is none, and 21000 if there are two.
    Value(Slot),
    /// An array of the values of all rows, which may be empty.
    Array(Slot),
    /// The three-valued `OR` of `test` over all rows. It reads the parameters and `root.output`.
    Any {
        test: Scalar,
    },
    /// `(operands) IN (columns)`, three-valued, with a hash table. `operands` are parameters, and
    /// have the types of `columns`. The subplan is not correlated.
    HashedIn {
        operands: Vec<Slot>,
        columns: Vec<Slot>,
    },
}

/// A `WITH` query whose rows are stored. Each is computed when a scan first needs it.
#[derive(Clone, Debug)]
pub struct CommonTable {
    pub name: String,
    pub source: RowSource,
    /// `source` writes rows, so it runs to its end after the statement's root, even if unread.
    pub is_modification: bool,
}
