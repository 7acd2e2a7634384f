//! The write-ahead log against a model, with a fault at every disk operation.

mod bad_sectors;
mod harness;
mod long_log;

use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::{GroupId, Lsn};
use celldb_storage::{
    DamagedRecords, Disk, DiskFailure, FileDisk, LogOptions, LogStore, OpenReport, SimulatedDisk,
    StorageError,
};
use harness::{GROUP, Harness, Model, build_record, build_small_options};
use rand::SeedableRng;
use rand::rngs::SmallRng;

const FIRST_SEGMENT: &str = "0000000001.segment";
const BLOCK_SIZE: u64 = 4096;

/// Writes records 1 to `record_count`, each in a frame of its own: record `n` is in block `n`.
fn write_single_frames(disk: &SimulatedDisk, record_count: u64) -> Harness {
    let mut harness = Harness::open(disk, 0).unwrap();
    for lsn in 1..=record_count {
        harness.append(GROUP, &[build_record(GROUP, lsn, vec![1; 100])], Lsn::ZERO);
        harness.flush().unwrap();
    }
    harness
}

/// Runs random steps until one fails. Returns the states that a recovery may find.
fn run_until_failure(disk: &SimulatedDisk, seed: u64) -> [Model; 2] {
    let Ok(mut harness) = Harness::open(disk, seed) else { return Default::default() };
    let _ = (0..400).try_for_each(|_| harness.run_random_step());
    [harness.durable_model, harness.flushed_model]
}

fn check_every_failure(failure: DiskFailure, check: impl Fn(&SimulatedDisk, &[Model], u64)) {
    for seed in 0..3 {
        let disk = SimulatedDisk::new();
        run_until_failure(&disk, seed);
        for operation_index in 0..disk.get_operation_count() {
            let disk = SimulatedDisk::new();
            disk.fail_after(operation_index, failure);
            let allowed_states = run_until_failure(&disk, seed);
            disk.clear_failure();
            check(&disk, &allowed_states, operation_index);
        }
    }
}

#[test]
fn matches_model_across_power_losses() {
    for seed in 0..20 {
        let disk = SimulatedDisk::new();
        let mut random = SmallRng::seed_from_u64(seed);
        let mut expected = Model::new();
        for round in 0..6 {
            let mut harness = Harness::reopen(&disk, seed * 10 + round);
            assert_eq!((harness.report.is_damaged, &harness.model), (false, &expected));
            for step in 0..400 {
                harness.run_random_step().unwrap();
                if step % 20 == 0 {
                    assert_eq!(harness.read_content(), harness.model, "seed={seed}");
                }
            }
            assert_eq!(harness.damaged_records, []);
            expected = harness.durable_model;
            disk.lose_power(&mut random);
        }
    }
}

#[test]
fn recovers_from_power_loss_at_every_operation() {
    check_every_failure(DiskFailure::Persistent, |disk, allowed_states, operation_index| {
        disk.lose_power(&mut SmallRng::seed_from_u64(operation_index));
        let harness = Harness::reopen(disk, 0);
        assert!(!harness.report.is_damaged, "operation_index={operation_index}");
        assert!(allowed_states.contains(&harness.model), "operation_index={operation_index}");
    });
}

/// A restarted process reads unsynced data from the page cache, even after a failed sync.
#[test]
fn makes_recovered_state_durable_after_error_at_every_operation() {
    for failure in [DiskFailure::Transient, DiskFailure::Persistent] {
        check_every_failure(failure, |disk, allowed_states, operation_index| {
            let recovered = Harness::reopen(disk, 0).model;
            assert!(allowed_states.contains(&recovered), "operation_index={operation_index}");
            disk.lose_power(&mut SmallRng::seed_from_u64(operation_index));
            let harness = Harness::reopen(disk, 0);
            assert!(!harness.report.is_damaged, "operation_index={operation_index}");
            assert_eq!(harness.model, recovered, "operation_index={operation_index}");
        });
    }
}

#[test]
fn recovers_from_power_loss_at_every_operation_of_recovery() {
    let disk = SimulatedDisk::new();
    let [expected, _] = run_until_failure(&disk, 1);
    let snapshot = disk.take_snapshot();
    for operation_index in 0.. {
        disk.restore_snapshot(&snapshot);
        disk.fail_after(operation_index, DiskFailure::Persistent);
        let has_opened = Harness::open(&disk, 0).is_ok();
        disk.lose_power(&mut SmallRng::seed_from_u64(operation_index));
        let harness = Harness::reopen(&disk, 0);
        assert_eq!((harness.report.is_damaged, &harness.model), (false, &expected));
        if has_opened {
            break;
        }
    }
}

#[test]
fn never_returns_wrong_record_after_bit_flip() {
    let mut damaged_count = 0;
    for seed in 0..300 {
        let disk = SimulatedDisk::new();
        let mut harness = Harness::open(&disk, seed).unwrap();
        let mut durable_states = vec![Model::new()];
        for _ in 0..300 {
            harness.run_random_step().unwrap();
            if durable_states.last() != Some(&harness.durable_model) {
                durable_states.push(harness.durable_model.clone());
            }
        }
        disk.flip_random_bit(&mut SmallRng::seed_from_u64(seed));
        let mut harness = Harness::open(&disk, 0).unwrap();
        harness.verify_records();
        let (model, report) = (harness.read_content(), harness.report);
        damaged_count += usize::from(report.is_damaged || !report.damaged_records.is_empty());
        let is_reported = |group: GroupId, lsn: Lsn| {
            let mut ranges = report.damaged_records.iter();
            ranges.any(|range| {
                range.group == group && (range.first_lsn..=range.last_lsn).contains(&lsn)
            })
        };
        for (group, log) in durable_states.iter_mut().flatten() {
            log.records.retain(|lsn, _| !is_reported(*group, *lsn));
        }
        let lost_flush_count = durable_states.iter().rev().position(|state| *state == model);
        let lost_flush_count = lost_flush_count.unwrap_or_else(|| panic!("no prefix: seed={seed}"));
        assert!(report.is_damaged || lost_flush_count <= 1, "unreported damage: seed={seed}");
    }
    assert!(damaged_count > 100, "damaged_count={damaged_count}");
}

#[test]
fn tells_damage_from_torn_tail() {
    for (block, is_damaged, last_lsn) in [(5, false, 4), (3, true, 2)] {
        let disk = SimulatedDisk::new();
        write_single_frames(&disk, 5);
        disk.flip_bit(FIRST_SEGMENT, block * BLOCK_SIZE + 60, 0);
        let harness = Harness::reopen(&disk, 0);
        assert_eq!(harness.report, OpenReport { is_damaged, ..OpenReport::default() });
        assert_eq!(harness.store.get_ranges(GROUP), [Lsn(1)..=Lsn(last_lsn)]);
    }
}

#[test]
fn reports_damage_until_first_flush() {
    let disk = SimulatedDisk::new();
    write_single_frames(&disk, 5);
    disk.flip_bit(FIRST_SEGMENT, 3 * BLOCK_SIZE, 0);
    Harness::reopen(&disk, 0).run_maintenance(Duration::from_millis(500));
    let mut harness = Harness::reopen(&disk, 0);
    assert!(harness.report.is_damaged);
    harness.store.put_metadata(GROUP, "incomplete".into());
    harness.flush().unwrap();
    assert_eq!(Harness::reopen(&disk, 0).report, OpenReport::default());
}

#[test]
fn detects_short_and_missing_segment() {
    for is_removed in [false, true] {
        let disk = SimulatedDisk::new();
        write_single_frames(&disk, 5).run_maintenance(Duration::from_millis(200));
        if is_removed {
            disk.remove_file(FIRST_SEGMENT).unwrap();
        } else {
            disk.open_file(FIRST_SEGMENT).unwrap().set_length(3 * BLOCK_SIZE).unwrap();
        }
        assert!(Harness::reopen(&disk, 0).report.is_damaged, "is_removed={is_removed}");
    }
}

#[test]
fn does_not_restore_replaced_record_when_replacement_is_damaged() {
    let disk = SimulatedDisk::new();
    let mut harness = write_single_frames(&disk, 2);
    harness.store.remove_suffix(GROUP, Lsn(1));
    harness.append(GROUP, &[build_record(GROUP, 2, "replacement")], Lsn::ZERO);
    harness.flush().unwrap();
    let mut harness = Harness::reopen(&disk, 0);
    harness.store.put_metadata(GROUP, "starts the second segment".into());
    harness.flush().unwrap();

    disk.flip_bit(FIRST_SEGMENT, 3 * BLOCK_SIZE + 30, 0);
    let harness = Harness::reopen(&disk, 0);
    let expected = DamagedRecords { group: GROUP, first_lsn: Lsn(2), last_lsn: Lsn(2) };
    assert_eq!(harness.report.damaged_records, [expected]);
    assert_eq!(harness.store.get_ranges(GROUP), [Lsn(1)..=Lsn(1)]);
}

#[test]
fn turns_damaged_record_into_hole_on_read_and_on_scrub() {
    let disk = SimulatedDisk::new();
    let mut harness = write_single_frames(&disk, 7);
    let [second, fourth] = [2, 4].map(|lsn| {
        disk.flip_bit(FIRST_SEGMENT, lsn * BLOCK_SIZE + 90, 3);
        DamagedRecords { group: GROUP, first_lsn: Lsn(lsn), last_lsn: Lsn(lsn) }
    });
    assert_eq!(harness.store.read_records(GROUP, Lsn(1), Lsn(7), usize::MAX), Err(second));
    assert_eq!(harness.store.read_records(GROUP, Lsn(1), Lsn(7), usize::MAX).unwrap().len(), 1);
    harness.run_maintenance(Duration::from_secs(1));
    assert_eq!(harness.damaged_records, [fourth]);

    // The store has left the damaged segment, so a restart loses nothing more.
    let harness = Harness::reopen(&disk, 0);
    assert_eq!(harness.report, OpenReport::default());
    let expected = [Lsn(1)..=Lsn(1), Lsn(3)..=Lsn(3), Lsn(5)..=Lsn(7)];
    assert_eq!(harness.store.get_ranges(GROUP), expected);
}

#[test]
fn stops_reading_at_byte_limit() {
    let mut harness = write_single_frames(&SimulatedDisk::new(), 5);
    for (max_bytes, record_count) in [(0, 1), (100, 1), (101, 2), (10_000, 4)] {
        let records = harness.store.read_records(GROUP, Lsn(2), Lsn(9), max_bytes).unwrap();
        assert_eq!(records.len(), record_count);
    }
}

#[test]
fn never_flushes_after_failed_sync() {
    let disk = SimulatedDisk::new();
    let mut harness = write_single_frames(&disk, 1);
    let durable_position = harness.store.get_durable_position();
    harness.store.put_metadata(GROUP, "lost".into());
    disk.fail_after(1, DiskFailure::Transient);
    assert!(matches!(harness.flush(), Err(StorageError::Io(_))));
    harness.store.put_metadata(GROUP, "later".into());
    assert!(harness.store.start_flush().is_none());
    assert_eq!(harness.store.get_durable_position(), durable_position);
}

#[test]
fn flushes_all_groups_with_one_write_and_one_sync() {
    let disk = SimulatedDisk::new();
    let mut harness = Harness::open(&disk, 0).unwrap();
    let operation_count = disk.get_operation_count();
    for group in (0..64).map(GroupId) {
        harness.append(group, &[build_record(group, 1, "commit")], Lsn::ZERO);
    }
    harness.flush().unwrap();
    harness.append(GROUP, &[], Lsn(1));
    harness.flush().unwrap();
    assert_eq!(disk.get_operation_count() - operation_count, 2);
}

#[test]
fn lagging_group_does_not_pin_segments() {
    check_lagging_group(build_small_options());
}

#[test]
fn copies_forward_without_delay_once_log_is_large() {
    check_lagging_group(LogOptions {
        copy_forward_delay: Duration::MAX / 2,
        target_bytes: 128 << 10,
        ..build_small_options()
    });
}

fn check_lagging_group(options: LogOptions) {
    let disk = SimulatedDisk::new();
    let mut harness = Harness::open_with_options(&disk, 0, options).unwrap();
    let lagging_group = GroupId(2);
    for lsn in 1..=1000 {
        harness.append(lagging_group, &[build_record(lagging_group, lsn, "kept")], Lsn::ZERO);
        harness.append(GROUP, &[build_record(GROUP, lsn, vec![1; 3000])], Lsn::ZERO);
        harness.store.remove_prefix(GROUP, Lsn(lsn - 1));
        harness.model.clear();
        harness.run_maintenance(Duration::from_millis(200));
    }
    // Without copying forward, the 4 MB written would all be retained.
    assert!(
        harness.store.get_used_bytes() <= 12 * (32 << 10),
        "{}",
        harness.store.get_used_bytes()
    );
    assert_eq!(Harness::reopen(&disk, 0).model[&lagging_group].records.len(), 1000);
}

#[test]
fn segments_grow_with_load_and_shrink_when_idle() {
    let options = LogOptions { max_segment_bytes: 1 << 20, ..build_small_options() };
    let disk = SimulatedDisk::new();
    let mut harness = Harness::open_with_options(&disk, 0, options).unwrap();
    for lsn in 1..=100 {
        harness.store.append_records(
            GROUP,
            &[build_record(GROUP, lsn, vec![1; 50_000])],
            Lsn::ZERO,
        );
        harness.store.remove_prefix(GROUP, Lsn(lsn));
        harness.run_maintenance(Duration::from_millis(100));
    }
    assert!(harness.store.get_used_bytes() >= 2 << 20);
    harness.run_maintenance(Duration::from_secs(120));
    assert!(harness.store.get_used_bytes() <= 6 * (64 << 10), "{}", harness.store.get_used_bytes());
}

#[test]
fn refuses_unknown_format_version() {
    let disk = SimulatedDisk::new();
    let mut header = b"celldbLS\x03\0\0\0\0\0\0\0".to_vec();
    header.extend(xxhash_rust::xxh3::xxh3_64(&header).to_le_bytes());
    disk.create_file(FIRST_SEGMENT).unwrap().write_at(0, &header).unwrap();
    assert_eq!(
        Harness::open(&disk, 0).err().unwrap().to_string(),
        "0000000001.segment has format version 3; this build supports version 2"
    );
}

#[test]
fn locks_directory_and_reopens_real_files() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node/log");
    let open_store = || LogStore::open(Arc::new(FileDisk::open(&path)?), build_small_options());
    let (mut store, report) = open_store().unwrap();
    assert_eq!(report, OpenReport { is_empty: true, ..OpenReport::default() });
    assert!(matches!(open_store(), Err(StorageError::Locked { .. })));
    let records = [build_record(GROUP, 1, vec![9; 100_000])];
    store.append_records(GROUP, &records, Lsn(1));
    let job = store.start_flush().unwrap();
    store.finish_flush(job.run()).unwrap();
    drop(store);

    let (mut store, report) = open_store().unwrap();
    assert_eq!(report, OpenReport::default());
    assert_eq!(store.read_records(GROUP, Lsn(1), Lsn(1), 1).unwrap(), records);
}

#[test]
fn stops_without_discarding_records_after_read_error() {
    let disk = SimulatedDisk::new();
    let mut harness = write_single_frames(&disk, 5);
    disk.fail_after(1, DiskFailure::Transient);
    assert_eq!(harness.store.read_records(GROUP, Lsn(1), Lsn(5), usize::MAX), Ok(Vec::new()));
    harness.store.remove_suffix(GROUP, Lsn::ZERO);
    assert!(harness.store.start_flush().is_none());
    let job = harness.store.start_maintenance(Duration::ZERO).unwrap();
    assert!(matches!(harness.store.finish_maintenance(job.run()), Err(StorageError::Io(_))));
    assert_eq!(Harness::reopen(&disk, 0).store.get_ranges(GROUP), [Lsn(1)..=Lsn(5)]);
}
