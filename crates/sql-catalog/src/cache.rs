//! Loads and saves catalogs, and shares them and their objects between databases.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use celldb_quota::{Account, Charge, count_allocations, find_account};
use celldb_sql_types::{
    BYTES_PER_STEP, SharedBorrow, SqlResult, check_statement_failure, count_steps, sql_error,
};

use super::id_map::{IdMap, Summary};
use super::storage::{
    Entry, FIRST_BOUND_FORMAT_VERSION, FIRST_PASSWORD_ROW_ID, HEADER_ID, Header, decode_object,
    encode_object, read_header, write_header,
};
use super::{Catalog, CatalogReader, CatalogWriter, DefinitionBinder, Oid};

const RECENT_CATALOG_COUNT: usize = 8;
/// Bounds the memory of a catalog, and the time to load it.
const MAX_CATALOG_BYTES: usize = 16 << 20;
/// Only [`MAX_CATALOG_BYTES`] bounds the memory of smaller objects.
const MIN_CHARGED_OBJECT_BYTES: usize = 8 << 10;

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
        check_statement_failure()?;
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
fn lock_cache<T>(cache: &Mutex<T>) -> SharedBorrow<MutexGuard<'_, T>> {
    SharedBorrow::new(cache.lock().unwrap_or_else(PoisonError::into_inner))
}

/// A stored object must load even if its database is at its limit.
fn force_charge(charge: &mut Charge, byte_count: usize) -> SqlResult<()> {
    charge.force_resize(byte_count);
    Ok(())
}

/// The catalogs and the objects that are in use on a node.
pub struct CatalogCache {
    bind_definitions: DefinitionBinder,
    catalogs: WeakCache<Catalog>,
    entries: WeakCache<Entry>,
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
        self.find_or_add_catalog(hash, || {
            let mut entries = IdMap::default();
            for (id, bytes) in reader.read_catalog_rows()? {
                if id != HEADER_ID && id < FIRST_PASSWORD_ROW_ID {
                    entries.replace(id, Some(self.decode_entry(id, &bytes, force_charge)?));
                }
            }
            let mut catalog = Catalog { hash, next_id, ..self.assemble_catalog(&entries)? };
            if version < FIRST_BOUND_FORMAT_VERSION {
                catalog.upgrade(self.bind_definitions)?;
            }
            Ok(catalog)
        })
    }

    /// Writes the difference between `edited` and `stored`. Returns what [`load`](Self::load) then
    /// returns, which reads only the header for as long as the result is in use.
    pub fn save(
        &self,
        edited: &Catalog,
        stored: &Catalog,
        writer: &dyn CatalogWriter,
    ) -> SqlResult<Arc<Catalog>> {
        let mut saved = Catalog {
            search_path: Catalog::default().search_path,
            role: Default::default(),
            restricted_enums: Default::default(),
            is_edited: false,
            ..edited.clone()
        };
        let mut changed_rows = Vec::new();
        for (id, entry) in edited.objects.list_unsummarized() {
            if entry.summary.is_none() {
                let bytes = encode_object(&entry.object)?;
                saved.replace_entry(*id, Some(self.decode_entry(*id, &bytes, Charge::resize)?));
                changed_rows.push((*id, bytes));
            }
        }
        let Summary { hash, byte_count } =
            saved.objects.summarize(|entry| entry.summary.expect("each object is encoded"));
        if byte_count > MAX_CATALOG_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the schema has {byte_count} bytes, and the limit is {MAX_CATALOG_BYTES}"
            ));
        }
        // The tag separates this hash from that of earlier releases, which listed all objects.
        let content = [&b"chunks"[..], &saved.next_id.to_le_bytes(), &hash.to_le_bytes()].concat();
        saved.hash = Summary::from_bytes(&content).hash;
        for id in edited.list_changed_ids(stored) {
            if edited.get_object(id).is_none() {
                writer.delete_catalog_row(id)?;
            }
        }
        changed_rows.iter().try_for_each(|(id, bytes)| writer.write_catalog_row(*id, bytes))?;
        write_header(writer, Header { hash: saved.hash, next_id: saved.next_id })?;
        self.find_or_add_catalog(saved.hash, || Ok(saved))
    }

    /// The database that first decodes a large object pays for it, through `resize_charge`.
    fn decode_entry(
        &self,
        id: Oid,
        bytes: &[u8],
        resize_charge: fn(&mut Charge, usize) -> SqlResult<()>,
    ) -> SqlResult<Arc<Entry>> {
        count_steps(bytes.len() / BYTES_PER_STEP)?;
        let summary = Summary::from_bytes(bytes);
        self.entries.find_or_create(summary.hash, || {
            let (object, byte_count) = count_allocations(|| decode_object(bytes, id));
            let object = object?;
            let account = find_account().filter(|_| byte_count >= MIN_CHARGED_OBJECT_BYTES);
            let mut charge = account.as_ref().map(Account::create_charge);
            charge.iter_mut().try_for_each(|charge| resize_charge(charge, byte_count))?;
            Ok(Entry { object, summary: Some(summary), _charge: charge })
        })
    }

    fn find_or_add_catalog(
        &self,
        hash: u128,
        create: impl FnOnce() -> SqlResult<Catalog>,
    ) -> SqlResult<Arc<Catalog>> {
        if let Some(catalog) = self.catalogs.find(hash) {
            return Ok(catalog);
        }
        let catalog = self.catalogs.find_or_create(hash, create)?;
        let mut recent_catalogs = lock_cache(&self.recent_catalogs);
        recent_catalogs.push_front(Arc::clone(&catalog));
        recent_catalogs.truncate(RECENT_CATALOG_COUNT);
        Ok(catalog)
    }

    /// Returns a catalog of `entries`. It shares the memory of a recent one that has most of them.
    fn assemble_catalog(&self, entries: &IdMap<Entry>) -> SqlResult<Catalog> {
        let recent_catalogs = lock_cache(&self.recent_catalogs).clone();
        let catalogs = recent_catalogs.iter().map(|catalog| Catalog::clone(catalog));
        let (changed_ids, mut catalog) = (catalogs.chain([Catalog::default()]))
            .map(|catalog| (catalog.objects.list_changed_ids(entries), catalog))
            .min_by_key(|(changed_ids, _)| changed_ids.len())
            .expect("the empty catalog is a candidate");
        for id in changed_ids {
            count_steps(1)?;
            catalog.replace_entry(id, entries.get(id).cloned());
        }
        Ok(catalog)
    }
}
