//! Decides whether DDL conflicts with what a serializable transaction has used without a table lock.

#![deny(clippy::wildcard_enum_match_arm)]

use std::any::Any;
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_binder::SessionHost;
use celldb_sql_binder::system_catalog::RecordedQuery;
use celldb_sql_catalog::{
    Catalog, Column, Item, Object, Oid, Role, SearchPath, Table, get_column_lookup_id,
    get_row_type_oid, parse_temporary_schema,
};
use celldb_sql_parser::ast::SecurityOption;
use celldb_transaction::{CatalogRead, ColumnSchema, UsedCode, UsedDefinitions};

use crate::transaction::Lookups;

/// Returns whether the same statements would read the same columns under the same policies, run the
/// same code and find the same rows of the system catalogs in both `catalogs`.
pub(crate) fn has_equal_definitions(
    catalogs: [&Catalog; 2],
    used: &UsedDefinitions,
    lookups: &Lookups,
    host: &dyn SessionHost,
) -> bool {
    let mut used_ids = BTreeSet::from_iter(used.object_ids.iter().chain(&lookups.ids).copied());
    used_ids.extend(used.tables.iter().map(|(id, _)| id).chain(&used.probed_table_ids));
    let changes = list_permanent_changes(catalogs);
    let code = match used.has_earlier_writes && may_writes_run_code(catalogs[0], &used_ids) {
        true => UsedCode::ViewsAndFunctions,
        false => used.code,
    };
    let comparison = Comparison { catalogs, used, used_ids, code, reachable_ids: OnceCell::new() };
    let has_equal_results = |read: &CatalogRead| {
        downcast_query(read).is_some_and(|query| query.has_equal_results(catalogs, host))
    };
    let may_use_search_path =
        |read: &CatalogRead| downcast_query(read).is_none_or(RecordedQuery::may_use_search_path);
    changes.is_empty()
        || (!changes.iter().any(|&change| comparison.is_conflict(change))
            && !used.probed_table_ids.iter().any(|&id| has_new_constraint(catalogs, id))
            && used.tables.iter().all(|(id, columns)| has_equal_names(catalogs, *id, columns))
            && comparison.used_ids.iter().all(|&id| !has_moved(catalogs, id))
            && comparison.used_ids.iter().all(|&id| has_equal_names(catalogs, id, &[]))
            && lookups.get_search_paths().is_some_and(|paths| {
                // A recorded query has only the schemas that its path had in the old catalog.
                let reads = used.catalog_reads.as_ref();
                let uses_paths = reads.is_none_or(|reads| reads.iter().any(may_use_search_path));
                !comparison.has_rebound_name(&changes, paths)
                    && (!uses_paths || paths.iter().all(|path| has_equal_schemas(catalogs, path)))
            })
            && has_equal_partitions(catalogs, used)
            && used.catalog_reads.as_ref().is_some_and(|reads| reads.iter().all(has_equal_results)))
}

fn downcast_query(read: &CatalogRead) -> Option<&RecordedQuery> {
    (&**read as &dyn Any).downcast_ref()
}

/// Returns whether a write to one of the tables among `ids` may call a function of the user's.
fn may_writes_run_code(catalog: &Catalog, ids: &BTreeSet<Oid>) -> bool {
    let table_ids = list_family_ids(catalog, ids);
    catalog.get_triggers().any(|trigger| table_ids.contains(&trigger.table_id))
        || (add_dependency_ids(catalog, table_ids).into_iter())
            .any(|id| catalog.get_function(id).is_ok())
}

/// Returns the tables among `ids`, with their ancestors and partitions.
fn list_family_ids(catalog: &Catalog, ids: &BTreeSet<Oid>) -> BTreeSet<Oid> {
    let tables = ids.iter().filter_map(|&id| catalog.get_table(id).ok());
    let list_family =
        |table| catalog.list_ancestors(table).chain(catalog.list_descendants(table.id));
    tables.flat_map(list_family).map(|table| table.id).collect()
}

/// Returns `ids` with the objects on which they depend, at any depth.
fn add_dependency_ids(catalog: &Catalog, mut ids: BTreeSet<Oid>) -> BTreeSet<Oid> {
    let mut pending = Vec::from_iter(ids.iter().filter_map(|&id| catalog.get_object(id)));
    while let Some(object) = pending.pop() {
        for dependency in object.list_dependencies() {
            // A column can have the row type of a table, but a foreign key runs none of its code.
            let is_key = matches!(dependency.dependent, Item::ForeignKey(..));
            let id = dependency.referenced.get_object_id();
            if !is_key && ids.insert(id) {
                pending.extend(catalog.get_object(id));
            }
        }
    }
    ids
}

/// Returns the old and the new version of each changed object that all sessions can use.
pub(crate) fn list_permanent_changes(catalogs: [&Catalog; 2]) -> Vec<[Option<&Object>; 2]> {
    let is_permanent = |catalog: &Catalog, object: &Object| {
        let id = match object {
            Object::Security(security) => security.object_id,
            Object::Trigger(trigger) => trigger.table_id,
            Object::Policy(policy) => policy.table_id,
            Object::Table(_)
            | Object::View(_)
            | Object::Sequence(_)
            | Object::Enum(_)
            | Object::Function(_)
            | Object::Extension(_)
            | Object::Domain(_)
            | Object::Settings(_)
            | Object::Schema(_)
            | Object::Composite(_)
            | Object::Publication(_)
            | Object::PublicationMember(_)
            | Object::Role(_) => object.get_id(),
        };
        match catalog.get_object(id).and_then(Object::as_schema) {
            Some(schema) => parse_temporary_schema(&schema.name).is_none(),
            None => !catalog.is_temporary(id),
        }
    };
    let ids = catalogs[0].list_changed_ids(catalogs[1]).into_iter();
    let changes = ids.map(|id| catalogs.map(|catalog| catalog.get_object(id)));
    Vec::from_iter(changes.filter(|versions| {
        versions[0] != versions[1]
            && (catalogs.iter().zip(versions))
                .any(|(catalog, object)| object.is_some_and(|object| is_permanent(catalog, object)))
    }))
}

struct Comparison<'a> {
    catalogs: [&'a Catalog; 2],
    used: &'a UsedDefinitions,
    used_ids: BTreeSet<Oid>,
    code: UsedCode,
    /// The result of [`Comparison::list_reachable_ids`].
    reachable_ids: OnceCell<Option<BTreeSet<Oid>>>,
}

impl Comparison<'_> {
    /// Returns whether the change of an object from `old` to `new` may affect a statement so far.
    fn is_conflict(&self, [old, new]: [Option<&Object>; 2]) -> bool {
        let Some(object) = old.or(new) else { return false };
        let is_used = self.used_ids.contains(&object.get_id());
        // A statement that has used a dropped type or extension has named it, or what went with it.
        let is_altered =
            || old.is_some() && (is_used || (new.is_some() && self.may_use_type(object.get_id())));
        match object {
            Object::View(_) => old.is_some() && (is_used || self.code >= UsedCode::Views),
            Object::Function(_) if old.is_some() => {
                is_used || self.code >= UsedCode::ViewsAndFunctions
            }
            // The overloads that a call could have matched are compared separately.
            Object::Function(_) => false,
            // A new label changes no value.
            Object::Enum(old) if let Some(Object::Enum(new)) = new => {
                (!new.definition.has_labels_of(&old.definition) && is_altered())
                    || (is_used && old.definition.name != new.definition.name)
            }
            Object::Enum(_) | Object::Domain(_) | Object::Composite(_) | Object::Extension(_) => {
                is_altered()
            }
            Object::Settings(_) => {
                let [old, new] =
                    self.catalogs.map(|catalog| catalog.get_settings().get_case_mapping());
                old != new
            }
            Object::Security(security) => self.has_other_authority(security.object_id),
            Object::Policy(_) => [old, new]
                .into_iter()
                .filter_map(|object| object?.as_policy())
                .any(|policy| self.is_protected_and_used(policy.table_id)),
            Object::Role(role) => {
                let describe = |role: &Role| {
                    (role.name.clone(), role.attributes.clone(), role.memberships.clone())
                };
                let [old, new] =
                    self.catalogs.map(|catalog| catalog.find_role(role.id).map(describe));
                old.is_some()
                    && old != new
                    && self.used_ids.iter().any(|&id| self.is_protected_and_used(id))
            }
            // A write that stays holds the lock of its table.
            Object::Trigger(trigger) => {
                let probed_tables = (self.used.probed_table_ids.iter())
                    .filter_map(|&id| self.catalogs[0].get_table(id).ok());
                probed_tables
                    .flat_map(|table| self.catalogs[0].list_ancestors(table))
                    .any(|table| table.id == trigger.table_id)
            }
            // `*` and a whole row stand for all columns, including a new one.
            Object::Table(old) if self.used_ids.contains(&get_row_type_oid(old.id)) => {
                let new = new.and_then(Object::as_table);
                new.is_none_or(|new| !has_equal_columns(&old.columns, &new.columns))
            }
            // The names, columns and partitions of the used relations are compared separately.
            Object::Table(table) => new
                .and_then(Object::as_table)
                .is_some_and(|new| self.has_changed_column([table, new])),
            Object::Sequence(_) | Object::Schema(_) => false,
            // They select the changes of a commit, and no result of a statement.
            Object::Publication(_) | Object::PublicationMember(_) => false,
        }
    }

    fn may_use_type(&self, id: Oid) -> bool {
        let reachable_ids = self.reachable_ids.get_or_init(|| self.list_reachable_ids());
        reachable_ids.as_ref().is_none_or(|ids| ids.contains(&id))
    }

    /// Returns the used objects and all that they depend on, or `None` if a statement may have run a
    /// view, a function or a policy, which can use any type.
    fn list_reachable_ids(&self) -> Option<BTreeSet<Oid>> {
        let catalog = self.catalogs[0];
        let mut ids = list_family_ids(catalog, &self.used_ids);
        ids.extend(&self.used_ids);
        let ids = add_dependency_ids(catalog, ids);
        let has_code = |&id: &Oid| {
            matches!(catalog.get_object(id), Some(Object::View(_) | Object::Function(_)))
                || catalog.has_security_option(id, SecurityOption::RowSecurity)
        };
        (self.code == UsedCode::None && !ids.iter().any(has_code)).then_some(ids)
    }

    /// Returns whether a column differs that a statement may have bound without reading its values.
    fn has_changed_column(&self, [old, new]: [&Table; 2]) -> bool {
        let describe = |table: &Table, name: &str| {
            table.find_column(name).map(|column| (column.id, column.get_type()))
        };
        let is_changed =
            |column: &Column| describe(old, &column.name) != describe(new, &column.name);
        let is_searched =
            |column: &&Column| self.used_ids.contains(&get_column_lookup_id(old.id, &column.name));
        // The planner may have removed the scan, which alone tells the used columns.
        let is_unread = || {
            let ids = self.catalogs[0].list_subtree_ids(old.id);
            !self.used.tables.iter().any(|(id, _)| ids.contains(id))
        };
        old.columns.iter().chain(&new.columns).filter(is_searched).any(is_changed)
            || (self.used_ids.contains(&old.id)
                && old.columns.iter().any(is_changed)
                && is_unread())
    }

    /// Returns whether a look-up through `paths` finds another relation or type, or other overloads.
    fn has_rebound_name(&self, changes: &[[Option<&Object>; 2]], paths: &[SearchPath]) -> bool {
        let [old, new] = self.catalogs;
        let changed_ids = changes.iter().filter_map(|[old, new]| old.or(*new)).map(Object::get_id);
        let moved_ids = changes.iter().flat_map(list_moved_ids);
        new.has_rebound_name(old, changed_ids.chain(moved_ids), paths, &self.used_ids)
    }

    fn is_protected_and_used(&self, table_id: Oid) -> bool {
        let is_protected =
            |catalog: &&Catalog| catalog.has_security_option(table_id, SecurityOption::RowSecurity);
        self.used_ids.contains(&table_id) && self.catalogs.iter().any(is_protected)
    }

    /// Returns whether a use of the object `id` would obey other policies, or act as another role.
    /// A privilege only permits a statement, and each statement checks the newest ones.
    fn has_other_authority(&self, id: Oid) -> bool {
        let [old, new] = self.catalogs.map(|catalog| catalog.get_security(id));
        let is_used = match self.catalogs[0].get_object(id) {
            Some(Object::View(_)) => self.code >= UsedCode::Views,
            Some(Object::Function(_)) => self.code >= UsedCode::ViewsAndFunctions,
            Some(_) => self.is_protected_and_used(id),
            None => false,
        };
        is_used && (old.options != new.options || old.owner_id != new.owner_id)
    }
}

fn has_equal_schemas(catalogs: [&Catalog; 2], path: &SearchPath) -> bool {
    let [old, new] = catalogs.map(|catalog| Arc::new(catalog.clone()).with_search_path(path));
    old.get_search_path() == new.get_search_path()
}

/// Returns the members whose schema has another name, if `versions` are those of a schema.
fn list_moved_ids(versions: &[Option<&Object>; 2]) -> Vec<Oid> {
    match versions.map(|object| object.and_then(Object::as_schema)) {
        [Some(old), Some(new)] if old.name == new.name => {
            old.member_ids.symmetric_difference(&new.member_ids).copied().collect()
        }
        schemas => {
            schemas.iter().flatten().flat_map(|schema| &schema.member_ids).copied().collect()
        }
    }
}

/// Returns whether the object `id` exists in both `catalogs`, in schemas of different names.
fn has_moved(catalogs: [&Catalog; 2], id: Oid) -> bool {
    let [old, new] =
        catalogs.map(|catalog| catalog.get_object(id).map(|_| catalog.get_schema_name(id)));
    old.zip(new).is_some_and(|(old, new)| old != new)
}

fn has_equal_names(catalogs: [&Catalog; 2], relation_id: Oid, columns: &[ColumnSchema]) -> bool {
    let [old, new] = catalogs.map(|catalog| {
        let relation = catalog.find_relation_by_id(relation_id)?;
        let name = catalog.qualify_name(relation.get_object_id(), relation.get_name());
        let columns = columns.iter().map(|used| {
            let mut columns = catalog.get_table(relation_id).ok()?.columns.iter();
            let column = columns.find(|column| column.id as u32 == used.id)?;
            Some((&column.name, column.data_type))
        });
        Some((name.quote(), Vec::from_iter(columns)))
    });
    // The transaction itself has created a table that the old catalog lacks.
    old.is_none() || old == new
}

fn has_equal_columns(old: &[Column], new: &[Column]) -> bool {
    let [old, new] = [old, new]
        .map(|columns| columns.iter().map(|column| (column.id, &column.name, column.data_type)));
    old.eq(new)
}

fn has_new_constraint(catalogs: [&Catalog; 2], table_id: Oid) -> bool {
    let [Ok(old), Ok(new)] = catalogs.map(|catalog| catalog.get_table(table_id)) else {
        return false;
    };
    let is_newly_required = |column: &Column| {
        column.is_not_null && old.get_column(column.id).is_ok_and(|column| !column.is_not_null)
    };
    new.checks.iter().any(|check| !old.checks.contains(check))
        || new.foreign_keys.iter().any(|key| !old.foreign_keys.contains(key))
        || new.indexes.iter().any(|index| index.restricts_rows() && !old.indexes.contains(index))
        || new.columns.iter().any(is_newly_required)
}

/// A statement may have read a partition through any of its ancestors.
fn has_equal_partitions(catalogs: [&Catalog; 2], used: &UsedDefinitions) -> bool {
    let tables = used.tables.iter().filter_map(|(id, _)| catalogs[0].get_table(*id).ok());
    let roots = tables.filter_map(|table| catalogs[0].list_ancestors(table).last());
    let root_ids = roots.filter(|root| root.is_partitioned()).map(|root| root.id);
    BTreeSet::from_iter(root_ids).into_iter().all(|root_id| {
        let [old, new] = catalogs.map(|catalog| {
            Vec::from_iter(catalog.list_descendants(root_id).into_iter().map(|table| {
                (
                    table.id,
                    table.partitioning.parent.as_ref().map(|link| (link.table_id, &link.bound)),
                )
            }))
        });
        old == new
    })
}
