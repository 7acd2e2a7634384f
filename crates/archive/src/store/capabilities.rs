//! Tests the operations that some S3 servers lack, and that no upload reveals.

use object_store::PutMode;

use super::{Store, StoreResult};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum StoreDefect {
    #[error("has an archive that ignores `If-None-Match`, so two writers can overwrite each other")]
    ReplacesObjects,
    #[error("has an archive that does not delete objects, so backups never expire: {0}")]
    KeepsObjects(String),
}

impl Store {
    /// Writes and deletes the object `key`. An error says nothing about the store's operations.
    pub async fn find_defect(&self, key: &str) -> StoreResult<Option<StoreDefect>> {
        self.write_object(key, &()).await?;
        let is_replaced = match self.put_object(key, &(), PutMode::Create).await {
            Err(object_store::Error::AlreadyExists { .. }) => false,
            result => result.map(|()| true)?,
        };
        let deletion = self.delete_objects([key.to_owned()]).await;
        // This listing fails if the deletion has met an outage.
        let is_kept = self.is_listed(&self.get_path(key)).await?;
        Ok(if is_replaced {
            Some(StoreDefect::ReplacesObjects)
        } else {
            let reason = deletion.map_or_else(|error| error.to_string(), |()| "no error".into());
            is_kept.then_some(StoreDefect::KeepsObjects(reason))
        })
    }
}
