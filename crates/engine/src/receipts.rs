//! Commit receipts, from which a new owner tells a gateway what became of a request.
//!
//! A receipt is a row of the tenant's database, written by the transaction that it describes. It is
//! therefore atomic with that transaction, and survives log truncation and moves.

use std::path::Path;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use celldb_protocol::Lsn;
use rusqlite::{Connection, OptionalExtension, params};

/// One full reply to the client, so that no part of that has to leave before the commit.
pub const MAX_RECEIPT_RESULT_SIZE: usize = 64 << 10;
/// A session's last receipt is kept this long, unless that many later sessions have committed.
const RETENTION: Duration = Duration::from_secs(600);
const MAX_RECEIPT_COUNT: u32 = 32_768;
/// One in this many new sessions scans the table for receipts to evict.
const EVICTION_INTERVAL: i64 = 256;

/// The row whose `session` is empty is the watermark: its `lsn` is the highest of any evicted row.
/// The table has rowids so that a search for a session compares no large results.
const CREATE_TABLE: &str = "
    CREATE TABLE IF NOT EXISTS celldb_receipts (
        session BLOB PRIMARY KEY, sequence INTEGER, lsn INTEGER, unix_time INTEGER, result BLOB
    );
    INSERT OR IGNORE INTO celldb_receipts (session, lsn) VALUES (x'', 0);";

/// The outcome of request number `sequence` of a session. It replaces the session's last receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub session: u128,
    pub sequence: u64,
    /// Added to the LSN that is stored. It exceeds all LSNs that earlier cells have stored.
    pub lsn_offset: u64,
    /// At most [`MAX_RECEIPT_RESULT_SIZE`] bytes.
    pub result: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReceiptStatus {
    Committed(Bytes),
    NotCommitted,
    /// A receipt for the request, if there was one, may have been evicted or replaced.
    Unknown,
}

pub(crate) fn create_table(sqlite: &Connection) -> rusqlite::Result<()> {
    sqlite.execute_batch(CREATE_TABLE)
}

/// Empties the table in the SQLite file at `path`, for a database that continues in another log.
pub fn remove_receipts(path: &Path) -> rusqlite::Result<()> {
    let sqlite = Connection::open(path)?;
    // The file has no table if the first transaction has staged pages and has not committed.
    if !sqlite.table_exists(None, "celldb_receipts")? {
        return Ok(());
    }
    sqlite.execute_batch("PRAGMA journal_mode = OFF; DELETE FROM celldb_receipts")?;
    create_table(&sqlite)
}

/// `lsn` is any LSN that was not committed when the request arrived.
pub(crate) fn write_receipt(
    sqlite: &Connection,
    receipt: &Receipt,
    lsn: Lsn,
) -> rusqlite::Result<()> {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    let (session, lsn) = (receipt.session.to_be_bytes(), lsn.0 + receipt.lsn_offset);
    let values =
        params![session, receipt.sequence as i64, lsn as i64, unix_time, &receipt.result[..]];
    let update = "UPDATE celldb_receipts SET sequence = ?2, lsn = ?3, unix_time = ?4, result = ?5 WHERE session = ?1";
    if sqlite.prepare_cached(update)?.execute(values)? == 0 {
        sqlite
            .prepare_cached("INSERT INTO celldb_receipts VALUES (?1, ?2, ?3, ?4, ?5)")?
            .execute(values)?;
        if sqlite.last_insert_rowid() % EVICTION_INTERVAL == 0 {
            evict_receipts(sqlite, unix_time - RETENTION.as_secs() as i64, MAX_RECEIPT_COUNT)?;
        }
    }
    Ok(())
}

/// Deletes the receipts from before `min_unix_time`, and the oldest beyond `max_count`.
fn evict_receipts(sqlite: &Connection, min_unix_time: i64, max_count: u32) -> rusqlite::Result<()> {
    let watermark: i64 = sqlite.query_row(
        "SELECT max(lsn) FROM celldb_receipts WHERE session = x'' OR unix_time < ?1
             OR lsn = (SELECT lsn FROM celldb_receipts ORDER BY lsn DESC LIMIT 1 OFFSET ?2)",
        params![min_unix_time, max_count],
        |row| row.get(0),
    )?;
    sqlite
        .execute("DELETE FROM celldb_receipts WHERE lsn <= ?1 AND session <> x''", [watermark])?;
    sqlite.execute("UPDATE celldb_receipts SET lsn = ?1 WHERE session = x''", [watermark]).map(drop)
}

pub(crate) fn find_receipt(
    sqlite: &Connection,
    session: u128,
    sequence: u64,
    sent_after: Lsn,
) -> rusqlite::Result<ReceiptStatus> {
    let last_receipt: Option<(i64, Vec<u8>)> = sqlite
        .prepare_cached("SELECT sequence, result FROM celldb_receipts WHERE session = ?1")?
        .query_row([session.to_be_bytes()], |row| row.try_into())
        .optional()?;
    if let Some((last_sequence, result)) = last_receipt {
        return Ok(match (last_sequence as u64).cmp(&sequence) {
            std::cmp::Ordering::Less => ReceiptStatus::NotCommitted,
            std::cmp::Ordering::Equal => ReceiptStatus::Committed(result.into()),
            std::cmp::Ordering::Greater => ReceiptStatus::Unknown,
        });
    }
    let watermark: i64 = sqlite
        .prepare_cached("SELECT lsn FROM celldb_receipts WHERE session = x''")?
        .query_row([], |row| row.get(0))?;
    Ok(if Lsn(watermark as u64) > sent_after {
        ReceiptStatus::Unknown
    } else {
        ReceiptStatus::NotCommitted
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_unknown_only_below_watermark() -> rusqlite::Result<()> {
        let sqlite = Connection::open_in_memory()?;
        create_table(&sqlite)?;
        for session in 1..=4 {
            let receipt = Receipt { session, sequence: 7, lsn_offset: 0, result: "done".into() };
            write_receipt(&sqlite, &receipt, Lsn(session as u64 * 10))?;
        }
        evict_receipts(&sqlite, 0, 2)?;
        assert_eq!(find_receipt(&sqlite, 2, 7, Lsn(19))?, ReceiptStatus::Unknown);
        assert_eq!(find_receipt(&sqlite, 2, 8, Lsn(20))?, ReceiptStatus::NotCommitted);
        assert_eq!(find_receipt(&sqlite, 3, 7, Lsn(0))?, ReceiptStatus::Committed("done".into()));
        assert_eq!(find_receipt(&sqlite, 3, 8, Lsn(0))?, ReceiptStatus::NotCommitted);
        assert_eq!(find_receipt(&sqlite, 3, 6, Lsn(0))?, ReceiptStatus::Unknown);

        evict_receipts(&sqlite, i64::MAX, 100)?;
        assert_eq!(find_receipt(&sqlite, 4, 7, Lsn(39))?, ReceiptStatus::Unknown);
        assert_eq!(find_receipt(&sqlite, 9, 1, Lsn(40))?, ReceiptStatus::NotCommitted);
        Ok(())
    }
}
