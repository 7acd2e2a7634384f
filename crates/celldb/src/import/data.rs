//! Copies and verifies rows and sequences.

use std::pin::pin;

use anyhow::{Context, ensure};
use bytes::BytesMut;
use celldb_sql_types::{quote_identifier, quote_literal};
use futures_util::{SinkExt, TryStreamExt};
use serde::Deserialize;
use tokio_postgres::Client;
use xxhash_rust::xxh3::xxh3_128;

use super::source::Source;
use crate::progress::ProgressReporter;

const BATCH_BYTES: usize = 64 << 10;

/// Makes the source print values as a new celldb database does, hide no row, and never time out.
pub const SOURCE_SETTINGS: &str = "SET TimeZone = 'UTC'; SET DateStyle = ISO;
    SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
    SET row_security = off;
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout',
        'lock_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout',
        'idle_session_timeout')";

/// Makes the target print values as the source does under [`SOURCE_SETTINGS`].
const VERIFICATION_SETTINGS: &str = "SET TimeZone = 'UTC'; SET IntervalStyle = postgres;
    SET search_path = pg_catalog; SET row_security = off";

const TABLES: &str = "SELECT c.oid::regclass::text AS name,
        ARRAY(SELECT quote_ident(attname) FROM pg_attribute
            WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
            ORDER BY attgenerated <> '', attnum) AS columns,
        (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
            AND NOT attisdropped AND attgenerated = '') AS writable_column_count
    FROM pg_class c WHERE relkind = 'r' AND relnamespace IN
        (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)') ORDER BY 1";

const SEQUENCES: &str = "SELECT oid::regclass::text AS name
    FROM pg_class WHERE relkind = 'S' AND relnamespace IN
        (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)') ORDER BY 1";

/// The function reads the current catalog, and the column that of the snapshot.
const HAS_NEW_FILE: &str = "SELECT 1 FROM pg_class WHERE relfilenode <> pg_relation_filenode(oid)";

/// All names are quoted.
#[derive(Deserialize, PartialEq)]
struct Table {
    name: String,
    /// Generated columns come last. The target computes them, and they are verified too.
    columns: Vec<String>,
    writable_column_count: usize,
}

#[derive(Deserialize)]
struct Sequence {
    name: String,
}

#[derive(Debug, Deserialize, PartialEq)]
struct SequenceState {
    last_value: i64,
    is_called: bool,
}

/// A summary of rows that does not depend on their order.
#[derive(Default)]
pub struct Digest {
    row_count: u64,
    hash_sum: u128,
    /// The table was truncated after the snapshot, so its rows are unknown, and no longer matter.
    is_truncated: bool,
}

/// The open transaction of the source.
pub struct Snapshot {
    pub id: String,
    tables: Vec<Table>,
    sequences: Vec<Sequence>,
}

impl Snapshot {
    /// A table that is truncated or rewritten after a snapshot looks empty in it, so this locks the
    /// tables first.
    pub async fn begin(source: &mut Source) -> anyhow::Result<Self> {
        source.run_statements(SOURCE_SETTINGS).await?;
        let tables: Vec<Table> = source.query_rows(TABLES).await?;
        source.run_statements("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY").await?;
        for Table { name, .. } in &tables {
            source.run_statements(&format!("LOCK TABLE {name} IN ACCESS SHARE MODE")).await?;
        }
        let id = source.run_statements("SELECT pg_export_snapshot()").await?;
        ensure!(
            tables == source.query_rows::<Table>(TABLES).await?,
            "the source's tables changed while they were being locked; run the import again"
        );
        Ok(Self { id, tables, sequences: source.query_rows(SEQUENCES).await? })
    }

    /// Adopts the exported snapshot `id`, whose later changes the caller replays. It locks no table, since
    /// `pg_dump` would wait for ever behind a `TRUNCATE` that waits for such a lock.
    pub async fn import(source: &mut Source, id: &str) -> anyhow::Result<Self> {
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET TRANSACTION SNAPSHOT";
        source.run_statements(&format!("{begin} {}", quote_literal(id))).await?;
        let tables = source.query_rows(TABLES).await?;
        Ok(Self { id: id.to_owned(), tables, sequences: source.query_rows(SEQUENCES).await? })
    }

    /// Returns the digest of each table, as the source has sent it.
    pub async fn copy_tables(
        &self,
        source: &mut Source,
        target: &Client,
    ) -> anyhow::Result<Vec<Digest>> {
        let (mut digests, mut progress) = (Vec::new(), ProgressReporter::new());
        for (index, table) in self.tables.iter().enumerate() {
            let report = self.create_reporter(&mut progress, "copying", index);
            let digest = table.copy_rows(source, target, report).await;
            digests.push(digest.with_context(|| format!("cannot copy table {}", table.name))?);
        }
        Ok(digests)
    }

    pub async fn digest_tables(&self, source: &mut Source) -> anyhow::Result<Vec<Digest>> {
        let (mut digests, mut progress) = (Vec::new(), ProgressReporter::new());
        for (index, table) in self.tables.iter().enumerate() {
            let mut report = self.create_reporter(&mut progress, "reading", index);
            let mut digest = Digest::default();
            source.send_request(&table.format_copy_out()).await?;
            while let Some(row) = source.read_line().await? {
                digest.add_row(row);
                report(digest.row_count);
            }
            let query =
                format!("{HAS_NEW_FILE} AND oid = {}::regclass", quote_literal(&table.name));
            digest.is_truncated =
                digest.row_count == 0 && !source.run_statements(&query).await?.is_empty();
            digests.push(digest);
        }
        Ok(digests)
    }

    /// Sequences are not transactional, so each is at or ahead of its value in the snapshot.
    pub async fn copy_sequences(&self, source: &mut Source, target: &Client) -> anyhow::Result<()> {
        for Sequence { name } in &self.sequences {
            let query = format!("SELECT last_value, is_called FROM {name}");
            let expected: SequenceState = source
                .query_rows(&query)
                .await?
                .pop()
                .with_context(|| format!("sequence {name} has no state"))?;
            let SequenceState { last_value, is_called } = expected;
            let name_literal = quote_literal(name);
            target
                .batch_execute(&format!(
                    "SELECT pg_catalog.setval({name_literal}, '{last_value}', {is_called})"
                ))
                .await?;
            let row = target.query_one(&query, &[]).await?;
            let actual = SequenceState { last_value: row.try_get(0)?, is_called: row.try_get(1)? };
            ensure!(actual == expected, "sequence {name} has {actual:?}, expected {expected:?}");
        }
        Ok(())
    }

    /// Reads every table back from `target`, and compares it with its entry in `digests`.
    pub async fn verify_tables(&self, target: &Client, digests: &[Digest]) -> anyhow::Result<()> {
        target.batch_execute(VERIFICATION_SETTINGS).await?;
        let mut progress = ProgressReporter::new();
        for (index, (table, expected)) in self.tables.iter().zip(digests).enumerate() {
            let mut report = self.create_reporter(&mut progress, "verifying", index);
            let mut actual = Digest::default();
            let mut rows = pin!(target.copy_out(&table.format_copy_out()).await?);
            while let Some(row) = rows.try_next().await? {
                actual.add_row(&row);
                report(actual.row_count);
            }
            actual
                .check_equal(expected)
                .with_context(|| format!("table {} differs from its source", table.name))?;
        }
        let row_count: u64 = digests.iter().map(|digest| digest.row_count).sum();
        let (table_count, sequence_count) = (self.tables.len(), self.sequences.len());
        eprintln!(
            "verified {row_count} rows of {table_count} tables, and {sequence_count} sequences"
        );
        Ok(())
    }

    /// Returns a function that reports a row count of the table at `index`.
    fn create_reporter(
        &self,
        progress: &mut ProgressReporter,
        phase: &str,
        index: usize,
    ) -> impl FnMut(u64) {
        let (number, count, name) = (index + 1, self.tables.len(), &self.tables[index].name);
        move |row_count| {
            progress
                .report(format_args!("{phase} table {number} of {count}, {name}: {row_count} rows"))
        }
    }
}

/// Makes `txid_current` of `target` return higher ids than any that is stored in the copied rows.
/// Returns the stored offset.
pub async fn continue_transaction_ids(source: &mut Source, target: &Client) -> anyhow::Result<u64> {
    let query = "SELECT txid_snapshot_xmax(txid_current_snapshot())";
    let offset: u64 = source.run_statements(query).await?.parse()?;
    let database: String = target.query_one("SELECT current_database()", &[]).await?.try_get(0)?;
    let database = quote_identifier(&database);
    let command =
        format!("ALTER DATABASE {database} SET celldb.transaction_id_offset = '{offset}'");
    target.batch_execute(&command).await?;
    Ok(offset)
}

impl Table {
    fn format_copy_out(&self) -> String {
        format!("COPY (SELECT {} FROM {}) TO STDOUT", self.columns.join(", "), self.name)
    }

    async fn copy_rows(
        &self,
        source: &mut Source,
        target: &Client,
        mut report: impl FnMut(u64),
    ) -> anyhow::Result<Digest> {
        let mut sink = pin!(target.copy_in(&format!("COPY {} FROM STDIN", self.name)).await?);
        let (mut digest, mut batch) = (Digest::default(), BytesMut::new());
        source.send_request(&self.format_copy_out()).await?;
        while let Some(row) = source.read_line().await? {
            digest.add_row(row);
            batch.extend_from_slice(get_leading_fields(row, self.writable_column_count));
            batch.extend_from_slice(b"\n");
            if batch.len() >= BATCH_BYTES {
                sink.send(batch.split().freeze()).await?;
            }
            report(digest.row_count);
        }
        sink.send(batch.freeze()).await?;
        sink.finish().await?;
        Ok(digest)
    }
}

/// Returns the first `field_count` fields of a `row` of `COPY`, without the last delimiter.
fn get_leading_fields(row: &[u8], field_count: usize) -> &[u8] {
    let fields = row.split_inclusive(|&byte| byte == b'\t').take(field_count);
    &row[..fields.map(<[u8]>::len).sum::<usize>().saturating_sub(1)]
}

impl Digest {
    fn add_row(&mut self, row: &[u8]) {
        self.row_count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(xxh3_128(row));
    }

    fn check_equal(&self, expected: &Self) -> anyhow::Result<()> {
        if expected.is_truncated {
            return Ok(());
        }
        let (row_count, expected_count) = (self.row_count, expected.row_count);
        ensure!(row_count == expected_count, "it has {row_count} rows, expected {expected_count}");
        ensure!(self.hash_sum == expected.hash_sum, "the checksum of its {row_count} rows differs");
        Ok(())
    }
}
