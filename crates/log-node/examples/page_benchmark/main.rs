//! Measures the page path of three replicas under the cold sale, without a network or SQL.
//!
//! The defaults are a third of a full cell, which is what three of nine log nodes serve.

mod replicas;
mod usage;
mod workload;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use celldb_protocol::page::{FetchedPages, get_page_lsn, verify_page};
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{BootId, DatabaseId, Lsn, NodeId, PAGE_SIZE, PageNumber};
use celldb_storage::{FetchToken, PageCommand, PageOptions};
use clap::Parser;
use metrics_exporter_prometheus::PrometheusBuilder;
use rand::Rng;
use slab::Slab;

use crate::replicas::Replicas;
use crate::workload::{Workload, get_group};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAYMENT_SHARE: f64 = 0.2;
/// The mean numbers of cold pages.
const PAYMENT_PAGE_COUNT: f64 = 3.3;
const LOOKUP_PAGE_COUNT: f64 = 0.9;
/// Further requests are refused.
const MAX_RUNNING_REQUEST_COUNT: usize = 4096;
const MAX_WAITING_LOAD_RECORD_COUNT: usize = 48;

#[derive(Parser)]
struct Arguments {
    /// The data goes to a temporary directory in this one, which must be on a block device.
    directory: PathBuf,
    #[arg(long, default_value_t = 1333)]
    databases: usize,
    #[arg(long, default_value_t = 433_000)]
    pages: usize,
    /// Requests per second.
    #[arg(long, default_value_t = 13_333)]
    rate: u32,
    /// Per replica.
    #[arg(long, default_value_t = 8)]
    memory_mib: usize,
    /// How many of the three replicas serve fetches.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    sources: u8,
    /// Empty the third replica after the warm-up, and measure until it has copied all pages.
    #[arg(long)]
    copy: bool,
    #[arg(long, default_value_t = 40)]
    warm_up_seconds: u32,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
}

struct Request {
    scheduled_time: Instant,
    database_index: usize,
    is_payment: bool,
    /// Each with its LSN when it was requested.
    pages: Vec<(PageNumber, Lsn)>,
    reply_count: usize,
    is_refused: bool,
}

struct Benchmark {
    arguments: Arguments,
    workload: Workload,
    replicas: Replicas,
    requests: Slab<Request>,
    latencies: Vec<Duration>,
}

impl Benchmark {
    fn load_databases(&mut self) -> anyhow::Result<()> {
        for database_index in 0..self.arguments.databases {
            while let Some(record) = self.workload.grow_database(database_index) {
                self.replicas.append_record(get_group(database_index), &record);
                while self.replicas.count_waiting_records() > MAX_WAITING_LOAD_RECORD_COUNT {
                    self.replicas.poll_replies()?;
                }
            }
        }
        Ok(())
    }

    fn run_one_second(&mut self) -> anyhow::Result<()> {
        let (start_time, rate) = (Instant::now(), self.arguments.rate);
        for index in 1..=rate {
            let scheduled_time = start_time + Duration::from_secs(index.into()) / rate;
            while Instant::now() < scheduled_time {
                for (token, pages) in self.replicas.poll_replies()? {
                    self.handle_reply(token, pages)?;
                }
            }
            self.start_request(scheduled_time);
        }
        Ok(())
    }

    fn start_request(&mut self, scheduled_time: Instant) {
        if self.requests.len() >= MAX_RUNNING_REQUEST_COUNT {
            return self.latencies.push(Duration::MAX);
        }
        let database_index = self.workload.choose_database();
        let (database, group) = (DatabaseId(database_index as u64), get_group(database_index));
        let is_payment = self.workload.random.random_bool(PAYMENT_SHARE);
        let mean_page_count = if is_payment { PAYMENT_PAGE_COUNT } else { LOOKUP_PAGE_COUNT };
        let (request_index, mut pages) = (self.requests.vacant_key(), Vec::new());
        for sequence in 0..(mean_page_count + self.workload.random.random::<f64>()) as u64 {
            let page_number = self.workload.choose_cold_page(database_index);
            let min_lsn =
                get_page_lsn(&self.workload.databases[database_index][page_number as usize]);
            pages.push((page_number, min_lsn));
            let token = (NodeId(request_index as u32), FetchId { boot: BootId(0), sequence });
            let fetch =
                PageCommand::Fetch { token, group, database, pages: vec![page_number], min_lsn };
            let replica_index = page_number as usize % usize::from(self.arguments.sources);
            self.replicas.submit_fetch(replica_index, group, min_lsn, fetch);
        }
        let (reply_count, is_refused) = (0, false);
        self.requests.insert(Request {
            scheduled_time,
            database_index,
            is_payment,
            pages,
            reply_count,
            is_refused,
        });
        self.finish_request_if_complete(request_index);
    }

    fn handle_reply(
        &mut self,
        token: FetchToken,
        reply: Option<FetchedPages>,
    ) -> anyhow::Result<()> {
        let request_index = token.0.0 as usize;
        let request = &mut self.requests[request_index];
        let (page_number, min_lsn) = request.pages[token.1.sequence as usize];
        request.reply_count += 1;
        request.is_refused |= reply.is_none();
        if let Some(reply) = reply {
            let page = reply.pages[0].as_ref().and_then(|page| page.as_array());
            let page = page.context("a page is missing")?;
            let is_intact =
                verify_page(page, DatabaseId(request.database_index as u64), page_number);
            ensure!(is_intact && get_page_lsn(page) >= min_lsn, "page {page_number} is wrong");
        }
        self.finish_request_if_complete(request_index);
        Ok(())
    }

    fn finish_request_if_complete(&mut self, index: usize) {
        if self.requests[index].reply_count < self.requests[index].pages.len() {
            return;
        }
        let request = self.requests.remove(index);
        if request.is_refused {
            return self.latencies.push(Duration::MAX);
        }
        self.latencies.push(request.scheduled_time.elapsed());
        if request.is_payment {
            let pages = request.pages.iter().map(|(page_number, _)| *page_number).collect();
            let record = self.workload.commit_payment(request.database_index, pages);
            self.replicas.append_record(get_group(request.database_index), &record);
        }
    }
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let Arguments { warm_up_seconds, seconds, copy, sources, .. } = arguments;
    ensure!(!copy || sources < 3, "--copy needs --sources 1 or 2");
    let metrics = PrometheusBuilder::new().install_recorder()?;
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let options = PageOptions::from_limits(arguments.memory_mib << 20, 16 << 30);
    let mut benchmark = Benchmark {
        workload: Workload::new(arguments.databases, arguments.pages),
        replicas: Replicas::start(directory.path(), &options)?,
        arguments,
        requests: Slab::new(),
        latencies: Vec::new(),
    };
    let load_start_time = Instant::now();
    benchmark.load_databases()?;
    let load_time = load_start_time.elapsed();
    (0..warm_up_seconds).try_for_each(|_| benchmark.run_one_second())?;

    benchmark.latencies.clear();
    let initial_counters = usage::read_counters(directory.path(), &metrics)?;
    let mut stored_bytes = Vec::new();
    let start_time = Instant::now();
    if copy {
        benchmark.replicas.replace_last_replica();
    }
    while stored_bytes.len() < seconds as usize && (!copy || benchmark.replicas.is_copying()) {
        benchmark.run_one_second()?;
        stored_bytes.push(usage::count_allocated_bytes(directory.path())? as f64);
    }

    let mut latencies = benchmark.latencies;
    latencies.sort_unstable();
    let served_count = latencies.partition_point(|latency| *latency < Duration::MAX);
    for (name, value) in usage::read_counters(directory.path(), &metrics)? {
        let increase = value - initial_counters[&name];
        if increase > 0.0 {
            println!("{name} per request: {:.3}", increase / served_count as f64);
        }
    }
    let page_count: usize = benchmark.workload.databases.iter().map(Vec::len).sum();
    let ratios = stored_bytes.iter().map(|bytes| bytes / (page_count * PAGE_SIZE) as f64);
    let (mean, peak) =
        (ratios.clone().sum::<f64>() / stored_bytes.len() as f64, ratios.fold(0.0, f64::max));
    println!("stored bytes per database byte: mean {mean:.2}, peak {peak:.2}");
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("served {served_count} of {} requests, p50 {p50:.1?}, p99 {p99:.1?}", latencies.len());
    println!("loaded {page_count} pages in {load_time:.1?}, measured for {} s", stored_bytes.len());
    if let Some(end_time) = benchmark.replicas.copy_end_time {
        let copied_mib = ((page_count * PAGE_SIZE) >> 20) as f64;
        println!("copied {:.0} MiB/s", copied_mib / (end_time - start_time).as_secs_f64());
    }
    Ok(())
}
