//! `celldb demo`: the sale on a temporary cell that loses a zone.

use std::fmt;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::ensure;
use celldb_control::status::{ActivityStatus, RegionStatus};
use celldb_launcher::LocalNode;
use celldb_protocol::map::Role;
use futures_util::future::try_join;
use serde::Serialize;

use super::cold_caches::ColdCaches;
use super::local_cell::LocalCellArgs;
use super::print_report;
use crate::counters::{BlockDevice, CacheCounters, Counters};
use crate::cpu::ServerProcess;
use crate::faults::{
    LocalCell, NodeVersions, PROMISED_RECOVERY_TIME, PacketFilter, count_new_epochs, list_hosts,
};
use crate::run_local;
use crate::sale::{Observer, Sale, SaleOptions, SaleReport};
use crate::storm::Storm;
use crate::table::write_field;

const MIN_DURATION: Duration = Duration::from_secs(3);
/// A full cell.
const COLD_DATABASE_COUNT: usize = 4000;
/// Reopened log nodes first verify all their pages.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1800);
/// The source address of clients on loopback.
const CLIENT_HOST: &str = "127.0.0.1";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum DemoFault {
    /// SIGSTOP to every node of the zone; its sockets stay open and silent
    Freeze,
    /// SIGKILL to every node of the zone
    Kill,
    /// Drop all packets to and from the zone, in a private network namespace; needs nftables
    Partition,
    /// Freeze the zone, and destroy a log node of another zone
    ZonePlusOne,
    /// Freeze the zone, and resume it after another third of the duration
    ZoneReturn,
    /// Freeze only one compute node of the zone
    Node,
    /// Drop a share of the packets between the zone and the others; needs nftables
    LossyZone,
    /// Idle clients all log in at once
    ReconnectStorm,
    /// Restart every node with a newer format version, zone by zone, and activate that version
    Upgrade,
    /// No fault, to measure cost and latency
    None,
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The exit status is 1 if a promise is broken.",
    mut_arg("reuse", |reuse| reuse.requires("data_dir").help("Keep the cell in DIR/celldb-demo of --data-dir, and load only the data that it lacks")),
    mut_arg("rate", |rate| rate.help("Requests per second [default: depends on the number of cores]"))
)]
pub struct DemoArgs {
    /// Number of databases [default: from 300, depending on the number of cores; 4000 with --cold]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    databases: Option<u32>,
    /// The fault, which starts after a third of the duration
    #[arg(long, default_value = "freeze")]
    fault: DemoFault,
    /// The zone that fails
    #[arg(long, default_value = "a", value_parser = ["a", "b", "c"])]
    zone: String,
    /// Freeze the zone's log nodes from the start, so that no log is truncated before the fault
    #[arg(long)]
    long_log: bool,
    /// Drop this share of all packets under load, in a private network namespace; needs nftables
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..100))]
    packet_loss: Option<u8>,
    /// The share of packets that lossy-zone drops
    #[arg(long, value_name = "PERCENT", default_value_t = 12, value_parser = clap::value_parser!(u8).range(1..100))]
    zone_loss: u8,
    /// The clients of reconnect-storm
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    storm_clients: usize,
    /// Print the result and the timeline as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "Workload")]
    options: SaleOptions,
    #[command(flatten)]
    cell: LocalCellArgs,
}

#[derive(Serialize)]
struct Event {
    seconds: f64,
    description: String,
}

#[derive(Serialize)]
struct Failover {
    /// Databases whose owner failed.
    orphan_count: usize,
    /// The longest payment of a client whose gateway survived, or of any client of a proxy.
    stall_seconds: f64,
    dark_gateway_stall_seconds: f64,
    /// Databases that completed a payment that was scheduled after the fault.
    writable_count: usize,
    /// From the fault until the latency objective held again.
    recovery_seconds: Option<f64>,
}

impl Failover {
    /// Returns the longest payment of any client.
    fn get_max_stall_seconds(&self) -> f64 {
        self.stall_seconds.max(self.dark_gateway_stall_seconds)
    }
}

#[derive(Serialize)]
struct DemoReport {
    #[serde(flatten)]
    sale: SaleReport,
    fault: DemoFault,
    events: Vec<Event>,
    failover: Option<Failover>,
    cold_caches: Option<ColdCaches>,
    /// New epochs other than by handoff. Without a fault, these are spurious takeovers.
    takeover_count: u64,
    /// Groups that their owners gave away, because of load or to a node that returned.
    handoff_count: u64,
}

impl fmt::Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.sale)?;
        if let Some(caches) = &self.cold_caches {
            write_field(formatter, "memory for pages", caches)?;
        }
        write_field(formatter, "groups taken over", self.takeover_count)?;
        write_field(formatter, "groups handed off", self.handoff_count)?;
        let Some(failover) = &self.failover else { return Ok(()) };
        let Failover { stall_seconds, dark_gateway_stall_seconds, writable_count, .. } = failover;
        writeln!(formatter)?;
        write_field(formatter, "orphaned databases", failover.orphan_count)?;
        write_field(
            formatter,
            "writable again",
            format!("{writable_count} of {}", self.sale.load.database_count),
        )?;
        let max_seconds = failover.get_max_stall_seconds();
        write_field(
            formatter,
            "failover stall",
            format!("{max_seconds:.2} s (promised: {PROMISED_RECOVERY_TIME:?})"),
        )?;
        if *dark_gateway_stall_seconds > 0.0 {
            write_field(formatter, "  at the other gateways", format!("{stall_seconds:.2} s"))?;
            write_field(
                formatter,
                "  at the dark gateway",
                format!("{dark_gateway_stall_seconds:.2} s; --proxy avoids this wait"),
            )?;
        }
        let recovery =
            failover.recovery_seconds.map(|seconds| format!("{seconds:.1} s after the fault"));
        write_field(
            formatter,
            &format!("p99 back under {} ms", self.sale.load.options.get_latency_objective_ms()),
            recovery.as_deref().unwrap_or("not within the run"),
        )
    }
}

pub fn run_demo(mut args: DemoArgs) -> anyhow::Result<ExitCode> {
    // The clients and all three zones share this machine, so the load is far below a cell's.
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let options = &mut args.options;
    let (default_count, rate_per_core) = if options.cold {
        (COLD_DATABASE_COUNT, 125)
    } else {
        ((60 * core_count).clamp(300, 4000), 500)
    };
    let database_count = args.databases.map_or(default_count, |count| count as usize);
    options.rate.get_or_insert((rate_per_core * core_count).min(40_000) as f64);
    // Probes must reach every database between the fault and the end.
    options.probe_period = options.probe_period.min(options.duration / 4);
    ensure!(options.duration >= MIN_DURATION, "--duration must be at least {MIN_DURATION:?}");
    options.validate()?;
    let packet_filter = (matches!(args.fault, DemoFault::Partition | DemoFault::LossyZone)
        || args.packet_loss.is_some())
    .then(PacketFilter::create_namespace)
    .transpose()?;
    let mut cell_options = args.cell.build_options(database_count, packet_filter)?;
    cell_options.is_reused = options.reuse;
    if args.fault == DemoFault::Upgrade {
        cell_options.features.versions = NodeVersions::Oldest;
    }
    let cold_caches = options.cold.then(|| {
        let payment_count = u64::from(options.history) * database_count as u64;
        ColdCaches::plan(payment_count, &mut cell_options.layout, args.cell.cache_mib)
    });
    let run_sale = async |cell: &LocalCell| {
        let device = BlockDevice::find_by_file(&cell.path).ok();
        Demo { args: &args, cell, device, cache_counters: CacheCounters::default() }
            .run(cold_caches)
            .await
    };
    let report =
        run_local(args.cell.run_with_cell(cell_options, run_sale, |report| report.sale.passed))?;
    print_report(&report, args.json, report.sale.passed)
}

struct Demo<'a> {
    args: &'a DemoArgs,
    cell: &'a LocalCell,
    device: Option<BlockDevice>,
    cache_counters: CacheCounters,
}

impl Observer for &Demo<'_> {
    fn read_counters(&self) -> Counters {
        let mut counters = self.device.as_ref().map(BlockDevice::read_counters).unwrap_or_default();
        self.cache_counters.add_to(&mut counters);
        counters
    }

    fn list_servers(&self) -> Vec<ServerProcess> {
        let describe =
            |node: LocalNode| Some(ServerProcess { label: node.role.to_string(), pid: node.pid? });
        self.cell.find_nodes(|_| true).into_iter().filter_map(describe).collect()
    }
}

impl Demo<'_> {
    async fn run(&self, mut cold_caches: Option<ColdCaches>) -> anyhow::Result<DemoReport> {
        let victims = self.list_victims();
        let dark_gateways = victims.iter().filter(|node| node.role == Role::Gateway);
        let dark_gateways = dark_gateways.map(|node| node.address.to_string()).collect();
        let mut sale =
            Sale::prepare(self.args.options.clone(), self.cell.urls.clone(), dark_gateways).await?;
        self.cell.wait_until_healthy_within(STARTUP_TIMEOUT).await?;
        let evictor = cold_caches.map(|caches| caches.apply(self.cell)).transpose()?;
        let status_before = self.cell.wait_until_healthy().await?;
        let caching_nodes = self.cell.find_nodes(|node| node.role != Role::Gateway);
        self.cache_counters.sample_nodes(&caching_nodes).await;
        if self.args.long_log {
            let is_selected =
                |node: &LocalNode| node.role == Role::Log && node.zone == self.args.zone;
            self.cell.freeze_nodes(&self.cell.find_nodes(is_selected))?;
        }
        if let Some(percent) = self.args.packet_loss {
            let nodes = self.cell.find_nodes(|_| true);
            let hosts = [list_hosts(&nodes), vec![CLIENT_HOST]].concat();
            self.cell.get_packet_filter()?.drop_packets(&hosts, &hosts, percent)?;
        }
        let (start, mut observer) = (Instant::now(), self);
        let mut storm = None;
        let (load, events) = tokio::select! {
            result = try_join(sale.run_load(start, &mut observer), self.inject_fault(start, &victims, &mut storm)) => result?,
            never = self.cache_counters.keep_sampling(&caching_nodes) => match never {},
        };
        if let Some((caches, evictor)) = cold_caches.as_mut().zip(evictor) {
            caches.kernel_peak_mib = evictor.stop().map(|bytes| bytes >> 20);
        }
        self.cell.check_no_crash()?;
        let status_after = self.cell.get_status().await?;
        let mut sale = SaleReport::new(load, sale.audit().await?);
        storm.inspect(|storm| sale.add_storm(storm.report));
        if self.args.fault == DemoFault::Upgrade {
            let load_seconds = self.args.options.get_load_duration().as_secs_f64();
            let end_seconds = events.last().map_or(0.0, |event| event.seconds);
            ensure!(end_seconds < load_seconds, "the upgrade outlasted the load; raise --duration");
        }
        let failover =
            events.first().map(|event| measure_failover(&sale, event, &status_before, &victims));
        sale.passed &= failover.as_ref().is_none_or(|failover| {
            failover.get_max_stall_seconds() <= PROMISED_RECOVERY_TIME.as_secs_f64()
                && failover.writable_count == sale.load.database_count
        });
        let handoff_count = count_handoffs(&status_before, &status_after);
        let takeover_count = count_new_epochs(&status_before, &status_after)
            .sum::<u64>()
            .saturating_sub(handoff_count);
        Ok(DemoReport {
            sale,
            fault: self.args.fault,
            events,
            failover,
            cold_caches,
            takeover_count,
            handoff_count,
        })
    }

    fn list_victims(&self) -> Vec<LocalNode> {
        let zone = self.cell.find_nodes(|node| node.zone == self.args.zone);
        match self.args.fault {
            DemoFault::None | DemoFault::ReconnectStorm | DemoFault::Upgrade => Vec::new(),
            DemoFault::Node => {
                zone.into_iter().filter(|node| node.role == Role::Compute).take(1).collect()
            }
            _ => zone,
        }
    }

    async fn inject_fault(
        &self,
        start: Instant,
        victims: &[LocalNode],
        storm: &mut Option<Storm>,
    ) -> anyhow::Result<Vec<Event>> {
        let Self { cell, args: DemoArgs { zone, fault, options, .. }, .. } = self;
        let record_event = |description: String| {
            eprintln!("------ {description}");
            Event { seconds: start.elapsed().as_secs_f64(), description }
        };
        tokio::time::sleep_until((start + options.warm_up + options.duration / 3).into()).await;
        let others = cell.find_nodes(|node| node.zone != *zone);
        let description = match fault {
            DemoFault::None => return Ok(Vec::new()),
            DemoFault::Node => {
                cell.freeze_nodes(victims).map(|()| format!("{} frozen", victims[0].name))?
            }
            DemoFault::Freeze | DemoFault::ZoneReturn => {
                cell.freeze_nodes(victims).map(|()| format!("zone {zone} frozen"))?
            }
            DemoFault::Kill => cell.kill_nodes(victims).map(|()| format!("zone {zone} killed"))?,
            DemoFault::Partition => {
                let outside = [list_hosts(&others), vec![CLIENT_HOST]].concat();
                cell.get_packet_filter()?.drop_both_ways(&list_hosts(victims), &outside, 100)?;
                format!("zone {zone} partitioned")
            }
            DemoFault::LossyZone => {
                let percent = self.args.zone_loss;
                cell.get_packet_filter()?.drop_both_ways(
                    &list_hosts(victims),
                    &list_hosts(&others),
                    percent,
                )?;
                format!("zone {zone} loses {percent}% of its packets")
            }
            DemoFault::ReconnectStorm => format!("{} clients log in", self.args.storm_clients),
            DemoFault::Upgrade => "upgrade started".to_owned(),
            DemoFault::ZonePlusOne => {
                let log_node: Vec<_> =
                    others.into_iter().filter(|node| node.role == Role::Log).take(1).collect();
                cell.freeze_nodes(victims)?;
                cell.kill_nodes(&log_node)?;
                let event =
                    record_event(format!("zone {zone} frozen, {} destroyed", log_node[0].name));
                // Deleting cold data takes seconds, which must delay neither the event nor the timeline.
                let data_dir = log_node[0].data_dir.clone();
                tokio::task::spawn_blocking(|| std::fs::remove_dir_all(data_dir)).await??;
                return Ok(vec![event]);
            }
        };
        let mut events = vec![record_event(description)];
        events.push(record_event(match fault {
            DemoFault::ZoneReturn => {
                tokio::time::sleep(options.duration / 3).await;
                cell.heal().map(|()| format!("zone {zone} resumed"))?
            }
            DemoFault::ReconnectStorm => storm
                .insert(Storm::run(&cell.urls, self.args.storm_clients).await)
                .report
                .to_string(),
            DemoFault::Upgrade => cell.upgrade().await.map(|()| "upgrade finished".to_owned())?,
            _ => return Ok(events),
        }));
        Ok(events)
    }
}

fn count_handoffs(before: &RegionStatus, after: &RegionStatus) -> u64 {
    let count_new_handoffs = |activity: &ActivityStatus| {
        let previous =
            before.cells[0].activities.iter().find(|earlier| earlier.node == activity.node);
        activity.handoff_count.saturating_sub(previous.map_or(0, |earlier| earlier.handoff_count))
    };
    after.cells[0].activities.iter().map(count_new_handoffs).sum()
}

fn measure_failover(
    sale: &SaleReport,
    fault: &Event,
    status: &RegionStatus,
    victims: &[LocalNode],
) -> Failover {
    let owners = status.databases.iter().filter_map(|database| database.owner.as_ref());
    let (load, offset) = (&sale.load, Duration::from_secs_f64(fault.seconds));
    Failover {
        orphan_count: owners
            .filter(|owner| victims.iter().any(|node| node.name == **owner))
            .count(),
        stall_seconds: load.latency.get_max_payment_ms() / 1e3,
        dark_gateway_stall_seconds: load.dark_gateway_latency.get_max_payment_ms() / 1e3,
        writable_count: load.count_writable_databases(offset),
        recovery_seconds: load.find_recovery_seconds(offset),
    }
}
