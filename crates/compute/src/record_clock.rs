//! Dates the records of this node's groups by the clocks of their replicas, and corrects the clock
//! of its SQL statements by those of all log nodes.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use celldb_config::CellConfig;
use celldb_engine::set_clock_correction;
use celldb_event_loop::{read_unix_time, read_uptime};
use celldb_protocol::clock::{ClockReport, ClockTrust};
use celldb_protocol::log::LogBody;
use celldb_protocol::map::Role;
use celldb_protocol::{GroupId, Lsn, NodeId};
use celldb_replication::{Outbox, Owner, ReplicaClocks, Writer};

/// The archive of an idle group is behind by up to this much more than that of a busy one.
const MAX_MARKER_INTERVAL: Duration = Duration::from_secs(1);
/// If reading both local clocks takes longer, the thread was preempted between them.
const MAX_READING_TIME: Duration = Duration::from_micros(20);

pub(crate) struct RecordClock {
    clocks: RefCell<ReplicaClocks>,
    log_nodes: RefCell<Vec<NodeId>>,
    /// The last argument of [`set_clock_correction`].
    boot_time_micros: Cell<Option<i64>>,
    /// `None` without an archive, the only reader of time markers.
    marker_interval: Option<Duration>,
}

impl RecordClock {
    pub fn new(cell: &CellConfig) -> Self {
        let interval = cell.settings.get_archive_interval().min(MAX_MARKER_INTERVAL);
        Self {
            clocks: RefCell::default(),
            log_nodes: RefCell::default(),
            boot_time_micros: Cell::new(None),
            marker_interval: cell.archive.as_ref().map(|_| interval),
        }
    }

    /// Asks the log nodes without a reading for their clocks, and with `is_refresh_due` all of them.
    /// Call it before each tick of `owner`, so that the readings precede the end of its first takeover.
    pub fn request_readings(&self, owner: &Owner, is_refresh_due: bool, outbox: &mut Outbox) {
        let sent_at = read_uptime();
        self.log_nodes.replace(Vec::from_iter(owner.get_map().list_nodes(Role::Log)));
        self.correct_sql_clock();
        for &log_node in &*self.log_nodes.borrow() {
            if is_refresh_due || !self.clocks.borrow().has_reading(log_node) {
                outbox.send_log(log_node, GroupId::MAP, LogBody::ClockRequest { sent_at });
            }
        }
    }

    /// Call it once per heartbeat interval.
    pub fn append_due_markers(&self, owner: &mut Owner) {
        let Some(interval) = self.marker_interval else { return };
        for group in Vec::from_iter(owner.list_writers().map(|(group, _)| group)) {
            if let Some(writer) = owner.get_writer(group)
                && let Some(clock) = self.find_median(writer)
            {
                writer.append_due_time_marker(clock, interval);
            }
        }
    }

    pub fn record_reply(&self, log_node: NodeId, report: ClockReport, sent_at: Duration) {
        self.clocks.borrow_mut().record_reply(log_node, report, sent_at, read_uptime());
        self.correct_sql_clock();
    }

    /// Keeps the SQL clock inside the interval of the median. It stays while it is there, so that
    /// network delays do not disturb it, and otherwise moves to the local clock or the nearest bound.
    fn correct_sql_clock(&self) {
        let (uptime, local_micros) = (read_uptime(), read_unix_time().as_micros() as i64);
        if read_uptime() - uptime > MAX_READING_TIME {
            return;
        }
        let find_correction = |correction: i64| {
            let time = Duration::from_micros((local_micros + correction).max(0) as u64);
            let log_nodes = self.log_nodes.borrow();
            let median =
                self.clocks.borrow().find_nearest_median(log_nodes.iter().copied(), uptime, time);
            let median = median.filter(|median| median.trust != ClockTrust::Doubtful)?;
            Some(median.unix_time.as_micros() as i64 - local_micros)
        };
        let local_boot_time = local_micros - uptime.as_micros() as i64;
        let previous = self.boot_time_micros.get().map_or(0, |time| time - local_boot_time);
        let correction = match find_correction(previous) {
            Some(correction) if correction != previous && find_correction(0) == Some(0) => 0,
            correction => correction.unwrap_or(previous),
        };
        self.boot_time_micros.set(Some(local_boot_time + correction));
        set_clock_correction(local_boot_time + correction);
    }

    /// A commit never waits for a clock. Without a median, its time is doubtful.
    pub fn append_commit(&self, writer: &mut Writer, payload: Bytes) -> Lsn {
        let unknown_clock = ClockReport { unix_time: Duration::ZERO, trust: ClockTrust::Doubtful };
        writer.set_clock(self.find_median(writer).unwrap_or(unknown_clock));
        writer.append(payload)
    }

    fn find_median(&self, writer: &Writer) -> Option<ClockReport> {
        self.clocks.borrow().find_median(writer.list_replicas(), read_uptime(), read_unix_time())
    }
}
