//! Checks a statement of an older catalog against the newest privileges and policies.
//!
//! A snapshot keeps its catalog, but a revocation applies to the next statement of each transaction.

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_catalog::{Catalog, Object, Oid};
use celldb_sql_parser::ast::{ObjectClass, Privileges, SecurityOption};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transaction::TableLockMode;

use super::DataStatement;
use crate::environment::Environment;

/// The catalog of a statement and the newest one.
#[derive(Clone, Copy)]
struct CatalogPair<'a> {
    old: &'a Catalog,
    new: &'a Catalog,
}

/// Returns the newest catalog, if its privileges can differ from those of `catalog`.
fn find_newer_catalog(
    catalog: &Catalog,
    environment: &Environment,
) -> SqlResult<Option<Arc<Catalog>>> {
    let Some(newest) = environment.store.find_newest_definitions()? else { return Ok(None) };
    let newest = (newest.downcast::<Catalog>())
        .map_err(|_| SqlError::internal("the definitions of the row store are no catalog"))?;
    let is_equal = newest.get_hash() == catalog.get_hash()
        || (catalog.is_unrestricted() && newest.is_unrestricted());
    Ok((!is_equal && !catalog.has_table_exemption()).then_some(newest))
}

/// Precedes each use of the sequence or the function `id`, which needs one of `privileges`. A statement
/// may compute the sequence, and a function may evaluate a call without any statement.
pub(crate) fn check_newest_access(
    id: Oid,
    privileges: Privileges,
    environment: &Environment,
) -> SqlResult<()> {
    let Some(new) = find_newer_catalog(environment.catalog, environment)? else { return Ok(()) };
    let catalogs = CatalogPair { old: environment.catalog, new: &new };
    if !catalogs.has_lost_access(catalogs.old.get_role_id(), id, privileges) {
        return Ok(());
    }
    environment.store.request_newer_catalog()?;
    Err(catalogs.create_error(id, privileges, true))
}

impl DataStatement {
    /// Fails if a role of the statement has lost access to an object that the statement may use.
    pub(super) fn check_newest_privileges(&self, environment: &Environment) -> SqlResult<()> {
        let Some(new) = find_newer_catalog(&self.catalog, environment)? else { return Ok(()) };
        let get_approved_hash = || self.approved_hash.lock().expect("no holder panics");
        if *get_approved_hash() == Some(new.get_hash()) {
            return Ok(());
        }
        let catalogs @ CatalogPair { old, .. } = CatalogPair { old: &self.catalog, new: &new };
        let ids = self.list_reachable_ids();
        let view_ids =
            ids.iter().filter(|&&id| matches!(old.get_object(id), Some(Object::View(_))));
        let owner_ids = view_ids.map(|&id| old.get_owner_id(id));
        let role_ids = BTreeSet::from_iter(owner_ids.chain([old.get_role_id()]));
        let named_schema_ids = self
            .named_ids
            .iter()
            .filter(|&&id| old.get_object(id).is_some())
            .map(|&id| old.get_schema_id(id));
        let named_schema_ids = BTreeSet::from_iter(named_schema_ids);
        for &id in ids.iter().chain(&named_schema_ids) {
            let privileges = self.select_privileges(id);
            if role_ids.iter().any(|&role_id| catalogs.has_lost_access(role_id, id, privileges)) {
                environment.store.request_newer_catalog()?;
                let is_named = self.named_ids.contains(&id) || named_schema_ids.contains(&id);
                return Err(catalogs.create_error(id, privileges, is_named));
            }
        }
        *get_approved_hash() = Some(new.get_hash());
        Ok(())
    }

    /// Returns the tables of the statement, and the other objects that it names or reaches through
    /// views, policies and the definitions of written tables. A function checks its own statements.
    fn list_reachable_ids(&self) -> BTreeSet<Oid> {
        let catalog = &*self.catalog;
        let is_table = |id| matches!(catalog.get_object(id), Some(Object::Table(_)));
        let mut ids = BTreeSet::from_iter(self.table_locks.iter().map(|lock| lock.table_id));
        ids.retain(|&id| is_table(id));
        let mut pending_ids = self.named_ids.clone();
        let list_referenced_ids = |id| {
            let dependencies =
                catalog.get_object(id).into_iter().flat_map(Object::list_dependencies);
            dependencies.map(|dependency| dependency.referenced.get_object_id())
        };
        for lock in &self.table_locks {
            let policy_ids = catalog.list_table_policies(lock.table_id).map(|policy| policy.id);
            let written_id = (lock.mode == TableLockMode::RowExclusive).then_some(lock.table_id);
            pending_ids.extend(policy_ids.chain(written_id).flat_map(list_referenced_ids));
        }
        while let Some(id) = pending_ids.pop() {
            if !is_table(id) && ids.insert(id) {
                pending_ids.extend(list_referenced_ids(id));
            }
        }
        ids
    }

    /// Returns the privileges on the object `id` that the statement may need.
    fn select_privileges(&self, id: Oid) -> Privileges {
        let changes = Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE;
        let lock = self.table_locks.iter().find(|lock| lock.table_id == id);
        match self.catalog.find_object_class(id) {
            Some(ObjectClass::Table) => match lock.map(|lock| lock.mode) {
                Some(TableLockMode::AccessShare) => Privileges::SELECT,
                None if self
                    .table_locks
                    .iter()
                    .all(|lock| lock.mode == TableLockMode::AccessShare) =>
                {
                    Privileges::SELECT
                }
                _ => Privileges::SELECT | changes,
            },
            Some(ObjectClass::Sequence) => Privileges::SELECT | Privileges::USAGE,
            Some(ObjectClass::Function) => Privileges::EXECUTE,
            Some(ObjectClass::Schema) => Privileges::USAGE,
            Some(ObjectClass::Type | ObjectClass::Database) | None => Privileges::NONE,
        }
    }
}

impl CatalogPair<'_> {
    /// A dropped object keeps the privileges that it had.
    fn has_lost_privilege(self, role_id: Oid, id: Oid, privileges: Privileges) -> bool {
        let Self { old, new } = self;
        let is_dropped = |column_id| !new.list_columns(id).iter().any(|(id, _)| *id == column_id);
        let column_ids = old.list_columns(id).into_iter().map(|(column_id, _)| Some(column_id));
        new.find_object_class(id).is_some()
            && std::iter::once(None).chain(column_ids).any(|column_id| {
                let [before, after] =
                    [old, new].map(|catalog| catalog.get_privileges(role_id, id, column_id).0);
                !after.contains(before & privileges) && !column_id.is_some_and(is_dropped)
            })
    }

    fn has_lost_access(self, role_id: Oid, id: Oid, privileges: Privileges) -> bool {
        let Self { old, new } = self;
        let has_other_authority = match new.get_object(id) {
            Some(Object::Table(_)) => {
                new.is_row_security_active(role_id, id)
                    && (!old.is_row_security_active(role_id, id)
                        || old.list_table_policies(id).ne(new.list_table_policies(id))
                        || old.list_inherited_roles(role_id) != new.list_inherited_roles(role_id))
            }
            Some(object @ (Object::View(_) | Object::Function(_))) => {
                let [before, after] = [old, new].map(|catalog| catalog.get_security(id));
                let runs_as_owner = matches!(object, Object::View(_))
                    || before.options.contains(&SecurityOption::Definer);
                before.options != after.options
                    || (runs_as_owner && before.owner_id != after.owner_id)
            }
            _ => false,
        };
        has_other_authority || self.has_lost_privilege(role_id, id, privileges)
    }

    /// The result is 40001 if only a statement that is bound to the newest catalog can decide.
    fn create_error(self, id: Oid, privileges: Privileges, is_named: bool) -> SqlError {
        let Self { old, new } = self;
        if is_named && !new.has_column_privilege(old.get_role_id(), id, privileges, &[]) {
            return old.create_privilege_error(id);
        }
        sql_error!(
            SERIALIZATION_FAILURE,
            "could not serialize access because the privileges or policies of {} have changed",
            old.describe_object(id)
        )
        .with_hint("The transaction might succeed if retried.")
    }
}
