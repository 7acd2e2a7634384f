//! Reads and checks a directory of versioned SQL files.

use std::fs;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use celldb_sql_parser::ast::{CopyDirection, Definition, Statement, TransactionStatement};
use celldb_sql_parser::{ParsedStatement, parse_statements};
use regex_lite::Regex;
use sha2::{Digest, Sha256};

use super::undo_section::check_sections;

const MAX_FILE_MIB: u64 = 16;
/// Part of the name of a file that undoes a version.
const UNDO_INFIXES: [&str; 4] = [".down.", ".revert.", ".rollback.", ".undo."];

pub struct Migration {
    pub version: i64,
    pub file_name: String,
    /// The SHA-256 of the text, without a byte order mark and with LF line endings.
    pub checksum: Vec<u8>,
    /// Without a `BEGIN` and `COMMIT` that enclose the file.
    pub statements: Vec<String>,
    /// If false, there is one statement, and it can be repeated.
    pub is_transactional: bool,
    /// Why it must not run. A database that has applied it needs it unchanged, so it is still read.
    pub refusal: Option<String>,
}

/// Returns the migrations of `directory` in the order of their versions.
pub fn read_migrations(directory: &Path) -> anyhow::Result<Vec<Migration>> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut migrations = Vec::new();
    for entry in entries.with_context(|| format!("cannot read {}", directory.display()))? {
        let file_name = entry.file_name().to_string_lossy().into_owned();
        let lowercase_name = file_name.to_lowercase();
        let is_ignored = file_name.starts_with('.')
            || UNDO_INFIXES.iter().any(|infix| lowercase_name.contains(infix));
        if lowercase_name.ends_with(".sql") && !is_ignored {
            let migration = read_migration(&entry.path(), file_name);
            migrations.push(migration.with_context(|| entry.path().display().to_string())?);
        }
    }
    ensure!(!migrations.is_empty(), "{} has no file like 001_name.sql", directory.display());
    migrations.sort_by_key(|migration| migration.version);
    if let Some([first, second]) = migrations.array_windows().find(|[a, b]| a.version == b.version)
    {
        bail!("{} and {} have the same version", first.file_name, second.file_name);
    }
    Ok(migrations)
}

fn read_migration(path: &Path, file_name: String) -> anyhow::Result<Migration> {
    let pattern = Regex::new(r"(?i)^v?([0-9]+)([_-].*|\.up)?\.sql$")?;
    let version = pattern.captures(&file_name).and_then(|captures| captures[1].parse().ok());
    let version = version.context("the name must start with a version, as in 001_name.sql")?;
    let text = read_text(path)?;
    let statements = parse_statements(&text).map_err(|error| {
        let prefix = text.chars().take(error.position.unwrap_or(0) as usize);
        anyhow!("line {}: {}", prefix.filter(|&c| c == '\n').count() + 1, error.message)
    })?;
    let statements = remove_transaction_block(&statements);
    statements
        .iter()
        .try_for_each(|parsed| check_statement(&parsed.statement, statements.len()))?;
    Ok(Migration {
        version,
        file_name,
        checksum: Sha256::digest(&text).to_vec(),
        statements: statements.iter().map(|parsed| parsed.text.to_owned()).collect(),
        refusal: check_sections(&text).err().map(|error| error.to_string()),
        is_transactional: statements.iter().all(|parsed| is_transactional(&parsed.statement)),
    })
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    ensure!(fs::metadata(path)?.len() <= MAX_FILE_MIB << 20, "it exceeds {MAX_FILE_MIB} MiB");
    let bytes = fs::read(path)?;
    ensure!(!bytes.contains(&0), "it has a zero byte, as UTF-16 does; save it as UTF-8");
    let text = String::from_utf8(bytes).map_err(|error| {
        anyhow!("the byte at offset {} is not UTF-8", error.utf8_error().valid_up_to())
    })?;
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n"))
}

fn remove_transaction_block<'a, 'b>(
    statements: &'a [ParsedStatement<'b>],
) -> &'a [ParsedStatement<'b>] {
    use TransactionStatement::{Begin, Commit};
    match statements {
        [
            ParsedStatement { statement: Statement::Transaction(Begin { modes, .. }), .. },
            body @ ..,
            ParsedStatement { statement: Statement::Transaction(Commit { .. }), .. },
        ] if *modes == Default::default() => body,
        _ => statements,
    }
}

fn is_transactional(statement: &Statement) -> bool {
    !matches!(statement, Statement::Definition(definition)
        if definition.get_non_transactional_command().is_some())
}

fn check_statement(statement: &Statement, statement_count: usize) -> anyhow::Result<()> {
    use TransactionStatement::{Release, RollbackTo, Savepoint};
    match statement {
        Statement::Transaction(Savepoint(_) | Release(_) | RollbackTo(_)) => {}
        Statement::Transaction(_) => {
            bail!("a file is one transaction; only a plain BEGIN and COMMIT may enclose it")
        }
        Statement::Copy(copy) => match copy.direction {
            CopyDirection::In(_) => bail!("COPY FROM STDIN is not supported; use INSERT"),
            CopyDirection::Out(_) => bail!("COPY TO STDOUT is not supported"),
        },
        Statement::Definition(definition) => {
            let Some(command) = definition.get_non_transactional_command() else { return Ok(()) };
            ensure!(statement_count == 1, "{command} must be the only statement of its file");
            let missing_clause = match &**definition {
                Definition::CreateIndex(index) if !index.if_not_exists => "IF NOT EXISTS",
                Definition::Drop(drop) if !drop.if_exists => "IF EXISTS",
                _ => return Ok(()),
            };
            bail!("{command} needs {missing_clause}, because an interrupted run repeats it");
        }
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_files(files: &[(&str, &[u8])]) -> Result<Vec<Migration>, String> {
        let directory = tempfile::tempdir().unwrap();
        for (name, content) in files {
            fs::write(directory.path().join(name), content).unwrap();
        }
        read_migrations(directory.path()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn orders_by_number_and_ignores_other_files() {
        let names = [
            "10_c.up.sql",
            "10_c.down.sql",
            "V2__b.SQL",
            "1.sql",
            "._1.sql",
            "README.md",
            "3_d.rollback.sql",
        ];
        let migrations = read_files(&names.map(|name| (name, &b"SELECT 1"[..]))).unwrap();
        assert_eq!(Vec::from_iter(migrations.iter().map(|file| file.version)), [1, 2, 10]);
    }

    #[test]
    fn windows_file_equals_clean_file() {
        let text = "BEGIN;\nSELECT 'a\nb' -- comment\n;\nCOMMIT;\n";
        let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        let files = read_files(&[("1.sql", text.as_bytes()), ("2.sql", windows_text.as_bytes())]);
        let [clean, windows] = &files.unwrap()[..] else { panic!("expected two migrations") };
        assert_eq!(clean.statements.len(), 1);
        assert_eq!((&clean.checksum, &clean.statements), (&windows.checksum, &windows.statements));
    }

    #[test]
    fn refuses_a_section_that_undoes_the_file() {
        let read_with_comment = |comment| {
            let text = format!("SELECT 1;\r\n{comment}\r\nDROP TABLE t");
            read_files(&[("1.sql", text.as_bytes())]).unwrap().remove(0).refusal
        };
        for marker in [
            "-- +goose Down",
            "-- migrate:down transaction:false",
            "-- +migrate Down",
            "-- Down Migration",
            "-- //@UNDO",
            "-- !Downs",
            "---- create above / drop below ----",
        ] {
            assert!(
                read_with_comment(marker).is_some_and(|error| error.contains(marker)),
                "{marker}"
            );
        }
        assert!(read_with_comment("-- Round down").is_none());
    }

    #[test]
    fn names_the_cause_of_each_refusal() {
        let cases: [(&str, &[u8], &str); 9] = [
            ("init.sql", b"", "must start with a version"),
            ("V2.1__a.sql", b"", "must start with a version"),
            ("01_b.sql", b"", "have the same version"),
            ("2.sql", b"\xff\xfeS\0", "UTF-16"),
            ("2.sql", b"SELECT '\xe9'", "offset 8 is not UTF-8"),
            ("2.sql", b"SELECT 1;\nSELEC 2", "2.sql: line 2: syntax error"),
            ("2.sql", b"SELECT 1; COMMIT; SELECT 2", "a file is one transaction"),
            ("2.sql", b"SELECT 1; VACUUM", "VACUUM must be the only statement"),
            ("2.sql", b"CREATE INDEX CONCURRENTLY i ON t (c)", "needs IF NOT EXISTS"),
        ];
        for (name, content, expected) in cases {
            let error = read_files(&[("1_a.sql", b""), (name, content)]).err().unwrap();
            assert!(error.contains(expected), "{error}");
        }
    }
}
