//! The names of expired databases that no head has room for. They keep a restore from falling back
//! to an earlier database of the name in an adopted history, which never expires.

use jiff::Timestamp;

use super::{History, convert_milliseconds};
use crate::store::StoreResult;

pub(super) const TOMBSTONE_DIRECTORY: &str = "tombstones";

pub(crate) struct Tombstone {
    pub name: String,
    pub deletion_time: Timestamp,
}

impl History {
    pub async fn write_tombstone(&self, tombstone: &Tombstone) -> StoreResult {
        let key = format!("{}/{}", tombstone.name, tombstone.deletion_time.as_millisecond());
        self.store.open_directory(TOMBSTONE_DIRECTORY).write_object(&key, &()).await
    }

    /// Returns the tombstones of `name`, or all.
    pub async fn list_tombstones(&self, name: Option<&str>) -> StoreResult<Vec<Tombstone>> {
        let prefix = name.map(|name| format!("{name}/")).unwrap_or_default();
        let store = self.store.open_directory(&format!("{TOMBSTONE_DIRECTORY}/{prefix}"));
        let parse_key = |key: String| {
            let (name, time) = key.split_once('/')?;
            let deletion_time = convert_milliseconds(time.parse().ok()?)?;
            Some(Tombstone { name: name.to_owned(), deletion_time })
        };
        let objects = store.list_objects().await?.into_iter();
        Ok(objects.filter_map(|object| parse_key(format!("{prefix}{}", object.key))).collect())
    }
}
