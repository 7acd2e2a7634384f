//! Access to the PostgreSQL database, through one `psql` process and through `pg_dump`.
//!
//! Both use libpq, so the URL, its TLS options and `~/.pgpass` have the same meaning for both.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};

use super::source_url::SourceUrl;

/// Follows the output of each request. `COPY` escapes backslashes, so no row equals it.
const END_MARKER: &[u8] = b"\\.\n";
const PRINT_END_MARKER: &str = r"\echo '\\.'";

/// Four times the limit on a stored catalog.
const MAX_DUMP_BYTES: u64 = 64 << 20;

pub struct Source {
    url: SourceUrl,
    program_directory: PathBuf,
    psql: Child,
    output: BufReader<ChildStdout>,
    line: Vec<u8>,
}

impl Source {
    /// A failure to connect is reported by the first request.
    pub fn connect(url: SourceUrl, program_directory: PathBuf) -> anyhow::Result<Self> {
        let arguments =
            ["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"];
        let (psql, output) = start_client(&program_directory.join("psql"), &arguments, &url)?;
        Ok(Self { url, program_directory, psql, output: BufReader::new(output), line: Vec::new() })
    }

    pub fn connect_again(&self) -> anyhow::Result<Self> {
        Self::connect(self.url.clone(), self.program_directory.clone())
    }

    /// Returns a connection that also accepts the commands of the replication protocol.
    pub fn connect_for_replication(&self) -> anyhow::Result<Self> {
        Self::connect(
            self.url.with_parameter("replication=database"),
            self.program_directory.clone(),
        )
    }

    /// Sends `statements`. The caller then calls [`Source::read_line`] until that returns `None`.
    pub async fn send_request(&mut self, statements: &str) -> anyhow::Result<()> {
        let input = self.psql.stdin.as_mut().expect("standard input is a pipe");
        let request = format!("{statements};\n{PRINT_END_MARKER}\n");
        input.write_all(request.as_bytes()).await.context("cannot read the source: psql has failed")
    }

    /// Returns the next line of output, with its line feed, or `None` if the request has succeeded.
    pub async fn read_line(&mut self) -> anyhow::Result<Option<&[u8]>> {
        self.line.clear();
        self.output.read_until(b'\n', &mut self.line).await?;
        ensure!(self.line.ends_with(b"\n"), "cannot read the source: psql has failed");
        Ok((self.line != END_MARKER).then_some(&self.line))
    }

    /// Runs `statements`, and returns their output without the last line feed.
    pub async fn run_statements(&mut self, statements: &str) -> anyhow::Result<String> {
        self.send_request(statements).await?;
        let mut output = Vec::new();
        while let Some(line) = self.read_line().await? {
            output.extend(line);
        }
        output.pop();
        Ok(String::from_utf8(output)?)
    }

    /// Returns the rows of `query`, whose columns are named after the fields of `Row`.
    pub async fn query_rows<Row: DeserializeOwned>(
        &mut self,
        query: &str,
    ) -> anyhow::Result<Vec<Row>> {
        let output =
            self.run_statements(&format!("SELECT pg_catalog.to_jsonb(q) FROM ({query}) q")).await?;
        output.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
    }

    /// Returns the `section` of a plain dump of the exported snapshot `snapshot_id`.
    pub async fn dump_section(&self, snapshot_id: &str, section: &str) -> anyhow::Result<String> {
        self.run_pg_dump(&["--snapshot", snapshot_id, "--section", section]).await
    }

    pub async fn run_pg_dump(&self, options: &[&str]) -> anyhow::Result<String> {
        #[rustfmt::skip]
        let arguments = [
            "--encoding=UTF8", "--lock-wait-timeout=60s",
            "--no-owner", "--no-privileges", "--no-tablespaces", "--no-publications",
        ];
        let arguments = [options, &arguments].concat();
        let (mut pg_dump, output) =
            start_client(&self.program_directory.join("pg_dump"), &arguments, &self.url)?;
        let (mut dump, mut output) = (Vec::new(), output.take(MAX_DUMP_BYTES));
        output.read_to_end(&mut dump).await?;
        ensure!(output.limit() > 0, "the source's schema exceeds {MAX_DUMP_BYTES} bytes");
        let status = pg_dump.wait().await?;
        ensure!(status.success(), "pg_dump failed with {status}");
        Ok(String::from_utf8(dump)?)
    }
}

/// Starts a libpq `program`, which prints its own errors, and returns it with its output.
fn start_client(
    program: &Path,
    arguments: &[&str],
    url: &SourceUrl,
) -> anyhow::Result<(Child, ChildStdout)> {
    let mut command = Command::new(program);
    // The operator's environment must not override the settings of the source.
    for variable in ["PGOPTIONS", "PGTZ", "PGDATESTYLE"] {
        command.env_remove(variable);
    }
    let mut child = command
        .args(arguments)
        .args(["--no-password", "--dbname", &url.without_password])
        .envs(url.password.iter().map(|password| ("PGPASSWORD", password)))
        .env("PGCLIENTENCODING", "UTF8")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .with_context(|| format!("cannot run {}", program.display()))?;
    let output = child.stdout.take().expect("standard output is a pipe");
    Ok((child, output))
}
