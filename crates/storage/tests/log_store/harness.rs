//! Drives a [`LogStore`] beside a plain model of what it must contain.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use celldb_protocol::{GroupId, Lsn, Record, RecordKind};
use celldb_storage::{
    DamagedRecords, FlushJob, LogOptions, LogStore, MaintenanceJob, OpenReport, SimulatedDisk,
    StorageError,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const GROUP: GroupId = GroupId(1);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupModel {
    pub metadata: Option<Bytes>,
    pub commit_lsn: Lsn,
    pub records: BTreeMap<Lsn, Record>,
}

pub type Model = BTreeMap<GroupId, GroupModel>;

/// Limits so small that a few dozen flushes use every mechanism.
pub fn build_small_options() -> LogOptions {
    LogOptions {
        salt: 7,
        min_segment_bytes: 32 << 10,
        max_segment_bytes: 32 << 10,
        max_recent_bytes: 8 << 10,
        max_chunk_bytes: 4 << 10,
        max_unindexed_segment_count: 1,
        copy_forward_delay: Duration::from_secs(1),
        target_bytes: u64::MAX,
        scrub_interval: Duration::from_millis(300),
    }
}

pub fn build_record(group: GroupId, lsn: u64, payload: impl Into<Bytes>) -> Record {
    Record::new(group, Lsn(lsn), RecordKind::Final, payload.into())
}

pub struct Harness {
    pub store: LogStore,
    pub report: OpenReport,
    pub model: Model,
    /// The model as of the last completed flush.
    pub durable_model: Model,
    /// The model as of the last started flush.
    pub flushed_model: Model,
    pub damaged_records: Vec<DamagedRecords>,
    pub now: Duration,
    flush_job: Option<FlushJob>,
    maintenance_job: Option<MaintenanceJob>,
    random: SmallRng,
}

impl Harness {
    pub fn open(disk: &SimulatedDisk, seed: u64) -> Result<Harness, StorageError> {
        Harness::open_with_options(disk, seed, build_small_options())
    }

    pub fn open_with_options(
        disk: &SimulatedDisk,
        seed: u64,
        options: LogOptions,
    ) -> Result<Harness, StorageError> {
        let (store, report) = LogStore::open(Arc::new(disk.clone()), options)?;
        Ok(Harness {
            store,
            report,
            model: Model::new(),
            durable_model: Model::new(),
            flushed_model: Model::new(),
            damaged_records: Vec::new(),
            now: Duration::ZERO,
            flush_job: None,
            maintenance_job: None,
            random: SmallRng::seed_from_u64(seed),
        })
    }

    /// Opens a store that may have content, and adopts that content as the model.
    pub fn reopen(disk: &SimulatedDisk, seed: u64) -> Harness {
        let mut harness = Harness::open(disk, seed).unwrap();
        harness.model = harness.read_content();
        harness.durable_model = harness.model.clone();
        harness.flushed_model = harness.model.clone();
        harness
    }

    /// Adds the damage in indexed segments, which only a read finds, to `report.damaged_records`.
    pub fn verify_records(&mut self) {
        for group in self.store.list_groups() {
            while let Some(damage) = self.store.get_ranges(group).into_iter().find_map(|range| {
                self.store.read_records(group, *range.start(), *range.end(), usize::MAX).err()
            }) {
                self.report.damaged_records.push(damage);
            }
        }
    }

    pub fn read_content(&mut self) -> Model {
        let mut content = Model::new();
        for group in self.store.list_groups() {
            let mut records = BTreeMap::new();
            for range in self.store.get_ranges(group) {
                let (first, last) = range.into_inner();
                let run = self.store.read_records(group, first, last, usize::MAX).unwrap();
                assert_eq!(run.len() as u64, last.0 - first.0 + 1);
                records.extend(run.into_iter().map(|record| (record.lsn, record)));
            }
            let metadata = self.store.get_metadata(group);
            let commit_lsn = self.store.get_commit_lsn(group);
            content.insert(group, GroupModel { metadata, commit_lsn, records });
        }
        content
    }

    pub fn append(&mut self, group: GroupId, records: &[Record], commit_lsn: Lsn) {
        self.store.append_records(group, records, commit_lsn);
        if !records.is_empty() || commit_lsn > Lsn::ZERO {
            let model = self.model.entry(group).or_default();
            model.commit_lsn = model.commit_lsn.max(commit_lsn);
            model.records.extend(records.iter().map(|record| (record.lsn, record.clone())));
        }
    }

    pub fn flush(&mut self) -> Result<(), StorageError> {
        (0..3).try_for_each(|_| self.advance_flush())?;
        if self.flush_job.is_some() { self.advance_flush() } else { Ok(()) }
    }

    /// Runs maintenance and the flushes that it needs for `duration`.
    pub fn run_maintenance(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.advance_maintenance().unwrap();
            self.flush().unwrap();
        }
    }

    /// Makes a random mutation, or starts or finishes a job, so that jobs overlap with mutations.
    pub fn run_random_step(&mut self) -> Result<(), StorageError> {
        match self.random.random_range(0..10) {
            0..3 => self.advance_flush()?,
            3..6 => self.advance_maintenance()?,
            _ => self.mutate_randomly(),
        }
        Ok(())
    }

    fn advance_flush(&mut self) -> Result<(), StorageError> {
        if let Some(job) = self.flush_job.take() {
            self.store.finish_flush(job.run())?;
            self.durable_model = self.flushed_model.clone();
        } else if let Some(job) = self.store.start_flush() {
            self.flush_job = Some(job);
            self.flushed_model = self.model.clone();
        }
        Ok(())
    }

    fn advance_maintenance(&mut self) -> Result<(), StorageError> {
        self.now += Duration::from_millis(50);
        let Some(job) = self.maintenance_job.take() else {
            self.maintenance_job = self.store.start_maintenance(self.now);
            return Ok(());
        };
        for damaged in self.store.finish_maintenance(job.run())? {
            let range = damaged.first_lsn..=damaged.last_lsn;
            self.retain_records(damaged.group, |lsn| !range.contains(&lsn));
            self.damaged_records.push(damaged);
        }
        Ok(())
    }

    fn mutate_randomly(&mut self) {
        let group = GroupId(self.random.random_range(0..3));
        let last_lsn = self.model.get(&group).and_then(|model| model.records.keys().last());
        let last_lsn = last_lsn.map_or(0, |lsn| lsn.0);
        let earlier_lsn = Lsn(self.random.random_range(0..=last_lsn));
        match self.random.random_range(0..40) {
            0 => {
                self.store.remove_group(group);
                self.model.remove(&group);
            }
            1..4 => {
                let after = earlier_lsn.max(Lsn(last_lsn.saturating_sub(4)));
                self.store.remove_suffix(group, after);
                self.retain_records(group, |lsn| lsn <= after);
            }
            // Group 0 lags: nothing truncates it.
            4..9 if group.0 != 0 => {
                self.store.remove_prefix(group, earlier_lsn);
                self.retain_records(group, |lsn| lsn > earlier_lsn);
            }
            9..13 => {
                let metadata = self.draw_payload();
                self.store.put_metadata(group, metadata.clone());
                self.model.entry(group).or_default().metadata = Some(metadata);
            }
            13..16 => self.append_randomly(group, earlier_lsn.0 + 1, earlier_lsn),
            16..18 => self.append_randomly(group, last_lsn + 3, earlier_lsn),
            _ => self.append_randomly(group, last_lsn + 1, earlier_lsn),
        }
    }

    fn append_randomly(&mut self, group: GroupId, first_lsn: u64, commit_lsn: Lsn) {
        let lsns = first_lsn..first_lsn + self.random.random_range(0..4);
        let records: Vec<_> =
            lsns.map(|lsn| build_record(group, lsn, self.draw_payload())).collect();
        self.append(group, &records, commit_lsn);
    }

    fn draw_payload(&mut self) -> Bytes {
        let max_length = if self.random.random_bool(0.1) { 6000 } else { 100 };
        let mut payload = vec![0; self.random.random_range(8..max_length)];
        self.random.fill(&mut payload[..]);
        payload.into()
    }

    fn retain_records(&mut self, group: GroupId, is_retained: impl Fn(Lsn) -> bool) {
        if let Some(model) = self.model.get_mut(&group) {
            model.records.retain(|lsn, _| is_retained(*lsn));
        }
    }
}
