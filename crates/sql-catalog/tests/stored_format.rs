//! Saving and loading of catalogs.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_sql_catalog::{
    Catalog, CatalogCache, CatalogReader, CatalogWriter, Column, Object, Oid, Table,
};
use celldb_sql_types::{NO_TYPMOD, SqlResult, SqlState, Type};

#[derive(Default)]
struct MemoryRows(RefCell<BTreeMap<Oid, Vec<u8>>>);

impl CatalogReader for MemoryRows {
    fn read_catalog_row(&self, id: Oid) -> SqlResult<Option<Vec<u8>>> {
        Ok(self.0.borrow().get(&id).cloned())
    }

    fn read_catalog_rows(&self) -> SqlResult<Vec<(Oid, Vec<u8>)>> {
        Ok(self.0.borrow().clone().into_iter().collect())
    }
}

impl CatalogWriter for MemoryRows {
    fn write_catalog_row(&self, id: Oid, definition: &[u8]) -> SqlResult<()> {
        self.0.borrow_mut().insert(id, definition.to_vec());
        Ok(())
    }

    fn delete_catalog_row(&self, id: Oid) -> SqlResult<()> {
        self.0.borrow_mut().remove(&id);
        Ok(())
    }
}

fn save_table() -> SqlResult<(MemoryRows, Table)> {
    let (mut catalog, rows) = (Catalog::default(), MemoryRows::default());
    let columns = vec![Column::new(1, "balance", Type::Int8, NO_TYPMOD)];
    let table =
        Table { id: catalog.allocate_id()?, name: "account".into(), columns, ..Table::default() };
    catalog.put_object(Object::Table(table.clone()));
    CatalogCache::new(|_| Ok(())).save(&catalog, &Catalog::default(), &rows)?;
    Ok((rows, table))
}

#[test]
fn shares_equal_catalogs_between_threads() -> SqlResult<()> {
    let cache = CatalogCache::new(|_| Ok(()));
    let (rows, table) = save_table()?;
    let first_catalog = cache.load(&rows)?;
    assert_eq!(first_catalog.get_table(table.id)?, &table);
    let second_catalog =
        std::thread::scope(|scope| scope.spawn(|| cache.load(&save_table()?.0)).join().unwrap())?;
    assert!(Arc::ptr_eq(&first_catalog, &second_catalog));
    Ok(())
}

#[test]
fn reports_truncated_row() -> SqlResult<()> {
    let (rows, table) = save_table()?;
    rows.write_catalog_row(table.id, &[0])?;
    let error = CatalogCache::new(|_| Ok(())).load(&rows).unwrap_err();
    assert_eq!(error.state, SqlState::DATA_CORRUPTED);
    Ok(())
}
