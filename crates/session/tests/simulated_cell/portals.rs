//! What a prepared statement or a portal keeps from the time at which it was made, and row limits.

use crate::cell::run_scenario;
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

#[test]
fn a_query_that_stops_at_its_row_limit_commits_its_effects() {
    run_scenario(async |cell| {
        let (mut client, mut listener) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        listener.query("LISTEN jobs").await;
        let setup = "CREATE FUNCTION list_jobs() RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$
                BEGIN
                    EXECUTE 'SELECT add_item()';
                    PERFORM pg_notify('jobs', 'a');
                    RETURN QUERY VALUES (1), (2), (3);
                END $$;
            CREATE FUNCTION add_item() RETURNS void LANGUAGE sql AS 'INSERT INTO items VALUES (1)'";
        client.query(setup).await;
        let limit_rows = |text| Messages::new().parse("", text).bind("", "", 0, &[]).execute("", 1);
        let answer = client.send(limit_rows("SELECT * FROM list_jobs()").sync()).await;
        assert_eq!(answer, "parsed; bound; (1); suspended; idle");
        assert_eq!(client.query("SELECT id FROM items").await, "<id>; (1); SELECT 1; idle");
        assert_eq!(listener.receive().await, "notification jobs a");

        let query = "SELECT 1 / (2 - n) FROM generate_series(1, 3) n";
        let answer = client.send(limit_rows(query).sync()).await;
        assert_eq!(answer, "parsed; bound; (1); suspended; idle");
    });
}

#[test]
fn a_portal_has_the_rows_and_the_names_of_its_bind() {
    let cases = [
        ("SELECT id FROM items", "DELETE FROM items", "(1); SELECT 1; open"),
        ("SELECT id FROM items", "INSERT INTO items VALUES (2)", "(1); SELECT 1; open"),
        ("SELECT id FROM items", "SET LOCAL search_path = other", "(1); SELECT 1; open"),
        ("DELETE FROM items RETURNING id", "SET LOCAL search_path = other", "(1); DELETE 1; open"),
    ];
    for (query, statement, expected) in cases {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            let setup = "CREATE SCHEMA other; CREATE TABLE other.items AS SELECT 77 AS id;
                INSERT INTO items VALUES (1); COMMIT; BEGIN";
            client.query(setup).await;
            client.send(Messages::new().parse("", query).bind("rows", "", 0, &[]).sync()).await;
            client.query(statement).await;
            let answer = client.send(Messages::new().execute("rows", 0).sync()).await;
            assert_eq!(answer, expected, "{query} after {statement}");
        });
    }
}

#[test]
fn a_portal_does_not_show_a_commit_after_its_bind() {
    for begin in ["BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED"] {
        run_scenario(async |cell| {
            let (mut client, mut writer) =
                (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
            client.query(begin).await;
            let messages =
                Messages::new().parse("", "SELECT id FROM items").bind("rows", "", 0, &[]);
            assert_eq!(client.send(messages.sync()).await, "parsed; bound; open");
            assert_eq!(writer.query("INSERT INTO items VALUES (1)").await, "INSERT 0 1; idle");
            let answer = client.send(Messages::new().execute("rows", 0).sync()).await;
            assert_eq!(answer, "SELECT 0; open", "{begin}");
        });
    }
}

#[test]
fn a_prepared_call_does_not_convert_an_argument_to_a_former_parameter_type() {
    for (column_type, parameter_type, argument) in
        [("int", "bigint", "amount"), ("numeric", "real", "10.4900001")]
    {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let create_function = |data_type| {
                format!("CREATE FUNCTION book(value {data_type}) RETURNS text RETURN value::text")
            };
            let setup = format!(
                "CREATE TABLE invoices (amount {column_type}); {};
                PREPARE book_all AS SELECT book({argument}) FROM invoices;
                ALTER TABLE invoices ALTER amount TYPE numeric; DROP FUNCTION book; {};
                INSERT INTO invoices VALUES (10.4900001)",
                create_function(parameter_type),
                create_function("numeric")
            );
            assert!(client.query(&setup).await.ends_with("INSERT 0 1; idle"));
            let answer = client.query("EXECUTE book_all").await;
            assert_eq!(answer, "<book>; (10.4900001); SELECT 1; idle");
        });
    }
}

#[test]
fn a_later_error_in_a_pipeline_keeps_a_concurrent_index() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE TABLE keys (id int)").await;
        for (statement, expected_count) in [
            ("CREATE UNIQUE INDEX CONCURRENTLY unique_id ON keys (id)", 1),
            ("DROP INDEX CONCURRENTLY unique_id", 0),
        ] {
            let messages = Messages::new().run(statement).run("TABLE missing").sync();
            assert!(client.send(messages).await.ends_with("ERROR 42P01; idle"));
            let answer = client.query("SELECT count(*) FROM pg_indexes WHERE tablename = 'keys'");
            assert_eq!(answer.await, format!("<count>; ({expected_count}); SELECT 1; idle"));
        }
    });
}
