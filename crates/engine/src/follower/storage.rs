//! The one version of a database that a follower's query reads.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_catalog::physical::TreeSnapshot;
use celldb_sql_types::SqlResult;
use celldb_transaction::{Draft, Snapshot, Storage, TableId, TableSchema, Version};

use super::create_declined_error;
use crate::pages::RemoteView;

pub(super) struct FollowerStorage(pub Rc<TreeSnapshot<RemoteView>>);

impl Storage for FollowerStorage {
    fn get_head_version(&self) -> Version {
        self.0.version
    }

    fn open_snapshot(&self) -> SqlResult<Rc<dyn Snapshot>> {
        Ok(self.0.clone())
    }

    fn get_newest_schema(&self, _: TableId) -> SqlResult<Arc<TableSchema>> {
        Err(create_declined_error())
    }

    fn create_draft(&self) -> SqlResult<Box<dyn Draft>> {
        Err(create_declined_error())
    }
}
