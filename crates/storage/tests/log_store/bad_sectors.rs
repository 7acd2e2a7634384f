//! Sectors that the device cannot read.

use std::time::Duration;

use celldb_protocol::Lsn;
use celldb_storage::{DamagedRecords, Disk, OpenReport, SimulatedDisk};

use crate::harness::{GROUP, Harness};
use crate::{BLOCK_SIZE, FIRST_SEGMENT, write_single_frames};

/// Returns the name and the offset of every block.
fn list_blocks(disk: &SimulatedDisk) -> Vec<(String, u64)> {
    let list_file_blocks = |name: String| {
        let length = disk.open_file(&name).unwrap().get_length().unwrap();
        (0..length).step_by(BLOCK_SIZE as usize).map(move |offset| (name.clone(), offset))
    };
    disk.list_files().unwrap().into_iter().flat_map(list_file_blocks).collect()
}

#[test]
fn reports_unreadable_last_frame_as_damage() {
    let disk = SimulatedDisk::new();
    write_single_frames(&disk, 5);
    disk.set_unreadable(FIRST_SEGMENT, 5 * BLOCK_SIZE, true);
    let mut harness = Harness::reopen(&disk, 0);
    assert!(harness.report.is_damaged);
    assert_eq!(harness.store.get_ranges(GROUP), [Lsn(1)..=Lsn(4)]);
    harness.store.put_metadata(GROUP, "incomplete".into());
    harness.flush().unwrap();
    assert_eq!(Harness::reopen(&disk, 0).report, OpenReport::default());
}

#[test]
fn turns_unreadable_record_into_hole_while_running() {
    let disk = SimulatedDisk::new();
    let mut harness = write_single_frames(&disk, 7);
    disk.set_unreadable(FIRST_SEGMENT, 2 * BLOCK_SIZE, true);
    harness.run_maintenance(Duration::from_secs(1));
    let expected = DamagedRecords { group: GROUP, first_lsn: Lsn(2), last_lsn: Lsn(2) };
    assert_eq!(harness.damaged_records, [expected]);
    let harness = Harness::reopen(&disk, 0);
    assert_eq!(harness.report, OpenReport::default());
    assert_eq!(harness.store.get_ranges(GROUP), [Lsn(1)..=Lsn(1), Lsn(3)..=Lsn(7)]);
}

#[test]
fn reports_every_loss_after_bad_sector_in_any_block() {
    for seed in 0..3 {
        let disk = SimulatedDisk::new();
        let mut harness = Harness::open(&disk, seed).unwrap();
        (0..600).for_each(|_| harness.run_random_step().unwrap());
        harness.flush().unwrap();
        disk.sync_directory().unwrap();
        let snapshot = disk.take_snapshot();
        let blocks = list_blocks(&disk);
        assert!(blocks.iter().any(|(name, _)| name.ends_with(".index")));
        for (name, offset) in blocks {
            disk.restore_snapshot(&snapshot);
            disk.set_unreadable(&name, offset, true);
            let mut recovered = Harness::open(&disk, 0).unwrap();
            recovered.verify_records();
            let mut expected = harness.durable_model.clone();
            for damage in &recovered.report.damaged_records {
                let records = &mut expected.entry(damage.group).or_default().records;
                records.retain(|lsn, _| !(damage.first_lsn..=damage.last_lsn).contains(lsn));
            }
            let is_as_expected = recovered.read_content() == expected;
            assert!(is_as_expected || recovered.report.is_damaged, "{name} at {offset}");
            recovered.store.put_metadata(GROUP, "recovering".into());
            recovered.run_maintenance(Duration::from_secs(3));
        }
    }
}

#[test]
fn keeps_records_while_device_returns_no_block() {
    let disk = SimulatedDisk::new();
    let mut harness = write_single_frames(&disk, 5);
    let set_unreadable = |is_unreadable| {
        for (name, offset) in list_blocks(&disk) {
            disk.set_unreadable(&name, offset, is_unreadable);
        }
    };
    set_unreadable(true);
    assert_eq!(harness.store.read_records(GROUP, Lsn(1), Lsn(5), usize::MAX), Ok(Vec::new()));
    assert!(Harness::open(&disk, 0).is_err());
    set_unreadable(false);
    let harness = Harness::reopen(&disk, 0);
    assert_eq!(harness.report, OpenReport::default());
    assert_eq!(harness.store.get_ranges(GROUP), [Lsn(1)..=Lsn(5)]);
}
