//! Access control lists.

use celldb_sql_parser::ast::{ObjectClass, Privileges};
use serde::{Deserialize, Serialize};

use super::{Oid, PUBLIC_ROLE_ID};

/// The grants on one object, in the order in which they were made. It is in the disk format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Acl(Vec<AclItem>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AclItem {
    pub grantee_id: Oid,
    pub grantor_id: Oid,
    /// It is never empty.
    pub privileges: Privileges,
    /// The part of `privileges` that the grantee may grant.
    pub grant_options: Privileges,
}

impl Acl {
    /// Implements `acldefault`.
    pub fn create_default(class: ObjectClass, owner_id: Oid) -> Self {
        let public_privileges = match class {
            ObjectClass::Function | ObjectClass::Type => class.get_privileges(),
            ObjectClass::Database => Privileges::TEMPORARY | Privileges::CONNECT,
            ObjectClass::Table | ObjectClass::Sequence | ObjectClass::Schema => Privileges::NONE,
        };
        let mut acl = Self::default();
        acl.add_privileges((PUBLIC_ROLE_ID, owner_id), public_privileges, false);
        acl.add_privileges((owner_id, owner_id), class.get_privileges(), false);
        acl
    }

    pub fn get_items(&self) -> &[AclItem] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the privileges and the grant options of `PUBLIC` and `role_ids` together.
    pub fn sum_privileges(&self, role_ids: &[Oid]) -> (Privileges, Privileges) {
        let applies = |item: &&AclItem| {
            item.grantee_id == PUBLIC_ROLE_ID || role_ids.contains(&item.grantee_id)
        };
        self.0.iter().filter(applies).fold(Default::default(), |(privileges, options), item| {
            (privileges | item.privileges, options | item.grant_options)
        })
    }

    pub fn add_privileges(
        &mut self,
        (grantee_id, grantor_id): (Oid, Oid),
        privileges: Privileges,
        has_grant_option: bool,
    ) {
        let grant_options = if has_grant_option { privileges } else { Privileges::NONE };
        self.add_item(AclItem { grantee_id, grantor_id, privileges, grant_options });
    }

    pub fn add_item(&mut self, new: AclItem) {
        match self.find_item((new.grantee_id, new.grantor_id)) {
            Some(item) => {
                item.privileges |= new.privileges;
                item.grant_options |= new.grant_options;
            }
            None => self.0.extend((!new.privileges.is_empty()).then_some(new)),
        }
    }

    /// Removes `privileges`, or only their grant options. Returns the removed grant options.
    pub fn remove_privileges(
        &mut self,
        role_ids: (Oid, Oid),
        privileges: Privileges,
        is_option_only: bool,
    ) -> Privileges {
        let Some(item) = self.find_item(role_ids) else { return Privileges::NONE };
        let removed_options = item.grant_options & privileges;
        item.grant_options = item.grant_options - privileges;
        if !is_option_only {
            item.privileges = item.privileges - privileges;
        }
        self.0.retain(|item| !item.privileges.is_empty());
        removed_options
    }

    fn find_item(&mut self, role_ids: (Oid, Oid)) -> Option<&mut AclItem> {
        self.0.iter_mut().find(|item| (item.grantee_id, item.grantor_id) == role_ids)
    }

    pub fn replace_role(&mut self, old_id: Oid, new_id: Oid) {
        let replace = |id| if id == old_id { new_id } else { id };
        for item in std::mem::take(&mut self.0) {
            let (grantee_id, grantor_id) = (replace(item.grantee_id), replace(item.grantor_id));
            self.add_item(AclItem { grantee_id, grantor_id, ..item });
        }
    }

    /// Sorts the items as PostgreSQL does in default privileges.
    pub fn sort_items(&mut self) {
        self.0.sort_by_key(|item| (item.grantee_id, item.grantor_id));
    }

    pub fn mentions_role(&self, role_id: Oid) -> bool {
        self.0.iter().any(|item| [item.grantee_id, item.grantor_id].contains(&role_id))
    }
}
