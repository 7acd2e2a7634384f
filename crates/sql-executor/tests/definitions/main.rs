//! Tests of schema changes, stored definitions and system catalogs.

mod catalog_lookups;
mod expression_keys;
mod limits;
mod printed_views;
mod schema;
mod upgrade;

use std::sync::Arc;

use celldb_btree::MemoryPages;
use celldb_sql_catalog::Catalog;
use celldb_sql_executor::testing::TestSession;

fn open_fixture(name: &str) -> TestSession {
    let file =
        std::fs::File::open(format!("tests/definitions/fixtures/{name}.sqlite.zst")).unwrap();
    TestSession::from_pages(MemoryPages::from_bytes(&zstd::decode_all(file).unwrap())).unwrap()
}

fn load_catalog(session: &mut TestSession) -> Arc<Catalog> {
    session.run_with_host(|host, _| host.load_catalog()).unwrap()
}
