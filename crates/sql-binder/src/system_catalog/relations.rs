//! `pg_class` and the other relations that have one row per table, view or sequence.

use celldb_sql_catalog::{
    Catalog, Composite, Constraint, Domain, Enum, Extension, Function, Object, Oid, Relation,
    Schema, Sequence, Table, Trigger,
};
use celldb_sql_parser::ast::{IndexMethod, Privileges, SecurityOption};
use celldb_sql_types::SqlResult;

use super::definition::define_relation;
use super::partitions;
use super::roles::{
    PG_AUTHID_OID, PG_POLICY_OID, format_object_acl, format_owner, format_view_options,
};
use super::routines::{PG_EXTENSION_OID, PG_PROC_OID, PG_TRIGGER_OID};
use super::{Namespace, SystemRelation, get_system_relations};
use crate::SessionHost;
use crate::deparse::{Style, format_index, format_view};

pub(super) const PG_CLASS_OID: Oid = 1259;
pub(super) const PG_TYPE_OID: Oid = 1247;
pub(super) const PG_CONSTRAINT_OID: Oid = 2606;
pub(super) const HEAP_OID: Oid = 2;
pub(super) const BTREE_OID: Oid = 403;

pub(super) fn get_method_oid(method: IndexMethod) -> Oid {
    match method {
        IndexMethod::Btree => BTREE_OID,
        IndexMethod::Hash => 405,
        IndexMethod::Brin => 3580,
        IndexMethod::UnbuiltGin | IndexMethod::Gin => 2742,
        IndexMethod::Gist => 783,
    }
}

/// A row of `pg_class`.
#[derive(Clone, Copy)]
pub(super) enum Class<'a> {
    User(Relation<'a>),
    Composite(&'a Composite),
    System(&'static SystemRelation),
}

impl<'a> Class<'a> {
    pub fn get_all(catalog: &'a Catalog) -> impl Iterator<Item = Self> {
        catalog
            .get_relations()
            .map(Self::User)
            .chain(catalog.get_composites().map(Self::Composite))
            .chain(get_system_relations().map(Self::System))
    }

    pub fn find(catalog: &'a Catalog, oid: Oid) -> Option<Self> {
        let relation = catalog.find_relation_by_id(oid).map(Self::User);
        let composite = catalog.get_object(oid).and_then(Object::as_composite);
        relation
            .or(composite.map(Self::Composite))
            .or_else(|| super::find_relation_by_oid(oid).map(Self::System))
    }

    /// Like [`Class::get_oid`], but an index stands for its table.
    pub fn get_object_id(self) -> Oid {
        if let Self::User(relation) = self { relation.get_object_id() } else { self.get_oid() }
    }

    pub fn get_oid(self) -> Oid {
        match self {
            Self::User(relation) => relation.get_id(),
            Self::Composite(composite) => composite.id,
            Self::System(relation) => relation.oid,
        }
    }

    pub fn get_name(self) -> &'a str {
        match self {
            Self::User(relation) => relation.get_name(),
            Self::Composite(composite) => &composite.name,
            Self::System(relation) => relation.name,
        }
    }

    pub fn get_schema(self, catalog: &'a Catalog) -> Namespace<'a> {
        match self {
            Self::User(relation) => Namespace::from_object(relation.get_object_id(), catalog),
            Self::Composite(composite) => Namespace::from_object(composite.id, catalog),
            Self::System(relation) => relation.schema,
        }
    }

    /// Returns `relkind`. PostgreSQL's system views have OIDs from 12000.
    pub fn get_kind(self) -> &'static str {
        match self {
            Self::User(Relation::Table(Table { materialization: Some(_), .. })) => "m",
            Self::User(Relation::Table(_)) | Self::System(SystemRelation { oid: ..12000, .. }) => {
                "r"
            }
            Self::User(Relation::View(_)) | Self::System(_) => "v",
            Self::User(Relation::Sequence(_)) => "S",
            Self::User(Relation::Index(..)) => "i",
            Self::Composite(_) => "c",
        }
    }

    /// Returns the OID of the row type of a user's table, view or composite type.
    pub fn get_row_type_oid(self) -> Option<Oid> {
        matches!(self, Self::User(Relation::Table(_) | Relation::View(_)) | Self::Composite(_))
            .then(|| celldb_sql_catalog::get_row_type_oid(self.get_oid()))
    }

    pub fn is_temporary(self, catalog: &Catalog) -> bool {
        matches!(self, Self::User(relation) if catalog.is_temporary(relation.get_object_id()))
    }

    fn as_table(self) -> Option<&'a Table> {
        if let Self::User(Relation::Table(table)) = self { Some(table) } else { None }
    }

    fn get_column_count(self) -> usize {
        match self {
            Self::User(Relation::Table(table)) => table.last_column_id as usize,
            Self::User(Relation::View(view)) => view.columns.len(),
            Self::User(Relation::Sequence(_)) => Sequence::COLUMNS.len(),
            Self::User(Relation::Index(_, index)) => {
                index.keys.len() + index.included_column_ids.len()
            }
            Self::Composite(composite) => composite.fields.len(),
            Self::System(relation) => relation.columns.len(),
        }
    }

    fn has_index(self) -> bool {
        self.as_table().is_some_and(|table| !table.indexes.is_empty())
    }

    /// PostgreSQL implements foreign keys as triggers, and psql looks for them only if this holds.
    fn has_triggers(self, catalog: &Catalog) -> bool {
        self.as_table().is_some_and(|table| {
            !table.foreign_keys.is_empty()
                || !catalog.get_referencing_keys(table.id).is_empty()
                || catalog.list_table_triggers(table.id).next().is_some()
        })
    }
}

pub(super) const PG_NAMESPACE_OID: Oid = 2615;
const PG_DB_ROLE_SETTING_OID: Oid = 2964;

/// Returns the OID of the system catalog that lists `object`.
pub(super) fn get_class_oid(object: &Object) -> Oid {
    match object {
        Object::Table(_) | Object::View(_) | Object::Sequence(_) => PG_CLASS_OID,
        Object::Composite(_) | Object::Enum(_) | Object::Domain(_) => PG_TYPE_OID,
        Object::Schema(_) => PG_NAMESPACE_OID,
        Object::Function(_) => PG_PROC_OID,
        Object::Trigger(_) => PG_TRIGGER_OID,
        Object::Extension(_) => PG_EXTENSION_OID,
        Object::Publication(_) => super::publications::PG_PUBLICATION_OID,
        Object::PublicationMember(_) => super::publications::PG_PUBLICATION_REL_OID,
        Object::Settings(_) => PG_DB_ROLE_SETTING_OID,
        Object::Role(_) | Object::Security(_) => PG_AUTHID_OID,
        Object::Policy(_) => PG_POLICY_OID,
    }
}

/// A row of `pg_description`.
pub(super) struct Description<'a> {
    pub object_oid: Oid,
    pub class_oid: Oid,
    pub column_number: i16,
    pub text: &'a str,
}

/// Without it, a dump would remove the comment from the database that loads it.
const PUBLIC_COMMENT: Description = Description {
    object_oid: Namespace::PUBLIC.oid,
    class_oid: PG_NAMESPACE_OID,
    column_number: 0,
    text: "standard public schema",
};

/// Returns the comments on `object` and on its columns, indexes and constraints.
pub(super) fn get_descriptions(object: &Object) -> Vec<Description<'_>> {
    let mut comments = Vec::new();
    for relation in object.get_relations() {
        let oid = relation.get_id();
        let comment = match relation {
            Relation::Table(table) => {
                comments
                    .extend(table.columns.iter().map(|c| (oid, PG_CLASS_OID, c.id, &c.comment)));
                comments.extend(table.get_constraints().map(|constraint| {
                    let comment = match constraint {
                        Constraint::Key(_, key) => &key.comment,
                        Constraint::Check(check) => &check.comment,
                        Constraint::ForeignKey(key) => &key.comment,
                    };
                    (constraint.get_id(), PG_CONSTRAINT_OID, 0, comment)
                }));
                &table.comment
            }
            Relation::View(view) => {
                let columns = view.columns.iter().zip(1..);
                comments.extend(
                    columns.map(|(column, number)| (oid, PG_CLASS_OID, number, &column.comment)),
                );
                &view.comment
            }
            Relation::Sequence(sequence) => &sequence.comment,
            Relation::Index(_, index) => &index.comment,
        };
        comments.push((oid, PG_CLASS_OID, 0, comment));
    }
    comments.extend(match object {
        Object::Enum(Enum { comment, .. })
        | Object::Domain(Domain { comment, .. })
        | Object::Schema(Schema { comment, .. })
        | Object::Function(Function { comment, .. })
        | Object::Trigger(Trigger { comment, .. })
        | Object::Policy(celldb_sql_catalog::Policy { comment, .. })
        | Object::Publication(celldb_sql_catalog::Publication { comment, .. })
        | Object::Extension(Extension { comment, .. }) => {
            Some((object.get_id(), get_class_oid(object), 0, comment))
        }
        Object::Table(_)
        | Object::View(_)
        | Object::Sequence(_)
        | Object::Composite(_)
        | Object::PublicationMember(_)
        | Object::Role(_)
        | Object::Security(_)
        | Object::Settings(_) => None,
    });
    let describe = |(object_oid, class_oid, column_number, comment)| {
        Some(Description { object_oid, class_oid, column_number, text: Option::as_deref(comment)? })
    };
    comments.into_iter().filter_map(describe).collect()
}

fn get_used_value(
    sequence: &Sequence,
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> SqlResult<Option<i64>> {
    if catalog.check_privilege(sequence.id, Privileges::SELECT | Privileges::USAGE).is_err() {
        return Ok(None);
    }
    host.get_sequence_state(sequence).map(|(last_value, is_called)| is_called.then_some(last_value))
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_class" 1259 |catalog, host| @selection by (oid, relname)
        for class in selection.list_classes() => {
        oid: Oid = class.get_oid(),
        relname: Name = class.get_name(),
        relnamespace: Oid = class.get_schema(catalog).oid,
        reltype: Oid = class.get_row_type_oid().unwrap_or(0),
        reloftype: Oid = 0,
        relowner: Oid = catalog.get_owner_id(class.get_object_id()),
        relam: Oid = match class {
            Class::User(Relation::Index(_, index)) => get_method_oid(index.options.method),
            _ if matches!(partitions::get_kind(class), "r" | "m") => HEAP_OID,
            _ => 0,
        },
        relfilenode: Oid = if matches!(partitions::get_kind(class), "v" | "p" | "I") { 0 } else { class.get_oid() },
        reltablespace: Oid = 0,
        relpages: Int4 = 0,
        // -1 means that the table has never been analyzed.
        reltuples: Float4 = -1.0,
        relallvisible: Int4 = 0,
        reltoastrelid: Oid = 0,
        relhasindex: Bool = class.has_index(),
        relisshared: Bool = false,
        relpersistence: Char = if class.is_temporary(catalog) { "t" } else { "p" },
        relkind: Char = partitions::get_kind(class),
        relnatts: Int2 = class.get_column_count(),
        relchecks: Int2 = class.as_table().map_or(0, |table| table.checks.len()),
        relhasrules: Bool = matches!(class.get_kind(), "v" | "m"),
        relhastriggers: Bool = class.has_triggers(catalog),
        relhassubclass: Bool = partitions::has_partitions(class, catalog),
        relrowsecurity: Bool = catalog.has_security_option(class.get_oid(), SecurityOption::RowSecurity),
        relforcerowsecurity: Bool =
            catalog.has_security_option(class.get_oid(), SecurityOption::ForcedRowSecurity),
        relispopulated: Bool = class.as_table().is_none_or(Table::is_populated),
        relreplident: Char = class.as_table().map_or("n", |table| table.replica_identity.get_code()),
        relispartition: Bool = partitions::is_partition(class),
        relrewrite: Oid = 0,
        relfrozenxid: Oid = 0,
        relminmxid: Oid = 0,
        relacl: [Text] = format_object_acl(class.get_oid(), catalog, host)
            .filter(|_| matches!(class, Class::User(_))),
        reloptions: [Text] = format_view_options(class.get_oid(), catalog),
        relpartbound: Text = partitions::format_class_bound(class, catalog, host)?,
    }),
    define_relation!(System "pg_description" 2609 |_, _| @selection by (objoid)
        for description in selection.objects.get_objects().flat_map(get_descriptions).chain([PUBLIC_COMMENT]) => {
        objoid: Oid = description.object_oid,
        classoid: Oid = description.class_oid,
        objsubid: Int4 = description.column_number,
        description: Text = description.text,
    }),
    define_relation!(System "pg_sequence" 2224 |_, _| @selection by (seqrelid)
        for sequence in selection.objects.get_sequences() => {
        seqrelid: Oid = sequence.id,
        seqtypid: Oid = sequence.data_type.get_oid(),
        seqstart: Int8 = sequence.start,
        seqincrement: Int8 = sequence.increment,
        seqmax: Int8 = sequence.maximum,
        seqmin: Int8 = sequence.minimum,
        seqcache: Int8 = sequence.cache_size,
        seqcycle: Bool = sequence.is_cyclic,
    }),
    define_relation!(System "pg_tables" 12033 |catalog, host| @selection by (tablename)
        for class in selection.list_classes().filter(|class| class.get_kind() == "r") => {
        schemaname: Name = class.get_schema(catalog).name,
        tablename: Name = class.get_name(),
        tableowner: Name = format_owner(class.get_oid(), catalog, host),
        tablespace: Name,
        hasindexes: Bool = class.has_index(),
        hasrules: Bool = false,
        hastriggers: Bool = class.has_triggers(catalog),
        rowsecurity: Bool = catalog.has_security_option(class.get_oid(), SecurityOption::RowSecurity),
    }),
    define_relation!(System "pg_statio_all_tables" 12170 |catalog, _|
    for table in catalog.get_tables() => {
        relid: Oid = table.id,
        schemaname: Name = catalog.get_schema_name(table.id),
        relname: Name = &table.name,
        heap_blks_read: Int8, heap_blks_hit: Int8, idx_blks_read: Int8, idx_blks_hit: Int8,
        toast_blks_read: Int8, toast_blks_hit: Int8, tidx_blks_read: Int8, tidx_blks_hit: Int8,
    }),
    define_relation!(System "pg_stat_user_indexes" 12192 |catalog, _|
    for (table, index) in catalog.get_indexes() => {
        relid: Oid = table.id,
        indexrelid: Oid = index.id,
        schemaname: Name = catalog.get_schema_name(table.id),
        relname: Name = &table.name,
        indexrelname: Name = &index.name,
        idx_scan: Int8, idx_tup_read: Int8, idx_tup_fetch: Int8,
    }),
    define_relation!(System "pg_views" 12028 |catalog, host| @selection by (viewname)
        for view in selection.objects.get_views() => {
        schemaname: Name = catalog.get_schema_name(view.id),
        viewname: Name = &view.name,
        viewowner: Name = format_owner(view.id, catalog, host),
        definition: Text = format_view(view, catalog)?,
    }),
    define_relation!(System "pg_matviews" 12038 |catalog, host|
        for (table, view) in catalog.get_tables().filter_map(|table| Some((table, table.to_view()?))) => {
        schemaname: Name = catalog.get_schema_name(table.id),
        matviewname: Name = &table.name,
        matviewowner: Name = format_owner(view.id, catalog, host),
        tablespace: Name,
        hasindexes: Bool = !table.indexes.is_empty(),
        ispopulated: Bool = table.is_populated(),
        definition: Text = format_view(&view, catalog)?,
    }),
    define_relation!(System "pg_indexes" 12043 |catalog, _| @selection by (indexname, tablename)
        for (table, index) in selection.objects.get_indexes() => {
        schemaname: Name = catalog.get_schema_name(table.id),
        tablename: Name = &table.name,
        indexname: Name = &index.name,
        tablespace: Name,
        indexdef: Text = format_index(table, index, catalog, Style::Full)?,
    }),
    define_relation!(System "pg_sequences" 12048 |catalog, host| @selection by (sequencename)
        for sequence in selection.objects.get_sequences() => {
        schemaname: Name = catalog.get_schema_name(sequence.id),
        sequencename: Name = &sequence.name,
        sequenceowner: Name = format_owner(sequence.id, catalog, host),
        data_type: Regtype = sequence.data_type.get_oid(),
        start_value: Int8 = sequence.start,
        min_value: Int8 = sequence.minimum,
        max_value: Int8 = sequence.maximum,
        increment_by: Int8 = sequence.increment,
        cycle: Bool = sequence.is_cyclic,
        cache_size: Int8 = sequence.cache_size,
        last_value: Int8 = get_used_value(sequence, catalog, host)?,
    }),
];
