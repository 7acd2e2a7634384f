//! No statement holds the thread or takes memory without bound.

use std::time::Duration;

use celldb_engine::{EngineOptions, ReceiptStatus, run_coroutine};
use celldb_protocol::Lsn;
use celldb_sql_types::sql_error;
use tokio::task::spawn_local;

use crate::harness::{Fixture, run_test, run_test_with_options};

/// Runs `test` with time slices that end at every check.
fn run_preempted_test(test: impl FnOnce(Fixture) + 'static) {
    let options = EngineOptions { time_slice: Duration::ZERO, ..EngineOptions::default() };
    run_test_with_options(options, test);
}

/// Returns the result of `sql` when another task cancels it after `yield_count` turns.
fn run_cancelled(fixture: &Fixture, sql: &str, yield_count: usize) -> String {
    let client = fixture.connect();
    let session = client.session.clone();
    spawn_local(async move {
        for _ in 0..yield_count {
            tokio::task::yield_now().await;
        }
        session.cancel(sql_error!(QUERY_CANCELED, "cancelled by the test"));
    });
    client.run(sql)
}

fn create_query(term_count: usize) -> String {
    let terms: Vec<_> = (0..term_count).map(|index| format!("id + {index} > 1")).collect();
    format!("SELECT count(*) FROM accounts WHERE {}", terms.join(" AND "))
}

#[test]
fn cancels_compilation_at_any_point_without_caching_the_error() {
    run_preempted_test(|fixture| {
        for yield_count in [0, 1, 2, 3, 5, 8, 13] {
            let query = create_query(2000 + yield_count);
            assert_eq!(run_cancelled(&fixture, &query, yield_count), "57014");
            assert_eq!(fixture.run(&query), "2");
        }
    });
}

#[test]
fn interleaves_compilations() {
    run_preempted_test(|fixture| {
        let tasks = [1000, 1000, 1500].map(|term_count| {
            let client = fixture.connect();
            spawn_local(run_coroutine(move || client.run(&create_query(term_count))))
        });
        for task in tasks {
            assert_eq!(celldb_engine::block_on(task).unwrap(), "2");
        }
    });
}

#[test]
fn cancels_functions_of_quadratic_time() {
    run_preempted_test(|fixture| {
        for expression in [
            "repeat('a', 20000) LIKE '%' || repeat('_', 10000) || 'b%'",
            "translate(repeat('a', 20000), repeat('b', 10000), '')",
            "btrim(repeat('a', 20000), repeat('b', 10000) || 'a')",
            "regexp_replace(repeat('a', 1000), 'a', repeat('b', 10000), 'g')",
            "string_to_array(repeat('a', 3000), NULL) && string_to_array(repeat('b', 3000), NULL)",
            "('[' || repeat('0,', 2000) || '1]')::jsonb @> ('[' || repeat('1,', 2000) || '1]')::jsonb",
        ] {
            let result = run_cancelled(&fixture, &format!("SELECT {expression}"), 100);
            assert_eq!(result, "57014", "{expression}");
        }
    });
}

#[test]
fn avoids_exponential_expansion_of_subqueries() {
    run_test(|fixture| {
        let create_query = |depth| {
            let (prefix, suffix) = ("(SELECT x + x AS x FROM ".repeat(depth), ") s".repeat(depth));
            format!("SELECT max(x) FROM {prefix}(SELECT id::bigint AS x FROM accounts) s{suffix}")
        };
        assert_eq!(fixture.run(&create_query(40)), (3_i64 << 40).to_string());
        assert_eq!(fixture.run(&create_query(10)), "3072");
    });
}

#[test]
fn refuses_values_that_expand() {
    run_test(|fixture| {
        assert_eq!(fixture.run("SELECT octet_length(repeat('a', 67108864))"), "67108864");
        for expression in [
            "repeat('a', 67108865)",
            "string_to_array(repeat('a', 3000000), NULL)",
            "encode(repeat('a', 40000000)::bytea, 'hex')",
            "('{' || repeat('1,', 3000000) || '1}')::int[]",
            "to_char(now(), repeat('Y', 70000))",
            "regexp_count(repeat('a', 3000000), 'a')",
            "('[' || repeat('1e-16000,', 5000) || '1]')::jsonb",
        ] {
            assert_eq!(fixture.run(&format!("SELECT {expression}")), "54000", "{expression}");
            let insert = format!("INSERT INTO accounts VALUES (4, length(({expression})::text))");
            assert_eq!(fixture.run(&insert), "54000", "{expression}");
        }
    });
}

#[test]
fn keeps_a_snapshot_that_opens_while_a_large_commit_is_encoded() {
    run_preempted_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE notes (body text);
            INSERT INTO notes SELECT repeat('a', 3000) FROM generate_series(1, 4000)",
        );
        let [writer] = fixture.begin("BEGIN");
        writer.run_all("UPDATE notes SET body = repeat('b', 3000)");
        let query = "SELECT count(*) FROM notes WHERE body LIKE 'b%'";
        let commit = spawn_local(run_coroutine(move || writer.run("COMMIT")));
        // Each reader fixes its snapshot during the commit, and reads the table after it.
        let mut readers = Vec::new();
        loop {
            celldb_engine::block_on(tokio::task::yield_now());
            let [reader] = fixture.begin("BEGIN; SELECT id FROM accounts");
            if commit.is_finished() {
                break;
            }
            readers.push(reader);
        }
        assert_eq!(celldb_engine::block_on(commit).unwrap(), "COMMIT");
        assert!(!readers.is_empty());
        readers.iter().for_each(|reader| assert_eq!(reader.run(query), "0"));
        assert_eq!(fixture.take_over().run(query), "4000");
    });
}

#[test]
fn limits_open_transactions_per_database_and_node_but_not_receipt_lookups() {
    let options = EngineOptions { max_open_transactions: 4, ..EngineOptions::default() };
    run_test_with_options(options, |fixture| {
        let query = "SELECT count(*) FROM accounts";
        let clients = fixture.begin::<3>("BEGIN");
        assert_eq!(clients.each_ref().map(|client| client.run(query)), ["3", "3", "53300"]);
        assert_eq!(Fixture::create(&fixture.engine).run(query), "3");
        let other_clients = Fixture::create(&fixture.engine).begin::<2>("BEGIN");
        assert_eq!(other_clients.each_ref().map(|client| client.run(query)), ["3", "53300"]);
        let [third_client] = Fixture::create(&fixture.engine).begin("BEGIN");
        assert_eq!(third_client.run(query), "3");
        assert_eq!(Fixture::open(&fixture.engine, fixture.log.clone()).run(query), "53300");
        assert_eq!(fixture.database.find_receipt(7, 1, Lsn::ZERO), Ok(ReceiptStatus::NotCommitted));
        clients[0].run_all("COMMIT");
        assert_eq!(fixture.run(query), "53300");
        third_client.run_all("COMMIT");
        assert_eq!(fixture.run(query), "3");
    });
}

#[test]
fn spills_hash_tables_and_charges_function_results_to_their_database_until_they_end() {
    let options = EngineOptions {
        working_memory_bytes: 8 << 20,
        time_slice: Duration::ZERO,
        ..EngineOptions::default()
    };
    run_test_with_options(options, |fixture| {
        let neighbour = Fixture::create(&fixture.engine);
        for database in [&fixture, &neighbour] {
            database.connect().run_all(
                "CREATE TABLE numbers AS SELECT n FROM generate_series(1, 100000) n;
                CREATE FUNCTION list_numbers(last int) RETURNS SETOF int LANGUAGE sql
                    AS 'SELECT generate_series(1, last)'",
            );
        }
        // One database may hold 4 MiB, which is less than a hash table of all rows.
        let join = "SELECT count(b.n) FROM numbers a LEFT JOIN numbers b ON a.n = b.n";
        let two_joins = format!("{join} LEFT JOIN numbers c ON b.n = c.n");
        assert_eq!(fixture.run(&two_joins), "100000");
        let absent =
            "SELECT count(*) FROM numbers WHERE n NOT IN (SELECT generate_series(2, 100000))";
        assert_eq!(fixture.run(absent), "1");

        // The rows of a function cannot spill. 50,000 of them take 2.7 MiB.
        let format_query = |row_count: u32| {
            format!("SELECT count(*) FROM (SELECT list_numbers({row_count})) rows")
        };
        assert_eq!(fixture.run(&format_query(100_000)), "53200");
        assert_eq!([(); 2].map(|()| fixture.run(&format_query(50_000))), ["50000", "50000"]);

        let run_concurrently = |databases: [&Fixture; 2]| {
            let tasks = databases.map(|database| {
                let client = database.connect();
                spawn_local(run_coroutine(move || client.run(&format_query(50_000))))
            });
            tasks.map(|task| celldb_engine::block_on(task).unwrap())
        };
        let results = run_concurrently([&fixture, &fixture]);
        assert!(results.iter().any(|result| result == "53200"), "{results:?}");
        assert_eq!(run_concurrently([&fixture, &neighbour]), ["50000", "50000"]);
    });
}

#[test]
fn charges_notices_to_their_database() {
    let options = EngineOptions { working_memory_bytes: 8 << 20, ..EngineOptions::default() };
    run_test_with_options(options, |fixture| {
        let client = fixture.connect();
        let block = "DO $$ BEGIN
            FOR n IN 1..20 LOOP RAISE NOTICE '%', repeat('a', 1500000); END LOOP; END $$";
        // One database may hold 4 MiB, so the text of the third notice does not fit.
        assert_eq!(client.run(block), "53200");
        let notices = client.settings.notices.borrow();
        assert_eq!(notices.iter().filter(|notice| notice.starts_with('a')).count(), 2);
    });
}

#[test]
fn reports_the_number_of_dropped_notices() {
    run_test(|fixture| {
        let client = fixture.connect();
        client.run("DO $$ BEGIN FOR n IN 1..30000 LOOP RAISE NOTICE '%', n; END LOOP; END $$");
        let mut notices = client.settings.notices.take();
        let warning = notices.pop().unwrap();
        assert!(notices.len() > 10_000, "{} notices", notices.len());
        assert!(warning.ends_with(&format!(": {}", 30_000 - notices.len())), "{warning}");
    });
}

#[test]
fn restarts_and_replaces_all_sequences_in_one_transaction() {
    run_test(|fixture| {
        let format_all = |statement: &str| {
            let statements = (0..1000).map(|index| statement.replace('$', &index.to_string()));
            Vec::from_iter(statements).join(";")
        };
        let (client, create) = (fixture.connect(), format_all("CREATE SEQUENCE ids$ MINVALUE 0"));
        client.run_all(&format!("BEGIN; {create}; SELECT nextval('ids0'); COMMIT"));
        let restart = format_all("ALTER SEQUENCE ids$ RESTART WITH 9000000000000000000");
        client.run_all(&format!("BEGIN; {restart}; SELECT nextval('ids0'); ROLLBACK"));
        assert_eq!(client.run("SELECT nextval('ids0')"), "1");
        client.run_all(&format!("BEGIN; {restart}; COMMIT"));
        let drop = format_all("DROP SEQUENCE ids$");
        client.run_all(&format!("BEGIN; {drop}; {create}; SELECT nextval('ids999'); COMMIT"));
        assert_eq!(fixture.take_over().run("SELECT nextval('ids999'), nextval('ids0')"), "1|0");
    });
}

#[test]
fn thousands_of_sequences_keep_their_positions_through_takeovers() {
    run_test(|fixture| {
        let create_sequences = |fixture: &Fixture, indexes: std::ops::Range<u32>| {
            let statements = indexes.map(|index| format!("CREATE SEQUENCE ids{index};"));
            fixture.connect().run_all(&format!("BEGIN; {} COMMIT", String::from_iter(statements)));
        };
        let advance_all = "SELECT min(v), max(v) FROM
            (SELECT nextval('ids' || n) - n AS v FROM generate_series(1, 1999) n OFFSET 0) s";
        create_sequences(&fixture, 0..900);
        assert_eq!(fixture.run("SELECT setval('ids0', 77)"), "77");
        create_sequences(&fixture, 900..2000);
        let fixture = fixture.take_over();
        assert_eq!(fixture.run("SELECT nextval('ids0')"), "78");
        let set_all = "SELECT count(setval('ids' || n, 9000000000000000000 + n)) FROM generate_series(1, 1999) n";
        assert_eq!(fixture.run(set_all), "1999");

        // Dropping the first sequence moves one from each page to the previous one.
        let fixture = fixture.take_over();
        fixture.connect().run_all(
            "DROP SEQUENCE ids0; INSERT INTO accounts SELECT n, n FROM generate_series(4, 9000) n",
        );
        let fixture = fixture.take_over();
        let appended_bytes = fixture.log.get_statistics().appended_bytes;
        assert_eq!(fixture.run(advance_all), "9000000000000000001|9000000000000000001");
        assert!(fixture.log.get_statistics().appended_bytes - appended_bytes < 2000 * 4096);
        assert_eq!(fixture.take_over().run(advance_all), "9000000000000000033|9000000000000000033");
    });
}
