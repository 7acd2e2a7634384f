//! `pg_attribute` and `pg_attrdef`.

use celldb_sql_catalog::{
    Catalog, Column, ColumnDefault, ColumnId, Index, IndexKeyValue, Oid, Relation, Sequence,
    StoredExpr, Table,
};
use celldb_sql_types::{NO_TYPMOD, SqlResult, Type};

use super::SystemRelation;
use super::definition::{define_relation, get_row_oid};
use super::lookup::Selection;
use super::partitions::is_inherited;
use super::relations::Class;
use super::types::{get_alignment, get_collation_oid, get_storage, is_passed_by_value};
use crate::deparse::PrintStoredExpr;
use crate::deparse::get_key_name;
use crate::schema_support::bind_table_expression;

/// Returns the columns of any relation. Their ids are the values of `attnum`.
pub(super) fn get_columns(class: Class<'_>, catalog: &Catalog) -> SqlResult<Vec<Column>> {
    let number_columns = |columns: &[(&str, Type)]| -> Vec<Column> {
        let numbered_columns = columns.iter().zip(1..);
        numbered_columns
            .map(|(&(name, data_type), id)| Column::new(id, name, data_type, NO_TYPMOD))
            .collect()
    };
    Ok(match class {
        Class::User(Relation::Table(table)) => table.columns.clone(),
        Class::User(Relation::Index(table, index)) => get_index_columns(table, index, catalog)?,
        Class::User(Relation::View(view)) => {
            let columns = view.columns.iter().zip(1..);
            columns
                .map(|(c, id)| Column {
                    domain_id: c.domain_id,
                    ..Column::new(id, &c.name, c.data_type, c.type_modifier)
                })
                .collect()
        }
        Class::User(Relation::Sequence(_)) => {
            let columns = number_columns(Sequence::COLUMNS).into_iter();
            columns.map(|column| Column { is_not_null: true, ..column }).collect()
        }
        Class::Composite(composite) => composite.fields.clone(),
        Class::System(relation) => number_columns(relation.columns),
    })
}

pub(super) fn get_index_columns(
    table: &Table,
    index: &Index,
    catalog: &Catalog,
) -> SqlResult<Vec<Column>> {
    let included_values: Vec<_> =
        index.included_column_ids.iter().copied().map(IndexKeyValue::Column).collect();
    let values = index.keys.iter().map(|key| &key.value).chain(&included_values);
    let create_column = |(value, number): (&IndexKeyValue, ColumnId)| match value {
        IndexKeyValue::Column(id) => {
            let Column { name, data_type, type_modifier, .. } = table.get_column(*id)?;
            Ok(Column::new(number, name, *data_type, *type_modifier))
        }
        IndexKeyValue::Expression(stored) => {
            let bound = bind_table_expression(stored, table, catalog)?;
            Ok(Column::new(
                number,
                get_key_name(&stored.expr),
                bound.data_type,
                bound.type_modifier,
            ))
        }
    };
    values.zip(1..).map(create_column).collect()
}

/// A row of `pg_attribute`.
struct Attribute {
    relation_oid: Oid,
    column: Column,
    /// 0 for a dropped column.
    type_oid: Oid,
}

fn get_attributes(selection: Selection, catalog: &Catalog) -> SqlResult<Vec<Attribute>> {
    let mut attributes = Vec::new();
    for class in selection.list_classes() {
        let relation_oid = class.get_oid();
        let mut add =
            |type_oid, column| attributes.push(Attribute { relation_oid, column, type_oid });
        for column in get_columns(class, catalog)? {
            match column.domain_id {
                Some(domain_id) => add(domain_id, Column { type_modifier: NO_TYPMOD, ..column }),
                None => add(column.data_type.get_oid(), column),
            }
        }
        let Class::User(Relation::Table(table)) = class else { continue };
        for (id, name, type_oid) in Table::SYSTEM_COLUMNS {
            add(
                type_oid,
                Column { is_not_null: true, ..Column::new(id, name, Type::Oid, NO_TYPMOD) },
            );
        }
        for id in (1..=table.last_column_id).filter(|&id| table.get_column(id).is_err()) {
            add(
                0,
                Column::new(
                    id,
                    &format!("........pg.dropped.{id}........"),
                    Type::Unknown,
                    NO_TYPMOD,
                ),
            );
        }
    }
    Ok(attributes)
}

pub(super) fn get_defaults(
    catalog: &Catalog,
) -> impl Iterator<Item = (&Table, &Column, &StoredExpr)> {
    catalog.get_tables().flat_map(|table| {
        table
            .columns
            .iter()
            .filter_map(move |column| Some((table, column, column.get_expression()?)))
    })
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_attribute" 1249 |catalog, host| @selection by (attrelid)
        for Attribute { relation_oid, column, type_oid } in get_attributes(selection, catalog)? => {
        attrelid: Oid = relation_oid,
        attname: Name = &column.name,
        atttypid: Oid = type_oid,
        attstattarget: Int4 = -1,
        attlen: Int2 = column.data_type.get_size(),
        attnum: Int2 = column.id,
        attndims: Int4 = i32::from(column.data_type.get_element_type().is_some()),
        attcacheoff: Int4 = -1,
        atttypmod: Int4 = column.type_modifier,
        attbyval: Bool = is_passed_by_value(column.data_type),
        attalign: Char = get_alignment(column.data_type),
        attstorage: Char = get_storage(column.data_type),
        attcompression: Char = "",
        attnotnull: Bool = column.is_not_null,
        atthasdef: Bool = column.get_expression().is_some(),
        atthasmissing: Bool = false,
        attidentity: Char = match column.default {
            Some(ColumnDefault::Identity { is_always: true, .. }) => "a",
            Some(ColumnDefault::Identity { is_always: false, .. }) => "d",
            _ => "",
        },
        attgenerated: Char = if column.is_generated() { "s" } else { "" },
        attisdropped: Bool = type_oid == 0,
        attislocal: Bool = !is_inherited(relation_oid, &column, catalog),
        attinhcount: Int4 = i32::from(is_inherited(relation_oid, &column, catalog)),
        attcollation: Oid = get_collation_oid(column.data_type),
        attacl: [Text] = super::roles::format_column_acl((relation_oid, column.id), catalog, host),
        attoptions: [Text],
        attfdwoptions: [Text],
        attmissingval: [Text],
    }),
    define_relation!(System "pg_attrdef" 2604 |catalog, _| @selection by (adrelid)
        for (index, (table, column, default)) in get_defaults(catalog).enumerate()
            .filter(|(_, (table, ..))| selection.objects.get_object(table.id).is_some()) => {
        oid: Oid = get_row_oid(index),
        adrelid: Oid = table.id,
        adnum: Int2 = column.id,
        adbin: Text = default.format_for_dump(catalog)?,
    }),
];
