//! Decides whether DDL conflicts with what a serializable transaction has used without a table lock.

#![deny(clippy::wildcard_enum_match_arm)]

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_binder::SessionHost;
use celldb_sql_binder::system_catalog::RecordedQuery;
use celldb_sql_catalog::{
    Catalog, Column, Object, Oid, Role, get_column_lookup_id, get_lookup_id, get_row_type_oid,
    parse_temporary_schema,
};
use celldb_sql_parser::ast::{QualifiedName, SecurityOption};
use celldb_transaction::{CatalogRead, ColumnSchema, UsedCode, UsedDefinitions};

/// Returns whether the same statements would read the same columns under the same policies, run the
/// same code and find the same rows of the system catalogs in both `catalogs`.
pub(crate) fn has_equal_definitions(
    catalogs: [&Catalog; 2],
    used: &UsedDefinitions,
    host: &dyn SessionHost,
) -> bool {
    let mut used_ids = BTreeSet::from_iter(used.object_ids.iter().copied());
    used_ids.extend(used.tables.iter().map(|(id, _)| id).chain(&used.probed_table_ids));
    let changes = list_permanent_changes(catalogs);
    let has_changed_role = changes.iter().any(|[old, _]| matches!(old, Some(Object::Role(_))));
    let comparison = Comparison { catalogs, used, used_ids, has_changed_role };
    let has_equal_results = |read: &CatalogRead| {
        let query = read.downcast_ref::<RecordedQuery>();
        query.is_some_and(|query| query.has_equal_results(catalogs, host))
    };
    changes.is_empty()
        || (!changes.into_iter().any(|change| comparison.is_conflict(change))
            && !used.probed_table_ids.iter().any(|&id| has_new_constraint(catalogs, id))
            && used.tables.iter().all(|(id, columns)| has_equal_names(catalogs, *id, columns))
            && used.object_ids.iter().all(|&id| has_equal_names(catalogs, id, &[]))
            && !comparison.has_new_overload()
            && !comparison.has_shadowed_relation(host)
            && has_equal_partitions(catalogs, used)
            && used.catalog_reads.as_ref().is_some_and(|reads| reads.iter().all(has_equal_results)))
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
    has_changed_role: bool,
}

impl Comparison<'_> {
    /// Returns whether the change of an object from `old` to `new` may affect a statement so far.
    fn is_conflict(&self, [old, new]: [Option<&Object>; 2]) -> bool {
        let Some(object) = old.or(new) else { return false };
        let is_used = self.used_ids.contains(&object.get_id());
        // A statement that has used a dropped type or extension has named it, or what went with it.
        let is_altered = old.is_some() && (new.is_some() || is_used);
        match object {
            Object::View(_) => old.is_some() && self.used.code >= UsedCode::Views,
            Object::Function(_) if old.is_some() => {
                is_used || self.used.code >= UsedCode::ViewsAndFunctions
            }
            // New functions are compared separately.
            Object::Function(_) => false,
            // A new label changes no value.
            Object::Enum(old) if let Some(Object::Enum(new)) = new => {
                let labels = new.definition.get_labels();
                !old.definition.get_labels().iter().all(|label| labels.contains(label))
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
            Object::Table(table) => new.and_then(Object::as_table).is_some_and(|new| {
                let is_searched = |column: &&Column| {
                    self.used_ids.contains(&get_column_lookup_id(new.id, &column.name))
                };
                let mut columns = new.columns.iter().filter(is_searched);
                columns.any(|column| table.find_column(&column.name).is_none())
            }),
            Object::Sequence(_) | Object::Schema(_) => false,
            // They select the changes of a commit, and no result of a statement.
            Object::Publication(_) | Object::PublicationMember(_) => false,
        }
    }

    /// Returns whether a call of a used function may resolve to one that its schemas have gained.
    fn has_new_overload(&self) -> bool {
        let [old, new] = self.catalogs;
        let mut functions =
            self.used_ids.iter().filter_map(|&id| old.get_object(id)?.as_function());
        functions.any(|used| {
            let namesakes = new.find_named_objects(&used.name).filter_map(Object::as_function);
            let mut namesakes = namesakes.filter(|other| other.name == used.name);
            namesakes.any(|other| {
                let schema = new.get_schema_name(other.id);
                self.has_moved(other.id)
                    && !new.is_temporary(other.id)
                    && (other.id == used.id
                        || schema == old.get_schema_name(used.id)
                        || self.used_ids.contains(&get_lookup_id(schema, &used.name))
                        || self.may_have_joined_paths(schema))
            })
        })
    }

    /// Returns whether the name of a used relation now finds another one, in an earlier schema of a
    /// search path.
    fn has_shadowed_relation(&self, host: &dyn SessionHost) -> bool {
        let path = host.get_search_path();
        let [old, new] =
            self.catalogs.map(|catalog| Arc::new(catalog.clone()).with_search_path(&path));
        let mut relations =
            self.used.object_ids.iter().filter_map(|&id| old.find_relation_by_id(id));
        relations.any(|used| {
            let name = QualifiedName::new(used.get_name());
            let namesakes = new.find_named_objects(&name.name).flat_map(Object::get_relations);
            let mut namesakes = namesakes
                .filter(|other| other.get_name() == name.name && other.get_id() != used.get_id());
            let is_found = |catalog: &Catalog, id| {
                catalog.find_relation(&name).is_some_and(|found| found.get_id() == id)
            };
            namesakes.any(|other| {
                let schema = new.get_schema_name(other.get_object_id());
                // A look-up records only the schemas that existed, and that its role could use.
                self.used_ids.contains(&get_lookup_id(schema, &name.name))
                    || self.may_have_joined_paths(schema)
                        && is_found(&old, used.get_id())
                        && is_found(&new, other.get_id())
            })
        })
    }

    /// Returns whether the object `id` is new in its schema.
    fn has_moved(&self, id: Oid) -> bool {
        let [old, new] = self
            .catalogs
            .map(|catalog| catalog.get_object(id).map(|_| catalog.get_schema_name(id)));
        old != new
    }

    /// Returns whether a search path that names `schema` may have omitted it in the old catalog only.
    fn may_have_joined_paths(&self, schema: &str) -> bool {
        let [old, new] = self
            .catalogs
            .map(|catalog| catalog.find_schema_id(schema).map(|id| (id, catalog.get_security(id))));
        old != new || self.has_changed_role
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
            Some(Object::View(_)) => self.used.code >= UsedCode::Views,
            Some(Object::Function(_)) => self.used.code >= UsedCode::ViewsAndFunctions,
            Some(_) => self.is_protected_and_used(id),
            None => false,
        };
        is_used && (old.options != new.options || old.owner_id != new.owner_id)
    }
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
