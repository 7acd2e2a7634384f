//! The latest version of a gateway's configuration file, from which it learns only the secrets and
//! the addresses of other cells.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io, thread};

use celldb_config::RegionConfig;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

static LATEST_CONFIG: Mutex<Option<Arc<RegionConfig>>> = Mutex::new(None);

/// Starts a thread that reloads the file at `path`. It ignores versions that are not valid.
pub fn follow_config_file(path: PathBuf) -> io::Result<()> {
    let reload = move || {
        let mut last_text = String::new();
        loop {
            if let Some(text) = fs::read_to_string(&path).ok().filter(|text| *text != last_text) {
                match RegionConfig::parse(&text, &path).map(Arc::new) {
                    Ok(config) => {
                        *LATEST_CONFIG.lock().unwrap_or_else(PoisonError::into_inner) = Some(config)
                    }
                    Err(error) => tracing::warn!("ignoring a change of the configuration: {error}"),
                }
                last_text = text;
            }
            thread::sleep(RELOAD_INTERVAL);
        }
    };
    thread::Builder::new().name("configuration".to_owned()).spawn(reload).map(drop)
}

/// Returns `None` in a process that does not follow its file.
pub fn get_latest_config() -> Option<Arc<RegionConfig>> {
    LATEST_CONFIG.lock().unwrap_or_else(PoisonError::into_inner).clone()
}
