//! `celldb db export`. `tests/migration` compares dumps with PostgreSQL.

use crate::harness::{TestRegion, connect};

#[tokio::test]
async fn keeps_check_valid_whose_function_locks_a_row() {
    let region = TestRegion::start(1).await;
    let client = connect(&region.create_database("shop").await).await.unwrap();
    let schema = "
        CREATE TABLE accounts (id int PRIMARY KEY);
        INSERT INTO accounts VALUES (1);
        CREATE FUNCTION has_account(int) RETURNS bool LANGUAGE plpgsql AS $$
            BEGIN PERFORM FROM accounts WHERE id = $1 FOR KEY SHARE; RETURN found; END $$;
        CREATE TABLE entries (account_id int CONSTRAINT known CHECK (has_account(account_id)));
        INSERT INTO entries VALUES (1)";
    client.batch_execute(schema).await.unwrap();
    let dump = region.run("db export shop").await.unwrap();
    let is_conditional = |line: &str| line.contains("CASE WHEN is_violated");
    let lines = Vec::from_iter(dump.lines().filter(|line| line.contains("NOT VALID")));
    assert!(matches!(lines[..], [line] if is_conditional(line)), "{dump}");
}

#[tokio::test]
async fn fails_with_name_of_trigger_that_would_not_load() {
    let region = TestRegion::start(1).await;
    let client = connect(&region.create_database("shop").await).await.unwrap();
    let schema = "
        CREATE TABLE items (price int);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER touch BEFORE UPDATE ON items FOR EACH ROW
            WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION keep_row()";
    client.batch_execute(schema).await.unwrap();
    region.run("db export shop").await.unwrap();

    let change = "ALTER TABLE items ADD total int GENERATED ALWAYS AS (price * 2) STORED";
    client.batch_execute(change).await.unwrap();
    let message = region.run("db export shop").await.unwrap_err().to_string();
    assert!(message.contains("trigger touch of table public.items"), "{message}");
}
