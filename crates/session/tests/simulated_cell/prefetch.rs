//! Pipelines on uncached pages.

use crate::cell::run_scenario;
use crate::client::{Client, Messages};

#[test]
fn fetches_the_pages_of_a_pipeline_together() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client
            .query(
                "CREATE TABLE accounts (id int PRIMARY KEY, balance int, name text);
                 INSERT INTO accounts SELECT n, 5, md5(n::text) FROM generate_series(1, 9000) n",
            )
            .await;
        let credit = "UPDATE accounts SET balance = balance + 1 WHERE id = $1";
        client.send(Messages::new().parse("credit", credit).sync()).await;
        cell.fail_over(true);
        client.query("UPDATE accounts SET balance = 6 WHERE id = 1").await;

        for (ids, expected) in [
            (["3000", "4000", "5000"], "UPDATE 1; UPDATE 1; UPDATE 1; idle"),
            (["6000", "7000", "x"], "UPDATE 1; UPDATE 1; ERROR 22P02; idle"),
        ] {
            let add_credit = |messages: Messages, id| messages.run_prepared("credit", &[id]);
            let pipeline = ids.into_iter().fold(Messages::new(), add_credit).sync();
            let fetch_count = cell.get_log().get_fetch_count();
            assert_eq!(client.send(pipeline).await.replace("bound; ", ""), expected);
            assert_eq!(cell.get_log().get_fetch_count(), fetch_count + 1);
        }
    });
}

#[test]
fn fetches_the_pages_of_copied_rows_in_batches() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client
            .query(
                "CREATE TABLE items (id int PRIMARY KEY, name text);
                 INSERT INTO items SELECT 2 * n, repeat('x', 1000) FROM generate_series(1, 2000) n",
            )
            .await;
        let odd_rows = String::from_iter((0..320).map(|n| format!("{}\tx\n", n * 12 + 1)));
        // The duplicate key precedes the malformed line, although one batch has both.
        for (last_rows, expected) in [("2\tx\ny\tx\n", "ERROR 23505"), ("", "COPY 320")] {
            cell.fail_over(true);
            client.query("COPY items FROM STDIN").await;
            let (data, fetch_count) =
                (odd_rows.clone() + last_rows, cell.get_log().get_fetch_count());
            let answer = client.send(Messages::new().copy_data(data.as_bytes()).copy_done()).await;
            assert_eq!(answer, format!("{expected}; idle"));
            let fetch_count = cell.get_log().get_fetch_count() - fetch_count;
            assert!(fetch_count < 20, "{fetch_count} fetches");
        }
    });
}
