//! Converts the stored changes to the messages of `pgoutput`.

use std::sync::Arc;

use celldb_postgres_wire::Reader;
use celldb_postgres_wire::pgoutput::{Change, Column, Field, Message, Relation, Row};
use celldb_protocol::session::StreamPosition;
use celldb_sql_catalog::{Catalog, SYSTEM_SCHEMA};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, decode_utf8, format_text, parse_binary};
use celldb_transaction::{PublishedOperations, PublishedTable, TablePublication};
use rustc_hash::FxHashMap;

use super::OutputOptions;
use super::format::{
    Chunk, Entry, EntryBody, StoredChange, TransactionHeader, create_corruption_error,
    find_binary_type, find_row,
};
use super::slots::FeedView;

pub struct FeedMessage {
    pub lsn: u64,
    pub transaction_id: u32,
    /// Whether it describes a table or a type, and so is no event of its own.
    pub is_description: bool,
    pub data: Vec<u8>,
}

pub(super) struct Decoder {
    /// Always at the end of a chunk, or at the start of a transaction.
    pub position: StreamPosition,
    pub options: OutputOptions,
    time_zone: TimeZone,
    /// The last description of each table that the consumer has.
    relations: FxHashMap<u32, Vec<Message>>,
    /// The newest catalog at the time of the last chunk.
    catalog: Arc<Catalog>,
}

/// A table of a chunk, as the consumer's publications have it.
struct Selection<'a> {
    table: &'a PublishedTable,
    publication: &'a TablePublication,
    operations: PublishedOperations,
    /// The messages for its types and for itself.
    description: Vec<Message>,
}

/// Collects the messages of one transaction.
struct Output<'a> {
    transaction: TransactionHeader,
    messages: &'a mut Vec<FeedMessage>,
}

impl Output<'_> {
    fn add_message(&mut self, lsn: u64, message: &Message) {
        let is_description = matches!(message, Message::Relation(_) | Message::Type { .. });
        let (transaction_id, data) = (self.transaction.id, message.encode());
        self.messages.push(FeedMessage { lsn, transaction_id, is_description, data });
    }
}

impl Decoder {
    pub fn new(
        position: StreamPosition,
        options: OutputOptions,
        time_zone: TimeZone,
        catalog: Arc<Catalog>,
    ) -> Self {
        Self { position, options, time_zone, relations: FxHashMap::default(), catalog }
    }

    /// Makes the next change of each redefined table repeat its description, even if that is equal.
    /// Consumers read the rest of a definition from the catalog only when they get one.
    fn follow_catalog(&mut self, catalog: &Arc<Catalog>) {
        if !Arc::ptr_eq(&self.catalog, catalog) {
            self.relations.retain(|&id, _| self.catalog.get_object(id) == catalog.get_object(id));
            self.catalog = catalog.clone();
        }
    }

    /// Returns the position of the first transaction that ends after `lsn`.
    pub fn find_start(view: &FeedView, lsn: u64) -> SqlResult<StreamPosition> {
        let next = find_row::<Entry>(&view.pages, view.root, lsn + 1)?;
        let lsn = next.map_or(lsn, |(_, entry)| entry.transaction.start_lsn.min(lsn));
        Ok(StreamPosition { lsn, is_in_transaction: false })
    }

    /// Appends the messages of the next chunk. Returns `false` if no transaction that ends by `max_lsn`
    /// has one.
    pub fn read_chunk(
        &mut self,
        view: &FeedView,
        max_lsn: u64,
        messages: &mut Vec<FeedMessage>,
    ) -> SqlResult<bool> {
        let next = find_row::<Entry>(&view.pages, view.root, self.position.lsn + 1)?;
        let Some((key, Entry { transaction, body })) =
            next.filter(|(_, entry)| entry.transaction.end_lsn <= max_lsn)
        else {
            return Ok(false);
        };
        let (first_lsn, last_lsn, chunk) = match body {
            EntryBody::Changes { first_lsn, chunk } => (first_lsn, key, chunk),
            EntryBody::Spilled(spilled) => {
                let sent_count = self.position.lsn.saturating_sub(transaction.start_lsn);
                let next = find_row::<Chunk>(&view.pages, spilled.root, sent_count + 1)?;
                let (number, chunk) = next.ok_or_else(create_corruption_error)?;
                (transaction.start_lsn + sent_count + 1, transaction.start_lsn + number, chunk)
            }
        };
        self.follow_catalog(&view.catalog);
        let output = &mut Output { transaction, messages };
        let selections = chunk.tables.iter().map(|table| self.select_table(table));
        let selections = selections.collect::<SqlResult<Vec<_>>>()?;
        for (lsn, change) in (first_lsn..).zip(&chunk.changes) {
            self.add_change(lsn, change, &selections, output)?;
        }
        self.position.lsn = last_lsn;
        let TransactionHeader { end_lsn, commit_time, .. } = transaction;
        if last_lsn == end_lsn && std::mem::take(&mut self.position.is_in_transaction) {
            output.add_message(
                end_lsn,
                &Message::Commit { commit_lsn: end_lsn - 1, end_lsn, commit_time },
            );
        }
        Ok(true)
    }

    fn select_table<'a>(&self, table: &'a PublishedTable) -> SqlResult<Option<Selection<'a>>> {
        let is_requested = |publication: &&TablePublication| {
            self.options.publication_names.contains(&publication.name)
                || self.options.publication_ids.contains(&publication.id)
        };
        let mut publications = table.publications.iter().filter(is_requested);
        let Some(publication) = publications.next() else { return Ok(None) };
        let mut operations = publication.operations;
        for other in publications {
            operations = operations.union(other.operations);
            if table
                .columns
                .iter()
                .any(|column| publication.has_column(column) != other.has_column(column))
            {
                let name = &publication.relation_name;
                return Err(SqlError::unsupported(format!(
                    "a stream with different column lists for table \"{name}\""
                )));
            }
        }
        // As in PostgreSQL, the truncation of a partition is not that of the root.
        operations.has_truncate &= publication.relation_id == table.id;
        Ok(Some(Selection {
            table,
            publication,
            operations,
            description: describe_table(table, publication),
        }))
    }

    fn add_change(
        &mut self,
        lsn: u64,
        change: &StoredChange,
        selections: &[Option<Selection>],
        output: &mut Output,
    ) -> SqlResult<()> {
        let change = match change {
            StoredChange::Row { table_index, is_update, old_row, new_row } => {
                let selection = selections.get(*table_index).ok_or_else(create_corruption_error)?;
                let Some(selection) = selection else { return Ok(()) };
                let rows = [old_row.as_deref(), new_row.as_deref()];
                let Some(change) = self.convert_row_change(selection, *is_update, rows)? else {
                    return Ok(());
                };
                self.prepare_change(lsn, selection, output);
                change
            }
            &StoredChange::Truncate { ref table_indexes, is_cascade, restarts_identity } => {
                let mut table_ids = Vec::new();
                for &index in table_indexes {
                    let selection = selections.get(index).ok_or_else(create_corruption_error)?;
                    if let Some(selection) =
                        selection.as_ref().filter(|found| found.operations.has_truncate)
                    {
                        self.prepare_change(lsn, selection, output);
                        table_ids.push(selection.table.id);
                    }
                }
                if table_ids.is_empty() {
                    return Ok(());
                }
                Change::Truncate { table_ids, is_cascade, restarts_identity }
            }
        };
        output.add_message(lsn, &Message::Change(change));
        Ok(())
    }

    /// Returns `None` if the operation is not published.
    fn convert_row_change(
        &self,
        selection: &Selection,
        is_update: bool,
        rows: [Option<&[u8]>; 2],
    ) -> SqlResult<Option<Change>> {
        let (table_id, has_full_identity) =
            (selection.publication.relation_id, selection.table.has_full_identity());
        let (operations, convert) = (selection.operations, |row| self.convert_row(selection, row));
        Ok(Some(match rows {
            [old_row, Some(new_row)] if is_update && operations.has_update => {
                let old_row = old_row.map(convert).transpose()?;
                Change::Update { table_id, has_full_identity, old_row, new_row: convert(new_row)? }
            }
            [None, Some(new_row)] if !is_update && operations.has_insert => {
                Change::Insert { table_id, new_row: convert(new_row)? }
            }
            [Some(old_row), None] if operations.has_delete => {
                Change::Delete { table_id, has_full_identity, old_row: convert(old_row)? }
            }
            _ => return Ok(None),
        }))
    }

    fn convert_row(&self, selection: &Selection, bytes: &[u8]) -> SqlResult<Row> {
        let (mut reader, mut row) = (Reader::new(bytes), Row::new());
        for column in &selection.table.columns {
            let length = usize::try_from(reader.read_i32()?).ok();
            row.push(match length.map(|length| reader.read_bytes(length)).transpose()? {
                _ if !selection.publication.has_column(column) => continue,
                None => Field::Null,
                Some(bytes) => match find_binary_type(column) {
                    None => Field::Text(decode_utf8(bytes)?.to_owned()),
                    Some(_) if self.options.is_binary => Field::Binary(bytes.to_vec()),
                    Some(data_type) => {
                        Field::Text(format_text(&parse_binary(bytes, data_type)?, &self.time_zone))
                    }
                },
            });
        }
        Ok(row)
    }

    /// Adds the messages that must precede a change of `selection`.
    fn prepare_change(&mut self, lsn: u64, selection: &Selection, output: &mut Output) {
        let TransactionHeader { start_lsn, end_lsn, id, commit_time, .. } = output.transaction;
        if !std::mem::replace(&mut self.position.is_in_transaction, true) {
            let begin = Message::Begin { commit_lsn: end_lsn - 1, commit_time, transaction_id: id };
            output.add_message(start_lsn + 1, &begin);
        }
        let description = &selection.description;
        let sent_description = self.relations.entry(selection.publication.relation_id).or_default();
        if sent_description != description {
            description.iter().for_each(|message| output.add_message(lsn, message));
            sent_description.clone_from(description);
        }
    }
}

fn describe_table(table: &PublishedTable, publication: &TablePublication) -> Vec<Message> {
    let (mut messages, mut columns) = (Vec::new(), Vec::new());
    for column in table.columns.iter().filter(|column| publication.has_column(column)) {
        let (type_id, type_modifier) = (column.type_oid, column.type_modifier);
        if let Some((schema_name, name)) = column.type_name.clone() {
            let schema_name =
                if schema_name == SYSTEM_SCHEMA { String::new() } else { schema_name };
            messages.push(Message::Type { type_id, schema_name, name });
        }
        columns.push(Column {
            is_key: column.is_key,
            name: column.name.clone(),
            type_id,
            type_modifier,
        });
    }
    messages.push(Message::Relation(Relation {
        table_id: publication.relation_id,
        schema_name: publication.schema_name.clone(),
        name: publication.relation_name.clone(),
        identity: table.identity,
        columns,
    }));
    messages
}
