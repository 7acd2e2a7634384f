//! Makes one database's requests fail their process, to test quarantine.
//!
//! Release builds lack this module. A debug build acts only on a file in the node's `data_dir`.

use std::hint::{black_box, spin_loop};
use std::path::Path;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use celldb_protocol::DatabaseId;

const FILE_NAME: &str = "injected-fault";
const INITIAL_LEAK_BYTES: usize = 256 << 20;
const LEAK_BLOCK_BYTES: usize = 2 << 20;
const LEAK_BLOCK_COUNT: u32 = 256;
/// The leak slows down by this much per block, so that it outlasts any report of a stall.
const LEAK_INTERVAL_STEP: Duration = Duration::from_millis(1);

static FAULT: OnceLock<(DatabaseId, String)> = OnceLock::new();

/// Reads a database identifier, a space and the name of a fault from `data_dir`, if it has the file.
pub fn load_fault(data_dir: &Path) {
    if let Ok(text) = std::fs::read_to_string(data_dir.join(FILE_NAME))
        && let Some((database, name)) = text.split_once(' ')
        && let Ok(database) = database.parse()
    {
        FAULT.get_or_init(|| (DatabaseId(database), name.to_owned()));
    }
}

pub(crate) fn inject_fault(database: DatabaseId) {
    let Some((_, name)) = FAULT.get().filter(|(faulty, _)| *faulty == database) else { return };
    match name.as_str() {
        "spin" => loop {
            spin_loop();
        },
        "deadlock" => {
            let lock = Mutex::new(());
            let _guards = [lock.lock(), lock.lock()];
        }
        "overflow-stack" => overflow_stack(),
        // The test kills the process afterwards, as the kernel would.
        "leak" => {
            black_box(vec![1u8; INITIAL_LEAK_BYTES].leak());
            for index in 0..LEAK_BLOCK_COUNT {
                black_box(vec![1u8; LEAK_BLOCK_BYTES].leak());
                std::thread::sleep(LEAK_INTERVAL_STEP * index);
            }
            std::thread::sleep(Duration::MAX);
        }
        _ => panic!("injected fault {name:?} in database {database}"),
    }
}

fn overflow_stack() {
    let frame = black_box([0u8; 1024]);
    if frame[0] == 0 {
        overflow_stack();
    }
    black_box(frame);
}
