//! Compares each operator with PostgreSQL, in memory and with temporary files.

use std::path::{Path, PathBuf};

use celldb_sql_executor::testing::TestSession;
use celldb_sql_planner::PlanOptions;

use crate::conformance::check_file;

/// `OPERATOR_CASES` may name another file with recorded answers.
fn check_answers(configure: fn(&mut PlanOptions)) {
    let default_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sql/operators.sql");
    let path = std::env::var_os("OPERATOR_CASES").map_or(default_path, PathBuf::from);
    for (memory_bytes, should_spill) in [(1, true), (2000, true), (32 << 20, false)] {
        let mut session = TestSession::new("");
        configure(&mut session.plan_options);
        session.limit_memory(memory_bytes);
        let (_, different_count) = check_file(&path, &mut session);
        assert_eq!(different_count, 0, "with {memory_bytes} bytes per operator");
        assert_eq!(session.space.get_spilled_bytes() > 0, should_spill);
    }
}

#[test]
fn runs_default_plans() {
    check_answers(|_| {});
}

#[test]
fn runs_hash_plans() {
    check_answers(|options| {
        options.enable_nested_loop = false;
        options.enable_merge_join = false;
        options.enable_index_scan = false;
    });
}

#[test]
fn runs_sorted_plans() {
    check_answers(|options| {
        options.enable_nested_loop = false;
        options.enable_hash_join = false;
        options.enable_hash_aggregate = false;
    });
}

#[test]
fn runs_index_plans_and_subplans() {
    check_answers(|options| {
        options.enable_sequential_scan = false;
        options.enable_sort = false;
        options.enable_hash_join = false;
        options.enable_merge_join = false;
        options.enable_decorrelation = false;
    });
}
