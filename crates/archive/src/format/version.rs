//! The newest format version that the pages of a group may have. The archive records it, because a
//! restore cannot ask a cell that is down, lost or rolled back.
//!
//! The version is the key of an empty object, so damage to its content has no effect.

use celldb_protocol::{FormatVersion, GroupId};

use super::History;
use crate::store::{Store, StoreResult};

/// The releases of earlier versions did not record them.
const FIRST_RECORDED_VERSION: FormatVersion = FormatVersion(8);

impl History {
    /// Must precede the first head of `group` that covers a commit made with the active `version`.
    pub async fn record_format_version(
        &self,
        group: GroupId,
        version: FormatVersion,
    ) -> StoreResult {
        if version < FIRST_RECORDED_VERSION {
            return Ok(());
        }
        self.open_format_versions(group).write_object(&version.to_string(), &()).await
    }

    /// Returns the highest recorded version. It applies to the heads that were read before this call.
    pub async fn find_format_version(&self, group: GroupId) -> StoreResult<Option<FormatVersion>> {
        let objects = self.open_format_versions(group).list_objects().await?;
        Ok(objects.iter().filter_map(|object| object.key.parse().ok().map(FormatVersion)).max())
    }

    fn open_format_versions(&self, group: GroupId) -> Store {
        self.store.open_directory(&format!("heads/formats/{group}"))
    }
}
