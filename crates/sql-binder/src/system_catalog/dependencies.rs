//! `pg_depend` and `pg_rewrite`. `pg_restore --jobs` takes the order of its work from these rows, so
//! they include the automatic dependencies, such as that of a trigger on its table.

use std::collections::BTreeSet;

use celldb_sql_catalog::{Catalog, ColumnId, Item, Object, Oid, get_row_type_oid};
use celldb_sql_types::count_infallible_steps;

use super::columns::get_defaults;
use super::definition::{define_relation, get_row_oid};
use super::relations::{PG_CLASS_OID, PG_CONSTRAINT_OID, PG_TYPE_OID, get_class_oid};
use super::{Namespace, SystemRelation};
use crate::SessionHost;

const OPERATOR_APPLICATION_NAME: &str = "celldb_operator";
const PG_ATTRDEF_OID: Oid = 2604;
const PG_EXTENSION_OID: Oid = 3079;
const PG_NAMESPACE_OID: Oid = 2615;
const PG_REWRITE_OID: Oid = 2618;

/// The system catalog that lists an object, the object's OID, and its column or 0.
type Address = (Oid, Oid, ColumnId);

struct Dependency {
    dependent: Address,
    referenced: Address,
    kind: &'static str,
}

/// `defaults` are the rows of `pg_attrdef`.
fn find_address(item: Item, defaults: &[Item], catalog: &Catalog) -> Option<Address> {
    count_infallible_steps(2);
    match item {
        Item::Object(id) if let Object::Composite(_) = catalog.get_object(id)? => {
            Some((PG_TYPE_OID, get_row_type_oid(id), 0))
        }
        Item::Object(id) => Some((get_class_oid(catalog.get_object(id)?), id, 0)),
        Item::Column(id, column_id) => Some((PG_CLASS_OID, id, column_id)),
        Item::Index(_, id) => Some((PG_CLASS_OID, id, 0)),
        Item::Check(_, id) | Item::ForeignKey(_, id) => Some((PG_CONSTRAINT_OID, id, 0)),
        Item::Default(..) => {
            Some((PG_ATTRDEF_OID, get_row_oid(defaults.binary_search(&item).ok()?) as Oid, 0))
        }
    }
}

/// PostgreSQL records what a view uses for its rule, and lists a relation only if the rule uses
/// none of its columns. A rule has the OID of its view, which is unique within `pg_rewrite`.
fn describe_use(
    dependent: Item,
    referenced: Item,
    defaults: &[Item],
    catalog: &Catalog,
) -> Option<Dependency> {
    let dependent = match catalog.get_object(dependent.get_object_id())?.find_view_definition() {
        Some(view) if dependent == Item::Object(view.id) => {
            let is_column = |item: &Item| matches!(*item, Item::Column(id, _) if Item::Object(id) == referenced);
            let uses_column = view.query.bindings.dependencies.iter().any(is_column);
            (!uses_column).then_some((PG_REWRITE_OID, view.id, 0))?
        }
        _ => find_address(dependent, defaults, catalog)?,
    };
    let referenced = match referenced {
        // A `GROUP BY` relies on the primary key, which `pg_dump` must therefore create first.
        Item::Index(..) if dependent.0 == PG_REWRITE_OID => find_key_address(referenced, catalog)?,
        _ => find_address(referenced, defaults, catalog)?,
    };
    Some(Dependency { dependent, referenced, kind: "n" })
}

/// Returns the constraint that the index `item` implements.
fn find_key_address(item: Item, catalog: &Catalog) -> Option<Address> {
    let Item::Index(table_id, id) = item else { return None };
    let index = catalog.get_table(table_id).ok()?.indexes.iter().find(|index| index.id == id)?;
    Some((PG_CONSTRAINT_OID, index.constraint.as_ref()?.id, 0))
}

/// PostgreSQL records a key's columns for its constraint, of which the index is an internal part. It
/// marks the link of a partition's index or constraint to its parent's with `P`.
fn describe_membership(
    dependent: Item,
    referenced: Item,
    defaults: &[Item],
    catalog: &Catalog,
) -> Vec<Dependency> {
    let find = |item| find_address(item, defaults, catalog);
    let (key, parent_key) =
        (find_key_address(dependent, catalog), find_key_address(referenced, catalog));
    let edges = match (dependent, referenced) {
        (Item::Column(..), _) | (Item::Check(..), Item::Check(..)) => Vec::new(),
        (Item::Object(id), _) if matches!(catalog.get_object(id), Some(Object::Sequence(_))) => {
            Vec::new()
        }
        (Item::Index(..), Item::Index(..)) | (Item::ForeignKey(..), Item::ForeignKey(..)) => {
            vec![(find(dependent), find(referenced), "P"), (key, parent_key, "P")]
        }
        (Item::Index(..), Item::Object(_)) if key.is_some() => {
            vec![(find(dependent), key, "i"), (key, find(referenced), "a")]
        }
        _ => vec![(key.or_else(|| find(dependent)), find(referenced), "a")],
    };
    let describe = |(dependent, referenced, kind): (Option<_>, Option<_>, _)| {
        Some(Dependency { dependent: dependent?, referenced: referenced?, kind })
    };
    edges.into_iter().filter_map(describe).collect()
}

fn get_dependencies<'a>(
    catalog: &'a Catalog,
    host: &dyn SessionHost,
) -> impl Iterator<Item = Dependency> + use<'a> {
    // The `db export` of format version 7 takes each automatic dependency for a sequence's, and no
    // operator's command needs the others.
    let has_memberships =
        host.get_setting("application_name").as_deref() != Some(OPERATOR_APPLICATION_NAME);
    let owners = catalog.get_sequences().filter_map(|sequence| {
        let owner = sequence.owner?;
        Some(Dependency {
            dependent: (PG_CLASS_OID, sequence.id, 0),
            referenced: (PG_CLASS_OID, owner.table_id, owner.column_id),
            kind: if owner.is_identity { "i" } else { "a" },
        })
    });
    let rules = catalog.list_view_definitions().map(|view| Dependency {
        dependent: (PG_REWRITE_OID, view.id, 0),
        referenced: (PG_CLASS_OID, view.id, 0),
        kind: "i",
    });
    // `pg_dump` starts from these rows when it orders the refreshes.
    let materialized_views = catalog.get_tables().filter(|table| table.materialization.is_some());
    let schemas = materialized_views.map(|table| Dependency {
        dependent: (PG_CLASS_OID, table.id, 0),
        referenced: (PG_NAMESPACE_OID, Namespace::from_object(table.id, catalog).oid, 0),
        kind: "n",
    });
    let members = catalog.find_citext_type().zip(catalog.find_extension_id("citext"));
    let members = members.map(|(data_type, extension_id)| Dependency {
        dependent: (PG_TYPE_OID, data_type.get_oid(), 0),
        referenced: (PG_EXTENSION_OID, extension_id, 0),
        kind: "e",
    });
    let referenced_columns =
        catalog.get_tables().flat_map(|table| &table.foreign_keys).flat_map(|key| {
            key.referenced_column_ids.iter().map(|&column_id| Dependency {
                dependent: (PG_CONSTRAINT_OID, key.id, 0),
                referenced: (PG_CLASS_OID, key.referenced_table_id, column_id),
                kind: "n",
            })
        });
    let defaults: Vec<_> = get_defaults(catalog)
        .map(|(table, column, _)| Item::Default(table.id, column.id))
        .collect();
    let mut edges = catalog.get_dependencies();
    edges.retain(|edge| has_memberships || !edge.is_automatic);
    // A part of a table that depends on its columns has no row for the whole table.
    let column_users = BTreeSet::from_iter(edges.iter().filter_map(|edge| match edge.referenced {
        Item::Column(id, _) if edge.is_automatic => Some((edge.dependent, Item::Object(id))),
        _ => None,
    }));
    let uses = edges.into_iter().flat_map(move |edge| {
        let (dependent, referenced) = (edge.dependent, edge.referenced);
        if !edge.is_automatic {
            return Vec::from_iter(describe_use(dependent, referenced, &defaults, catalog));
        }
        let mut rows = describe_membership(dependent, referenced, &defaults, catalog);
        rows.retain(|row| row.kind != "a" || !column_users.contains(&(dependent, referenced)));
        rows
    });
    owners.chain(rules).chain(schemas).chain(members).chain(referenced_columns).chain(uses)
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_depend" 2608
        |catalog, host| for Dependency { dependent, referenced, kind } in get_dependencies(catalog, host) => {
        classid: Oid = dependent.0,
        objid: Oid = dependent.1,
        objsubid: Int4 = dependent.2,
        refclassid: Oid = referenced.0,
        refobjid: Oid = referenced.1,
        refobjsubid: Int4 = referenced.2,
        deptype: Char = kind,
    }),
    define_relation!(System "pg_rewrite" 2618 |_, _| @selection by (oid, ev_class)
        for view in selection.objects.list_view_definitions() => {
        oid: Oid = view.id,
        rulename: Name = "_RETURN",
        ev_class: Oid = view.id,
        ev_type: Char = "1",
        ev_enabled: Char = "O",
        is_instead: Bool = true,
        ev_qual: Text = "<>",
        ev_action: Text,
    }),
];
