//! Switches that force other plans. No result depends on them, which is what tests use them to check.

/// A disabled method is still used where nothing else can run the statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlanOptions {
    pub enable_sequential_scan: bool,
    /// Also governs look-ups in the system catalogs, and increments.
    pub enable_index_scan: bool,
    pub enable_nested_loop: bool,
    /// Also governs the hash tables of subqueries.
    pub enable_hash_join: bool,
    pub enable_merge_join: bool,
    pub enable_hash_aggregate: bool,
    pub enable_sort: bool,
    pub enable_join_reordering: bool,
    pub enable_decorrelation: bool,
    /// All rules that move operators or conditions.
    pub enable_rewrites: bool,
}

impl Default for PlanOptions {
    fn default() -> Self {
        Self {
            enable_sequential_scan: true,
            enable_index_scan: true,
            enable_nested_loop: true,
            enable_hash_join: true,
            enable_merge_join: true,
            enable_hash_aggregate: true,
            enable_sort: true,
            enable_join_reordering: true,
            enable_decorrelation: true,
            enable_rewrites: true,
        }
    }
}

impl PlanOptions {
    /// `is_on` gives the value of one of PostgreSQL's settings.
    pub fn from_settings(is_on: impl Fn(&str) -> bool) -> Self {
        Self {
            enable_sequential_scan: is_on("enable_seqscan"),
            enable_index_scan: is_on("enable_indexscan"),
            enable_nested_loop: is_on("enable_nestloop"),
            enable_hash_join: is_on("enable_hashjoin"),
            enable_merge_join: is_on("enable_mergejoin"),
            enable_hash_aggregate: is_on("enable_hashagg"),
            enable_sort: is_on("enable_sort"),
            ..Self::default()
        }
    }
}
