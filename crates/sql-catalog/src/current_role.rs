//! The role with whose privileges a catalog binds statements. Like the search path, it is not stored.

use celldb_sql_types::{SqlResult, sql_error};

use super::{Catalog, INVALID_ROLE_ID, OWNER_ROLE_ID, Oid};

/// It switches off triggers and foreign keys, so only the database's owner may set it.
pub const REPLICATION_ROLE_SETTING: &str = "session_replication_role";

/// What decides the current role of a session.
///
/// A proxy can supply the settings, and memberships change, so they are checked at each use.
#[derive(Clone, Debug)]
pub struct SessionRoles {
    /// The name of the database's owner.
    pub owner_name: String,
    /// The role that has authenticated.
    pub login_id: Oid,
    /// The setting `session_authorization`, unless it is the name of the login.
    pub session_user: Option<String>,
    /// The setting `role`, unless it is `none`.
    pub role: Option<String>,
    /// The owner of the innermost running `SECURITY DEFINER` function.
    pub definer_id: Option<Oid>,
    pub is_row_security_off: bool,
}

impl SessionRoles {
    /// The settings that [`SessionRoles::new`] reads.
    pub const SETTINGS: [&str; 3] = ["session_authorization", "role", "row_security"];

    /// Returns whether [`Catalog::check_role_setting`] can refuse the lowercase setting `name`.
    pub fn is_checked_setting(name: &str) -> bool {
        matches!(name, "role" | "session_authorization" | REPLICATION_ROLE_SETTING)
    }

    /// Returns `None` for the database's owner with default settings. `values` are those of
    /// [`SessionRoles::SETTINGS`].
    pub fn new(
        (login_id, login_name): (Oid, &str),
        owner_name: &str,
        values: [Option<&str>; 3],
        definer_id: Option<Oid>,
    ) -> Option<Self> {
        let [session_user, role, row_security] = values;
        let session_user = session_user.filter(|name| !["", login_name].contains(name));
        let (role, is_row_security_off) =
            (role.filter(|&name| name != "none"), row_security == Some("off"));
        let is_default = login_id == OWNER_ROLE_ID
            && session_user.or(role).is_none()
            && definer_id.is_none()
            && !is_row_security_off;
        (!is_default).then(|| Self {
            owner_name: owner_name.to_owned(),
            login_id,
            session_user: session_user.map(str::to_owned),
            role: role.map(str::to_owned),
            definer_id,
            is_row_security_off,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CurrentRole {
    id: Oid,
    is_row_security_off: bool,
    /// See [`Catalog::set_table_exemption`].
    is_exempt: bool,
}

impl Default for CurrentRole {
    fn default() -> Self {
        Self { id: OWNER_ROLE_ID, is_row_security_off: false, is_exempt: false }
    }
}

impl Catalog {
    /// Returns the id of `current_user`.
    pub fn get_role_id(&self) -> Oid {
        self.role.id
    }

    pub fn is_database_owner(&self) -> bool {
        self.role.id == OWNER_ROLE_ID
    }

    pub fn is_row_security_off(&self) -> bool {
        self.role.is_row_security_off
    }

    /// Returns whether no privilege and no policy can restrict a statement.
    pub fn is_unrestricted(&self) -> bool {
        self.is_database_owner() && !self.has_security_objects()
    }

    /// Exempts the tables that a statement names from privileges and policies. The server's own
    /// checks of constraints must see all rows.
    pub fn set_table_exemption(&mut self, is_exempt: bool) {
        self.role.is_exempt = is_exempt;
    }

    pub fn has_table_exemption(&self) -> bool {
        self.role.is_exempt
    }

    /// Identifies the content and the current role. Only catalogs with equal keys can share a plan.
    pub fn get_plan_key(&self) -> u128 {
        let CurrentRole { id, is_row_security_off, is_exempt } = self.role;
        let flags = u128::from(is_row_security_off) << 1 | u128::from(is_exempt);
        self.hash ^ (u128::from(id ^ OWNER_ROLE_ID) << 2 | flags)
    }

    /// Returns the id of `session_user`.
    pub fn find_session_role_id(&self, roles: Option<&SessionRoles>) -> Oid {
        let Some(SessionRoles { owner_name, login_id, session_user, .. }) = roles else {
            return OWNER_ROLE_ID;
        };
        let role = match session_user {
            Some(name) => self
                .find_named_role(name, owner_name)
                .filter(|role| [OWNER_ROLE_ID, role.id].contains(login_id)),
            None => self.find_role(*login_id),
        };
        role.map_or(INVALID_ROLE_ID, |role| role.id)
    }

    pub(crate) fn resolve_current_role(&self, roles: Option<&SessionRoles>) -> CurrentRole {
        let Some(SessionRoles { owner_name, role, definer_id, is_row_security_off, .. }) = roles
        else {
            return CurrentRole::default();
        };
        let session_id = self.find_session_role_id(roles);
        let selected_id = role.as_ref().map_or(session_id, |name| {
            let role = self.find_named_role(name, owner_name);
            let role = role.filter(|role| self.is_member(session_id, role.id));
            role.map_or(INVALID_ROLE_ID, |role| role.id)
        });
        CurrentRole {
            id: definer_id.unwrap_or(selected_id),
            is_row_security_off: *is_row_security_off && self.has_security_objects(),
            is_exempt: false,
        }
    }

    /// Returns `None` if the current role already is that of `roles`.
    pub fn replace_role(&self, roles: Option<&SessionRoles>) -> Option<Self> {
        let role = self.resolve_current_role(roles);
        (role != self.role).then(|| Self { role, ..self.clone() })
    }

    /// Fails if the current role may give the lowercase setting `name` no value.
    pub fn check_setting_privilege(&self, name: &str) -> SqlResult<()> {
        if name != REPLICATION_ROLE_SETTING || self.is_database_owner() {
            return Ok(());
        }
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{name}\""))
    }

    /// Fails unless a session with `roles` may assign `value` to the lowercase setting `name`.
    pub fn check_role_setting(
        &self,
        (name, value): (&str, Option<&str>),
        roles: Option<&SessionRoles>,
        owner_name: &str,
    ) -> SqlResult<()> {
        if !matches!(name, "role" | "session_authorization") {
            return value.map_or(Ok(()), |_| self.check_setting_privilege(name));
        }
        if roles.is_some_and(|roles| roles.definer_id.is_some()) {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "cannot set parameter \"{name}\" within security-definer function"
            ));
        }
        let Some(value) = value.filter(|&value| (name, value) != ("role", "none")) else {
            return Ok(());
        };
        let role = self.find_named_role(value, owner_name).ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "role \"{value}\" does not exist")
        })?;
        let is_allowed = match name {
            "role" => self.is_member(self.find_session_role_id(roles), role.id),
            _ => roles.is_none_or(|roles| [OWNER_ROLE_ID, role.id].contains(&roles.login_id)),
        };
        if is_allowed {
            return Ok(());
        }
        let subject = name.replace('_', " ");
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied to set {subject} \"{value}\""))
    }
}
