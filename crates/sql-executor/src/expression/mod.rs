//! Expressions, compiled to flat programs over registers.

mod builder;
mod condition;
mod membership;
mod program;
mod row_program;

pub(crate) use builder::ProgramBuilder;
pub(crate) use program::{Evaluation, Program, ProgramHost};
pub(crate) use row_program::{DetachedHost, RowOperand, RowProgram};
