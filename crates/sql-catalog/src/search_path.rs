//! The schemas in which a session looks for a name without one.

use std::sync::Arc;

use crate::{
    PUBLIC_SCHEMA, SessionRoles, TEMPORARY_SCHEMA, format_temporary_schema, parse_temporary_schema,
};

/// Names of schemas, which need not exist, and the roles that decide which of them are usable. Without
/// roles, the current role is the database's owner.
#[derive(Clone, Debug)]
pub struct SearchPath(pub Arc<[String]>, pub Option<Arc<SessionRoles>>);

impl Default for SearchPath {
    fn default() -> Self {
        Self([PUBLIC_SCHEMA.to_owned()].into(), None)
    }
}

impl SearchPath {
    /// `setting` is the value of `search_path` in the session with `session_key`. `user` is the
    /// name of the login, or of the definer in `roles`.
    pub fn new(setting: &str, user: &str, session_key: u128, roles: Option<SessionRoles>) -> Self {
        let selected = roles.as_ref().filter(|roles| roles.definer_id.is_none());
        let user = selected
            .and_then(|roles| roles.role.as_deref().or(roles.session_user.as_deref()))
            .unwrap_or(user);
        let mut names = split_schemas(setting);
        names.retain(|name| parse_temporary_schema(name).is_none());
        if !names.iter().any(|name| name == TEMPORARY_SCHEMA) {
            names.insert(0, TEMPORARY_SCHEMA.to_owned());
        }
        let expand_alias = |name: String| match name.as_str() {
            "$user" => user.to_owned(),
            TEMPORARY_SCHEMA => format_temporary_schema(session_key),
            _ => name,
        };
        Self(names.into_iter().map(expand_alias).collect(), roles.map(Arc::new))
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
