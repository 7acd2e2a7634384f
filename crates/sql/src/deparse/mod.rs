//! Turns expressions, constraints and other objects into the text that PostgreSQL prints for them.

mod canonical;
mod definition;
mod printer;
mod routine;
mod view;

pub(crate) use canonical::Canonicalizer;
pub(crate) use definition::{
    format_constraint, format_domain_check, format_index, format_index_key, get_key_name,
};
pub(crate) use printer::{Style, format_expression};
pub(crate) use routine::{
    format_function, format_function_arguments, format_function_result, format_trigger,
    format_trigger_action,
};
pub(crate) use view::{expand_view_query, format_view};
