//! The subcommands, and what they share.

pub mod bench;
mod cold_caches;
pub mod demo;
pub mod evict;
mod local_cell;
pub mod verify;

use std::fmt::Display;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use serde::Serialize;

use crate::postgres::DatabaseUrl;

#[derive(Debug, clap::Args)]
struct UrlArgs {
    /// One PostgreSQL connection URL per database; a URL may list several hosts
    #[arg(value_name = "URL")]
    urls: Vec<String>,
    /// Read further URLs from FILE, one per line; - is standard input
    #[arg(long, value_name = "FILE")]
    url_file: Option<PathBuf>,
}

impl UrlArgs {
    fn is_present(&self) -> bool {
        !self.urls.is_empty() || self.url_file.is_some()
    }

    fn read_urls(&self) -> anyhow::Result<Vec<DatabaseUrl>> {
        let file_text = match &self.url_file {
            Some(path) if path.as_os_str() == "-" => std::io::read_to_string(std::io::stdin())?,
            Some(path) => std::fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?,
            None => String::new(),
        };
        let file_lines =
            file_text.split(['\n', '\r']).map(str::trim).filter(|line| !line.is_empty());
        // The message gives the URL's number, because its text may contain a password.
        (1..)
            .zip(self.urls.iter().map(String::as_str).chain(file_lines))
            .map(|(number, text)| {
                text.parse::<DatabaseUrl>().with_context(|| format!("URL {number} is invalid"))
            })
            .collect()
    }
}

/// Prints `report` on standard output, and returns the exit code for `passed`.
fn print_report(
    report: &(impl Display + Serialize),
    is_json: bool,
    passed: bool,
) -> anyhow::Result<ExitCode> {
    let mut output = std::io::stdout().lock();
    if is_json {
        writeln!(output, "{}", serde_json::to_string(report)?)?;
    } else {
        writeln!(output, "\n{report}\n{}", if passed { "PASSED" } else { "FAILED" })?;
    }
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_url_file_with_any_line_ending() {
        let urls = ["postgresql://user@127.0.0.1/a", "", "postgresql://user@127.0.0.1/b", ""];
        for line_ending in ["\n", "\r\n", "\r"] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, urls.join(line_ending)).unwrap();
            let arguments = UrlArgs { urls: Vec::new(), url_file: Some(file.path().to_owned()) };
            let databases = arguments.read_urls().unwrap().into_iter().map(|url| url.database);
            assert_eq!(Vec::from_iter(databases), ["a", "b"], "line_ending={line_ending:?}");
        }
    }
}
