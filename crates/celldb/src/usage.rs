//! `celldb db usage`.

use std::io::{Write, stdout};

use celldb_config::RegionConfig;
use serde::Serialize;
use utoipa::ToSchema;

use crate::connections::connect_as_operator;
use crate::table::format_table;

const HEADER: [&str; 7] =
    ["DATABASE", "SINCE", "CPU MS", "COMMITS", "FETCHED PAGES", "LOG BYTES", "STORED BYTES"];
const READ_USAGE: &str = r#"
    SELECT to_char(stats_reset AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"'),
        cpu_time::bigint, xact_commit, fetched_pages, log_bytes, stored_bytes
    FROM pg_stat_usage"#;

/// All counters but `stored_bytes` start at zero whenever the database gets a new owner.
#[derive(Debug, Serialize, ToSchema)]
pub struct Usage {
    /// When the counters were last zero.
    since: String,
    cpu_milliseconds: i64,
    commits: i64,
    fetched_pages: i64,
    log_bytes: i64,
    stored_bytes: i64,
}

pub async fn read_usage(config: &RegionConfig, name: &str) -> anyhow::Result<Usage> {
    let row = connect_as_operator(config, name).await?.query_one(READ_USAGE, &[]).await?;
    let [cpu_milliseconds, commits, fetched_pages, log_bytes, stored_bytes] =
        [1, 2, 3, 4, 5].map(|index| row.get(index));
    Ok(Usage {
        since: row.get(0),
        cpu_milliseconds,
        commits,
        fetched_pages,
        log_bytes,
        stored_bytes,
    })
}

pub async fn print_usage(config: &RegionConfig, names: Vec<String>) -> anyhow::Result<()> {
    let mut rows = Vec::new();
    for name in names {
        let Usage { since, cpu_milliseconds, commits, fetched_pages, log_bytes, stored_bytes } =
            read_usage(config, &name).await?;
        let [cpu_time, commits, pages, log_bytes, stored_bytes] =
            [cpu_milliseconds, commits, fetched_pages, log_bytes, stored_bytes]
                .map(|count| count.to_string());
        rows.push([name, since, cpu_time, commits, pages, log_bytes, stored_bytes]);
    }
    Ok(write!(stdout(), "{}", format_table(HEADER, rows.into_iter()))?)
}
