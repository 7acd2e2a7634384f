//! Decides whether DDL conflicts with what a serializable transaction has used without a table lock.

#![deny(clippy::wildcard_enum_match_arm)]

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
    let comparison = Comparison { catalogs, used, used_ids, code };
    let has_equal_results = |read: &CatalogRead| {
        let query = read.downcast_ref::<RecordedQuery>();
        query.is_some_and(|query| query.has_equal_results(catalogs, host))
    };
    changes.is_empty()
        || (!changes.iter().any(|&change| comparison.is_conflict(change))
            && !used.probed_table_ids.iter().any(|&id| has_new_constraint(catalogs, id))
            && used.tables.iter().all(|(id, columns)| has_equal_names(catalogs, *id, columns))
            && comparison.used_ids.iter().all(|&id| !has_moved(catalogs, id))
            && comparison.used_ids.iter().all(|&id| has_equal_names(catalogs, id, &[]))
            && lookups.get_search_paths().is_some_and(|paths| {
                // A recorded query has only the schemas that its path had in the old catalog.
                let has_queries = used.catalog_reads.as_ref().is_none_or(|reads| !reads.is_empty());
                !comparison.has_rebound_name(&changes, paths)
                    && (!has_queries || paths.iter().all(|path| has_equal_schemas(catalogs, path)))
            })
            && has_equal_partitions(catalogs, used)
            && used.catalog_reads.as_ref().is_some_and(|reads| reads.iter().all(has_equal_results)))
}

/// Returns whether a write to one of the tables among `ids` may call a function of the user's.
fn may_writes_run_code(catalog: &Catalog, ids: &BTreeSet<Oid>) -> bool {
    let tables = ids.iter().filter_map(|&id| catalog.get_table(id).ok());
    let list_family =
        |table| catalog.list_ancestors(table).chain(catalog.list_descendants(table.id));
    let mut visited_ids = BTreeSet::from_iter(tables.flat_map(list_family).map(|table| table.id));
    if catalog.get_triggers().any(|trigger| visited_ids.contains(&trigger.table_id)) {
        return true;
    }
    let mut pending = Vec::from_iter(visited_ids.iter().filter_map(|&id| catalog.get_object(id)));
    while let Some(object) = pending.pop() {
        for dependency in object.list_dependencies() {
            // A column can have the row type of a table, but a foreign key runs none of its code.
            let is_key = matches!(dependency.dependent, Item::ForeignKey(..));
            let id = dependency.referenced.get_object_id();
            if !is_key && visited_ids.insert(id) {
                pending.extend(catalog.get_object(id));
            }
        }
        if object.as_function().is_some() {
            return true;
        }
    }
    false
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
}

impl Comparison<'_> {
    /// Returns whether the change of an object from `old` to `new` may affect a statement so far.
    fn is_conflict(&self, [old, new]: [Option<&Object>; 2]) -> bool {
        let Some(object) = old.or(new) else { return false };
        let is_used = self.used_ids.contains(&object.get_id());
        // A statement that has used a dropped type or extension has named it, or what went with it.
        let is_altered = old.is_some() && (new.is_some() || is_used);
        match object {
            Object::View(_) => old.is_some() && (is_used || self.code >= UsedCode::Views),
            Object::Function(_) if old.is_some() => {
                is_used || self.code >= UsedCode::ViewsAndFunctions
            }
            // New functions are compared separately.
            Object::Function(_) => false,
            // A new label changes no value.
            Object::Enum(old) if let Some(Object::Enum(new)) = new => {
                let labels = new.definition.get_labels();
                !old.definition.get_labels().iter().all(|label| labels.contains(label))
                    || (is_used && old.definition.name != new.definition.name)
            }
            Object::Enum(_) | Object::Domain(_) | Object::Composite(_) | Object::Extension(_) => {
                is_altered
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

    /// Returns whether a look-up through `paths` finds another relation or type, or a further overload.
    fn has_rebound_name(&self, changes: &[[Option<&Object>; 2]], paths: &[SearchPath]) -> bool {
        let [old, new] = self.catalogs;
        let moved_objects =
            changes.iter().flat_map(list_moved_ids).filter_map(|id| new.get_object(id));
        let changed_objects = changes.iter().filter_map(|versions| versions[1]);
        new.has_rebound_name(old, changed_objects.chain(moved_objects), paths, &self.used_ids)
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
