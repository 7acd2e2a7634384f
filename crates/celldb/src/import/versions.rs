//! The differences between the source's major version and the one whose answers celldb gives.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use regex_lite::RegexBuilder;
use serde::Deserialize;

use super::differences::{Difference, describe_list};
use super::schema::Script;
use super::source::Source;

const CHANGES: &str = include_str!("version_changes.toml");
const COMPARED_VERSIONS: RangeInclusive<u32> = 13..=18;
pub const OWN_VERSION: u32 = 15;

#[derive(Deserialize)]
struct Change {
    version: u32,
    description: String,
    pattern: Option<String>,
}

pub async fn read_major_version(source: &mut Source) -> anyhow::Result<u32> {
    Ok(source.run_statements("SHOW server_version_num").await?.parse::<u32>()? / 10_000)
}

/// A change needs acceptance if a definition in `scripts` may depend on it. Any other is a note,
/// because the application's own statements may.
pub async fn compare_versions(
    source: &mut Source,
    scripts: &[&Script],
) -> anyhow::Result<Vec<Difference>> {
    let source_version = read_major_version(source).await?;
    let mut differences = Vec::new();
    if !COMPARED_VERSIONS.contains(&source_version) {
        let description = format!(
            "celldb answers as PostgreSQL {OWN_VERSION}, and its list of differences from version {source_version} is incomplete"
        );
        differences.push(Difference::new("server_version", description));
    }
    let changes: BTreeMap<String, Change> = toml::from_str(CHANGES)?;
    for (name, Change { version, description, pattern }) in changes {
        if (version <= source_version) == (version <= OWN_VERSION) {
            continue;
        }
        let mut statements = Vec::new();
        if let Some(pattern) = pattern {
            let regex = RegexBuilder::new(&pattern).case_insensitive(true).build()?;
            for script in scripts {
                statements.extend(script.find_statements(|statement| regex.is_match(statement)));
            }
        }
        let description = format!("unlike in PostgreSQL {source_version}, {description}");
        let difference =
            describe_list(&name, &format!("{description}; these may depend on that"), statements);
        differences
            .push(difference.unwrap_or_else(|| Difference::new(&name, description).into_note()));
    }
    Ok(differences)
}
