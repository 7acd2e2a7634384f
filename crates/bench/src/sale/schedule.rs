//! The open-loop request schedule: Poisson arrivals over Zipf-distributed tenants.
//!
//! Every thread generates the whole schedule and sends its own tenants' requests, so the workload
//! depends on the seed and not on the thread count.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::SaleOptions;

/// The number of top ranks that move to other tenants in each hot-spot period.
const MOVING_RANK_COUNT: usize = 4;
/// With cold data, those ranks move only among this many of the largest tenants.
const COLD_CANDIDATE_COUNT: usize = 8;
/// The mean latency, in seconds, up to which a default pool sustains its tenant's rate.
const POOL_LATENCY_SECONDS: f64 = 0.015;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    PipelinedPayment,
    InteractivePayment,
    ReadBalance,
    ReadPayment,
    ReadLedger,
}

impl Operation {
    pub fn is_payment(self) -> bool {
        matches!(self, Self::PipelinedPayment | Self::InteractivePayment)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Request {
    /// The scheduled time, from the start of the load.
    pub offset: Duration,
    pub tenant_index: usize,
    pub operation: Operation,
    /// Random bits that select the row of a look-up.
    pub selector: u64,
}

/// The order of tenants by load, which changes every hot-spot period.
pub struct Ranking {
    random: SmallRng,
    period_index: u128,
    period: Duration,
    /// The number of top ranks from which a tenant can become hot.
    candidate_count: usize,
    tenant_by_rank: Vec<usize>,
}

impl Ranking {
    pub fn new(options: &SaleOptions, tenant_count: usize) -> Self {
        Self {
            random: SmallRng::seed_from_u64(!options.seed),
            period_index: 0,
            period: options.hot_spot_period,
            candidate_count: if options.cold {
                COLD_CANDIDATE_COUNT.min(tenant_count)
            } else {
                tenant_count
            },
            tenant_by_rank: (0..tenant_count).collect(),
        }
    }

    /// Returns the tenants at `offset`, busiest first. `offset` must not decrease between calls.
    pub fn advance_to(&mut self, offset: Duration) -> &[usize] {
        while self.period_index < offset.as_micros() / self.period.as_micros() {
            self.period_index += 1;
            for rank in 0..MOVING_RANK_COUNT.min(self.candidate_count) {
                self.tenant_by_rank
                    .swap(rank, self.random.random_range(rank..self.candidate_count));
            }
        }
        &self.tenant_by_rank
    }
}

/// An iterator over the requests of a run, in time order.
pub struct Schedule {
    options: SaleOptions,
    random: SmallRng,
    ranking: Ranking,
    /// Element `rank` is the sum of `1 / (r + 1)` over ranks `r` up to `rank`.
    cumulative_weights: Vec<f64>,
    next_arrival: Duration,
    probe_count: u64,
    last_payment_offsets: Vec<Option<Duration>>,
}

impl Schedule {
    pub fn new(options: &SaleOptions, tenant_count: usize) -> Self {
        let cumulative_weights = (1..=tenant_count).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        });
        Self {
            options: options.clone(),
            random: SmallRng::seed_from_u64(options.seed),
            ranking: Ranking::new(options, tenant_count),
            cumulative_weights: cumulative_weights.collect(),
            next_arrival: Duration::ZERO,
            probe_count: 0,
            last_payment_offsets: vec![None; tenant_count],
        }
    }

    /// Returns the number of connections for the tenant of zero-based `rank`.
    pub fn get_pool_size(&self, rank: usize) -> usize {
        let top_rate = self.options.get_rate(self.get_tenant_count()) / self.get_total_weight();
        // Little's law gives the mean number of requests in flight. Add two standard deviations.
        let [top_size, size] = [0, rank].map(|rank| {
            let mean = top_rate / (rank as f64 + 1.0) * POOL_LATENCY_SECONDS;
            mean + 2.0 * mean.sqrt()
        });
        self.options.pool_size.map_or(size, |limit| size / top_size * f64::from(limit)).ceil()
            as usize
    }

    fn get_tenant_count(&self) -> usize {
        self.cumulative_weights.len()
    }

    pub fn get_total_weight(&self) -> f64 {
        self.cumulative_weights[self.get_tenant_count() - 1]
    }

    /// Probes visit the tenants in turn, each once per probe period.
    fn get_next_probe_offset(&self) -> Duration {
        self.options.probe_period.mul_f64(self.probe_count as f64 / self.get_tenant_count() as f64)
    }

    fn generate_probe(&mut self) -> Option<Request> {
        let offset = self.get_next_probe_offset();
        let tenant_index = (self.probe_count % self.get_tenant_count() as u64) as usize;
        self.probe_count += 1;
        let last_payment = self.last_payment_offsets[tenant_index].unwrap_or_default();
        let operation = Operation::PipelinedPayment;
        (offset >= last_payment + self.options.probe_period).then_some(Request {
            offset,
            tenant_index,
            operation,
            selector: 0,
        })
    }

    fn generate_arrival(&mut self) -> Request {
        let offset = self.next_arrival;
        let base_rate =
            self.options.get_rate(self.get_tenant_count()) * self.options.get_ramp_factor(offset);
        let rate = self.options.get_surge_rate(offset).unwrap_or(base_rate);
        self.next_arrival +=
            Duration::from_secs_f64((1.0 - self.random.random::<f64>()).ln().abs() / rate);
        let weight = self.random.random_range(0.0..self.get_total_weight());
        let rank = self.cumulative_weights.partition_point(|sum| *sum < weight);
        let tenant_index = self.ranking.advance_to(offset)[rank];
        let operation = self.choose_operation();
        if operation.is_payment() {
            self.last_payment_offsets[tenant_index] = Some(offset);
        }
        Request { offset, tenant_index, operation, selector: self.random.random() }
    }

    fn choose_operation(&mut self) -> Operation {
        const LOOKUPS: [Operation; 3] =
            [Operation::ReadBalance, Operation::ReadPayment, Operation::ReadLedger];
        if !self.options.hot_tenant && self.random.random_ratio(4, 5) {
            LOOKUPS[self.random.random_range(0..LOOKUPS.len())]
        } else if self.random.random_ratio(self.options.interactive_percent.into(), 100) {
            Operation::InteractivePayment
        } else {
            Operation::PipelinedPayment
        }
    }
}

impl Iterator for Schedule {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let end = self.options.get_load_duration();
        while self.get_next_probe_offset() < self.next_arrival.min(end) {
            if let Some(probe) = self.generate_probe() {
                return Some(probe);
            }
        }
        (self.next_arrival < end).then(|| self.generate_arrival())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ramp_up_lowers_only_its_part_of_the_warm_up() {
        let [ramp_up, warm_up, duration] = [2, 4, 2].map(Duration::from_secs);
        let options =
            SaleOptions { rate: Some(1e4), ramp_up, warm_up, duration, ..SaleOptions::default() };
        let mut counts = [0_usize; 3];
        for request in Schedule::new(&options, 10) {
            counts[request.offset.as_secs() as usize / 2] += 1;
        }
        for (count, expected_count) in counts.into_iter().zip([11_000, 20_000, 20_000]) {
            assert!(count.abs_diff(expected_count) < 600, "{counts:?}");
        }
    }

    fn generate_requests(rate: f64, tenant_count: usize) -> Vec<Request> {
        let options =
            SaleOptions { rate: Some(rate), warm_up: Duration::ZERO, ..SaleOptions::default() };
        Schedule::new(&options, tenant_count).collect()
    }

    fn count_by_tenant(requests: &[Request], period_index: u64) -> Vec<usize> {
        let mut counts = vec![0; 100];
        for request in
            requests.iter().filter(|request| request.offset.as_secs() / 10 == period_index)
        {
            counts[request.tenant_index] += 1;
        }
        counts
    }

    fn assert_near(actual: usize, expected: f64) {
        assert!((actual as f64 / expected - 1.0).abs() < 0.05, "{actual} is not near {expected}");
    }

    #[test]
    fn generates_rate_and_mix_of_sale() {
        let requests = generate_requests(10_000.0, 100);
        assert!(requests.is_sorted_by_key(|request| request.offset));
        let count =
            |operation| requests.iter().filter(|request| request.operation == operation).count();
        assert_near(requests.len(), 300_000.0);
        assert_near(count(Operation::PipelinedPayment), 30_000.0);
        assert_near(count(Operation::InteractivePayment), 30_000.0);
        assert_near(count(Operation::ReadLedger), 80_000.0);
    }

    #[test]
    fn applies_surge_rate_in_middle_third() {
        let options =
            SaleOptions { rate: Some(2000.0), surge_rate: Some(6000.0), ..SaleOptions::default() };
        let mut counts = [0; 3];
        for request in Schedule::new(&options, 10) {
            if let Some(offset) = request.offset.checked_sub(options.warm_up) {
                counts[offset.as_secs() as usize / 10] += 1;
            }
        }
        for (count, expected) in counts.into_iter().zip([20_000.0, 60_000.0, 20_000.0]) {
            assert_near(count, expected);
        }
    }

    #[test]
    fn follows_zipf_distribution_with_moving_hot_spot() {
        let requests = generate_requests(10_000.0, 100);
        let [first, second] = [0, 1].map(|period_index| count_by_tenant(&requests, period_index));
        let top_count = 100_000.0 / 5.187; // The 100th harmonic number.
        assert_near(first[0], top_count);
        assert_near(first[3], top_count / 4.0);
        assert_near(*second.iter().max().unwrap(), top_count);
        assert!(second[0] < first[0] / 3);
    }

    #[test]
    fn cold_data_has_18_million_payments_and_its_hot_spot_among_the_largest() {
        let options = SaleOptions { cold: true, history: 4500, ..SaleOptions::default() };
        let mean_weight = Schedule::new(&options, 4000).get_total_weight() / 4000.0;
        let get_size = |index| options.describe_dataset(index, mean_weight).history_count;
        assert!((18_000_000..18_004_000).contains(&(0..4000).map(get_size).sum::<u32>()));
        assert_near(get_size(0) as usize, 100.0 * f64::from(get_size(99)));
        let mut ranking = Ranking::new(&options, 4000);
        let hot_tenants =
            (0..100).map(|period| ranking.advance_to(options.hot_spot_period * period)[0]);
        assert!(std::collections::BTreeSet::from_iter(hot_tenants).into_iter().eq(0..8));
    }

    #[test]
    fn sends_payment_to_every_tenant_within_two_probe_periods() {
        let mut last_offsets = vec![Duration::ZERO; 500];
        for request in generate_requests(20.0, 500) {
            if request.operation.is_payment() {
                let previous =
                    std::mem::replace(&mut last_offsets[request.tenant_index], request.offset);
                assert!(request.offset - previous <= Duration::from_secs(10));
            }
        }
        assert!(last_offsets.iter().all(|offset| *offset >= Duration::from_secs(20)));
    }
}
