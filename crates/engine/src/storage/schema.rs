//! The catalogs and directories of a node, by fingerprint.
//!
//! The header of a database has its fingerprint. A database that has just been opened therefore reads
//! neither its catalog nor its list of trees if another one has the same.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_sql_catalog::physical::Directory;
use celldb_sql_catalog::{Catalog, CatalogCache};
use celldb_sql_types::SqlResult;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::StoredSnapshot;
use crate::database::DatabaseState;
use crate::interrupt::Interrupt;
use crate::pages::PageView;
use crate::preemption::run_preemptible;

/// This many schemas outlive their databases.
const RECENT_SCHEMA_COUNT: usize = 64;

/// A cryptographic hash of the catalog and of the directory. The default belongs to a database without
/// trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SchemaFingerprint(pub(super) [u8; 32]);

#[derive(Default)]
pub(crate) struct Schema {
    pub fingerprint: SchemaFingerprint,
    pub catalog: Arc<Catalog>,
    /// A snapshot has this allocation only if it also has `catalog`.
    pub directory: Arc<Directory>,
}

impl Schema {
    pub(super) fn attach_pages(&self, pages: PageView) -> StoredSnapshot {
        StoredSnapshot { version: pages.get_lsn().0, pages, directory: self.directory.clone() }
    }
}

pub(crate) struct SchemaCache {
    catalogs: CatalogCache,
    empty_schema: Rc<Schema>,
    schemas: RefCell<FxHashMap<SchemaFingerprint, Weak<Schema>>>,
    recent_schemas: RefCell<VecDeque<Rc<Schema>>>,
}

impl SchemaCache {
    pub fn new() -> Self {
        Self {
            catalogs: CatalogCache::new(celldb_sql_binder::bind_legacy_definitions),
            empty_schema: Rc::default(),
            schemas: RefCell::default(),
            recent_schemas: RefCell::default(),
        }
    }

    fn find_schema(&self, fingerprint: SchemaFingerprint) -> Option<Rc<Schema>> {
        match fingerprint == SchemaFingerprint::default() {
            true => Some(self.empty_schema.clone()),
            false => self.schemas.borrow().get(&fingerprint)?.upgrade(),
        }
    }

    /// Returns `schema`, or an equal one that is already in use.
    pub(super) fn add_schema(&self, schema: Schema) -> Rc<Schema> {
        self.find_schema(schema.fingerprint).unwrap_or_else(|| {
            let (schema, schemas) = (Rc::new(schema), &mut *self.schemas.borrow_mut());
            if schemas.len() == schemas.capacity() {
                schemas.retain(|_, schema| schema.strong_count() > 0);
            }
            schemas.insert(schema.fingerprint, Rc::downgrade(&schema));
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

impl DatabaseState {
    /// Returns the schema of the head, if the node has it.
    pub fn find_newest_schema(&self) -> Option<Rc<Schema>> {
        let (fingerprint, schema) = (self.header.borrow().schema, &mut *self.schema.borrow_mut());
        if schema.as_ref().is_none_or(|schema| schema.fingerprint != fingerprint) {
            *schema = self.engine.schemas.find_schema(fingerprint);
        }
        schema.clone()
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
        Ok(schemas.add_schema(Schema { fingerprint, catalog, directory: snapshot.directory }))
    }
}
