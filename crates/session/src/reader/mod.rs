//! Readers: further threads that answer the look-ups of one busy database.
//!
//! The event loop collects the look-ups of one turn, and sends them to a reader together with a
//! snapshot of the head. Each therefore sees every commit that preceded its arrival. Its answer returns
//! to the event loop and leaves through the output gate (I2). See `journal/reader-threads.md`.

mod backoff;
mod client;
mod lookup;

use std::rc::Rc;

use celldb_engine::EngineOptions;
use celldb_engine::follower::{Follower, SharedVersion};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::PlanCache;
use tokio::sync::mpsc;
use tokio::task::{spawn_local, yield_now};

pub use self::backoff::Backoff;
pub use self::client::{Outcome, ReaderClient};
pub use self::lookup::{Lookup, LookupMessages, StatementSource};

const PLAN_CACHE_BYTES: usize = 8 << 20;

struct Batch {
    id: u64,
    version: SharedVersion,
    lookups: Vec<Lookup>,
}

pub(crate) struct Reply {
    batch_id: u64,
    /// The index of the look-up in its batch.
    index: usize,
    /// `None` if the look-up was declined.
    output: Option<Vec<u8>>,
}

/// The work of one reader's thread.
pub struct Reader {
    database: DatabaseId,
    batches: mpsc::Receiver<Batch>,
    replies: mpsc::UnboundedSender<Reply>,
}

impl Reader {
    /// Answers look-ups until the server stops sending them. It must run on a `LocalSet`.
    pub async fn run(mut self, options: EngineOptions) {
        let follower = Follower::new(self.database, options);
        let (plans, replies) = (Rc::new(PlanCache::new(PLAN_CACHE_BYTES)), Rc::new(self.replies));
        while let Some(Batch { id: batch_id, version, lookups }) = self.batches.recv().await {
            let version = follower.open_version(version);
            for (index, lookup) in lookups.into_iter().enumerate() {
                let (version, plans, replies) = (version.clone(), plans.clone(), replies.clone());
                spawn_local(async move {
                    let settings = lookup.settings.clone();
                    let output =
                        version.run_query(settings, move |it| lookup.run(it, &plans)).await;
                    replies.send(Reply { batch_id, index, output }).ok();
                });
            }
            // The queued batches tell the event loop how far behind this reader is.
            yield_now().await;
        }
    }
}
