//! An in-memory log whose quorum rounds and page fetches take time.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use celldb_engine::testing::MemoryLog;
use celldb_engine::{DatabaseLog, LogError, async_trait};
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{Lsn, PageNumber, Round};
use tokio::time::sleep;

pub struct DelayedLog {
    pub log: Rc<MemoryLog>,
    pub round_time: Duration,
    pub fetch_time: Duration,
}

#[async_trait(?Send)]
impl DatabaseLog for DelayedLog {
    fn get_next_lsn(&self) -> Lsn {
        self.log.get_next_lsn()
    }

    fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.log.append(payload)
    }

    fn get_committed_lsn(&self) -> Lsn {
        self.log.get_committed_lsn()
    }

    async fn wait_for_capacity(&self) -> Result<(), LogError> {
        self.log.wait_for_capacity().await
    }

    async fn fetch_pages(
        &self,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError> {
        sleep(self.fetch_time).await;
        self.log.fetch_pages(pages, min_lsn).await
    }

    fn get_round(&self) -> Round {
        self.log.get_round()
    }

    async fn wait_for_quorum(&self, _: Lsn, _: Round) -> Result<(), LogError> {
        sleep(self.round_time).await;
        Ok(())
    }
}
