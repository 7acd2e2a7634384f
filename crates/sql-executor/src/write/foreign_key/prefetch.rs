//! Fetches the pages that the next checks of foreign keys will read, with one round trip per level.

use std::sync::Arc;

use celldb_sql_catalog::physical::KeySearch;
use celldb_sql_catalog::{Index, Oid};
use celldb_sql_types::SqlResult;
use celldb_transaction::{AccessPath, Direction, Key, TableSchema};

use super::find_constraint;
use crate::environment::Environment;
use crate::statement::{has_same_form, list_full_indexes};
use crate::table_schema::create_table_schema;
use crate::write::event_log::{Event, EventKind, EventLog, EventReader};

const EVENTS_PER_BATCH: usize = 64;

/// Reads ahead in one log of events.
#[derive(Default)]
pub(in crate::write) struct KeyPrefetcher {
    reader: EventReader,
    schemas: Vec<Arc<TableSchema>>,
}

impl KeyPrefetcher {
    /// Precedes the check of the event at `position`, unless an earlier batch has included it.
    pub fn prefetch_batch(
        &mut self,
        log: &EventLog,
        position: usize,
        environment: &Environment,
    ) -> SqlResult<()> {
        if position < self.reader.position || !environment.host.should_prefetch() {
            return Ok(());
        }
        let Self { reader, schemas } = self;
        reader.position = position;
        let mut searches = Vec::new();
        for _ in 0..EVENTS_PER_BATCH {
            let Some(event) = reader.read_event(log, log.get_end())? else { break };
            searches.extend(predict_search(&event, schemas, environment));
        }
        if searches.len() > 1 { environment.host.prefetch_searches(&searches) } else { Ok(()) }
    }
}

/// Returns the search for the key of `event` in the other table, if that has an index for it.
fn predict_search(
    event: &Event,
    schemas: &mut Vec<Arc<TableSchema>>,
    environment: &Environment,
) -> Option<KeySearch> {
    let catalog = environment.catalog;
    let (table, constraint) = find_constraint(&event.header, catalog)?;
    let parent = catalog.get_table(constraint.referenced_table_id).ok()?;
    let sides = [(table, &constraint.column_ids), (parent, &constraint.referenced_column_ids)];
    let (key, (written, written_ids), (searched, searched_ids)) = match event.header.kind {
        EventKind::ReferencingKey => (event.new_values, sides[0], sides[1]),
        EventKind::ReferencedKey => (event.old_values, sides[1], sides[0]),
        _ => return None,
    };
    let create_prefix = |index: &Index| {
        let fields = index.keys.get(..key.len())?.iter().map(|index_key| {
            let column = searched.find_key_column(index_key)?;
            let position = searched_ids.iter().position(|&id| id == column.id)?;
            let written_type = written.get_column(written_ids[position]).ok()?.data_type;
            let value = Some(&key[position]).filter(|value| {
                !value.is_null() && has_same_form([written_type, column.data_type])
            })?;
            KeySearch::encode_field(value, written_type, environment)
        });
        Some((index.id, fields.collect::<Option<Key>>()?))
    };
    let (index_id, prefix): (Oid, _) = list_full_indexes(searched).find_map(create_prefix)?;
    if schemas.iter().all(|schema| schema.id != searched.id) {
        schemas.push(create_table_schema(searched, catalog).ok()?);
    }
    let table = Arc::clone(schemas.iter().find(|schema| schema.id == searched.id)?);
    let number = table.indexes.iter().position(|index| index.id == index_id);
    let path = number.map_or(AccessPath::Table, AccessPath::Index);
    Some(KeySearch { table, path, prefix, direction: Direction::Forward, needs_row: true })
}
