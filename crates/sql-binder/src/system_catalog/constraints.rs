//! `pg_constraint`, `pg_index` and `pg_opclass`.

use celldb_sql_catalog::{
    Catalog, Constraint, ForeignKey, Index, IndexKey, IndexKeyValue, Oid, Table,
};
use celldb_sql_parser::ast::{Deferral, ReferentialAction};
use celldb_sql_types::{SqlResult, Type};

use super::columns::get_index_columns;
use super::definition::{define_relation, format_vector};
use super::relations::BTREE_OID;
use super::types::get_collation_oid;
use super::{Namespace, OWNER_OID, SystemRelation};
use crate::deparse::PrintStoredExpr;

/// The OID, name and input type of each operator class. The first of a type is its default.
const OPERATOR_CLASSES: &[(Oid, &str, Type)] = &[
    (10000, "array_ops", Type::AnyArray),
    (10003, "bool_ops", Type::Bool),
    (10004, "bpchar_ops", Type::Bpchar),
    (10006, "bytea_ops", Type::Bytea),
    (10007, "char_ops", Type::Char),
    (3122, "date_ops", Type::Date),
    (10069, "enum_ops", Type::AnyEnum),
    (10012, "float4_ops", Type::Float4),
    (3123, "float8_ops", Type::Float8),
    (10015, "inet_ops", Type::Inet),
    (1979, "int2_ops", Type::Int2),
    (1978, "int4_ops", Type::Int4),
    (3124, "int8_ops", Type::Int8),
    (10022, "interval_ops", Type::Interval),
    (10088, "jsonb_ops", Type::Jsonb),
    (10028, "name_ops", Type::Name),
    (3125, "numeric_ops", Type::Numeric),
    (1981, "oid_ops", Type::Oid),
    (3126, "text_ops", Type::Text),
    (10038, "time_ops", Type::Time),
    (3128, "timestamp_ops", Type::Timestamp),
    (3127, "timestamptz_ops", Type::Timestamptz),
    (10065, "uuid_ops", Type::Uuid),
    (4217, "text_pattern_ops", Type::Text),
    (4218, "varchar_pattern_ops", Type::Text),
    (4219, "bpchar_pattern_ops", Type::Bpchar),
    (10091, "jsonb_path_ops", Type::Jsonb),
    (10076, "range_ops", Type::AnyRange),
    (16004, "citext_ops", Type::Citext),
    (16005, "gin_trgm_ops", Type::Text),
    (16006, "gist_trgm_ops", Type::Text),
];

pub(super) fn get_operator_class_oid(declared_name: Option<&str>, data_type: Type) -> Oid {
    let input_type = match data_type {
        Type::Varchar => Type::Text,
        Type::Enum(_) => Type::AnyEnum,
        Type::Array(_) => Type::AnyArray,
        Type::AsciiCitext => Type::Citext,
        _ if data_type.get_subtype().is_some() => Type::AnyRange,
        _ => data_type,
    };
    let class = OPERATOR_CLASSES.iter().find(|&&(_, name, class_type)| {
        declared_name.map_or(class_type == input_type, |declared_name| declared_name == name)
    });
    class.map_or(0, |&(oid, ..)| oid)
}

/// Returns a vector with `get_oid` of each key of `index` and its type.
pub(super) fn format_key_oids(
    table: &Table,
    index: &Index,
    catalog: &Catalog,
    get_oid: fn(&IndexKey, Type) -> Oid,
) -> SqlResult<String> {
    let keys = index.keys.iter().zip(get_index_columns(table, index, catalog)?);
    Ok(format_vector(keys.map(|(key, column)| get_oid(key, column.data_type))))
}

pub(super) fn format_key_expressions(index: &Index) -> Option<String> {
    let get_text = |key: &'_ IndexKey| match &key.value {
        IndexKeyValue::Expression(stored) => Some(stored.text.clone()),
        IndexKeyValue::Column(_) => None,
    };
    index.keys.iter().filter_map(get_text).reduce(|list, text| format!("{list}, {text}"))
}

fn get_option_flags(key: &IndexKey) -> u8 {
    u8::from(key.is_descending) | u8::from(key.is_nulls_first) << 1
}

/// The table or the domain that has a constraint.
struct Owner<'a> {
    table: Option<&'a Table>,
    domain_id: Oid,
}

impl Owner<'_> {
    /// Returns the OID of the constraint from which a partition has inherited `constraint`.
    fn find_source(&self, constraint: Constraint, catalog: &Catalog) -> Option<Oid> {
        super::partitions::find_parent_constraint(self.table?, constraint.get_id(), catalog)
    }
}

fn get_constraints(
    catalog: &Catalog,
) -> impl Iterator<Item = (Owner<'_>, Constraint<'_>, Option<&ForeignKey>)> {
    let domain_checks = catalog.get_domains().flat_map(|domain| {
        domain.checks.iter().map(|check| {
            (Owner { table: None, domain_id: domain.id }, Constraint::Check(check), None)
        })
    });
    catalog
        .get_constraints()
        .map(|(table, constraint)| {
            (Owner { table: Some(table), domain_id: 0 }, constraint, constraint.as_foreign_key())
        })
        .chain(domain_checks)
}

fn get_action_code(action: ReferentialAction) -> &'static str {
    match action {
        ReferentialAction::NoAction => "a",
        ReferentialAction::Restrict => "r",
        ReferentialAction::Cascade => "c",
        ReferentialAction::SetNull => "n",
        ReferentialAction::SetDefault => "d",
    }
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_constraint" 2606 |catalog, _| @selection by (oid, conrelid)
        for (owner, constraint, key) in get_constraints(selection.objects) => {
        oid: Oid = constraint.get_id(),
        conname: Name = constraint.get_name(),
        connamespace: Oid =
            Namespace::from_object(owner.table.map_or(owner.domain_id, |table| table.id), catalog).oid,
        contype: Char = match constraint {
            Constraint::Key(index, _) if index.is_primary_key() => "p",
            Constraint::Key(index, _) if index.is_declared_exclusion() => "x",
            Constraint::Key(..) => "u",
            Constraint::Check(_) => "c",
            Constraint::ForeignKey(_) => "f",
        },
        condeferrable: Bool = constraint.get_deferral() != Deferral::NotDeferrable,
        condeferred: Bool = constraint.get_deferral() == Deferral::InitiallyDeferred,
        convalidated: Bool = constraint.is_validated(),
        conrelid: Oid = owner.table.map_or(0, |table| table.id),
        contypid: Oid = owner.domain_id,
        conindid: Oid = match constraint {
            Constraint::Key(index, _) => index.id,
            _ => key.map_or(0, |key| key.referenced_index_id),
        },
        conparentid: Oid = owner.find_source(constraint, catalog)
            .filter(|_| !matches!(constraint, Constraint::Check(_))).unwrap_or(0),
        confrelid: Oid = key.map_or(0, |key| key.referenced_table_id),
        confupdtype: Char = key.map_or(" ", |key| get_action_code(key.on_update)),
        confdeltype: Char = key.map_or(" ", |key| get_action_code(key.on_delete)),
        confmatchtype: Char = key.map_or(" ", |key| if key.is_match_full { "f" } else { "s" }),
        conislocal: Bool = owner.find_source(constraint, catalog).is_none(),
        coninhcount: Int4 = i32::from(owner.find_source(constraint, catalog).is_some()),
        connoinherit: Bool = !matches!(constraint, Constraint::Check(_)),
        conkey: [Int2] = owner.table.map(|table| constraint.get_column_ids(table)).filter(|ids| !ids.is_empty()),
        confkey: [Int2] = key.map(|key| key.referenced_column_ids.clone()),
        conpfeqop: [Oid],
        conppeqop: [Oid],
        conffeqop: [Oid],
        confdelsetcols: [Int2],
        conexclop: [Oid],
        conbin: Text = match constraint {
            Constraint::Check(check) => Some(check.condition.format_explicit(catalog)?),
            _ => None,
        },
    }),
    define_relation!(System "pg_index" 2610 |catalog, _| @selection by (indexrelid, indrelid)
        for (table, index) in selection.objects.get_indexes() => {
        indexrelid: Oid = index.id,
        indrelid: Oid = table.id,
        indnatts: Int2 = index.keys.len() + index.included_column_ids.len(),
        indnkeyatts: Int2 = index.keys.len(),
        indisunique: Bool = index.is_unique || index.is_deferrable_key(),
        indnullsnotdistinct: Bool = index.options.are_nulls_equal,
        indisprimary: Bool = index.is_primary_key(),
        indisexclusion: Bool = index.is_declared_exclusion(),
        indimmediate: Bool = index.get_deferral() == Deferral::NotDeferrable,
        indisclustered: Bool = false,
        indisvalid: Bool = table.is_valid_index(index),
        indcheckxmin: Bool = false,
        indisready: Bool = true,
        indislive: Bool = true,
        indisreplident: Bool = table.replica_identity == celldb_sql_catalog::ReplicaIdentity::Index(index.id),
        indkey: Int2Vector = format_vector(
            (index.keys.iter().map(|key| key.get_column_id().unwrap_or(0)))
                .chain(index.included_column_ids.iter().copied()),
        ),
        indcollation: OidVector =
            format_key_oids(table, index, catalog, |_, data_type| get_collation_oid(data_type))?,
        indclass: OidVector = format_key_oids(table, index, catalog, |key, data_type| {
            get_operator_class_oid(key.operator_class.as_deref(), data_type)
        })?,
        indoption: Int2Vector = format_vector(index.keys.iter().map(get_option_flags)),
        indexprs: Text = format_key_expressions(index),
        indpred: Text = index.predicate.as_ref().map(|predicate| &predicate.text),
    }),
    define_relation!(System "pg_opclass" 2616 |_, _|
    for &(oid, name, input_type) in OPERATOR_CLASSES => {
        oid: Oid = oid,
        opcmethod: Oid = BTREE_OID,
        opcname: Name = name,
        opcnamespace: Oid = Namespace::SYSTEM.oid,
        opcowner: Oid = OWNER_OID,
        opcfamily: Oid = 0,
        opcintype: Oid = input_type.get_oid(),
        opcdefault: Bool = oid == get_operator_class_oid(None, input_type),
        opckeytype: Oid = 0,
    }),
];
