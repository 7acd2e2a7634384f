//! Changes of the owner and the security options of objects.

use std::collections::BTreeSet;

use celldb_sql_catalog::{
    Catalog, DATABASE_ID, DATABASE_OWNER_ROLE_ID, Item, OWNER_ROLE_ID, Object, Oid,
    PUBLIC_SCHEMA_ID, Policy, Relation, Role, parse_temporary_schema,
};
use celldb_sql_parser::ast::{
    AlterAction, Definition, FunctionOption, ObjectKind, Privileges, RoleName, SecurityAction,
    SecurityOption,
};
use celldb_sql_types::{SqlError, SqlResult, count_steps, sql_error};
use celldb_transaction::TableLockMode;

use super::SchemaEditor;
use super::grant::revoke_all_grants;

impl SchemaEditor<'_> {
    pub(super) fn check_membership(&self, role_id: Oid) -> SqlResult<()> {
        if self.catalog.is_member(self.catalog.get_role_id(), role_id) {
            return Ok(());
        }
        Err(sql_error!(
            INSUFFICIENT_PRIVILEGE,
            "must be member of role \"{}\"",
            self.format_role(role_id)
        ))
    }

    /// Applies the parts of `definition` that its own step has left, and completes the security of
    /// the objects that it has changed in `previous`.
    pub(super) fn update_security(
        &mut self,
        definition: &Definition,
        previous: &Catalog,
    ) -> SqlResult<()> {
        match definition {
            Definition::Alter { kind, name, actions, .. } => {
                for action in actions {
                    if let AlterAction::Security(action) = action
                        && let Some(id) = self.find_altered_object(*kind, name, action)?
                    {
                        self.apply_security_action(id, action)?;
                    }
                }
            }
            Definition::CreateSchema { name, owner: Some(owner), .. }
                if !previous.has_schema(name) =>
            {
                self.change_owner(self.resolve_schema_id(name)?, owner)?
            }
            _ => {}
        }
        for id in self.catalog.list_changed_ids(previous) {
            count_steps(16)?;
            self.update_object_security(id, previous)?;
        }
        Ok(())
    }

    fn update_object_security(&mut self, id: Oid, previous: &Catalog) -> SqlResult<()> {
        let is_new = previous.get_object(id).is_none();
        match self.catalog.get_object(id) {
            Some(Object::Schema(schema)) if parse_temporary_schema(&schema.name).is_some() => {
                return Ok(());
            }
            Some(Object::Sequence(sequence)) if let Some(column) = sequence.owner => {
                let owner_id = self.catalog.get_owner_id(column.table_id);
                if !is_new && self.catalog.get_owner_id(id) != owner_id {
                    return Err(sql_error!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "sequence must have same owner as table it is linked to"
                    ));
                }
                self.catalog.check_ownership(column.table_id)?;
                self.assign_owner(id, owner_id);
            }
            // This removes the privileges of dropped columns.
            Some(Object::Table(_)) if !self.catalog.is_unrestricted() => {
                let security = self.catalog.get_security(id);
                self.edit_catalog().put_security(security);
            }
            None if previous.get_object(id).is_some_and(|object| object.as_schema().is_some()) => {
                let uses_schema = |role: &&Role| role.default_acls.keys().any(|key| key.0 == id);
                for mut role in
                    Vec::from_iter(self.catalog.list_roles().filter(uses_schema).cloned())
                {
                    role.default_acls.retain(|&(schema_id, _), _| schema_id != id);
                    self.put_role(role);
                }
            }
            _ => {}
        }
        if let Some(class) = self.catalog.find_object_class(id).filter(|_| is_new) {
            self.apply_default_privileges(id, class);
        }
        Ok(())
    }

    /// Returns `None` if `action` has no effect: the object is missing, or is an index.
    fn find_altered_object(
        &self,
        kind: ObjectKind,
        name: &celldb_sql_parser::ast::QualifiedName,
        action: &SecurityAction,
    ) -> SqlResult<Option<Oid>> {
        let relation = match kind {
            ObjectKind::Schema => return self.resolve_schema_id(&name.name).map(Some),
            ObjectKind::Type => return Ok(self.catalog.find_type(name).map(Object::get_id)),
            _ => self.find_relation(name)?,
        };
        Ok(match (relation, action) {
            (None, _) | (Some(Relation::Index(..)), SecurityAction::SetOwner(_)) => None,
            (Some(relation), _) => Some(relation.get_id()),
        })
    }

    fn apply_security_action(&mut self, id: Oid, action: &SecurityAction) -> SqlResult<()> {
        let options = match action {
            SecurityAction::SetOwner(owner) => return self.change_owner(id, owner),
            SecurityAction::SetOptions(options) => options,
        };
        let is_valid = |(option, _): &(SecurityOption, bool)| match self.catalog.get_object(id) {
            Some(Object::Table(_)) => {
                matches!(option, SecurityOption::RowSecurity | SecurityOption::ForcedRowSecurity)
            }
            Some(Object::View(_)) => {
                matches!(option, SecurityOption::Invoker | SecurityOption::Barrier)
            }
            _ => false,
        };
        if !options.iter().all(is_valid) {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "this action does not apply to this kind of relation"
            ));
        }
        self.set_security_options(id, options.iter().copied());
        Ok(())
    }

    pub(super) fn set_security_options(
        &mut self,
        id: Oid,
        options: impl IntoIterator<Item = (SecurityOption, bool)>,
    ) {
        let mut security = self.catalog.get_security(id);
        for (option, is_set) in options {
            if is_set {
                security.options.insert(option)
            } else {
                security.options.remove(&option)
            };
        }
        self.edit_catalog().put_security(security);
    }

    /// Applies `SECURITY DEFINER` or `SECURITY INVOKER` among the `options` of a function.
    pub(super) fn set_function_security(&mut self, id: Oid, options: &[FunctionOption]) {
        let options = options.iter().filter_map(|option| match *option {
            FunctionOption::SecurityDefiner(is_set) => Some((SecurityOption::Definer, is_set)),
            _ => None,
        });
        self.set_security_options(id, options);
    }

    fn resolve_owner(&self, name: &RoleName) -> SqlResult<Oid> {
        Ok(match self.resolve_role(name)?.id {
            DATABASE_OWNER_ROLE_ID => OWNER_ROLE_ID,
            id => id,
        })
    }

    pub(super) fn change_owner(&mut self, id: Oid, owner: &RoleName) -> SqlResult<()> {
        // So a plain dump, which names the owner of each object, loads into a database without roles.
        let has_roles = self.catalog.list_roles().any(|role| !role.is_built_in());
        if !has_roles
            && self.catalog.is_database_owner()
            && let Err(error) = self.resolve_role(owner)
        {
            self.send_notice(format!("{}, skipping", error.message));
            return Ok(());
        }
        let owner_id = self.resolve_owner(owner)?;
        if owner_id == self.catalog.get_owner_id(id) {
            return Ok(());
        }
        if self.catalog.find_sequence(id).is_some_and(|sequence| sequence.owner.is_some()) {
            return Err(SqlError::unsupported(
                "changing the owner of a sequence that is linked to a table",
            ));
        }
        self.transfer_object(id, owner_id)
    }

    fn transfer_object(&mut self, id: Oid, owner_id: Oid) -> SqlResult<()> {
        let catalog = &self.catalog;
        catalog.check_ownership(id)?;
        self.check_membership(owner_id)?;
        if id == PUBLIC_SCHEMA_ID || catalog.get_object(id).and_then(Object::as_schema).is_some() {
            catalog.check_privilege(DATABASE_ID, Privileges::CREATE)?;
        } else if !catalog.is_database_owner()
            && !catalog.is_temporary(id)
            && !catalog.has_privilege(owner_id, catalog.get_schema_id(id), Privileges::CREATE)
        {
            return Err(catalog.create_privilege_error(catalog.get_schema_id(id)));
        }
        if catalog.get_table(id).is_ok() {
            self.lock_table(id, TableLockMode::AccessExclusive)?;
        }
        let sequence_ids =
            Vec::from_iter(catalog.get_owned_sequences(id).map(|sequence| sequence.id));
        [id].into_iter().chain(sequence_ids).for_each(|id| self.assign_owner(id, owner_id));
        Ok(())
    }

    pub(super) fn assign_owner(&mut self, id: Oid, owner_id: Oid) {
        let mut security = self.catalog.get_security(id);
        security.set_owner(owner_id);
        self.edit_catalog().put_security(security);
    }

    /// Returns the ids of `roles`, for which the current role must act, and of their objects.
    fn list_owned_objects(&self, roles: &[RoleName]) -> SqlResult<(BTreeSet<Oid>, Vec<Oid>)> {
        let (catalog, mut role_ids) = (&self.catalog, BTreeSet::new());
        for name in roles {
            count_steps(16)?;
            let role = self.resolve_role(name)?;
            if !catalog.has_privileges_of(catalog.get_role_id(), role.id) {
                return Err(sql_error!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied for the objects of this role"
                ));
            }
            role_ids.insert(role.id);
        }
        let is_owned = |object: &&Object| {
            let is_temporary_schema = object
                .as_schema()
                .is_some_and(|schema| parse_temporary_schema(&schema.name).is_some());
            catalog.find_object_class(object.get_id()).is_some()
                && role_ids.contains(&catalog.get_owner_id(object.get_id()))
                && !is_temporary_schema
                // It follows its table.
                && object.as_sequence().is_none_or(|sequence| sequence.owner.is_none())
        };
        let object_ids = catalog.get_objects().filter(is_owned).map(Object::get_id).collect();
        Ok((role_ids, object_ids))
    }

    pub(super) fn reassign_owned(
        &mut self,
        roles: &[RoleName],
        new_owner: &RoleName,
    ) -> SqlResult<()> {
        let ((role_ids, mut object_ids), owner_id) =
            (self.list_owned_objects(roles)?, self.resolve_owner(new_owner)?);
        self.check_membership(owner_id)?;
        let public_owner_id = self.catalog.get_owner_id(PUBLIC_SCHEMA_ID);
        if public_owner_id != OWNER_ROLE_ID && role_ids.contains(&public_owner_id) {
            object_ids.insert(0, PUBLIC_SCHEMA_ID);
        }
        object_ids.into_iter().try_for_each(|id| self.transfer_object(id, owner_id))
    }

    pub(super) fn drop_owned(&mut self, roles: &[RoleName], is_cascade: bool) -> SqlResult<()> {
        let (role_ids, object_ids) = self.list_owned_objects(roles)?;
        for mut policy in Vec::<Policy>::from_iter(self.catalog.list_policies().cloned()) {
            if policy.role_ids.extract_if(.., |id| role_ids.contains(id)).count() == 0 {
                continue;
            }
            // As in PostgreSQL. Otherwise a role could free itself from a restrictive policy.
            if self.catalog.check_ownership(policy.table_id).is_err() {
                continue;
            }
            match policy.role_ids.is_empty() {
                true => self.edit_catalog().remove_object(policy.id),
                false => self.edit_catalog().put_object(Object::Policy(policy)),
            }
        }
        self.drop_items(object_ids.into_iter().map(Item::Object).collect(), is_cascade)?;
        let catalog = self.catalog.clone();
        for security in catalog.list_securities() {
            let (mut security, owner_id) = (security.clone(), security.owner_id);
            for acl in security.list_acls_mut() {
                let is_revoked = |id| id != owner_id && role_ids.contains(&id);
                revoke_all_grants(acl, is_revoked, owner_id, &catalog)?;
            }
            self.edit_catalog().put_security(security);
        }
        for role in catalog.list_roles().filter(|role| !role.default_acls.is_empty()) {
            let (mut role, is_named) = (role.clone(), role_ids.contains(&role.id));
            for acl in role.default_acls.values_mut() {
                revoke_all_grants(acl, |id| role_ids.contains(&id), role.id, &catalog)?;
            }
            role.default_acls
                .retain(|&(schema_id, _), acl| !is_named && (schema_id == 0 || !acl.is_empty()));
            self.put_role(role);
        }
        Ok(())
    }
}
