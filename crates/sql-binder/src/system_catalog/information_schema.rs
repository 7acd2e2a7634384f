//! The SQL-standard views of the schema.

use celldb_sql_catalog::{
    Catalog, Column, ColumnDefault, ColumnId, Constraint, ForeignKey, Index, Oid, Sequence, Table,
};
use celldb_sql_parser::ast::Deferral;
use celldb_sql_types::{NO_TYPMOD, SqlResult, Type};

use super::columns::get_columns;
use super::definition::define_relation;
use super::lookup::Selection;
use super::relations::Class;
use super::roles::{format_owner, is_accessible};
use super::types::describe_column_type;
use super::{Namespace, SystemRelation};
use crate::deparse::format_view;

/// The modifiers of `varchar` and `numeric` are offset by PostgreSQL's length header.
const MODIFIER_OFFSET: i32 = 4;

pub(super) fn format_flag(value: bool) -> &'static str {
    if value { "YES" } else { "NO" }
}

fn get_tables_and_views(selection: Selection<'_>) -> impl Iterator<Item = Class<'_>> {
    selection.list_classes().filter(|class| matches!(class.get_kind(), "r" | "v"))
}

/// Returns each column with its relation and the sequence of its identity.
fn get_all_columns<'a>(
    selection: Selection<'a>,
    catalog: &'a Catalog,
) -> SqlResult<Vec<(Class<'a>, Column, Option<&'a Sequence>)>> {
    let mut columns = Vec::new();
    for class in get_tables_and_views(selection) {
        columns.extend(get_columns(class, catalog)?.into_iter().map(|column| {
            let identity = match column.default {
                Some(ColumnDefault::Identity { sequence_id, .. }) => {
                    catalog.find_sequence(sequence_id)
                }
                _ => None,
            };
            (class, column, identity)
        }));
    }
    columns.retain(|(class, column, _)| is_accessible(class.get_oid(), Some(column.id), catalog));
    Ok(columns)
}

fn get_modifier(column: &Column) -> Option<i32> {
    (column.type_modifier != NO_TYPMOD).then_some(column.type_modifier)
}

fn get_maximum_length(column: &Column) -> Option<i32> {
    let has_length = matches!(column.data_type, Type::Varchar | Type::Bpchar);
    Some(get_modifier(column).filter(|_| has_length)? - MODIFIER_OFFSET)
}

fn get_octet_length(column: &Column) -> Option<i32> {
    let is_string = matches!(column.data_type, Type::Text | Type::Varchar | Type::Bpchar);
    is_string.then(|| get_maximum_length(column).map_or(1 << 30, |length| length * 4))
}

/// Returns the precision, its radix and the scale.
fn describe_number(data_type: Type, modifier: Option<i32>) -> [Option<i32>; 3] {
    match (data_type, modifier.map(|modifier| modifier - MODIFIER_OFFSET)) {
        (Type::Int2 | Type::Int4 | Type::Int8, _) => {
            [Some(i32::from(data_type.get_size()) * 8), Some(2), Some(0)]
        }
        (Type::Float4, _) => [Some(24), Some(2), None],
        (Type::Float8, _) => [Some(53), Some(2), None],
        (Type::Numeric, bits) => {
            [bits.map(|bits| bits >> 16), Some(10), bits.map(|bits| bits & 0xffff)]
        }
        _ => [None; 3],
    }
}

fn get_time_precision(column: &Column) -> Option<i32> {
    match column.data_type {
        Type::Date => Some(0),
        Type::Time | Type::Timestamp | Type::Timestamptz | Type::Interval => {
            Some(get_modifier(column).map_or(6, |modifier| modifier & 0xffff))
        }
        _ => None,
    }
}

/// A constraint as the standard sees it: `NOT NULL` is a check.
struct StandardConstraint<'a> {
    table: &'a Table,
    name: String,
    kind: &'static str,
    deferral: Deferral,
    check_clause: Option<String>,
    are_nulls_equal: bool,
}

fn get_standard_constraints<'a>(
    objects: &'a Catalog,
    catalog: &'a Catalog,
) -> impl Iterator<Item = StandardConstraint<'a>> {
    let constraints = objects.get_constraints().filter(|(_, constraint)| {
        !matches!(constraint, Constraint::Key(index, _) if index.is_declared_exclusion())
    });
    let declared_constraints = constraints.map(|(table, constraint)| {
        let (kind, check_clause) = match constraint {
            Constraint::Key(index, _) if index.is_primary_key() => ("PRIMARY KEY", None),
            Constraint::Key(..) => ("UNIQUE", None),
            Constraint::ForeignKey(_) => ("FOREIGN KEY", None),
            Constraint::Check(check) => ("CHECK", Some(format!("({})", check.condition.text))),
        };
        let deferral = constraint.get_deferral();
        let are_nulls_equal =
            matches!(constraint, Constraint::Key(index, _) if index.options.are_nulls_equal);
        StandardConstraint {
            table,
            name: constraint.get_name().to_owned(),
            kind,
            deferral,
            check_clause,
            are_nulls_equal,
        }
    });
    declared_constraints.chain(objects.get_tables().flat_map(move |table| {
        table.columns.iter().filter(|column| column.is_not_null).map(move |column| {
            StandardConstraint {
                table,
                name: format!(
                    "{}_{}_{}_not_null",
                    Namespace::from_object(table.id, catalog).oid,
                    table.id,
                    column.id
                ),
                kind: "CHECK",
                deferral: Deferral::NotDeferrable,
                check_clause: Some(format!("{} IS NOT NULL", column.name)),
                are_nulls_equal: false,
            }
        })
    }))
}

/// Returns each column of each key and foreign key, with its index in the constraint.
fn get_key_columns(
    catalog: &Catalog,
) -> impl Iterator<Item = (&Table, Constraint<'_>, (usize, ColumnId))> {
    let keys = catalog.get_constraints().filter(|(_, c)| !matches!(c, Constraint::Check(_)));
    keys.flat_map(|(table, key)| {
        key.get_column_ids(table).into_iter().enumerate().map(move |c| (table, key, c))
    })
}

/// Returns the columns that each constraint restricts, or that a foreign key refers to.
fn get_used_columns(catalog: &Catalog) -> impl Iterator<Item = (Oid, ColumnId, &str)> {
    catalog.get_constraints().flat_map(|(table, constraint)| {
        let (table_id, column_ids) = match constraint.as_foreign_key() {
            Some(key) => (key.referenced_table_id, key.referenced_column_ids.clone()),
            None => (table.id, constraint.get_column_ids(table)),
        };
        column_ids.into_iter().map(move |column_id| (table_id, column_id, constraint.get_name()))
    })
}

fn find_referenced_index<'a>(key: &ForeignKey, catalog: &'a Catalog) -> Option<&'a Index> {
    let parent = catalog.get_table(key.referenced_table_id).ok()?;
    parent.indexes.iter().find(|index| index.id == key.referenced_index_id)
}

/// Returns the 1-based position in the referenced key of the column at `index` of `key`.
fn find_referenced_position(key: &ForeignKey, index: usize, catalog: &Catalog) -> Option<usize> {
    let column_ids = find_referenced_index(key, catalog)?.get_column_ids()?;
    Some(column_ids.iter().position(|&id| id == key.referenced_column_ids[index])? + 1)
}

/// Returns each foreign key with the constraint that it refers to, which a bare index lacks.
fn get_foreign_keys(catalog: &Catalog) -> impl Iterator<Item = (Oid, &ForeignKey, Option<&Index>)> {
    let keys =
        catalog.get_tables().flat_map(|table| table.foreign_keys.iter().map(|key| (table.id, key)));
    keys.map(|(table_id, key)| {
        (
            table_id,
            key,
            find_referenced_index(key, catalog).filter(|index| index.constraint.is_some()),
        )
    })
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(Information "schemata" 13382 |catalog, host|
    for schema in Namespace::get_all(catalog) => {
        catalog_name: Name = host.get_database_name(),
        schema_name: Name = schema.name,
        schema_owner: Name = format_owner(schema.oid, catalog, host),
        default_character_set_catalog: Name,
        default_character_set_schema: Name,
        default_character_set_name: Name,
        sql_path: Varchar,
    }),
    define_relation!(Information "tables" 13425 |catalog, host| @selection by (table_name)
        for class in get_tables_and_views(selection)
            .filter(|class| is_accessible(class.get_oid(), None, catalog)) => {
        table_catalog: Name = host.get_database_name(),
        table_schema: Name = class.get_schema(catalog).name,
        table_name: Name = class.get_name(),
        table_type: Varchar = match class.get_kind() {
            _ if class.is_temporary(catalog) => "LOCAL TEMPORARY",
            "r" => "BASE TABLE",
            _ => "VIEW",
        },
        self_referencing_column_name: Name,
        reference_generation: Varchar,
        user_defined_type_catalog: Name,
        user_defined_type_schema: Name,
        user_defined_type_name: Name,
        is_insertable_into: Varchar = format_flag(class.get_kind() == "r"),
        is_typed: Varchar = "NO",
        commit_action: Varchar,
    }),
    define_relation!(Information "views" 13483 |catalog, host| @selection by (table_name)
        for view in selection.objects.get_views().filter(|view| is_accessible(view.id, None, catalog)) => {
        table_catalog: Name = host.get_database_name(),
        table_schema: Name = catalog.get_schema_name(view.id),
        table_name: Name = &view.name,
        view_definition: Varchar = format_view(view, catalog)?,
        check_option: Varchar = "NONE",
        is_updatable: Varchar = "NO",
        is_insertable_into: Varchar = "NO",
        is_trigger_updatable: Varchar = "NO",
        is_trigger_deletable: Varchar = "NO",
        is_trigger_insertable_into: Varchar = "NO",
    }),
    define_relation!(Information "columns" 13295 |catalog, host| @selection by (table_name)
        for (class, column, identity) in get_all_columns(selection, catalog)? => {
        table_catalog: Name = host.get_database_name(),
        table_schema: Name = class.get_schema(catalog).name,
        table_name: Name = class.get_name(),
        column_name: Name = &column.name,
        ordinal_position: Int4 = column.id,
        column_default: Varchar = column.get_expression().filter(|_| !column.is_generated())
            .map(|value| crate::deparse::apply_output_settings(&value.text, host)).transpose()?,
        is_nullable: Varchar = format_flag(!column.is_not_null),
        data_type: Varchar = match column.data_type {
            Type::Array(_) => "ARRAY".to_owned(),
            Type::Enum(_) | Type::Record => "USER-DEFINED".to_owned(),
            data_type => data_type.to_string(),
        },
        character_maximum_length: Int4 = get_maximum_length(&column),
        character_octet_length: Int4 = get_octet_length(&column),
        numeric_precision: Int4 = describe_number(column.data_type, get_modifier(&column))[0],
        numeric_precision_radix: Int4 = describe_number(column.data_type, None)[1],
        numeric_scale: Int4 = describe_number(column.data_type, get_modifier(&column))[2],
        datetime_precision: Int4 = get_time_precision(&column),
        interval_type: Varchar,
        interval_precision: Int4,
        character_set_catalog: Name,
        character_set_schema: Name,
        character_set_name: Name,
        collation_catalog: Name,
        collation_schema: Name,
        collation_name: Name,
        domain_catalog: Name = catalog.get_column_domain(&column).map(|_| host.get_database_name()),
        domain_schema: Name = catalog.get_column_domain(&column).map(|domain| catalog.get_schema_name(domain.id)),
        domain_name: Name = catalog.get_column_domain(&column).map(|domain| &domain.name),
        udt_catalog: Name = host.get_database_name(),
        udt_schema: Name = describe_column_type(&column, catalog).schema.name,
        udt_name: Name = describe_column_type(&column, catalog).name,
        scope_catalog: Name,
        scope_schema: Name,
        scope_name: Name,
        maximum_cardinality: Int4,
        dtd_identifier: Name = column.id.to_string(),
        is_self_referencing: Varchar = "NO",
        is_identity: Varchar = format_flag(identity.is_some()),
        identity_generation: Varchar = match column.default {
            Some(ColumnDefault::Identity { is_always: true, .. }) => Some("ALWAYS"),
            _ => identity.map(|_| "BY DEFAULT"),
        },
        identity_start: Varchar = identity.map(|sequence| sequence.start.to_string()),
        identity_increment: Varchar = identity.map(|sequence| sequence.increment.to_string()),
        identity_maximum: Varchar = identity.map(|sequence| sequence.maximum.to_string()),
        identity_minimum: Varchar = identity.map(|sequence| sequence.minimum.to_string()),
        identity_cycle: Varchar = format_flag(identity.is_some_and(|sequence| sequence.is_cyclic)),
        is_generated: Varchar = if column.is_generated() { "ALWAYS" } else { "NEVER" },
        generation_expression: Varchar =
            column.get_expression().filter(|_| column.is_generated()).map(|value| &value.text),
        is_updatable: Varchar = format_flag(class.get_kind() == "r"),
    }),
    define_relation!(Information "sequences" 13386 |catalog, host|
    for sequence in catalog.get_sequences().filter(|sequence| !sequence.is_identity()) => {
        sequence_catalog: Name = host.get_database_name(),
        sequence_schema: Name = catalog.get_schema_name(sequence.id),
        sequence_name: Name = &sequence.name,
        data_type: Varchar = sequence.data_type.to_string(),
        numeric_precision: Int4 = describe_number(sequence.data_type, None)[0],
        numeric_precision_radix: Int4 = 2,
        numeric_scale: Int4 = 0,
        start_value: Varchar = sequence.start.to_string(),
        minimum_value: Varchar = sequence.minimum.to_string(),
        maximum_value: Varchar = sequence.maximum.to_string(),
        increment: Varchar = sequence.increment.to_string(),
        cycle_option: Varchar = format_flag(sequence.is_cyclic),
    }),
    define_relation!(Information "table_constraints" 13411 |catalog, host| @selection by (table_name)
        for constraint in get_standard_constraints(selection.objects, catalog) => {
        constraint_catalog: Name = host.get_database_name(),
        constraint_schema: Name = catalog.get_schema_name(constraint.table.id),
        constraint_name: Name = constraint.name,
        table_catalog: Name = host.get_database_name(),
        table_schema: Name = catalog.get_schema_name(constraint.table.id),
        table_name: Name = &constraint.table.name,
        constraint_type: Varchar = constraint.kind,
        is_deferrable: Varchar = format_flag(constraint.deferral != Deferral::NotDeferrable),
        initially_deferred: Varchar =
            format_flag(constraint.deferral == Deferral::InitiallyDeferred),
        enforced: Varchar = "YES",
        nulls_distinct: Varchar = (constraint.kind == "UNIQUE").then_some(format_flag(!constraint.are_nulls_equal)),
    }),
    define_relation!(Information "check_constraints" 13260 |catalog, host|
    for constraint in get_standard_constraints(catalog, catalog)
            .filter(|c| c.check_clause.is_some()) => {
        constraint_catalog: Name = host.get_database_name(),
        constraint_schema: Name = catalog.get_schema_name(constraint.table.id),
        constraint_name: Name = constraint.name,
        check_clause: Varchar = constraint.check_clause,
    }),
    define_relation!(Information "key_column_usage" 13329 |catalog, host| @selection by (table_name)
        for (table, constraint, (index, column_id)) in get_key_columns(selection.objects) => {
        constraint_catalog: Name = host.get_database_name(),
        constraint_schema: Name = catalog.get_schema_name(table.id),
        constraint_name: Name = constraint.get_name(),
        table_catalog: Name = host.get_database_name(),
        table_schema: Name = catalog.get_schema_name(table.id),
        table_name: Name = &table.name,
        column_name: Name = &table.get_column(column_id)?.name,
        ordinal_position: Int4 = index + 1,
        position_in_unique_constraint: Int4 = (constraint.as_foreign_key())
            .and_then(|key| find_referenced_position(key, index, catalog)),
    }),
    define_relation!(Information "constraint_column_usage" 13300 |catalog, host|
    for (table_id, column_id, constraint_name) in get_used_columns(catalog) => {
        table_catalog: Name = host.get_database_name(),
        table_schema: Name = catalog.get_schema_name(table_id),
        table_name: Name = &catalog.get_table(table_id)?.name,
        column_name: Name = &catalog.get_table(table_id)?.get_column(column_id)?.name,
        constraint_catalog: Name = host.get_database_name(),
        constraint_schema: Name = catalog.get_schema_name(table_id),
        constraint_name: Name = constraint_name,
    }),
    define_relation!(Information "referential_constraints" 13339 |catalog, host|
    for (table_id, key, referenced_key) in get_foreign_keys(catalog) => {
        constraint_catalog: Name = host.get_database_name(),
        constraint_schema: Name = catalog.get_schema_name(table_id),
        constraint_name: Name = &key.name,
        unique_constraint_catalog: Name = referenced_key.map(|_| host.get_database_name()),
        unique_constraint_schema: Name =
            referenced_key.map(|_| catalog.get_schema_name(key.referenced_table_id)),
        unique_constraint_name: Name = referenced_key.map(|index| &index.name),
        match_option: Varchar = if key.is_match_full { "FULL" } else { "NONE" },
        update_rule: Varchar = key.on_update.get_keywords(),
        delete_rule: Varchar = key.on_delete.get_keywords(),
    }),
];
