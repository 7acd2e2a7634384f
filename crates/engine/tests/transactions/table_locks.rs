//! Pinned transactions beside the writers of other tables.

use crate::harness::run_test;

const LOAD_NOTES: &str = "BEGIN; INSERT INTO notes SELECT generate_series(1, 21000)";

#[test]
fn writer_that_has_failed_to_regain_a_table_does_not_commit_without_it() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE notes (id int PRIMARY KEY)");
        let [loader] = fixture.begin(LOAD_NOTES);
        let [writer] = fixture.begin("BEGIN; DELETE FROM accounts WHERE id = 1; SAVEPOINT");
        let insert = writer.start_blocked("INSERT INTO notes VALUES (0)");
        loader.run_all("UPDATE accounts SET balance = 2 WHERE id = 2");
        assert_eq!(insert.finish(), "55P03");
        writer.run_all("ROLLBACK TO");
        assert_eq!(writer.start_blocked("DELETE FROM accounts WHERE id = 2").finish(), "55P03");
        writer.run_all("ROLLBACK TO");
        let commit = writer.start_blocked("COMMIT");
        loader.run_all("COMMIT");
        assert_eq!(commit.finish(), "COMMIT");
        assert_eq!(fixture.get_balances(), "2, 100");
    });
}
