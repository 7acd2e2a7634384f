//! `pg_depend` and `pg_rewrite`, with the dependencies that clients look up: those of sequences on
//! their owners, and those of views, which PostgreSQL records for each view's rule.

use super::SystemRelation;
use super::definition::define_relation;
use super::relations::{PG_CLASS_OID, get_class_oid};
use crate::catalog::{Catalog, ColumnId, Item, Oid, View};

const PG_REWRITE_OID: Oid = 2618;

struct Dependency {
    /// The system catalog of the dependent object, and its OID.
    dependent: (Oid, Oid),
    referenced: (Oid, Oid, ColumnId),
    kind: &'static str,
}

/// A rule has the OID of its view, which is unique within `pg_rewrite`.
fn get_view_dependencies(view: &View, catalog: &Catalog) -> Vec<Dependency> {
    let create =
        |referenced, kind| Dependency { dependent: (PG_REWRITE_OID, view.id), referenced, kind };
    let items = &view.query.bindings.dependencies;
    let has_used_column =
        |id| items.iter().any(|item| matches!(item, Item::Column(table_id, _) if *table_id == id));
    let get_class = |id| catalog.get_object(id).map_or(PG_CLASS_OID, get_class_oid);
    let used = items.iter().filter_map(|item| match *item {
        Item::Object(id) if !has_used_column(id) => Some((get_class(id), id, 0)),
        Item::Column(id, column_id) => Some((PG_CLASS_OID, id, column_id)),
        _ => None,
    });
    let used_items = used.map(|referenced| create(referenced, "n"));
    used_items.chain([create((PG_CLASS_OID, view.id, 0), "i")]).collect()
}

fn get_dependencies(catalog: &Catalog) -> impl Iterator<Item = Dependency> {
    let owners = catalog.get_sequences().filter_map(|sequence| {
        let owner = sequence.owner?;
        Some(Dependency {
            dependent: (PG_CLASS_OID, sequence.id),
            referenced: (PG_CLASS_OID, owner.table_id, owner.column_id),
            kind: if owner.is_identity { "i" } else { "a" },
        })
    });
    owners.chain(catalog.get_views().flat_map(|view| get_view_dependencies(view, catalog)))
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_depend" 2608
        |catalog, _| for Dependency { dependent, referenced, kind } in get_dependencies(catalog) => {
        classid: Oid = dependent.0,
        objid: Oid = dependent.1,
        objsubid: Int4 = 0,
        refclassid: Oid = referenced.0,
        refobjid: Oid = referenced.1,
        refobjsubid: Int4 = referenced.2,
        deptype: Char = kind,
    }),
    define_relation!(System "pg_rewrite" 2618 |catalog, _| for view in catalog.get_views() => {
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
