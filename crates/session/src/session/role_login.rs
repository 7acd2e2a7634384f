//! The login of a role: the look-up of its password for a gateway, and the checks of its session.

use std::collections::BTreeMap;

use celldb_engine::{SessionContext, read_clock};
use celldb_postgres_wire::backend::{self, Severity, create_password_error};
use celldb_protocol::credentials::{Access, Login, ROLE_PASSWORD_PARAMETER, RolePassword};
use celldb_protocol::session::SessionState;
use celldb_sql_catalog::{
    Catalog, DATABASE_ID, OWNER_ROLE_ID, REPLICATION_ROLE_SETTING, Role, SessionRoles,
};
use celldb_sql_parser::ast::{Privileges, RoleAttribute};
use celldb_sql_types::{SqlError, SqlResult, SqlState, sql_error};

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
            value.map_or(Ok(()), |value| {
                session.check_setting_privilege(name, Some(&value)).map(drop)
            })
        };
        let settings = [("role", "none"), (REPLICATION_ROLE_SETTING, "origin")];
        let result = result.and_then(|()| {
            settings.into_iter().try_for_each(|setting| check_startup_setting(self, setting))
        });
        result.inspect_err(|error| self.log_failed_login(error))
    }

    fn log_failed_login(&self, error: &SqlError) {
        let (database, user) = (self.context.get_database_name(), self.context.get_user_name());
        let client = self.context.get_client_address().map(tracing::field::display);
        let sqlstate = error.state.as_str();
        tracing::info!(target: "celldb::audit", database, user, client, sqlstate, "login failed");
    }

    /// Adds the id of the initial `role` to the stored `settings` of a new session. As in PostgreSQL,
    /// a stored role that the session may not select is ignored with a warning.
    pub(super) fn bind_initial_role(
        &mut self,
        settings: &mut BTreeMap<String, String>,
    ) -> SqlResult<()> {
        let startup_role = self.context.get_setting("role").filter(|name| name != "none");
        let Some(name) = startup_role.or_else(|| settings.get("role").cloned()) else {
            return Ok(());
        };
        match self.check_setting_privilege("role", Some(&name)) {
            Ok(id_setting) => settings.extend(id_setting.map(|(name, id)| (name.to_owned(), id))),
            Err(error)
                if [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::INVALID_PARAMETER_VALUE]
                    .contains(&error.state) =>
            {
                settings.remove("role");
                self.context.add_notice(Severity::Warning, error);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// A ticket proves an earlier login, and no gateway reports a session while its proxy holds it
    /// alone. So a role must still be able to log in, and to have the settings in `state`.
    pub(super) fn check_role_resumption(&mut self, state: &SessionState) -> SqlResult<()> {
        // A quarantine refuses the request, but does not end its session.
        let refusal = self.block.refusal.take();
        let catalog = self.read_at_login(Self::get_catalog);
        self.block.refusal = refusal;
        let catalog = catalog?;
        let is_accepted = self.context.login.password_number == Login::ACCEPTED_ROLE_NUMBER;
        let role = match catalog.find_role(self.context.get_login_role_id()) {
            Some(role) if is_accepted => role,
            _ => {
                self.find_login_role(&catalog).inspect_err(|error| self.log_failed_login(error))?
            }
        };
        let stored_values = [&role.settings, &catalog.get_settings().values]
            .map(|values| values.get(REPLICATION_ROLE_SETTING));
        let supplied = state.database_settings.iter().flatten().chain(&state.settings);
        let mut supplied =
            supplied.filter(|(name, value)| name == REPLICATION_ROLE_SETTING && value != "origin");
        match supplied.find(|(_, value)| !stored_values.contains(&Some(value))) {
            Some((name, value)) if !catalog.is_member(role.id, OWNER_ROLE_ID) => Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "the session of a role cannot resume with {name} = {value}"
            )),
            _ => Ok(()),
        }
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
    fn find_login_role<'a>(&self, catalog: &'a Catalog) -> SqlResult<&'a Role> {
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
        Ok(role)
    }

    fn check_role_login(&mut self, catalog: &Catalog) -> SqlResult<()> {
        if let Ok(limit) = usize::try_from(self.find_login_role(catalog)?.connection_limit)
            && self.block.access_database(&mut self.output.gate)?.count_user_sessions(catalog)?
                > limit
        {
            let name = self.context.get_user_name();
            return Err(sql_error!(
                TOO_MANY_CONNECTIONS,
                "too many connections for role \"{name}\""
            ));
        }
        Ok(())
    }

    /// Calls [`Catalog::check_role_setting`] for this session.
    pub(super) fn check_setting_privilege(
        &mut self,
        name: &str,
        value: Option<&str>,
    ) -> SqlResult<Option<(&'static str, String)>> {
        if !SessionRoles::is_checked_setting(name) {
            return Ok(None);
        }
        let (roles, owner_name) =
            (self.context.get_search_path().1, self.context.get_database_name());
        self.get_catalog()?.check_role_setting((name, value), roles.as_deref(), &owner_name)
    }
}
