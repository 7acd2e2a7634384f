//! The passwords of roles. See `journal/roles.md`.
//!
//! They are rows of the catalog's table that are no part of the catalog, so databases that differ
//! only in them share their plans.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use celldb_protocol::map::ScramVerifier;
use celldb_sql_catalog::{CatalogWriter, Oid, get_password_row_id};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use serde::{Deserialize, Serialize};

use super::scram::compute_verifier;
use super::{Transaction, TransactionContext};
use crate::preemption::run_in_host;

const SCRAM_PREFIX: &str = "SCRAM-SHA-256$";

/// This type is in the disk format.
#[derive(Serialize, Deserialize)]
struct StoredPassword {
    /// The password scope of the database in which it was set. A restored copy has another one.
    scope: u64,
    verifier: ScramVerifier,
}

/// Parses PostgreSQL's form, `SCRAM-SHA-256$iterations:salt$stored_key:server_key`.
fn parse_verifier(text: &str) -> Option<ScramVerifier> {
    let parts = Vec::from_iter(text.strip_prefix(SCRAM_PREFIX)?.split(['$', ':']));
    let [iteration_count, salt, stored_key, server_key] = parts[..] else { return None };
    let decode = |text| BASE64_STANDARD.decode(text).ok();
    Some(ScramVerifier {
        iteration_count: iteration_count.parse().ok().filter(|&count| count > 0)?,
        salt: decode(salt)?.try_into().ok()?,
        stored_key: decode(stored_key)?.try_into().ok()?,
        server_key: decode(server_key)?.try_into().ok()?,
    })
}

/// As in PostgreSQL, `password` may already be hashed.
fn create_verifier(password: &str) -> SqlResult<ScramVerifier> {
    let is_md5 = |hash: &str| hash.len() == 32 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
    if password.strip_prefix("md5").is_some_and(is_md5) {
        return Err(SqlError::unsupported("a password that is hashed with MD5"));
    }
    if !password.starts_with(SCRAM_PREFIX) {
        return Ok(compute_verifier(password, rand::random()));
    }
    parse_verifier(password)
        .ok_or_else(|| SqlError::unsupported("a SCRAM verifier without a salt of 16 bytes"))
}

impl TransactionContext {
    pub(super) fn write_role_password(
        &self,
        role_id: Oid,
        password: Option<&str>,
    ) -> SqlResult<()> {
        let row_id = get_password_row_id(role_id);
        let Some(password) = password else { return self.delete_catalog_row(row_id) };
        let scope = self.session.context.get_password_scope().ok_or_else(|| {
            SqlError::unsupported("the password of a role before the cell has format version 7")
                .with_hint("Run celldb finish-upgrade.")
        })?;
        let stored = StoredPassword { scope, verifier: create_verifier(password)? };
        self.write_catalog_row(row_id, &postcard::to_stdvec(&stored).map_err(SqlError::internal)?)
    }
}

impl Transaction {
    /// Returns `None` if the role has no password, or one that was set in another database.
    pub fn read_role_password(&self, role_id: Oid) -> SqlResult<Option<ScramVerifier>> {
        let TransactionContext { storage, rows, session, .. } = &*self.context;
        let row_id = get_password_row_id(role_id);
        let row = run_in_host(|| storage.read_catalog_row(&*rows.get_catalog_snapshot()?, row_id))?;
        let stored = row.map(|bytes| postcard::from_bytes::<StoredPassword>(&bytes)).transpose();
        let stored = stored.map_err(|error| {
            sql_error!(DATA_CORRUPTED, "the password of role {role_id} is invalid: {error}")
        })?;
        let scope = session.context.get_password_scope();
        Ok(stored.filter(|stored| Some(stored.scope) == scope).map(|stored| stored.verifier))
    }

    /// Returns the number of sessions with the login role of this one, which is included.
    pub fn count_user_sessions(&self, catalog: &celldb_sql_catalog::Catalog) -> SqlResult<usize> {
        let context = &self.context.session.context;
        let (role_id, owner_name) = (context.get_login_role_id(), context.get_database_name());
        let sessions = self.context.session.list_sessions()?;
        let user_ids =
            sessions.iter().map(|session| session.user.find_role_id(catalog, &owner_name));
        Ok(user_ids.filter(|&id| id == Some(role_id)).count())
    }
}
