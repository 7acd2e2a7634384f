//! Dates the log across a pause of most of its replicas, during which they take no samples.
//!
//! A replica's log changes only through the messages that its node handles. It has thus had one end
//! from the last event before a pause until the first one after it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use celldb_protocol::archive::{DowntimeSample, LogEnd};
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map_service::ReplicaStatus;
use celldb_protocol::{CellMap, Epoch, GroupId};

use super::timeline::get_log_end;

/// A shorter pause delays a round by less than `MAX_ROUND_DELAY`.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(2);
/// A pause is reported to end this much earlier. A reply's delay would otherwise move its end past
/// the writer's first poll after it, and the writer would discard it.
const END_MARGIN: Duration = Duration::from_millis(500);
const MAX_PAUSE_COUNT: usize = 64;

/// The newest pauses of a log node's event loop, which shares them with the archiver's thread.
#[derive(Clone, Default)]
pub(super) struct PauseHistory(Arc<Mutex<VecDeque<Pause>>>);

struct Pause {
    start_time: Instant,
    end_time: Instant,
    /// The promised epoch and the end of each voting replica.
    log_ends: BTreeMap<GroupId, (Epoch, LogEnd)>,
}

/// Records the pauses of a log node's event loop for its archiver.
pub struct PauseDetector {
    history: PauseHistory,
    last_event_time: Instant,
}

impl PauseDetector {
    pub(super) fn new(history: PauseHistory) -> Self {
        Self { history, last_event_time: Instant::now() }
    }

    /// Call it at each tick, and for each message that may change a log: after the message has been
    /// received, and before it is handled. `list_replicas` is called only after a pause.
    pub fn record_event(&mut self, list_replicas: impl FnOnce() -> Vec<ReplicaStatus>) {
        let now = Instant::now();
        let start_time = std::mem::replace(&mut self.last_event_time, now);
        if now < start_time + MIN_PAUSE_DURATION {
            return;
        }
        let log_ends = (list_replicas().iter())
            .filter(|replica| replica.state == ReplicaState::Voting)
            .map(|replica| (replica.group, (replica.promised, get_log_end(replica))))
            .collect();
        let mut pauses = self.history.lock_pauses();
        pauses.push_front(Pause { start_time, end_time: now - END_MARGIN, log_ends });
        pauses.truncate(MAX_PAUSE_COUNT);
    }
}

impl PauseHistory {
    /// Returns the longest pause that has ended within `max_age`. It omits those of another generation
    /// of `group` than that in `map`, because other members may have formed a quorum during them.
    pub fn find_sample(
        &self,
        group: GroupId,
        map: &CellMap,
        max_age: Duration,
    ) -> Option<DowntimeSample> {
        let (generation, pauses) = (map.groups.get(&group)?.generation, self.lock_pauses());
        let samples = pauses.iter().filter_map(|pause| {
            let &(epoch, log_end) = pause.log_ends.get(&group)?;
            let (max_age, min_age) = (pause.start_time.elapsed(), pause.end_time.elapsed());
            (epoch.generation == generation).then_some(DowntimeSample { max_age, min_age, log_end })
        });
        samples
            .filter(|sample| sample.min_age < max_age)
            .max_by_key(|sample| sample.max_age.saturating_sub(sample.min_age))
    }

    fn lock_pauses(&self) -> MutexGuard<'_, VecDeque<Pause>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
