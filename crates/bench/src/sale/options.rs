//! Parameters of the sale.

use std::time::Duration;

use anyhow::{bail, ensure};
use serde::{Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Shard;
use super::dataset::{Dataset, MERCHANT_COUNT};
use crate::arguments::{get_default_arguments, parse_seconds};

const PAYMENTS_PER_ACCOUNT: u32 = 20;
const MAX_HISTORY_COUNT: u32 = 1 << 30;

/// The workload. The defaults define the sale, and stay the same between versions.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct SaleOptions {
    /// Requests per second over all databases [default: 10 per database]
    #[arg(long)]
    pub rate: Option<f64>,
    /// Requests per second in the middle third of the duration; the default pools do not grow for it
    #[arg(long)]
    pub surge_rate: Option<f64>,
    /// Seconds of measured load
    #[arg(long, default_value = "30", value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_seconds")]
    pub duration: Duration,
    /// Seconds of verified but unmeasured load before that; 10 with --cold
    #[arg(long, default_value = "3", default_value_if("cold", "true", "10"), value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_seconds")]
    pub warm_up: Duration,
    /// Seconds at the start of the warm-up in which the rate rises from a tenth, so that empty caches
    /// leave no backlog
    #[arg(long, default_value = "0", value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_seconds")]
    pub ramp_up: Duration,
    /// Cold data: sizes follow the traffic, with a mean --history of 4500 and an account per 20
    /// payments, and the hot spot moves among the eight largest databases
    #[arg(long)]
    pub cold: bool,
    /// Continue with the data of an earlier run with the same sizes and seed, where it exists
    #[arg(long)]
    pub reuse: bool,
    /// Payments loaded into each database before the run (about 450 bytes each)
    #[arg(long, default_value_t = 100, default_value_if("cold", "true", "4500"))]
    pub history: u32,
    /// Accounts in each database
    #[arg(long, default_value_t = 100, conflicts_with = "cold")]
    pub accounts: u32,
    /// Percentage of payments that are interactive; the others are pipelined
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u8).range(..=100))]
    pub interactive_percent: u8,
    /// Send only payments, all to one merchant account of the first database
    #[arg(long)]
    pub hot_tenant: bool,
    /// Connections of the busiest database; the other pools scale with it [default: enough for a
    /// mean latency of 15 ms]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub pool_size: Option<u16>,
    /// Seconds until other databases become the busiest
    #[arg(long, default_value = "10", value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_seconds")]
    pub hot_spot_period: Duration,
    /// A database without a payment for this many seconds gets one as a probe
    #[arg(long, default_value = "5", value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_seconds")]
    pub probe_period: Duration,
    /// Connect through `celldb proxy`, which is started for each cell
    #[arg(long)]
    pub proxy: bool,
    /// Seconds to wait for a new connection's first response before trying the next host
    #[arg(long, default_value = "1", value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_seconds")]
    pub connect_timeout: Duration,
    /// Seconds without a response before the request is retried on the next host [default: the
    /// URL's `tcp_user_timeout`, with keepalive messages, or else 3]
    #[arg(long, value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_optional_seconds")]
    pub response_timeout: Option<Duration>,
    /// Seconds after its scheduled time at which a request is no longer retried and fails
    #[arg(long, default_value = "40", value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_seconds")]
    pub request_timeout: Duration,
    /// Seconds per line of the timeline
    #[arg(long, default_value = "1", value_parser = parse_seconds)]
    #[serde(serialize_with = "serialize_seconds")]
    pub interval: Duration,
    /// Load generator threads [default: one per 8,000 requests per second]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: Option<u16>,
    /// Seed of the data and of the request schedule
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The tenants that this process serves, if not all.
    #[arg(skip)]
    pub shard: Option<Shard>,
    /// Whether the timeline keeps its latency histograms.
    #[arg(skip)]
    pub keeps_histograms: bool,
}

impl Default for SaleOptions {
    fn default() -> Self {
        get_default_arguments()
    }
}

impl SaleOptions {
    /// Returns the request rate for `database_count` databases.
    pub fn get_rate(&self, database_count: usize) -> f64 {
        self.rate.unwrap_or(10.0 * database_count as f64)
    }

    /// Returns `surge_rate` if it applies at `offset` from the start of the load.
    pub(super) fn get_surge_rate(&self, offset: Duration) -> Option<f64> {
        let start = self.warm_up + self.duration / 3;
        self.surge_rate.filter(|_| (start..start + self.duration / 3).contains(&offset))
    }

    /// Returns the share of the rate that `ramp_up` allows at `offset` from the start of the load.
    pub(super) fn get_ramp_factor(&self, offset: Duration) -> f64 {
        if offset < self.ramp_up { 0.1 + 0.9 * offset.div_duration_f64(self.ramp_up) } else { 1.0 }
    }

    /// Returns the response timeout for a URL with `tcp_user_timeout`.
    pub fn get_response_timeout(&self, tcp_user_timeout: Option<Duration>) -> Duration {
        self.response_timeout.or(tcp_user_timeout).unwrap_or(Duration::from_secs(3))
    }

    /// Returns the time from the first scheduled request to the last.
    pub fn get_load_duration(&self) -> Duration {
        self.warm_up + self.duration
    }

    /// Returns the p99 objective for pipelined payments and for look-ups, on one machine.
    pub fn get_latency_objective_ms(&self) -> f64 {
        if self.cold { 20.0 } else { 10.0 }
    }

    /// Returns the data of the tenant with `index`. `mean_weight` is the mean of `1 / (index + 1)`.
    pub(super) fn describe_dataset(&self, index: usize, mean_weight: f64) -> Dataset {
        let cold_count = (f64::from(self.history) / mean_weight / (index + 1) as f64).ceil() as u32;
        let (history_count, account_count) = if self.cold {
            (
                cold_count.min(MAX_HISTORY_COUNT),
                (cold_count / PAYMENTS_PER_ACCOUNT).max(MERCHANT_COUNT + 1),
            )
        } else {
            (self.history, self.accounts)
        };
        let seed = xxh3_64_with_seed(&(index as u64).to_le_bytes(), self.seed);
        Dataset { seed, account_count, history_count, has_single_merchant: self.hot_tenant }
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        for (name, rate) in [("rate", self.rate), ("surge-rate", self.surge_rate)] {
            if let Some(rate) = rate.filter(|rate| !(0.1..=1e7).contains(rate)) {
                bail!("--{name} is {rate}; it must be from 0.1 to 10000000");
            }
        }
        ensure!(self.ramp_up <= self.warm_up, "--ramp-up must be at most --warm-up");
        ensure!(self.accounts > MERCHANT_COUNT, "--accounts must be greater than {MERCHANT_COUNT}");
        ensure!(self.history <= MAX_HISTORY_COUNT, "--history must be at most {MAX_HISTORY_COUNT}");
        for (name, value, minimum_ms) in [
            ("duration", self.duration, 100),
            ("hot-spot-period", self.hot_spot_period, 2000),
            ("probe-period", self.probe_period, 100),
            ("connect-timeout", self.connect_timeout, 10),
            ("response-timeout", self.get_response_timeout(None), 10),
            ("request-timeout", self.request_timeout, 10),
            ("interval", self.interval, 10),
        ] {
            let minimum = Duration::from_millis(minimum_ms);
            ensure!(value >= minimum, "--{name} is {value:?}; it must be at least {minimum:?}");
        }
        Ok(())
    }
}

fn serialize_optional_seconds<S: Serializer>(
    duration: &Option<Duration>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    duration.map(|duration| duration.as_secs_f64()).serialize(serializer)
}

fn serialize_seconds<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(duration.as_secs_f64())
}
