//! The recent samples of one node's tables. A sample takes a page for each row, so it is kept until
//! its table's size has changed or it is old.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use celldb_sql_catalog::Oid;
use celldb_sql_types::{SharedBorrow, Timestamp, Value};
use celldb_transaction::Row;
use hashlink::LruCache;

const CAPACITY_BYTES: usize = 16 << 20;
/// One very wide table must not displace all others.
const MAX_SAMPLE_BYTES: usize = CAPACITY_BYTES / 4;
/// Updates change a distribution without changing the row count.
const MAX_AGE_MICROSECONDS: u64 = 300_000_000;
const MAX_ROW_COUNT_CHANGE: f64 = 0.2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SampleKey {
    pub database_name: String,
    /// Determines the columns of the rows.
    pub catalog_hash: u128,
    pub table_id: Oid,
}

pub struct SampleCache(Mutex<Samples>);

struct Samples {
    entries: LruCache<SampleKey, Sample>,
    total_bytes: usize,
}

struct Sample {
    rows: Arc<[Row]>,
    byte_count: usize,
    table_row_count: f64,
    time: Timestamp,
}

impl Default for SampleCache {
    fn default() -> Self {
        Self(Mutex::new(Samples { entries: LruCache::new_unbounded(), total_bytes: 0 }))
    }
}

impl SampleCache {
    /// Returns a sample of a table that has `table_row_count` rows at `time`. `read_sample` may block.
    pub fn get_or_read(
        &self,
        key: SampleKey,
        table_row_count: f64,
        time: Timestamp,
        read_sample: impl FnOnce() -> Option<Arc<[Row]>>,
    ) -> Option<Arc<[Row]>> {
        if let Some(sample) = self.lock_samples().entries.get(&key)
            && sample.time.0.abs_diff(time.0) <= MAX_AGE_MICROSECONDS
            && (sample.table_row_count - table_row_count).abs()
                <= sample.table_row_count * MAX_ROW_COUNT_CHANGE
        {
            return Some(sample.rows.clone());
        }
        let rows = read_sample()?;
        let value_bytes: usize = rows
            .iter()
            .flat_map(|row| row.iter())
            .map(|value| size_of::<Value>() + value.get_size())
            .sum();
        let byte_count = value_bytes + size_of::<(SampleKey, Sample)>() + key.database_name.len();
        if byte_count <= MAX_SAMPLE_BYTES {
            let Samples { entries, total_bytes } = &mut *self.lock_samples();
            let replaced = entries
                .insert(key, Sample { rows: rows.clone(), byte_count, table_row_count, time });
            *total_bytes =
                *total_bytes + byte_count - replaced.map_or(0, |sample| sample.byte_count);
            while *total_bytes > CAPACITY_BYTES
                && let Some((_, evicted)) = entries.remove_lru()
            {
                *total_bytes -= evicted.byte_count;
            }
        }
        Some(rows)
    }

    fn lock_samples(&self) -> SharedBorrow<MutexGuard<'_, Samples>> {
        SharedBorrow::new(self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the cache has had to read the sample, which takes 1 MiB.
    fn is_read(cache: &SampleCache, database_name: &str, row_count: f64, time: i64) -> bool {
        let key =
            SampleKey { database_name: database_name.to_owned(), catalog_hash: 1, table_id: 1 };
        let mut is_read = false;
        cache.get_or_read(key, row_count, Timestamp(time), || {
            is_read = true;
            Some([Row::from([Value::Bytea(vec![0; 1 << 20])])].into())
        });
        is_read
    }

    #[test]
    fn replaces_the_sample_of_a_changed_table_and_an_old_one() {
        let cache = SampleCache::default();
        assert!(is_read(&cache, "shop", 1000.0, 0));
        assert!(!is_read(&cache, "shop", 1100.0, 1));
        assert!(is_read(&cache, "other", 1000.0, 1));
        assert!(is_read(&cache, "shop", 1300.0, 1));
        assert!(is_read(&cache, "shop", 1300.0, 2 + MAX_AGE_MICROSECONDS as i64));
    }

    #[test]
    fn evicts_the_least_recently_used_sample() {
        let cache = SampleCache::default();
        assert!(is_read(&cache, "busy", 1.0, 0));
        for number in 0..20 {
            assert!(is_read(&cache, &number.to_string(), 1.0, 0));
            assert!(!is_read(&cache, "busy", 1.0, 0));
        }
        assert!(is_read(&cache, "0", 1.0, 0));
    }
}
