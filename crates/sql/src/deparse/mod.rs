//! Turns expressions, constraints and indexes into the text that PostgreSQL prints for them.

mod canonical;
mod definition;
mod printer;

pub(crate) use canonical::Canonicalizer;
pub(crate) use definition::{format_constraint, format_index, format_index_key, get_key_name};
pub(crate) use printer::{Style, format_expression};
