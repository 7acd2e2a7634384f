//! The typed SQL compiler.
//!
//! [`compile`] binds a parsed statement against a [`Catalog`](catalog::Catalog) and lowers it to
//! SQLite statements. [`execute`] runs the resulting [`Plan`] on a [`SqlConnection`].

pub mod catalog;
mod host;
mod interface;

pub use host::{AdvisoryKey, AdvisoryRequest, Host, KeyId, LockMode, RowId, RowSink, WaitPolicy};
pub use interface::*;
