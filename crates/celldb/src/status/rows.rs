//! The tables that the text output and the status page share.

use celldb_control::status::{
    ActivityStatus, CellStatus, NodeStatus, QuarantinedDatabase, ZoneStatus,
};
use celldb_protocol::ZONE_COUNT;
use celldb_protocol::map::MAP_MEMBERS_PER_ZONE;

const NO: &str = "NO";
const DOWN: &str = "DOWN";
const IMPAIRED: &str = "IMPAIRED";
/// The fields that the status page highlights.
pub const ALARM_TEXTS: [&str; 3] = [NO, DOWN, IMPAIRED];

pub const NODE_HEADER: [&str; 7] = ["NODE", "ROLE", "ZONE", "STATE", "CPU", "MEMORY", "DETAILS"];
pub const ZONE_HEADER: [&str; 11] = [
    "ZONE",
    "NODES UP",
    "SURVIVES ITS LOSS",
    "HEADROOM WITHOUT IT: CPU",
    "CONNECTIONS",
    "MEMORY",
    "DISK",
    "I/O",
    "CACHE",
    "LOGINS",
    "INDEXES",
];
pub const ACTIVITY_HEADER: [&str; 5] = ["COMPUTE NODE", "REQUESTS/S", "MEDIAN", "P99", "TAKEOVERS"];
pub const DATABASE_HEADER: [&str; 3] = ["BUSIEST DATABASES", "CPU", "REQUESTS/S"];

pub fn format_summary(cell: &CellStatus) -> String {
    let owned_count = cell.groups.iter().filter(|group| group.owner.is_some()).count();
    let repairing_count = cell.groups.iter().filter(|group| group.is_repairing).count();
    let missing_map_count = cell
        .groups
        .first()
        .map_or(0, |map_group| ZONE_COUNT * MAP_MEMBERS_PER_ZONE - map_group.replicas.len());
    let notes: String = [
        ("missing replicas of the cell map", missing_map_count),
        ("log nodes verifying pages", cell.verifying_node_count),
        ("suspended databases", cell.suspended_database_count),
        ("nodes with old addresses", cell.outdated_node_count),
    ]
    .iter()
    .filter(|(_, count)| *count > 0)
    .map(|(label, count)| format!(", {label}: {count}"))
    .collect();
    let describe =
        |QuarantinedDatabase { name, cause }: &_| format!("; QUARANTINED after {cause}: {name}");
    let quarantines: String = cell.quarantined_databases.iter().map(describe).collect();
    let aborted_moves: String = (cell.aborted_group_moves.iter())
        .map(|aborted| {
            format!("; CANNOT MOVE {} out of its oversized group: {}", aborted.name, aborted.reason)
        })
        .collect();
    match cell.map_version {
        Some(_) => format!(
            "databases: {}/{}, groups with an owner: {owned_count}/{}, \
             in repair: {repairing_count}{notes}{quarantines}{aborted_moves}",
            cell.database_count,
            cell.database_limit,
            cell.groups.len()
        ),
        None => "no log node serves the cell map".to_owned(),
    }
}

pub fn format_activities(cell: &CellStatus) -> impl Iterator<Item = [String; 5]> {
    let format_activity = |activity: &ActivityStatus| {
        [
            activity.node.clone(),
            format!("{:.0}", activity.requests_per_second),
            format!("{:.1} ms", activity.median_latency_ms),
            format!("{:.1} ms", activity.p99_latency_ms),
            activity.takeover_count.to_string(),
        ]
    };
    cell.activities.iter().map(format_activity)
}

pub fn format_busiest_databases(cell: &CellStatus) -> impl Iterator<Item = [String; 3]> {
    let databases = cell.busiest_databases.iter();
    databases.map(|database| {
        [
            database.name.clone(),
            format!("{:.0}%", database.cpu_percent),
            format!("{:.1}", database.requests_per_second),
        ]
    })
}

pub fn format_zone(zone: &ZoneStatus) -> [String; 11] {
    let format_percent =
        |value: Option<i64>| value.map(|percent| format!("{percent}%")).unwrap_or_default();
    [
        zone.name.clone(),
        format!("{}/{}", zone.up_node_count, zone.node_count),
        if zone.is_loss_survivable { "yes" } else { NO }.to_owned(),
        format_percent(zone.cpu_headroom_percent),
        format_percent(zone.connection_headroom_percent),
        format_percent(zone.memory_headroom_percent),
        format_percent(zone.disk_headroom_percent),
        format_percent(zone.io_headroom_percent),
        format_percent(zone.cache_headroom_percent),
        format_percent(zone.login_headroom_percent),
        format_percent(zone.index_headroom_percent),
    ]
}

pub fn format_node(node: &NodeStatus) -> [String; 7] {
    [
        node.name.clone(),
        node.role.to_string(),
        node.zone.clone(),
        match (node.is_up, node.problems.is_empty()) {
            (false, _) => DOWN,
            (true, false) => IMPAIRED,
            (true, true) => "up",
        }
        .to_owned(),
        node.cpu_percent.map(|percent| format!("{percent}%")).unwrap_or_default(),
        node.resident_bytes.map(format_bytes).unwrap_or_default(),
        list_details(node).join(", "),
    ]
}

fn list_details(node: &NodeStatus) -> Vec<String> {
    let mut details = vec![
        node.error.clone(),
        node.is_drained.then(|| "drained".to_owned()),
        node.has_old_addresses.then(|| "has old addresses".to_owned()),
    ];
    match &node.log {
        Some(log) => details.extend([
            Some(format!(
                "{}/{} replicas caught up",
                log.caught_up_replica_count, log.replica_count
            )),
            Some(format!(
                "log {} of {}",
                format_bytes(log.log_bytes),
                format_bytes(log.log_capacity_bytes)
            )),
            log.seconds_until_disk_full.and_then(format_forecast),
            (log.missing_record_count > 0)
                .then(|| format!("{} records to copy", log.missing_record_count)),
            (log.missing_page_count > 0)
                .then(|| format!("{} pages to copy", log.missing_page_count)),
            log.has_unverified_pages.then(|| "verifying pages".to_owned()),
            log.is_disk_full.then(|| "DISK FULL".to_owned()),
            (node.owned_group_count > 0).then(|| "owns the cell map".to_owned()),
        ]),
        None => details.push(
            (node.owned_group_count > 0).then(|| format!("owns {} groups", node.owned_group_count)),
        ),
    }
    node.problems.iter().cloned().chain(details.into_iter().flatten()).collect()
}

/// Omits a disk that is full already, or that lasts for more than a week.
fn format_forecast(seconds: u64) -> Option<String> {
    match seconds.div_ceil(60) {
        minutes @ 1..120 => Some(format!("space for {minutes} min")),
        minutes @ 120..=10_080 => Some(format!("space for {} h", minutes / 60)),
        _ => None,
    }
}

fn format_bytes(byte_count: u64) -> String {
    format!("{} MiB", byte_count >> 20)
}
