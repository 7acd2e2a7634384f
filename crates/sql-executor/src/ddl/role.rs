//! `CREATE ROLE`, `ALTER ROLE`, `DROP ROLE` and the changes of memberships.

use celldb_sql_binder::{LockStatus, LockedObject, SessionSignal};
use celldb_sql_catalog::{
    DATABASE_OWNER_ROLE_ID, Item, Membership, OWNER_ROLE_ID, Object, Oid, PUBLIC_ROLE_ID,
    READER_ROLE_ID, Role,
};
use celldb_sql_parser::ast::{
    AccessCommand, MembershipChange, Password, RoleAttribute, RoleName, RoleOption, SettingChange,
};
use celldb_sql_parser::lexer::truncate_identifier;
use celldb_sql_types::{
    SqlError, SqlResult, Type, Value, count_infallible_steps, parse_text, sql_error,
};

use super::SchemaEditor;

/// Bounds the search of the memberships, which each statement of a role repeats.
const MAX_GRANTED_ROLE_COUNT: usize = 1000;
/// Hashing a password holds the event loop.
const MAX_PASSWORD_BYTES: usize = 1024;

fn create_denial(action: &str) -> SqlError {
    sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied to {action}")
}

impl SchemaEditor<'_> {
    pub(super) fn run_access_command(&mut self, command: &AccessCommand) -> SqlResult<()> {
        match command {
            AccessCommand::CreateRole { name, options } => self.create_role(name, options),
            AccessCommand::AlterRole { role, options } => self.alter_role(role, options),
            AccessCommand::RenameRole { role, new_name } => self.rename_role(role, new_name),
            AccessCommand::SetRoleSetting { role, database, change } => {
                database.iter().try_for_each(|name| self.check_database_name(name))?;
                self.set_role_setting(role, database.is_none(), change)
            }
            AccessCommand::CommentRole { role, comment } => {
                let role = self.resolve_managed_role(role)?;
                self.put_role(Role { comment: comment.clone(), ..role });
                Ok(())
            }
            AccessCommand::DropRoles { roles, if_exists } => {
                roles.iter().try_for_each(|role| self.drop_role(role, *if_exists))
            }
            AccessCommand::ChangeMembership(change) => self.change_memberships(change),
            AccessCommand::ChangePrivileges { change, class, target } => {
                self.change_privileges(change, *class, target)
            }
            AccessCommand::ChangeDefaultPrivileges { change, class, roles, schemas } => {
                self.change_default_privileges(change, *class, roles, schemas)
            }
            AccessCommand::ChangePolicy { name, table, action } => {
                self.change_policy(name, table, action)
            }
            AccessCommand::ReassignOwned { roles, new_owner } => {
                self.reassign_owned(roles, new_owner)
            }
            AccessCommand::DropOwned { roles, is_cascade } => self.drop_owned(roles, *is_cascade),
        }
    }

    /// Returns [`PUBLIC_ROLE_ID`] for `PUBLIC`.
    pub(super) fn resolve_grantee(&self, name: &RoleName) -> SqlResult<Oid> {
        let id = match name {
            RoleName::Public => return Ok(PUBLIC_ROLE_ID),
            RoleName::Named(name) => {
                self.catalog.resolve_role(name, &self.host.get_database_name())?.id
            }
            RoleName::Current => self.catalog.get_role_id(),
            RoleName::Session => self.get_session_role_id(),
        };
        let role = self.catalog.find_role(id).map(|role| role.id);
        role.ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "the role of the session does not exist"))
    }

    pub(super) fn resolve_role(&self, name: &RoleName) -> SqlResult<&Role> {
        let role = self.catalog.find_role(self.resolve_grantee(name)?);
        role.ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "role \"public\" does not exist"))
    }

    fn get_session_role_id(&self) -> Oid {
        self.catalog.find_session_role_id(self.host.get_session_roles(None).as_ref())
    }

    pub(super) fn format_role(&self, id: Oid) -> String {
        self.catalog.format_role_name(id, &self.host.get_database_name())
    }

    pub(super) fn put_role(&mut self, role: Role) {
        if self.catalog.find_role(role.id) != Some(&role) {
            self.edit_catalog().put_object(Object::Role(role));
        }
    }

    /// Returns whether `role` has powers that `CREATEROLE` must not give away or take over.
    fn is_protected(&self, role: &Role) -> bool {
        let mut roles = self.catalog.list_granted_roles(role.id).into_iter();
        role.id == READER_ROLE_ID
            || roles.any(|id| {
                let has_attribute = |attribute| {
                    self.catalog.find_role(id).is_some_and(|role| role.has_attribute(attribute))
                };
                id == OWNER_ROLE_ID
                    || has_attribute(RoleAttribute::Replication)
                    || has_attribute(RoleAttribute::BypassRowSecurity)
            })
    }

    fn can_manage_role(&self, role: &Role) -> bool {
        self.catalog.is_database_owner()
            || (self.catalog.has_role_attribute(RoleAttribute::CreateRole)
                && !self.is_protected(role))
    }

    /// Returns a role that the current one may alter.
    fn resolve_managed_role(&self, name: &RoleName) -> SqlResult<Role> {
        let role = self.resolve_role(name)?;
        if role.name.starts_with("pg_") {
            return Err(sql_error!(RESERVED_NAME, "role name \"{}\" is reserved", role.name));
        }
        self.can_manage_role(role).then(|| role.clone()).ok_or_else(|| create_denial("alter role"))
    }

    /// Like [`Self::resolve_managed_role`], and also accepts the current role if `is_self_service`.
    fn resolve_altered_role(&self, name: &RoleName, is_self_service: bool) -> SqlResult<Role> {
        match self.resolve_role(name)? {
            role if is_self_service
                && role.id == self.catalog.get_role_id()
                && !role.is_built_in() =>
            {
                Ok(role.clone())
            }
            _ => self.resolve_managed_role(name),
        }
    }

    /// If `command` sets `NOLOGIN`, ends the sessions of the role that hold or await the right to run
    /// DDL. Otherwise the role could keep the command waiting.
    pub(super) fn end_blocking_sessions(&self, command: &AccessCommand) -> SqlResult<()> {
        let AccessCommand::AlterRole { role, options } = command else { return Ok(()) };
        let is_nologin =
            |option: &_| matches!(option, RoleOption::Attribute(RoleAttribute::Login, false));
        if !options.iter().any(is_nologin) || !self.catalog.is_database_owner() {
            return Ok(());
        }
        let role = self.resolve_role(role).ok().filter(|role| !role.is_built_in());
        let (Some(role), Ok(activity)) = (role, self.host.get_activity_host()) else {
            return Ok(());
        };
        let (owner_name, locks) = (self.host.get_database_name(), activity.list_locks()?);
        for session in activity.list_sessions(&self.catalog)? {
            let is_blocking = |lock: &LockStatus| {
                lock.process_id == session.process_id && lock.object == LockedObject::Maintenance
            };
            if session.user.find_role_id(&self.catalog, &owner_name) == Some(role.id)
                && session.process_id != self.host.get_backend_pid()
                && locks.iter().any(is_blocking)
            {
                activity.signal_session(
                    session.process_id,
                    SessionSignal::Terminate,
                    &self.catalog,
                )?;
            }
        }
        Ok(())
    }

    /// Returns the name to store, because the parser does not truncate every name of a role.
    fn check_new_role_name(&self, name: &str) -> SqlResult<String> {
        if name.starts_with("pg_") {
            return Err(sql_error!(RESERVED_NAME, "role name \"{name}\" is reserved"));
        }
        let (stored_name, owner_name) = (truncate_identifier(name), self.host.get_database_name());
        let find_role = |name| self.catalog.find_named_role(name, &owner_name);
        match find_role(name).or_else(|| find_role(stored_name)) {
            Some(_) => Err(sql_error!(DUPLICATE_OBJECT, "role \"{name}\" already exists")),
            None => Ok(stored_name.to_owned()),
        }
    }

    fn create_role(&mut self, name: &str, options: &[RoleOption]) -> SqlResult<()> {
        if !self.catalog.has_role_attribute(RoleAttribute::CreateRole) {
            return Err(create_denial("create role"));
        }
        let stored_name = self.check_new_role_name(name)?;
        let role = Role::new(self.edit_catalog().allocate_id()?, stored_name);
        self.apply_role_options(role, options)?;
        let own_name = vec![RoleName::Named(name.to_owned())];
        for option in options {
            let (roles, members) = match option {
                RoleOption::Parents(roles) => (roles.clone(), own_name.clone()),
                RoleOption::Members(members) | RoleOption::Administrators(members) => {
                    (own_name.clone(), members.clone())
                }
                _ => continue,
            };
            let has_admin_option = matches!(option, RoleOption::Administrators(_));
            self.change_memberships(&MembershipChange {
                is_grant: true,
                roles,
                members,
                has_admin_option,
            })?;
        }
        Ok(())
    }

    fn alter_role(&mut self, name: &RoleName, options: &[RoleOption]) -> SqlResult<()> {
        let role = self.resolve_altered_role(name, matches!(options, [RoleOption::Password(_)]))?;
        let is_bypass = |option: &_| {
            matches!(option, RoleOption::Attribute(RoleAttribute::BypassRowSecurity, _))
        };
        if role.is_built_in() && !options.iter().all(is_bypass) {
            return Err(SqlError::unsupported(
                "an option other than BYPASSRLS for the database's owner or read-only user",
            )
            .with_hint("Change their passwords with `celldb db rotate-password`."));
        }
        self.apply_role_options(role, options)
    }

    fn apply_role_options(&mut self, mut role: Role, options: &[RoleOption]) -> SqlResult<()> {
        use RoleAttribute::{BypassRowSecurity, Replication, Superuser};
        for option in options {
            match *option {
                RoleOption::Attribute(Superuser, true) => {
                    return Err(create_denial("create a superuser"));
                }
                RoleOption::Attribute(Replication | BypassRowSecurity, true)
                    if !self.catalog.is_database_owner() =>
                {
                    return Err(create_denial("give REPLICATION or BYPASSRLS"));
                }
                RoleOption::Attribute(attribute, true) => _ = role.attributes.insert(attribute),
                RoleOption::Attribute(attribute, false) => _ = role.attributes.remove(&attribute),
                RoleOption::ConnectionLimit(limit @ -1..) => role.connection_limit = limit,
                RoleOption::ConnectionLimit(limit) => {
                    return Err(sql_error!(
                        INVALID_PARAMETER_VALUE,
                        "invalid connection limit: {limit}"
                    ));
                }
                RoleOption::ValidUntil(ref text) => {
                    let time = parse_text(text, Type::Timestamptz, &self.create_environment())?;
                    role.valid_until =
                        if let Value::Timestamptz(time) = time { Some(time.0) } else { None };
                }
                RoleOption::Password(ref password) => {
                    role.password_number = role.password_number.wrapping_add(1);
                    self.save_password(role.id, password.as_ref())?;
                }
                RoleOption::Parents(_) | RoleOption::Members(_) | RoleOption::Administrators(_) => {
                }
            }
        }
        self.put_role(role);
        Ok(())
    }

    fn save_password(&self, role_id: Oid, password: Option<&Password>) -> SqlResult<()> {
        let text = password.map(|password| password.0.as_str());
        match text {
            Some("") => {
                self.send_notice("empty string is not a valid password, clearing password".into())
            }
            Some(text) if text.len() > MAX_PASSWORD_BYTES => {
                return Err(sql_error!(
                    PROGRAM_LIMIT_EXCEEDED,
                    "the password has more than {MAX_PASSWORD_BYTES} bytes"
                ));
            }
            _ => {}
        }
        self.host.save_role_password(role_id, text.filter(|text| !text.is_empty()))
    }

    /// Fails if `role` is built in, or is in use by the session. `verb` is for the message.
    fn check_role_removable(&self, role: &Role, verb: &str) -> SqlResult<()> {
        if [self.catalog.get_role_id(), self.get_session_role_id()].contains(&role.id) {
            return Err(match verb {
                "dropped" => sql_error!(OBJECT_IN_USE, "current user cannot be dropped"),
                _ => sql_error!(FEATURE_NOT_SUPPORTED, "current user cannot be {verb}"),
            });
        }
        if role.is_built_in() {
            return Err(sql_error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "role {} cannot be {verb} because it is required by the database system",
                self.format_role(role.id)
            ));
        }
        Ok(())
    }

    fn rename_role(&mut self, name: &RoleName, new_name: &str) -> SqlResult<()> {
        self.check_role_removable(self.resolve_role(name)?, "renamed")?;
        let role = self.resolve_managed_role(name)?;
        self.put_role(Role { name: self.check_new_role_name(new_name)?, ..role });
        Ok(())
    }

    fn set_role_setting(
        &mut self,
        name: &RoleName,
        is_general: bool,
        change: &SettingChange,
    ) -> SqlResult<()> {
        let mut role = self.resolve_altered_role(name, true)?;
        if let SettingChange::Set { name, .. } | SettingChange::SetFromCurrent(name) = change {
            if name.starts_with("celldb.") {
                return Err(SqlError::unsupported(format!("{name} as a setting of a role")));
            }
            self.catalog.check_setting_privilege(name)?;
        }
        let mut general_values = role.take_general_settings();
        self.change_stored_settings(&mut role.settings, change)?;
        // The previous release would show the copies as settings.
        if is_general && (self.host.is_upgrade_finished() || !general_values.is_empty()) {
            self.change_stored_settings(&mut general_values, change)?;
        }
        role.put_general_settings(general_values);
        self.put_role(role);
        Ok(())
    }

    fn drop_role(&mut self, name: &RoleName, if_exists: bool) -> SqlResult<()> {
        if !self.catalog.has_role_attribute(RoleAttribute::CreateRole) {
            return Err(create_denial("drop role"));
        } else if !matches!(name, RoleName::Named(_)) {
            return Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "cannot use special role specifier in DROP ROLE"
            ));
        }
        let role = match self.resolve_role(name) {
            Ok(role) => role,
            Err(error) => return self.skip_or_fail(if_exists, error),
        };
        self.check_role_removable(role, "dropped")?;
        let id = self.resolve_managed_role(name)?.id;
        if let uses @ [_, ..] = &self.list_role_uses(id)[..] {
            let name = self.format_role(id);
            return Err(sql_error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "role \"{name}\" cannot be dropped because some objects depend on it"
            )
            .with_detail(uses[..uses.len().min(100)].join("\n")));
        }
        let members =
            self.catalog.list_roles().filter(|member| member.memberships.contains_key(&id));
        for mut member in Vec::from_iter(members.cloned()) {
            member.memberships.remove(&id);
            self.put_role(member);
        }
        self.edit_catalog().remove_object(id);
        self.host.save_role_password(id, None)
    }

    /// Describes what keeps the role `id` from being dropped.
    fn list_role_uses(&self, id: Oid) -> Vec<String> {
        let (catalog, mut uses) = (&self.catalog, Vec::new());
        for security in catalog.list_securities() {
            let mut acls = security.acl.iter().chain(security.column_acls.values());
            count_infallible_steps(acls.clone().map(|acl| acl.get_items().len() / 8).sum());
            if security.owner_id == id {
                uses.push(format!("owner of {}", catalog.describe_object(security.object_id)));
            } else if acls.any(|acl| acl.mentions_role(id)) {
                uses.push(format!(
                    "privileges for {}",
                    catalog.describe_object(security.object_id)
                ));
            }
        }
        for role in catalog.list_roles() {
            if role.default_acls.values().any(|acl| role.id == id || acl.mentions_role(id)) {
                uses.push(format!("default privileges of role {}", self.format_role(role.id)));
            }
        }
        let policies = catalog.list_policies().filter(|policy| policy.role_ids.contains(&id));
        uses.extend(
            policies
                .map(|policy| format!("target of {}", self.describe_item(Item::Object(policy.id)))),
        );
        uses
    }

    fn change_memberships(&mut self, change: &MembershipChange) -> SqlResult<()> {
        for name in &change.roles {
            let role = self.resolve_role(name)?;
            let (id, current_id) = (role.id, self.catalog.get_role_id());
            if !self.can_manage_role(role) && !self.catalog.is_administrator(current_id, id) {
                let name = self.format_role(id);
                return Err(sql_error!(
                    INSUFFICIENT_PRIVILEGE,
                    "must have admin option on role \"{name}\""
                ));
            }
            for member in &change.members {
                self.change_membership(id, self.resolve_role(member)?.clone(), change)?;
            }
        }
        Ok(())
    }

    fn change_membership(
        &mut self,
        id: Oid,
        mut member: Role,
        change: &MembershipChange,
    ) -> SqlResult<()> {
        let (name, member_name) = (self.format_role(id), self.format_role(member.id));
        if id == DATABASE_OWNER_ROLE_ID || member.name.starts_with("pg_") {
            return Err(SqlError::unsupported(format!(
                "changing the membership of \"{member_name}\" in \"{name}\""
            )));
        } else if member.is_built_in() && !self.catalog.is_database_owner() {
            return Err(create_denial("change the memberships of a user of the database"));
        }
        let has_admin_option = change.has_admin_option;
        match (member.memberships.get_mut(&id), change.is_grant) {
            (Some(old), true) if old.has_admin_option || !has_admin_option => self.send_notice(
                format!("role \"{member_name}\" is already a member of role \"{name}\""),
            ),
            (_, true) if self.catalog.list_granted_roles(id).contains(&member.id) => {
                return Err(sql_error!(
                    INVALID_GRANT_OPERATION,
                    "role \"{name}\" is a member of role \"{member_name}\""
                ));
            }
            (_, true) => {
                let grantor_id = self.catalog.get_role_id();
                member.memberships.insert(id, Membership { grantor_id, has_admin_option });
            }
            (Some(old), false) if has_admin_option => old.has_admin_option = false,
            (Some(_), false) => _ = member.memberships.remove(&id),
            (None, false) => self.host.send_notice(sql_error!(
                WARNING,
                "role \"{member_name}\" is not a member of role \"{name}\""
            )),
        }
        let member_id = member.id;
        self.put_role(member);
        if change.is_grant
            && self.catalog.list_granted_roles(member_id).len() > MAX_GRANTED_ROLE_COUNT
        {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "role \"{member_name}\" would be a member of more than {MAX_GRANTED_ROLE_COUNT} roles"
            ));
        }
        celldb_sql_types::check_interrupt()
    }
}
