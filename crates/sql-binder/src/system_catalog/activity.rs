//! The sessions and the locks of the database.

use celldb_sql_catalog::Catalog;
use celldb_sql_types::Value;

use super::SystemRelation;
use super::database::DATABASE_OID;
use super::definition::define_relation;
use crate::{ActivityState, AdvisoryKey, LockedObject, SessionUser};

fn get_state_name(state: ActivityState) -> &'static str {
    match state {
        ActivityState::Active => "active",
        ActivityState::Idle => "idle",
        ActivityState::IdleInTransaction => "idle in transaction",
        ActivityState::IdleInFailedTransaction => "idle in transaction (aborted)",
    }
}

fn get_lock_type(object: LockedObject) -> &'static str {
    match object {
        LockedObject::Database => "object",
        LockedObject::Maintenance => "maintenance",
        LockedObject::Relation(_) => "relation",
        LockedObject::Rows(_) => "tuple",
        LockedObject::Advisory(_) => "advisory",
        LockedObject::EarlierWriters => "virtualxid",
    }
}

/// Returns `classid`, `objid` and `objsubid`.
fn split_advisory_key(object: LockedObject) -> Option<[u32; 3]> {
    match object {
        LockedObject::Advisory(AdvisoryKey::Single(key)) => {
            Some([(key >> 32) as u32, key as u32, 1])
        }
        LockedObject::Advisory(AdvisoryKey::Pair(high, low)) => Some([high as u32, low as u32, 2]),
        _ => None,
    }
}

/// Returns `None` for a role that has been dropped.
fn format_user(user: &SessionUser, catalog: &Catalog, owner_name: &str) -> Option<String> {
    let role = catalog.find_role(user.find_role_id(catalog, owner_name)?)?;
    Some(catalog.format_role_name(role.id, owner_name))
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_stat_activity" 12222 |catalog, host|
    for session in host.get_activity_host()?.list_sessions(catalog)? => {
        datid: Oid = DATABASE_OID,
        datname: Name = host.get_database_name(),
        pid: Int4 = session.process_id,
        leader_pid: Int4,
        usesysid: Oid = session.user.find_role_id(catalog, &host.get_database_name()),
        usename: Name = format_user(&session.user, catalog, &host.get_database_name()),
        application_name: Text = session.application_name,
        client_addr: Inet,
        client_hostname: Text,
        client_port: Int4,
        backend_start: Timestamptz = Value::Timestamptz(session.start_time),
        xact_start: Timestamptz = session.transaction_start_time.map(Value::Timestamptz),
        query_start: Timestamptz = session.query_start_time.map(Value::Timestamptz),
        state_change: Timestamptz = Value::Timestamptz(session.state_change_time),
        wait_event_type: Text = session.awaited_lock.map(|_| "Lock"),
        wait_event: Text = session.awaited_lock.map(get_lock_type),
        state: Text = get_state_name(session.state),
        backend_xid: Oid,
        backend_xmin: Oid,
        query_id: Int8,
        query: Text = session.query,
        backend_type: Text = "client backend",
    }),
    define_relation!(System "pg_locks" 12073 |_, host|
    for lock in host.get_activity_host()?.list_locks()? => {
        locktype: Text = get_lock_type(lock.object),
        database: Oid = DATABASE_OID,
        relation: Oid = match lock.object {
            LockedObject::Relation(id) | LockedObject::Rows(id) => Some(id),
            _ => None,
        },
        page: Int4,
        tuple: Int2,
        virtualxid: Text,
        transactionid: Oid,
        classid: Oid = split_advisory_key(lock.object).map(|parts| parts[0]),
        objid: Oid = split_advisory_key(lock.object).map(|parts| parts[1]),
        objsubid: Int2 = split_advisory_key(lock.object).map(|parts| parts[2]),
        virtualtransaction: Text = format!("{}/0", lock.process_id),
        pid: Int4 = lock.process_id,
        mode: Text = format!("{:?}Lock", lock.mode),
        granted: Bool = lock.is_granted,
        fastpath: Bool = false,
        waitstart: Timestamptz,
    }),
];
