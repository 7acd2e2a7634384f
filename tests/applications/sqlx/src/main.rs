//! Migrates and uses a database with sqlx, and prints the results and what `query!` would infer.

use sqlx::{Connection, Executor, PgConnection};

#[derive(Debug, sqlx::Type)]
#[sqlx(type_name = "state", rename_all = "lowercase")]
enum State {
    Open,
    Paid,
}

const REPORT: &str = "SELECT name, note, cents, state FROM accounts
    LEFT JOIN payments ON account_id = id WHERE id >= $1 ORDER BY 1, 3";

#[tokio::main(flavor = "current_thread")]
async fn main() -> sqlx::Result<()> {
    let url = std::env::args().nth(1).expect("the argument is a URL");
    let mut connection = PgConnection::connect(&url).await?;
    for _ in 0..2 {
        sqlx::migrate!().run(&mut connection).await?;
    }
    let mut listener = sqlx::postgres::PgListener::connect(&url).await?;
    listener.listen("payments").await?;

    let mut transaction = connection.begin().await?;
    let insert = sqlx::query("INSERT INTO accounts (name) SELECT unnest($1)").bind(["a", "b"]);
    transaction.execute(insert).await?;
    for (cents, state) in [(3, State::Open), (4, State::Paid)] {
        let insert = sqlx::query("INSERT INTO payments VALUES (1, $1, $2)").bind(cents).bind(state);
        transaction.execute(insert).await?;
    }
    transaction.execute("NOTIFY payments, 'a'").await?;
    transaction.commit().await?;
    println!("{}", listener.recv().await?.payload());

    let rows: Vec<(String, Option<String>, Option<i32>, Option<State>)> =
        sqlx::query_as(REPORT).bind(1i64).fetch_all(&mut connection).await?;
    println!("{rows:?}");
    for query in [REPORT, "DELETE FROM accounts WHERE name = $1 RETURNING id, note, id + 1"] {
        let description = connection.describe(query).await?;
        println!("{:?} {:?}", description.parameters, description.nullable);
    }
    Ok(())
}
