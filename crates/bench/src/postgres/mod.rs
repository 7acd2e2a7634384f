//! A small PostgreSQL client.
//!
//! `tokio-postgres` sends a Sync after every statement and needs two tasks per connection. This
//! client sends a whole transaction behind one Sync, in one system call, from one task.

mod client;
mod connection;
mod error;
mod startup;
mod tls;
mod url;

pub use client::{Client, ClientOptions, check_connection, retry_errors_until, retry_until};
pub use connection::{Connection, Row, Statement, StatementResult};
pub use error::{CHECK_VIOLATION, QueryError, UNIQUE_VIOLATION};
pub use url::DatabaseUrl;

/// Starts a transaction. Every connection prepares this statement.
pub const BEGIN: Statement = Statement { name: "begin", sql: "BEGIN" };
/// Commits a transaction. Every connection prepares this statement.
pub const COMMIT: Statement = Statement { name: "commit", sql: "COMMIT" };
