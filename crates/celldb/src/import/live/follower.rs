//! Applies the source's changes to the copy, each exactly once.
//!
//! Nobody else reads the copy, so its transactions need not be the source's. Each stores how far it
//! has got, and the slot advances only afterwards.

use std::collections::BTreeMap;
use std::mem;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use celldb_postgres_wire::pgoutput::{Change, Message, Relation};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::publisher::{ExportedSnapshot, Publisher, format_lsn, parse_lsn};
use super::source_state::{DefinitionDigest, SCHEMA_CHANGE, TableVersions};
use super::table::{Statement, Table, format_truncation, list_tables};
use crate::import::settings::SourceSettings;
use crate::import::source::Source;
use crate::progress::ProgressReporter;

/// The source decodes at least this many messages at once, and then the rest of their transaction.
const DECODED_MESSAGE_COUNT: usize = 50_000;
const MAX_BATCH_STATEMENT_COUNT: usize = 500;
const MAX_BATCH_BYTES: usize = 1 << 20;
const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);

const CREATE_STATE: &str = "CREATE SCHEMA celldb_import; CREATE TABLE celldb_import.state
    (commit_lsn bigint NOT NULL, change_count bigint NOT NULL, definition_digest bytea NOT NULL,
    copy_end_lsn bigint NOT NULL)";
const HAS_STATE: &str = "SELECT pg_catalog.to_regclass('celldb_import.state') IS NOT NULL";
pub const DROP_STATE: &str = "DROP SCHEMA celldb_import CASCADE";

/// The commit LSN of a source's transaction, and how many of its changes have been applied.
type Position = (u64, u64);

pub struct Follower<'a> {
    publisher: &'a Publisher,
    target: &'a Client,
    target_name: &'a str,
    tables: BTreeMap<u32, Table>,
    definition_digest: Vec<u8>,
    /// A table that was truncated before this LSN can have looked empty to the first copy.
    copy_end_lsn: u64,
    stored_position: Position,
    /// The statements that lead from `stored_position` to `batch_position`.
    batch: Vec<Statement>,
    batch_position: Position,
    batch_bytes: usize,
    is_in_transaction: bool,
    /// The source's current transaction may violate a deferrable key until its end.
    has_deferred_checks: bool,
    applied_count: u64,
    progress: ProgressReporter,
}

/// Marks the copy in `target` as complete up to `lsn`. The source was at `copy_end_lsn` after the copy.
pub async fn create_state(
    target: &Client,
    lsn: u64,
    digest: &DefinitionDigest,
    copy_end_lsn: u64,
) -> anyhow::Result<()> {
    target.batch_execute(&format!("BEGIN; {CREATE_STATE}")).await?;
    let insert = "INSERT INTO celldb_import.state VALUES ($1, 0, $2, $3)";
    let (lsn, copy_end_lsn) = (lsn.cast_signed(), copy_end_lsn.cast_signed());
    target.execute(insert, &[&lsn, &digest.to_bytes(), &copy_end_lsn]).await?;
    Ok(target.batch_execute("COMMIT").await?)
}

pub async fn has_state(target: &Client) -> anyhow::Result<bool> {
    Ok(target.query_one(HAS_STATE, &[]).await?.try_get(0)?)
}

impl<'a> Follower<'a> {
    pub async fn open(
        publisher: &'a Publisher,
        source: &mut Source,
        target: &'a Client,
        target_name: &'a str,
    ) -> anyhow::Result<Self> {
        target.batch_execute("SET session_replication_role = replica").await?;
        let state = target.query_one("TABLE celldb_import.state", &[]).await?;
        let position =
            (state.get::<_, i64>(0).cast_unsigned(), state.get::<_, i64>(1).cast_unsigned());
        let follower = Self {
            publisher,
            target,
            target_name,
            tables: list_tables(source).await?.into_iter().map(|table| (table.id, table)).collect(),
            definition_digest: state.get(2),
            copy_end_lsn: state
                .try_get::<_, i64>(3)
                .context("an earlier release has begun this import; run it with --cancel, and then again")?
                .cast_unsigned(),
            stored_position: position,
            batch: Vec::new(),
            batch_position: position,
            batch_bytes: 0,
            is_in_transaction: false,
            has_deferred_checks: false,
            applied_count: 0,
            progress: ProgressReporter::new(),
        };
        follower.check_definitions(source, None).await.map(|_| follower)
    }

    /// Fails unless the definitions in `snapshot`, or else the current ones, are those of the copy.
    pub async fn check_definitions(
        &self,
        source: &mut Source,
        snapshot: Option<&ExportedSnapshot>,
    ) -> anyhow::Result<TableVersions> {
        // Only a new session has the current settings.
        let settings = SourceSettings::read(&mut source.connect_again()?, self.target_name).await?;
        let digest = DefinitionDigest::read(self.publisher, source, &settings, snapshot).await?;
        digest.check_equal(&self.definition_digest)?;
        TableVersions::read(self.publisher, source).await
    }

    /// Applies every transaction that the source has made durable before this call.
    pub async fn catch_up(&mut self, source: &mut Source) -> anyhow::Result<()> {
        let start_time = SystemTime::now();
        let lsn = source.run_statements("SELECT pg_current_wal_flush_lsn()").await?;
        self.apply_until(source, parse_lsn(&lsn)?).await?;
        self.report_lag(start_time);
        Ok(())
    }

    /// Applies exactly the transactions that commit before `end_lsn`.
    pub async fn apply_until(&mut self, source: &mut Source, end_lsn: u64) -> anyhow::Result<()> {
        loop {
            let lsn = self.apply_messages(source, end_lsn).await?;
            // PostgreSQL refuses to move a slot back, and an earlier run may have got further.
            let advance = format!(
                "SELECT pg_replication_slot_advance(slot_name, greatest('{}', confirmed_flush_lsn))
                FROM pg_replication_slots WHERE slot_name = '{}'",
                format_lsn(lsn),
                self.publisher.name
            );
            source.run_statements(&advance).await?;
            if lsn >= end_lsn {
                return Ok(());
            }
        }
    }

    /// Returns the LSN before which all commits have been applied.
    async fn apply_messages(&mut self, source: &mut Source, end_lsn: u64) -> anyhow::Result<u64> {
        let (name, limit) = (&self.publisher.name, format_lsn(end_lsn));
        let request = format!(
            r"COPY (SELECT replace(encode(data, 'base64'), E'\n', '')
                FROM pg_logical_slot_peek_binary_changes('{name}', '{limit}', {DECODED_MESSAGE_COUNT},
                    'proto_version', '1', 'publication_names', '{name}')) TO STDOUT"
        );
        source.send_request(&request).await?;
        let (mut position, mut commit_time) = ((0, 0), SystemTime::now());
        let (mut message_count, mut applied_lsn) = (0, end_lsn);
        while let Some(line) = source.read_line().await? {
            message_count += 1;
            match Message::decode(&BASE64_STANDARD.decode(line.trim_ascii_end())?)? {
                Message::Begin { commit_lsn, commit_time: micros, .. } => {
                    position = (commit_lsn, 0);
                    let time = POSTGRES_EPOCH + Duration::from_micros(micros.unsigned_abs());
                    commit_time = SystemTime::UNIX_EPOCH + time;
                }
                _ if position.0 >= end_lsn => {}
                Message::Commit { end_lsn: lsn, .. } => {
                    if message_count >= DECODED_MESSAGE_COUNT {
                        applied_lsn = lsn;
                    }
                    if mem::take(&mut self.has_deferred_checks) {
                        self.batch.push(("SET CONSTRAINTS ALL IMMEDIATE".to_owned(), false));
                    }
                }
                Message::Relation(Relation { table_id, columns, .. }) => {
                    let column_names =
                        Vec::from_iter(columns.into_iter().map(|column| column.name));
                    ensure!(self.get_table(table_id)?.has_columns(&column_names), SCHEMA_CHANGE)
                }
                Message::Change(change) => {
                    position.1 += 1;
                    self.add_change(position, &change)?;
                }
                Message::Type { .. } | Message::Origin { .. } => {}
            }
            if self.batch.len() >= MAX_BATCH_STATEMENT_COUNT || self.batch_bytes >= MAX_BATCH_BYTES
            {
                match self.has_deferred_checks {
                    true => self.send_batch().await?,
                    false => self.commit_batch().await?,
                }
                self.report_lag(commit_time);
            }
        }
        self.commit_batch().await?;
        Ok(applied_lsn)
    }

    fn add_change(&mut self, position: Position, change: &Change) -> anyhow::Result<()> {
        if position <= self.batch_position {
            return Ok(());
        }
        if let Change::Insert { table_id, .. } | Change::Update { table_id, .. } = change
            && !self.get_table(*table_id)?.deferrable_keys.is_empty()
            && !mem::replace(&mut self.has_deferred_checks, true)
        {
            self.batch.push(("SET CONSTRAINTS ALL DEFERRED".to_owned(), false));
        }
        let mut statements = match change {
            Change::Insert { table_id, new_row } => {
                vec![self.get_table(*table_id)?.format_insert(new_row)]
            }
            Change::Update { table_id, old_row, new_row, .. } => {
                self.get_table(*table_id)?.format_update(old_row.as_ref(), new_row)
            }
            Change::Delete { table_id, old_row, .. } => {
                vec![self.get_table(*table_id)?.format_delete(old_row)]
            }
            Change::Truncate { table_ids, .. } => {
                let tables = table_ids.iter().map(|&id| self.get_table(id));
                format_truncation(
                    &tables.collect::<anyhow::Result<Vec<_>>>()?,
                    self.has_deferred_checks,
                )
            }
        };
        if position.0 < self.copy_end_lsn {
            // The verification finds any other cause of a missing row.
            statements.iter_mut().for_each(|(_, affects_one_row)| *affects_one_row = false);
        }
        self.batch_bytes += statements.iter().map(|(text, _)| text.len()).sum::<usize>();
        self.batch.extend(statements);
        (self.batch_position, self.applied_count) = (position, self.applied_count + 1);
        Ok(())
    }

    fn get_table(&self, id: u32) -> anyhow::Result<&Table> {
        self.tables.get(&id).context(SCHEMA_CHANGE)
    }

    async fn commit_batch(&mut self) -> anyhow::Result<()> {
        self.send_batch().await?;
        if mem::take(&mut self.is_in_transaction) {
            self.target.batch_execute("COMMIT").await?;
        }
        Ok(())
    }

    async fn send_batch(&mut self) -> anyhow::Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        if !mem::replace(&mut self.is_in_transaction, true) {
            self.target.batch_execute("BEGIN").await?;
        }
        let ((old_lsn, old_count), (lsn, count)) = (self.stored_position, self.batch_position);
        // If a concurrent run has advanced the position, the null fails this one.
        let mut request = format!(
            "UPDATE celldb_import.state SET change_count = {count}, commit_lsn =
                CASE WHEN commit_lsn = {old_lsn} AND change_count = {old_count} THEN {lsn} END"
        );
        self.batch.iter().for_each(|(text, _)| request.extend([";", text]));
        let messages = self.target.simple_query(&request).await.context("cannot apply a change")?;
        let row_counts = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::CommandComplete(row_count) => Some(*row_count),
            _ => None,
        });
        for ((text, affects_one_row), row_count) in self.batch.iter().zip(row_counts.skip(1)) {
            ensure!(
                row_count == 1 || !affects_one_row,
                "the copy differs from its source: {row_count} rows match {text:.200}"
            );
        }
        self.batch.clear();
        (self.stored_position, self.batch_bytes) = (self.batch_position, 0);
        Ok(())
    }

    /// The copy has the source's state as of `time`.
    fn report_lag(&mut self, time: SystemTime) {
        let (count, seconds) =
            (self.applied_count, time.elapsed().unwrap_or_default().as_secs_f64());
        self.progress
            .report(format_args!("following: {count} changes applied, {seconds:.1} s behind"));
    }
}
