//! Names are resolved as if `search_path` were `pg_catalog, public`, so that a plan serves every
//! session. A statement is refused if the actual path would resolve one of its names differently.

use celldb_sql_types::{SqlError, SqlResult};

use crate::catalog::{USER_SCHEMA, check_search_path};
use crate::settings::split_schemas;

/// How the meaning of a statement depends on `search_path`.
#[derive(Clone, Copy, Debug, Default)]
pub struct SearchPathUsage {
    /// The name of a user's relation, type or function has no schema.
    pub finds_user_object: bool,
    /// A call without a schema matches a built-in function and a user's with the same signature.
    pub hides_user_function: bool,
}

impl SearchPathUsage {
    pub fn check_path(
        self,
        searches_user_schema: impl FnOnce() -> bool,
        get_search_path: impl FnOnce() -> Option<String>,
    ) -> SqlResult<()> {
        if self.hides_user_function && get_search_path().as_deref().is_some_and(prefers_user_schema)
        {
            return Err(SqlError::unsupported(
                "overriding a built-in function with public before pg_catalog in search_path",
            ));
        }
        check_search_path(self.finds_user_object, searches_user_schema)
    }
}

fn prefers_user_schema(search_path: &str) -> bool {
    let find_index = |name| split_schemas(search_path).position(|schema| schema == name);
    // Unless the path names it, pg_catalog comes first.
    find_index(USER_SCHEMA).is_some_and(|index| index < find_index("pg_catalog").unwrap_or(0))
}
