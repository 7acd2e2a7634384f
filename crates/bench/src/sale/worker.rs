//! A load generator thread.
//!
//! The tenants are divided among the threads. With fewer tenants than threads, each has several
//! threads, its *lanes*, which divide its connections and its requests.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use celldb_event_loop::PreciseTimer;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use super::recorder::Recorder;
use super::schedule::{Ranking, Schedule};
use super::shared_model::SharedModel;
use super::statistics::Statistics;
use super::tenant::Tenant;
use super::{SaleOptions, Shard};
use crate::postgres::{DatabaseUrl, QueryError};

/// The databases that are loaded or audited at once, over all threads.
const MAINTENANCE_CONCURRENCY: usize = 32;
/// A tenant's pool grows this long before the tenant becomes hot.
const POOL_LEAD_TIME: Duration = Duration::from_secs(1);

/// The configuration that all threads share.
pub struct Plan {
    pub options: SaleOptions,
    /// One for each tenant of `shard`.
    pub urls: Vec<DatabaseUrl>,
    pub shard: Shard,
    pub dark_gateways: Vec<String>,
    pub worker_count: usize,
    /// A divisor of `worker_count`.
    pub lane_count: usize,
    /// One for each of `urls`, built by the first lane that needs it.
    pub models: Vec<OnceLock<Arc<SharedModel>>>,
}

pub enum Command {
    SendLoad { start: Instant },
    Audit,
}

pub enum Event {
    TenantPrepared,
    /// Sent at the end of every timeline interval, until the thread has no request left.
    Interval {
        worker_index: usize,
        statistics: Box<Statistics>,
        pending_count: u64,
    },
    LoadFinished {
        worker_index: usize,
        statistics: Box<Statistics>,
        /// By tenant index.
        last_payment_offsets: Vec<(usize, Option<Duration>)>,
    },
    TenantAudited {
        name: String,
        result: Result<u64, QueryError>,
    },
    Failed(anyhow::Error),
}

pub struct Worker {
    plan: Arc<Plan>,
    index: usize,
    lane_index: usize,
    /// This thread's tenants, by tenant index.
    tenants: BTreeMap<usize, Rc<Tenant>>,
    recorder: Rc<Recorder>,
    events: UnboundedSender<Event>,
}

impl Worker {
    pub fn new(plan: Arc<Plan>, worker_index: usize, events: UnboundedSender<Event>) -> Self {
        let stride = plan.worker_count / plan.lane_count;
        let (first_tenant, lane_index) = (worker_index % stride, worker_index / stride);
        let databases = plan.shard.list_tenants().zip(plan.urls.iter().zip(&plan.models));
        let tenant_count = plan.shard.total_databases;
        let mean_weight =
            Schedule::new(&plan.options, tenant_count).get_total_weight() / tenant_count as f64;
        let create_tenant = |(index, (url, model)): (usize, (_, &OnceLock<_>))| {
            let dataset = plan.options.describe_dataset(index, mean_weight);
            let model = Arc::clone(model.get_or_init(|| Arc::new(SharedModel::new(dataset))));
            (index, Rc::new(Tenant::new(model, url, &plan.options, &plan.dark_gateways)))
        };
        let tenants = databases.skip(first_tenant).step_by(stride).map(create_tenant).collect();
        let recorder = Rc::new(Recorder::new(plan.options.warm_up));
        Self { plan, index: worker_index, lane_index, tenants, recorder, events }
    }

    /// Prepares the tenants, then executes `commands` until that channel closes.
    pub async fn run(self, mut commands: UnboundedReceiver<Command>) -> anyhow::Result<()> {
        self.prepare_tenants().await?;
        while let Some(command) = commands.recv().await {
            match command {
                Command::SendLoad { start } => self.run_load(start).await?,
                Command::Audit if self.lane_index > 0 => {}
                Command::Audit => self.audit_tenants().await,
            }
        }
        Ok(())
    }

    fn send_event(&self, event: Event) {
        // If the receiver is gone, this thread is being cancelled.
        let _ = self.events.send(event);
    }

    fn create_schedule(&self) -> Schedule {
        Schedule::new(&self.plan.options, self.plan.shard.total_databases)
    }

    /// Returns this lane's part of the pool of the tenant with `rank`.
    fn get_pool_size(&self, schedule: &Schedule, rank: usize) -> usize {
        ((schedule.get_pool_size(rank) + self.lane_index) / self.plan.lane_count).max(1)
    }

    fn get_maintenance_concurrency(&self) -> usize {
        MAINTENANCE_CONCURRENCY.div_ceil(self.plan.worker_count)
    }

    async fn prepare_tenants(&self) -> anyhow::Result<()> {
        let schedule = &self.create_schedule();
        let prepare_tenant = |(&index, tenant): (&usize, &Rc<Tenant>)| {
            let tenant = tenant.clone();
            async move {
                let result = tenant
                    .prepare(
                        self.get_pool_size(schedule, index),
                        self.plan.options.reuse,
                        &self.recorder,
                    )
                    .await;
                result.with_context(|| format!("cannot prepare database {:?}", tenant.name))?;
                self.send_event(Event::TenantPrepared);
                Ok(())
            }
        };
        let tenants = stream::iter(&self.tenants).map(Ok);
        tenants.try_for_each_concurrent(self.get_maintenance_concurrency(), prepare_tenant).await
    }

    async fn audit_tenants(&self) {
        stream::iter(self.tenants.values())
            .for_each_concurrent(self.get_maintenance_concurrency(), |tenant| async {
                let result = tenant.audit().await;
                self.send_event(Event::TenantAudited { name: tenant.name.clone(), result });
            })
            .await;
    }

    async fn run_load(&self, start: Instant) -> anyhow::Result<()> {
        self.recorder.set_start(start);
        let (result, (), ()) = tokio::join!(
            self.submit_requests(start),
            self.resize_pools(start),
            self.report_intervals(start)
        );
        result?;
        for tenant in self.tenants.values() {
            tenant.resize_pool(0, &self.recorder);
        }
        self.send_event(Event::LoadFinished {
            worker_index: self.index,
            statistics: Box::new(self.recorder.total.take()),
            last_payment_offsets: self
                .tenants
                .iter()
                .map(|(&index, tenant)| (index, tenant.last_payment_offset.get()))
                .collect(),
        });
        Ok(())
    }

    async fn submit_requests(&self, start: Instant) -> anyhow::Result<()> {
        let mut timer = PreciseTimer::new()?;
        for request in self.create_schedule().skip(self.lane_index).step_by(self.plan.lane_count) {
            let Some(tenant) = self.tenants.get(&request.tenant_index) else { continue };
            // Counted before the wait, so that a thread that runs late does not appear finished.
            self.recorder.start_request();
            timer.sleep_until(start + request.offset).await?;
            tenant.submit(request);
        }
        Ok(())
    }

    /// Follows the hot spot: pools grow shortly before it moves, and shrink when it has moved.
    async fn resize_pools(&self, start: Instant) {
        let options = &self.plan.options;
        let schedule = self.create_schedule();
        let mut ranking = Ranking::new(options, self.plan.shard.total_databases);
        let mut get_pool_sizes = |offset| {
            let mut sizes = vec![0; self.plan.shard.total_databases];
            for (rank, tenant_index) in ranking.advance_to(offset).iter().enumerate() {
                sizes[*tenant_index] = self.get_pool_size(&schedule, rank);
            }
            sizes
        };
        let mut old_sizes = get_pool_sizes(Duration::ZERO);
        let move_offsets = (1..).map(|period_index| options.hot_spot_period * period_index);
        for offset in move_offsets.take_while(|offset| *offset < options.get_load_duration()) {
            let new_sizes = get_pool_sizes(offset);
            tokio::time::sleep_until((start + offset - POOL_LEAD_TIME).into()).await;
            for (&index, tenant) in &self.tenants {
                tenant.resize_pool(old_sizes[index].max(new_sizes[index]), &self.recorder);
            }
            tokio::time::sleep_until((start + offset).into()).await;
            for (&index, tenant) in &self.tenants {
                tenant.resize_pool(new_sizes[index], &self.recorder);
            }
            old_sizes = new_sizes;
        }
    }

    async fn report_intervals(&self, start: Instant) {
        let options = &self.plan.options;
        for index in 0.. {
            let end_offset = options.interval * (index + 1);
            tokio::time::sleep_until((start + end_offset).into()).await;
            let pending_count = self.recorder.get_pending_count();
            let statistics = Box::new(self.recorder.interval.take());
            self.send_event(Event::Interval {
                worker_index: self.index,
                statistics,
                pending_count,
            });
            if end_offset >= options.get_load_duration() && pending_count == 0 {
                return;
            }
        }
    }
}
