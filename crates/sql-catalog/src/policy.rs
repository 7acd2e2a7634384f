//! The policies of row security.

use celldb_sql_parser::ast::{Privileges, RoleAttribute, SecurityOption};
use serde::{Deserialize, Serialize};

use super::{Catalog, Object, ObjectKey, Oid, PUBLIC_ROLE_ID, StoredQuery};

/// Each condition is stored as `SELECT FROM table WHERE (condition)`, so that it is bound and
/// printed like a view. This type is in the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    pub id: Oid,
    pub name: String,
    pub table_id: Oid,
    /// `None` for `ALL`.
    pub command: Option<Privileges>,
    pub is_permissive: bool,
    pub role_ids: Vec<Oid>,
    /// `USING`.
    pub filter: Option<StoredQuery>,
    /// `WITH CHECK`.
    pub check: Option<StoredQuery>,
    pub comment: Option<String>,
}

impl Object {
    pub fn as_policy(&self) -> Option<&Policy> {
        if let Self::Policy(policy) = self { Some(policy) } else { None }
    }
}

impl Catalog {
    pub fn list_policies(&self) -> impl Iterator<Item = &Policy> {
        self.find_objects(ObjectKey::Policy).filter_map(Object::as_policy)
    }

    pub fn list_table_policies(&self, table_id: Oid) -> impl Iterator<Item = &Policy> {
        self.find_objects(ObjectKey::Table(table_id)).filter_map(Object::as_policy)
    }

    /// Returns whether the policies of the table restrict `role_id`.
    pub fn is_row_security_active(&self, role_id: Oid, table_id: Oid) -> bool {
        let has_option = |option| self.has_security_option(table_id, option);
        has_option(SecurityOption::RowSecurity)
            && !self
                .find_role(role_id)
                .is_some_and(|role| role.has_attribute(RoleAttribute::BypassRowSecurity))
            && (has_option(SecurityOption::ForcedRowSecurity)
                || !self.has_privileges_of(role_id, self.get_owner_id(table_id)))
    }

    /// Returns the policies for `command` that apply to `role_id`, in order of name.
    pub fn list_applicable_policies(
        &self,
        role_id: Oid,
        table_id: Oid,
        command: Privileges,
    ) -> Vec<&Policy> {
        let role_ids = self.list_inherited_roles(role_id);
        let mut policies = Vec::from_iter(self.list_table_policies(table_id).filter(|policy| {
            policy.command.is_none_or(|own| own == command)
                && policy.role_ids.iter().any(|id| *id == PUBLIC_ROLE_ID || role_ids.contains(id))
        }));
        policies.sort_by_key(|policy| &policy.name);
        policies
    }
}
