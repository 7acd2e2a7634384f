//! The rows of the feed's trees.
//!
//! Row 0 of the main tree is the [`Head`], and the others are [`Entry`]s. The key of an entry is the
//! LSN of its last change, or that of the transaction's end if it is its last entry. A tree of spilled
//! changes has [`Chunk`]s, each under the number of its last change.

use std::sync::Arc;

use celldb_btree::{
    Cursor, Direction, Field, Key, PageId, PageSink, PageSource, Position, RecordReader,
    encode_record, put_entry,
};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};
use celldb_transaction::{PublishedColumn, PublishedTable, SpilledChanges};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: i64 = 1;
const HEAD_KEY: u64 = 0;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Head {
    pub end_lsn: u64,
    /// The size of all transactions so far. Unlike LSNs, it has no gaps.
    pub byte_count: u64,
    pub last_transaction_id: u32,
    pub slots: Vec<Slot>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Slot {
    pub name: String,
    pub is_temporary: bool,
    pub creation_lsn: u64,
    pub confirmed_lsn: u64,
    /// [`Head::byte_count`] before the first transaction that ends after `confirmed_lsn`.
    pub confirmed_byte_count: u64,
    /// It has exceeded its limit, and retains nothing.
    pub is_lost: bool,
}

/// The changes of a transaction have the LSNs that follow `start_lsn`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct TransactionHeader {
    pub start_lsn: u64,
    pub end_lsn: u64,
    /// [`Head::byte_count`] before the transaction.
    pub byte_offset: u64,
    pub id: u32,
    pub commit_time: i64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub transaction: TransactionHeader,
    pub body: EntryBody,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum EntryBody {
    /// The first changes of its transaction. It is never the last entry.
    Spilled(SpilledChanges),
    Changes {
        first_lsn: u64,
        chunk: Chunk,
    },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub tables: Vec<Arc<PublishedTable>>,
    pub changes: Vec<StoredChange>,
}

/// A row has the columns of its [`PublishedTable`], in the format of a row of a binary `COPY`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum StoredChange {
    /// An old row has only the replica identity, and an update has it only if the protocol does.
    Row {
        table_index: usize,
        is_update: bool,
        old_row: Option<bytes::Bytes>,
        new_row: Option<bytes::Bytes>,
    },
    Truncate {
        table_indexes: Vec<usize>,
        is_cascade: bool,
        restarts_identity: bool,
    },
}

impl Head {
    pub fn read(pages: &dyn PageSource, root: PageId) -> SqlResult<Self> {
        let row = find_row(pages, root, HEAD_KEY)?.filter(|(key, _)| *key == HEAD_KEY);
        Ok(row.map(|(_, head)| head).unwrap_or_default())
    }

    pub fn write(&self, pages: &mut dyn PageSink, root: PageId) -> SqlResult<()> {
        write_row(pages, root, HEAD_KEY, self)
    }

    pub fn list_valid_slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots.iter().filter(|slot| !slot.is_lost)
    }
}

/// Returns the type of the binary format of `column`, or `None` if its values are stored as text.
pub(super) fn find_binary_type(column: &PublishedColumn) -> Option<Type> {
    Type::from_oid(column.base_type_oid).filter(|&data_type| {
        let scalar_type = data_type.get_element_type().unwrap_or(data_type);
        scalar_type != Type::Record && scalar_type.get_vector_element_type().is_none()
    })
}

pub(super) fn create_corruption_error() -> SqlError {
    sql_error!(DATA_CORRUPTED, "a row of the change feed is malformed")
}

/// Returns the first row from `min_key` on, and its key.
pub(super) fn find_row<T: DeserializeOwned>(
    pages: &dyn PageSource,
    root: PageId,
    min_key: u64,
) -> SqlResult<Option<(u64, T)>> {
    let mut cursor = Cursor::new(root);
    cursor.seek(pages, Position::Before(convert_key(min_key)), Direction::Forward)?;
    if !cursor.advance(pages)? {
        return Ok(None);
    }
    let key = cursor.get_rowid() as u64;
    match RecordReader::new(cursor.read_payload(pages)?)?.read_fields::<Vec<_>>()?[..] {
        [Field::Null, Field::Integer(FORMAT_VERSION), Field::Blob(bytes)] => {
            Ok(Some((key, postcard::from_bytes(bytes).map_err(|_| create_corruption_error())?)))
        }
        _ => Err(create_corruption_error()),
    }
}

pub(super) fn write_row(
    pages: &mut dyn PageSink,
    root: PageId,
    key: u64,
    row: &impl Serialize,
) -> SqlResult<()> {
    let (bytes, mut record) = (postcard::to_stdvec(row).map_err(SqlError::internal)?, Vec::new());
    encode_record(&[Field::Null, Field::Integer(FORMAT_VERSION), Field::Blob(&bytes)], &mut record);
    put_entry(pages, root, convert_key(key), &record).map(drop)
}

pub(super) fn convert_key(key: u64) -> Key<'static> {
    Key::Rowid(key.try_into().unwrap_or(i64::MAX))
}

impl Chunk {
    pub fn count_row_bytes(&self) -> usize {
        let rows = self.changes.iter().filter_map(|change| match change {
            StoredChange::Row { old_row, new_row, .. } => Some([old_row, new_row]),
            StoredChange::Truncate { .. } => None,
        });
        rows.flatten().flatten().map(bytes::Bytes::len).sum()
    }
}
