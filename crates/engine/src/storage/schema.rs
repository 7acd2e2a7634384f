//! The catalogs and directories of a node, by fingerprint.
//!
//! The header of a database has its fingerprint and its roots. A database that has just been opened
//! therefore reads neither its catalog nor its list of trees if another one has run the same DDL.

use std::collections::VecDeque;
use std::hash::Hash;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_sql_catalog::physical::{Directory, Layouts, TreeRoots};
use celldb_sql_catalog::{Catalog, CatalogCache};
use celldb_sql_types::{SharedCell, SqlResult};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::StoredSnapshot;
use crate::database::DatabaseState;
use crate::interrupt::Interrupt;
use crate::pages::PageView;
use crate::preemption::run_preemptible;

/// This many schemas outlive their databases.
const RECENT_SCHEMA_COUNT: usize = 64;

/// A cryptographic hash of the catalog and the layouts, and then one of the roots. Earlier releases have
/// stored one hash of everything. The default belongs to a database without trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SchemaFingerprint([[u8; 16]; 2]);

impl SchemaFingerprint {
    fn compute(catalog: &Catalog, directory: &Directory) -> Self {
        Self(directory.compute_hashes(catalog.get_hash()).map(u128::to_le_bytes))
    }
}

/// The part of a schema that does not depend on the rows that were written between its DDL statements.
#[derive(Default)]
struct SharedSchema {
    catalog: Arc<Catalog>,
    layouts: Arc<Layouts>,
}

#[derive(Default)]
pub(crate) struct Schema {
    pub fingerprint: SchemaFingerprint,
    pub catalog: Arc<Catalog>,
    /// A snapshot has this allocation only if it also has `catalog`.
    pub directory: Arc<Directory>,
    /// Keeps the entry of the cache.
    _shared: Rc<SharedSchema>,
}

impl Schema {
    pub(super) fn attach_pages(&self, pages: PageView) -> StoredSnapshot {
        StoredSnapshot { version: pages.get_lsn().0, pages, directory: self.directory.clone() }
    }
}

pub(crate) struct SchemaCache {
    pub(super) catalogs: CatalogCache,
    empty_schema: Rc<Schema>,
    schemas: SharedCell<FxHashMap<SchemaFingerprint, Weak<Schema>>>,
    /// By the first half of the fingerprint.
    shared_schemas: SharedCell<FxHashMap<[u8; 16], Weak<SharedSchema>>>,
    recent_schemas: SharedCell<VecDeque<Rc<Schema>>>,
}

impl SchemaCache {
    pub fn new() -> Self {
        Self {
            catalogs: CatalogCache::new(celldb_sql_binder::bind_legacy_definitions),
            empty_schema: Rc::default(),
            schemas: SharedCell::default(),
            shared_schemas: SharedCell::default(),
            recent_schemas: SharedCell::default(),
        }
    }

    /// Returns the schema with `fingerprint` and `roots`, if that needs no page.
    fn find_schema(
        &self,
        fingerprint: SchemaFingerprint,
        roots: Option<&Arc<TreeRoots>>,
    ) -> Option<Rc<Schema>> {
        if fingerprint == SchemaFingerprint::default() {
            return Some(self.empty_schema.clone());
        }
        let schema = self.schemas.borrow().get(&fingerprint).and_then(Weak::upgrade);
        schema.or_else(|| {
            let shared = self.shared_schemas.borrow().get(&fingerprint.0[0])?.upgrade()?;
            let directory = Directory { layouts: shared.layouts.clone(), roots: roots?.clone() };
            Some(self.add_schema(shared.catalog.clone(), &directory, None))
                .filter(|schema| schema.fingerprint == fingerprint)
        })
    }

    /// Returns a schema that shares what is already in use. The fingerprint of a new one is computed.
    pub(super) fn add_schema(
        &self,
        catalog: Arc<Catalog>,
        directory: &Directory,
        stored_fingerprint: Option<SchemaFingerprint>,
    ) -> Rc<Schema> {
        let computed_fingerprint = SchemaFingerprint::compute(&catalog, directory);
        let fingerprint = stored_fingerprint.unwrap_or(computed_fingerprint);
        find_or_insert(&mut self.schemas.borrow_mut(), fingerprint, || {
            let shared_schemas = &mut *self.shared_schemas.borrow_mut();
            let shared = find_or_insert(shared_schemas, computed_fingerprint.0[0], || {
                Rc::new(SharedSchema { catalog, layouts: directory.layouts.clone() })
            });
            let (layouts, roots) = (shared.layouts.clone(), directory.roots.clone());
            let (catalog, directory) =
                (shared.catalog.clone(), Directory { layouts, roots }.into());
            let schema = Rc::new(Schema { fingerprint, catalog, directory, _shared: shared });
            let recent_schemas = &mut *self.recent_schemas.borrow_mut();
            recent_schemas.push_front(schema.clone());
            recent_schemas.truncate(RECENT_SCHEMA_COUNT);
            schema
        })
    }

    pub(super) fn load_catalog(
        &self,
        snapshot: &StoredSnapshot,
        interrupt: &Rc<Interrupt>,
    ) -> SqlResult<Arc<Catalog>> {
        // Decoding a function parses its body, which may be long.
        run_preemptible(interrupt, || self.catalogs.load(snapshot))
    }
}

fn find_or_insert<K: Eq + Hash, T>(
    values: &mut FxHashMap<K, Weak<T>>,
    key: K,
    create: impl FnOnce() -> Rc<T>,
) -> Rc<T> {
    values.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
        }
        let value = create();
        values.insert(key, Rc::downgrade(&value));
        value
    })
}

impl DatabaseState {
    /// Returns the schema of the head, if the node has it.
    pub fn find_newest_schema(&self) -> Option<Rc<Schema>> {
        let (header, schema) = (self.header.borrow(), &mut *self.schema.borrow_mut());
        if schema.as_ref().is_none_or(|schema| schema.fingerprint != header.schema) {
            *schema = self.engine.schemas.find_schema(header.schema, header.roots.as_ref());
            drop(header);
            schema.as_ref().inspect(|schema| self.verify_sequences(schema));
        }
        schema.clone()
    }

    /// Precedes the first use of `schema`, and thus of its sequences.
    fn verify_sequences(&self, schema: &Schema) {
        if self.header.borrow().needs_verification(schema.fingerprint) {
            self.header.borrow_mut().verify_sequences(&schema.catalog);
        }
    }

    pub(super) fn load_newest_schema(
        &self,
        head: &PageView,
        interrupt: &Rc<Interrupt>,
    ) -> SqlResult<Rc<Schema>> {
        if let Some(schema) = self.find_newest_schema() {
            return Ok(schema);
        }
        let (fingerprint, schemas) = (self.header.borrow().schema, &self.engine.schemas);
        let directory = Arc::new(run_preemptible(interrupt, || Directory::load(head))?);
        let snapshot = StoredSnapshot { pages: head.clone(), directory, version: head.get_lsn().0 };
        let catalog = schemas.load_catalog(&snapshot, interrupt)?;
        let schema = schemas.add_schema(catalog, &snapshot.directory, Some(fingerprint));
        self.verify_sequences(&schema);
        Ok(schema)
    }
}
