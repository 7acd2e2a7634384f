//! The groups that this node serves, and their open databases.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use celldb_engine::{Database, Engine};
use celldb_postgres_wire::backend::{create_password_error, create_revocation_error};
use celldb_protocol::credentials::Login;
use celldb_protocol::session::ServedGroup;
use celldb_protocol::{CellMap, DatabaseId, Epoch, GroupId};
use celldb_session::DatabaseDirectory;
use celldb_sql_types::SqlResult;
use rustc_hash::FxHashMap;

use crate::database_log::DatabaseLogHandle;
use crate::group_log::GroupLog;
use crate::log_client::LogClient;
use crate::metering::log_usage;
use crate::write_admission::LogQuota;

struct OpenGroup {
    log: Rc<GroupLog>,
    /// A database is opened by its first request, so a takeover costs nothing per database.
    databases: FxHashMap<DatabaseId, Database>,
}

pub(crate) struct Directory {
    engine: Engine,
    client: Rc<LogClient>,
    /// The limit of each database.
    max_log_bytes_per_second: u64,
    groups: RefCell<FxHashMap<GroupId, OpenGroup>>,
    suspended_databases: RefCell<Vec<DatabaseId>>,
}

/// Keeps a database closed. Gateways hold its requests meanwhile.
pub(crate) struct Suspension {
    directory: Rc<Directory>,
    log: DatabaseLogHandle,
}

impl Drop for Suspension {
    fn drop(&mut self) {
        self.log.group_log.set_min_fetch_lsn(self.log.database, self.log.get_last_lsn());
        let mut databases = self.directory.suspended_databases.borrow_mut();
        if let Some(index) = databases.iter().position(|id| *id == self.log.database) {
            databases.swap_remove(index);
        }
    }
}

impl Directory {
    pub fn new(engine: Engine, client: Rc<LogClient>, max_log_bytes_per_second: u64) -> Self {
        engine.set_format_version(client.get_map().format_version);
        Self {
            engine,
            client,
            max_log_bytes_per_second,
            groups: RefCell::default(),
            suspended_databases: RefCell::default(),
        }
    }

    pub fn add_group(&self, group: GroupId, epoch: Epoch) {
        let log = Rc::new(GroupLog::new(self.client.clone(), group, epoch));
        self.groups.borrow_mut().insert(group, OpenGroup { log, databases: FxHashMap::default() });
    }

    /// Fails everything that waits for the group, and discards its cached state.
    pub fn remove_group(&self, group: GroupId) {
        let Some(open_group) = self.groups.borrow_mut().remove(&group) else { return };
        open_group.log.fail_waiters();
        self.client.cancel_fetches(group);
        open_group.databases.values().for_each(|database| self.close_database(database));
    }

    fn close_database(&self, database: &Database) {
        database.close();
        log_usage(database, &self.client.get_map());
    }

    pub fn list_open_databases(&self) -> Vec<Database> {
        self.groups.borrow().values().flat_map(|group| group.databases.values().cloned()).collect()
    }

    pub fn find_log(&self, group: GroupId) -> Option<Rc<GroupLog>> {
        self.groups.borrow().get(&group).map(|open_group| open_group.log.clone())
    }

    pub fn is_removed(&self, database: DatabaseId) -> bool {
        self.client.get_map().is_removed(database)
    }

    /// Returns whether `database` exists, is not moving away, and no request has opened it in the
    /// current epoch.
    pub fn is_unopened(&self, group: GroupId, database: DatabaseId) -> bool {
        let map = self.client.get_map();
        !map.is_removed(database)
            && map.moves.find_active_move(database).is_none()
            && self
                .groups
                .borrow()
                .get(&group)
                .is_none_or(|open| !open.databases.contains_key(&database))
    }

    /// Returns how long the statements of each group have run since the last call.
    pub fn take_running_times(&self) -> Vec<(GroupId, Epoch, Duration)> {
        let measure = |(group, OpenGroup { log, databases }): (&GroupId, &OpenGroup)| {
            (*group, log.get_epoch(), databases.values().map(Database::take_running_time).sum())
        };
        self.groups.borrow().iter().map(measure).collect()
    }

    /// Closes the database of `log`. It can still correct its migration marker, until another handle
    /// acquires the right to append.
    pub fn suspend_database(self: &Rc<Self>, log: &DatabaseLogHandle) -> Suspension {
        self.suspended_databases.borrow_mut().push(log.database);
        let mut groups = self.groups.borrow_mut();
        let open_group = groups.get_mut(&log.group_log.get_group());
        let open_group = open_group.filter(|open| Rc::ptr_eq(&open.log, &log.group_log));
        let database = open_group.and_then(|open| open.databases.remove(&log.database));
        drop(groups);
        database.iter().for_each(|database| self.close_database(database));
        Suspension {
            directory: Rc::clone(self),
            log: DatabaseLogHandle::new(log.group_log.clone(), log.database),
        }
    }

    pub fn release_waiters(&self) {
        let groups = self.groups.borrow();
        for (group, writer) in self.client.borrow_owner().list_writers() {
            if let Some(open_group) = groups.get(&group) {
                open_group.log.release_waiters(writer);
            }
        }
    }

    /// Adopts the format version of the new `map`, and closes the databases that it has deleted.
    pub fn apply_map(&self, map: &CellMap) {
        self.engine.set_format_version(map.format_version);
        let mut deleted_databases = Vec::new();
        for open_group in self.groups.borrow_mut().values_mut() {
            deleted_databases
                .extend(open_group.databases.extract_if(|database, _| map.is_removed(*database)));
        }
        deleted_databases.iter().for_each(|(_, database)| database.close());
    }
}

impl DatabaseDirectory for Directory {
    fn list_served_groups(&self) -> Vec<ServedGroup> {
        let describe = |(group, OpenGroup { log, .. }): (&GroupId, &OpenGroup)| ServedGroup {
            group: *group,
            epoch: log.get_epoch(),
            committed_lsn: log.get_committed_lsn(),
        };
        self.groups.borrow().iter().map(describe).collect()
    }

    fn list_covered_groups(&self) -> Vec<GroupId> {
        self.client.borrow_owner().list_covered_groups()
    }

    fn check_login(&self, database: DatabaseId, login: Login, is_new: bool) -> SqlResult<()> {
        match self.client.get_map().databases.get(&database) {
            Some(entry) if is_new && entry.credentials.is_replaced(login, SystemTime::now()) => {
                Err(create_password_error(&login.access.format_user_name(&entry.user)))
            }
            Some(entry) if entry.credentials.is_revoked(login) => Err(create_revocation_error()),
            _ => Ok(()),
        }
    }

    fn open_database(
        &self,
        group: GroupId,
        epoch: Epoch,
        database: DatabaseId,
    ) -> Option<Database> {
        let mut groups = self.groups.borrow_mut();
        let OpenGroup { log, databases } = groups.get_mut(&group)?;
        let map = self.client.get_map();
        if log.get_epoch() != epoch
            || map.is_removed(database)
            || map.find_quarantine(database).is_some()
            || self.suspended_databases.borrow().contains(&database)
        {
            return None;
        }
        let open = || {
            let quota = LogQuota::new(self.max_log_bytes_per_second);
            let handle = DatabaseLogHandle::new(log.clone(), database).with_quota(quota);
            handle.acquire_append_right();
            self.engine.open_database(database, Rc::new(handle))
        };
        Some(databases.entry(database).or_insert_with(open).clone())
    }
}
