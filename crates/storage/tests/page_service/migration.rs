//! Page files of format 1. The tests of the `celldb` crate open those that release 0.1.0 wrote.

use celldb_protocol::Lsn;
use celldb_protocol::encoding::encode;
use celldb_storage::{Disk, DiskFailure, SimulatedDisk, StorageError};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use xxhash_rust::xxh3::xxh3_64;

use crate::history::{GROUP, History};
use crate::replica::Replica;
use crate::{DATABASE, PAGE_SIZE, apply_until_failure};

const PAGE_FILE: &str = "00001.pages";
const SEQUENCE: u64 = 7;

fn encode_header(magic: &[u8; 8], version: u32, body: &[u8]) -> Vec<u8> {
    let bytes =
        [&magic[..], &version.to_le_bytes(), &(body.len() as u32).to_le_bytes(), body].concat();
    [&bytes[..], &xxh3_64(&bytes).to_le_bytes()].concat()
}

/// Returns a disk with a checkpoint of format 1 at `lsn`. No extent follows its predecessor directly.
fn write_format_1(history: &History, lsn: Lsn) -> SimulatedDisk {
    let disk = SimulatedDisk::new();
    let files = [PAGE_FILE, "00001.manifest0", "00001.manifest1"]
        .map(|name| disk.create_file(name).unwrap());
    let (mut next_slot, mut databases) = (1, Vec::new());
    for (database, pages) in &history.states[&lsn] {
        let (mut remaining_pages, mut extents) = (&pages[..], Vec::new());
        while !remaining_pages.is_empty() {
            let slot_count = 4 << (extents.len() / 8).saturating_sub(1);
            let extent_pages = remaining_pages.split_off(..remaining_pages.len().min(slot_count));
            files[0].write_at(next_slot * PAGE_SIZE, &extent_pages.unwrap().concat()).unwrap();
            extents.push(next_slot);
            next_slot += slot_count as u64 + 1;
        }
        databases.push((database, pages.len() as u32, lsn, extents));
    }
    let free_extents: Vec<(u64, Vec<u64>)> = Vec::new();
    let manifest = (GROUP, SEQUENCE, lsn, Lsn::ZERO, databases, free_extents, next_slot - 1);
    files[0].set_length(next_slot * PAGE_SIZE).unwrap();
    files[0].write_at(0, &encode_header(b"celldbPF", 1, &encode(&(GROUP, SEQUENCE)))).unwrap();
    files[2].write_at(0, &encode_header(b"celldbPM", 1, &encode(&manifest))).unwrap();
    files.iter().for_each(|file| file.sync_data().unwrap());
    disk.sync_directory().unwrap();
    disk
}

fn has_page_file(disk: &SimulatedDisk) -> bool {
    disk.open_file(PAGE_FILE).is_ok()
}

#[test]
fn migrates_while_applying_with_power_loss_at_every_operation() {
    for seed in 0..3 {
        let history = History::generate(seed, 130);
        let initial_lsn = *history.states.keys().nth(70).unwrap();
        let disk = write_format_1(&history, initial_lsn);
        let initial_count = disk.get_operation_count();
        apply_until_failure(&disk, &history);
        assert!(!has_page_file(&disk));
        for operation_index in 0..disk.get_operation_count() - initial_count {
            let disk = write_format_1(&history, initial_lsn);
            disk.fail_after(operation_index, DiskFailure::Persistent);
            let checkpoint_lsn = apply_until_failure(&disk, &history).max(initial_lsn);
            disk.lose_power(&mut SmallRng::seed_from_u64(operation_index));
            let mut replica = Replica::open(0, &disk).unwrap();
            assert!(replica.progress.applied_lsn >= checkpoint_lsn, "operation={operation_index}");
            assert_eq!(replica.verify_pages(&history), 0, "operation={operation_index}");
            replica.wait_for_checkpoint();
            assert!(!has_page_file(&disk));
            replica.verify_replay(&history);
        }
    }
}

#[test]
fn migration_needs_little_free_space() {
    let history = History::with_hexadecimal_pages(DATABASE, 1500);
    let disk = write_format_1(&history, history.get_last_lsn());
    let initial_bytes = disk.get_allocated_bytes();
    let mut replica = Replica::open(0, &disk).unwrap();
    while has_page_file(&disk) {
        replica.run_tick().unwrap();
        assert!(disk.get_allocated_bytes() < initial_bytes * 21 / 20);
    }
    assert!(disk.get_allocated_bytes() < initial_bytes * 7 / 10);
    assert_eq!(replica.verify_pages(&history), 0);
}

#[test]
fn replay_mends_pages_that_were_torn_or_ahead_before_migration() {
    let mut history = History::with_hexadecimal_pages(DATABASE, 3);
    let disk = write_format_1(&history, history.get_last_lsn());
    history.add_commit(DATABASE, 3, &[0, 1]);
    // The last sector of page 0, and all of page 1.
    let newer_bytes = &history.get_last_state()[&DATABASE][..2].concat()[4096 - 512..];
    disk.open_file(PAGE_FILE).unwrap().write_at(2 * PAGE_SIZE - 512, newer_bytes).unwrap();
    let mut replica = Replica::open(0, &disk).unwrap();
    replica.wait_for_checkpoint();
    assert_eq!((has_page_file(&disk), replica.verify_pages(&history)), (false, 2));
    replica.verify_replay(&history);
}

#[test]
fn refuses_manifest_of_later_format() {
    let disk = write_format_1(&History::new(0), Lsn::ZERO);
    disk.open_file("00001.manifest0")
        .unwrap()
        .write_at(0, &encode_header(b"celldbPM", 3, &[]))
        .unwrap();
    let result = Replica::open(0, &disk);
    assert!(matches!(
        result,
        Err(StorageError::UnsupportedVersion { actual: 3, supported: 2, .. })
    ));
}
