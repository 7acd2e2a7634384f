//! Commit receipts, from which a new owner tells a gateway what became of a request.
//!
//! A receipt is a row of the tenant's database, written by the transaction that it describes. It is
//! therefore atomic with that transaction, and survives log truncation and moves.

use std::fs::File;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use celldb_btree::{
    Cursor, Direction, Field, Key, PageId, PageSink, PageSource, Position, RecordReader,
    clear_tree, compare_record, count_entries, delete_entry, encode_record, find_missing_page,
    put_entry, read_last_integer,
};
use celldb_protocol::Lsn;
use celldb_sql_catalog::physical::{Directory, SystemTree};
use celldb_sql_types::{SqlResult, sql_error};

use crate::pages::FilePages;

/// One full reply to the client, so that no part of that has to leave before the commit.
pub const MAX_RECEIPT_RESULT_SIZE: usize = 64 << 10;
/// A session's last receipt is kept this long, unless that many later sessions have committed.
const RETENTION: Duration = Duration::from_secs(600);
const MAX_RECEIPT_COUNT: usize = 32_768;
/// One in this many new rows examines the first `EVICTION_BATCH_SIZE` rows for receipts to evict.
const EVICTION_INTERVAL: i64 = 32;
const EVICTION_BATCH_SIZE: usize = 128;
/// A session that commits moves its row to the end if the last rowid exceeds its own by this much. All
/// but this many of the rows that follow a row have therefore been written after it.
const MAX_ROWID_DISTANCE: usize = 4096;

/// The session of the row whose `lsn` is the highest of any evicted row.
const WATERMARK_SESSION: &[u8] = &[];

/// The roots of the table and of its index by session. The table has rowids so that a search for a
/// session compares no large results.
type Roots = [PageId; 2];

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

#[derive(Default)]
struct ReceiptRow<'a> {
    session: &'a [u8],
    sequence: i64,
    lsn: i64,
    unix_time: i64,
    result: &'a [u8],
}

impl<'a> ReceiptRow<'a> {
    fn decode(record: &'a [u8]) -> SqlResult<Self> {
        use Field::{Blob, Integer, Null};
        match RecordReader::new(record)?.read_fields::<Vec<_>>()?[..] {
            [Blob(session), Integer(sequence), Integer(lsn), Integer(unix_time), Blob(result)] => {
                Ok(Self { session, sequence, lsn, unix_time, result })
            }
            [Blob(WATERMARK_SESSION), Null, Integer(lsn), Null, Null] => {
                Ok(Self { lsn, ..Self::default() })
            }
            _ => Err(sql_error!(DATA_CORRUPTED, "a commit receipt is malformed")),
        }
    }
}

/// Returns `None` for a database without trees.
pub(crate) fn find_roots(directory: &Directory) -> Option<Roots> {
    let table = directory.find_system_root(SystemTree::Receipts)?;
    Some([table, directory.find_system_root(SystemTree::ReceiptsBySession)?])
}

/// Deletes all receipts from `file`, which has the pages after the header pages of a database that
/// continues in another log. It also drops the replication slots.
pub fn remove_receipts(file: &File) -> SqlResult<()> {
    let mut pages = FilePages::open(file)?;
    let directory = Directory::load(&pages)?;
    crate::feed::remove_slots(&mut pages, &directory)?;
    for root in find_roots(&directory).into_iter().flatten() {
        clear_tree(&mut pages, root)?;
    }
    pages.write_changes()
}

fn find_rowid(pages: &dyn PageSource, [_, index]: Roots, session: &[u8]) -> SqlResult<Option<i64>> {
    let (mut cursor, key) = (Cursor::new(index), [Field::Blob(session)]);
    cursor.seek(pages, Position::Before(Key::Prefix(&key, &[])), Direction::Forward)?;
    let has_entry =
        cursor.advance(pages)? && compare_record(cursor.read_payload(pages)?, key, &[])?.is_eq();
    has_entry.then(|| read_last_integer(cursor.get_payload())).transpose()
}

fn read_session_row<T>(
    pages: &dyn PageSource,
    roots: Roots,
    session: &[u8],
    read: impl FnOnce(ReceiptRow) -> T,
) -> SqlResult<Option<T>> {
    let Some(rowid) = find_rowid(pages, roots, session)? else { return Ok(None) };
    let mut cursor = Cursor::new(roots[0]);
    if !cursor.find_row(pages, rowid)? {
        return Err(sql_error!(DATA_CORRUPTED, "commit receipt {rowid} is missing"));
    }
    Ok(Some(read(ReceiptRow::decode(cursor.read_payload(pages)?)?)))
}

fn read_watermark(pages: &dyn PageSource, roots: Roots) -> SqlResult<i64> {
    Ok(read_session_row(pages, roots, WATERMARK_SESSION, |row| row.lsn)?.unwrap_or(0))
}

fn get_last_rowid(pages: &dyn PageSource, [table, _]: Roots) -> SqlResult<i64> {
    let mut cursor = Cursor::new(table);
    cursor.seek(pages, Position::End, Direction::Backward)?;
    Ok(if cursor.advance(pages)? { cursor.get_rowid() } else { 0 })
}

/// Returns the first pages for which [`write_receipt`] would block.
pub(crate) fn list_missing_pages(
    pages: &dyn PageSource,
    roots: Roots,
    session: u128,
) -> impl Iterator<Item = PageId> {
    let read_row =
        |pages: &dyn PageSource| read_session_row(pages, roots, &session.to_be_bytes(), |_| ());
    find_missing_page(pages, read_row)
        .into_iter()
        .chain(find_missing_page(pages, |pages| get_last_rowid(pages, roots)))
}

/// `lsn` is any LSN that was not committed when the request arrived.
pub(crate) fn write_receipt(
    pages: &mut dyn PageSink,
    roots: Roots,
    receipt: &Receipt,
    lsn: Lsn,
) -> SqlResult<()> {
    let row = ReceiptRow {
        session: &receipt.session.to_be_bytes(),
        sequence: receipt.sequence as i64,
        lsn: (lsn.0 + receipt.lsn_offset) as i64,
        unix_time: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64,
        result: &receipt.result,
    };
    if put_row(pages, roots, &row)?.is_some_and(|new_rowid| new_rowid % EVICTION_INTERVAL == 0) {
        let min_unix_time = row.unix_time - RETENTION.as_secs() as i64;
        evict_receipts(pages, roots, min_unix_time, MAX_RECEIPT_COUNT + MAX_ROWID_DISTANCE)?;
    }
    Ok(())
}

/// Replaces the row of a session. Returns its rowid if that is new.
fn put_row(pages: &mut dyn PageSink, roots: Roots, row: &ReceiptRow) -> SqlResult<Option<i64>> {
    use Field::{Blob, Integer};
    let (old_rowid, last_rowid) =
        (find_rowid(pages, roots, row.session)?, get_last_rowid(pages, roots)?);
    let kept_rowid = old_rowid.filter(|rowid| {
        row.session == WATERMARK_SESSION || *rowid > last_rowid - MAX_ROWID_DISTANCE as i64
    });
    let (rowid, mut record) = (kept_rowid.unwrap_or(last_rowid + 1), Vec::new());
    if kept_rowid.is_none() {
        old_rowid.map_or(Ok(()), |old_rowid| delete_row(pages, roots, row.session, old_rowid))?;
        let entry = [Blob(row.session), Integer(rowid)];
        encode_record(&entry, &mut record);
        put_entry(pages, roots[1], Key::Prefix(&entry, &[]), &record)?;
        record.clear();
    }
    let ReceiptRow { session, sequence, lsn, unix_time, result } = *row;
    encode_record(
        &[Blob(session), Integer(sequence), Integer(lsn), Integer(unix_time), Blob(result)],
        &mut record,
    );
    put_entry(pages, roots[0], Key::Rowid(rowid), &record)?;
    Ok(kept_rowid.is_none().then_some(rowid))
}

fn delete_row(
    pages: &mut dyn PageSink,
    [table, index]: Roots,
    session: &[u8],
    rowid: i64,
) -> SqlResult<()> {
    delete_entry(pages, index, Key::Prefix(&[Field::Blob(session), Field::Integer(rowid)], &[]))?;
    delete_entry(pages, table, Key::Rowid(rowid)).map(drop)
}

/// Deletes the receipts from before `min_unix_time`, and the first ones beyond `max_count`. It runs
/// inside a commit, so it reads only one batch of rows, and the index that counts them.
fn evict_receipts(
    pages: &mut dyn PageSink,
    roots: Roots,
    min_unix_time: i64,
    max_count: usize,
) -> SqlResult<()> {
    let watermark_count = find_rowid(pages, roots, WATERMARK_SESSION)?.iter().len();
    let excess_count = count_entries(pages, roots[1])?.saturating_sub(max_count + watermark_count);
    let (mut cursor, mut examined_count) = (Cursor::new(roots[0]), 0);
    let (mut evicted_rows, mut lsn) = (Vec::new(), read_watermark(pages, roots)?);
    cursor.seek(pages, Position::Start, Direction::Forward)?;
    while examined_count < EVICTION_BATCH_SIZE && cursor.advance(pages)? {
        let rowid = cursor.get_rowid();
        let row = ReceiptRow::decode(cursor.read_payload(pages)?)?;
        if row.session == WATERMARK_SESSION {
            continue;
        }
        if examined_count < excess_count || row.unix_time < min_unix_time {
            evicted_rows.push((row.session.to_vec(), rowid));
            lsn = lsn.max(row.lsn);
        }
        examined_count += 1;
    }
    if evicted_rows.is_empty() {
        return Ok(());
    }
    put_row(
        pages,
        roots,
        &ReceiptRow { session: WATERMARK_SESSION, lsn, ..ReceiptRow::default() },
    )?;
    evicted_rows.iter().try_for_each(|(session, rowid)| delete_row(pages, roots, session, *rowid))
}

pub(crate) fn find_receipt(
    pages: &dyn PageSource,
    roots: Roots,
    session: u128,
    sequence: u64,
    sent_after: Lsn,
) -> SqlResult<ReceiptStatus> {
    let get_status = |row: ReceiptRow| match (row.sequence as u64).cmp(&sequence) {
        std::cmp::Ordering::Less => ReceiptStatus::NotCommitted,
        std::cmp::Ordering::Equal => ReceiptStatus::Committed(Bytes::copy_from_slice(row.result)),
        std::cmp::Ordering::Greater => ReceiptStatus::Unknown,
    };
    Ok(match read_session_row(pages, roots, &session.to_be_bytes(), get_status)? {
        Some(status) => status,
        None if Lsn(read_watermark(pages, roots)? as u64) > sent_after => ReceiptStatus::Unknown,
        None => ReceiptStatus::NotCommitted,
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::io::Write;

    use celldb_btree::MemoryPages;
    use celldb_sql_catalog::physical::TreeWriter;

    use super::*;

    fn create_trees() -> (MemoryPages, Roots) {
        let mut writer = TreeWriter::new(MemoryPages::default(), Default::default());
        let trees = [SystemTree::Receipts, SystemTree::ReceiptsBySession];
        let roots = trees.map(|tree| writer.open_system_tree(tree).unwrap());
        (writer.into_pages(), roots)
    }

    #[test]
    fn answers_unknown_only_below_watermark() -> SqlResult<()> {
        let (ref mut pages, roots) = create_trees();
        for session in 1..=4 {
            let receipt = Receipt { session, sequence: 7, lsn_offset: 0, result: "done".into() };
            write_receipt(pages, roots, &receipt, Lsn(session as u64 * 10))?;
        }
        evict_receipts(pages, roots, 0, 2)?;
        assert_eq!(find_receipt(pages, roots, 2, 7, Lsn(19))?, ReceiptStatus::Unknown);
        assert_eq!(find_receipt(pages, roots, 2, 8, Lsn(20))?, ReceiptStatus::NotCommitted);
        assert_eq!(
            find_receipt(pages, roots, 3, 7, Lsn(0))?,
            ReceiptStatus::Committed("done".into())
        );
        assert_eq!(find_receipt(pages, roots, 3, 8, Lsn(0))?, ReceiptStatus::NotCommitted);
        assert_eq!(find_receipt(pages, roots, 3, 6, Lsn(0))?, ReceiptStatus::Unknown);

        evict_receipts(pages, roots, i64::MAX, 100)?;
        assert_eq!(find_receipt(pages, roots, 4, 7, Lsn(39))?, ReceiptStatus::Unknown);
        assert_eq!(find_receipt(pages, roots, 9, 1, Lsn(40))?, ReceiptStatus::NotCommitted);
        Ok(())
    }

    #[test]
    fn eviction_keeps_the_latest_receipts() -> SqlResult<()> {
        let ((ref mut pages, roots), mut sessions) = (create_trees(), Vec::new());
        for new_session in 1..=2 * MAX_RECEIPT_COUNT as u128 {
            // Old sessions commit again, before and after their rows have to move.
            let old_session = (new_session % 3 == 0).then(|| new_session - new_session / 8);
            for session in [new_session].into_iter().chain(old_session) {
                sessions.push(session);
                let sequence = sessions.len() as u64;
                let receipt = Receipt { session, sequence, lsn_offset: 0, result: "done".into() };
                write_receipt(pages, roots, &receipt, Lsn(sequence))?;
            }
        }
        let (mut later_sessions, mut kept_count) = (HashSet::new(), 0);
        for (index, &session) in sessions.iter().enumerate().rev() {
            if later_sessions.insert(session) {
                let status =
                    find_receipt(pages, roots, session, index as u64 + 1, Lsn(index as u64))?;
                let is_kept = status == ReceiptStatus::Committed("done".into());
                let may_be_evicted = later_sessions.len() > MAX_RECEIPT_COUNT;
                assert!(
                    is_kept || (may_be_evicted && status == ReceiptStatus::Unknown),
                    "{session}"
                );
                kept_count += usize::from(is_kept);
            }
        }
        assert!(kept_count <= MAX_RECEIPT_COUNT + MAX_ROWID_DISTANCE + EVICTION_BATCH_SIZE);

        // Even if all have expired, one commit examines only a batch.
        let row_count = count_entries(pages, roots[0])?;
        evict_receipts(pages, roots, i64::MAX, 0)?;
        assert_eq!(count_entries(pages, roots[0])?, row_count - EVICTION_BATCH_SIZE);
        Ok(())
    }

    #[test]
    fn removes_the_receipts_of_a_file() -> SqlResult<()> {
        let (mut pages, roots) = create_trees();
        let receipt =
            Receipt { session: 1, sequence: 7, lsn_offset: 0, result: vec![0; 9000].into() };
        write_receipt(&mut pages, roots, &receipt, Lsn(5))?;
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(&pages.to_bytes()).unwrap();
        remove_receipts(file.as_file())?;
        let pages = MemoryPages::from_bytes(&std::fs::read(&file).unwrap());
        assert_eq!(find_receipt(&pages, roots, 1, 7, Lsn(0))?, ReceiptStatus::NotCommitted);
        Ok(())
    }
}
