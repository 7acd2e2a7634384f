//! The role with whose privileges a catalog binds statements. Like the search path, it is not stored.

use celldb_sql_types::{SqlResult, sql_error};

use super::{Catalog, INVALID_ROLE_ID, OWNER_ROLE_ID, Oid, Role};

/// It switches off triggers and foreign keys, so only the database's owner may set it.
pub const REPLICATION_ROLE_SETTING: &str = "session_replication_role";

/// For each setting that names a role, the internal setting with the id and the name that the role
/// had at the assignment. An earlier release changes only the first, so the names must agree.
pub const ROLE_ID_SETTINGS: [(&str, &str); 2] =
    [("session_authorization", "celldb.session_authorization_id"), ("role", "celldb.role_id")];

/// Returns the entry of [`ROLE_ID_SETTINGS`] for the lowercase setting `name`.
pub fn find_role_id_setting(name: &str) -> Option<&'static str> {
    ROLE_ID_SETTINGS.iter().find(|(other, _)| *other == name).map(|(_, id_name)| *id_name)
}

fn is_internal_setting(name: &str) -> bool {
    name == SessionRoles::FOREIGN_ROW_SECURITY_SETTING
        || ROLE_ID_SETTINGS.iter().any(|&(_, id_name)| id_name == name)
}

/// The role that a setting names.
#[derive(Clone, Debug, PartialEq, Eq)]
enum SelectedRole {
    Id(Oid),
    /// An earlier release has assigned the setting.
    Name(String),
}

impl SelectedRole {
    fn new(name: &str, id_setting: Option<&str>) -> Self {
        let entry = id_setting.and_then(|value| value.split_once(' '));
        let id = entry.filter(|(_, other)| *other == name).and_then(|(id, _)| id.parse().ok());
        id.map_or_else(|| Self::Name(name.to_owned()), Self::Id)
    }
}

/// The role whose code is running, such as the owner of a `SECURITY DEFINER` function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Definer {
    pub id: Oid,
    /// The value of `row_security` comes from this role's code, and not from its caller.
    pub has_set_row_security: bool,
}

/// What decides the current role of a session.
///
/// A proxy can supply the settings, and memberships change, so they are checked at each use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionRoles {
    /// The name of the database's owner.
    pub owner_name: String,
    /// The role that has authenticated.
    login_id: Oid,
    /// The setting `session_authorization`, unless it is the login.
    session_user: Option<SelectedRole>,
    /// The setting `role`, unless it is `none`.
    role: Option<SelectedRole>,
    /// The innermost one.
    definer: Option<Definer>,
    is_row_security_off: bool,
    is_row_security_foreign: bool,
}

impl SessionRoles {
    /// An internal setting. It is `on` if the code of a role other than the database's owner has
    /// assigned the present value of `row_security`.
    pub const FOREIGN_ROW_SECURITY_SETTING: &str = "celldb.foreign_row_security";

    /// The settings that [`SessionRoles::new`] reads.
    pub const SETTINGS: [&str; 6] = {
        let [(session_user, session_user_id), (role, role_id)] = ROLE_ID_SETTINGS;
        [
            session_user,
            session_user_id,
            role,
            role_id,
            "row_security",
            Self::FOREIGN_ROW_SECURITY_SETTING,
        ]
    };

    /// Returns whether [`Catalog::check_role_setting`] can refuse the lowercase setting `name`.
    pub fn is_checked_setting(name: &str) -> bool {
        name == REPLICATION_ROLE_SETTING
            || find_role_id_setting(name).is_some()
            || is_internal_setting(name)
    }

    /// Returns `None` for the database's owner with default settings. `values` are those of
    /// [`SessionRoles::SETTINGS`].
    pub fn new(
        (login_id, login_name): (Oid, &str),
        owner_name: &str,
        values: [Option<&str>; 6],
        definer: Option<Definer>,
    ) -> Option<Self> {
        let [session_user, session_user_id, role, role_id, row_security, foreign_row_security] =
            values;
        let session_user = (session_user.filter(|name| !["", login_name].contains(name)))
            .map(|name| SelectedRole::new(name, session_user_id));
        let role = role.filter(|&name| name != "none").map(|name| SelectedRole::new(name, role_id));
        let is_row_security_off = row_security == Some("off");
        let is_default = login_id == OWNER_ROLE_ID
            && session_user.is_none()
            && role.is_none()
            && definer.is_none()
            && !is_row_security_off;
        (!is_default).then(|| Self {
            owner_name: owner_name.to_owned(),
            login_id,
            session_user,
            role,
            definer,
            is_row_security_off,
            is_row_security_foreign: foreign_row_security == Some("on"),
        })
    }
}

/// What happens to a statement on a table whose policies apply to the current role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PolicyMode {
    Apply,
    /// `row_security` is off.
    Refuse,
    /// The database's owner has switched `row_security` off itself. It could drop the policies, and
    /// must be able to dump all rows.
    Bypass,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CurrentRole {
    id: Oid,
    policy_mode: PolicyMode,
    /// See [`Catalog::set_table_exemption`].
    is_exempt: bool,
}

impl Default for CurrentRole {
    fn default() -> Self {
        Self { id: OWNER_ROLE_ID, policy_mode: PolicyMode::Apply, is_exempt: false }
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

    pub fn get_policy_mode(&self) -> PolicyMode {
        self.role.policy_mode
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
        let CurrentRole { id, policy_mode, is_exempt } = self.role;
        let flags = (policy_mode as u128) << 1 | u128::from(is_exempt);
        self.hash ^ (u128::from(id ^ OWNER_ROLE_ID) << 3 | flags)
    }

    fn find_selected_role(&self, role: &SelectedRole, owner_name: &str) -> Option<&Role> {
        match role {
            SelectedRole::Id(id) => self.find_role(*id),
            SelectedRole::Name(name) => self.find_named_role(name, owner_name),
        }
    }

    /// Returns the id of `session_user`.
    pub fn find_session_role_id(&self, roles: Option<&SessionRoles>) -> Oid {
        let Some(SessionRoles { owner_name, login_id, session_user, .. }) = roles else {
            return OWNER_ROLE_ID;
        };
        let role = match session_user {
            Some(selected) => self
                .find_selected_role(selected, owner_name)
                .filter(|role| [OWNER_ROLE_ID, role.id].contains(login_id)),
            None => self.find_role(*login_id),
        };
        role.map_or(INVALID_ROLE_ID, |role| role.id)
    }

    pub(crate) fn resolve_current_role(&self, roles: Option<&SessionRoles>) -> CurrentRole {
        let Some(SessionRoles {
            owner_name,
            role,
            definer,
            is_row_security_off,
            is_row_security_foreign,
            ..
        }) = roles
        else {
            return CurrentRole::default();
        };
        let session_id = self.find_session_role_id(roles);
        let selected_id = role.as_ref().map_or(session_id, |selected| {
            let role = self.find_selected_role(selected, owner_name);
            let role = role.filter(|role| self.is_member(session_id, role.id));
            role.map_or(INVALID_ROLE_ID, |role| role.id)
        });
        let id = definer.map_or(selected_id, |definer| definer.id);
        let is_own_setting =
            id == selected_id || definer.is_some_and(|definer| definer.has_set_row_security);
        let policy_mode = match *is_row_security_off && self.has_security_objects() {
            false => PolicyMode::Apply,
            true if id == OWNER_ROLE_ID && is_own_setting && !is_row_security_foreign => {
                PolicyMode::Bypass
            }
            true => PolicyMode::Refuse,
        };
        CurrentRole { id, policy_mode, is_exempt: false }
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
    /// Returns the entry of [`ROLE_ID_SETTINGS`] that must be assigned with it, and its value.
    pub fn check_role_setting(
        &self,
        (name, value): (&str, Option<&str>),
        roles: Option<&SessionRoles>,
        owner_name: &str,
    ) -> SqlResult<Option<(&'static str, String)>> {
        if is_internal_setting(name) {
            return Err(sql_error!(
                CANT_CHANGE_RUNTIME_PARAM,
                "parameter \"{name}\" cannot be changed"
            ));
        }
        let Some(id_name) = find_role_id_setting(name) else {
            return value.map_or(Ok(()), |_| self.check_setting_privilege(name)).map(|()| None);
        };
        if roles.is_some_and(|roles| roles.definer.is_some()) {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "cannot set parameter \"{name}\" within security-definer function"
            ));
        }
        let Some(value) = value.filter(|&value| (name, value) != ("role", "none")) else {
            return Ok(None);
        };
        let role = self.find_named_role(value, owner_name).ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "role \"{value}\" does not exist")
        })?;
        let is_allowed = match name {
            "role" => self.is_member(self.find_session_role_id(roles), role.id),
            _ => roles.is_none_or(|roles| [OWNER_ROLE_ID, role.id].contains(&roles.login_id)),
        };
        if is_allowed {
            return Ok(Some((id_name, format!("{} {value}", role.id))));
        }
        let subject = name.replace('_', " ");
        Err(sql_error!(INSUFFICIENT_PRIVILEGE, "permission denied to set {subject} \"{value}\""))
    }
}
