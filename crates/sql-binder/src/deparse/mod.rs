//! Turns expressions, constraints and other objects into the text that PostgreSQL prints for them.

mod bound_text;
mod canonical;
mod citext;
mod constants;
mod definition;
mod explicit;
mod policy;
mod printer;
mod routine;
mod row_shape;
mod token_editor;
mod view;

pub use bound_text::{add_conversions, make_explicit};
pub use canonical::{Canonicalizer, expand_enum_calls, qualify_names};
pub use constants::apply_output_settings;
pub use definition::{
    format_constraint, format_domain_check, format_index, format_index_key, get_key_name,
};
pub use explicit::PrintStoredExpr;
pub use policy::{format_policy_condition, format_policy_query};
pub use printer::{Style, format_expression};
pub use routine::{
    format_function, format_function_arguments, format_function_result, format_return_clause,
    format_trigger, format_trigger_action, format_trigger_condition, format_type_descriptor,
    format_value_type,
};
pub use view::{format_equivalent_view, format_view};
