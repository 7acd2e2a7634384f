//! `GRANT` and `REVOKE` of privileges, and `ALTER DEFAULT PRIVILEGES`.

use celldb_sql_catalog::{
    Acl, AclItem, Catalog, ColumnId, DATABASE_ID, INFORMATION_SCHEMA_ID, Object, Oid,
    PUBLIC_ROLE_ID, Relation, SYSTEM_SCHEMA_ID,
};
use celldb_sql_parser::ast::{
    GrantTarget, ObjectClass, PrivilegeChange, Privileges, QualifiedName, RoleName,
};
use celldb_sql_types::{SqlError, SqlResult, check_interrupt, count_steps, sql_error};

use super::SchemaEditor;
use crate::RaiseLevel;

const SCANNED_ITEMS_PER_STEP: usize = 8;

/// One change of one ACL.
#[derive(Clone, Copy)]
struct AclChange<'a> {
    statement: &'a PrivilegeChange,
    privileges: Privileges,
    owner_id: Oid,
    grantor_id: Oid,
}

impl AclChange<'_> {
    fn apply_to(&self, acl: &mut Acl, grantee_ids: &[Oid], catalog: &Catalog) -> SqlResult<()> {
        let PrivilegeChange { is_grant, has_grant_option, is_cascade, .. } = *self.statement;
        let Self { privileges, owner_id, grantor_id, .. } = *self;
        if is_grant {
            let grant_options = if has_grant_option { privileges } else { Privileges::NONE };
            // Only a grant of options by another role than the owner depends on the previous grants.
            let batch_size =
                if has_grant_option && grantor_id != owner_id { 1 } else { usize::MAX };
            for batch in grantee_ids.chunks(batch_size) {
                count_steps(acl.get_items().len() + batch.len())?;
                for &grantee_id in batch.iter().filter(|_| has_grant_option) {
                    self.check_grant_option(acl, grantee_id, catalog)?;
                }
                let create_item =
                    |&grantee_id| AclItem { grantee_id, grantor_id, privileges, grant_options };
                acl.add_items(batch.iter().map(create_item));
            }
            return Ok(());
        }
        for &grantee_id in grantee_ids {
            count_steps(1 + acl.get_items().len() / SCANNED_ITEMS_PER_STEP)?;
            let options =
                acl.remove_privileges((grantee_id, grantor_id), privileges, has_grant_option);
            revoke_dependent_grants(acl, (grantee_id, owner_id), options, is_cascade, catalog)?;
        }
        Ok(())
    }

    /// A cycle of grant options would survive the revocation of its source.
    fn check_grant_option(&self, acl: &Acl, grantee_id: Oid, catalog: &Catalog) -> SqlResult<()> {
        if grantee_id == PUBLIC_ROLE_ID {
            return Err(sql_error!(
                INVALID_GRANT_OPERATION,
                "grant options can only be granted to roles"
            ));
        }
        if self.grantor_id == self.owner_id {
            return Ok(());
        }
        let get_options =
            |acl: &Acl| acl.sum_privileges(&catalog.list_inherited_roles(self.grantor_id)).1;
        let mut remainder = acl.clone();
        revoke_all_grants(&mut remainder, |id| id == grantee_id, self.owner_id, catalog)?;
        if (get_options(acl) - get_options(&remainder)).intersects(self.privileges) {
            return Err(sql_error!(
                INVALID_GRANT_OPERATION,
                "grant options cannot be granted back to your own grantor"
            ));
        }
        Ok(())
    }
}

/// Revokes what `role_id` has granted with the lost `options`, unless it still has them.
fn revoke_dependent_grants(
    acl: &mut Acl,
    (role_id, owner_id): (Oid, Oid),
    options: Privileges,
    is_cascade: bool,
    catalog: &Catalog,
) -> SqlResult<()> {
    let mut losses = vec![(role_id, options)];
    while let Some((role_id, options)) = losses.pop() {
        if options.is_empty() {
            continue;
        }
        count_steps(1 + acl.get_items().len() / SCANNED_ITEMS_PER_STEP)?;
        if acl.get_items().iter().all(|item| item.grantor_id != role_id) {
            continue;
        }
        count_steps(acl.get_items().len())?;
        let role_ids = catalog.list_inherited_roles(role_id);
        if role_ids.contains(&owner_id) {
            continue;
        }
        let options = options - acl.sum_privileges(&role_ids).1;
        for item in acl.get_items().to_vec() {
            if item.grantor_id != role_id || !item.privileges.intersects(options) {
                continue;
            } else if !is_cascade {
                return Err(sql_error!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "dependent privileges exist"
                )
                .with_hint("Use CASCADE to revoke them too."));
            }
            count_steps(acl.get_items().len() / SCANNED_ITEMS_PER_STEP)?;
            losses.push((
                item.grantee_id,
                acl.remove_privileges((item.grantee_id, role_id), options, false),
            ));
        }
    }
    Ok(())
}

/// Revokes all grants to the roles that `is_revoked` accepts, and those that depend on them.
pub(super) fn revoke_all_grants(
    acl: &mut Acl,
    is_revoked: impl Fn(Oid) -> bool,
    owner_id: Oid,
    catalog: &Catalog,
) -> SqlResult<()> {
    count_steps(1 + acl.get_items().len())?;
    acl.remove_grantees(is_revoked).into_iter().try_for_each(|(role_id, options)| {
        revoke_dependent_grants(acl, (role_id, owner_id), options, true, catalog)
    })
}

/// Returns `privilege`, or all `valid` ones for `None`.
fn select_privileges(
    privilege: Option<Privileges>,
    valid: Privileges,
    noun: &str,
) -> SqlResult<Privileges> {
    match privilege.and_then(|privilege| (privilege - valid).list_members().next()) {
        Some((_, keyword, _)) => {
            Err(sql_error!(INVALID_GRANT_OPERATION, "invalid privilege type {keyword} for {noun}"))
        }
        None => Ok(privilege.unwrap_or(valid)),
    }
}

impl SchemaEditor<'_> {
    fn resolve_grantees(&self, change: &PrivilegeChange) -> SqlResult<Vec<Oid>> {
        if let Some(grantor) = &change.grantor
            && self.resolve_role(grantor)?.id != self.catalog.get_role_id()
        {
            return Err(sql_error!(FEATURE_NOT_SUPPORTED, "grantor must be current user"));
        }
        change.grantees.iter().map(|name| self.resolve_grantee(name)).collect()
    }

    pub(super) fn resolve_schema_id(&self, name: &str) -> SqlResult<Oid> {
        match self.catalog.find_schema_id(name) {
            Some(SYSTEM_SCHEMA_ID | INFORMATION_SCHEMA_ID) => {
                Err(SqlError::unsupported(format!("changing the schema {name}")))
            }
            id => id.ok_or_else(|| self.create_missing_error("schema", &QualifiedName::new(name))),
        }
    }

    fn resolve_granted_object(&self, class: ObjectClass, name: &QualifiedName) -> SqlResult<Oid> {
        let id = match class {
            ObjectClass::Database => {
                return self.check_database_name(&name.name).map(|()| DATABASE_ID);
            }
            ObjectClass::Schema => return self.resolve_schema_id(&name.name),
            ObjectClass::Type => match self.catalog.find_type(name).map(Object::get_id) {
                Some(id) if self.catalog.find_object_class(id) == Some(class) => id,
                Some(_) => return Err(SqlError::unsupported("a privilege on a row type")),
                None => return Err(self.create_missing_error("type", name)),
            },
            _ => match (class, self.resolve_relation(name)?) {
                (_, Relation::Sequence(sequence)) => sequence.id,
                (ObjectClass::Table, relation @ (Relation::Table(_) | Relation::View(_))) => {
                    relation.get_id()
                }
                _ => {
                    return Err(sql_error!(
                        WRONG_OBJECT_TYPE,
                        "\"{name}\" is not a {}",
                        class.get_name()
                    ));
                }
            },
        };
        self.catalog.check_schema_usage(id).map(|()| id)
    }

    fn resolve_grant_target(
        &self,
        class: ObjectClass,
        target: &GrantTarget,
    ) -> SqlResult<Vec<Oid>> {
        let catalog = &self.catalog;
        match target {
            GrantTarget::Names(names) => {
                names.iter().map(|name| self.resolve_granted_object(class, name)).collect()
            }
            GrantTarget::Functions(functions) => {
                functions.iter().map(|function| self.resolve_code_object(function)).collect()
            }
            GrantTarget::SchemaMembers { schemas: names, is_procedure } => {
                let schema_ids = names
                    .iter()
                    .map(|name| self.resolve_schema_id(name))
                    .collect::<SqlResult<Vec<_>>>()?;
                let is_member = |&id: &Oid| {
                    catalog.find_object_class(id) == Some(class)
                        && schema_ids.contains(&catalog.get_schema_id(id))
                        && is_procedure.is_none_or(|expected| {
                            catalog
                                .get_function(id)
                                .is_ok_and(|function| function.is_procedure == expected)
                        })
                };
                Ok(catalog.get_objects().map(Object::get_id).filter(is_member).collect())
            }
        }
    }

    pub(super) fn change_privileges(
        &mut self,
        change: &PrivilegeChange,
        class: ObjectClass,
        target: &GrantTarget,
    ) -> SqlResult<()> {
        let object_ids = self.resolve_grant_target(class, target)?;
        let grantee_ids = self.resolve_grantees(change)?;
        for id in object_ids {
            check_interrupt()?;
            let class = self.catalog.find_object_class(id).unwrap_or(class);
            for (column_id, privileges) in self.list_changed_acls(change, id, class)? {
                self.change_acl(change, (id, class), column_id, privileges, &grantee_ids)?;
            }
        }
        Ok(())
    }

    /// Returns the privileges that `change` names for the whole object, and for each column.
    fn list_changed_acls(
        &self,
        change: &PrivilegeChange,
        id: Oid,
        class: ObjectClass,
    ) -> SqlResult<Vec<(Option<ColumnId>, Privileges)>> {
        let mut acls = std::collections::BTreeMap::<_, Privileges>::new();
        let columns = self.catalog.list_columns(id);
        for (privilege, names) in &change.privileges {
            if names.is_empty() {
                *acls.entry(None).or_default() |=
                    select_privileges(*privilege, class.get_privileges(), class.get_name())?;
            } else if class != ObjectClass::Table {
                return Err(sql_error!(
                    INVALID_GRANT_OPERATION,
                    "column privileges are only valid for relations"
                ));
            }
            for name in names {
                let &(column_id, _) =
                    columns.iter().find(|(_, other)| other == name).ok_or_else(|| {
                        let relation = self.catalog.describe_object(id);
                        sql_error!(
                            UNDEFINED_COLUMN,
                            "column \"{name}\" of {relation} does not exist"
                        )
                    })?;
                *acls.entry(Some(column_id)).or_default() |=
                    select_privileges(*privilege, Privileges::COLUMN, "column")?;
            }
        }
        // A revocation from a table also applies to its columns.
        let implied = acls.get(&None).map_or(Privileges::NONE, |whole| *whole & Privileges::COLUMN);
        if !change.is_grant && !implied.is_empty() {
            for column_id in self.catalog.get_security(id).column_acls.into_keys() {
                *acls.entry(Some(column_id)).or_default() |= implied;
            }
        }
        Ok(acls.into_iter().collect())
    }

    fn change_acl(
        &mut self,
        statement: &PrivilegeChange,
        (id, class): (Oid, ObjectClass),
        column_id: Option<ColumnId>,
        requested: Privileges,
        grantee_ids: &[Oid],
    ) -> SqlResult<()> {
        let (catalog, mut security) = (&self.catalog, self.catalog.get_security(id));
        count_steps(4 * security.column_acls.len())?;
        let (owner_id, role_id) = (security.owner_id, catalog.get_role_id());
        let (grantor_id, privileges) = if catalog.owns_object(id) {
            (owner_id, requested)
        } else {
            // As in PostgreSQL, one role makes the whole grant: the one with the most options.
            let get_options = |role_id| {
                let acls = security
                    .acl
                    .iter()
                    .chain(column_id.and_then(|id| security.column_acls.get(&id)));
                let options = acls.map(|acl| acl.sum_privileges(&[role_id]).1);
                (role_id, options.fold(Privileges::NONE, |sum, options| sum | options) & requested)
            };
            let candidates = catalog.list_inherited_roles(role_id).into_iter().map(get_options);
            let best =
                candidates.min_by_key(|(_, options)| (requested - *options).list_members().count());
            best.unwrap_or((role_id, Privileges::NONE))
        };
        if privileges.is_empty() && catalog.get_privileges(role_id, id, column_id).0.is_empty() {
            return Err(catalog.create_privilege_error(id));
        }
        let is_all = statement.privileges.iter().all(|(privilege, _)| privilege.is_none());
        if privileges.is_empty() || (privileges != requested && !is_all) {
            let quantity = if privileges.is_empty() { "no" } else { "not all" };
            let object = catalog.describe_object(id);
            self.host.send_raised(
                RaiseLevel::Warning,
                match statement.is_grant {
                    true => sql_error!(
                        PRIVILEGE_NOT_GRANTED,
                        "{quantity} privileges were granted for {object}"
                    ),
                    false => sql_error!(
                        PRIVILEGE_NOT_REVOKED,
                        "{quantity} privileges could be revoked for {object}"
                    ),
                },
            );
        }
        let acl = match column_id {
            Some(column_id) => security.column_acls.entry(column_id).or_default(),
            None => security.acl.get_or_insert_with(|| Acl::create_default(class, owner_id)),
        };
        AclChange { statement, privileges, owner_id, grantor_id }.apply_to(
            acl,
            grantee_ids,
            catalog,
        )?;
        self.edit_catalog().put_security(security);
        Ok(())
    }

    pub(super) fn change_default_privileges(
        &mut self,
        statement: &PrivilegeChange,
        class: ObjectClass,
        roles: &[RoleName],
        schemas: &[String],
    ) -> SqlResult<()> {
        let (grantee_ids, mut privileges) = (self.resolve_grantees(statement)?, Privileges::NONE);
        for (privilege, columns) in &statement.privileges {
            if !columns.is_empty() {
                return Err(sql_error!(
                    INVALID_GRANT_OPERATION,
                    "default privileges cannot be set for columns"
                ));
            }
            privileges |= select_privileges(*privilege, class.get_privileges(), class.get_name())?;
        }
        if class == ObjectClass::Schema && !schemas.is_empty() {
            return Err(sql_error!(
                INVALID_GRANT_OPERATION,
                "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS"
            ));
        }
        let mut schema_ids = schemas
            .iter()
            .map(|name| self.resolve_schema_id(name))
            .collect::<SqlResult<Vec<_>>>()?;
        schema_ids.extend(schemas.is_empty().then_some(0));
        for name in roles.iter().chain(roles.is_empty().then_some(&RoleName::Current)) {
            let mut role = self.resolve_role(name)?.clone();
            self.check_membership(role.id)?;
            let change =
                AclChange { statement, privileges, owner_id: role.id, grantor_id: role.id };
            for &schema_id in &schema_ids {
                // The privileges for one schema are added to those for all.
                let mut initial = Acl::default();
                if schema_id == 0 {
                    initial = Acl::create_default(class, role.id);
                }
                let mut acl = role
                    .default_acls
                    .remove(&(schema_id, class))
                    .unwrap_or_else(|| initial.clone());
                change.apply_to(&mut acl, &grantee_ids, &self.catalog)?;
                acl.sort_items();
                role.default_acls.extend((acl != initial).then_some(((schema_id, class), acl)));
            }
            self.put_role(role);
        }
        Ok(())
    }

    /// Gives the new object `id` the default privileges of its owner.
    pub(super) fn apply_default_privileges(&mut self, id: Oid, class: ObjectClass) {
        let mut security = self.catalog.get_security(id);
        let Some(owner) = self.catalog.find_role(security.owner_id) else { return };
        let [general, specific] = [0, self.catalog.get_schema_id(id)]
            .map(|schema_id| owner.default_acls.get(&(schema_id, class)));
        if general.or(specific).is_some() {
            let mut acl = general.cloned().unwrap_or_else(|| security.get_acl(class));
            acl.add_items(specific.into_iter().flat_map(Acl::get_items).copied());
            acl.sort_items();
            security.acl = Some(acl);
            self.edit_catalog().put_security(security);
        }
    }
}
