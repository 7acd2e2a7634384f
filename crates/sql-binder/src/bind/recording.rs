//! Collects the [`Bindings`] of a definition while it is bound for the first time.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_sql_catalog::{Bindings, BoundLiteral, Catalog, Item, Oid};
use celldb_sql_types::{
    Category, SqlError, SqlResult, TimeContext, TimeZone, Type, Value, build_record, format_text,
    parse_text, split_record,
};

use super::{Binder, Parameters};
use crate::environment::Environment;
use crate::tree::Expr;

#[derive(Clone, Debug, Default)]
pub struct Recording {
    /// Lacks the `time_literals`, because a binder has no session that could give them values.
    pub bindings: Bindings,
    /// The text of each literal that depends on the time or the time zone.
    pub(super) time_literals: BTreeMap<u32, String>,
    /// The same for the literals of row types.
    pub(super) row_literals: BTreeMap<u32, RowLiteral>,
    /// The distinct types of each string literal. The left operand of `BETWEEN` can have two.
    pub(super) literal_types: BTreeMap<u32, Vec<Type>>,
    /// A label or an object's name also has another type, so no binding can replace it.
    has_ambiguous_literal: bool,
    /// The text has `(value).*`, for which no binding lists the fields.
    pub(super) expands_row_value: bool,
    /// The positions of the row constructors with a `*`, whose text has no item for each field.
    pub(super) expanding_rows: Vec<u32>,
    /// The fields to which they are cast. Commit 84ff84c6 cannot print the text without one of these.
    pub(super) expanded_fields: Vec<Item>,
    /// A part of the text that commit 84ff84c6 would bind differently.
    pub(super) new_feature: Option<&'static str>,
    /// The text is that of a view, whose row values can follow changes of their types.
    pub(crate) is_view: bool,
}

/// A string literal for a row type, or for an array of one.
#[derive(Clone, Debug)]
pub(super) struct RowLiteral {
    pub text: String,
    pub field_types: Vec<Type>,
    pub is_array: bool,
}

impl RowLiteral {
    /// Returns the text with the values that its times have in the session `context`.
    pub fn evaluate_times(&self, context: &dyn TimeContext) -> SqlResult<String> {
        let evaluate_field = |(field, &data_type): (Option<String>, &Type)| {
            let value = match field {
                Some(text) if is_time(&data_type.get_element_type().unwrap_or(data_type)) => {
                    parse_text(&text, data_type, context)?
                }
                field => field.map_or(Value::Null, Value::Text),
            };
            Ok((String::new(), data_type, value))
        };
        let evaluate_row = |row: Value| {
            // A malformed row fails when the statement runs.
            let fields = row
                .as_str()
                .and_then(split_record)
                .filter(|fields| fields.len() == self.field_types.len());
            let Some(fields) = fields else { return Ok(row) };
            fields
                .into_iter()
                .zip(&self.field_types)
                .map(evaluate_field)
                .collect::<SqlResult<Vec<_>>>()
                .and_then(build_record)
        };
        let value = match self
            .is_array
            .then(|| parse_text(&self.text, Type::TEXT_ARRAY, context))
            .transpose()?
        {
            Some(Value::Array(rows)) => {
                Value::Array(rows.into_iter().map(evaluate_row).collect::<SqlResult<_>>()?)
            }
            _ => evaluate_row(Value::Text(self.text.clone()))?,
        };
        Ok(format_text(&value, &TimeZone::default()))
    }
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
        recording.remove_ambiguous_literals();
        Ok(recording)
    }

    fn remove_ambiguous_literals(&mut self) {
        let literals = &mut self.bindings.literals;
        let literal_count = literals.len();
        literals.retain(|position, _| self.literal_types[position].len() == 1);
        self.has_ambiguous_literal = literals.len() < literal_count;
    }

    /// Returns the bindings of a definition that was created in an unknown session.
    pub fn finish_legacy(mut self) -> Bindings {
        for (position, text) in self.time_literals {
            let data_type = match &self.literal_types[&position][..] {
                &[data_type] => data_type,
                types if types.iter().all(is_time) => Type::Unknown,
                _ => continue,
            };
            self.bindings.literals.insert(position, BoundLiteral::LegacyTime(text, data_type));
        }
        self.bindings
    }

    /// Returns the bindings of a definition that is created in the session of `environment`.
    pub fn finish(&self, environment: &dyn Environment) -> SqlResult<Arc<Bindings>> {
        if self.has_ambiguous_literal {
            return Err(create_ambiguity_error());
        }
        if self.expands_row_value {
            return Err(SqlError::unsupported(
                "expanding a row value with .* in a stored definition",
            ));
        }
        let (host, mut bindings) =
            (environment.get_host(), self.evaluate_time_literals(environment)?);
        if let Some(feature) = self.new_feature.filter(|_| !environment.is_reload_check()) {
            host.check_upgrade_finished(feature)?;
        }
        if !host.is_upgrade_finished() {
            bindings.dependencies.extend(&self.expanded_fields);
        }
        Ok(Arc::new(bindings))
    }

    /// Returns the bindings, with the values that the time literals have in the session `context`.
    pub fn evaluate_time_literals(&self, context: &dyn TimeContext) -> SqlResult<Bindings> {
        let mut bindings = self.bindings.clone();
        for (&position, text) in &self.time_literals {
            let (data_type, time_zone) = match &self.literal_types[&position][..] {
                &[data_type] => (data_type, TimeZone::default()),
                // The types without a time zone ignore the offset of a local time.
                types if types.iter().all(is_time) => (Type::Timestamptz, context.get_time_zone()),
                _ => return Err(create_ambiguity_error()),
            };
            let text = format_text(&parse_text(text, data_type, context)?, &time_zone);
            bindings.literals.insert(position, BoundLiteral::Time(text));
        }
        for (&position, literal) in &self.row_literals {
            bindings
                .literals
                .insert(position, BoundLiteral::Time(literal.evaluate_times(context)?));
        }
        Ok(bindings)
    }
}

fn is_time(data_type: &Type) -> bool {
    data_type.get_category() == Category::DateTime
}

fn create_ambiguity_error() -> SqlError {
    SqlError::unsupported("storing or preparing a literal that has several types")
        .with_hint("Cast the literal to one type.")
}

impl Binder<'_> {
    pub(crate) fn get_recording(&mut self) -> Option<&mut Recording> {
        self.findings.usage.recording.as_deref_mut()
    }

    /// Follows the use of `relation_id` for the elements of `array`. Commit 84ff84c6 knows the elements
    /// only of an array whose type names them.
    pub(super) fn record_element_relation(&mut self, array: &Expr, relation_id: Option<Oid>) {
        if relation_id.is_some()
            && self.catalog.find_element_composite(array.get_type()).is_none()
            && let Some(recording) = self.get_recording()
        {
            recording.new_feature = Some("a use of the fields of an array of rows");
        }
    }

    /// Follows the binding of `node`. Commit 84ff84c6 ignores the types of some fields that it compares.
    pub(crate) fn record_comparison(&mut self, node: &Expr) {
        if self.has_typed_comparison(node) {
            self.record_new_comparison();
        }
    }

    pub(super) fn record_new_comparison(&mut self) {
        if let Some(recording) = self.get_recording() {
            recording.new_feature = Some("this comparison of records");
        }
    }
}
