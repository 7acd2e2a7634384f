//! Look-up of databases by name in the gateway's copy of the cell map.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use celldb_postgres_wire::backend::create_revocation_error;
use celldb_protocol::credentials::Login;
use celldb_protocol::map::DatabaseEntry;
use celldb_protocol::moves::Forward;
use celldb_protocol::{CellMap, DatabaseId};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use tokio::sync::watch;

/// How long a look-up waits for a newer map, because the name may have been created just now.
const NEW_DATABASE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a look-up waits for the first map of a gateway that has just started.
const FIRST_MAP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct DatabaseIndex(watch::Sender<Index>);

#[derive(Default)]
struct Index {
    map: Option<Arc<CellMap>>,
    ids: HashMap<String, DatabaseId>,
}

impl DatabaseIndex {
    /// The work is proportional to the number of databases, but allocates only for new names.
    pub fn set_map(&self, map: Arc<CellMap>) {
        self.0.send_modify(|index| {
            index.ids.retain(|_, id| map.databases.contains_key(id));
            // A database that has returned hides its forwards, and a later forward an earlier one.
            let forwards =
                map.moves.forwards.iter().rev().map(|(id, forward)| (id, &forward.entry));
            for (&id, entry) in map.databases.iter().chain(forwards) {
                if !index.ids.contains_key(&entry.name) {
                    index.ids.insert(entry.name.clone(), id);
                }
            }
            index.map = Some(map);
        });
    }

    pub fn get_map(&self) -> Option<Arc<CellMap>> {
        self.0.borrow().map.clone()
    }

    pub fn find_forward(&self, id: DatabaseId) -> Option<Forward> {
        self.get_map()?.moves.forwards.get(&id).cloned()
    }

    /// Returns the entry of a database to which another cell forwards sessions.
    pub async fn find_arrived_database(
        &self,
        id: DatabaseId,
        name: &str,
    ) -> SqlResult<DatabaseEntry> {
        let has_arrived = |index: &Index| {
            index
                .map
                .as_ref()
                .is_some_and(|map| map.databases.contains_key(&id) || map.is_removed(id))
        };
        let mut receiver = self.0.subscribe();
        let Ok(Ok(index)) =
            tokio::time::timeout(NEW_DATABASE_TIMEOUT, receiver.wait_for(has_arrived)).await
        else {
            return Err(sql_error!(
                CANNOT_CONNECT_NOW,
                "database \"{name}\" has not arrived in its new cell yet"
            ));
        };
        let entry = index.map.as_ref().and_then(|map| find_entry(map, id));
        entry.filter(|entry| entry.name == name).cloned().ok_or_else(|| create_missing_error(name))
    }

    pub async fn find_database(&self, name: &str) -> SqlResult<(DatabaseId, DatabaseEntry)> {
        let mut receiver = self.0.subscribe();
        let _ =
            tokio::time::timeout(FIRST_MAP_TIMEOUT, receiver.wait_for(|index| index.map.is_some()))
                .await;
        let has_name = |index: &Index| index.ids.contains_key(name);
        let _ = tokio::time::timeout(NEW_DATABASE_TIMEOUT, receiver.wait_for(has_name)).await;

        let index = receiver.borrow();
        let Some(map) = &index.map else {
            return Err(sql_error!(
                CANNOT_CONNECT_NOW,
                "the gateway has not received the cell map yet"
            ));
        };
        check_rollback(map)?;
        let database =
            index.ids.get(name).and_then(|id| Some((*id, find_entry(map, *id)?.clone())));
        database.ok_or_else(|| create_missing_error(name))
    }
}

/// Returns the entry of a database that is in the cell or has moved away.
pub fn find_entry(map: &CellMap, id: DatabaseId) -> Option<&DatabaseEntry> {
    map.databases.get(&id).or_else(|| Some(&map.moves.forwards.get(&id)?.entry))
}

/// Fails if a session with `login` may not use the database `id`.
pub fn check_session(map: &CellMap, id: DatabaseId, login: Login) -> SqlResult<()> {
    if find_entry(map, id).is_some_and(|entry| entry.credentials.is_revoked(login)) {
        return Err(create_revocation_error());
    }
    check_rollback(map)?;
    if map.duplicate_databases.contains(&id) {
        return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "another cell had a database of this name after a rollback")
            .with_hint("An operator can delete one of them with `celldb db delete --cell`. If this one remains, `celldb accept-state` opens it."));
    }
    check_quarantine(map, id)
}

fn check_rollback(map: &CellMap) -> SqlResult<()> {
    if !map.refuses_clients() {
        return Ok(());
    }
    Err(sql_error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the cell was rolled back or cloned, and may lack commits"
    )
    .with_hint("An operator can accept its state with `celldb accept-state`."))
}

/// Fails with 55000, which PostgreSQL gives for a database that accepts no connections.
fn check_quarantine(map: &CellMap, id: DatabaseId) -> SqlResult<()> {
    let Some(cause) = map.find_quarantine(id) else { return Ok(()) };
    if cause == celldb_protocol::quarantine::CrashCause::Suspension {
        return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "the database is suspended")
            .with_hint("An operator can resume it with `celldb db resume`."));
    }
    Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "the database is quarantined")
        .with_detail(format!("Two compute nodes failed in its requests, the second by {cause}."))
        .with_hint("An operator can lift the quarantine with `celldb db unquarantine`."))
}

pub fn create_deletion_error() -> SqlError {
    sql_error!(DATABASE_DROPPED, "the database was deleted")
}

fn create_missing_error(name: &str) -> SqlError {
    sql_error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist")
}
