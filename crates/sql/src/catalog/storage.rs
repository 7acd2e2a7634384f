//! Stores a catalog in its database, and shares loaded catalogs between equal schemas.
//!
//! The SQLite table `catalog` has one row per object, keyed by its id, and a header in row 0. The
//! first DDL statement creates the table, so an empty database has no pages. A statement rewrites
//! the header and the objects that it changed.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::{Rc, Weak};

use celldb_sql_types::{SqlError, SqlResult, sql_error};
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Catalog, Object, Oid};

const FORMAT_VERSION: u8 = 1;
const HEADER_ID: Oid = 0;

/// Bounds the memory of a catalog, and the time of a DDL statement, which hashes all of it.
const MAX_CATALOG_BYTES: usize = 16 << 20;

/// Follows the byte [`FORMAT_VERSION`] in row 0.
#[derive(Serialize, Deserialize)]
struct Header {
    hash: u128,
    next_id: Oid,
}

/// The catalogs that are in use on a node. It holds no catalog that nothing else refers to.
#[derive(Default)]
pub struct CatalogCache {
    catalogs: RefCell<HashMap<u128, Weak<Catalog>>>,
}

impl CatalogCache {
    /// Returns the catalog in the current snapshot of `connection`. Reads only the header if a
    /// database with an equal schema has been loaded.
    pub fn load(&self, connection: &Connection) -> SqlResult<Rc<Catalog>> {
        let header = read_header(connection)?;
        let hash = header.as_ref().map_or(0, |header| header.hash);
        if let Some(catalog) = self.catalogs.borrow().get(&hash).and_then(Weak::upgrade) {
            return Ok(catalog);
        }
        // Reading may suspend the caller, so the map is not borrowed meanwhile.
        let catalog = Rc::new(match header {
            Some(header) => read_catalog(connection, header)?,
            None => Catalog::default(),
        });
        let mut catalogs = self.catalogs.borrow_mut();
        if catalogs.len() == catalogs.capacity() {
            catalogs.retain(|_, catalog| catalog.strong_count() > 0);
        }
        let shared_catalog = catalogs.get(&hash).and_then(Weak::upgrade).unwrap_or(catalog);
        catalogs.insert(hash, Rc::downgrade(&shared_catalog));
        Ok(shared_catalog)
    }
}

fn read_header(connection: &Connection) -> SqlResult<Option<Header>> {
    let query = "SELECT 1 FROM sqlite_schema WHERE name = 'catalog'";
    if connection.query_row(query, [], |_| Ok(())).optional().map_err(convert_error)?.is_none() {
        return Ok(None);
    }
    let query = "SELECT definition FROM catalog WHERE id = ?1";
    let bytes: Vec<u8> =
        connection.query_row(query, [HEADER_ID], |row| row.get(0)).map_err(convert_error)?;
    match bytes.as_slice() {
        [FORMAT_VERSION, header @ ..] => decode(header, HEADER_ID).map(Some),
        other => Err(sql_error!(
            DATA_CORRUPTED,
            "the catalog has format version {:?}, expected {FORMAT_VERSION}",
            other.first()
        )),
    }
}

fn read_catalog(connection: &Connection, Header { hash, next_id }: Header) -> SqlResult<Catalog> {
    let mut catalog = Catalog { hash, next_id, ..Catalog::default() };
    for (id, bytes) in read_object_rows(connection).map_err(convert_error)? {
        catalog.put_object(decode::<Object>(&bytes, id)?);
    }
    Ok(catalog)
}

fn read_object_rows(connection: &Connection) -> rusqlite::Result<Vec<(Oid, Vec<u8>)>> {
    let mut statement = connection.prepare("SELECT id, definition FROM catalog WHERE id > ?1")?;
    statement.query_map([HEADER_ID], |row| row.try_into())?.collect()
}

impl Catalog {
    /// Writes the difference between `self` and `previous`, the catalog that is stored.
    pub(crate) fn save(&self, previous: &Catalog, connection: &Connection) -> SqlResult<()> {
        let is_unchanged = |(id, object)| {
            previous.objects.get(id).is_some_and(|stored| Rc::ptr_eq(stored, object))
        };
        if self.objects.len() == previous.objects.len() && self.objects.iter().all(is_unchanged) {
            return Ok(());
        }
        let mut changed_rows = Vec::new();
        let mut hasher = Sha256::new_with_prefix(self.next_id.to_le_bytes());
        let mut total_size = 0;
        for (id, object) in &self.objects {
            let bytes = encode(object.as_ref())?;
            total_size += bytes.len();
            hasher.update(&bytes);
            if !is_unchanged((id, object)) {
                changed_rows.push((*id, bytes));
            }
        }
        if total_size > MAX_CATALOG_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the schema has {total_size} bytes, and the limit is {MAX_CATALOG_BYTES}"
            ));
        }
        let hash =
            hasher.finalize()[..16].iter().fold(0, |hash, &byte| hash << 8 | u128::from(byte));
        let header = Header { hash, next_id: self.next_id };
        changed_rows.push((HEADER_ID, encode(&(FORMAT_VERSION, header))?));
        let removed_ids = previous.objects.keys().filter(|id| !self.objects.contains_key(id));
        write_rows(connection, removed_ids.copied(), changed_rows).map_err(convert_error)
    }
}

fn write_rows(
    connection: &Connection,
    removed_ids: impl Iterator<Item = Oid>,
    changed_rows: Vec<(Oid, Vec<u8>)>,
) -> rusqlite::Result<()> {
    connection.execute_batch(
        "CREATE TABLE IF NOT EXISTS catalog (id INTEGER PRIMARY KEY, definition BLOB)",
    )?;
    for id in removed_ids {
        connection.execute("DELETE FROM catalog WHERE id = ?1", [id])?;
    }
    for row in changed_rows {
        connection.execute("INSERT OR REPLACE INTO catalog VALUES (?1, ?2)", row)?;
    }
    Ok(())
}

fn convert_error(error: rusqlite::Error) -> SqlError {
    sql_error!(IO_ERROR, "could not access the catalog: {error}")
}

fn encode(value: &impl Serialize) -> SqlResult<Vec<u8>> {
    postcard::to_stdvec(value).map_err(SqlError::internal)
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], id: Oid) -> SqlResult<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| sql_error!(DATA_CORRUPTED, "catalog row {id} is invalid: {error}"))
}

/// Stores a type as its OID, which is stable when types are added.
pub(super) mod type_as_oid {
    use celldb_sql_types::Type;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(data_type: &Type, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(data_type.get_oid())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Type, D::Error> {
        let oid = u32::deserialize(deserializer)?;
        Type::from_oid(oid).ok_or_else(|| D::Error::custom(format!("unknown type OID {oid}")))
    }
}
