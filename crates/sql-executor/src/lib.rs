//! Executes physical plans: operators, writes, PL/pgSQL and DDL.
//!
//! [`compile`] binds a parsed statement against a catalog. [`execute()`] plans it with the database's
//! statistics, translates the physical plan to immutable nodes, and runs an operator for each node
//! against the [`Host`]. See `journal/executor.md`.

mod aggregate;
mod compiler;
mod ddl;
mod environment;
mod execute;
mod execution;
mod expression;
mod host;
mod notification;
mod operator;
mod partition_router;
mod plan;
mod procedural;
mod refused_calls;
mod registers;
mod rows;
mod state;
mod statement;
mod table_schema;
pub mod testing;
mod write;

pub use celldb_sql_catalog::ResultColumn;
pub use celldb_sql_planner::PlanOptions;
pub use ddl::list_commit_statements;
pub use environment::create_context;
pub use execute::{Portal, Segment, execute, execute_segment, explain, run_deferred_constraints};
pub use host::{Host, PageReads, RaiseLevel, RowSink, SavedSettings};
pub use plan::{
    CommandTag, Plan, PlanCache, SchemaStamp, compile, compile_row_insert,
    compile_row_insert_completion, is_data_statement, redact_literals,
};
pub use procedural::Continuation;
pub use rows::{WorkLimits, WorkSpace};
pub use state::{ExecutorState, TransactionState};
pub use table_schema::create_table_schema;
