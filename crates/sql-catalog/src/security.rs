//! The owners and the privileges of objects.

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_parser::ast::{ObjectClass, Privileges, QualifiedName, SecurityOption};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use serde::{Deserialize, Serialize};

use super::{
    Acl, Catalog, ColumnId, OWNER_ROLE_ID, Object, ObjectKey, Oid, PUBLIC_ROLE_ID, PUBLIC_SCHEMA,
    READ_ALL_DATA_ROLE_ID, SYSTEM_SCHEMA, WRITE_ALL_DATA_ROLE_ID, parse_temporary_schema,
};

pub const DATABASE_ID: Oid = 5;
pub const SYSTEM_SCHEMA_ID: Oid = 11;
pub const PUBLIC_SCHEMA_ID: Oid = 2200;
pub const INFORMATION_SCHEMA_ID: Oid = 13207;

/// The id of a [`Security`] is that of its object plus this. No other object has so high an id.
pub(crate) const SECURITY_ID_OFFSET: Oid = 1 << 31;

/// Who may use an object. It is stored only if it differs from [`Security::new`], so a database
/// without roles has none. This type and its parts are in the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Security {
    pub object_id: Oid,
    pub owner_id: Oid,
    /// `None` stands for [`Acl::create_default`].
    pub acl: Option<Acl>,
    pub column_acls: BTreeMap<ColumnId, Acl>,
    pub options: BTreeSet<SecurityOption>,
}

impl Security {
    fn new(object_id: Oid) -> Self {
        let acl = match object_id {
            SYSTEM_SCHEMA_ID | PUBLIC_SCHEMA_ID | INFORMATION_SCHEMA_ID => {
                let mut acl = Acl::create_default(ObjectClass::Schema, OWNER_ROLE_ID);
                acl.add_privileges((PUBLIC_ROLE_ID, OWNER_ROLE_ID), Privileges::USAGE);
                Some(acl)
            }
            _ => None,
        };
        let (column_acls, options) = Default::default();
        Self { object_id, owner_id: OWNER_ROLE_ID, acl, column_acls, options }
    }

    /// Returns the ACL, with the default of `class` written out.
    pub fn get_acl(&self, class: ObjectClass) -> Acl {
        self.acl.clone().unwrap_or_else(|| Acl::create_default(class, self.owner_id))
    }

    pub fn list_acls_mut(&mut self) -> impl Iterator<Item = &mut Acl> {
        self.acl.iter_mut().chain(self.column_acls.values_mut())
    }

    /// The grants of the old owner and to it pass to the new one.
    pub fn set_owner(&mut self, owner_id: Oid) {
        let old_id = std::mem::replace(&mut self.owner_id, owner_id);
        self.list_acls_mut().for_each(|acl| acl.replace_role(old_id, owner_id));
    }
}

impl Catalog {
    pub fn find_security(&self, object_id: Oid) -> Option<&Security> {
        match self.get_object(object_id.checked_add(SECURITY_ID_OFFSET)?)? {
            Object::Security(security) => Some(security),
            _ => None,
        }
    }

    pub fn get_security(&self, object_id: Oid) -> Security {
        self.find_security(object_id).cloned().unwrap_or_else(|| Security::new(object_id))
    }

    pub fn put_security(&mut self, mut security: Security) {
        let id = security.object_id;
        let columns = self.list_columns(id);
        security.column_acls.retain(|column_id, acl| {
            !acl.is_empty() && columns.binary_search_by_key(column_id, |(id, _)| *id).is_ok()
        });
        if security == self.get_security(id) {
            return;
        }
        match security == Security::new(id) {
            true => self.remove_object(id + SECURITY_ID_OFFSET),
            false => self.put_object(Object::Security(security)),
        }
    }

    pub(crate) fn remove_security(&mut self, object_id: Oid) {
        if self.find_security(object_id).is_some() {
            self.replace_entry(object_id + SECURITY_ID_OFFSET, None);
        }
    }

    /// Makes the current role the owner of the new object `id`.
    pub fn assign_current_owner(&mut self, id: Oid) {
        self.put_security(Security { owner_id: self.get_role_id(), ..Security::new(id) });
    }

    /// Returns the entries that differ from the default.
    pub fn list_securities(&self) -> impl Iterator<Item = &Security> {
        self.find_objects(ObjectKey::Security).filter_map(|object| match object {
            Object::Security(security) => Some(security),
            _ => None,
        })
    }

    pub(crate) fn has_security_objects(&self) -> bool {
        self.list_securities().next().is_some()
    }

    pub fn get_owner_id(&self, object_id: Oid) -> Oid {
        self.find_security(object_id).map_or(OWNER_ROLE_ID, |security| security.owner_id)
    }

    pub fn has_security_option(&self, object_id: Oid, option: SecurityOption) -> bool {
        self.find_security(object_id).is_some_and(|security| security.options.contains(&option))
    }

    /// Returns `None` if `id` has no privileges of its own.
    pub fn find_object_class(&self, id: Oid) -> Option<ObjectClass> {
        match id {
            DATABASE_ID => return Some(ObjectClass::Database),
            SYSTEM_SCHEMA_ID | PUBLIC_SCHEMA_ID | INFORMATION_SCHEMA_ID => {
                return Some(ObjectClass::Schema);
            }
            _ => {}
        }
        match self.get_object(id)? {
            Object::Table(_) | Object::View(_) => Some(ObjectClass::Table),
            Object::Sequence(_) => Some(ObjectClass::Sequence),
            Object::Function(_) => Some(ObjectClass::Function),
            Object::Enum(_) | Object::Domain(_) | Object::Composite(_) => Some(ObjectClass::Type),
            Object::Schema(_) => Some(ObjectClass::Schema),
            _ => None,
        }
    }

    pub fn find_schema_id(&self, name: &str) -> Option<Oid> {
        match name {
            PUBLIC_SCHEMA => Some(PUBLIC_SCHEMA_ID),
            SYSTEM_SCHEMA => Some(SYSTEM_SCHEMA_ID),
            "information_schema" => Some(INFORMATION_SCHEMA_ID),
            _ => self.find_schema(name).map(|schema| schema.id),
        }
    }

    pub fn get_schema_id(&self, object_id: Oid) -> Oid {
        self.find_object_schema(object_id).map_or(PUBLIC_SCHEMA_ID, |schema| schema.id)
    }

    /// Returns the privileges of `role_id` on an object or, with a `column_id`, on one of its
    /// columns, and those of them that it may grant.
    pub fn get_privileges(
        &self,
        role_id: Oid,
        object_id: Oid,
        column_id: Option<ColumnId>,
    ) -> (Privileges, Privileges) {
        let Some(class) = self.find_object_class(object_id) else { return Default::default() };
        let (all, stored) = (class.get_privileges(), self.find_security(object_id));
        // The database's owner is limited only by what it has revoked from itself.
        if role_id == OWNER_ROLE_ID && stored.is_none_or(|stored| stored.owner_id != role_id) {
            return (all, all);
        }
        let role_ids = self.list_inherited_roles(role_id);
        if role_ids.is_empty() && role_id != PUBLIC_ROLE_ID {
            return Default::default();
        }
        let default = Security::new(object_id);
        let security = stored.unwrap_or(&default);
        let (mut privileges, mut options) = match &security.acl {
            Some(acl) => acl.sum_privileges(&role_ids),
            None => security.get_acl(class).sum_privileges(&role_ids),
        };
        if let Some(acl) = column_id.and_then(|id| security.column_acls.get(&id)) {
            let (column_privileges, column_options) = acl.sum_privileges(&role_ids);
            (privileges, options) = (privileges | column_privileges, options | column_options);
        }
        let modification = Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE;
        for (id, implied) in
            [(READ_ALL_DATA_ROLE_ID, Privileges::SELECT), (WRITE_ALL_DATA_ROLE_ID, modification)]
        {
            if role_ids.contains(&id) {
                privileges |=
                    if class == ObjectClass::Schema { Privileges::USAGE } else { implied };
            }
        }
        (privileges & all, if role_ids.contains(&security.owner_id) { all } else { options })
    }

    /// Returns whether `role_id` has any of `privileges` on the whole object.
    pub fn has_privilege(&self, role_id: Oid, object_id: Oid, privileges: Privileges) -> bool {
        self.get_privileges(role_id, object_id, None).0.intersects(privileges)
    }

    /// Returns whether `role_id` has `privilege` on all of `column_ids`, or on any column if that
    /// list is empty.
    pub fn has_column_privilege(
        &self,
        role_id: Oid,
        relation_id: Oid,
        privilege: Privileges,
        column_ids: &[ColumnId],
    ) -> bool {
        let is_granted = |&id: &ColumnId| {
            self.get_privileges(role_id, relation_id, Some(id)).0.intersects(privilege)
        };
        let mut granted_ids = self
            .find_security(relation_id)
            .into_iter()
            .flat_map(|stored| stored.column_acls.keys());
        self.has_privilege(role_id, relation_id, privilege)
            || match column_ids {
                [] => granted_ids.any(is_granted),
                _ => column_ids.iter().all(is_granted),
            }
    }

    /// Fails with 42501 unless the current role has any of `privileges` on the whole object.
    pub fn check_privilege(&self, object_id: Oid, privileges: Privileges) -> SqlResult<()> {
        match self.has_privilege(self.get_role_id(), object_id, privileges) {
            true => Ok(()),
            false => Err(self.create_privilege_error(object_id)),
        }
    }

    pub fn create_privilege_error(&self, object_id: Oid) -> SqlError {
        sql_error!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied for {}",
            self.describe_object(object_id)
        )
    }

    /// Returns whether the current role may alter and drop the object.
    pub fn owns_object(&self, object_id: Oid) -> bool {
        self.has_privileges_of(self.get_role_id(), self.get_owner_id(object_id))
    }

    pub fn check_ownership(&self, object_id: Oid) -> SqlResult<()> {
        if self.owns_object(object_id) {
            return Ok(());
        }
        Err(sql_error!(
            INSUFFICIENT_PRIVILEGE,
            "must be owner of {}",
            self.describe_object(object_id)
        ))
    }

    /// Returns whether the current role may look up names in the existing schema `name`.
    pub fn can_use_schema(&self, name: &str) -> bool {
        let has_usage = |id| self.has_privilege(self.get_role_id(), id, Privileges::USAGE);
        self.is_database_owner()
            || parse_temporary_schema(name).is_some()
            || self.find_schema_id(name).is_some_and(has_usage)
    }

    /// Fails with 42501 unless the current role may refer to the object by name.
    pub fn check_schema_usage(&self, object_id: Oid) -> SqlResult<()> {
        match self.can_use_schema(self.get_schema_name(object_id)) {
            true => Ok(()),
            false => Err(self.create_privilege_error(self.get_schema_id(object_id))),
        }
    }

    /// Fails with 42501 if `name` has a schema that the current role may not use. The search path of
    /// a name without one has no such schema.
    pub fn check_qualifier(&self, name: &QualifiedName) -> SqlResult<()> {
        let schema = name.schema.as_deref().filter(|schema| !self.can_use_schema(schema));
        match schema.and_then(|schema| self.find_schema_id(schema)) {
            Some(id) => Err(self.create_privilege_error(id).with_position(name.position.0)),
            None => Ok(()),
        }
    }

    /// Returns whether an error may show the current role the stored values of `column_ids`.
    pub fn can_show_values(&self, table_id: Oid, column_ids: &[ColumnId]) -> bool {
        let role_id = self.get_role_id();
        self.has_column_privilege(role_id, table_id, Privileges::SELECT, column_ids)
            && !self.is_row_security_active(role_id, table_id)
    }

    /// Returns the kind and the name of the object, for an error message.
    pub fn describe_object(&self, id: Oid) -> String {
        let (noun, name) = match self.get_object(id) {
            Some(Object::Table(table)) => ("table", &*table.name),
            Some(Object::View(view)) => ("view", &*view.name),
            Some(Object::Sequence(sequence)) => ("sequence", &*sequence.name),
            Some(Object::Function(function)) => ("function", &*function.name),
            Some(Object::Schema(schema)) => ("schema", &*schema.name),
            Some(Object::Extension(extension)) => ("extension", &*extension.name),
            Some(object) if let Some(name) = object.get_type_name() => ("type", name),
            _ if id == PUBLIC_SCHEMA_ID => ("schema", PUBLIC_SCHEMA),
            _ if id == SYSTEM_SCHEMA_ID => ("schema", SYSTEM_SCHEMA),
            _ if id == INFORMATION_SCHEMA_ID => ("schema", "information_schema"),
            _ => return "the database".to_owned(),
        };
        format!("{noun} {name}")
    }
}
