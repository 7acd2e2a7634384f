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
use celldb_protocol::{DatabaseId, GroupId, PageNumber};
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::state::{ArchiveState, Base, Segment};

const FORMAT_VERSION: u8 = 1;

/// One history of one cell.
#[derive(Clone)]
pub(crate) struct Archive {
    store: Arc<dyn ObjectStore>,
    root: Path,
}

/// Identifies the objects of one base. Two attempts at the same LSN have different names.
#[derive(Clone)]
pub(crate) struct BaseName {
    pub database: DatabaseId,
    pub name: String,
}

pub(crate) fn open_store(location: &ArchiveLocation) -> anyhow::Result<Arc<dyn ObjectStore>> {
    Ok(match location {
        ArchiveLocation::Directory(path) => {
            fs::create_dir_all(path)
                .with_context(|| format!("cannot create archive directory {}", path.display()))?;
            Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true))
        }
        ArchiveLocation::S3(url) => {
            let location = url
                .strip_prefix("s3://")
                .with_context(|| format!("{url:?} must start with s3://"))?;
            let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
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
        let roots = store.list_with_delimiter(None).await?.common_prefixes;
        Ok(roots.into_iter().map(|root| Self { store: Arc::clone(&store), root }).collect())
    }

    /// Returns an empty state for a new history.
    pub async fn read_state(&self) -> anyhow::Result<ArchiveState> {
        match self.read_object("state").await {
            Err(error)
                if matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. })) =>
            {
                Ok(ArchiveState::default())
            }
            result => result,
        }
    }

    pub async fn write_state(&self, state: &ArchiveState) -> anyhow::Result<()> {
        self.write_object("state", state).await
    }

    /// Returns the group's segments in LSN order. After a crash of the archiver, some may overlap.
    pub async fn list_segments(&self, group: GroupId) -> anyhow::Result<Vec<Segment>> {
        let names = self.list_names(&format!("log/{group}")).await?;
        let mut segments: Vec<_> =
            names.iter().filter_map(|name| Segment::parse_name(name)).collect();
        segments.sort_unstable();
        Ok(segments)
    }

    pub async fn list_bases(&self, database: DatabaseId) -> anyhow::Result<Vec<(BaseName, Base)>> {
        let mut bases = Vec::new();
        for name in self.list_names(&format!("bases/{database}")).await? {
            let name = BaseName { database, name };
            let base = self.read_object(&name.get_manifest_key()).await?;
            bases.push((name, base));
        }
        Ok(bases)
    }

    pub async fn read_object<T: DeserializeOwned>(&self, key: &str) -> anyhow::Result<T> {
        let path = self.get_path(key);
        let bytes = self.store.get(&path).await?.bytes().await?;
        decode_sealed(FORMAT_VERSION, &bytes)
            .with_context(|| format!("cannot read archive object {path}"))
    }

    pub async fn write_object(
        &self,
        key: &str,
        value: &(impl Serialize + ?Sized),
    ) -> anyhow::Result<()> {
        self.store.put(&self.get_path(key), encode_sealed(FORMAT_VERSION, value).into()).await?;
        Ok(())
    }

    async fn list_names(&self, directory: &str) -> anyhow::Result<Vec<String>> {
        let objects = self.store.list(Some(&self.get_path(directory)));
        Ok(objects
            .map_ok(|object| object.location.filename().unwrap_or_default().to_owned())
            .try_collect()
            .await?)
    }

    fn get_path(&self, key: &str) -> Path {
        format!("{}/{key}", self.root).into()
    }
}

impl BaseName {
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
