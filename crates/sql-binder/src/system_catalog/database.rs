//! The relations that are the same for every schema: the database, its role and so on.

use celldb_sql_catalog::{CONNECTION_LIMIT_SETTING, Catalog, Oid};
use celldb_sql_parser::ast::IndexMethod;

use super::definition::define_relation;
use super::relations::{HEAP_OID, get_method_oid};
use super::roles::{format_object_acl, format_role_settings};
use super::{Namespace, OWNER_OID, SystemRelation};

pub(super) const DEFAULT_COLLATION_OID: Oid = 100;
pub(super) const C_COLLATION_OID: Oid = 950;
pub(super) const UTF8_ENCODING: i64 = 6;
pub const DATABASE_OID: Oid = celldb_sql_catalog::DATABASE_ID;
const DEFAULT_TABLESPACE_OID: Oid = 1663;

const COLLATIONS: [(Oid, &str); 3] =
    [(DEFAULT_COLLATION_OID, "default"), (C_COLLATION_OID, "C"), (951, "POSIX")];

/// Returns the OID, the name and the kind of each.
fn get_access_methods() -> impl Iterator<Item = (Oid, &'static str, &'static str)> {
    [(HEAP_OID, "heap", "t")]
        .into_iter()
        .chain(IndexMethod::ALL.map(|method| (get_method_oid(method), method.get_name(), "i")))
}

/// Returns each setting of the database as `name=value`, or `None` if there is none.
fn format_settings(catalog: &Catalog) -> Option<Vec<String>> {
    let values = &catalog.get_settings().values;
    let settings = values.iter().filter(|(name, _)| *name != CONNECTION_LIMIT_SETTING);
    let assignments = Vec::from_iter(settings.map(|(name, value)| format!("{name}={value}")));
    (!assignments.is_empty()).then_some(assignments)
}

/// Returns the settings of the database with the id 0, and those of each role.
fn list_settings(catalog: &Catalog) -> impl Iterator<Item = (Oid, Vec<String>)> {
    let roles =
        catalog.list_roles().filter_map(|role| Some((role.id, format_role_settings(role)?)));
    format_settings(catalog).map(|assignments| (0, assignments)).into_iter().chain(roles)
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    // A tenant sees only its own database.
    define_relation!(System "pg_database" 1262 |catalog, host|
    for name in [host.get_database_name()] => {
        oid: Oid = DATABASE_OID,
        datname: Name = name,
        datdba: Oid = OWNER_OID,
        encoding: Int4 = UTF8_ENCODING,
        datlocprovider: Char = "c",
        datistemplate: Bool = false,
        datallowconn: Bool = true,
        datconnlimit: Int4 = catalog.get_settings().get_connection_limit().map_or(-1, i64::from),
        datfrozenxid: Oid = 0,
        datminmxid: Oid = 0,
        dattablespace: Oid = DEFAULT_TABLESPACE_OID,
        datcollate: Text = "C",
        datctype: Text = catalog.get_settings().get_character_type(),
        daticulocale: Text,
        datcollversion: Text,
        datacl: [Text] = format_object_acl(DATABASE_OID, catalog, host),
    }),
    define_relation!(System "pg_db_role_setting" 2964 |catalog, _|
    for (role_id, assignments) in list_settings(catalog) => {
        setdatabase: Oid = if role_id == 0 { DATABASE_OID } else { 0 },
        setrole: Oid = role_id,
        setconfig: [Text] = assignments,
    }),
    define_relation!(System "pg_namespace" 2615 |catalog, host|
    for schema in Namespace::get_all(catalog) => {
        oid: Oid = schema.oid,
        nspname: Name = schema.name,
        nspowner: Oid = catalog.get_owner_id(schema.oid),
        nspacl: [Text] = (![Namespace::SYSTEM, Namespace::INFORMATION].contains(&schema))
            .then(|| format_object_acl(schema.oid, catalog, host)),
    }),
    define_relation!(System "pg_settings" 12104 |_, host| for setting in host.describe_settings() => {
        name: Text = setting.name,
        setting: Text = &setting.value,
        unit: Text = setting.unit,
        category: Text,
        short_desc: Text,
        extra_desc: Text,
        context: Text = if setting.is_read_only { "internal" } else { "user" },
        vartype: Text = setting.type_name,
        source: Text = if setting.value == setting.default_value { "default" } else { "session" },
        min_val: Text,
        max_val: Text,
        enumvals: [Text],
        boot_val: Text = setting.default_value,
        reset_val: Text,
        sourcefile: Text,
        sourceline: Int4,
        pending_restart: Bool = false,
    }),
    define_relation!(System "pg_timezone_names" 12122 |_, host|
    for zone in celldb_sql_types::list_time_zones(host.get_clock_time()) => {
        name: Text = zone.name,
        abbrev: Text = zone.abbreviation,
        utc_offset: Interval = celldb_sql_types::Value::Interval(zone.offset),
        is_dst: Bool = zone.is_daylight_saving,
    }),
    define_relation!(System "pg_am" 2601 |_, _|
    for (oid, name, kind) in get_access_methods() => {
        oid: Oid = oid,
        amname: Name = name,
        amhandler: Regproc = 0,
        amtype: Char = kind,
    }),
    define_relation!(System "pg_collation" 3456 |_, _| for (oid, name) in COLLATIONS => {
        oid: Oid = oid,
        collname: Name = name,
        collnamespace: Oid = Namespace::SYSTEM.oid,
        collowner: Oid = OWNER_OID,
        collprovider: Char = if oid == DEFAULT_COLLATION_OID { "d" } else { "c" },
        collisdeterministic: Bool = true,
        collencoding: Int4 = -1,
        collcollate: Text = (oid != DEFAULT_COLLATION_OID).then_some(name),
        collctype: Text = (oid != DEFAULT_COLLATION_OID).then_some(name),
        colliculocale: Text,
        collversion: Text,
    }),
    define_relation!(System "pg_tablespace" 1213 |_, _| for oid in [DEFAULT_TABLESPACE_OID] => {
        oid: Oid = oid,
        spcname: Name = "pg_default",
        spcowner: Oid = OWNER_OID,
        spcacl: [Text],
        spcoptions: [Text],
    }),
];
