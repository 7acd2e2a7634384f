//! Compares the meaning of unusual combinations of clauses with PostgreSQL's.

use std::path::Path;

use celldb_sql_executor::testing::TestSession;

use crate::conformance::check_file;

#[test]
fn binds_as_postgres_does() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sql/binding.sql");
    let (_, different_count) = check_file(&path, &mut TestSession::new(""));
    assert_eq!(different_count, 0);
}
