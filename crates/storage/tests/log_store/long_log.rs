//! A log that is not truncated, as in a zone outage: its index files, and reads in jobs.

use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::{GroupId, Lsn};
use celldb_storage::{
    Disk, FileDisk, LogOptions, LogStore, OpenReport, ReadJob, RecordRead, SimulatedDisk,
};

use crate::harness::{GROUP, Harness, build_record, build_small_options};
use crate::{BLOCK_SIZE, FIRST_SEGMENT};

const FIRST_INDEX: &str = "0000000001.index";
const GROUPS: [GroupId; 2] = [GROUP, GroupId(2)];
const RECORD_COUNT: u64 = 4000;

fn open_log(disk: &SimulatedDisk) -> Harness {
    let options = LogOptions { copy_forward_delay: Duration::MAX / 2, ..build_small_options() };
    Harness::open_with_options(disk, 0, options).unwrap()
}

/// Writes about 30 segments in which the chunks of two groups alternate.
fn write_long_log(disk: &SimulatedDisk) -> Harness {
    let mut harness = open_log(disk);
    for lsn in 1..=RECORD_COUNT {
        for group in GROUPS {
            harness.append(group, &[build_record(group, lsn, vec![1; 20])], Lsn::ZERO);
        }
        if lsn.is_multiple_of(20) {
            harness.run_maintenance(Duration::from_millis(200));
        }
    }
    harness
}

fn count_files(disk: &SimulatedDisk, suffix: &str) -> usize {
    disk.list_files().unwrap().iter().filter(|name| name.ends_with(suffix)).count()
}

fn start_job(harness: &Harness, first_lsn: u64) -> ReadJob {
    match harness.store.start_read(GROUP, Lsn(first_lsn), Lsn(first_lsn + 9), usize::MAX) {
        RecordRead::Pending(job) => job,
        RecordRead::Done(_) => panic!("record {first_lsn} is not read in a job"),
    }
}

#[test]
fn keeps_index_entries_per_segment_instead_of_per_record() {
    let disk = SimulatedDisk::new();
    let harness = write_long_log(&disk);
    let expected = harness.model.clone();
    for mut harness in [harness, open_log(&disk)] {
        // The two newest segments have up to 280 chunks each.
        let extent_count = harness.store.get_extent_count();
        assert!(extent_count <= 560 + 2 * count_files(&disk, ".index"), "{extent_count}");
        assert_eq!(harness.read_content(), expected);
    }
}

#[test]
fn opens_without_reading_indexed_segments_and_scrubs_them_later() {
    let disk = SimulatedDisk::new();
    write_long_log(&disk);
    let file = disk.open_file(FIRST_SEGMENT).unwrap();
    file.write_at(BLOCK_SIZE, &[0; BLOCK_SIZE as usize]).unwrap();
    let mut harness = open_log(&disk);
    assert_eq!(harness.report, OpenReport::default());

    harness.run_maintenance(Duration::from_secs(10));
    assert_eq!(harness.store.get_ranges(GROUP), [Lsn(21)..=Lsn(RECORD_COUNT)]);
}

#[test]
fn reports_missing_segment_despite_its_index() {
    let disk = SimulatedDisk::new();
    write_long_log(&disk);
    disk.remove_file(FIRST_SEGMENT).unwrap();
    assert_eq!(open_log(&disk).report.damaged_records.len(), GROUPS.len());
    assert!(disk.open_file(FIRST_INDEX).is_err());
}

#[test]
fn loses_no_record_to_damaged_index() {
    let disk = SimulatedDisk::new();
    let expected = write_long_log(&disk).model;
    let snapshot = disk.take_snapshot();
    for offset in (0..disk.open_file(FIRST_INDEX).unwrap().get_length().unwrap()).step_by(61) {
        disk.restore_snapshot(&snapshot);
        disk.flip_bit(FIRST_INDEX, offset, 1);
        let mut harness = open_log(&disk);
        assert_eq!(harness.report, OpenReport::default(), "offset={offset}");
        assert_eq!(harness.read_content(), expected, "offset={offset}");
    }
}

#[test]
fn indexes_segments_of_earlier_release_and_removes_indexes_with_segments() {
    let disk = SimulatedDisk::new();
    let expected = write_long_log(&disk).model;
    let index_count = count_files(&disk, ".index");
    for name in disk.list_files().unwrap().iter().filter(|name| name.ends_with(".index")) {
        disk.remove_file(name).unwrap();
    }
    let mut harness = open_log(&disk);
    harness.run_maintenance(Duration::from_secs(10));
    assert!(count_files(&disk, ".index") >= index_count);
    assert_eq!(harness.read_content(), expected);

    GROUPS.iter().for_each(|group| harness.store.remove_prefix(*group, Lsn(RECORD_COUNT)));
    harness.run_maintenance(Duration::from_secs(10));
    // Four released segments are kept to be recycled.
    assert!(count_files(&disk, ".index") <= 4);
}

#[test]
fn starts_read_of_old_records_without_disk_operation() {
    let disk = SimulatedDisk::new();
    let mut harness = write_long_log(&disk);
    let operation_count = disk.get_operation_count();
    let job = start_job(&harness, 135);
    assert_eq!(disk.get_operation_count(), operation_count);
    let expected = harness.model[&GROUP].records.values().skip(134).take(10).cloned().collect();
    assert_eq!(harness.store.finish_read(job.run()), Ok(expected));
}

#[test]
fn omits_records_that_are_replaced_during_read() {
    let mut harness = write_long_log(&SimulatedDisk::new());
    let job = start_job(&harness, 1);
    harness.append(GROUP, &[build_record(GROUP, 4, "replacement")], Lsn::ZERO);
    assert_eq!(harness.store.finish_read(job.run()).unwrap().len(), 3);
}

#[test]
fn reports_no_damage_if_segment_is_removed_during_read() {
    let disk = SimulatedDisk::new();
    let mut harness = write_long_log(&disk);
    let job = start_job(&harness, 1);
    GROUPS.iter().for_each(|group| harness.store.remove_prefix(*group, Lsn(RECORD_COUNT / 2)));
    harness.run_maintenance(Duration::from_secs(10));
    assert!(disk.open_file(FIRST_SEGMENT).is_err());
    assert_eq!(harness.store.finish_read(job.run()), Ok(Vec::new()));
}

#[test]
#[ignore = "a measurement that writes 2.4 GiB"]
fn measure_restart() {
    let directory = tempfile::tempdir().unwrap();
    let count_read_bytes = || -> u64 {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let open_store = || {
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        LogStore::open(disk, LogOptions::from_limit(500 << 30)).unwrap().0
    };
    let (mut store, mut lsn) = (open_store(), 0);
    for log_mib in [800, 1600, 2400] {
        while store.get_used_bytes() < log_mib << 20 {
            for _ in 0..20 {
                lsn += 1;
                for group in (1..=11).map(GroupId) {
                    store.append_records(
                        group,
                        &[build_record(group, lsn, vec![1; 2600])],
                        Lsn(lsn),
                    );
                }
            }
            let result = store.start_flush().unwrap().run();
            store.finish_flush(result).unwrap();
            while let Some(job) = store.start_maintenance(Duration::ZERO) {
                store.finish_maintenance(job.run()).unwrap();
            }
        }
        drop(store);
        let previous_bytes = count_read_bytes();
        store = open_store();
        let (read_kib, extent_count) =
            ((count_read_bytes() - previous_bytes) >> 10, store.get_extent_count());
        println!(
            "{log_mib} MiB of log: a restart reads {read_kib} KiB; {extent_count} index entries"
        );
    }
}
