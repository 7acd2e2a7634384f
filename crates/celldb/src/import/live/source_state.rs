//! Detects the changes of the source that its slot does not send.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use serde::Deserialize;
use sha2::{Digest, Sha256};

use super::publisher::{ExportedSnapshot, Publisher};
use crate::access_statements::{ACCESS_STATEMENTS, AccessStatement};
use crate::import::settings::SourceSettings;
use crate::import::source::Source;

pub const SCHEMA_CHANGE: &str =
    "the source's schema has changed since the copy; run the import with --cancel, and then again";
const ACCESS_CHANGE: &str = "the source's roles, owners or privileges have changed since the copy; \
    run the import with --cancel, and then again";
const SETTING_CHANGE: &str = "the source's settings have changed since the copy; \
    run the import with --cancel, and then again";

pub const POPULATED_VIEWS: &str =
    "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'm' AND relispopulated ORDER BY 1";

/// A digest of everything that the first copy takes from the source, apart from rows and sequences.
pub struct DefinitionDigest([(&'static str, Vec<u8>); 3]);

impl DefinitionDigest {
    /// If there is a `snapshot`, the open transaction of `source` must have imported it.
    pub async fn read(
        publisher: &Publisher,
        source: &mut Source,
        settings: &SourceSettings,
        snapshot: Option<&ExportedSnapshot>,
    ) -> anyhow::Result<Self> {
        let schema = publisher.dump_schema(source, snapshot).await?
            + &source.run_statements(POPULATED_VIEWS).await?;
        let access: Vec<AccessStatement> = source.query_rows(ACCESS_STATEMENTS).await?;
        let access = Vec::from_iter(access.into_iter().map(|row| row.statement)).join(";");
        let parts = [
            (SCHEMA_CHANGE, schema),
            (ACCESS_CHANGE, access),
            (SETTING_CHANGE, settings.format_copied_values()),
        ];
        Ok(Self(parts.map(|(message, text)| (message, Sha256::digest(text).to_vec()))))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|(_, digest)| digest.clone()).collect()
    }

    /// Names the first part that differs from `expected`, which is a result of [`Self::to_bytes`].
    pub fn check_equal(&self, expected: &[u8]) -> anyhow::Result<()> {
        let mut expected_digests = expected.chunks(Sha256::output_size());
        for (message, digest) in &self.0 {
            ensure!(expected_digests.next() == Some(digest), *message);
        }
        Ok(())
    }
}

/// Changes when DDL can have replaced a table's rows, even if its definition ends up the same.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct TableVersion {
    name: String,
    /// `None` if the table is not in the import's publication.
    version: Option<String>,
}

pub struct TableVersions(BTreeSet<TableVersion>);

impl TableVersions {
    /// Fails if the slot does not send the changes of some table.
    pub async fn read(publisher: &Publisher, source: &mut Source) -> anyhow::Result<Self> {
        let query = format!(
            "SELECT c.oid::regclass::text AS name, (
                SELECT concat_ws(' ', r.oid, p.xmin, ARRAY(SELECT (attnum, a.xmin::text)
                    FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum))
                FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
                WHERE prrelid = c.oid AND pubname = '{}'
                    AND pubinsert AND pubupdate AND pubdelete AND pubtruncate) AS version
            FROM pg_class c WHERE relkind = 'r' AND relnamespace IN
                (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)')",
            publisher.name
        );
        let tables: Vec<TableVersion> = source.query_rows(&query).await?;
        if let Some(table) = tables.iter().find(|table| table.version.is_none()) {
            bail!("table {} is not in the import's publication: {SCHEMA_CHANGE}", table.name);
        }
        Ok(Self(BTreeSet::from_iter(tables)))
    }

    pub fn check_equal(&self, verified: &Self) -> anyhow::Result<()> {
        if let Some(table) = self.0.symmetric_difference(&verified.0).next() {
            bail!("table {} was altered after its verification; run the command again", table.name);
        }
        Ok(())
    }
}
