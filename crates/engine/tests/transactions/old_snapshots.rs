//! Snapshots that outlive more changes than the memory for old page versions holds.

use std::path::PathBuf;

use celldb_engine::EngineOptions;

use crate::harness::{Fixture, run_test_with_options, sleep};

const SNAPSHOT_BYTES: usize = 256 << 10;
const SUM_FEES: &str = "SELECT sum(fee) FROM payments";
const BEGIN_REPORT: &str = "BEGIN READ ONLY; SELECT count(*) FROM accounts";

/// The table `payments` has 8 MB, which is more than may wait for the disk.
fn run_snapshot_test(temporary_directory: PathBuf, test: impl FnOnce(Fixture) + 'static) {
    let options = EngineOptions {
        snapshot_bytes: SNAPSHOT_BYTES,
        page_cache_bytes: 1 << 20,
        max_transaction_bytes: 4 << 20,
        temporary_directory,
        ..EngineOptions::default()
    };
    run_test_with_options(options, |fixture| {
        fixture.connect().run_all(
            "CREATE TABLE payments (id int PRIMARY KEY, fee int, body text);
             INSERT INTO payments SELECT id, 0, repeat('x', 900) FROM generate_series(0, 7999) id",
        );
        test(fixture);
    });
}

fn increase_fees(fixture: &Fixture) {
    for id in (0..8000).step_by(100) {
        let update =
            format!("UPDATE payments SET fee = fee + 1 WHERE id BETWEEN {id} AND {id} + 99");
        fixture.connect().run_all(&update);
        assert!(fixture.engine.get_statistics().snapshot_bytes <= SNAPSHOT_BYTES);
        // Virtual time passes only once the writes to the disk have ended.
        sleep(std::time::Duration::from_millis(1));
    }
}

#[test]
fn reports_keep_their_snapshots_beside_a_backfill() {
    run_snapshot_test(std::env::temp_dir(), |fixture| {
        let reports = [(); 3].map(|()| {
            let [report] = fixture.begin(BEGIN_REPORT);
            increase_fees(&fixture);
            report
        });
        assert_eq!(reports.map(|report| report.run(SUM_FEES)), ["0", "8000", "16000"]);
        assert_eq!(fixture.run(SUM_FEES), "24000");
    });
}

#[test]
fn snapshot_expires_if_the_node_has_no_scratch_disk() {
    let directory = tempfile::tempdir().unwrap();
    run_snapshot_test(directory.path().join("missing"), |fixture| {
        let [report] = fixture.begin(BEGIN_REPORT);
        increase_fees(&fixture);
        assert_eq!([report.run(SUM_FEES), fixture.run(SUM_FEES)], ["40001", "8000"]);
    });
}

#[test]
fn idle_reader_of_another_database_expires_no_snapshot() {
    run_snapshot_test(std::env::temp_dir(), |archive| {
        let shop = Fixture::create(&archive.engine);
        shop.connect().run_all(
            "CREATE TABLE payments (id int PRIMARY KEY, fee int, body text);
             INSERT INTO payments SELECT id, 0, repeat('x', 3000) FROM generate_series(0, 99) id",
        );
        let [idle_reader] = archive.begin(BEGIN_REPORT);
        let mut ids = 0..;
        while archive.engine.get_statistics().snapshot_bytes < SNAPSHOT_BYTES {
            let id = ids.next().unwrap();
            archive.connect().run_all(&format!("UPDATE payments SET fee = 1 WHERE id = {id}"));
        }
        let reports: [_; 20] = std::array::from_fn(|id| {
            let [report] = shop.begin(BEGIN_REPORT);
            shop.connect().run_all(&format!("UPDATE payments SET fee = 1 WHERE id = {id}"));
            assert!(shop.engine.get_statistics().snapshot_bytes <= SNAPSHOT_BYTES);
            report
        });
        let expected_sums = std::array::from_fn(|sum| sum.to_string());
        assert_eq!(reports.map(|report| report.run(SUM_FEES)), expected_sums);
        assert_eq!(idle_reader.run(SUM_FEES), "0");
    });
}
