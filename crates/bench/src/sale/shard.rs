//! The division of one sale among several load generator processes.

use anyhow::ensure;
use serde::Serialize;

/// One process's share of the tenants.
///
/// Every process generates the whole schedule from the same seed, so together they send exactly
/// the requests that one process would.
#[derive(Clone, Copy, Debug, clap::Args, Serialize)]
#[group(requires_all = ["shard_index", "shard_count", "total_databases"])]
pub struct Shard {
    /// The URLs are those of databases INDEX, INDEX + COUNT and so on, counted from 0
    #[arg(long, value_name = "INDEX", required = false)]
    pub shard_index: usize,
    /// Processes that run the sale together, with the same workload options
    #[arg(long, value_name = "COUNT", required = false)]
    pub shard_count: usize,
    /// Databases of all processes together
    #[arg(long, value_name = "N", required = false)]
    pub total_databases: usize,
}

impl Shard {
    /// Returns the only shard of a sale on `total_databases` databases.
    pub fn cover_all(total_databases: usize) -> Self {
        Self { shard_index: 0, shard_count: 1, total_databases }
    }

    /// Returns the tenant index of each of this process's URLs.
    pub fn list_tenants(self) -> impl ExactSizeIterator<Item = usize> {
        (self.shard_index..self.total_databases).step_by(self.shard_count)
    }

    pub fn validate(self, url_count: usize) -> anyhow::Result<()> {
        ensure!(
            self.shard_index < self.shard_count,
            "--shard-index must be less than --shard-count"
        );
        let expected_count = self.list_tenants().len();
        ensure!(
            url_count == expected_count,
            "the shard needs {expected_count} URLs, not {url_count}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_shard(shard_index: usize) -> Shard {
        Shard { shard_index, shard_count: 3, total_databases: 7 }
    }

    #[test]
    fn assigns_each_tenant_to_one_shard() {
        let tenants = [0, 1, 2].map(|index| Vec::from_iter(create_shard(index).list_tenants()));
        assert_eq!(tenants, [vec![0, 3, 6], vec![1, 4], vec![2, 5]]);
    }

    #[test]
    fn rejects_wrong_index_and_url_count() {
        let get_error = |index| create_shard(index).validate(3).unwrap_err().to_string();
        assert_eq!(get_error(3), "--shard-index must be less than --shard-count");
        assert_eq!(get_error(1), "the shard needs 2 URLs, not 3");
    }
}
