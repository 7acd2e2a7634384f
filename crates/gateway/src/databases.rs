//! Look-up of databases by name in the gateway's copy of the cell map.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::map::DatabaseEntry;
use celldb_protocol::{CellMap, DatabaseId};
use celldb_sql_types::{SqlResult, sql_error};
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
            index
                .ids
                .retain(|name, id| map.databases.get(id).is_some_and(|entry| entry.name == *name));
            for (&id, entry) in &map.databases {
                if !index.ids.contains_key(&entry.name) {
                    index.ids.insert(entry.name.clone(), id);
                }
            }
            index.map = Some(map);
        });
    }

    pub fn contains_database(&self, id: DatabaseId) -> bool {
        self.0.borrow().map.as_ref().is_some_and(|map| map.databases.contains_key(&id))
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
        let database =
            index.ids.get(name).and_then(|id| Some((*id, map.databases.get(id)?.clone())));
        database
            .ok_or_else(|| sql_error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist"))
    }
}
