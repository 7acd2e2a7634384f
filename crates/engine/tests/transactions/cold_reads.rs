//! The pages that statements fetch, and the round trips that they wait for.

use std::time::Duration;

use celldb_engine::{Engine, EngineOptions, block_on, run_coroutine};
use tokio::task::spawn_local;

use crate::harness::{Fixture, run_test, run_test_with_options, sleep};
use crate::large_transactions::{CHECK_NOTES, CREATE_NOTES, format_insert};

/// Each account has one row in every 199, so a page of the table rarely has two of them.
const ENTRIES: &str = "
    CREATE TABLE entries (id bigserial, account int, key varchar(40) UNIQUE, note text,
        created_at timestamptz DEFAULT now());
    INSERT INTO entries (account, key, note)
    SELECT n * (n / 199 + 1) % 199, md5(n::text), 'note ' || n FROM generate_series(1, 6000) n";

/// Returns the numbers of fetches and of fetched pages.
fn count_fetches(fixture: &Fixture, statements: &str) -> (u64, u64) {
    let before = fixture.log.get_statistics();
    fixture.connect().run_all(statements);
    let after = fixture.log.get_statistics();
    (after.fetch_count - before.fetch_count, after.fetched_page_count - before.fetched_page_count)
}

/// Returns the next owner, which has the roots of `entries` and its indexes, and their last leaves.
fn create_entries(fixture: &Fixture, indexes: &str) -> Fixture {
    fixture.connect().run_all(&format!("{ENTRIES}; {indexes}"));
    let successor = fixture.take_over();
    successor.connect().run_all("INSERT INTO entries (account, key, note) VALUES (999, 'z', 'z')");
    successor
}

#[test]
fn reads_history_from_covering_index_alone() {
    run_test(|fixture| {
        let fixture = create_entries(&fixture, "CREATE INDEX ON entries (account, id)");
        for account in (10..190).step_by(10) {
            let query = format!(
                "SELECT * FROM entries WHERE account = {account} ORDER BY id DESC LIMIT 20"
            );
            let (_, page_count) = count_fetches(&fixture, &query);
            // One or two leaves, and perhaps their parent.
            assert!((1..=3).contains(&page_count), "{page_count} pages for account {account}");
        }
    });
}

#[test]
fn fetches_rows_of_index_range_together() {
    // A leaf of the index, the first row, and then the others, in two windows without a limit.
    for (clauses, fetch_count, row_count) in
        [("ORDER BY created_at DESC LIMIT 20", 3, 20), ("LIMIT 1", 2, 1), ("", 4, 31)]
    {
        run_test(move |fixture| {
            let fixture = create_entries(&fixture, "CREATE INDEX ON entries (account, created_at)");
            let query = format!("SELECT * FROM entries WHERE account = 100 {clauses}");
            let counts = count_fetches(&fixture, &query);
            assert!(counts.0 <= fetch_count && counts.1 <= row_count + 4, "{query}: {counts:?}");
        });
    }
}

#[test]
fn fetches_leaves_of_all_indexes_together() {
    run_test(|fixture| {
        // The deletion leaves room in every leaf.
        let indexes = "CREATE INDEX ON entries (account, created_at DESC);
            CREATE INDEX ON entries (note); DELETE FROM entries WHERE id % 7 = 0";
        let fixture = create_entries(&fixture, indexes);
        let insert = "INSERT INTO entries (account, key, note)
            VALUES (50, '5', 'note 2'), (150, 'b', 'note 4')";
        assert_eq!(count_fetches(&fixture, insert), (1, 6));
    });
}

#[test]
fn fetches_the_leaves_of_a_bulk_insert_in_batches() {
    let values = Vec::from_iter((0..600).map(|n| format!("('{:03x}', {n})", n * 6)));
    let select = "SELECT md5((-n)::text), n * 7 % 1000 FROM generate_series(1, 600) n";
    for source in [format!("VALUES {}", values.join(", ")), select.to_owned()] {
        let options = EngineOptions { page_cache_bytes: 6 << 20, ..EngineOptions::default() };
        run_test_with_options(options, move |fixture| {
            fixture.connect().run_all(
                "CREATE TABLE codes (code text PRIMARY KEY, owner int, id bigserial);
                 CREATE INDEX ON codes (owner, id);
                 INSERT INTO codes SELECT repeat(md5(n::text), 6), n % 1000
                 FROM generate_series(1, 30000) n",
            );
            let fixture = fixture.take_over();
            let (fetch_count, page_count) =
                count_fetches(&fixture, &format!("INSERT INTO codes {source}"));
            assert!(
                fetch_count < 200 && (600..1500).contains(&page_count),
                "{source:.6}: {fetch_count} fetches of {page_count} pages"
            );
            assert_eq!(fixture.run("SELECT count(*) FROM codes"), "30600");
        });
    }
}

#[test]
fn hits_on_a_prefetched_batch_do_not_end_the_prefetching() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE codes (code text PRIMARY KEY);
             INSERT INTO codes SELECT repeat(md5(n::text), 24) FROM generate_series(1, 20000) n",
        );
        let insert = "INSERT INTO codes SELECT md5((-n)::text) FROM generate_series(1, 1000) n";
        let (fetch_count, page_count) = count_fetches(&fixture.take_over(), insert);
        assert!(fetch_count < 100 && page_count > 1000, "{fetch_count} fetches of {page_count}");
    });
}

#[test]
fn known_issue_bulk_insert_of_volatile_keys_fetches_one_leaf_at_a_time() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE codes (code text PRIMARY KEY);
             INSERT INTO codes SELECT repeat(md5(n::text), 24) FROM generate_series(1, 5000) n",
        );
        // The keys are volatile, but the same in every run.
        let insert = "INSERT INTO codes SELECT md5((-n - floor(random()))::text)
            FROM generate_series(1, 300) n";
        let (fetch_count, page_count) = count_fetches(&fixture.take_over(), insert);
        assert!(fetch_count > 200, "{fetch_count} fetches of {page_count} pages");
    });
}

#[test]
fn bulk_insert_reports_the_error_of_its_first_failing_row() {
    run_test(|fixture| {
        let mut fixture = create_items(&fixture, "", 2000, 100);
        // Row 10 is a duplicate, and row 12 divides by zero in its key or in the input's filter.
        for (key, filter) in [("0 / (12 - n)", "true"), ("0", "0 / (12 - n) = 0")] {
            let insert = format!(
                "INSERT INTO items SELECT CASE n WHEN 10 THEN 1 ELSE 2000 + n END + {key}
                 FROM generate_series(1, 50) n WHERE {filter}"
            );
            fixture = fixture.take_over();
            let error = fixture.connect().try_run(&insert).unwrap_err();
            assert_eq!(error.state, celldb_sql_types::SqlState::UNIQUE_VIOLATION, "{insert}");
        }
    });
}

#[test]
fn splits_a_full_leaf_without_fetching_its_siblings() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE codes AS SELECT md5(n::text) AS code FROM generate_series(1, 5000) n;
             CREATE INDEX ON codes (code)",
        );
        let fixture = fixture.take_over();
        let [_, counts] = ["3", "8"].map(|digit| {
            let insert = format!("INSERT INTO codes VALUES ('{}')", digit.repeat(32));
            count_fetches(&fixture, &vec![insert; 10].join(";"))
        });
        assert_eq!(counts, (1, 1));
    });
}

#[test]
fn fetches_listed_keys_together_and_then_their_rows() {
    run_test(|fixture| {
        let fixture = create_entries(&fixture, "CREATE UNIQUE INDEX ON entries (id)");
        let keys = "SELECT id FROM entries WHERE id IN (1000, 2000, 3000)";
        assert_eq!(count_fetches(&fixture, keys), (1, 3));
        let update = "UPDATE entries SET account = 9 WHERE id IN (1500, 2500, 3500)";
        assert_eq!(count_fetches(&fixture, update), (2, 6));
    });
}

#[test]
fn opens_large_databases_of_a_known_schema_with_their_roots_alone() {
    run_test(|fixture| {
        fixture.run("INSERT INTO accounts SELECT n, n FROM generate_series(4, 20000) n");
        let first = fixture.take_over();
        assert_eq!(count_fetches(&first, "SELECT 1"), (1, 17));
        // The header, a trunk of the free list, and five roots.
        assert_eq!(count_fetches(&first.take_over(), "SELECT 1"), (1, 7));
    });
}

#[test]
fn keeps_reused_pages_through_a_scan() {
    let options = EngineOptions {
        page_cache_bytes: 1 << 20,
        time_slice: Duration::MAX,
        ..EngineOptions::default()
    };
    run_test_with_options(options, |fixture| {
        let documents = "CREATE TABLE documents AS
            SELECT n, repeat(md5(n::text), 100) AS body FROM generate_series(1, 1000) n";
        let fixture = create_entries(&fixture, documents);
        let (query, scan) = ("SELECT max(note) FROM entries", "SELECT max(body) FROM documents");
        for _ in 0..3 {
            fixture.run(query);
        }
        assert!(count_fetches(&fixture, scan).1 >= 1000);
        // The table has about 100 pages. The last few have had no independent second use.
        let (_, page_count) = count_fetches(&fixture, query);
        assert!(page_count < 25, "the scan has evicted {page_count} pages");
    });
}

#[test]
fn caches_small_databases_in_a_fraction_of_their_pages() {
    run_test(|_| {
        // Each database uses five pages.
        let page_cache_bytes = 100 * celldb_protocol::PAGE_SIZE;
        let engine = Engine::new(EngineOptions { page_cache_bytes, ..EngineOptions::default() });
        let fixtures: Vec<_> = (0..100).map(|_| Fixture::create(&engine)).collect();
        for fixture in &fixtures {
            assert_eq!(count_fetches(fixture, "UPDATE accounts SET balance = id"), (0, 0));
            assert_eq!(fixture.get_balances(), "1, 2, 3");
        }
        assert!(engine.get_statistics().page_cache_bytes <= page_cache_bytes);
    });
}

#[test]
fn commits_overtaken_transaction_without_fetching_its_pages_again() {
    let options = EngineOptions { page_cache_bytes: 256 << 10, ..EngineOptions::default() };
    run_test_with_options(options, |fixture| {
        let fixture = create_entries(&fixture, "CREATE INDEX ON entries (note)");
        let [client] = fixture.begin("BEGIN");
        client.run_all("INSERT INTO entries (account, key, note) VALUES (50, '5', 'note 2')");
        fixture.connect().run_all(
            "SELECT count(DISTINCT account) FROM entries WHERE key > 'a';
             SELECT count(DISTINCT account) FROM entries WHERE note > 'note 3';
             INSERT INTO entries (account, key, note) VALUES (999, 'zz', 'zz')",
        );
        let fetch_count = fixture.log.get_statistics().fetch_count;
        client.run_all("COMMIT");
        assert_eq!(fixture.log.get_statistics().fetch_count, fetch_count);
    });
}

#[test]
fn reuses_free_pages_unread_unless_a_snapshot_sees_their_rows() {
    let options = EngineOptions { page_cache_bytes: 256 << 10, ..EngineOptions::default() };
    run_test_with_options(options, |fixture| {
        let sum_notes = "SELECT sum(length(note)) FROM entries";
        let insert = "INSERT INTO documents VALUES (repeat('x', 40000))";
        fixture.connect().run_all(&format!("{ENTRIES}; CREATE TABLE documents (body text)"));
        let (expected_sum, fixture) = (fixture.run(sum_notes), fixture.take_over());
        let [old_reader] = fixture.begin("BEGIN");
        old_reader.run_all("SELECT count(*) FROM documents");
        fixture.connect().run_all("DELETE FROM entries");
        (0..5).for_each(|_| fixture.connect().run_all(insert));
        assert_eq!(old_reader.run(sum_notes), expected_sum);

        let fixture = fixture.take_over();
        fixture.connect().run_all(insert);
        let [new_reader] = fixture.begin("BEGIN");
        new_reader.run_all("SELECT count(*) FROM documents");
        assert_eq!(count_fetches(&fixture, insert), (0, 0));
    });
}

#[test]
fn cache_is_overcommitted_only_while_many_transactions_pin_and_fetch_pages() {
    let options = EngineOptions { page_cache_bytes: 256 << 10, ..EngineOptions::default() };
    run_test_with_options(options, |fixture| {
        fixture.connect().run_all(
            "CREATE TABLE documents (id int PRIMARY KEY, body text);
             INSERT INTO documents SELECT n, repeat('x', 3000) FROM generate_series(1, 1000) n",
        );
        let fixture = fixture.take_over();
        let sum_range = |start: usize, length: usize| {
            format!(
                "SELECT sum(length(body)) FROM documents WHERE id BETWEEN {start} AND {}",
                start + length
            )
        };
        let is_overcommitted_during_fetches = |first_id: usize| {
            let warm_client = fixture.connect();
            warm_client.run_all(&format!("BEGIN; {}", sum_range(999, 0)));
            fixture.log.set_fetches_paused(true);
            let tasks = Vec::from_iter((0..20).map(|index| {
                let (client, query) = (fixture.connect(), sum_range(first_id + 5 * index, 0));
                spawn_local(run_coroutine(move || client.run(&query)))
            }));
            sleep(Duration::from_millis(100));
            let is_overcommitted = fixture.database.is_cache_overcommitted();
            fixture.log.set_fetches_paused(false);
            tasks.into_iter().for_each(|task| assert_eq!(block_on(task).unwrap(), "3000"));
            is_overcommitted
        };
        assert!(!is_overcommitted_during_fetches(700));
        let clients: [_; 10] = fixture.begin("BEGIN");
        for (index, client) in clients.iter().enumerate() {
            client.run_all(&sum_range(50 * index, 40));
        }
        sleep(Duration::from_millis(100));
        assert!(!fixture.database.is_cache_overcommitted());
        assert!(is_overcommitted_during_fetches(850));
    });
}

#[test]
fn fetches_the_keys_of_foreign_key_checks_together() {
    run_test(|fixture| {
        fixture.connect().run_all(&format!(
            "{ENTRIES}; CREATE TABLE refunds (key text REFERENCES entries (key) ON DELETE CASCADE);
            CREATE INDEX ON refunds (key); INSERT INTO refunds SELECT key FROM entries"
        ));
        // A check reads a leaf of two trees. A deleted row also announces its own leaf, without waiting.
        for (statement, max_fetch_count) in [
            ("INSERT INTO refunds SELECT md5(n::text) FROM generate_series(100, 5000, 100) n", 20),
            ("DELETE FROM entries WHERE id <= 50", 50),
        ] {
            let (fetch_count, page_count) = count_fetches(&fixture.take_over(), statement);
            assert!(page_count > 60, "{statement}: {page_count} pages");
            assert!(fetch_count <= max_fetch_count, "{statement}: {fetch_count} fetches");
        }
    });
}

/// Returns the next owner of a table with `row_count` rows, whose values are in no order.
fn create_items(fixture: &Fixture, index: &str, row_count: u32, padding_size: u32) -> Fixture {
    fixture.connect().run_all(&format!(
        "CREATE TABLE items (id int PRIMARY KEY, value int, padding text){index};
        INSERT INTO items SELECT n, n * 7919 % 1000, repeat('x', {padding_size})
        FROM generate_series(1, {row_count}) n"
    ));
    fixture.take_over()
}

#[test]
fn opens_small_database_with_one_fetch() {
    run_test(|fixture| {
        let fixture = create_items(&fixture, "", 1000, 10);
        assert_eq!(fixture.run("SELECT sum(value) FROM items"), "499500");
        assert_eq!(fixture.log.get_statistics().fetch_count, 1);
    });
}

#[test]
fn reads_ahead_in_scan_but_not_in_lookup() {
    run_test(|fixture| {
        let fixture = create_items(&fixture, "", 2000, 3000);
        assert_eq!(fixture.run("SELECT value FROM items WHERE id = 1501"), "419");
        let statistics = fixture.log.get_statistics();
        assert_eq!((statistics.fetch_count, statistics.fetched_page_count), (3, 19));
        assert_eq!(fixture.run("SELECT sum(value) FROM items"), "999000");
        assert!(fixture.log.get_statistics().fetch_count < 30);
    });
}

#[test]
fn reads_ahead_in_scattered_leaves_in_both_directions() {
    run_test(|fixture| {
        let fixture =
            create_items(&fixture, "; CREATE INDEX ON items (value, padding)", 40_000, 40);
        for direction in ["ASC", "DESC"] {
            let scan = format!(
                "SELECT sum(value) FROM (SELECT value FROM items ORDER BY value {direction} LIMIT 39000) s"
            );
            let (fetch_count, page_count) = count_fetches(&fixture.take_over(), &scan);
            assert!(
                fetch_count < 40 && (500..1000).contains(&page_count),
                "{fetch_count} fetches of {page_count} pages"
            );
        }
    });
}

#[test]
fn closing_the_database_cancels_a_wait_for_a_page() {
    run_test(|fixture| {
        let fixture = create_items(&fixture, "", 100, 3000);
        block_on(fixture.database.load()).unwrap();
        fixture.log.set_fetches_paused(true);
        let database = fixture.database.clone();
        spawn_local(async move { database.close() });
        let result = fixture.connect().try_run("SELECT sum(value) FROM items");
        assert_eq!(result, Err(celldb_engine::LogError::Fenced.into()));
    });
}

/// The pages that the scan has pinned must leave room for those that it reads ahead.
#[test]
fn scan_fetches_each_page_once_through_a_small_cache() {
    // Yields change the sizes of the batches.
    for time_slice in [
        Duration::ZERO,
        Duration::from_micros(20),
        EngineOptions::default().time_slice,
        Duration::MAX,
    ] {
        let options =
            EngineOptions { page_cache_bytes: 4 << 20, time_slice, ..EngineOptions::default() };
        run_test_with_options(options, move |fixture| {
            // The short scans fill the cache with pages that pass probation.
            fixture.connect().run_all(&format!("{CREATE_NOTES}; {}", format_insert(1, 20_000)));
            let fixture = fixture.take_over();
            for _ in 0..3 {
                count_fetches(&fixture, "SELECT max(body) FROM notes WHERE id <= 3600");
            }
            let (fetch_count, page_count) = count_fetches(&fixture, CHECK_NOTES);
            assert!(
                fetch_count < 250 && page_count < 5100,
                "time_slice={time_slice:?}: {fetch_count} fetches of {page_count} pages"
            );
        });
    }
}
