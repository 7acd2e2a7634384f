//! Binds syntax trees to logical plans, with PostgreSQL's names, types and errors.
//!
//! [`Binder`] produces a [`tree::Statement`], whose calls refer to a [`routine::Callee`].
//! [`system_catalog`] computes `pg_catalog` and `information_schema`, and [`deparse`] prints the
//! definitions that they show.

mod activity;
pub mod bind;
pub mod deparse;
mod environment;
mod feed_host;
mod host;
pub mod partition;
pub mod routine;
pub mod schema_support;
pub mod settings;
pub mod system_catalog;
pub mod tree;
mod upgrade;
mod usage;

pub use activity::{ActivityHost, ActivityState, SessionActivity, SessionSignal, SessionUser};
pub use bind::{Binder, Findings, Parameters, TableUse};
pub use celldb_transaction::locks::{AdvisoryKey, LockStatus, LockedObject};
pub use environment::{CompileContext, Environment, create_context_snapshot};
pub use feed_host::{ChangeRequest, FeedHost, SlotStatus};
pub use host::{AdvisoryRequest, SessionHost, SettingDescription};
pub use tree::{TableLock, TableLockMode};
pub use upgrade::{bind_legacy_definitions, bind_legacy_time_literals, find_clock_literal};
pub use usage::{DatabaseUsage, STATEMENT_STATISTICS, StatementUsage};
