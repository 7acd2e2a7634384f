//! The objects of an archive.
//!
//! ```text
//! HISTORY/state                              ArchiveState
//! HISTORY/log/GROUP/FIRST-LAST-START-END.log Vec<Record>; an empty ".gap" object marks a gap
//! HISTORY/bases/DATABASE/LSN-TIME            Base, written after its pages
//! HISTORY/pages/DATABASE/LSN-TIME/FIRST_PAGE Vec<Bytes>
//! ```
//!
//! `HISTORY` is [`CellMap::history_id`](celldb_protocol::CellMap::history_id), so a cell that is
//! rebuilt from empty disks never mixes its LSNs with those of its predecessor.

use std::sync::Arc;
use std::{env, fs};

use anyhow::{Context, ensure};
use celldb_config::ArchiveLocation;
use celldb_protocol::encoding::{decode_sealed, encode_sealed};
use celldb_protocol::{DatabaseId, GroupId, Lsn, PageNumber};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use jiff::Timestamp;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetResult, ObjectMeta, ObjectStore, ObjectStoreExt};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::state::{ArchiveState, Base, Segment};

const FORMAT_VERSION: u8 = 1;

/// Hides the causes of an error of the store, whose own message repeats them all.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct StoreError(object_store::Error);

/// One history of one cell.
#[derive(Clone)]
pub(crate) struct Archive {
    store: Arc<dyn ObjectStore>,
    root: Path,
}

/// Identifies the objects of one base. Two attempts at the same LSN have different names.
#[derive(Clone)]
pub(crate) struct BaseName {
    database: DatabaseId,
    name: String,
}

pub(crate) fn open_store(location: &ArchiveLocation) -> anyhow::Result<Arc<dyn ObjectStore>> {
    Ok(match location {
        ArchiveLocation::Directory(path) => {
            fs::create_dir_all(path)
                .with_context(|| format!("cannot create archive directory {}", path.display()))?;
            Arc::new(
                LocalFileSystem::new_with_prefix(path)?
                    .with_fsync(true)
                    .with_automatic_cleanup(true),
            )
        }
        ArchiveLocation::S3(url) => {
            let (bucket, prefix) =
                ArchiveLocation::parse_s3_url(url).context("archive.s3 is not an S3 URL")?;
            // Without a key, the client would silently ask the machine's metadata service for one.
            ensure!(
                env::var_os("AWS_ACCESS_KEY_ID").is_some(),
                "the archive {url} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            );
            // This fails only if a provider is installed already.
            drop(Arc::unwrap_or_clone(celldb_transport::create_provider()).install_default());
            Arc::new(PrefixStore::new(
                AmazonS3Builder::from_env().with_bucket_name(bucket).build()?,
                prefix,
            ))
        }
    })
}

impl Archive {
    pub fn new(store: Arc<dyn ObjectStore>, history_id: u64) -> Self {
        Self { store, root: format!("{history_id:016x}").into() }
    }

    pub async fn list_histories(store: Arc<dyn ObjectStore>) -> anyhow::Result<Vec<Self>> {
        let roots = store.list_with_delimiter(None).await.map_err(StoreError)?.common_prefixes;
        Ok(roots.into_iter().map(|root| Self { store: Arc::clone(&store), root }).collect())
    }

    /// Returns an empty state for a new history.
    pub async fn read_state(&self) -> anyhow::Result<ArchiveState> {
        Ok(self.find_object("state").await?.unwrap_or_default())
    }

    /// Returns when the state was last written, by the store's clock, or `None` for a new history.
    pub async fn read_state_time(&self) -> anyhow::Result<Option<Timestamp>> {
        match self.store.head(&self.get_path("state")).await {
            Ok(object) => {
                Ok(Some(Timestamp::from_millisecond(object.last_modified.timestamp_millis())?))
            }
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(StoreError(error).into()),
        }
    }

    pub async fn write_state(&self, state: &ArchiveState) -> anyhow::Result<()> {
        self.write_object("state", state).await
    }

    /// Returns the group's segments in LSN order. After a crash of the archiver, some may overlap.
    pub async fn list_segments(&self, group: GroupId) -> anyhow::Result<Vec<Segment>> {
        let names = self.list_keys(&format!("log/{group}")).await?;
        let mut segments: Vec<_> =
            names.iter().filter_map(|name| Segment::parse_name(name)).collect();
        segments.sort_unstable();
        Ok(segments)
    }

    /// Returns the complete bases of `database`, oldest first.
    pub async fn list_base_names(&self, database: DatabaseId) -> anyhow::Result<Vec<BaseName>> {
        let mut names = self.list_keys(&format!("bases/{database}")).await?;
        names.sort_unstable();
        Ok(names.into_iter().map(|name| BaseName { database, name }).collect())
    }

    /// Returns `None` if the base has expired since it was listed.
    pub async fn find_base(&self, name: &BaseName) -> anyhow::Result<Option<Base>> {
        self.find_object(&name.get_manifest_key()).await
    }

    /// Deletes the bases of `database` that precede `first_kept`, or all, including unfinished ones.
    pub async fn delete_bases(
        &self,
        database: DatabaseId,
        first_kept: Option<&BaseName>,
    ) -> anyhow::Result<()> {
        for directory in [format!("bases/{database}"), format!("pages/{database}")] {
            let mut keys = self.list_keys(&directory).await?;
            keys.retain(|key| first_kept.is_none_or(|kept| *key < kept.name));
            self.delete_objects(keys.iter().map(|key| format!("{directory}/{key}"))).await?;
        }
        Ok(())
    }

    pub async fn delete_objects(&self, keys: impl Iterator<Item = String>) -> anyhow::Result<()> {
        let paths: Vec<_> = keys.map(|key| Ok(self.get_path(&key))).collect();
        let deletions = self.store.delete_stream(stream::iter(paths).boxed());
        Ok(deletions.try_for_each(async |_| Ok(())).await.map_err(StoreError)?)
    }

    pub async fn read_object<T: DeserializeOwned>(&self, key: &str) -> anyhow::Result<T> {
        let path = self.get_path(key);
        let bytes = self.store.get(&path).and_then(GetResult::bytes).await.map_err(StoreError)?;
        decode_sealed(FORMAT_VERSION, &bytes)
            .with_context(|| format!("cannot read archive object {path}"))
    }

    pub async fn write_object(
        &self,
        key: &str,
        value: &(impl Serialize + ?Sized),
    ) -> anyhow::Result<()> {
        self.store
            .put(&self.get_path(key), encode_sealed(FORMAT_VERSION, value).into())
            .await
            .map_err(StoreError)?;
        Ok(())
    }

    /// Returns the keys of all objects below `directory`, relative to it.
    pub async fn list_keys(&self, directory: &str) -> anyhow::Result<Vec<String>> {
        let prefix = self.get_path(directory);
        let get_key = |object: ObjectMeta| {
            Path::from_iter(object.location.prefix_match(&prefix).into_iter().flatten()).into()
        };
        Ok(self
            .store
            .list(Some(&prefix))
            .map_ok(get_key)
            .try_collect()
            .await
            .map_err(StoreError)?)
    }

    async fn find_object<T: DeserializeOwned>(&self, key: &str) -> anyhow::Result<Option<T>> {
        let is_missing = |error: &anyhow::Error| {
            matches!(error.downcast_ref(), Some(StoreError(object_store::Error::NotFound { .. })))
        };
        match self.read_object(key).await {
            Err(error) if is_missing(&error) => Ok(None),
            result => result.map(Some),
        }
    }

    fn get_path(&self, key: &str) -> Path {
        format!("{}/{key}", self.root).into()
    }
}

impl BaseName {
    /// Names sort by `start_lsn`, and then by `start_time`.
    pub fn new(database: DatabaseId, start_lsn: Lsn, start_time: Timestamp) -> Self {
        Self { database, name: format!("{:020}-{}", start_lsn.0, start_time.as_millisecond()) }
    }

    pub fn get_manifest_key(&self) -> String {
        format!("bases/{}/{}", self.database, self.name)
    }

    pub fn get_chunk_key(&self, first_page: PageNumber) -> String {
        format!("pages/{}/{}/{first_page:010}", self.database, self.name)
    }
}

pub(crate) fn get_segment_key(group: GroupId, segment: &Segment) -> String {
    format!("log/{group}/{}", segment.format_name())
}
