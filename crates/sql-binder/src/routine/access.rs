//! The routines of row security, and those that show the session's roles and client.

use celldb_sql_catalog::{INVALID_ROLE_ID, Oid, READER_ROLE_ID};
use celldb_sql_parser::ast::Privileges;
use celldb_sql_types::Type::{Bool, Inet, Int4, Name, Oid as OidType, Text};
use celldb_sql_types::Volatility::Stable;
use celldb_sql_types::{SqlError, SqlResult, SqlState, Type, Value, parse_text, sql_error};

use super::session::{NO_ARGUMENTS, SessionFunction, define};
use super::{Body, Builtin, Callee};
use crate::environment::Environment;
use crate::system_catalog::explode_acl;

/// Returns its first argument, the filter of a table's policies. The second is the row id.
pub static POLICY_FILTER: Builtin = Builtin {
    name: "row_security",
    volatility: Stable,
    is_strict: false,
    body: Body::Scalar(|_, arguments, _| Ok(arguments[0].clone())),
};

/// Fails with the message in its second argument, unless the first is true.
pub static POLICY_CHECK: Builtin = Builtin {
    name: "check_row_security",
    volatility: Stable,
    is_strict: false,
    body: Body::Scalar(|_, arguments, _| match arguments {
        [Value::Bool(true), _] => Ok(Value::Bool(true)),
        _ => Err(SqlError::new(
            SqlState::INSUFFICIENT_PRIVILEGE,
            arguments[1].as_str().unwrap_or_default(),
        )),
    }),
};

pub(super) const ACL_COLUMNS: &[(&str, Type)] =
    &[("grantor", OidType), ("grantee", OidType), ("privilege_type", Text), ("is_grantable", Bool)];

pub(super) static ACCESS_FUNCTIONS: &[SessionFunction] = &[
    define("current_user", NO_ARGUMENTS, Name, Stable, |_, _, environment| {
        format_role(environment.get_catalog().get_role_id(), environment)
    }),
    define("session_user", NO_ARGUMENTS, Name, Stable, |_, _, environment| {
        let roles = environment.get_host().get_session_roles(None);
        format_role(environment.get_catalog().find_session_role_id(roles.as_ref()), environment)
    }),
    define("inet_client_addr", NO_ARGUMENTS, Inet, Stable, |_, _, environment| {
        let address = environment.get_host().get_client_address();
        address.map_or(Ok(Value::Null), |address| {
            parse_text(&address.ip().to_canonical().to_string(), Inet, environment)
        })
    }),
    define("inet_client_port", NO_ARGUMENTS, Int4, Stable, |_, _, environment| {
        let address = environment.get_host().get_client_address();
        Ok(address.map_or(Value::Null, |address| Value::Int(address.port().into())))
    }),
    define("current_query", NO_ARGUMENTS, Text, Stable, |_, _, environment| {
        Ok(environment.get_host().get_current_query().map_or(Value::Null, Value::Text))
    }),
    SessionFunction {
        builtin: Builtin {
            name: "aclexplode",
            volatility: Stable,
            is_strict: true,
            body: Body::Set(|_, arguments, environment| {
                let owner_name = environment.get_host().get_database_name();
                let rows = explode_acl(&arguments[0], environment.get_catalog(), &owner_name)?;
                Ok(Box::new(rows.into_iter().map(Ok)))
            }),
        },
        signatures: &[&[Type::TEXT_ARRAY]],
        result_type: Type::Record,
    },
];

fn format_role(id: Oid, environment: &dyn Environment) -> SqlResult<Value> {
    let catalog = environment.get_catalog();
    if id == INVALID_ROLE_ID || catalog.find_role(id).is_none() {
        return Err(sql_error!(
            UNDEFINED_OBJECT,
            "the role of the session has been dropped or revoked"
        ));
    }
    Ok(Value::Text(catalog.format_role_name(id, &environment.get_host().get_database_name())))
}

/// Marks the `nextval` of an identity column, which needs no privilege.
pub const IDENTITY_OPTION: i64 = 1;

/// Fails unless the current role has any of `privileges` on the sequence that `callee` moves.
pub(super) fn check_sequence_change(
    callee: &Callee,
    sequence_id: Oid,
    privileges: Privileges,
    environment: &dyn Environment,
) -> SqlResult<()> {
    if callee.options == [IDENTITY_OPTION] {
        return Ok(());
    }
    let (catalog, host) = (environment.get_catalog(), environment.get_host());
    catalog.check_privilege(sequence_id, privileges).or_else(|denial| {
        // The read-only user gets the error of a read-only transaction.
        if host.get_login_role_id() == READER_ROLE_ID {
            host.check_writable(&format!("{}()", callee.get_name()))?;
        }
        Err(denial)
    })
}
