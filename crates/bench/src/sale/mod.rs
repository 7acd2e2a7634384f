//! The sale: open-loop payments and look-ups on many tenant databases, with every answer verified.
//!
//! A run has three phases: [`Sale::prepare`], [`Sale::run_load`] and [`Sale::audit`]. The caller may
//! inject faults during and between them.

mod audit;
mod dataset;
mod model;
mod options;
mod recorder;
mod report;
mod requests;
mod reuse;
mod schedule;
mod setup;
mod shard;
mod shared_model;
mod sql;
mod statistics;
mod tenant;
mod timeline;
mod worker;

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
pub use options::SaleOptions;
pub use report::{AuditReport, LoadReport, SaleReport};
pub use shard::Shard;
pub use statistics::{LatencySummary, PerKind};
use timeline::Timeline;
pub use timeline::{Observer, TimelineInterval};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use worker::{Command, Event, Plan, Worker};

use crate::postgres::{DatabaseUrl, QueryError, check_connection};
use crate::progress::Progress;
use crate::proxies::Proxies;
use crate::run_local;

/// Keeps each thread under about a quarter of a core, so that it adds little latency.
const REQUESTS_PER_THREAD: f64 = 8000.0;

/// Loaded databases with open connections. Dropping it stops the load generator's threads.
pub struct Sale {
    plan: Arc<Plan>,
    workers: Vec<UnboundedSender<Command>>,
    events: UnboundedReceiver<Event>,
    proxies: Proxies,
}

impl Sale {
    /// Replaces the `bench_*` tables in every database of `urls`, and opens the connection pools.
    ///
    /// Clients that start on an address in `dark_gateways` are reported separately.
    pub async fn prepare(
        options: SaleOptions,
        mut urls: Vec<DatabaseUrl>,
        dark_gateways: Vec<String>,
    ) -> anyhow::Result<Self> {
        options.validate()?;
        ensure!(!urls.is_empty(), "the sale needs at least one database URL");
        let proxies =
            if options.proxy { Proxies::start(&mut urls).await? } else { Proxies::default() };
        check_connection(&urls[0]).await?;
        if options.hot_tenant {
            urls.truncate(1);
        }
        let shard = options.shard.unwrap_or(Shard::cover_all(urls.len()));
        shard.validate(urls.len())?;
        let rate = options.get_rate(shard.total_databases) / shard.shard_count as f64;
        let default_thread_count = (rate / REQUESTS_PER_THREAD).ceil() as usize;
        let thread_count = options.threads.map_or(default_thread_count, usize::from);
        let max_lane_count = options.pool_size.map_or(usize::MAX, usize::from);
        let lane_count = (thread_count / urls.len()).clamp(1, max_lane_count);
        let worker_count = thread_count.min(urls.len()) * lane_count;
        let models = urls.iter().map(|_| Default::default()).collect();
        let plan = Arc::new(Plan {
            options,
            urls,
            shard,
            dark_gateways,
            worker_count,
            lane_count,
            models,
        });
        let (event_sender, events) = mpsc::unbounded_channel();
        let workers = (0..worker_count)
            .map(|index| spawn_worker(plan.clone(), index, event_sender.clone()))
            .collect::<anyhow::Result<_>>()?;
        let mut sale = Self { plan, workers, events, proxies };
        let mut progress = Progress::new("loading", sale.plan.urls.len());
        while !progress.is_complete() {
            if let Event::TenantPrepared = sale.receive_event().await? {
                progress.advance();
            }
        }
        Ok(sale)
    }

    /// Sends the load from `start` on, and returns when every request has ended. Call it once.
    pub async fn run_load(
        &mut self,
        start: Instant,
        observer: &mut impl Observer,
    ) -> anyhow::Result<LoadReport> {
        let plan = self.plan.clone();
        let mut timeline = Timeline::new(&plan, observer, self.proxies.list_processes().collect());
        self.broadcast(|| Command::SendLoad { start });
        while !timeline.is_complete() {
            match self.receive_event().await? {
                Event::Interval { worker_index, statistics, pending_count } => {
                    timeline.add_interval(worker_index, &statistics, pending_count);
                }
                Event::LoadFinished { worker_index, statistics, last_payment_offsets } => {
                    timeline.finish_worker(worker_index, &statistics, last_payment_offsets);
                }
                _ => {}
            }
        }
        Ok(timeline.into_report())
    }

    /// Compares every row of every database with what the clients were told.
    pub async fn audit(&mut self) -> anyhow::Result<AuditReport> {
        self.broadcast(|| Command::Audit);
        let mut report = AuditReport::default();
        let mut progress = Progress::new("auditing", self.plan.urls.len());
        while !progress.is_complete() {
            if let Event::TenantAudited { name, result } = self.receive_event().await? {
                match result {
                    Ok(row_count) => report.row_count += row_count,
                    Err(QueryError::WrongAnswer(text)) => {
                        report.violations.record(format!("{name}: {text}"))
                    }
                    Err(error) => report.failures.record(format!("{name}: {error}")),
                }
                progress.advance();
            }
        }
        Ok(report)
    }

    fn broadcast(&self, create_command: impl Fn() -> Command) {
        for worker in &self.workers {
            // A thread that has ended has sent `Event::Failed`.
            let _ = worker.send(create_command());
        }
    }

    async fn receive_event(&mut self) -> anyhow::Result<Event> {
        match self.events.recv().await {
            Some(Event::Failed(error)) => Err(error),
            Some(event) => Ok(event),
            None => bail!("the load generator's threads have ended"),
        }
    }
}

fn spawn_worker(
    plan: Arc<Plan>,
    index: usize,
    events: UnboundedSender<Event>,
) -> anyhow::Result<UnboundedSender<Command>> {
    let (command_sender, commands) = mpsc::unbounded_channel();
    let run_thread = move || {
        let result = run_local(async {
            let worker =
                tokio::task::spawn_local(Worker::new(plan, index, events.clone()).run(commands));
            tokio::select! {
                result = worker => result?,
                () = events.closed() => Ok(()),
            }
        });
        if let Err(error) = result {
            let _ = events.send(Event::Failed(error));
        }
    };
    let builder = std::thread::Builder::new().name(format!("sale-{index}"));
    builder.spawn(run_thread).context("cannot start a load generator thread")?;
    Ok(command_sender)
}
