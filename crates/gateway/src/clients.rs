//! The table of authenticated clients, and the limits on their number and their memory.

use std::collections::hash_map::Entry;
use std::rc::Rc;

use celldb_config::CellSettings;
use celldb_protocol::DatabaseId;
use celldb_protocol::credentials::Login;
use celldb_protocol::session::{CancelKey, OPERATOR_APPLICATION_NAME, SessionId};
use celldb_quota::{Account, Pool};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use rustc_hash::FxHashMap;

use crate::mailbox::Mailbox;
use crate::multiplexer::Delivery;
use crate::process_ids::ProcessIds;
use crate::quotas::{Quotas, charge_bytes};
use crate::stream::SMALL_INPUT_BYTES;
use crate::throttle::RequestThrottle;

/// One reply of this size per connection is always accepted.
const SMALL_REPLY_BYTES: usize = 128 << 10;
/// Beyond each limit, so that the operator can list and end the connections that have reached it.
const RESERVED_CONNECTION_COUNT: u32 = 2;

/// Returns whether the startup `settings` ask for a reserved connection.
pub fn has_operator_name(settings: &[(String, String)]) -> bool {
    (settings.iter())
        .any(|(name, value)| name == "application_name" && value == OPERATOR_APPLICATION_NAME)
}

pub struct Client {
    pub database: DatabaseId,
    pub login: Login,
    pub cancel_key: CancelKey,
    pub mailbox: Rc<Mailbox>,
}

/// What the clients of one database share.
pub struct DatabaseClients {
    count: u32,
    pub throttle: Rc<RequestThrottle>,
    pub accounts: Quotas<Account>,
}

pub struct ClientTable {
    pub process_ids: ProcessIds,
    clients: FxHashMap<SessionId, Client>,
    sessions_by_key: FxHashMap<CancelKey, SessionId>,
    databases: FxHashMap<DatabaseId, DatabaseClients>,
    pools: Quotas<Pool>,
    max_count: u32,
    max_database_count: u32,
}

impl ClientTable {
    pub fn new(settings: &CellSettings, process_ids: ProcessIds) -> Self {
        Self {
            process_ids,
            clients: FxHashMap::default(),
            sessions_by_key: FxHashMap::default(),
            databases: FxHashMap::default(),
            pools: Quotas::new(settings),
            max_count: settings.max_client_connections,
            max_database_count: settings.max_database_connections,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn publish_usage(&self) {
        metrics::gauge!("celldb_gateway_connections").set(self.clients.len() as f64);
        celldb_transport::record_usage(self.clients.len() as u64, self.max_count.into());
    }

    /// Fails with 53300 unless `database` may have another connection.
    pub fn check_limits(&self, database: DatabaseId, is_operator: bool) -> SqlResult<()> {
        let reserve = if is_operator { RESERVED_CONNECTION_COUNT } else { 0 };
        let (subject, setting, limit) = if self.clients.len() >= (self.max_count + reserve) as usize
        {
            ("gateway", "max_client_connections", self.max_count)
        } else if self
            .databases
            .get(&database)
            .is_some_and(|clients| clients.count >= self.max_database_count + reserve)
        {
            ("database", "max_database_connections", self.max_database_count)
        } else {
            return Ok(());
        };
        Err(sql_error!(
            TOO_MANY_CONNECTIONS,
            "too many connections to this {subject}: {setting} is {limit}"
        ))
    }

    pub fn insert(&mut self, id: SessionId, client: Client) -> &DatabaseClients {
        let database_clients =
            self.databases.entry(client.database).or_insert_with(|| DatabaseClients {
                count: 0,
                throttle: Rc::default(),
                accounts: self.pools.open_accounts(),
            });
        database_clients.count += 1;
        self.sessions_by_key.insert(client.cancel_key, id);
        self.clients.insert(id, client);
        database_clients
    }

    pub fn remove(&mut self, id: SessionId) {
        let Some(client) = self.clients.remove(&id) else { return };
        self.sessions_by_key.remove(&client.cancel_key);
        self.process_ids.release_id(client.cancel_key.process_id);
        if let Entry::Occupied(mut clients) = self.databases.entry(client.database) {
            clients.get_mut().count -= 1;
            if clients.get().count == 0 {
                clients.remove();
            }
        }
    }

    /// Returns the session with `key`, and the number of its latest request.
    pub fn find_session(&self, key: CancelKey) -> Option<(SessionId, u64)> {
        let id = self.sessions_by_key.get(&key)?;
        Some((*id, self.clients.get(id)?.mailbox.get_request_number()))
    }

    pub fn list_sessions(
        &self,
        is_selected: impl Fn(DatabaseId) -> bool,
    ) -> Vec<(SessionId, DatabaseId)> {
        self.clients
            .iter()
            .filter(|(_, client)| is_selected(client.database))
            .map(|(id, client)| (*id, client.database))
            .collect()
    }

    /// Returns the sessions whose clients fail `check`, with the errors.
    pub fn list_refusals(
        &self,
        check: impl Fn(&Client) -> SqlResult<()>,
    ) -> Vec<(SessionId, SqlError)> {
        self.clients.iter().filter_map(|(&id, client)| Some((id, check(client).err()?))).collect()
    }

    /// Charges the data of `delivery` to the client's database, until it has been written.
    pub fn charge_reply(&self, id: SessionId, delivery: &mut Delivery) -> SqlResult<()> {
        let (data, min_length) = match delivery {
            Delivery::Partial(data) | Delivery::Last(data) => (data, SMALL_INPUT_BYTES),
            // No window bounds their number.
            Delivery::Notification(data) => (data, 0),
            _ => return Ok(()),
        };
        if data.len() > min_length
            && let Some(client) = self.clients.get(&id)
            && (data.len() > SMALL_REPLY_BYTES || !client.mailbox.is_empty())
        {
            charge_bytes(data, &self.databases[&client.database].accounts.buffers)?;
        }
        Ok(())
    }

    pub fn list_mailboxes(&self) -> impl Iterator<Item = &Mailbox> {
        self.clients.values().map(|client| &*client.mailbox)
    }

    pub fn find_mailbox(&self, id: SessionId) -> Option<&Mailbox> {
        Some(&self.clients.get(&id)?.mailbox)
    }

    pub fn deliver(&self, id: SessionId, delivery: Delivery) {
        if let Some(client) = self.clients.get(&id)
            && (!matches!(delivery, Delivery::Cancel) || client.mailbox.is_empty())
        {
            client.mailbox.push(delivery);
        }
    }
}
