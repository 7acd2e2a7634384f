//! The routines through which a statement reads its [subplans](crate::tree::Subplan). The first
//! option of each is the index of the subplan.

use std::rc::Rc;

use celldb_sql_types::{SqlResult, Value, Volatility};

use super::{Body, Builtin, Callee};
use crate::environment::Environment;
use crate::execute::SubplanRuns;

const fn define(name: &'static str, body: Body) -> Builtin {
    Builtin { name, volatility: Volatility::Stable, is_strict: false, body }
}

/// Arguments: the inputs, and then a key of integers. The subplan runs once for each key.
pub static ROWS: Builtin = define(
    "subplan_rows",
    Body::Set(|callee, arguments, environment| {
        let rows =
            get_runs(callee, environment)?.get_rows(get_index(callee), &arguments, environment)?;
        Ok(rows.into_row_iterator(is_streamed(callee)))
    }),
);

/// Forgets the results of [`ROWS`], and returns true. Its argument is an outer column, so that
/// SQLite calls it whenever a correlated query starts.
pub static RESET: Builtin = define(
    "subplan_reset",
    Body::Scalar(|callee, _, environment| {
        get_runs(callee, environment)?.reset(get_index(callee));
        Ok(Value::Bool(true))
    }),
);

/// Arguments: the inputs. Second option: a column of the only row. The subplan runs again when a
/// column is read a second time.
pub static FIELD: Builtin = define(
    "subplan_field",
    Body::Scalar(|callee, arguments, environment| {
        let column_index = callee.options[1] as usize;
        get_runs(callee, environment)?.take_field(
            get_index(callee),
            column_index,
            arguments,
            environment,
        )
    }),
);

pub(super) static ALL: &[&Builtin] = &[&ROWS, &RESET, &FIELD];

/// The second option of [`ROWS`] if the subplan calls a volatile function of the user's, or locks
/// rows that a trigger may change.
pub const HAS_USER_CALL: i64 = 1;
/// The second option of [`ROWS`] or [`STORED_ROWS`](super::internal::STORED_ROWS) if the rows are the
/// outer loop of their reader in every plan.
pub const IS_STREAMED: i64 = 2;
/// The second option of [`ROWS`] if the subplan has no such call, but changes a sequence or a setting.
pub const HAS_SESSION_WRITE: i64 = 3;
/// The second option of [`ROWS`] if the subplan has neither, and locks rows for a write with a trigger.
pub const HAS_ROW_LOCK: i64 = 4;

pub(super) fn is_streamed(callee: &Callee) -> bool {
    callee.options.get(1) == Some(&IS_STREAMED)
}

/// Returns the index of the subplan that `callee` runs, if it runs one.
pub fn find_index(callee: &Callee) -> Option<usize> {
    [ROWS.name, FIELD.name].contains(&callee.get_name()).then(|| get_index(callee))
}

/// Returns whether skipping `callee` may skip a volatile call, even one that runs once.
pub fn may_have_effects(callee: &Callee) -> bool {
    callee.is_volatile() || find_index(callee).is_some()
}

fn get_index(callee: &Callee) -> usize {
    callee.options[0] as usize
}

fn get_runs(callee: &Callee, environment: &Environment) -> SqlResult<Rc<SubplanRuns>> {
    environment.subplans.borrow().clone().ok_or_else(|| callee.create_misuse_error())
}
