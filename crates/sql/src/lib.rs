//! The typed SQL compiler.
//!
//! [`compile`] binds a parsed statement against a [`Catalog`](catalog::Catalog) and lowers it to
//! SQLite statements. [`execute()`] runs the resulting [`Plan`] on a [`SqlConnection`].

mod activity;
mod bind;
pub mod catalog;
mod ddl;
mod deparse;
mod environment;
mod execute;
mod explanation;
mod hash_table;
mod host;
mod host_boundary;
mod lower;
mod normalize;
mod plan;
mod plan_cache;
mod routine;
mod row_buffer;
pub mod row_image;
mod schema_support;
pub mod search_path;
pub mod settings;
mod sqlite;
mod system_catalog;
mod table_lock;
mod tree;

pub use activity::{
    ActivityHost, ActivityState, LockStatus, LockedObject, SessionActivity, SessionSignal,
};
pub use execute::{
    ColumnMask, RowProbe, ScanKind, TableScan, TableWrite, TransactionState, execute,
};
pub use explanation::Explanation;
pub use host::{
    AdvisoryKey, AdvisoryRequest, CursorPosition, Host, KeyId, LockMark, LockMode, RaiseLevel,
    RowId, RowSink, SettingDescription, WaitPolicy,
};
pub use host_boundary::{is_in_host, run_with_host_flag};
pub use normalize::is_data_statement;
pub use plan::{
    CommandTag, KeyField, KeySearch, Plan, ResultColumn, compile, compile_row_insert,
    compile_row_insert_completion,
};
pub use plan_cache::PlanCache;
pub use search_path::SearchPath;
pub use sqlite::SqlConnection;
pub use system_catalog::parse_object_name;
pub use table_lock::{IndexBuild, TableHost, TableLock, TableLockMode};
