//! Replaces the indexes that the workload reads, by concurrent builds. A missing or a surplus entry
//! then changes an answer, or fails the write of its row.

use crate::cell::{SimulatedCell, sleep_millis};
use crate::client::Client;

/// The kind, the name and the definition of each. The unique one repeats a permanent index.
const INDEXES: [(&str, &str, &str); 5] = [
    ("INDEX", "items_value_idx", "items (value)"),
    ("INDEX", "entries_account_id_id_idx", "entries (account_id, id DESC, SLOW_TERM)"),
    ("INDEX", "jobs_by_queue", "jobs (queue, id, SLOW_TERM)"),
    ("INDEX", "default_cards", "cards (account_id, SLOW_TERM) INCLUDE (code) WHERE is_default"),
    ("UNIQUE INDEX", "cards_by_code", "cards (lower(code)) NULLS NOT DISTINCT"),
];

/// Yields several times for each row, so that writers commit during the build on a small table.
const SLOW_TERM: &str = "length(translate(repeat('x', 1000), lpad(id::text, 30), ''))";

pub async fn rebuild_indexes(cell: &SimulatedCell, is_finished: impl Fn() -> bool) {
    let mut client = Client::connect(cell, 0).await;
    while !is_finished() {
        sleep_millis(cell.environment.choose(&[0, 100, 500])).await;
        let (kind, name, definition) = cell.environment.choose(&INDEXES);
        let definition = definition.replace("SLOW_TERM", SLOW_TERM);
        for (statement, expected) in [
            (format!("DROP INDEX IF EXISTS {name}"), "DROP INDEX"),
            (
                format!("CREATE {kind} CONCURRENTLY IF NOT EXISTS {name} ON {definition}"),
                "CREATE INDEX",
            ),
        ] {
            let summary = client.query(&statement).await;
            assert!(
                summary.contains(expected) || summary.contains("40P01"),
                "{statement}: {summary}"
            );
        }
    }
}
