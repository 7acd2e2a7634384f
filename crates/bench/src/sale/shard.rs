//! The division of one sale among several load generator processes.

use std::str::FromStr;

use anyhow::{Context, ensure};
use serde::Serialize;

/// One process's share of the tenants: every `count`-th, from `index` on.
///
/// Every process generates the whole schedule from the same seed, so together they send exactly
/// the requests that one process would.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Default for Shard {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl Shard {
    /// Returns the indexes of this shard's tenants, out of `tenant_count`.
    pub fn list_tenants(self, tenant_count: usize) -> impl ExactSizeIterator<Item = usize> {
        (self.index..tenant_count).step_by(self.count)
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    /// Parses `INDEX/COUNT`.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT, such as 0/4")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count, "the index {index} must be less than the count {count}");
        Ok(Self { index, count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assigns_each_tenant_to_one_shard() {
        let list_tenants =
            |text: &str| Vec::from_iter(text.parse::<Shard>().unwrap().list_tenants(7));
        assert_eq!(
            ["0/3", "1/3", "2/3"].map(list_tenants),
            [vec![0, 3, 6], vec![1, 4], vec![2, 5]]
        );
    }

    #[test]
    fn rejects_index_outside_count() {
        let error = "0/0".parse::<Shard>().unwrap_err();
        assert_eq!(error.to_string(), "the index 0 must be less than the count 0");
    }
}
