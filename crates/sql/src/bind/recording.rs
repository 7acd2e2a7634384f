//! Collects the [`Bindings`] of a definition while it is bound for the first time.

use std::collections::BTreeMap;
use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, TimeContext, TimeZone, Type, format_text, parse_text};

use super::{Binder, Parameters};
use crate::catalog::{Bindings, BoundLiteral, Catalog, Item};

#[derive(Clone, Debug, Default)]
pub(crate) struct Recording {
    /// Lacks the `time_literals`, because a binder has no session that could give them values.
    pub bindings: Bindings,
    /// The text and the type of each literal that depends on the time or the time zone.
    pub(super) time_literals: BTreeMap<u32, (String, Type)>,
    /// The type of each string literal, or `None` for one with several, as `BETWEEN` can give it.
    pub(super) literal_types: BTreeMap<u32, Option<Type>>,
    /// A literal needs a binding, but has several types.
    has_ambiguous_literal: bool,
    /// The text has `(value).*`, for which no binding lists the fields.
    pub(super) expands_row_value: bool,
    /// See [`Usage::uses_search_path`](super::Usage::uses_search_path).
    pub uses_search_path: bool,
}

impl Recording {
    /// Runs `bind`, and returns what it has resolved.
    pub fn create<T>(
        catalog: &Catalog,
        parameters: Parameters,
        bind: impl FnOnce(&mut Binder) -> SqlResult<T>,
    ) -> SqlResult<Self> {
        let mut binder = Binder::new(catalog, parameters);
        binder.findings.usage.recording = Some(Box::default());
        bind(&mut binder)?;

        let usage = binder.findings.usage;
        let mut recording = *usage.recording.unwrap_or_default();
        let objects = usage.object_ids.into_iter().filter_map(|id| catalog.find_item(id));
        let columns = usage.table_columns.into_iter().map(|(id, column)| Item::Column(id, column));
        recording.bindings.dependencies = objects.chain(columns).collect();
        recording.uses_search_path = usage.uses_search_path;
        recording.remove_ambiguous_literals();
        Ok(recording)
    }

    fn remove_ambiguous_literals(&mut self) {
        for (position, _) in self.literal_types.iter().filter(|(_, found)| found.is_none()) {
            if self.time_literals.remove(position).is_some()
                | self.bindings.literals.remove(position).is_some()
            {
                self.has_ambiguous_literal = true;
            }
        }
    }

    /// Returns the bindings of a definition that is created in the session `context`.
    pub fn finish(&self, context: &dyn TimeContext) -> SqlResult<Rc<Bindings>> {
        if self.has_ambiguous_literal {
            return Err(SqlError::unsupported(
                "a literal with several types in a stored definition",
            )
            .with_hint("Cast the literal to one type."));
        }
        if self.expands_row_value {
            return Err(SqlError::unsupported(
                "expanding a row value with .* in a stored definition",
            ));
        }
        self.evaluate_time_literals(context).map(Rc::new)
    }

    /// Returns the bindings, with the values that the time literals have in the session `context`.
    pub fn evaluate_time_literals(&self, context: &dyn TimeContext) -> SqlResult<Bindings> {
        let mut bindings = self.bindings.clone();
        for (&position, (text, data_type)) in &self.time_literals {
            let text = format_text(&parse_text(text, *data_type, context)?, &TimeZone::default());
            bindings.literals.insert(position, BoundLiteral::Time(text));
        }
        Ok(bindings)
    }
}

impl Binder<'_> {
    pub(super) fn get_recording(&mut self) -> Option<&mut Recording> {
        self.findings.usage.recording.as_deref_mut()
    }
}
