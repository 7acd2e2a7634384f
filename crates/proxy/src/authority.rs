//! The authorities of `sslrootcert`, which follow the file.

use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock, Weak};
use std::time::Duration;
use std::{fs, thread};

use celldb_transport::load_gateway_client_tls;
use tokio_rustls::TlsConnector;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// A thread of its own reads the file, so no handshake waits for a disk.
pub struct Authority(RwLock<TlsConnector>);

impl Authority {
    pub fn load(path: &Path) -> anyhow::Result<Arc<Self>> {
        let content = fs::read(path).ok();
        let authority = Arc::new(Self(RwLock::new(load_connector(path)?)));
        let (target, path) = (Arc::downgrade(&authority), path.to_owned());
        let reload = move || Self::reload_until_dropped(&target, &path, content);
        thread::Builder::new().name("certificates".into()).spawn(reload)?;
        Ok(authority)
    }

    pub fn get_connector(&self) -> TlsConnector {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Keeps the previous authorities while the file is unusable, as it is in the middle of a copy.
    fn reload_until_dropped(target: &Weak<Self>, path: &Path, mut content: Option<Vec<u8>>) {
        let mut is_failing = false;
        loop {
            thread::sleep(RELOAD_INTERVAL);
            let Some(target) = target.upgrade() else { return };
            let new_content = fs::read(path).ok();
            if new_content == content {
                continue;
            }
            match load_connector(path) {
                Ok(connector) => {
                    *target.0.write().unwrap_or_else(PoisonError::into_inner) = connector;
                    (content, is_failing) = (new_content, false);
                    tracing::info!("reloaded {}", path.display());
                }
                Err(error) if !std::mem::replace(&mut is_failing, true) => {
                    tracing::warn!("keeping the previous sslrootcert: {error}");
                }
                Err(_) => {}
            }
        }
    }
}

fn load_connector(path: &Path) -> anyhow::Result<TlsConnector> {
    Ok(Arc::new(load_gateway_client_tls(path)?).into())
}
