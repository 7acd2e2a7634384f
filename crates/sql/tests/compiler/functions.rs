//! Calls whose result depends on how many rows a query fetches, or on a statement's snapshot.

use crate::database::Database;

#[test]
fn fetches_only_the_rows_that_a_function_needs() {
    let query = "SELECT 10 / (3 - n) FROM generate_series(1, 5) n";
    let mut database = Database::new(&format!(
        "CREATE FUNCTION get_first() RETURNS int LANGUAGE sql AS '{query}';
         CREATE FUNCTION select_into() RETURNS int LANGUAGE plpgsql
             AS 'DECLARE x int; BEGIN {query} INTO x; RETURN x; END'"
    ));
    assert_eq!(database.run("SELECT get_first(), select_into()").unwrap(), ["5,5"]);
    for (instruction, expected_sqlstate) in
        [(format!("{query} INTO STRICT x"), "P0003"), (query.replace("SELECT", "PERFORM"), "22012")]
    {
        let error = database.run(&format!("DO 'DECLARE x int; BEGIN {instruction}; END'"));
        assert_eq!(error.unwrap_err().state.as_str(), expected_sqlstate);
    }
}

#[test]
fn refuses_stable_function_that_would_see_a_write_of_its_statement() {
    let mut database = Database::new(
        "CREATE TABLE item (value bigint);
         CREATE FUNCTION count_stable() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM item';
         CREATE FUNCTION count_volatile() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM item';
         CREATE FUNCTION add_item() RETURNS int LANGUAGE sql AS 'INSERT INTO item VALUES (0) RETURNING 0'",
    );
    for (statement, expected) in [
        ("INSERT INTO item VALUES (count_stable()) RETURNING value", "0"),
        ("INSERT INTO item VALUES (0) RETURNING count_volatile()", "2"),
        ("SELECT count_stable(), add_item(), count_volatile()", "2,0,3"),
    ] {
        assert_eq!(database.run(statement).unwrap(), [expected], "{statement}");
    }
    for statement in [
        "INSERT INTO item VALUES (9) RETURNING count_stable()",
        "SELECT add_item(), count_stable()",
    ] {
        assert_eq!(database.run(statement).unwrap_err().state.as_str(), "0A000", "{statement}");
    }
}

#[test]
fn sends_raise_info_with_its_own_severity() {
    let database = Database::new("DO $$ BEGIN RAISE INFO 'first'; RAISE NOTICE 'second'; END $$");
    assert_eq!(database.host.info_messages.take(), ["first"]);
}

#[test]
fn refuses_arrays_of_rows_whose_text_exceeds_the_limit() {
    let row = format!("{}'a b'{}", "ROW(".repeat(22), ")".repeat(22));
    let mut database = Database::new("CREATE TABLE t (n integer)");
    for (row_count, is_refused) in [(2, false), (64, true)] {
        let rows = vec![row.as_str(); row_count].join(", ");
        for array in [
            format!("array_agg({row}) FROM generate_series(1, {row_count})"),
            format!("ARRAY(SELECT {row} FROM generate_series(1, {row_count}))"),
            format!("ARRAY[{rows}]"),
        ] {
            let result =
                database.run(&format!("SELECT cardinality(a) FROM (SELECT {array}) s (a)"));
            let expected =
                if is_refused { Err("54000".to_owned()) } else { Ok(vec!["2".to_owned()]) };
            assert_eq!(result.map_err(|error| error.state.to_string()), expected, "{array:.40}");
        }
    }
}
