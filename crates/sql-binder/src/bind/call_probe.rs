//! Finds calls that compile, but whose constant arguments are refused when they run, such as a
//! regular expression with a look-ahead.
//!
//! A call is tried with samples for its other arguments. A refusal is due to the constants if every
//! sample gets it, and a call with samples for the constant strings does not.

use celldb_sql_types::{SqlError, SqlState, Value, Volatility, parse_text};

use super::Binder;
use crate::CompileContext;
use crate::routine::{Callee, Routine};
use crate::tree::{Expr, ExprKind};

/// The sample of a type is the first text of a list that it accepts.
const SAMPLE_TEXTS: [&[&str]; 2] =
    [&["1", "2001-01-01 01:01:01", "{1}"], &["2", "true", "2002-02-02 02:02:02", "{2}"]];

impl Binder<'_> {
    /// Sets [`Findings::refused_call`](super::Findings::refused_call) if `expr` is the first such call.
    pub(super) fn probe_call(&mut self, expr: &Expr) {
        if self.probes_calls
            && self.findings.refused_call.is_none()
            && let ExprKind::Call { callee, arguments } = &expr.kind
            && callee.volatility != Volatility::Volatile
        {
            self.findings.refused_call = self.find_constant_refusal(callee, arguments);
        }
    }

    fn find_constant_refusal(&self, callee: &Callee, arguments: &[Expr]) -> Option<SqlError> {
        let context = &CompileContext::new(self.catalog);
        let find_refusal = |texts: &[&str], keeps_strings: bool| {
            let get_value = |argument: &Expr| match self.compute_argument(argument) {
                Some(value)
                    if keeps_strings || !matches!(value, Value::Text(_) | Value::Array(_)) =>
                {
                    Some(value)
                }
                _ => {
                    texts.iter().find_map(|text| parse_text(text, argument.data_type, context).ok())
                }
            };
            let values = arguments.iter().map(get_value).collect::<Option<Vec<_>>>()?;
            let error = match callee.routine {
                Routine::Function(function) if callee.returns_set() => {
                    function.open_rows(&values, context).err()
                }
                _ if callee.find_accumulator().is_some() => None,
                _ => callee.call_without_host(&values, self.catalog, context)?.err(),
            };
            error.filter(|error| error.state == SqlState::FEATURE_NOT_SUPPORTED)
        };
        let refusal = find_refusal(SAMPLE_TEXTS[0], true)?;
        let is_same =
            |other: Option<SqlError>| other.is_some_and(|other| other.message == refusal.message);
        let is_due_to_constants = is_same(find_refusal(SAMPLE_TEXTS[1], true))
            && !is_same(find_refusal(SAMPLE_TEXTS[0], false));
        is_due_to_constants.then_some(refusal)
    }

    /// Returns the value of a constant, or of a call on constants such as an array.
    fn compute_argument(&self, argument: &Expr) -> Option<Value> {
        match &argument.skip_relabeling().kind {
            ExprKind::Constant(value) => Some(value.clone()),
            ExprKind::Call { callee, arguments } if callee.volatility == Volatility::Immutable => {
                let values = arguments.iter().map(|argument| self.compute_argument(argument));
                callee.fold(&values.collect::<Option<Vec<_>>>()?, self.catalog)?.ok()
            }
            _ => None,
        }
    }
}
