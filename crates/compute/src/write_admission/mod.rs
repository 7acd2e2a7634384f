//! Everything that can delay or refuse a database's next commit.

mod log_quota;
mod space_throttle;

use std::cell::Cell;
use std::time::{Duration, Instant};

use celldb_engine::LogError;
use celldb_protocol::{DatabaseId, Round};
use celldb_replication::{Capacity, Writer};

pub(crate) use self::log_quota::LogQuota;
use self::space_throttle::SpaceThrottle;
use crate::group_log::GroupLog;
use crate::log_client::LogClient;

/// A payment is about 2 KB.
const MIN_BULK_COMMIT_BYTES: usize = 32 << 10;
/// A client's commit of this size must also fit on the page replicas. A staged batch has about 1 MiB.
const MIN_LOAD_COMMIT_BYTES: usize = 256 << 10;
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A commit holds locks while it waits, so it is refused after 10 s.
const MAX_SPACE_POLL_COUNT: usize = 500;
/// How long a refused commit is a problem of the node, although smaller ones fit.
const REFUSAL_REPORT_DURATION: Duration = Duration::from_secs(10);

pub(crate) struct WriteAdmission {
    database: DatabaseId,
    /// `None` for the commits of restores and moves.
    client_limits: Option<ClientLimits>,
}

struct ClientLimits {
    quota: LogQuota,
    space_throttle: SpaceThrottle,
    /// Whether the last commit had at least [`MIN_BULK_COMMIT_BYTES`].
    is_loading: Cell<bool>,
}

impl WriteAdmission {
    pub fn new(database: DatabaseId, quota: Option<LogQuota>) -> Self {
        let client_limits = quota.map(|quota| ClientLimits {
            quota,
            space_throttle: SpaceThrottle::new(),
            is_loading: Cell::new(false),
        });
        Self { database, client_limits }
    }

    /// Waits for the database's quota, its share of scarce space, a move that copies it, replicas
    /// whose pages lag, and the writer's window.
    pub async fn wait_for_capacity(&self, log: &GroupLog) -> Result<(), LogError> {
        if let Some(limits) = &self.client_limits {
            limits.quota.wait_for_tokens().await;
            wait_for_space(&limits.space_throttle, log).await?;
        }
        if let Some(tracker) = log.find_tracker(self.database) {
            Box::pin(tracker.wait_for_tokens()).await;
        }
        if self.client_limits.as_ref().is_some_and(|limits| limits.is_loading.get()) {
            log.wait_for_replica_pages().await?;
        }
        wait_for_window(log).await
    }

    /// Charges `payload` to every limit, unless it does not fit on the replicas' disks.
    pub fn admit_commit(&self, log: &GroupLog, payload: &[u8]) -> Result<(), LogError> {
        // A small commit fits into the replicas' reserve, and `wait_for_capacity` has admitted it.
        if payload.len() >= MIN_BULK_COMMIT_BYTES {
            let is_load = self.client_limits.is_some() && payload.len() >= MIN_LOAD_COMMIT_BYTES;
            check_bulk_space(log, payload.len(), is_load)?;
        }
        self.charge_commit(log, payload);
        Ok(())
    }

    /// Charges `payload` to every limit. Like a small commit, it may use the replicas' headroom.
    pub fn charge_commit(&self, log: &GroupLog, payload: &[u8]) {
        if let Some(tracker) = log.find_tracker(self.database) {
            tracker.record_commit(payload);
        }
        if let Some(limits) = &self.client_limits {
            limits.quota.record_append(payload.len());
            limits.space_throttle.record_append(payload.len(), || find_rate_limit(log));
            limits.is_loading.set(payload.len() >= MIN_BULK_COMMIT_BYTES);
        }
    }
}

/// Describes the refusals of commits for lack of space, if one was recent or the next load gets one.
pub(crate) fn describe_space_shortage(client: &LogClient) -> Option<String> {
    let is_refusal_recent = client
        .space_refusal_time
        .get()
        .is_some_and(|time| time.elapsed() < REFUSAL_REPORT_DURATION);
    let has_space = |writer: &Writer| writer.has_disk_space(1) && writer.has_page_space(1);
    (is_refusal_recent
        || !client.borrow_owner().list_writers().all(|(_, writer)| has_space(writer)))
    .then(|| "refuses commits that the log nodes lack the disk space for".to_owned())
}

fn record_refusal(log: &GroupLog) -> LogError {
    log.client.space_refusal_time.set(Some(Instant::now()));
    LogError::DiskFull
}

/// The replicas' reports of their space do not include the records that are still in this node's
/// writers, which may share disks.
fn check_bulk_space(log: &GroupLog, byte_count: usize, is_load: bool) -> Result<(), LogError> {
    let uncommitted_bytes: usize = (log.client.borrow_owner().list_writers())
        .map(|(_, writer)| writer.get_uncommitted_bytes())
        .sum();
    let size_mib = u32::try_from((uncommitted_bytes + byte_count) >> 20).unwrap_or(u32::MAX).max(1);
    check_disk_space(log, |writer| {
        writer.has_disk_space(size_mib) && (!is_load || writer.has_page_space(size_mib))
    })
}

fn check_disk_space(
    log: &GroupLog,
    has_space: impl FnOnce(&mut Writer) -> bool,
) -> Result<(), LogError> {
    log.use_writer(has_space)?.then_some(()).ok_or_else(|| record_refusal(log))
}

fn find_rate_limit(log: &GroupLog) -> Option<u64> {
    log.client.borrow_owner().find_write_rate_limit(log.get_group())
}

async fn wait_for_space(throttle: &SpaceThrottle, log: &GroupLog) -> Result<(), LogError> {
    for _ in 0..MAX_SPACE_POLL_COUNT {
        if !throttle.is_exceeded(|| find_rate_limit(log)) {
            return Ok(());
        }
        check_disk_space(log, |writer| writer.has_disk_space(0))?;
        tokio::time::sleep(SPACE_POLL_INTERVAL).await;
    }
    Err(record_refusal(log))
}

async fn wait_for_window(log: &GroupLog) -> Result<(), LogError> {
    loop {
        match log.use_writer(|writer| (writer.get_capacity(), writer.get_commit_lsn()))? {
            (Capacity::Available, _) => return Ok(()),
            (Capacity::DiskFull, _) => return Err(record_refusal(log)),
            (Capacity::Exhausted, commit_lsn) => {
                log.wait_for_quorum(commit_lsn.next(), Round(0)).await?
            }
        }
    }
}
