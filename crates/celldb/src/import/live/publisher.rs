//! What a live import creates in its source: a publication, a slot, and triggers that refuse writes.

use anyhow::Context;
use celldb_config::RegionConfig;

use super::table::{Table, list_tables};
use crate::import::data::SOURCE_SETTINGS;
use crate::import::differences::{Difference, describe_list};
use crate::import::source::Source;

const SERVER_OBSTACLES: &str = "SELECT obstacle FROM (VALUES
    (current_setting('wal_level') <> 'logical', 'the source needs wal_level = logical'),
    (pg_is_in_recovery(), 'the source is a standby'),
    ((SELECT NOT (rolsuper OR rolreplication OR EXISTS (SELECT FROM pg_roles
            WHERE rolname = 'rds_replication' AND pg_has_role(oid, 'USAGE')))
        FROM pg_roles WHERE rolname = current_user), 'the role of the URL needs REPLICATION'),
    (NOT has_database_privilege(current_database(), 'CREATE'),
        'the role of the URL needs CREATE on the database'),
    (current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) < 2,
        'the source needs two free replication slots')
    ) AS checks (is_present, obstacle) WHERE is_present";
/// Prints `t` or `f`. Hosted servers give this right to roles that are no superusers, so it is tried
/// for those.
const PROBE_EVENT_TRIGGERS: &str = "BEGIN;
    DO $$ BEGIN
        IF current_setting('is_superuser')::bool THEN RETURN; END IF;
        CREATE SCHEMA celldb_probe;
        CREATE FUNCTION celldb_probe.ignore_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
        CREATE EVENT TRIGGER celldb_probe ON table_rewrite EXECUTE FUNCTION celldb_probe.ignore_event();
    EXCEPTION WHEN insufficient_privilege OR read_only_sql_transaction THEN NULL;
    END $$;
    SELECT current_setting('is_superuser')::bool
        OR EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'celldb_probe');
    ROLLBACK";
const LIST_SEQUENCES: &str = "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'S'
    AND relpersistence <> 't' AND relnamespace::regnamespace::text !~ '^celldb_import_'";
/// The longest that writers of one table queue behind the cutover.
const LOCK_TIMEOUT: &str = "SET LOCAL lock_timeout = '3s'";

/// All of the objects have one name, which differs between regions and between their databases.
pub struct Publisher {
    pub name: String,
}

/// A snapshot that has exactly the transactions which commit before `lsn`.
pub struct ExportedSnapshot {
    pub id: String,
    pub lsn: u64,
    /// Holds the snapshot, and a temporary slot at `lsn`.
    connection: Source,
    slot_name: String,
}

pub async fn list_obstacles(source: &mut Source) -> anyhow::Result<Vec<String>> {
    let output = source.run_statements(SERVER_OBSTACLES).await?;
    let mut obstacles = Vec::from_iter(output.lines().map(str::to_owned));
    for Table { name, obstacle, .. } in list_tables(source).await? {
        obstacles.extend(obstacle.map(|obstacle| format!("table {name} {obstacle}")));
    }
    Ok(obstacles)
}

/// Returns what the source would still accept after a cutover, and the copy would lack.
pub async fn list_unblocked_writes(source: &mut Source) -> anyhow::Result<Vec<Difference>> {
    let has_event_triggers = source.run_statements(PROBE_EVENT_TRIGGERS).await? == "t";
    let description = "the role of the URL cannot create event triggers, so after the cutover the source \
        still accepts DDL, writes to a new table, and nextval; stop the jobs that run them";
    let definitions =
        (!has_event_triggers).then(|| Difference::new("unblocked_ddl", description.to_owned()));
    let query = format!(
        "{LIST_SEQUENCES} AND NOT ({has_event_triggers} AND pg_has_role(relowner, 'USAGE')) ORDER BY 1"
    );
    let names = source.run_statements(&query).await?.lines().map(str::to_owned).collect();
    let summary =
        "after the cutover, the source still answers nextval for these, with the copy's values";
    let sequences = describe_list("unblocked_sequences", summary, names).map(Difference::into_note);
    Ok(definitions.into_iter().chain(sequences).collect())
}

/// A copy of such a source would refuse writes too.
pub async fn check_not_cut_over(source: &mut Source) -> anyhow::Result<()> {
    let query = "SELECT min(nspname::text) FROM pg_namespace WHERE nspname ~ '^celldb_import_'";
    let schema = source.run_statements(query).await?;
    anyhow::ensure!(
        schema.is_empty(),
        "the source has been cut over already, as its schema {schema} shows"
    );
    Ok(())
}

impl ExportedSnapshot {
    pub async fn release(mut self) -> anyhow::Result<()> {
        let command = format!("DROP_REPLICATION_SLOT {}", self.slot_name);
        self.connection.run_statements(&command).await.map(drop)
    }
}

impl Publisher {
    pub fn new(config: &RegionConfig, database_name: &str) -> Self {
        let digest = config.control.secret.derive(&format!("import {database_name}"));
        Self {
            name: format!("celldb_import_{}", String::from_utf8_lossy(&digest.as_bytes()[..16])),
        }
    }

    /// Also exempts the session from the event triggers of `write_block.sql`.
    pub async fn lock_import(&self, source: &mut Source) -> anyhow::Result<()> {
        let name = &self.name;
        let statements = format!(
            "BEGIN; {LOCK_TIMEOUT}; SELECT pg_advisory_lock(hashtextextended('{name}', 0)); COMMIT;
            SET celldb.import = {name}"
        );
        source
            .run_statements(&statements)
            .await
            .map(drop)
            .context("another run of this import is active")
    }

    pub async fn create_publication(&self, source: &mut Source) -> anyhow::Result<()> {
        let tables = list_tables(source).await?;
        let mut statements = format!("CREATE PUBLICATION {}", self.name);
        for Table { name, obstacle, .. } in tables {
            anyhow::ensure!(obstacle.is_none(), "table {name} has just changed");
            statements += &format!("; ALTER PUBLICATION {} ADD TABLE ONLY {name}", self.name);
        }
        source.run_statements(&statements).await.map(drop)
    }

    /// Waits for the source's open transactions.
    pub async fn export_snapshot(&self, source: &Source) -> anyhow::Result<ExportedSnapshot> {
        let mut connection = source.connect_for_replication()?;
        connection.run_statements(SOURCE_SETTINGS).await?;
        let slot_name = format!("{}_{}", self.name, std::process::id());
        let command = format!("CREATE_REPLICATION_SLOT {slot_name} TEMPORARY LOGICAL pgoutput");
        let output = connection.run_statements(&command).await?;
        let [_, lsn, id, _] = Vec::from_iter(output.split('|'))[..] else {
            anyhow::bail!("unexpected result of CREATE_REPLICATION_SLOT: {output}");
        };
        Ok(ExportedSnapshot { id: id.to_owned(), lsn: parse_lsn(lsn)?, connection, slot_name })
    }

    /// Creates the slot at `snapshot`. Until then, a killed import makes the source retain no WAL.
    pub async fn create_slot(
        &self,
        source: &mut Source,
        snapshot: ExportedSnapshot,
    ) -> anyhow::Result<()> {
        let names = format!("'{}', '{}'", snapshot.slot_name, self.name);
        let query = format!("SELECT pg_copy_logical_replication_slot({names}, false)");
        source.run_statements(&query).await?;
        snapshot.release().await
    }

    pub async fn has_slot(&self, source: &mut Source) -> anyhow::Result<bool> {
        let query = format!("SELECT 1 {} AND wal_status <> 'lost'", self.format_slot_selection());
        Ok(!source.run_statements(&query).await?.is_empty())
    }

    pub async fn drop_slot_and_publication(&self, source: &mut Source) -> anyhow::Result<()> {
        let (selection, name) = (self.format_slot_selection(), &self.name);
        let statements = format!(
            "SELECT pg_drop_replication_slot(slot_name) {selection}; DROP PUBLICATION IF EXISTS {name}"
        );
        source.run_statements(&statements).await.map(drop)
    }

    fn format_slot_selection(&self) -> String {
        let name = &self.name;
        format!(
            "FROM pg_replication_slots WHERE slot_name = '{name}' AND database = current_database()"
        )
    }

    /// Returns once every transaction that has written has ended, and no other can write.
    pub async fn refuse_writes(&self, source: &mut Source) -> anyhow::Result<()> {
        let statements = include_str!("write_block.sql")
            .replace("{name}", &self.name)
            .replace("{lock_timeout}", &LOCK_TIMEOUT.replace('\'', "''"));
        source
            .run_statements(&statements)
            .await
            .map(drop)
            .context("cannot stop the source's writes")
    }

    /// Begins a transaction that locks the sequences. Once [`Self::confirm_cutover`] has committed it,
    /// `nextval` fails.
    pub async fn begin_sequence_block(&self, source: &mut Source) -> anyhow::Result<()> {
        let block = include_str!("sequence_block.sql").replace("{name}", &self.name);
        let statements = format!("BEGIN; {LOCK_TIMEOUT}; {block}");
        source
            .run_statements(&statements)
            .await
            .map(drop)
            .context("cannot stop the source's sequences")
    }

    pub async fn is_refusing_writes(&self, source: &mut Source) -> anyhow::Result<bool> {
        let query = format!("SELECT 1 FROM pg_namespace WHERE nspname = '{}'", self.name);
        Ok(!source.run_statements(&query).await?.is_empty())
    }

    /// Fails unless each table still refuses writes. Then makes the block outlast this session, and
    /// records the `transaction_id_offset` of the copy, which tells it from any other database of its name.
    pub async fn confirm_cutover(&self, source: &mut Source, offset: u64) -> anyhow::Result<()> {
        let name = &self.name;
        let query = format!(
            "SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relkind IN ('r', 'p')
                AND relnamespace IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)')
                AND oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '{name}' AND tgenabled = 'A')"
        );
        let tables = source.run_statements(&query).await?;
        anyhow::ensure!(
            tables.is_empty(),
            "the cutover's triggers are gone or disabled on {tables}"
        );
        // An unused sequence would return its first value without adding the increment.
        let statements = format!(
            "SELECT format('SELECT setval(%s, last_value) FROM %s WHERE NOT is_called', seqrelid, seqrelid::regclass)
            FROM pg_sequence WHERE seqincrement IN (9223372036854775807, -9223372036854775808) \\gexec
            COMMENT ON SCHEMA {name} IS '{offset}'; SELECT nextval('{name}.confirmation'); COMMIT"
        );
        source.run_statements(&statements).await.map(drop)
    }

    /// Returns whether a cutover has been confirmed for a copy with `transaction_id_offset`.
    pub async fn has_cut_over_to(&self, source: &mut Source, offset: &str) -> anyhow::Result<bool> {
        let query = format!(
            "SELECT obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname = '{}'",
            self.name
        );
        Ok(!offset.is_empty() && source.run_statements(&query).await? == offset)
    }

    /// Replacing the function needs no lock, so a long query cannot prolong the refusal.
    pub async fn permit_writes(&self, source: &mut Source) -> anyhow::Result<()> {
        if !self.is_refusing_writes(source).await? {
            return Ok(());
        }
        let name = &self.name;
        let statements = format!(
            "SELECT 'SELECT {name}.permit_nextval()' WHERE to_regproc('{name}.permit_nextval') IS NOT NULL \\gexec
            CREATE OR REPLACE FUNCTION {name}.refuse_write() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN RETURN NULL; END';
            DROP FUNCTION IF EXISTS {name}.refuse_definition() CASCADE;
            SELECT format('SET lock_timeout = 3000; DROP TRIGGER {name} ON %s; SET lock_timeout = 0',
                tgrelid::regclass) FROM pg_trigger WHERE tgname = '{name}' \\gexec
            DROP SCHEMA {name} CASCADE"
        );
        source.run_statements(&statements).await.map(drop)
    }

    /// Returns the definitions in `snapshot`, or of the current ones, without this import's.
    pub async fn dump_schema(
        &self,
        source: &Source,
        snapshot: Option<&ExportedSnapshot>,
    ) -> anyhow::Result<String> {
        let mut options = vec!["--schema-only", "--exclude-schema", &self.name];
        options.extend(snapshot.iter().flat_map(|snapshot| ["--snapshot", &snapshot.id]));
        let is_ignored = |line: &str| {
            ["", "--"].contains(&line)
                || ["\\restrict ", "\\unrestrict ", "-- Dumped "]
                    .iter()
                    .any(|start| line.starts_with(start))
        };
        let dump = source.run_pg_dump(&options).await?;
        // A blank line ends each of the import's statements, which may have several lines.
        let entries = dump.split("\n\n").filter(|entry| !entry.contains(&self.name));
        let lines = entries.flat_map(str::lines).filter(|line| !is_ignored(line));
        Ok(Vec::from_iter(lines).join("\n"))
    }
}

pub fn parse_lsn(text: &str) -> anyhow::Result<u64> {
    let (high, low) = text.split_once('/').with_context(|| format!("{text:?} is not an LSN"))?;
    Ok(u64::from_str_radix(high, 16)? << 32 | u64::from_str_radix(low, 16)?)
}

pub fn format_lsn(lsn: u64) -> String {
    format!("{:X}/{:X}", lsn >> 32, lsn as u32)
}
