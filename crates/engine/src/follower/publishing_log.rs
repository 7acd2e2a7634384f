//! Passes each record that a page store appends to the feeds of its database.

use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{Lsn, PageNumber, Round};

use super::feed::FeedList;
use crate::{DatabaseLog, LogError};

pub(crate) struct PublishingLog {
    log: Rc<dyn DatabaseLog>,
    pub(super) feeds: FeedList,
}

impl PublishingLog {
    pub fn new(log: Rc<dyn DatabaseLog>) -> Rc<Self> {
        Rc::new(Self { log, feeds: FeedList::default() })
    }
}

#[async_trait(?Send)]
impl DatabaseLog for PublishingLog {
    fn get_next_lsn(&self) -> Lsn {
        self.log.get_next_lsn()
    }

    fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.log.append(payload.clone()).inspect(|_| self.feeds.publish_commit(&payload))
    }

    fn append_freeing_commit(&self, payload: Bytes) -> Result<Lsn, LogError> {
        let result = self.log.append_freeing_commit(payload.clone());
        result.inspect(|_| self.feeds.publish_commit(&payload))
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
        self.log.fetch_pages(pages, min_lsn).await
    }

    fn get_round(&self) -> Round {
        self.log.get_round()
    }

    async fn wait_for_quorum(&self, lsn: Lsn, round: Round) -> Result<(), LogError> {
        self.log.wait_for_quorum(lsn, round).await
    }
}
