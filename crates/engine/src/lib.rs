//! The SQL engine of a compute node: B-trees on a multi-version page cache, with concurrent
//! transactions whose commits are page deltas in a replicated log.
//!
//! An [`Engine`] serves many [`Database`]s on one thread, inside a tokio `LocalSet`. A [`Session`]
//! is one client's handle on a database and begins its [`Transaction`]s. Their methods block, so
//! they are called on a coroutine ([`run_coroutine`]).
//!
//! A commit returns once its record is appended, and the next transaction sees it at once. Before
//! any result or error leaves the node, the caller must therefore pass
//! [`Session::get_visible_lsn`] to [`DatabaseLog::wait_for_quorum`].

mod advisory_locks;
mod background_drop;
mod conflict_predictor;
mod coroutine;
mod database;
mod discarded_tables;
mod engine;
mod feed;
pub mod follower;
mod header;
mod interrupt;
mod log;
mod memory;
mod migration;
mod page_pins;
mod pages;
mod preemption;
mod receipts;
mod scheduler;
mod seen_lsns;
mod session;
mod session_changes;
mod session_table;
mod setval_observers;
mod storage;
pub mod testing;
mod transaction;
mod usage;
mod workers;

pub use async_trait::async_trait;
pub use background_drop::drop_in_background;
pub use celldb_transaction::Limits;
pub use coroutine::{block_on, count_coroutines, is_on_coroutine, run_coroutine};
pub use database::Database;
pub use engine::{Engine, EngineOptions, EngineStatistics, EscalationThresholds};
pub use feed::{ChangeStream, ExportedSnapshot, FeedMessage, OutputOptions};
pub use interrupt::WaitTimes;
pub use log::{CommitKind, DatabaseLog, LogError, LogTraffic};
pub use pages::{FIRST_PAGE_NUMBER, HEADER_PAGE_COUNT, has_unreclaimed_pages};
pub use preemption::{is_in_host, is_running_sql_code, run_in_host};
pub use receipts::{MAX_RECEIPT_RESULT_SIZE, Receipt, ReceiptStatus, remove_receipts};
pub use session::{Session, SessionContext};
pub use transaction::{
    Isolation, Portal, Savepoint, Transaction, TransactionOptions, read_clock, set_clock_correction,
};
pub use usage::MAX_TEXT_BYTES;
pub use workers::{dedicate_thread, find_job_database, find_newest_job_database};
