//! What sessions hold outside the engine, which is charged to their databases.

use celldb_config::CellSettings;
use celldb_quota::{Account, Pool, Refusal};
use celldb_sql_types::SqlState;

const PLAN_BYTES: usize = 1 << 30;
const SPOOL_BYTES: usize = 8 << 30;

/// One value for each resource: the node's pools, or one database's accounts.
pub struct Quotas<T> {
    /// Prepared statements, portals, requests, and replies that the client has not read.
    pub memory: T,
    /// The plans that prepared statements keep. Beyond this, they rely on the plan cache.
    pub plans: T,
    /// The temporary files of cursors.
    pub spools: T,
}

impl Quotas<Pool> {
    pub fn new(settings: &CellSettings) -> Self {
        let create_pool = |capacity, state, message| {
            Pool::new(capacity, Refusal { state, message, unit: "bytes" })
        };
        Self {
            memory: create_pool(
                settings.get_session_memory_bytes() as usize,
                SqlState::OUT_OF_MEMORY,
                "the database's prepared statements, portals, requests and unread rows take too much memory",
            ),
            plans: create_pool(
                PLAN_BYTES,
                SqlState::OUT_OF_MEMORY,
                "the database has too many plans",
            ),
            spools: create_pool(
                SPOOL_BYTES,
                SqlState::CONFIGURATION_LIMIT_EXCEEDED,
                "the database's cursors have too many unfetched rows",
            ),
        }
    }

    pub fn open_accounts(&self) -> Quotas<Account> {
        let [memory, plans, spools] =
            [&self.memory, &self.plans, &self.spools].map(Pool::open_account);
        Quotas { memory, plans, spools }
    }
}
