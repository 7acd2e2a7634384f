//! Publications and replication slots.

use celldb_sql_catalog::{
    Catalog, Column, Oid, Publication, PublicationMember, PublicationTarget, Table,
};
use celldb_sql_types::{SqlResult, Value};

use super::definition::{IntoValue, define_relation, format_vector};
use super::{Namespace, OWNER_OID, SystemRelation};

pub(super) const PG_PUBLICATION_OID: Oid = 6104;
pub(super) const PG_PUBLICATION_REL_OID: Oid = 6106;

/// A table that a subscriber copies, with the columns that it receives.
struct ListedTable<'a> {
    table: &'a Table,
    columns: Vec<&'a Column>,
    has_column_list: bool,
}

fn list_tables<'a>(
    catalog: &'a Catalog,
    publication: &'a Publication,
) -> impl Iterator<Item = ListedTable<'a>> {
    catalog.get_tables().filter_map(|table| {
        let relation = catalog.find_published_relation(publication, table)?;
        let has_column_list = !relation.column_ids.is_empty();
        let is_listed =
            |column: &&Column| !has_column_list || relation.column_ids.contains(&column.id);
        let columns = table.columns.iter().filter(is_listed).collect();
        (relation.table.id == table.id).then_some(ListedTable { table, columns, has_column_list })
    })
}

/// Returns the rows of `pg_get_publication_tables`.
pub(crate) fn list_publication_tables(catalog: &Catalog, name: &str) -> SqlResult<Vec<Vec<Value>>> {
    let rows = list_tables(catalog, catalog.resolve_publication(name)?).map(|listed| {
        let ids = listed.columns.iter().map(|column| column.id);
        let column_list = listed.has_column_list.then(|| format_vector(ids));
        vec![listed.table.id.into_value(), column_list.into_value(), Value::Null]
    });
    Ok(rows.collect())
}

fn list_members(catalog: &Catalog) -> impl Iterator<Item = &PublicationMember> {
    catalog
        .get_publications()
        .flat_map(|publication| catalog.get_publication_members(publication.id))
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_publication" 6104 |catalog, _|
    for publication in catalog.get_publications() => {
        oid: Oid = publication.id,
        pubname: Name = &publication.name,
        pubowner: Oid = OWNER_OID,
        puballtables: Bool = publication.has_all_tables,
        pubinsert: Bool = publication.operations.has_insert,
        pubupdate: Bool = publication.operations.has_update,
        pubdelete: Bool = publication.operations.has_delete,
        pubtruncate: Bool = publication.operations.has_truncate,
        pubviaroot: Bool = publication.uses_partition_root,
    }),
    define_relation!(System "pg_publication_namespace" 6237 |catalog, _|
    for (member, schema_id) in list_members(catalog).filter_map(|member| match member.target {
        PublicationTarget::Schema(id) => Some((member, id.unwrap_or(Namespace::PUBLIC.oid))),
        PublicationTarget::Table(_) => None,
    }) => {
        oid: Oid = member.id,
        pnpubid: Oid = member.publication_id,
        pnnspid: Oid = schema_id,
    }),
    define_relation!(System "pg_publication_rel" 6106 |catalog, _|
    for (member, table_id) in list_members(catalog).filter_map(|member| match member.target {
        PublicationTarget::Table(id) => Some((member, id)),
        PublicationTarget::Schema(_) => None,
    }) => {
        oid: Oid = member.id,
        prpubid: Oid = member.publication_id,
        prrelid: Oid = table_id,
        prqual: Text,
        prattrs: Int2Vector = (!member.column_ids.is_empty()).then(|| format_vector(&member.column_ids)),
    }),
    define_relation!(System "pg_publication_tables" 12068 |catalog, _|
    for (publication, listed) in catalog.get_publications().flat_map(|publication| {
        list_tables(catalog, publication).map(move |listed| (publication, listed))
    }) => {
        pubname: Name = &publication.name,
        schemaname: Name = catalog.get_schema_name(listed.table.id),
        tablename: Name = &listed.table.name,
        attnames: [Name] = Vec::from_iter(listed.columns.iter().map(|column| &column.name)),
        rowfilter: Text,
    }),
    define_relation!(System "pg_replication_slots" 12261 |_, host|
    for slot in host.get_activity_host()?.get_feed_host()?.list_slots()? => {
        slot_name: Name = slot.name,
        plugin: Name = "pgoutput",
        slot_type: Text = "logical",
        datoid: Oid = super::DATABASE_OID,
        database: Name = host.get_database_name(),
        temporary: Bool = slot.is_temporary,
        active: Bool = slot.process_id.is_some(),
        active_pid: Int4 = slot.process_id,
        xmin: Oid,
        catalog_xmin: Oid = 0,
        restart_lsn: PgLsn = slot.remaining_bytes.map(|_| Value::Lsn(slot.confirmed_lsn)),
        confirmed_flush_lsn: PgLsn = Value::Lsn(slot.confirmed_lsn),
        wal_status: Text = match slot.remaining_bytes {
            Some(0..) => "reserved",
            Some(_) => "unreserved",
            None => "lost",
        },
        safe_wal_size: Int8 = slot.remaining_bytes,
        two_phase: Bool = false,
    }),
];
