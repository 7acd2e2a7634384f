//! Roles and their memberships.
//!
//! The catalog is shared between databases and copied by a restore, so it contains neither the name
//! of the database's owner nor a password.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use celldb_sql_parser::ast::{ObjectClass, RoleAttribute};
use celldb_sql_parser::lexer::{READER_SUFFIX, truncate_identifier};
use celldb_sql_types::{SqlResult, sql_error};
use serde::{Deserialize, Serialize};

use super::object_index::count_object_steps;
use super::{Acl, Catalog, Object, ObjectKey, Oid};

/// Stands for `PUBLIC` in a grant or a policy.
pub const PUBLIC_ROLE_ID: Oid = 0;
/// The current role of a session whose role has been dropped or revoked. It has no privilege.
pub const INVALID_ROLE_ID: Oid = 3;
/// The database's owner, who has the database's name.
pub const OWNER_ROLE_ID: Oid = 10;
/// The database's read-only user.
pub const READER_ROLE_ID: Oid = 12;
pub const DATABASE_OWNER_ROLE_ID: Oid = 6171;
pub const READ_ALL_DATA_ROLE_ID: Oid = 6181;
pub const WRITE_ALL_DATA_ROLE_ID: Oid = 6182;
pub const READ_ALL_STATS_ROLE_ID: Oid = 3375;
pub const SIGNAL_BACKEND_ROLE_ID: Oid = 4200;

/// This type and its parts are in the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub id: Oid,
    /// Empty for the owner and the read-only user. See [`Catalog::format_role_name`].
    pub name: String,
    pub attributes: BTreeSet<RoleAttribute>,
    /// -1 for no limit.
    pub connection_limit: i32,
    /// The `timestamptz` at which the password expires.
    pub valid_until: Option<i64>,
    /// The number of changes of the password.
    pub password_number: u32,
    /// The roles of which this one is a direct member.
    pub memberships: BTreeMap<Oid, Membership>,
    /// The initial settings of its sessions.
    pub settings: BTreeMap<String, String>,
    /// For the objects that it creates in a schema, or with the id 0 in any.
    pub default_acls: BTreeMap<(Oid, ObjectClass), Acl>,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    pub grantor_id: Oid,
    pub has_admin_option: bool,
}

/// The catalog stores one of these only after a change.
static BUILT_IN_ROLES: LazyLock<Vec<Role>> = LazyLock::new(|| {
    use RoleAttribute::{CreateRole, Login, Replication};
    let create = |id, name: &str, attributes: &[RoleAttribute], parent_ids: &[Oid]| {
        let mut role = Role::new(id, name.to_owned());
        let membership = Membership { grantor_id: OWNER_ROLE_ID, has_admin_option: false };
        role.attributes.extend(attributes);
        role.memberships.extend(parent_ids.iter().map(|&id| (id, membership)));
        role
    };
    vec![
        create(OWNER_ROLE_ID, "", &[CreateRole, Login, Replication], &[DATABASE_OWNER_ROLE_ID]),
        create(READER_ROLE_ID, "", &[Login], &[READ_ALL_DATA_ROLE_ID]),
        create(3373, "pg_monitor", &[], &[3374, READ_ALL_STATS_ROLE_ID]),
        create(3374, "pg_read_all_settings", &[], &[]),
        create(READ_ALL_STATS_ROLE_ID, "pg_read_all_stats", &[], &[]),
        create(SIGNAL_BACKEND_ROLE_ID, "pg_signal_backend", &[], &[]),
        create(DATABASE_OWNER_ROLE_ID, "pg_database_owner", &[], &[]),
        create(READ_ALL_DATA_ROLE_ID, "pg_read_all_data", &[], &[]),
        create(WRITE_ALL_DATA_ROLE_ID, "pg_write_all_data", &[], &[]),
    ]
});

impl Role {
    pub fn new(id: Oid, name: String) -> Self {
        Self {
            id,
            name,
            attributes: [RoleAttribute::Inherit].into(),
            connection_limit: -1,
            valid_until: None,
            password_number: 0,
            memberships: BTreeMap::new(),
            settings: BTreeMap::new(),
            default_acls: BTreeMap::new(),
            comment: None,
        }
    }

    pub fn has_attribute(&self, attribute: RoleAttribute) -> bool {
        self.attributes.contains(&attribute)
    }

    pub fn is_built_in(&self) -> bool {
        self.id < celldb_sql_types::FIRST_USER_OID
    }
}

impl Object {
    pub fn as_role(&self) -> Option<&Role> {
        if let Self::Role(role) = self { Some(role) } else { None }
    }
}

/// Returns the id of the owner or the read-only user, if `name` is theirs.
fn find_user_id(name: &str, owner_name: &str) -> Option<Oid> {
    match name.strip_prefix(owner_name)? {
        "" => Some(OWNER_ROLE_ID),
        READER_SUFFIX => Some(READER_ROLE_ID),
        _ => None,
    }
}

impl Catalog {
    /// Returns the built-in roles, and then the others in creation order.
    pub fn list_roles(&self) -> impl Iterator<Item = &Role> {
        let built_in = BUILT_IN_ROLES.iter().filter_map(|role| self.find_role(role.id));
        let stored = self.find_objects(ObjectKey::Role).filter_map(Object::as_role);
        built_in.chain(stored.filter(|role| !role.is_built_in()))
    }

    pub fn find_role(&self, id: Oid) -> Option<&Role> {
        let stored = self.get_object(id).and_then(Object::as_role);
        stored.or_else(|| BUILT_IN_ROLES.iter().find(|role| role.id == id))
    }

    /// `owner_name` is that of the database's owner.
    pub fn find_named_role(&self, name: &str, owner_name: &str) -> Option<&Role> {
        if let Some(id) = find_user_id(name, owner_name) {
            return self.find_role(id);
        }
        // The parser has left it to this function to truncate such a name.
        let name = if name.ends_with(READER_SUFFIX) { truncate_identifier(name) } else { name };
        let find_substitute = || {
            let role =
                self.find_role(name.trim_end_matches('_').rsplit_once('_')?.1.parse().ok()?)?;
            (self.format_role_name(role.id, owner_name) == name).then_some(role)
        };
        self.find_stored_role(name).or_else(find_substitute)
    }

    fn find_stored_role(&self, name: &str) -> Option<&Role> {
        let stored = self.find_named_objects(name).filter_map(Object::as_role);
        stored.chain(&*BUILT_IN_ROLES).find(|role| role.name == name && !name.is_empty())
    }

    /// Like [`Catalog::find_named_role`], but fails with 42704.
    pub fn resolve_role(&self, name: &str, owner_name: &str) -> SqlResult<&Role> {
        self.find_named_role(name, owner_name)
            .ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"))
    }

    /// A copy of a database can have the name of one of its roles. That role then gets its id as a
    /// suffix, so that all names stay distinct.
    pub fn format_role_name(&self, id: Oid, owner_name: &str) -> String {
        match self.find_role(id) {
            _ if id == OWNER_ROLE_ID => owner_name.to_owned(),
            _ if id == READER_ROLE_ID => format!("{owner_name}{READER_SUFFIX}"),
            Some(Role { name, .. }) if find_user_id(name, owner_name).is_some() => {
                let mut substitute = format!("{}_{id}", &name[..name.floor_char_boundary(40)]);
                while self.find_stored_role(&substitute).is_some() {
                    substitute.push('_');
                }
                substitute
            }
            Some(role) => role.name.clone(),
            None => format!("unknown (OID={id})"),
        }
    }

    /// Returns `role_id` and the roles that it reaches through the members that `is_followed` accepts.
    /// A long list may yield.
    fn list_ancestor_roles(&self, role_id: Oid, is_followed: fn(&Role) -> bool) -> Vec<Oid> {
        let mut ids = Vec::from_iter(self.find_role(role_id).map(|_| role_id));
        let mut reached_ids = BTreeSet::new();
        for index in count_object_steps(0..) {
            let Some(role) = ids.get(index).and_then(|&id| self.find_role(id)) else { break };
            let parent_ids = role.memberships.keys().filter(|_| is_followed(role));
            ids.extend(parent_ids.filter(|&&id| id != role_id && reached_ids.insert(id)));
        }
        ids
    }

    /// Returns the roles whose privileges and policies apply to `role_id`, starting with itself.
    /// The list is empty if the role does not exist.
    pub fn list_inherited_roles(&self, role_id: Oid) -> Vec<Oid> {
        self.list_ancestor_roles(role_id, |role| role.has_attribute(RoleAttribute::Inherit))
    }

    /// Returns `role_id` and the roles that have been granted to it, directly or not.
    pub fn list_granted_roles(&self, role_id: Oid) -> Vec<Oid> {
        self.list_ancestor_roles(role_id, |_| true)
    }

    /// Returns whether `member_id` may `SET ROLE` to `role_id`. The database's owner may use any role.
    pub fn is_member(&self, member_id: Oid, role_id: Oid) -> bool {
        member_id == OWNER_ROLE_ID || self.list_granted_roles(member_id).contains(&role_id)
    }

    /// Returns whether `member_id` acts for `role_id` without `SET ROLE`.
    pub fn has_privileges_of(&self, member_id: Oid, role_id: Oid) -> bool {
        member_id == OWNER_ROLE_ID || self.list_inherited_roles(member_id).contains(&role_id)
    }

    /// Returns whether `member_id` has `role_id` `WITH ADMIN OPTION`.
    pub fn is_administrator(&self, member_id: Oid, role_id: Oid) -> bool {
        let mut roles =
            self.list_granted_roles(member_id).into_iter().flat_map(|id| self.find_role(id));
        member_id == OWNER_ROLE_ID
            || roles.any(|role| {
                role.memberships.get(&role_id).is_some_and(|membership| membership.has_admin_option)
            })
    }

    /// Returns whether the current role has `attribute`, which is never inherited.
    pub fn has_role_attribute(&self, attribute: RoleAttribute) -> bool {
        self.find_role(self.get_role_id()).is_some_and(|role| role.has_attribute(attribute))
    }
}
