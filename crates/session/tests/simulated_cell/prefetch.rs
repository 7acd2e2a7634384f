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
