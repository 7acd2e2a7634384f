//! The log of a follower's page store, which has no replicas to fetch from.

use std::cell::RefCell;
use std::collections::BTreeSet;

use async_trait::async_trait;
use bytes::Bytes;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{Lsn, PageNumber, Round};

use crate::{DatabaseLog, LogError};

/// Fails every request, and records the pages that were requested.
#[derive(Default)]
pub(super) struct MissLog {
    pub missing_pages: RefCell<BTreeSet<PageNumber>>,
}

#[async_trait(?Send)]
impl DatabaseLog for MissLog {
    fn get_next_lsn(&self) -> Lsn {
        Lsn::ZERO
    }

    fn append(&self, _: Bytes) -> Result<Lsn, LogError> {
        Err(LogError::Fenced)
    }

    fn get_committed_lsn(&self) -> Lsn {
        Lsn::ZERO
    }

    async fn wait_for_capacity(&self) -> Result<(), LogError> {
        Err(LogError::Fenced)
    }

    async fn fetch_pages(&self, pages: Vec<PageNumber>, _: Lsn) -> Result<FetchedPages, LogError> {
        self.missing_pages.borrow_mut().extend(pages);
        Err(LogError::Fenced)
    }

    fn get_round(&self) -> Round {
        Round::default()
    }

    async fn wait_for_quorum(&self, _: Lsn, _: Round) -> Result<(), LogError> {
        Err(LogError::Fenced)
    }
}
