//! Stores a catalog in its database, and shares loaded catalogs between equal schemas.
//!
//! The table `catalog` has one row per object, keyed by its id, and a header in row 0. The
//! first DDL statement creates the table, so an empty database has no pages. A statement rewrites
//! the header and the objects that it changed.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use celldb_sql_parser::ast::IndexOptions;
use celldb_sql_types::{
    BYTES_PER_STEP, SqlError, SqlResult, check_interrupt, count_steps, sql_error,
};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Bindings, Catalog, ColumnId, DefinitionBinder, Object, Oid};

/// Version 1 has only tables, views, sequences and enums, and no [`Addition`]. Version 2 has no
/// [`Bindings`]. Version 3 has no [`Addition::LegacyComparisons`].
const FORMAT_VERSION: u8 = 4;
const FIRST_BOUND_FORMAT_VERSION: u8 = 3;
const OLDEST_FORMAT_VERSION: u8 = 1;
const HEADER_ID: Oid = 0;
const RECENT_CATALOG_COUNT: usize = 8;

/// Bounds the memory of a catalog, and the time of a DDL statement, which reloads it.
const MAX_CATALOG_BYTES: usize = 16 << 20;

/// Reads the table `catalog (id INTEGER PRIMARY KEY, definition BLOB)` in one snapshot.
pub trait CatalogReader {
    /// Returns `None` if the row or the table does not exist.
    fn read_catalog_row(&self, id: Oid) -> SqlResult<Option<Vec<u8>>>;
    /// Returns the id and the definition of every row.
    fn read_catalog_rows(&self) -> SqlResult<Vec<(Oid, Vec<u8>)>>;
}

/// Writes the table that a [`CatalogReader`] reads.
pub trait CatalogWriter {
    /// Inserts or replaces a row. Creates the table if it does not exist.
    fn write_catalog_row(&self, id: Oid, definition: &[u8]) -> SqlResult<()>;
    fn delete_catalog_row(&self, id: Oid) -> SqlResult<()>;
}

/// Follows the byte with the format version in row 0.
#[derive(Serialize, Deserialize)]
struct Header {
    hash: u128,
    next_id: Oid,
}

/// An object of a catalog. Catalogs that differ in other objects share it.
#[derive(Debug)]
pub(crate) struct Entry {
    pub object: Object,
    /// The hash and the size of the object's row. `None` if the row must be written.
    fingerprint: Option<(u128, usize)>,
}

impl From<Object> for Entry {
    fn from(object: Object) -> Self {
        Self { object, fingerprint: None }
    }
}

/// Values by the hash of their content. It holds no value that nothing else refers to.
struct WeakCache<T>(Mutex<HashMap<u128, Weak<T>>>);

impl<T> Default for WeakCache<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> WeakCache<T> {
    fn find(&self, hash: u128) -> Option<Arc<T>> {
        lock_cache(&self.0).get(&hash)?.upgrade()
    }

    /// `create` may suspend the caller, and another may add the value meanwhile.
    fn find_or_create(
        &self,
        hash: u128,
        create: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<Arc<T>> {
        if let Some(value) = self.find(hash) {
            return Ok(value);
        }
        let created_value = create()?;
        let mut values = lock_cache(&self.0);
        if let Some(value) = values.get(&hash).and_then(Weak::upgrade) {
            return Ok(value);
        }
        let value = Arc::new(created_value);
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
        }
        values.insert(hash, Arc::downgrade(&value));
        Ok(value)
    }
}

/// A cache is valid between any two of its operations, so a poisoned lock is usable.
fn lock_cache<T>(cache: &Mutex<T>) -> MutexGuard<'_, T> {
    cache.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The catalogs and the objects that are in use on a node.
pub struct CatalogCache {
    bind_definitions: DefinitionBinder,
    catalogs: WeakCache<Catalog>,
    entries: WeakCache<Entry>,
    /// Keeps a catalog and its objects alive between the statements of a migration.
    recent_catalogs: Mutex<VecDeque<Arc<Catalog>>>,
}

impl CatalogCache {
    pub fn new(bind_definitions: DefinitionBinder) -> Self {
        let (catalogs, entries, recent_catalogs) = Default::default();
        Self { bind_definitions, catalogs, entries, recent_catalogs }
    }

    /// Returns the catalog in the snapshot of `reader`. It reads only the header if an
    /// equal catalog is in use, and decodes only the objects that no catalog in use has.
    pub fn load(&self, reader: &dyn CatalogReader) -> SqlResult<Arc<Catalog>> {
        let Some((version, Header { hash, next_id })) = read_header(reader)? else {
            return self.catalogs.find_or_create(0, || Ok(Catalog::default()));
        };
        if let Some(catalog) = self.catalogs.find(hash) {
            return Ok(catalog);
        }
        let catalog = self.catalogs.find_or_create(hash, || {
            let mut entries = BTreeMap::new();
            for (id, bytes) in
                reader.read_catalog_rows()?.into_iter().filter(|row| row.0 != HEADER_ID)
            {
                count_steps(bytes.len() / BYTES_PER_STEP)?;
                let hash = compute_hash(&bytes);
                entries.insert(
                    id,
                    self.entries.find_or_create(hash, || {
                        Ok(Entry {
                            object: decode_object(&bytes, id)?,
                            fingerprint: Some((hash, bytes.len())),
                        })
                    })?,
                );
            }
            let mut catalog = Catalog { hash, next_id, ..self.assemble_catalog(entries)? };
            if version < FIRST_BOUND_FORMAT_VERSION {
                catalog.upgrade(self.bind_definitions)?;
            }
            Ok(catalog)
        })?;
        let mut recent_catalogs = lock_cache(&self.recent_catalogs);
        recent_catalogs.push_front(Arc::clone(&catalog));
        recent_catalogs.truncate(RECENT_CATALOG_COUNT);
        Ok(catalog)
    }

    /// Returns a catalog of `entries`. It starts from a recent one that has most of them, so that
    /// a DDL statement indexes only the objects that it has changed.
    fn assemble_catalog(&self, entries: BTreeMap<Oid, Arc<Entry>>) -> SqlResult<Catalog> {
        let recent_catalogs = lock_cache(&self.recent_catalogs).clone();
        let is_similar = |catalog: &&Arc<Catalog>| {
            list_missing_entries(&catalog.objects, &entries)
                .nth(catalog.objects.len() / 2)
                .is_none()
        };
        let mut catalog = recent_catalogs
            .iter()
            .find(is_similar)
            .map_or_else(Catalog::default, |similar| Catalog::clone(similar));
        for (&id, _) in list_missing_entries(&Arc::clone(&catalog.objects), &entries) {
            catalog.remove_entry(id);
        }
        for (_, entry) in list_missing_entries(&entries, &Arc::clone(&catalog.objects)) {
            count_steps(1)?;
            catalog.put_entry(Arc::clone(entry));
        }
        Ok(catalog)
    }
}

/// Returns those of `entries` that `others` does not share.
fn list_missing_entries<'a>(
    entries: &'a BTreeMap<Oid, Arc<Entry>>,
    others: &BTreeMap<Oid, Arc<Entry>>,
) -> impl Iterator<Item = (&'a Oid, &'a Arc<Entry>)> {
    entries
        .iter()
        .filter(|(id, entry)| !others.get(id).is_some_and(|other| Arc::ptr_eq(other, entry)))
}

/// Also returns the format version.
fn read_header(reader: &dyn CatalogReader) -> SqlResult<Option<(u8, Header)>> {
    let Some(bytes) = reader.read_catalog_row(HEADER_ID)? else { return Ok(None) };
    match bytes.as_slice() {
        [OLDEST_FORMAT_VERSION..=FORMAT_VERSION, ..] => decode(&bytes, HEADER_ID).map(Some),
        [version, ..] => Err(sql_error!(
            DATA_CORRUPTED,
            "the catalog has format version {version}, expected at most {FORMAT_VERSION}"
        )),
        [] => Err(sql_error!(DATA_CORRUPTED, "the catalog's header is empty")),
    }
}

impl Catalog {
    /// Writes the difference between `self` and `previous`, the catalog that is stored.
    pub fn save(&self, previous: &Catalog, writer: &dyn CatalogWriter) -> SqlResult<()> {
        if !self.is_edited {
            return Ok(());
        }
        let (mut changed_rows, mut total_size) = (Vec::new(), 0);
        let mut content = self.next_id.to_le_bytes().to_vec();
        for (&id, entry) in self.objects.iter() {
            let (hash, size) = match entry.fingerprint {
                Some(fingerprint) => fingerprint,
                None => {
                    let bytes = encode_object(&entry.object)?;
                    let fingerprint = (compute_hash(&bytes), bytes.len());
                    changed_rows.push((id, bytes));
                    fingerprint
                }
            };
            content.extend(hash.to_le_bytes());
            total_size += size;
        }
        if total_size > MAX_CATALOG_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the schema has {total_size} bytes, and the limit is {MAX_CATALOG_BYTES}"
            ));
        }
        let header = Header { hash: compute_hash(&content), next_id: self.next_id };
        changed_rows.push((HEADER_ID, encode(&(FORMAT_VERSION, header))?));
        for &id in previous.objects.keys().filter(|id| !self.objects.contains_key(id)) {
            writer.delete_catalog_row(id)?;
        }
        changed_rows.iter().try_for_each(|(id, bytes)| writer.write_catalog_row(*id, bytes))
    }
}

/// Returns the first half of the SHA-256 of `bytes`.
fn compute_hash(bytes: &[u8]) -> u128 {
    Sha256::digest(bytes)[..16].iter().fold(0, |hash, &byte| hash << 8 | u128::from(byte))
}

/// A property that the first encoding of an object lacks. A list of them follows the object, unless
/// it is empty.
#[derive(Serialize, Deserialize)]
enum Addition {
    IndexOptions(Oid, IndexOptions),
    /// The columns of a view are numbered from 1.
    ColumnDomain(ColumnId, Oid),
    SearchPath(Vec<String>),
    /// The body of the function has bindings.
    BoundBody,
    /// In the order of [`Object::get_bindings_mut`].
    Bindings(Vec<Bindings>),
    /// [`Bindings::has_legacy_comparisons`] of each expression of a table or a domain. Without this
    /// addition, it holds for all.
    LegacyComparisons(Vec<bool>),
}

fn list_additions(object: &Object) -> Vec<Addition> {
    let describe_domain = |id, domain_id: Option<Oid>| Some(Addition::ColumnDomain(id, domain_id?));
    let mut additions = match object {
        Object::Table(table) => {
            let indexes =
                table.indexes.iter().filter(|index| index.options != IndexOptions::default());
            let domains = table
                .columns
                .iter()
                .filter_map(|column| describe_domain(column.id, column.domain_id));
            indexes
                .map(|index| Addition::IndexOptions(index.id, index.options))
                .chain(domains)
                .collect()
        }
        Object::View(view) => (1..)
            .zip(&view.columns)
            .filter_map(|(id, column)| describe_domain(id, column.domain_id))
            .collect(),
        Object::Function(function) => {
            let bound_body = function.body.bindings.as_ref().map(|_| Addition::BoundBody);
            function
                .search_path
                .clone()
                .map(Addition::SearchPath)
                .into_iter()
                .chain(bound_body)
                .collect()
        }
        _ => Vec::new(),
    };
    let bindings: Vec<_> = object
        .clone()
        .get_bindings_mut()
        .into_iter()
        .map(|shared| Bindings::clone(shared))
        .collect();
    if !bindings.is_empty() {
        let flags = bindings.iter().map(|bindings| bindings.has_legacy_comparisons).collect();
        additions.push(Addition::Bindings(bindings));
        additions.extend(constrains_rows(object).then_some(Addition::LegacyComparisons(flags)));
    }
    additions
}

fn constrains_rows(object: &Object) -> bool {
    matches!(object, Object::Table(_) | Object::Domain(_))
}

fn set_legacy_comparisons(object: &mut Object, flags: impl IntoIterator<Item = bool>) {
    for (bindings, flag) in object.get_bindings_mut().into_iter().zip(flags) {
        Arc::make_mut(bindings).has_legacy_comparisons = flag;
    }
}

/// Returns `None` if `object` has no such property.
fn apply_addition(object: &mut Object, addition: Addition) -> Option<()> {
    match (object, addition) {
        (Object::Table(table), Addition::IndexOptions(id, options)) => {
            table.indexes.iter_mut().find(|index| index.id == id)?.options = options;
        }
        (Object::Table(table), Addition::ColumnDomain(id, domain_id)) => {
            table.get_column_mut(id).ok()?.domain_id = Some(domain_id);
        }
        (Object::View(view), Addition::ColumnDomain(id, domain_id)) => {
            view.columns.get_mut(usize::try_from(id).ok()?.checked_sub(1)?)?.domain_id =
                Some(domain_id);
        }
        (Object::Function(function), Addition::SearchPath(schemas)) => {
            function.search_path = Some(schemas);
        }
        (Object::Function(function), Addition::BoundBody) => {
            function.body.bindings = Some(Arc::default());
        }
        (object, Addition::LegacyComparisons(flags)) => set_legacy_comparisons(object, flags),
        (object, Addition::Bindings(list)) => {
            let mut list = list.into_iter();
            for bindings in object.get_bindings_mut() {
                *bindings = Arc::new(list.next()?);
            }
        }
        _ => return None,
    }
    Some(())
}

fn encode_object(object: &Object) -> SqlResult<Vec<u8>> {
    match list_additions(object) {
        additions if additions.is_empty() => encode(object),
        additions => encode(&(object, additions)),
    }
}

fn decode_object(bytes: &[u8], id: Oid) -> SqlResult<Object> {
    let (mut object, rest) =
        postcard::take_from_bytes(bytes).map_err(|error| create_decoding_error(error, id))?;
    let additions: Vec<Addition> = if rest.is_empty() { Vec::new() } else { decode(rest, id)? };
    let is_legacy = constrains_rows(&object)
        && !additions.iter().any(|addition| matches!(addition, Addition::LegacyComparisons(_)));
    for addition in additions {
        apply_addition(&mut object, addition).ok_or_else(|| {
            sql_error!(DATA_CORRUPTED, "catalog row {id} has a property that its object lacks")
        })?;
    }
    if is_legacy {
        set_legacy_comparisons(&mut object, std::iter::repeat(true));
    }
    Ok(object)
}

/// Decoding parses stored text, so `error` may stand for a cancellation.
fn create_decoding_error(error: postcard::Error, id: Oid) -> SqlError {
    check_interrupt()
        .err()
        .unwrap_or_else(|| sql_error!(DATA_CORRUPTED, "catalog row {id} is invalid: {error}"))
}

fn encode(value: &impl Serialize) -> SqlResult<Vec<u8>> {
    postcard::to_stdvec(value).map_err(SqlError::internal)
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], id: Oid) -> SqlResult<T> {
    postcard::from_bytes(bytes).map_err(|error| create_decoding_error(error, id))
}

/// Stores a type as its OID, which is stable when types are added.
pub(crate) mod type_as_oid {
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
