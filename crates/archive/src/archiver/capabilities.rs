//! Reports a store that lacks an operation as a problem of this node.

use std::convert::Infallible;
use std::time::Duration;

use celldb_transport::set_problem;
use tokio::time::sleep;
use tracing::debug;

use super::Archiver;

/// After a success. A store's permissions can change while the node runs.
const CHECK_INTERVAL: Duration = Duration::from_mins(10);

impl Archiver {
    pub(super) async fn watch_capabilities(&self) -> Infallible {
        let (node, mut had_defect) = (self.election.borrow().node, false);
        loop {
            sleep(self.cell.settings.get_archive_interval()).await;
            let Some((history, _)) = self.history.borrow().clone() else { continue };
            match history.find_store_defect(node).await {
                Ok(defect) => {
                    // One failed request is no defect.
                    let is_repeated = std::mem::replace(&mut had_defect, defect.is_some());
                    let problem = defect.filter(|_| is_repeated).map(|defect| defect.to_string());
                    set_problem("archive_defect", problem);
                    if !had_defect {
                        sleep(CHECK_INTERVAL).await;
                    }
                }
                Err(error) => debug!("cannot test the operations of the archive's store: {error}"),
            }
        }
    }
}
