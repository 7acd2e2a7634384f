//! What the test programs that start real processes share.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

const CORES_PER_REGION: usize = 4;

/// Limits the regions that run at once, also between test processes. Hold the file during the test.
pub fn acquire_cores() -> anyhow::Result<File> {
    let slot_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_REGION);
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR"));
    loop {
        for slot in 0..slot_count {
            let file = File::create(directory.join(format!("region-{slot}.lock")))?;
            if file.try_lock().is_ok() {
                return Ok(file);
            }
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
