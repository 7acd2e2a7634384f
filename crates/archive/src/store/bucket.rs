//! The clients of an S3 bucket, whose timeouts permit a slow link.

use std::env;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use celldb_config::ArchiveLocation;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, PutMode, PutPayload, RetryConfig};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// Few, because another node takes over from an archiver that fails.
const MAX_RETRY_COUNT: usize = 4;
/// How long a request may wait for its response to begin, or for the next part of it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The HTTP client has no timeout for the progress of a request's body. An upload instead gets the
/// time that all concurrent ones need at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: usize = 64 << 10;
/// More than a node runs at a time.
const MAX_UPLOAD_COUNT: usize = 64;
/// Stands for no timeout, which the keys of the client's configuration cannot express.
const UNLIMITED_TIMEOUT: Duration = Duration::from_hours(24);

/// Sends uploads through a client that has no timeout of its own.
pub(super) struct Uploader {
    objects: Arc<dyn ObjectStore>,
    running_bytes: watch::Sender<usize>,
}

/// Counts as `byte_count` of `Uploader::running_bytes` until it is dropped.
struct RunningUpload<'a> {
    uploader: &'a Uploader,
    byte_count: usize,
}

/// Returns the client for all requests but uploads, and the one for those.
pub(super) fn open_bucket(url: &str) -> anyhow::Result<(Arc<dyn ObjectStore>, Uploader)> {
    let (bucket, prefix) =
        ArchiveLocation::parse_s3_url(url).context("archive.s3 is not an S3 URL")?;
    // Without a key, the client would silently ask the machine's metadata service for one.
    ensure!(
        env::var_os("AWS_ACCESS_KEY_ID").is_some(),
        "the archive {url} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
    );
    // This fails only if a provider is installed already.
    drop(Arc::unwrap_or_clone(celldb_transport::create_provider()).install_default());
    let build_client = |read_timeout| -> anyhow::Result<Arc<dyn ObjectStore>> {
        let retry = RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() };
        let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
        for (key, timeout) in [
            (ClientConfigKey::Timeout, UNLIMITED_TIMEOUT),
            (ClientConfigKey::ReadTimeout, read_timeout),
        ] {
            let value = format!("{}s", Duration::as_secs(&timeout));
            builder = builder.with_config(AmazonS3ConfigKey::Client(key), value);
        }
        Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
    };
    Ok((build_client(RESPONSE_TIMEOUT)?, Uploader::new(build_client(UNLIMITED_TIMEOUT)?)))
}

impl Uploader {
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self { objects, running_bytes: watch::Sender::new(0) }
    }

    pub async fn upload_object(
        &self,
        path: &Path,
        payload: PutPayload,
        mode: PutMode,
    ) -> object_store::Result<()> {
        let upload = RunningUpload::start(self, payload.content_length());
        tokio::select! {
            result = self.objects.put_opts(path, payload, mode.into()) => result.map(drop),
            timeout = upload.wait_for_timeout() => Err(object_store::Error::Generic {
                store: "S3",
                source: format!("the upload of {path} took over {} s", timeout.as_secs()).into(),
            }),
        }
    }
}

impl<'a> RunningUpload<'a> {
    fn start(uploader: &'a Uploader, byte_count: usize) -> Self {
        uploader.running_bytes.send_modify(|bytes| *bytes += byte_count);
        Self { uploader, byte_count }
    }

    /// Returns the timeout once it has passed. Uploads share the link equally, so none takes from
    /// this one more than its size.
    async fn wait_for_timeout(&self) -> Duration {
        let (start_time, mut running_bytes) =
            (Instant::now(), self.uploader.running_bytes.subscribe());
        let mut timeout = RESPONSE_TIMEOUT;
        loop {
            let bytes =
                (*running_bytes.borrow_and_update()).min(MAX_UPLOAD_COUNT * self.byte_count);
            let seconds = (bytes / MIN_UPLOAD_BYTES_PER_SECOND) as u64;
            timeout = timeout.max(RESPONSE_TIMEOUT + Duration::from_secs(seconds));
            tokio::select! {
                () = sleep_until(start_time + timeout) => return timeout,
                _ = running_bytes.changed() => {}
            }
        }
    }
}

impl Drop for RunningUpload<'_> {
    fn drop(&mut self) {
        self.uploader.running_bytes.send_modify(|bytes| *bytes -= self.byte_count);
    }
}
