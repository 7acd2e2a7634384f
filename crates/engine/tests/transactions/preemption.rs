//! Operations on large values yield and can be cancelled, but not where shared or lasting state depends on it.

use std::time::Duration;

use celldb_engine::{EngineOptions, block_on, run_coroutine};
use celldb_sql_binder::CompileContext;
use celldb_sql_types::{Jsonb, StoredValue, Type, Value, decode_storage, sql_error};
use tokio::task::{spawn_local, yield_now};

use crate::harness::{Fixture, run_test_with_options};

/// Runs `test` with time slices that end at every check.
fn run_preempted_test(test: impl FnOnce(Fixture) + 'static) {
    let options = EngineOptions { time_slice: Duration::ZERO, ..EngineOptions::default() };
    run_test_with_options(options, test);
}

/// Runs four sessions that each apply `assignment` to their own row of `carts` three times.
fn update_concurrently(fixture: &Fixture, assignment: &'static str) {
    let tasks = [1, 2, 3, 4].map(|id| {
        let client = fixture.connect();
        spawn_local(run_coroutine(move || {
            for _ in 0..3 {
                client.run_all(&format!(
                    "BEGIN; UPDATE carts SET {assignment}, version = version + 1 WHERE name = '{id}'; COMMIT"
                ));
            }
        }))
    });
    tasks.into_iter().for_each(|task| block_on(task).unwrap());
    assert_eq!(fixture.run("SELECT sum(version) FROM carts"), "12");
}

#[test]
fn commit_of_a_large_document_is_published_without_a_yield() {
    run_preempted_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE carts (name text PRIMARY KEY, version int, content jsonb);
             INSERT INTO carts SELECT id, 0, to_jsonb(ARRAY(SELECT generate_series(1, 5000)))
             FROM generate_series(1, 4) id",
        );
        update_concurrently(&fixture, "content = content || '1'");
    });
}

#[test]
fn large_key_is_hashed_without_a_yield() {
    run_preempted_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE carts (name text PRIMARY KEY, version int, item_ids int[]);
             CREATE INDEX ON carts (item_ids);
             INSERT INTO carts SELECT id, 0, ARRAY(SELECT generate_series(id, 15000))
             FROM generate_series(1, 2) id;
             INSERT INTO carts SELECT generate_series(3, 500);
             CREATE FUNCTION renew(cart text) RETURNS void LANGUAGE sql
                 AS 'UPDATE carts SET version = version * 2 + 1 WHERE name = cart'",
        );
        let ([writer], reader) = (fixture.begin("BEGIN"), fixture.connect());
        writer.run_all("SELECT renew('1')");
        fixture.connect().run_all("SELECT renew('2')");
        // The commit hashes the keys of the other row, and a transaction begins at each of its yields.
        let reads = spawn_local(run_coroutine(move || {
            for _ in 0..20 {
                reader.run_all("BEGIN; SELECT version FROM carts WHERE name = '3'; ROLLBACK");
                block_on(yield_now());
            }
        }));
        assert_eq!(writer.run("COMMIT"), "COMMIT");
        block_on(reads).unwrap();
    });
}

/// A yield inside the lazy parser of a shared document would block the next reader, and with it the thread.
#[test]
fn stored_document_is_parsed_without_a_yield() {
    run_preempted_test(|fixture| {
        let client = fixture.connect();
        for digit_count in [1000, 30_000] {
            let text =
                format!("[{}]", vec!["7".repeat(digit_count); 90_000 / digit_count].join(", "));
            let result = client.session.run_preemptible(|| {
                let value = decode_storage(
                    StoredValue::Text(text.into()),
                    Type::Jsonb,
                    &CompileContext::new(&Default::default()),
                )?;
                let Value::Jsonb(document) = &value else { panic!("{value:?} is no document") };
                let other_task = spawn_local(async {});
                assert!(matches!(&**document, Jsonb::Array(_)));
                Ok(other_task.is_finished())
            });
            assert_eq!(result, Ok(false), "numbers of {digit_count} digits");
        }
    });
}

#[test]
fn cancelled_search_keeps_the_order_of_written_keys() {
    run_preempted_test(|fixture| {
        let client = fixture.connect();
        client.run_all(
            "CREATE TABLE payments (reference jsonb); CREATE INDEX ON payments (reference)",
        );
        let key = "jsonb_build_array(id * 7919 % 1009, 1, 2, 3, 4, 5, 6, 7)";
        for yield_count in 1..=6 {
            client.run_all(&format!(
                "BEGIN; INSERT INTO payments SELECT {key} FROM generate_series(1, 500) id; SAVEPOINT"
            ));
            let session = client.session.clone();
            spawn_local(async move {
                for _ in 0..yield_count {
                    yield_now().await;
                }
                session.cancel(sql_error!(QUERY_CANCELED, "statement timeout"));
            });
            assert_eq!(client.run("SELECT 1 FROM payments WHERE reference = '[]'"), "57014");
            client.session.clear_cancellation();
            client.run_all("ROLLBACK TO");
            for id in 1..=500 {
                let key = key.replace("id", &id.to_string());
                let query = format!("SELECT count(*) FROM payments WHERE reference = {key}");
                assert_eq!(client.run(&query), "1", "{query}, after {yield_count} yields");
            }
            client.run_all("ROLLBACK");
        }
    });
}

#[test]
fn concurrent_commits_evaluate_one_undone_increment() {
    run_preempted_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE totals (id int PRIMARY KEY, amount numeric); INSERT INTO totals VALUES (1, 1e100000);
             CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 20)",
        );
        let increment = "UPDATE totals SET amount = amount + 0.01 WHERE id = 1";
        let [producer] = fixture.begin("BEGIN");
        producer
            .run_all(&format!("INSERT INTO jobs VALUES (0); SAVEPOINT; {increment}; ROLLBACK TO"));
        let workers: [_; 4] = fixture.begin("BEGIN");
        for worker in &workers {
            let id = worker.run("SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
            worker.run_all(&format!("DELETE FROM jobs WHERE id = {id}; {increment}"));
        }
        producer.run_all("COMMIT");
        let commits =
            workers.map(|worker| spawn_local(run_coroutine(move || worker.run("COMMIT"))));
        assert_eq!(commits.map(|commit| block_on(commit).unwrap()), ["COMMIT"; 4]);
        assert_eq!(fixture.run("SELECT amount - 1e100000 FROM totals"), "0.04");
    });
}
