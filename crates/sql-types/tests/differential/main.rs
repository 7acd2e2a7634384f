//! Compares every input function, cast, operator, function and aggregate with PostgreSQL 15.
//!
//! The tests do nothing unless `POSTGRES_URL` names a database with the C locale.
//! `CELLDB_TEST_SEED` and `CELLDB_TEST_SCALE` select other and more inputs.

mod functions;
mod oracle;
#[path = "../support/mod.rs"]
mod support;
mod values;
