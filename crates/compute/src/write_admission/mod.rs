//! Everything that can delay or refuse a database's next commit.

mod load_budget;
mod log_quota;
mod reserve_budget;
mod space_throttle;

use std::time::{Duration, Instant};

use celldb_engine::LogError;
use celldb_placement::retention::OutageLimits;
use celldb_protocol::{DatabaseId, Round};
use celldb_replication::{Capacity, TICK_INTERVAL, Writer};

use self::load_budget::LoadBudget;
pub(crate) use self::log_quota::LogQuota;
pub(crate) use self::reserve_budget::ReserveBudget;
use self::reserve_budget::{MAX_CLEANUP_BYTES, MAX_FREEING_BYTES};
use self::space_throttle::{RateLimit, SpaceThrottle};
use crate::group_log::GroupLog;
use crate::log_client::LogClient;

/// A payment is about 2 KB.
const MIN_BULK_COMMIT_BYTES: usize = 32 << 10;
/// A client's commit of this size must also fit on the page replicas. A staged batch has about 1 MiB.
const MIN_LOAD_COMMIT_BYTES: usize = 256 << 10;
/// The bulk commits that a database may append while only one page replica lags.
const SINGLE_LAG_LIMIT: RateLimit = RateLimit { bytes_per_second: 128 << 10, burst_bytes: 1 << 20 };
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A commit holds locks while it waits, so it is refused after 10 s.
const MAX_SPACE_POLL_COUNT: usize = 500;
/// How long a refused commit is a problem of the node, although smaller ones fit.
const REFUSAL_REPORT_DURATION: Duration = Duration::from_secs(10);

pub(crate) struct WriteAdmission {
    database: DatabaseId,
    /// `None` for the commits of restores and moves, to which all other limits apply.
    quota: Option<LogQuota>,
    space_throttle: SpaceThrottle,
    outage_throttle: SpaceThrottle,
    load_budget: LoadBudget,
    /// Counts the commits of at least [`MIN_BULK_COMMIT_BYTES`].
    bulk_throttle: SpaceThrottle,
}

impl WriteAdmission {
    pub fn new(database: DatabaseId, quota: Option<LogQuota>) -> Self {
        Self {
            database,
            quota,
            space_throttle: SpaceThrottle::new(),
            outage_throttle: SpaceThrottle::new(),
            load_budget: LoadBudget::new(),
            bulk_throttle: SpaceThrottle::new(),
        }
    }

    /// Waits for the database's quota, its share of scarce space, a move that copies it, and the
    /// writer's window.
    pub async fn wait_for_capacity(&self, log: &GroupLog) -> Result<(), LogError> {
        if let Some(quota) = &self.quota {
            quota.wait_for_tokens().await;
        }
        wait_for_space(self, log).await?;
        if let Some(tracker) = log.find_tracker(self.database) {
            Box::pin(tracker.wait_for_tokens()).await;
        }
        wait_for_window(log).await
    }

    /// Delays a commit that may be large, while page replicas lag and the database is loading.
    pub async fn wait_for_page_replicas(&self, log: &GroupLog) {
        while self.bulk_throttle.is_exceeded(|| find_bulk_rate_limit(log)) {
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Charges `payload` to every limit, unless it does not fit on the replicas' disks.
    pub fn admit_commit(&self, log: &GroupLog, payload: &[u8]) -> Result<(), LogError> {
        // A small commit fits into the replicas' reserve, and `wait_for_capacity` has admitted it.
        if payload.len() >= MIN_BULK_COMMIT_BYTES {
            // The commits of a restore or a move are parts of one load, whatever their size.
            let is_load = payload.len() >= MIN_LOAD_COMMIT_BYTES || self.quota.is_none();
            check_bulk_space(log, payload.len(), is_load)?;
            if is_load && !self.load_budget.try_charge(payload.len(), find_hourly_load_limit(log)) {
                return Err(record_refusal(log));
            }
        }
        self.charge_commit(log, payload);
        Ok(())
    }

    /// Like [`Self::admit_commit`], for a commit that frees pages. It may use the replicas' headroom,
    /// and a bounded part of their reserve.
    pub fn admit_freeing_commit(&self, log: &GroupLog, payload: &[u8]) -> Result<(), LogError> {
        self.admit_to_reserve(log, payload, MAX_FREEING_BYTES)
    }

    pub fn admit_cleanup_commit(&self, log: &GroupLog, payload: &[u8]) -> Result<(), LogError> {
        self.admit_to_reserve(log, payload, MAX_CLEANUP_BYTES)
    }

    fn admit_to_reserve(
        &self,
        log: &GroupLog,
        payload: &[u8],
        max_bytes: usize,
    ) -> Result<(), LogError> {
        let size_mib = get_required_mib(log, payload.len());
        check_disk_space(log, |writer| writer.has_reserve_space(size_mib))?;
        check_disk_space(log, |writer| {
            log.reserve_budget.try_charge_freeing(payload.len(), max_bytes, writer)
        })?;
        self.charge_commit(log, payload);
        Ok(())
    }

    /// Like [`Self::admit_commit`], for a header that passes sessions to the next owner. Like the
    /// record of a takeover, it may use the replicas' emergency space.
    pub fn admit_migration_marker(&self, log: &GroupLog, payload: &[u8]) -> Result<(), LogError> {
        check_disk_space(log, |writer| {
            log.reserve_budget.try_charge_marker(payload.len(), writer)
        })?;
        self.charge_commit(log, payload);
        Ok(())
    }

    /// The database serves nothing until its marker is removed, so no disk may refuse that.
    pub fn admit_marker_removal(&self, log: &GroupLog, payload: &[u8]) -> Result<(), LogError> {
        self.charge_commit(log, payload);
        Ok(())
    }

    fn charge_commit(&self, log: &GroupLog, payload: &[u8]) {
        if let Some(tracker) = log.find_tracker(self.database) {
            tracker.record_commit(payload);
        }
        if let Some(quota) = &self.quota {
            quota.record_append(payload.len());
        }
        self.space_throttle.record_append(payload.len(), || find_rate_limit(log));
        self.outage_throttle.record_append(payload.len(), || find_outage_rate_limit(log));
        if payload.len() >= MIN_BULK_COMMIT_BYTES {
            self.bulk_throttle.record_pending_append(payload.len(), || find_bulk_rate_limit(log));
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

fn check_bulk_space(log: &GroupLog, byte_count: usize, is_load: bool) -> Result<(), LogError> {
    let size_mib = get_required_mib(log, byte_count);
    check_disk_space(log, |writer| {
        writer.has_disk_space(size_mib) && (!is_load || writer.has_page_space(size_mib))
    })
}

fn get_required_mib(log: &GroupLog, byte_count: usize) -> u32 {
    compute_required_mib(
        log.client.borrow_owner().list_writers().map(|(_, writer)| writer),
        byte_count,
    )
}

/// The replicas' reports of their space do not include the records that are still in this node's
/// `writers`, which may share disks.
fn compute_required_mib<'a>(writers: impl Iterator<Item = &'a Writer>, byte_count: usize) -> u32 {
    let uncommitted_bytes: usize = writers.map(Writer::get_uncommitted_bytes).sum();
    u32::try_from((uncommitted_bytes + byte_count) >> 20).unwrap_or(u32::MAX).max(1)
}

fn check_disk_space(
    log: &GroupLog,
    has_space: impl FnOnce(&mut Writer) -> bool,
) -> Result<(), LogError> {
    log.use_writer(has_space)?.then_some(()).ok_or_else(|| record_refusal(log))
}

fn find_rate_limit(log: &GroupLog) -> Option<RateLimit> {
    log.client.borrow_owner().find_write_rate_limit(log.get_group()).map(RateLimit::without_burst)
}

/// Returns `None` if no page replica lags, or if the epoch has ended.
fn find_bulk_rate_limit(log: &GroupLog) -> Option<RateLimit> {
    let find_limit = |writer: &mut Writer| match writer.has_single_lagging_replica() {
        true => Some(SINGLE_LAG_LIMIT),
        false => writer.has_lagging_pages().then(|| RateLimit::without_burst(0)),
    };
    log.use_writer(find_limit).ok().flatten()
}

fn find_outage_rate_limit(log: &GroupLog) -> Option<RateLimit> {
    let OutageLimits { bytes_per_second, burst_bytes, .. } = find_outage_limits(log)?;
    Some(RateLimit { bytes_per_second, burst_bytes })
}

fn find_hourly_load_limit(log: &GroupLog) -> Option<u64> {
    find_outage_limits(log).map(|limits| limits.load_bytes_per_hour)
}

fn find_outage_limits(log: &GroupLog) -> Option<OutageLimits> {
    let hours = Some(log.client.planned_outage_hours).filter(|hours| *hours > 0.0)?;
    let capacity_bytes = log.client.borrow_owner().find_scarce_capacity(log.get_group())?;
    Some(OutageLimits::new(capacity_bytes, hours))
}

async fn wait_for_space(limits: &WriteAdmission, log: &GroupLog) -> Result<(), LogError> {
    for _ in 0..MAX_SPACE_POLL_COUNT {
        if !limits.space_throttle.is_exceeded(|| find_rate_limit(log))
            && !limits.outage_throttle.is_exceeded(|| find_outage_rate_limit(log))
        {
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
            (Capacity::PagesLagging, _) => tokio::time::sleep(TICK_INTERVAL).await,
            (Capacity::Exhausted, commit_lsn) => {
                log.wait_for_quorum(commit_lsn.next(), Round(0)).await?
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::clock::{ClockReport, ClockTrust};
    use celldb_protocol::log::{AppendReply, LogBody};
    use celldb_protocol::map::{GroupPlacement, Member};
    use celldb_protocol::{Epoch, GroupId, Lsn, NodeId, ZoneId};
    use celldb_replication::Outbox;

    use super::*;

    const MAX_COMMIT_MIB: u32 = 5;
    const NODES: [NodeId; 6] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

    fn start_writer(group: GroupId) -> Writer {
        let members = NODES.map(|node| Member {
            node,
            zone: ZoneId(node.0 as u8 / 2),
            keeps_pages: node.0 % 2 == 0,
        });
        let placement = GroupPlacement { members: members.into(), ..GroupPlacement::default() };
        let (epoch, mut outbox) = (Epoch::default(), Outbox::default());
        let mut writer = Writer::start(group, epoch, &placement, &mut outbox);
        for node in NODES {
            let (incarnations, log) = Default::default();
            writer.handle_reply(node, LogBody::Promise { epoch, incarnations, log }, &mut outbox);
        }
        commit_records(&mut writer, false);
        writer
    }

    fn commit_records(writer: &mut Writer, is_disk_full: bool) {
        commit_with_checkpoint(writer, is_disk_full, Lsn::ZERO);
    }

    fn commit_with_checkpoint(writer: &mut Writer, is_disk_full: bool, checkpoint_lsn: Lsn) {
        let (mut outbox, last_lsn) = (Outbox::default(), writer.get_next_lsn().previous());
        while writer.get_commit_lsn() < last_lsn {
            writer.flush(&mut outbox);
            let reply = AppendReply {
                epoch: writer.get_epoch(),
                round: Round(writer.get_next_round().0 - 1),
                incarnations: Default::default(),
                durable_lsn: Some(last_lsn),
                has_current_pages: true,
                page_lag: Default::default(),
                checkpoint_lsn,
                is_disk_full,
                max_commit_mib: MAX_COMMIT_MIB,
                max_freeing_commit_mib: if is_disk_full { 0 } else { MAX_COMMIT_MIB },
            };
            for node in NODES {
                writer.handle_reply(node, LogBody::AppendReply(reply.clone()), &mut outbox);
            }
        }
    }

    #[test]
    fn appends_no_time_marker_to_full_disks() {
        let (mut writer, interval) = (start_writer(GroupId(1)), Duration::from_secs(1));
        for (period, is_disk_full) in [(1, false), (2, true), (3, false)] {
            writer.append(vec![0].into());
            commit_records(&mut writer, is_disk_full);
            let next_lsn = writer.get_next_lsn();
            let clock = ClockReport { unix_time: period * interval, trust: ClockTrust::Confirmed };
            writer.append_due_time_marker(clock, interval);
            assert_eq!(writer.get_next_lsn() == next_lsn, is_disk_full, "period={period}");
        }
    }

    #[test]
    fn truncation_refills_the_budget_for_freeing_commits() {
        let (mut writer, budget) = (start_writer(GroupId(1)), ReserveBudget::default());
        for has_checkpoint in [true, true, false] {
            let checkpoint_lsn = writer.append(vec![0].into());
            commit_records(&mut writer, true);
            if has_checkpoint {
                writer.append(vec![0].into());
                commit_with_checkpoint(&mut writer, true, checkpoint_lsn);
            }
            let commit_counts = [MAX_CLEANUP_BYTES, MAX_FREEING_BYTES].map(|max_bytes| {
                (0..100).filter(|_| budget.try_charge_freeing(1 << 20, max_bytes, &writer)).count()
            });
            assert_eq!(commit_counts, if has_checkpoint { [8, 2] } else { [0, 0] });
        }
    }

    #[test]
    fn disks_without_reserve_accept_a_bounded_size_of_migration_markers() {
        let (mut writer, budget) = (start_writer(GroupId(1)), ReserveBudget::default());
        for (is_disk_full, expected_count) in [(false, 1000), (true, 64), (false, 1000)] {
            writer.append(vec![0].into());
            commit_records(&mut writer, is_disk_full);
            let markers = (0..1000).filter(|_| budget.try_charge_marker(1 << 10, &writer));
            assert_eq!(markers.count(), expected_count);
        }
    }

    #[test]
    fn admits_concurrent_commits_of_groups_against_the_same_space() {
        const COMMIT_BYTES: usize = 4 << 20;
        let mut writers = [GroupId(1), GroupId(2)].map(start_writer);
        let is_second_admitted = |writers: &[Writer; 2]| {
            writers[1].has_disk_space(compute_required_mib(writers.iter(), COMMIT_BYTES))
        };
        assert!(is_second_admitted(&writers));
        writers[0].append(vec![0; COMMIT_BYTES].into());
        assert!(!is_second_admitted(&writers));
        commit_records(&mut writers[0], false);
        assert!(is_second_admitted(&writers));
    }
}
