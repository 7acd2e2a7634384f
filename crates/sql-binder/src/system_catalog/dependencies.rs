//! `pg_depend` and `pg_rewrite`, with the dependencies that clients look up: those of sequences on
//! their owners, and those that keep an object from being dropped without `CASCADE`.

use celldb_sql_catalog::{Catalog, ColumnId, Item, Object, Oid, get_row_type_oid};

use super::columns::get_defaults;
use super::definition::{define_relation, get_row_oid};
use super::relations::{PG_CLASS_OID, PG_CONSTRAINT_OID, PG_TYPE_OID, get_class_oid};
use super::{Namespace, SystemRelation};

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
        Item::Index(table_id, id) if dependent.0 == PG_REWRITE_OID => {
            let indexes = &catalog.get_table(table_id).ok()?.indexes;
            let index = indexes.iter().find(|index| index.id == id)?;
            (PG_CONSTRAINT_OID, index.constraint.as_ref()?.id, 0)
        }
        _ => find_address(referenced, defaults, catalog)?,
    };
    Some(Dependency { dependent, referenced, kind: "n" })
}

fn get_dependencies(catalog: &Catalog) -> impl Iterator<Item = Dependency> {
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
    let uses = catalog.get_dependencies().into_iter().filter(|edge| !edge.is_automatic);
    let defaults: Vec<_> = get_defaults(catalog)
        .map(|(table, column, _)| Item::Default(table.id, column.id))
        .collect();
    let uses = uses
        .filter_map(move |edge| describe_use(edge.dependent, edge.referenced, &defaults, catalog));
    owners.chain(rules).chain(schemas).chain(members).chain(uses)
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_depend" 2608
        |catalog, _| for Dependency { dependent, referenced, kind } in get_dependencies(catalog) => {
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
