//! Checksummed objects in a directory or an S3 bucket.

use std::env;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, ensure};
use celldb_config::ArchiveLocation;
use celldb_protocol::encoding::{SealError, decode_sealed, encode_sealed};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use jiff::Timestamp;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// An object of version 2 holds its own path before its value, so it cannot pass for another.
const FORMAT_VERSION: u8 = 2;
/// Few, because another node takes over from an archiver that fails.
const MAX_RETRY_COUNT: usize = 4;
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
    /// Has no source, because the store's own message repeats all causes.
    #[error("{0}")]
    Unavailable(object_store::Error),
}

pub(crate) type StoreResult<T = ()> = Result<T, StoreError>;

/// The objects below one directory of an archive. Keys are relative to that directory.
#[derive(Clone)]
pub(crate) struct Store {
    objects: Arc<dyn ObjectStore>,
    root: Path,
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
        let objects: Arc<dyn ObjectStore> = match location {
            ArchiveLocation::Directory(path) => {
                let files = LocalFileSystem::new_with_prefix(path).map_err(StoreError::from)?;
                Arc::new(files.with_fsync(true).with_automatic_cleanup(true))
            }
            ArchiveLocation::S3(url) => Arc::new(open_bucket(url)?),
        };
        Ok(Self { objects, root: Path::default() })
    }

    #[cfg(test)]
    pub fn open_in_memory() -> Self {
        Self { objects: Arc::new(object_store::memory::InMemory::new()), root: Path::default() }
    }

    pub fn open_directory(&self, name: &str) -> Self {
        Self { objects: Arc::clone(&self.objects), root: self.get_path(name) }
    }

    pub async fn read_object<T: DeserializeOwned>(&self, key: &str) -> StoreResult<T> {
        self.find_object(key).await?.ok_or_else(|| StoreError::Missing(self.get_path(key)))
    }

    pub async fn find_object<T: DeserializeOwned>(&self, key: &str) -> StoreResult<Option<T>> {
        let path = self.get_path(key);
        match self.objects.get(&path).and_then(GetResult::bytes).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            bytes => decode_object(path, &bytes?).map(Some),
        }
    }

    /// Writes the object atomically, unless it exists. In that case it returns the existing value.
    pub async fn create_object<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        value: &T,
    ) -> StoreResult<Option<T>> {
        let path = self.get_path(key);
        let payload = encode_object(&path, value);
        match self.objects.put_opts(&path, payload, PutMode::Create.into()).await {
            Ok(_) => Ok(None),
            Err(object_store::Error::AlreadyExists { .. }) => self.read_object(key).await.map(Some),
            Err(error) => Err(error.into()),
        }
    }

    /// Creates or replaces the object atomically.
    pub async fn write_object(&self, key: &str, value: &(impl Serialize + ?Sized)) -> StoreResult {
        let path = self.get_path(key);
        self.objects.put(&path, encode_object(&path, value)).await?;
        Ok(())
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
        let listing = self.objects.list_with_offset(Some(&self.root), &self.get_path(offset));
        let mut objects: Vec<_> = listing.map_ok(describe).try_collect().await?;
        objects.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        Ok(objects)
    }

    pub async fn list_directories(&self) -> StoreResult<Vec<String>> {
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

    pub fn get_path(&self, key: &str) -> Path {
        format!("{}/{key}", self.root).into()
    }
}

impl StoreError {
    /// Returns whether the object is lost, so that a later attempt would fail too.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged { .. })
    }
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        Self::Unavailable(error)
    }
}

fn open_bucket(url: &str) -> anyhow::Result<impl ObjectStore + use<>> {
    let (bucket, prefix) =
        ArchiveLocation::parse_s3_url(url).context("archive.s3 is not an S3 URL")?;
    // Without a key, the client would silently ask the machine's metadata service for one.
    ensure!(
        env::var_os("AWS_ACCESS_KEY_ID").is_some(),
        "the archive {url} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
    );
    // This fails only if a provider is installed already.
    drop(Arc::unwrap_or_clone(celldb_transport::create_provider()).install_default());
    let retry = RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() };
    let client = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry).build()?;
    Ok(PrefixStore::new(client, prefix))
}

fn encode_object(path: &Path, value: &(impl Serialize + ?Sized)) -> PutPayload {
    encode_sealed(FORMAT_VERSION, &(path.as_ref(), value)).into()
}

fn decode_object<T: DeserializeOwned>(path: Path, bytes: &[u8]) -> StoreResult<T> {
    let result = match bytes.first() {
        Some(1) => decode_sealed(1, bytes).map(|value| (path.as_ref(), value)),
        Some(&FORMAT_VERSION) => decode_sealed::<(&str, T)>(FORMAT_VERSION, bytes),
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
mod tests {
    use super::*;

    #[test]
    fn distinguishes_damage_from_later_format() {
        let decode = |bytes: &[u8]| decode_object::<u32>("a/b".into(), bytes);
        assert_eq!(decode(&encode_sealed(1, &7_u32)).unwrap(), 7);
        assert_eq!(decode(&encode_sealed(2, &("a/b", 7_u32))).unwrap(), 7);
        assert_eq!(
            decode(&encode_sealed(2, &("c/b", 7_u32))).unwrap_err().to_string(),
            "cannot read archive object a/b: it is a copy of c/b"
        );
        assert!(decode(b"text that no release wrote").unwrap_err().is_damage());
        assert!(decode(b"").unwrap_err().is_damage());
        assert!(matches!(decode(&encode_sealed(3, &7_u32)), Err(StoreError::UnknownVersion(_, 3))));
    }
}
