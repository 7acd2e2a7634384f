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
