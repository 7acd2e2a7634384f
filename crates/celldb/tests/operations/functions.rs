//! A ledger whose rules are in functions and triggers, under concurrent clients.

use futures_util::future::join_all;

use crate::harness::{TestRegion, connect, get_sqlstate};

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), version int);
    CREATE TABLE entries (key text, account_id int REFERENCES accounts, amount int);
    CREATE UNIQUE INDEX ON entries (key, account_id);
    INSERT INTO accounts VALUES (0, 100, 0), (1, 0, 0);

    CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN NEW.version := OLD.version + 1; RETURN NEW; END $$;
    CREATE TRIGGER version BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION count_version();

    CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
        UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id;
        RETURN NULL;
    END $$;
    CREATE TRIGGER post AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post();

    CREATE FUNCTION pay(payment_key text) RETURNS boolean LANGUAGE plpgsql AS $$
    BEGIN
        INSERT INTO entries VALUES (payment_key, 1, 1), (payment_key, 0, -1);
        RETURN true;
    EXCEPTION WHEN check_violation THEN RETURN false;
    END $$";

/// Tries 40 payments, and returns how many are accepted.
async fn send_payments(url: &str, client_index: usize) -> usize {
    let client = connect(url).await.unwrap();
    let level = ["serializable", "read committed"][client_index % 2];
    client.batch_execute(&format!("SET default_transaction_isolation = '{level}'")).await.unwrap();
    let mut accepted_count = 0;
    for number in 0..40 {
        let key = format!("{client_index}-{number}");
        let row = client.query_one("SELECT pay($1)", &[&key]).await.map_err(get_sqlstate).unwrap();
        accepted_count += usize::from(row.get::<_, bool>(0));
    }
    accepted_count
}

#[tokio::test]
async fn accepts_exactly_the_payments_that_the_balance_covers() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let client = connect(&url).await.unwrap();
    client.batch_execute(SCHEMA).await.unwrap();

    let accepted_counts = join_all((0..4).map(|index| send_payments(&url, index))).await;
    assert_eq!(accepted_counts.iter().sum::<usize>(), 100);
    let query = "SELECT string_agg(accounts::text, ' ' ORDER BY id), (SELECT count(*) FROM entries) FROM accounts";
    let row = client.query_one(query, &[]).await.unwrap();
    assert_eq!((row.get(0), row.get(1)), ("(0,0,100) (1,100,100)", 200i64));
}
