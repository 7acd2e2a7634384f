//! The schemas in which a session looks for a name without one.

use std::sync::Arc;

use celldb_sql_types::quote_identifier;

use crate::{
    Catalog, PUBLIC_SCHEMA, SessionRoles, TEMPORARY_SCHEMA, USER_SCHEMA_SETTING,
    format_temporary_schema, parse_temporary_schema,
};

const USER_ALIAS: &str = "$user";

/// Names of schemas, which need not exist, and the roles that decide which of them are usable. Without
/// roles, the current role is the database's owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SearchPath(Arc<Names>, pub Option<Arc<SessionRoles>>);

#[derive(Debug, PartialEq, Eq)]
struct Names {
    schemas: Vec<String>,
    /// The name of the database's owner, if the path has no roles.
    login: String,
}

impl Default for SearchPath {
    fn default() -> Self {
        Self(
            Arc::new(Names { schemas: vec![PUBLIC_SCHEMA.to_owned()], login: String::new() }),
            None,
        )
    }
}

impl SearchPath {
    /// `setting` is the value of `search_path` in the session with `session_key`. `login_name`
    /// replaces `$user` if there are no `roles`.
    pub fn new(
        setting: &str,
        login_name: &str,
        session_key: u128,
        roles: Option<SessionRoles>,
    ) -> Self {
        let mut names = split_schemas(setting);
        names.retain(|name| parse_temporary_schema(name).is_none());
        if !names.iter().any(|name| name == TEMPORARY_SCHEMA) {
            names.insert(0, TEMPORARY_SCHEMA.to_owned());
        }
        let expand_alias = |name: String| match name.as_str() {
            TEMPORARY_SCHEMA => format_temporary_schema(session_key),
            _ => name,
        };
        let schemas = names.into_iter().map(expand_alias).collect();
        Self(Arc::new(Names { schemas, login: login_name.to_owned() }), roles.map(Arc::new))
    }

    pub fn count_bytes(&self) -> usize {
        self.0.schemas.iter().map(|name| size_of::<String>() + name.len()).sum()
    }
}

impl Catalog {
    /// Like [`Catalog::replace_search_path`]. `$user` is the present name of the current role, apart
    /// from [`USER_SCHEMA_SETTING`].
    pub fn apply_search_path(&self, SearchPath(names, roles): &SearchPath) -> Option<Self> {
        let owner_schema = self.get_settings().values.get(USER_SCHEMA_SETTING);
        let user = match roles {
            Some(roles) => {
                let owner_schema = owner_schema.unwrap_or(&roles.owner_name);
                &self.format_role_name(self.get_role_id(), owner_schema)
            }
            None => owner_schema.unwrap_or(&names.login),
        };
        self.select_schemas(
            names.schemas.iter().map(|name| if name == USER_ALIAS { user } else { name }),
        )
    }

    /// Returns the value `setting` of `search_path` with the schema of [`USER_SCHEMA_SETTING`] written
    /// out, for a dump that lacks that setting. Returns `None` if the dump does not need it.
    pub fn expand_user_schema(&self, setting: &str, owner_name: &str) -> Option<String> {
        let schema = self.get_settings().values.get(USER_SCHEMA_SETTING)?;
        let mut names = split_schemas(setting);
        let index = names.iter().position(|name| name == USER_ALIAS)?;
        if self.has_schema(owner_name) {
            names
                .iter_mut()
                .filter(|name| *name == USER_ALIAS)
                .for_each(|name| name.clone_from(schema));
        } else if self.has_schema(schema) {
            // The alias stays, so that other roles still find their own schemas.
            names.insert(index + 1, schema.clone());
        } else {
            return None;
        }
        Some(Vec::from_iter(names.iter().map(|name| quote_identifier(name))).join(", "))
    }
}

/// Returns the names in a value of `search_path`.
pub fn split_schemas(setting: &str) -> Vec<String> {
    let mut is_quoted = false;
    let names = setting.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let unquote = |name: &str| match name.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'))
    {
        Some(content) => content.replace("\"\"", "\""),
        None => name.to_ascii_lowercase(),
    };
    names.map(str::trim).map(unquote).collect()
}
