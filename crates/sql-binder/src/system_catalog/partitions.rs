//! `pg_inherits`, `pg_partitioned_table`, and the functions that describe partitions.

use celldb_sql_catalog::{
    Catalog, Column, IndexKey, Item, Object, Oid, PartitionBound, Relation, Table, Trigger,
};
use celldb_sql_parser::ast::PartitionStrategy;
use celldb_sql_types::{SqlResult, Type, Value, Volatility};

use super::SystemRelation;
use super::constraints::{format_key_expressions, format_key_oids, get_operator_class_oid};
use super::definition::{IntoValue, define_relation, format_vector};
use super::relations::Class;
use super::types::get_collation_oid;
use crate::SessionHost;
use crate::partition::{format_bound, format_constraint, format_key};
use crate::routine::{Body, Builtin, SessionFunction};

/// Returns the table or the index of which `relation` is a partition.
pub(super) fn find_parent_oid(relation: Relation) -> Option<Oid> {
    match relation {
        Relation::Table(table) => table.get_parent_id(),
        Relation::Index(table, index) => {
            match table.find_parent_item(Item::Index(table.id, index.id))? {
                Item::Index(_, id) => Some(id),
                _ => None,
            }
        }
        _ => None,
    }
}

pub(super) fn is_partitioned(relation: Relation) -> bool {
    matches!(relation, Relation::Table(table) | Relation::Index(table, _) if table.is_partitioned())
}

/// Returns the OID of the constraint from which `table` has inherited the one with `constraint_id`.
pub(super) fn find_parent_constraint(
    table: &Table,
    constraint_id: Oid,
    catalog: &Catalog,
) -> Option<Oid> {
    let parent = catalog.get_table(table.get_parent_id()?).ok()?;
    let get_key_id = |index: &celldb_sql_catalog::Index| Some(index.constraint.as_ref()?.id);
    let key = table.indexes.iter().find(|index| get_key_id(index) == Some(constraint_id));
    let items = [Item::Check(table.id, constraint_id), Item::ForeignKey(table.id, constraint_id)];
    let mut items = items.into_iter().chain(key.map(|index| Item::Index(table.id, index.id)));
    match items.find_map(|item| table.find_parent_item(item))? {
        Item::Check(_, id) | Item::ForeignKey(_, id) => Some(id),
        Item::Index(_, id) => get_key_id(parent.indexes.iter().find(|index| index.id == id)?),
        _ => None,
    }
}

fn find_relation<'a>(catalog: &'a Catalog, argument: &Value) -> Option<Relation<'a>> {
    catalog.find_relation_by_id(argument.as_int()?.try_into().ok()?)
}

/// Returns the relation `oid` and its ancestors, if it is partitioned or a partition.
fn list_ancestors(catalog: &Catalog, oid: &Value) -> Vec<Oid> {
    let relation = find_relation(catalog, oid)
        .filter(|&relation| is_partitioned(relation) || find_parent_oid(relation).is_some());
    let find_parent =
        |&relation: &Relation| catalog.find_relation_by_id(find_parent_oid(relation)?);
    std::iter::successors(relation, find_parent).map(Relation::get_id).collect()
}

/// Returns the rows of `pg_partition_tree`.
fn list_tree_rows(catalog: &Catalog, oid: &Value) -> Vec<Vec<Value>> {
    let Some(root) = find_relation(catalog, oid) else { return Vec::new() };
    let root_depth = list_ancestors(catalog, oid).len();
    let tables = catalog.list_descendants(root.get_object_id()).into_iter();
    let members =
        tables.filter_map(|table| catalog.get_object(table.id)).flat_map(Object::get_relations);
    let describe = |relation: Relation| {
        let ancestors = list_ancestors(catalog, &relation.get_id().into_value());
        ancestors.contains(&root.get_id()).then(|| {
            vec![
                relation.get_id().into_value(),
                find_parent_oid(relation).into_value(),
                (!is_partitioned(relation)).into_value(),
                (ancestors.len() - root_depth).into_value(),
            ]
        })
    };
    [root].into_iter().chain(members).filter_map(describe).collect()
}

pub(super) fn get_root(catalog: &Catalog, _: &dyn SessionHost, oid: &[Value]) -> SqlResult<Value> {
    Ok(list_ancestors(catalog, &oid[0]).pop().into_value())
}

pub(super) fn get_key_definition(
    catalog: &Catalog,
    _: &dyn SessionHost,
    oid: &[Value],
) -> SqlResult<Value> {
    match find_relation(catalog, &oid[0]) {
        Some(Relation::Table(table)) => format_key(table, catalog).map(IntoValue::into_value),
        _ => Ok(Value::Null),
    }
}

fn find_default_oid(table: &Table, catalog: &Catalog) -> Option<Oid> {
    let is_default = |partition: &&Table| {
        partition
            .partitioning
            .parent
            .as_ref()
            .is_some_and(|link| link.bound == PartitionBound::Default)
    };
    catalog.list_partitions(table.id).find(is_default).map(|partition| partition.id)
}

fn get_class_oid(key: &IndexKey, data_type: Type) -> Oid {
    get_operator_class_oid(key.operator_class.as_deref(), data_type)
}

/// Returns `relkind`.
pub(super) fn get_kind(class: Class) -> &'static str {
    match class {
        Class::User(relation @ Relation::Table(_)) if is_partitioned(relation) => "p",
        Class::User(relation) if is_partitioned(relation) => "I",
        _ => class.get_kind(),
    }
}

pub(super) fn is_partition(class: Class) -> bool {
    matches!(class, Class::User(relation) if find_parent_oid(relation).is_some())
}

pub(super) fn has_partitions(class: Class, catalog: &Catalog) -> bool {
    matches!(class, Class::User(relation) if is_partitioned(relation) && catalog.list_partitions(relation.get_object_id()).next().is_some())
}

pub(super) fn format_class_bound(
    class: Class,
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> SqlResult<Option<String>> {
    let Class::User(Relation::Table(table)) = class else { return Ok(None) };
    format_bound(table, catalog, &host.get_time_zone())
}

pub(super) fn is_inherited(relation_oid: Oid, column: &Column, catalog: &Catalog) -> bool {
    let table = catalog.get_object(relation_oid).and_then(Object::as_table);
    table.is_some_and(|table| table.find_parent_item(Item::Column(table.id, column.id)).is_some())
}

pub(super) fn find_parent_trigger(trigger: &Trigger, catalog: &Catalog) -> Option<Oid> {
    let table = catalog.get_table(trigger.table_id).ok()?;
    table.find_parent_item(Item::Object(trigger.id)).map(Item::get_object_id)
}

pub(super) fn get_constraint_definition(
    catalog: &Catalog,
    host: &dyn SessionHost,
    oid: &[Value],
) -> SqlResult<Value> {
    match find_relation(catalog, &oid[0]) {
        Some(Relation::Table(table)) => {
            format_constraint(table, catalog, &host.get_time_zone()).map(IntoValue::into_value)
        }
        _ => Ok(Value::Null),
    }
}

const TREE_COLUMNS: &[(&str, Type)] = &[
    ("relid", Type::Regclass),
    ("parentrelid", Type::Regclass),
    ("isleaf", Type::Bool),
    ("level", Type::Int4),
];

/// Returns the columns of the set-returning function `name`, if it is one of [`SET_FUNCTIONS`].
pub(crate) fn find_result_columns(name: &str) -> Option<&'static [(&'static str, Type)]> {
    match name {
        "pg_partition_tree" => Some(TREE_COLUMNS),
        "pg_partition_ancestors" => Some(&TREE_COLUMNS[..1]),
        _ => None,
    }
}

const fn define_set(name: &'static str, result_type: Type, body: Body) -> SessionFunction {
    let builtin = Builtin { name, volatility: Volatility::Stable, is_strict: true, body };
    SessionFunction { builtin, signatures: &[&[Type::Regclass]], result_type }
}

pub(crate) static SET_FUNCTIONS: &[SessionFunction] = &[
    define_set(
        "pg_partition_ancestors",
        Type::Regclass,
        Body::Set(|_, arguments, environment| {
            let oids = list_ancestors(environment.get_catalog(), &arguments[0]);
            Ok(Box::new(oids.into_iter().map(|oid| Ok(vec![oid.into_value()]))))
        }),
    ),
    define_set(
        "pg_partition_tree",
        Type::Record,
        Body::Set(|_, arguments, environment| {
            Ok(Box::new(
                list_tree_rows(environment.get_catalog(), &arguments[0]).into_iter().map(Ok),
            ))
        }),
    ),
];

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_inherits" 2611 |_, _| @selection by (inhrelid)
        for (oid, parent_oid) in selection.objects.get_relations()
            .filter_map(|relation| Some((relation.get_id(), find_parent_oid(relation)?))) => {
        inhrelid: Oid = oid,
        inhparent: Oid = parent_oid,
        inhseqno: Int4 = 1,
        inhdetachpending: Bool = false,
    }),
    define_relation!(System "pg_partitioned_table" 3350 |catalog, _| @selection by (partrelid)
        for (table, key) in selection.objects.get_tables()
            .filter_map(|table| Some((table, table.partitioning.key.as_ref()?))) => {
        partrelid: Oid = table.id,
        partstrat: Char = match key.strategy {
            PartitionStrategy::Range => "r",
            PartitionStrategy::List => "l",
            PartitionStrategy::Hash => "h",
        },
        partnatts: Int2 = key.keys.len(),
        partdefid: Oid = find_default_oid(table, catalog).unwrap_or(0),
        partattrs: Int2Vector = format_vector(key.keys.iter().map(|key| key.get_column_id().unwrap_or(0))),
        partclass: OidVector = format_key_oids(table, &key.to_index(), catalog, get_class_oid)?,
        partcollation: OidVector =
            format_key_oids(table, &key.to_index(), catalog, |_, data_type| get_collation_oid(data_type))?,
        partexprs: Text = format_key_expressions(&key.to_index()),
    }),
];
