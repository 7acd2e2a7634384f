//! Gives [`Bindings`] to the definitions in a catalog of version 1 or 2, which stored only text.
//!
//! Each definition keeps the meaning that its names have when the catalog is loaded, which is the
//! meaning that the previous release gave it. The next schema change saves the result. The session
//! that created a definition is unknown, so its time literals follow the session that uses it
//! until the database gets a default time zone.

use std::mem::take;
use std::sync::Arc;

use celldb_sql_catalog::{
    Bindings, BoundLiteral, Catalog, ColumnId, Item, Object, Oid, Table, Trigger, View,
};
use celldb_sql_types::{
    FixedTimeContext, SqlResult, TimeZone, Timestamp, Type, check_interrupt, format_text,
    parse_text,
};

use crate::bind::Recording;
use crate::deparse::PrintStoredExpr;
use crate::schema_support::{create_stored_expression, record_query, record_trigger_condition};

pub fn bind_legacy_definitions(catalog: &mut Catalog) -> SqlResult<()> {
    // A view is bound after those that it uses, which may come later in the catalog.
    let mut views: Vec<_> = catalog.get_views().cloned().collect();
    while !views.is_empty() {
        let is_ready = |view: &View| {
            views.iter().all(|other| !view.legacy_usage.object_ids.contains(&other.id))
        };
        let mut view = views.remove(views.iter().position(is_ready).unwrap_or_default());
        bind_legacy_view(catalog, &mut view)?;
        catalog.put_object(Object::View(view));
    }
    for mut trigger in catalog.get_triggers().cloned().collect::<Vec<_>>() {
        bind_legacy_trigger(catalog, &mut trigger)?;
        catalog.put_object(Object::Trigger(trigger));
    }
    for mut object in catalog.get_objects().cloned().collect::<Vec<_>>() {
        let scope = match &object {
            Object::Table(table) => table.clone(),
            Object::Domain(domain) => domain.create_scope(),
            Object::Function(_) => Table::default(),
            _ => continue,
        };
        for stored in object.get_expressions_mut() {
            let bound = create_stored_expression(&stored.expr, &scope, catalog, None);
            if let Some(mut bound) = skip_invalid(bound)? {
                Arc::make_mut(&mut bound.bindings).has_legacy_comparisons =
                    stored.bindings.has_legacy_comparisons;
                *stored = bound;
            }
        }
        catalog.put_object(object);
    }
    Ok(())
}

/// Gives each [`BoundLiteral::LegacyTime`] the value that it has in `time_zone`.
pub fn bind_legacy_time_literals(catalog: &mut Catalog, time_zone: &TimeZone) -> SqlResult<()> {
    for mut object in catalog.get_objects().cloned().collect::<Vec<_>>() {
        let bindings = object.get_bindings_mut().into_iter().map(Arc::make_mut);
        for literal in bindings.flat_map(|bindings| bindings.literals.values_mut()) {
            if let BoundLiteral::LegacyTime(text, data_type) = literal
                && let Some(value) = evaluate_time_literal(text, *data_type, time_zone)
            {
                *literal = BoundLiteral::Time(value);
            }
        }
        if catalog.get_object(object.get_id()) == Some(&object) {
            continue;
        }
        for stored in object.get_expressions_mut() {
            *stored = stored.update_names(&catalog.with_default_search_path())?;
        }
        catalog.put_object(object);
    }
    Ok(())
}

fn bind_legacy_view(catalog: &Catalog, view: &mut View) -> SqlResult<()> {
    let usage = take(&mut view.legacy_usage);
    let mut visible_catalog = std::borrow::Cow::Borrowed(catalog);
    for (table_id, last_id) in usage.last_column_ids {
        if catalog.get_table(table_id)?.last_column_id > last_id {
            visible_catalog.to_mut().update_table(table_id, |table| {
                table.columns.retain(|column| column.id <= last_id);
                Ok(())
            })?;
        }
    }
    // A view or a function that the query uses may need the later columns.
    let recording = record_query(&view.query.query, &visible_catalog)
        .or_else(|_| record_query(&view.query.query, catalog));
    let bindings = skip_invalid(recording)?.map_or_else(
        || create_unbound(usage.object_ids, usage.table_columns),
        Recording::finish_legacy,
    );
    view.query.bindings = Arc::new(bindings);
    Ok(())
}

fn bind_legacy_trigger(catalog: &Catalog, trigger: &mut Trigger) -> SqlResult<()> {
    let (usage, table_id) = (take(&mut trigger.legacy_usage), trigger.table_id);
    let Some(mut condition) = trigger.condition.take() else { return Ok(()) };
    let columns = usage.column_ids.into_iter().map(|id| (table_id, id)).collect();
    let recording = skip_invalid(record_trigger_condition(trigger, &condition, catalog))?;
    let bindings = recording
        .map_or_else(|| create_unbound(usage.object_ids, columns), Recording::finish_legacy);
    condition.bindings = Some(Arc::new(bindings));
    trigger.condition = Some(condition);
    Ok(())
}
/// Returns the text of a [`BoundLiteral::LegacyTime`] such as `'now'`, which follows the clock.
pub fn find_clock_literal(bindings: &Bindings) -> Option<&str> {
    bindings.literals.values().find_map(|literal| match literal {
        BoundLiteral::LegacyTime(text, data_type) => {
            let value = evaluate_time_literal(text, *data_type, &TimeZone::default());
            value.is_none().then_some(text.as_str())
        }
        _ => None,
    })
}

/// Returns `None` for a literal such as `'now'`, because the time of its definition is unknown.
/// `data_type` is `Unknown` for a literal with several time types.
fn evaluate_time_literal(text: &str, data_type: Type, time_zone: &TimeZone) -> Option<String> {
    let (data_type, output_zone) = match data_type {
        // The types without a time zone ignore the offset of a local time.
        Type::Unknown => (Type::Timestamptz, time_zone.clone()),
        _ => (data_type, TimeZone::default()),
    };
    let evaluate = |transaction_time| {
        let context = FixedTimeContext { time_zone: time_zone.clone(), transaction_time };
        Some(format_text(&parse_text(text, data_type, &context).ok()?, &output_zone))
    };
    let value = evaluate(Timestamp(0))?;
    // The two times differ in the date and in the time of day.
    (evaluate(Timestamp::from_unix_micros(1_000_000))? == value).then_some(value)
}

/// Returns `None` for a definition that a schema change has broken. It must not keep the rest of
/// the catalog from loading.
fn skip_invalid<T>(result: SqlResult<T>) -> SqlResult<Option<T>> {
    result.map(Some).or_else(|_| check_interrupt().map(|()| None))
}

/// Returns bindings with which a definition is resolved by name at each use, as it was before.
fn create_unbound(object_ids: Vec<Oid>, columns: Vec<(Oid, ColumnId)>) -> Bindings {
    let columns = columns.into_iter().map(|(table_id, id)| Item::Column(table_id, id));
    let dependencies = object_ids.into_iter().map(Item::Object).chain(columns).collect();
    Bindings { dependencies, ..Bindings::default() }
}
