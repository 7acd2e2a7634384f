//! Parameters of the history workload.

use std::time::Duration;

use anyhow::ensure;

use crate::arguments::{get_default_arguments, parse_seconds};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Isolation {
    Serializable,
    RepeatableRead,
    ReadCommitted,
}

impl Isolation {
    pub(super) fn get_settings(self) -> &'static [(&'static str, &'static str)] {
        const NAME: &str = "default_transaction_isolation";
        match self {
            Self::Serializable => &[(NAME, "serializable")],
            Self::RepeatableRead => &[(NAME, "repeatable read")],
            Self::ReadCommitted => &[(NAME, "read committed")],
        }
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct HistoryOptions {
    /// Concurrent clients per database, spread over the hosts of its URL
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub clients: u16,
    /// Mean seconds that a client pauses between transactions
    #[arg(long, default_value = "0.02", value_parser = parse_seconds)]
    pub pause: Duration,
    /// Seconds without a response before a transaction's outcome counts as unknown
    #[arg(long, default_value = "5", value_parser = parse_seconds)]
    pub response_timeout: Duration,
    /// The level to request. The check is always for strict serializability, so the weaker levels
    /// show that the checker finds anomalies
    #[arg(long, default_value = "serializable")]
    pub isolation: Isolation,
    /// Seed of the transactions and of the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl Default for HistoryOptions {
    fn default() -> Self {
        get_default_arguments()
    }
}

impl HistoryOptions {
    pub(super) fn validate(&self) -> anyhow::Result<()> {
        ensure!(!self.response_timeout.is_zero(), "--response-timeout must be greater than 0");
        Ok(())
    }
}
