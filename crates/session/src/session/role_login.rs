//! The login of a role: the look-up of its password for a gateway, and the checks of its session.

use celldb_engine::{SessionContext, read_clock};
use celldb_postgres_wire::backend::{self, create_password_error};
use celldb_protocol::credentials::{Access, ROLE_PASSWORD_PARAMETER, RolePassword};
use celldb_sql_catalog::{Catalog, DATABASE_ID, REPLICATION_ROLE_SETTING, Role, SessionRoles};
use celldb_sql_parser::ast::{Privileges, RoleAttribute};
use celldb_sql_types::{SqlResult, sql_error};

use super::Session;

fn has_expired(role: &Role) -> bool {
    role.valid_until.is_some_and(|time| time < read_clock().0)
}

impl Session {
    /// Checks the user and the startup settings of a new session, or answers a look-up.
    pub(super) fn check_login(&mut self, catalog: &Catalog) -> SqlResult<()> {
        let result = match self.context.login.access {
            Access::RoleLookup => return self.report_role_password(catalog),
            Access::Role(_) => self.check_role_login(catalog),
            Access::ReadWrite | Access::ReadOnly => Ok(()),
        };
        let check_startup_setting = |session: &mut Self, (name, default)| {
            let value = session.context.get_setting(name).filter(|value| value != default);
            value.map_or(Ok(()), |value| session.check_setting_privilege(name, Some(&value)))
        };
        let settings = [("role", "none"), (REPLICATION_ROLE_SETTING, "origin")];
        let result = result.and_then(|()| {
            settings.into_iter().try_for_each(|setting| check_startup_setting(self, setting))
        });
        result.inspect_err(|error| {
let (database, user) = (self.context.get_database_name(), self.context.get_user_name());
let (client, sqlstate) = (self.context.get_client_address().map(tracing::field::display), error.state.as_str());
tracing::info!(target: "celldb::audit", database, user, client, sqlstate, "login failed");
})
    }

    /// Reports the password of the role with the session's user name, if it has a valid one.
    fn report_role_password(&mut self, catalog: &Catalog) -> SqlResult<()> {
        let role = catalog
            .find_named_role(&self.context.get_user_name(), &self.context.get_database_name());
        let Some(role) = role.filter(|role| !role.is_built_in() && !has_expired(role)) else {
            return Ok(());
        };
        let transaction = self.block.access_database(&mut self.output.gate)?;
        if let Some(verifier) = transaction.read_role_password(role.id)? {
            let password =
                RolePassword { role_id: role.id, number: role.password_number, verifier };
            backend::write_parameter_status(
                &mut self.output.buffer,
                ROLE_PASSWORD_PARAMETER,
                &password.format_text(),
            );
        }
        Ok(())
    }

    /// The role may have changed since the gateway has looked its password up.
    fn check_role_login(&mut self, catalog: &Catalog) -> SqlResult<()> {
        let (name, login) = (self.context.get_user_name(), self.context.login);
        let role = catalog
            .find_role(self.context.get_login_role_id())
            .filter(|role| role.password_number == login.password_number && !has_expired(role))
            .ok_or_else(|| create_password_error(&name))?;
        if !role.has_attribute(RoleAttribute::Login) {
            return Err(sql_error!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"{name}\" is not permitted to log in"
            ));
        }
        if !catalog.has_privilege(role.id, DATABASE_ID, Privileges::CONNECT) {
            let database = self.context.get_database_name();
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied for database \"{database}\""
            )
            .with_detail("User does not have CONNECT privilege."));
        }
        if let Ok(limit) = usize::try_from(role.connection_limit)
            && self.block.access_database(&mut self.output.gate)?.count_user_sessions()? > limit
        {
            return Err(sql_error!(
                TOO_MANY_CONNECTIONS,
                "too many connections for role \"{name}\""
            ));
        }
        Ok(())
    }

    /// Fails unless the session may assign `value` to the setting `name`.
    pub(super) fn check_setting_privilege(
        &mut self,
        name: &str,
        value: Option<&str>,
    ) -> SqlResult<()> {
        if !SessionRoles::is_checked_setting(name) {
            return Ok(());
        }
        let (roles, owner_name) =
            (self.context.get_search_path().1, self.context.get_database_name());
        self.get_catalog()?.check_role_setting((name, value), roles.as_deref(), &owner_name)
    }
}
