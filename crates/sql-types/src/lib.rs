//! PostgreSQL's data types: codecs, casts, operators and functions.
#![allow(unused_variables, clippy::ptr_arg)]

mod data_type;
mod error;
mod interface;
mod sql_state;

pub use data_type::{Category, ElementOid, FIRST_USER_OID, Type};
pub use error::{ErrorFields, SqlError, SqlResult};
pub use interface::*;
pub use sql_state::SqlState;
