//! Commit receipts, from which a new owner tells a gateway what became of a request.
//!
//! A receipt is a row of the tenant's database, written by the transaction that it describes. It is
//! therefore atomic with that transaction, and survives log truncation and moves.

use std::path::Path;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use celldb_protocol::Lsn;
use rusqlite::{Connection, OptionalExtension, params, params_from_iter};

/// One full reply to the client, so that no part of that has to leave before the commit.
pub const MAX_RECEIPT_RESULT_SIZE: usize = 64 << 10;
/// A session's last receipt is kept this long, unless that many later sessions have committed.
const RETENTION: Duration = Duration::from_secs(600);
const MAX_RECEIPT_COUNT: u32 = 32_768;
/// One in this many new rows examines the first `EVICTION_BATCH_SIZE` rows for receipts to evict.
const EVICTION_INTERVAL: i64 = 32;
const EVICTION_BATCH_SIZE: u32 = 128;
/// A session that commits moves its row to the end if the last rowid exceeds its own by this much. All
/// but this many of the rows that follow a row have therefore been written after it.
const MAX_ROWID_DISTANCE: u32 = 4096;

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
    let update = "UPDATE celldb_receipts SET sequence = ?2, lsn = ?3, unix_time = ?4, result = ?5
        WHERE session = ?1 AND +rowid > (SELECT max(rowid) FROM celldb_receipts) - ?6";
    let parameters = params_from_iter(values.iter().chain(params![MAX_ROWID_DISTANCE]));
    if sqlite.prepare_cached(update)?.execute(parameters)? == 0 {
        sqlite
            .prepare_cached("REPLACE INTO celldb_receipts VALUES (?1, ?2, ?3, ?4, ?5)")?
            .execute(values)?;
        if sqlite.last_insert_rowid() % EVICTION_INTERVAL == 0 {
            evict_receipts(
                sqlite,
                unix_time - RETENTION.as_secs() as i64,
                MAX_RECEIPT_COUNT + MAX_ROWID_DISTANCE,
            )?;
        }
    }
    Ok(())
}

/// Deletes the receipts from before `min_unix_time`, and the first ones beyond `max_count`. It runs
/// inside a commit, so it reads only one batch of rows, and the index that counts them.
fn evict_receipts(sqlite: &Connection, min_unix_time: i64, max_count: u32) -> rusqlite::Result<()> {
    let row_count: u32 = sqlite
        .prepare_cached("SELECT count(*) FROM celldb_receipts")?
        .query_row([], |row| row.get(0))?;
    // The watermark is a row too.
    let excess_count = row_count.saturating_sub(max_count + 1) as usize;
    let rows: Vec<(i64, i64, i64)> = sqlite
        .prepare_cached("SELECT rowid, lsn, unix_time FROM celldb_receipts WHERE session <> x'' ORDER BY rowid LIMIT ?1")?
        .query_map([EVICTION_BATCH_SIZE], |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    for (index, (rowid, lsn, unix_time)) in rows.into_iter().enumerate() {
        if index < excess_count || unix_time < min_unix_time {
            sqlite
                .prepare_cached("DELETE FROM celldb_receipts WHERE rowid = ?1")?
                .execute([rowid])?;
            sqlite
                .prepare_cached(
                    "UPDATE celldb_receipts SET lsn = ?1 WHERE session = x'' AND lsn < ?1",
                )?
                .execute([lsn])?;
        }
    }
    Ok(())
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
    use std::collections::HashSet;
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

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

    #[test]
    fn eviction_examines_few_rows_and_keeps_the_latest_receipts() -> rusqlite::Result<()> {
        let mut sqlite = Connection::open_in_memory()?;
        create_table(&sqlite)?;
        let step_count = Arc::new(AtomicU32::new(0));
        let handler_count = Arc::clone(&step_count);
        let count_step = move || handler_count.fetch_add(1, Relaxed) == u32::MAX;
        sqlite.progress_handler(1, Some(count_step))?;
        let (mut sessions, mut max_step_count) = (Vec::new(), 0);
        for new_session in 1..=u128::from(2 * MAX_RECEIPT_COUNT) {
            // Old sessions commit again, before and after their rows have to move.
            let old_session = (new_session % 3 == 0).then(|| new_session - new_session / 8);
            for session in [new_session].into_iter().chain(old_session) {
                sessions.push(session);
                let sequence = sessions.len() as u64;
                let receipt = Receipt { session, sequence, lsn_offset: 0, result: "done".into() };
                write_receipt(&sqlite, &receipt, Lsn(sequence))?;
                max_step_count = max_step_count.max(step_count.swap(0, Relaxed));
            }
        }
        assert!(max_step_count < MAX_RECEIPT_COUNT, "a commit took {max_step_count} steps");

        let (mut later_sessions, mut kept_count) = (HashSet::new(), 0);
        for (index, &session) in sessions.iter().enumerate().rev() {
            if later_sessions.insert(session) {
                let status = find_receipt(&sqlite, session, index as u64 + 1, Lsn(index as u64))?;
                let is_kept = status == ReceiptStatus::Committed("done".into());
                let may_be_evicted = later_sessions.len() > MAX_RECEIPT_COUNT as usize;
                assert!(
                    is_kept || (may_be_evicted && status == ReceiptStatus::Unknown),
                    "{session}"
                );
                kept_count += u32::from(is_kept);
            }
        }
        assert!(kept_count <= MAX_RECEIPT_COUNT + MAX_ROWID_DISTANCE + EVICTION_BATCH_SIZE);
        Ok(())
    }
}
