//! Checksummed objects in a directory or an S3 bucket.

mod bucket;
mod capabilities;
mod directory;

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use celldb_config::ArchiveLocation;
use celldb_protocol::encoding::{SealError, decode, decode_sealed, encode_sealed};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use jiff::Timestamp;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use self::bucket::{Uploader, open_bucket};
pub(crate) use self::capabilities::StoreDefect;

/// From version 2 on, an object holds its own path before its value, so it cannot pass for another.
/// Versions 3 and 4 append fields to the state of a group, and version 4 has records with times.
const FORMAT_VERSION: u8 = 4;
/// Encodes the fields that have been appended since version 2, each as zero or empty.
const APPENDED_FIELDS: [u8; 8] = [0; 8];
/// The version and the checksum.
const SEAL_BYTES: usize = 9;
/// No single reply makes an object count as damaged or unreadable.
const MAX_READ_COUNT: usize = 5;
const READ_RETRY_DELAY: Duration = Duration::from_millis(20);
const PRIVATE_DIRECTORY_MODE: u32 = 0o700;

#[derive(Debug, thiserror::Error)]
pub(crate) enum StoreError {
    #[error("archive object {0} is missing")]
    Missing(Path),
    #[error("cannot read archive object {path}: {reason}")]
    Damaged { path: Path, reason: String },
    /// A later release may have written the object, so it must not be treated as damaged.
    #[error("archive object {0} has format version {1}, but this release reads {FORMAT_VERSION}")]
    UnknownVersion(Path, u8),
    /// The store lists the object, but fails every read of it.
    #[error("cannot read archive object {path}: {reason}")]
    Unreadable { path: Path, reason: String },
    /// Has no source, because the message includes all causes.
    #[error("{0}")]
    Unavailable(String),
}

pub(crate) type StoreResult<T = ()> = Result<T, StoreError>;

/// The objects below one directory of an archive. Keys are relative to that directory.
#[derive(Clone)]
pub(crate) struct Store {
    objects: Arc<dyn ObjectStore>,
    backend: Arc<Backend>,
    root: Path,
}

enum Backend {
    Directory(PathBuf),
    Bucket(Uploader),
}

pub(crate) struct ListedObject {
    /// Relative to the listed directory.
    pub key: String,
    /// When the object was written, by the store's clock.
    pub time: Timestamp,
}

/// Creates the directory of `location`, if it has one that does not exist yet.
pub(crate) fn create_directory(location: &ArchiveLocation) -> anyhow::Result<()> {
    let ArchiveLocation::Directory(path) = location else { return Ok(()) };
    let result = DirBuilder::new().recursive(true).mode(PRIVATE_DIRECTORY_MODE).create(path);
    result.with_context(|| format!("cannot create archive directory {}", path.display()))
}

impl Store {
    pub fn open(location: &ArchiveLocation) -> anyhow::Result<Self> {
        let (objects, backend): (Arc<dyn ObjectStore>, _) = match location {
            ArchiveLocation::Directory(path) => {
                let files = LocalFileSystem::new_with_prefix(path).map_err(StoreError::from)?;
                let files = files.with_fsync(true).with_automatic_cleanup(true);
                (Arc::new(files), Backend::Directory(path.clone()))
            }
            ArchiveLocation::S3(url) => {
                let (objects, uploader) = open_bucket(url)?;
                (objects, Backend::Bucket(uploader))
            }
        };
        Ok(Self { objects, backend: backend.into(), root: Path::default() })
    }

    #[cfg(test)]
    pub fn open_in_memory() -> Self {
        let objects: Arc<dyn ObjectStore> = Arc::new(object_store::memory::InMemory::new());
        let backend = Backend::Bucket(Uploader::new(Arc::clone(&objects))).into();
        Self { objects, backend, root: Path::default() }
    }

    pub fn open_directory(&self, name: &str) -> Self {
        Self { root: self.get_path(name), ..self.clone() }
    }

    pub async fn read_object<T: DeserializeOwned>(&self, key: &str) -> StoreResult<T> {
        self.find_object(key).await?.ok_or_else(|| StoreError::Missing(self.get_path(key)))
    }

    /// Returns `None` only if a listing lacks the object too, because a proxy may send status 404.
    pub async fn find_object<T: DeserializeOwned>(&self, key: &str) -> StoreResult<Option<T>> {
        for _ in 1..MAX_READ_COUNT {
            match self.read_once(self.get_path(key)).await {
                Err(StoreError::Damaged { .. } | StoreError::Unreadable { .. }) => {}
                result => return result,
            }
            sleep(READ_RETRY_DELAY).await;
        }
        self.read_once(self.get_path(key)).await
    }

    async fn read_once<T: DeserializeOwned>(&self, path: Path) -> StoreResult<Option<T>> {
        let error = match self.objects.get(&path).and_then(GetResult::bytes).await {
            Ok(bytes) => return decode_object(path, &bytes).map(Some),
            Err(error) => error,
        };
        match (self.is_listed(&path).await, error) {
            (Ok(true), error) => {
                Err(StoreError::Unreadable { path, reason: format_causes(&error) })
            }
            (is_listed, object_store::Error::NotFound { .. }) => is_listed.map(|_| None),
            (_, error) => Err(error.into()),
        }
    }

    async fn is_listed(&self, path: &Path) -> StoreResult<bool> {
        if let Some(file) = self.find_local_path(path) {
            return directory::has_file(file).await;
        }
        Ok(self.find_listed_object(path).await?.is_some())
    }

    /// Returns when the object `key` was written, by the store's clock.
    pub async fn find_write_time(&self, key: &str) -> StoreResult<Option<Timestamp>> {
        let path = self.get_path(key);
        let object = match &*self.backend {
            Backend::Bucket(_) => self.find_listed_object(&path).await?,
            Backend::Directory(_) => match self.objects.head(&path).await {
                Err(object_store::Error::NotFound { .. }) => None,
                result => Some(result?),
            },
        };
        let milliseconds = object.map(|object| object.last_modified.timestamp_millis());
        Ok(milliseconds.and_then(|time| Timestamp::from_millisecond(time).ok()))
    }

    async fn find_listed_object(&self, path: &Path) -> StoreResult<Option<ObjectMeta>> {
        // Keys are ASCII, and a listing is sorted, so this reads only its first page.
        let offset = Path::from(&path.as_ref()[..path.as_ref().len() - 1]);
        let mut listing = self.objects.list_with_offset(path.parent().as_ref(), &offset);
        while let Some(object) = listing.try_next().await? {
            if object.location >= *path {
                return Ok((object.location == *path).then_some(object));
            }
        }
        Ok(None)
    }

    /// Writes the object atomically, unless it exists. In that case it returns the existing value.
    pub async fn create_object<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        value: &T,
    ) -> StoreResult<Option<T>> {
        match self.put_object(key, value, PutMode::Create).await {
            Ok(()) => Ok(None),
            Err(object_store::Error::AlreadyExists { .. }) => self.read_object(key).await.map(Some),
            Err(error) => Err(error.into()),
        }
    }

    /// Creates or replaces the object atomically.
    pub async fn write_object(&self, key: &str, value: &(impl Serialize + ?Sized)) -> StoreResult {
        Ok(self.put_object(key, value, PutMode::Overwrite).await?)
    }

    async fn put_object(
        &self,
        key: &str,
        value: &(impl Serialize + ?Sized),
        mode: PutMode,
    ) -> object_store::Result<()> {
        let path = self.get_path(key);
        let payload = encode_object(&path, value);
        match &*self.backend {
            Backend::Bucket(uploader) => uploader.upload_object(&path, payload, mode).await,
            Backend::Directory(_) => {
                self.objects.put_opts(&path, payload, mode.into()).await.map(drop)
            }
        }
    }

    /// Returns all objects, also those of subdirectories, sorted by key.
    pub async fn list_objects(&self) -> StoreResult<Vec<ListedObject>> {
        self.list_objects_after("").await
    }

    /// Returns the objects whose keys sort after `offset`, sorted by key.
    pub async fn list_objects_after(&self, offset: &str) -> StoreResult<Vec<ListedObject>> {
        let describe = |object: ObjectMeta| ListedObject {
            key: Path::from_iter(object.location.prefix_match(&self.root).into_iter().flatten())
                .into(),
            time: Timestamp::from_millisecond(object.last_modified.timestamp_millis())
                .unwrap_or_default(),
        };
        let mut objects = if let Some(path) = self.find_local_path(&self.root) {
            let offset = offset.to_owned();
            let is_selected = move |key: &str| *key > *offset && !directory::is_upload(key);
            directory::list_files(path, is_selected).await?
        } else {
            let listing = self.objects.list_with_offset(Some(&self.root), &self.get_path(offset));
            listing.map_ok(describe).try_collect().await?
        };
        objects.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        Ok(objects)
    }

    pub async fn list_directories(&self) -> StoreResult<Vec<String>> {
        if let Some(path) = self.find_local_path(&self.root) {
            return directory::list_subdirectories(path).await;
        }
        let paths = self.objects.list_with_delimiter(Some(&self.root)).await?.common_prefixes;
        Ok(paths.iter().filter_map(Path::filename).map(String::from).collect())
    }

    /// An object that does not exist is no error.
    pub async fn delete_objects(&self, keys: impl IntoIterator<Item = String>) -> StoreResult {
        let paths: Vec<_> = keys.into_iter().map(|key| Ok(self.get_path(&key))).collect();
        let mut results = self.objects.delete_stream(stream::iter(paths).boxed());
        while let Some(result) = results.next().await {
            if !matches!(result, Err(object_store::Error::NotFound { .. })) {
                result?;
            }
        }
        Ok(())
    }

    pub async fn delete_matching_objects(&self, is_match: impl Fn(&str) -> bool) -> StoreResult {
        let keys = self.list_objects().await?.into_iter().map(|object| object.key);
        self.delete_objects(keys.filter(|key| is_match(key))).await
    }

    /// Deletes what is left of the uploads that were interrupted before `max_time`, by the store's
    /// clock. S3 keeps nothing of them.
    pub async fn delete_interrupted_uploads(&self, max_time: Timestamp) -> StoreResult {
        let Some(path) = self.find_local_path(&self.root) else { return Ok(()) };
        directory::delete_uploads(path, max_time).await
    }

    fn find_local_path(&self, path: &Path) -> Option<PathBuf> {
        let Backend::Directory(directory) = &*self.backend else { return None };
        Some(directory.join(path.as_ref()))
    }

    pub fn get_path(&self, key: &str) -> Path {
        format!("{}/{key}", self.root).into()
    }
}

impl StoreError {
    /// Returns whether the object is lost, so that a later attempt would fail too.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged { .. })
    }

    /// Returns whether the store works, apart from the object that was read.
    pub fn concerns_one_object(&self) -> bool {
        self.is_damage() || matches!(self, Self::Unreadable { .. })
    }
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        Self::Unavailable(format_causes(&error))
    }
}

/// The store's errors repeat their causes. Those of its HTTP client, such as an invalid certificate, do not.
fn format_causes(error: &object_store::Error) -> String {
    let mut message = error.to_string();
    for cause in anyhow::Chain::new(error).map(ToString::to_string) {
        if !message.contains(&cause) {
            message = format!("{message}: {cause}");
        }
    }
    message
}

fn encode_object(path: &Path, value: &(impl Serialize + ?Sized)) -> PutPayload {
    encode_sealed(FORMAT_VERSION, &(path.as_ref(), value)).into()
}

fn decode_object<T: DeserializeOwned>(path: Path, bytes: &[u8]) -> StoreResult<T> {
    let result = match bytes.first() {
        Some(1) => decode_sealed(1, bytes).map(|value| (path.to_string(), value)),
        Some(&version @ 2..FORMAT_VERSION) => decode_sealed::<()>(version, bytes)
            .and_then(|()| Ok(decode(&[&bytes[SEAL_BYTES..], &APPENDED_FIELDS].concat())?)),
        Some(&FORMAT_VERSION) => decode_sealed::<(String, T)>(FORMAT_VERSION, bytes),
        Some(&version) if decode_sealed::<()>(version, bytes).is_ok() => {
            return Err(StoreError::UnknownVersion(path, version));
        }
        _ => Err(SealError::Checksum),
    };
    let reason = match result {
        Ok((original_path, value)) if original_path == path.as_ref() => return Ok(value),
        Ok((original_path, _)) => format!("it is a copy of {original_path}"),
        Err(error) => error.to_string(),
    };
    Err(StoreError::Damaged { path, reason })
}

#[cfg(test)]
mod tests;
