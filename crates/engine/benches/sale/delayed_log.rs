//! A log whose fetches take one round trip of virtual time, and are recorded.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io::Write;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use celldb_engine::testing::MemoryLog;
use celldb_engine::{DatabaseLog, HEADER_PAGE_COUNT, LogError, async_trait, block_on};
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{Lsn, PageNumber, Round};
use celldb_sql_catalog::Catalog;

pub const ROUND_TRIP: Duration = Duration::from_millis(1);

pub struct DelayedLog {
    pub inner: Rc<MemoryLog>,
    pub fetched_pages: RefCell<Vec<PageNumber>>,
}

impl DelayedLog {
    pub fn new(inner: Rc<MemoryLog>) -> Rc<Self> {
        Rc::new(Self { inner, fetched_pages: RefCell::default() })
    }

    /// Ends the epoch, and returns the B-tree and the type of every page.
    pub fn describe_pages(&self, catalog: &Catalog) -> HashMap<PageNumber, String> {
        let log = self.inner.take_over();
        let fetch_pages = |pages| block_on(log.fetch_pages(pages, Lsn::ZERO)).unwrap();
        let page_count = fetch_pages(Vec::new()).page_count;
        let mut file = tempfile::NamedTempFile::new().unwrap();
        for page in fetch_pages((HEADER_PAGE_COUNT..page_count).collect()).pages {
            file.write_all(&page.unwrap()).unwrap();
        }
        let tables = catalog.get_tables().map(|table| (format!("t{}", table.id), &table.name));
        let indexes =
            catalog.get_indexes().map(|(_, index)| (format!("i{}", index.id), &index.name));
        let names: HashMap<_, _> = tables.chain(indexes).collect();
        let connection = rusqlite::Connection::open(&file).unwrap();
        let mut query = connection.prepare("SELECT pageno, name, pagetype FROM dbstat").unwrap();
        let rows = query.query_map([], |row| {
            let (number, name, page_type): (u32, String, String) = row.try_into()?;
            let name = names.get(&name).copied().unwrap_or(&name);
            Ok((HEADER_PAGE_COUNT + number - 1, format!("{name} {page_type}")))
        });
        rows.unwrap().map(Result::unwrap).collect()
    }
}

#[async_trait(?Send)]
impl DatabaseLog for DelayedLog {
    fn get_next_lsn(&self) -> Lsn {
        self.inner.get_next_lsn()
    }

    fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.inner.append(payload)
    }

    fn get_committed_lsn(&self) -> Lsn {
        self.inner.get_committed_lsn()
    }

    async fn wait_for_capacity(&self) -> Result<(), LogError> {
        self.inner.wait_for_capacity().await
    }

    async fn fetch_pages(
        &self,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError> {
        self.fetched_pages.borrow_mut().extend(&pages);
        tokio::time::sleep(ROUND_TRIP).await;
        self.inner.fetch_pages(pages, min_lsn).await
    }

    fn get_round(&self) -> Round {
        self.inner.get_round()
    }

    async fn wait_for_quorum(&self, lsn: Lsn, round: Round) -> Result<(), LogError> {
        self.inner.wait_for_quorum(lsn, round).await
    }
}
