//! The relations of roles, policies and privileges.

use celldb_sql_catalog::{
    Acl, Catalog, ColumnId, Composite, Object, Oid, PUBLIC_ROLE_ID, Policy, Role, StoredQuery,
    get_row_type_oid,
};
use celldb_sql_parser::ast::{ObjectClass, Privileges, RoleAttribute, SecurityOption};
use celldb_sql_types::{SqlResult, Timestamp, Value, count_infallible_steps, sql_error};

use super::SystemRelation;
use super::definition::{define_relation, get_row_oid};
use super::information_schema::format_flag;
use crate::SessionHost;
use crate::deparse::format_policy_condition;

pub(super) const PG_AUTHID_OID: Oid = 1260;
pub(super) const PG_POLICY_OID: Oid = 3256;

pub(super) fn format_role(id: Oid, catalog: &Catalog, host: &dyn SessionHost) -> String {
    catalog.format_role_name(id, &host.get_database_name())
}

pub(super) fn format_owner(object_id: Oid, catalog: &Catalog, host: &dyn SessionHost) -> String {
    format_role(catalog.get_owner_id(object_id), catalog, host)
}

/// Returns the text of the `aclitem`s.
pub(super) fn format_acl(acl: &Acl, catalog: &Catalog, host: &dyn SessionHost) -> Vec<String> {
    let quote_role = |id| match format_role(id, catalog, host) {
        _ if id == PUBLIC_ROLE_ID => String::new(),
        name if name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') => name,
        name => format!("\"{}\"", name.replace('"', "\"\"")),
    };
    let items = acl.get_items().iter().map(|item| {
        let mut text = quote_role(item.grantee_id) + "=";
        for (privilege, _, letter) in item.privileges.list_members() {
            text.push(letter);
            text.extend(item.grant_options.contains(privilege).then_some('*'));
        }
        format!("{text}/{}", quote_role(item.grantor_id))
    });
    items.collect()
}

/// Returns `None` if the object has the default privileges.
pub(super) fn format_object_acl(
    object_id: Oid,
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> Option<Vec<String>> {
    Some(format_acl(&catalog.get_security(object_id).acl?, catalog, host))
}

pub(super) fn format_column_acl(
    (relation_id, column_id): (Oid, ColumnId),
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> Option<Vec<String>> {
    Some(format_acl(catalog.get_security(relation_id).column_acls.get(&column_id)?, catalog, host))
}

/// Returns the id of the object that defines the type `oid`, or else `oid`.
pub(super) fn find_type_object(oid: Oid, catalog: &Catalog) -> Oid {
    let mut ids = (oid.saturating_sub(Composite::ARRAY_OID_OFFSET)..=oid).rev();
    let id = ids
        .find(|&id| catalog.get_object(id).is_some_and(|object| object.get_type_name().is_some()));
    id.unwrap_or(oid)
}

/// An array type and a row type have no privileges of their own.
pub(super) fn format_type_acl(
    oid: Oid,
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> Option<Vec<String>> {
    let id = find_type_object(oid, catalog);
    let own_oid =
        if catalog.get_object(id)?.as_composite().is_some() { get_row_type_oid(id) } else { id };
    let has_acl = oid == own_oid && catalog.find_object_class(id) == Some(ObjectClass::Type);
    format_object_acl(id, catalog, host).filter(|_| has_acl)
}

/// Returns the `reloptions` of a view.
pub(super) fn format_view_options(id: Oid, catalog: &Catalog) -> Option<Vec<&'static str>> {
    let options = [
        (SecurityOption::Barrier, "security_barrier=true"),
        (SecurityOption::Invoker, "security_invoker=true"),
    ];
    let options =
        options.into_iter().filter(|&(option, _)| catalog.has_security_option(id, option));
    Some(Vec::from_iter(options.map(|(_, text)| text))).filter(|texts| !texts.is_empty())
}

/// Implements `aclexplode`.
pub fn explode_acl(
    array: &Value,
    catalog: &Catalog,
    owner_name: &str,
) -> SqlResult<Vec<Vec<Value>>> {
    let find_id = |name: &str| match name.strip_prefix('"').and_then(|name| name.strip_suffix('"'))
    {
        _ if name.is_empty() => Ok(PUBLIC_ROLE_ID),
        Some(name) => Ok(catalog.resolve_role(&name.replace("\"\"", "\""), owner_name)?.id),
        None => catalog.resolve_role(name, owner_name).map(|role| role.id),
    };
    let mut rows = Vec::new();
    let items = if let Value::Array(items) = array { &items[..] } else { &[] };
    for text in items.iter().map(|item| item.as_str().unwrap_or_default()) {
        let create_error = || sql_error!(INVALID_TEXT_REPRESENTATION, "invalid aclitem \"{text}\"");
        let mut is_quoted = false;
        let parts = Vec::from_iter(text.split(|character| {
            is_quoted ^= character == '"';
            !is_quoted && matches!(character, '=' | '/')
        }));
        let [grantee, letters, grantor] = parts[..] else { return Err(create_error()) };
        let ids = [find_id(grantor)?, find_id(grantee)?].map(|id| Value::Int(id.into()));
        for (index, letter) in letters.char_indices().filter(|&(_, letter)| letter != '*') {
            let privilege = Privileges::from_letter(letter).ok_or_else(create_error)?;
            let is_grantable = Value::Bool(letters[index + 1..].starts_with('*'));
            let keywords = privilege.list_members().map(|(_, keyword, _)| keyword.into());
            rows.push(ids.iter().cloned().chain(keywords).chain([is_grantable]).collect());
        }
    }
    Ok(rows)
}

/// Returns whether `information_schema` shows the relation, or its column, to the current role.
pub(super) fn is_accessible(id: Oid, column_id: Option<ColumnId>, catalog: &Catalog) -> bool {
    let (privileges, column_ids) = match &column_id {
        Some(column_id) => (Privileges::COLUMN, std::slice::from_ref(column_id)),
        None => (ObjectClass::Table.get_privileges(), &[][..]),
    };
    catalog.get_object(id).is_none()
        || catalog.owns_object(id)
        || catalog.has_column_privilege(catalog.get_role_id(), id, privileges, column_ids)
}

pub(super) fn format_role_settings(role: &Role) -> Option<Vec<String>> {
    let assignments = role.list_settings().map(|(name, value)| format!("{name}={value}"));
    (!role.settings.is_empty()).then(|| assignments.collect())
}

fn get_expiry(role: &Role) -> Option<Value> {
    role.valid_until.map(|time| Value::Timestamptz(Timestamp(time)))
}

pub(super) fn get_class_code(class: ObjectClass) -> &'static str {
    match class {
        ObjectClass::Table => "r",
        ObjectClass::Sequence => "S",
        ObjectClass::Function => "f",
        ObjectClass::Type => "T",
        ObjectClass::Schema => "n",
        ObjectClass::Database => "d",
    }
}

/// Returns the keyword and the code of the command.
fn describe_command(policy: &Policy) -> (&'static str, String) {
    let member = policy.command.and_then(|command| command.list_members().next());
    member.map_or(("ALL", "*".to_owned()), |(_, keyword, letter)| (keyword, letter.to_string()))
}

fn format_condition(query: &Option<StoredQuery>, catalog: &Catalog) -> SqlResult<Option<String>> {
    query.as_ref().map(|query| format_policy_condition(query, catalog)).transpose()
}

/// A row of the views of privileges in `information_schema`.
struct Grant<'a> {
    object_id: Oid,
    object_name: &'a str,
    column_name: Option<&'a str>,
    grantor_id: Oid,
    grantee_id: Oid,
    keyword: &'static str,
    is_grantable: bool,
}

/// Returns the grants on the objects of `class` that involve the current role or `PUBLIC`. Those
/// `by_column` include the grants on whole relations.
fn list_grants(catalog: &Catalog, class: ObjectClass, by_column: bool) -> Vec<Grant<'_>> {
    let is_enabled =
        |id| id == PUBLIC_ROLE_ID || catalog.has_privileges_of(catalog.get_role_id(), id);
    let mut grants = Vec::new();
    for object in catalog.get_objects() {
        let object_id = object.get_id();
        let object_name = match object {
            _ if catalog.find_object_class(object_id) != Some(class) => continue,
            Object::Function(function) => &*function.name,
            _ => object.get_type_name().unwrap_or_default(),
        };
        let security = catalog.get_security(object_id);
        let columns = match by_column {
            true => catalog.list_columns(object_id).into_iter().map(Some).collect(),
            false => vec![None],
        };
        for column in columns {
            let mut acl = security.get_acl(class);
            let column_acl = column.and_then(|(id, _)| security.column_acls.get(&id));
            acl.add_items(column_acl.into_iter().flat_map(Acl::get_items).copied());
            count_infallible_steps(4 * acl.get_items().len());
            let mask = if by_column { Privileges::COLUMN } else { class.get_privileges() };
            let items = acl.get_items().iter();
            for item in
                items.filter(|item| is_enabled(item.grantor_id) || is_enabled(item.grantee_id))
            {
                let is_owner = item.grantee_id == security.owner_id;
                grants.extend((item.privileges & mask).list_members().map(
                    |(privilege, keyword, _)| Grant {
                        object_id,
                        object_name,
                        column_name: column.map(|(_, name)| name),
                        grantor_id: item.grantor_id,
                        grantee_id: item.grantee_id,
                        keyword,
                        is_grantable: is_owner || item.grant_options.contains(privilege),
                    },
                ));
            }
        }
    }
    grants
}

/// The `role_*_grants` views omit what only a grant to `PUBLIC` makes visible.
fn involves_current_role(grant: &Grant, catalog: &Catalog) -> bool {
    let is_enabled =
        |id| id != PUBLIC_ROLE_ID && catalog.has_privileges_of(catalog.get_role_id(), id);
    is_enabled(grant.grantor_id) || is_enabled(grant.grantee_id)
}

fn format_grantee(id: Oid, catalog: &Catalog, host: &dyn SessionHost) -> String {
    if id == PUBLIC_ROLE_ID { "PUBLIC".to_owned() } else { format_role(id, catalog, host) }
}

/// Defines a view of privileges, with the columns that name the object after `grantee`.
macro_rules! define_grant_view {
    ($name:literal $oid:literal, $class:ident, $by_column:literal, $has_public:literal,
        |$catalog:ident, $host:ident, $grant:ident| { $($object:tt)* } { $($rest:tt)* }) => {
        define_relation!(Information $name $oid |$catalog, $host|
            for $grant in list_grants($catalog, ObjectClass::$class, $by_column).into_iter()
                .filter(|grant| $has_public || involves_current_role(grant, $catalog)) => {
            grantor: Name = format_role($grant.grantor_id, $catalog, $host),
            grantee: Name = format_grantee($grant.grantee_id, $catalog, $host),
            $($object)*
            privilege_type: Varchar = $grant.keyword,
            is_grantable: Varchar = format_flag($grant.is_grantable),
            $($rest)*
        })
    };
    (tables $name:literal $oid:literal, $has_public:literal) => {
        define_grant_view!($name $oid, Table, false, $has_public, |catalog, host, grant| {
            table_catalog: Name = host.get_database_name(),
            table_schema: Name = catalog.get_schema_name(grant.object_id),
            table_name: Name = grant.object_name,
        } { with_hierarchy: Varchar = format_flag(grant.keyword == "SELECT"), })
    };
    (columns $name:literal $oid:literal, $has_public:literal) => {
        define_grant_view!($name $oid, Table, true, $has_public, |catalog, host, grant| {
            table_catalog: Name = host.get_database_name(),
            table_schema: Name = catalog.get_schema_name(grant.object_id),
            table_name: Name = grant.object_name,
            column_name: Name = grant.column_name,
        } {})
    };
    (routines $name:literal $oid:literal, $has_public:literal) => {
        define_grant_view!($name $oid, Function, false, $has_public, |catalog, host, grant| {
            specific_catalog: Name = host.get_database_name(),
            specific_schema: Name = catalog.get_schema_name(grant.object_id),
            specific_name: Name = format!("{}_{}", grant.object_name, grant.object_id),
            routine_catalog: Name = host.get_database_name(),
            routine_schema: Name = catalog.get_schema_name(grant.object_id),
            routine_name: Name = grant.object_name,
        } {})
    };
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_roles" 12000 |catalog, host| for role in catalog.list_roles() => {
        rolname: Name = format_role(role.id, catalog, host),
        rolsuper: Bool = false,
        rolinherit: Bool = role.has_attribute(RoleAttribute::Inherit),
        rolcreaterole: Bool = role.has_attribute(RoleAttribute::CreateRole),
        rolcreatedb: Bool = role.has_attribute(RoleAttribute::CreateDatabase),
        rolcanlogin: Bool = role.has_attribute(RoleAttribute::Login),
        rolreplication: Bool = role.has_attribute(RoleAttribute::Replication),
        rolconnlimit: Int4 = role.connection_limit,
        rolpassword: Text = "********",
        rolvaliduntil: Timestamptz = get_expiry(role),
        rolbypassrls: Bool = role.has_attribute(RoleAttribute::BypassRowSecurity),
        rolconfig: [Text] = format_role_settings(role),
        oid: Oid = role.id,
    }),
    define_relation!(System "pg_user" 12014 |catalog, host|
        for role in catalog.list_roles().filter(|role| role.has_attribute(RoleAttribute::Login)) => {
        usename: Name = format_role(role.id, catalog, host),
        usesysid: Oid = role.id,
        usecreatedb: Bool = role.has_attribute(RoleAttribute::CreateDatabase),
        usesuper: Bool = false,
        userepl: Bool = role.has_attribute(RoleAttribute::Replication),
        usebypassrls: Bool = role.has_attribute(RoleAttribute::BypassRowSecurity),
        passwd: Text = "********",
        valuntil: Timestamptz = get_expiry(role),
        useconfig: [Text] = format_role_settings(role),
    }),
    define_relation!(System "pg_auth_members" 1261 |catalog, _|
        for (role, (id, membership)) in catalog.list_roles()
            .flat_map(|role| role.memberships.iter().map(move |entry| (role, entry)))
            .filter(|(_, (id, _))| **id != celldb_sql_catalog::DATABASE_OWNER_ROLE_ID) => {
        roleid: Oid = *id,
        member: Oid = role.id,
        grantor: Oid = membership.grantor_id,
        admin_option: Bool = membership.has_admin_option,
    }),
    define_relation!(System "pg_default_acl" 826 |catalog, host|
        for (index, (role, ((schema_id, class), acl))) in catalog.list_roles()
            .flat_map(|role| role.default_acls.iter().map(move |entry| (role, entry)))
            .enumerate() => {
        oid: Oid = get_row_oid(index),
        defaclrole: Oid = role.id,
        defaclnamespace: Oid = *schema_id,
        defaclobjtype: Char = get_class_code(*class),
        defaclacl: [Text] = format_acl(acl, catalog, host),
    }),
    define_relation!(System "pg_policy" 3256 |catalog, _| for policy in catalog.list_policies() => {
        oid: Oid = policy.id,
        polname: Name = &policy.name,
        polrelid: Oid = policy.table_id,
        polcmd: Char = describe_command(policy).1,
        polpermissive: Bool = policy.is_permissive,
        polroles: [Oid] = policy.role_ids.clone(),
        polqual: Text = format_condition(&policy.filter, catalog)?,
        polwithcheck: Text = format_condition(&policy.check, catalog)?,
    }),
    define_relation!(System "pg_policies" 12018 |catalog, host| for policy in catalog.list_policies() => {
        schemaname: Name = catalog.get_schema_name(policy.table_id),
        tablename: Name = &catalog.get_table(policy.table_id)?.name,
        policyname: Name = &policy.name,
        permissive: Text = if policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" },
        roles: [Name] = {
            let format = |&id| match id {
                PUBLIC_ROLE_ID => "public".to_owned(),
                _ => format_role(id, catalog, host),
            };
            Vec::from_iter(std::collections::BTreeSet::from_iter(policy.role_ids.iter().map(format)))
        },
        cmd: Text = describe_command(policy).0,
        qual: Text = format_condition(&policy.filter, catalog)?,
        with_check: Text = format_condition(&policy.check, catalog)?,
    }),
    define_relation!(Information "enabled_roles" 13325 |catalog, host|
        for role in catalog.list_roles()
            .filter(|role| catalog.has_privileges_of(catalog.get_role_id(), role.id)) => {
        role_name: Name = format_role(role.id, catalog, host),
    }),
    define_grant_view!(tables "table_privileges" 13416, true),
    define_grant_view!(tables "role_table_grants" 13421, false),
    define_grant_view!(columns "column_privileges" 13285, true),
    define_grant_view!(columns "role_column_grants" 13344, false),
    define_grant_view!(routines "routine_privileges" 13353, true),
    define_grant_view!(routines "role_routine_grants" 13358, false),
];
