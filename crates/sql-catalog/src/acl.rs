//! Access control lists.

use std::collections::{BTreeMap, BTreeSet};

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
        acl.add_privileges((PUBLIC_ROLE_ID, owner_id), public_privileges);
        acl.add_privileges((owner_id, owner_id), class.get_privileges());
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
        const MAX_SCANNED_ROLE_COUNT: usize = 16;
        let role_set = (role_ids.len().min(self.0.len()) > MAX_SCANNED_ROLE_COUNT)
            .then(|| BTreeSet::from_iter(role_ids));
        let applies = |item: &&AclItem| {
            let id = &item.grantee_id;
            *id == PUBLIC_ROLE_ID
                || role_set.as_ref().map_or_else(|| role_ids.contains(id), |set| set.contains(id))
        };
        self.0.iter().filter(applies).fold(Default::default(), |(privileges, options), item| {
            (privileges | item.privileges, options | item.grant_options)
        })
    }

    /// The list must have no item of this grantee and this grantor.
    pub(crate) fn add_privileges(
        &mut self,
        (grantee_id, grantor_id): (Oid, Oid),
        privileges: Privileges,
    ) {
        let item = AclItem { grantee_id, grantor_id, privileges, grant_options: Privileges::NONE };
        self.0.extend((!privileges.is_empty()).then_some(item));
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

    /// Removes all grants to the roles that `is_removed` accepts. Returns the grant options that
    /// those of them have lost which have made grants themselves.
    pub fn remove_grantees(
        &mut self,
        is_removed: impl Fn(Oid) -> bool,
    ) -> BTreeMap<Oid, Privileges> {
        let removed = Vec::from_iter(self.0.extract_if(.., |item| is_removed(item.grantee_id)));
        let grantor_ids = BTreeSet::from_iter(self.0.iter().map(|item| item.grantor_id));
        let mut losses = BTreeMap::<_, Privileges>::new();
        for item in removed.iter().filter(|item| grantor_ids.contains(&item.grantee_id)) {
            *losses.entry(item.grantee_id).or_default() |= item.grant_options;
        }
        losses
    }

    fn find_item(&mut self, role_ids: (Oid, Oid)) -> Option<&mut AclItem> {
        self.0.iter_mut().find(|item| (item.grantee_id, item.grantor_id) == role_ids)
    }

    pub fn replace_role(&mut self, old_id: Oid, new_id: Oid) {
        let replace = |id| if id == old_id { new_id } else { id };
        let items = std::mem::take(&mut self.0).into_iter().map(|item| {
            let (grantee_id, grantor_id) = (replace(item.grantee_id), replace(item.grantor_id));
            AclItem { grantee_id, grantor_id, ..item }
        });
        self.add_items(items);
    }

    /// Merges each of `items` with the item of the same grantee and grantor, or appends it.
    pub fn add_items(&mut self, items: impl IntoIterator<Item = AclItem>) {
        let get_key = |item: &AclItem| (item.grantee_id, item.grantor_id);
        let mut indexes = BTreeMap::from_iter(self.0.iter().map(get_key).zip(0..));
        for new in items.into_iter().filter(|item| !item.privileges.is_empty()) {
            let index = *indexes.entry(get_key(&new)).or_insert(self.0.len());
            match self.0.get_mut(index) {
                Some(item) => {
                    item.privileges |= new.privileges;
                    item.grant_options |= new.grant_options;
                }
                None => self.0.push(new),
            }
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
