//! The order of the calls in a source and in its reader. The expected values are PostgreSQL 15's.

use crate::database::Database;

/// Each account covers one debit.
fn create_bank(second_payer: u32) -> Database {
    Database::new(&format!(
        "CREATE TABLE account (id int PRIMARY KEY, balance int);
         INSERT INTO account VALUES (1, 100), (2, 100);
         CREATE TABLE request (id int PRIMARY KEY, payer int);
         INSERT INTO request VALUES (1, 1), (2, {second_payer});
         CREATE TABLE entry (payer int, line_number int);
         CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
             AS 'SELECT balance >= 60 FROM account WHERE id = $1';
         CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
             AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
         CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
         CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry();
         CREATE VIEW due AS SELECT * FROM request WHERE is_covered(payer)"
    ))
}

/// Runs `statement`, and returns the rows of `query` or the SQLSTATE of the statement's error.
fn get_outcome(mut database: Database, statement: &str, query: &str) -> String {
    match database.run(statement) {
        Ok(_) => database.run(query).unwrap().join(" "),
        Err(error) => error.state.as_str().to_owned(),
    }
}

fn get_balances(second_payer: u32, statement: &str) -> String {
    let statement = statement.replace("$payer", &second_payer.to_string());
    get_outcome(create_bank(second_payer), &statement, "SELECT balance FROM account ORDER BY id")
}

#[test]
fn check_sees_the_debits_of_earlier_rows() {
    for statement in [
        "SELECT debit_account(payer), row_number() OVER () FROM due",
        "SELECT debit_account(payer) FROM (SELECT *, row_number() OVER () FROM request WHERE is_covered(payer)) AS numbered",
        "WITH paid AS (SELECT balance FROM due, debit_account(payer) AS balance) TABLE paid",
        "SELECT count(*) FROM (SELECT balance FROM due, debit_account(payer) AS balance) AS paid",
        "SELECT balance FROM due LEFT JOIN LATERAL debit_account(payer) AS balance ON true WHERE id > 0",
        "SELECT balance FROM due, debit_account(payer) AS balance UNION SELECT 1",
        "SELECT debit_account(payer), row_number() OVER () FROM due UNION SELECT 1, 1",
        "(SELECT debit_account(payer), row_number() OVER () FROM due OFFSET 0) UNION ALL SELECT 1, 1",
        "SELECT (SELECT count(balance + step) FROM due, debit_account(payer) AS balance WHERE step > 0) FROM generate_series(1, 1) AS step",
        "SELECT debit_account(payer) FROM (VALUES (1, is_covered(1)), ($payer, is_covered($payer))) AS batch (payer, is_accepted) WHERE is_accepted",
    ] {
        assert_eq!(get_balances(1, statement), "40 100", "{statement}");
        assert_eq!(get_balances(2, statement), "40 40", "{statement}");
    }
}

#[test]
fn refuses_buffered_check_that_would_miss_a_debit() {
    for statement in [
        "INSERT INTO entry SELECT payer, row_number() OVER () FROM request WHERE is_covered(payer)",
        "INSERT INTO entry SELECT payer, generate_series(1, 1) FROM due",
        "INSERT INTO entry SELECT payer FROM (VALUES (1, is_covered(1)), ($payer, is_covered($payer))) AS batch (payer, is_accepted) WHERE is_accepted",
        "WITH numbered AS (SELECT *, row_number() OVER () FROM due) SELECT debit_account(payer) FROM numbered",
    ] {
        assert_eq!(get_balances(1, statement), "0A000", "{statement}");
        assert_eq!(get_balances(2, statement), "40 40", "{statement}");
    }
    for statement in [
        "INSERT INTO entry SELECT payer, lag(id) OVER () FROM due",
        "SELECT debit_account(payer), first_value(id) OVER () FROM due",
        "SELECT (SELECT count(debit_account(payer) + number) FROM (SELECT payer, row_number() OVER () AS number FROM due WHERE id >= first_id) AS numbered) FROM generate_series(1, 1) AS first_id",
    ] {
        assert_eq!(get_balances(1, statement), "0A000", "{statement}");
    }
    assert_eq!(get_balances(1, "SELECT lag(id) OVER () FROM due"), "100 100");
    assert_eq!(
        get_balances(1, "SELECT debit_account(payer), count(*) OVER () FROM due"),
        "-20 100"
    );
}

#[test]
fn numbers_rows_before_outer_conditions_branches_and_offsets() {
    let mut database = create_bank(2);
    for query in [
        "SELECT number FROM (SELECT id, row_number() OVER () AS number FROM due) AS numbered WHERE id = 2",
        "SELECT number FROM account JOIN (SELECT id, row_number() OVER () AS number FROM due) AS numbered USING (id) WHERE id = 2",
        "SELECT CASE WHEN id = 2 THEN row_number() OVER () END FROM due OFFSET 1",
    ] {
        // The second execution reuses the prepared statement.
        for _ in 0..2 {
            assert_eq!(database.run(query).unwrap(), ["2"], "{query}");
        }
    }
}

#[test]
fn counts_unique_check_as_a_read() {
    let schema = "CREATE TABLE request (id int PRIMARY KEY, result int);
        INSERT INTO request VALUES (1), (2);
        CREATE TABLE claim (key int PRIMARY KEY, total int DEFAULT 1);
        CREATE FUNCTION claim_key(int) RETURNS bool LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO claim VALUES ($1) ON CONFLICT DO NOTHING; RETURN FOUND; END';
        CREATE FUNCTION try_insert(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN
            INSERT INTO claim VALUES ($1); RETURN true;
            EXCEPTION WHEN unique_violation THEN RETURN false; END';
        CREATE FUNCTION release_key(int) RETURNS int LANGUAGE sql
            AS 'DELETE FROM claim WHERE key = $1 RETURNING key';
        CREATE FUNCTION add_use(int) RETURNS int LANGUAGE sql AS 'INSERT INTO claim VALUES ($1)
            ON CONFLICT (key) DO UPDATE SET total = claim.total + 1; SELECT 1';
        CREATE FUNCTION take_number(int) RETURNS int LANGUAGE sql AS 'INSERT INTO claim VALUES ($1)
            ON CONFLICT (key) DO UPDATE SET total = claim.total + 1 RETURNING total'";
    for (clauses, expected) in [
        ("release_key(7) WHERE claim_key(7)", "0A000"),
        ("release_key(7) WHERE try_insert(7)", "0A000"),
        ("take_number(7) WHERE take_number(7) > 0", "0A000"),
        ("release_key(id) WHERE claim_key(id)", "1 2"),
        ("add_use(7) WHERE add_use(7) > 0", "1 1"),
    ] {
        let statement = format!("UPDATE request SET result = {clauses}");
        let actual = get_outcome(Database::new(schema), &statement, "SELECT result FROM request");
        assert_eq!(actual, expected, "{statement}");
    }
}

#[test]
fn trigger_does_not_read_the_setting_of_a_later_row() {
    let schema = "CREATE TABLE request (id int PRIMARY KEY);
        INSERT INTO request VALUES (1), (2), (3);
        CREATE TABLE event (label text, context text);
        CREATE FUNCTION set_context(int) RETURNS bool LANGUAGE sql
            AS $$ SELECT set_config('app.request', $1::text, true) <> '' $$;
        CREATE FUNCTION copy_context() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN NEW.context = current_setting('app.request'); RETURN NEW; END $$;
        CREATE TRIGGER context BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION copy_context()";
    let query = "SELECT set_config('app.request', id::text, true) FROM request";
    for (source, expected) in [
        (query.to_owned(), "1 2 3"),
        (format!("{query} ORDER BY -id LIMIT 2"), "3 2"),
        ("SELECT id FROM request WHERE set_context(id)".to_owned(), "0A000"),
        ("SELECT id FROM request WHERE set_context(7)".to_owned(), "7 7 7"),
        (format!("WITH changed AS ({query}) TABLE changed"), "0A000"),
        (format!("WITH changed AS ({query}) SELECT count(*) FROM changed"), "3"),
        (format!("WITH changed AS ({query}) SELECT (SELECT count(*) FROM changed)"), "3"),
    ] {
        let statement = format!("INSERT INTO event {source}");
        let actual = get_outcome(Database::new(schema), &statement, "SELECT context FROM event");
        assert_eq!(actual, expected, "{statement}");
    }
}

#[test]
fn alternates_outputs_of_source_with_triggers() {
    let schema = "CREATE TABLE audit (event text);
        CREATE TABLE request (id int PRIMARY KEY);
        INSERT INTO request VALUES (1), (2);
        CREATE TABLE entry (amount int);
        CREATE FUNCTION log_amount(amount int) RETURNS int LANGUAGE sql
            AS $$ INSERT INTO audit VALUES ('call') RETURNING amount $$;
        CREATE FUNCTION log_entry() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN INSERT INTO audit VALUES (NEW.amount); RETURN NEW; END $$;
        CREATE TRIGGER log BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION log_entry()";
    for source in ["generate_series(1, 2) AS id", "request", "request ORDER BY id FOR UPDATE"] {
        let statement = format!("INSERT INTO entry SELECT log_amount(id) FROM {source}");
        let actual = get_outcome(Database::new(schema), &statement, "TABLE audit");
        assert_eq!(actual, "call 1 call 2", "{statement}");
    }
}

#[test]
fn skips_call_under_limit_zero_in_a_sort_key() {
    for source in [
        "debit_account(1) AS balance",
        "(SELECT * FROM debit_account(1) AS balance WHERE EXISTS (TABLE request)) AS paid",
    ] {
        for (limit, expected) in [("0", "100 100"), ("1 - 1", "100 100"), ("2 - 1", "40 100")] {
            let statement = format!(
                "SELECT (SELECT cardinality(ARRAY(SELECT balance FROM {source} LIMIT {limit}))
                     FROM request WHERE payer = 2 ORDER BY 1)"
            );
            assert_eq!(get_balances(2, &statement), expected, "{statement}");
        }
    }
}

#[test]
fn computes_random_output_of_nested_subquery_for_each_outer_row() {
    let mut database = Database::new(
        "CREATE TABLE account (id int PRIMARY KEY);
         INSERT INTO account VALUES (1), (2);
         CREATE VIEW token AS SELECT id, gen_random_uuid() AS value FROM account",
    );
    for source in [
        "(TABLE token) AS nested",
        "(SELECT id, value::text || id AS value FROM (TABLE token) AS copied) AS nested",
        "(TABLE token UNION ALL SELECT 9, NULL) AS nested",
        "(VALUES (1, gen_random_uuid()), (2, gen_random_uuid())) AS nested (id, value)",
    ] {
        let query = format!(
            "SELECT count(DISTINCT (SELECT value FROM {source} WHERE id = 1 + step % 2))
             FROM generate_series(1, 6) AS step"
        );
        assert_eq!(database.run(&query).unwrap(), ["6"], "{query}");
    }
}

#[test]
fn output_reads_the_setting_of_its_own_row() {
    let mut database = Database::new(
        "CREATE FUNCTION get_tenant() RETURNS text STABLE LANGUAGE sql
             AS $$ SELECT current_setting('app.tenant') $$",
    );
    let change = "set_config('app.tenant', id::text, true)";
    for output in ["current_setting('app.tenant')", "get_tenant()"] {
        for query in [
            format!("SELECT {output} FROM generate_series(1, 3) AS id WHERE {change} <> ''"),
            format!("SELECT right({change} || {output}, 1) FROM generate_series(1, 3) AS id"),
            format!(
                "WITH changed AS (SELECT {change} FROM generate_series(1, 3) AS id) SELECT {output} FROM changed"
            ),
        ] {
            assert_eq!(database.run(&query).unwrap(), ["1", "2", "3"], "{query}");
        }
    }
}

#[test]
fn refuses_currval_of_a_later_row_of_a_with_query() {
    let schema = "CREATE TABLE payment (id serial, amount int);
        CREATE TABLE entry (amount int, payment_id bigint DEFAULT currval('payment_id_seq'))";
    let paid = "WITH paid AS (INSERT INTO payment (amount) VALUES (5), (6) RETURNING amount)";
    let numbered = "WITH numbered AS (SELECT nextval('payment_id_seq') FROM generate_series(1, 2))";
    for (statement, expected) in [
        (
            format!("{paid} INSERT INTO entry SELECT amount, currval('payment_id_seq') FROM paid"),
            "0A000",
        ),
        (format!("{paid} INSERT INTO entry SELECT sum(amount) FROM paid"), "2"),
        (format!("{numbered} INSERT INTO entry TABLE numbered"), "0A000"),
    ] {
        let actual = get_outcome(Database::new(schema), &statement, "SELECT payment_id FROM entry");
        assert_eq!(actual, expected, "{statement}");
    }
}

#[test]
fn refuses_join_condition_that_needs_a_table_only_in_a_removed_branch() {
    let rate = "CASE WHEN 'USD' = 'USD' THEN 1 ELSE other.id END";
    for (argument, expected) in
        [("request.payer", "0A000"), ("request.payer + 0 * other.id", "-20 -20")]
    {
        let statement = format!(
            "SELECT 1 FROM request, request AS other WHERE debit_account({argument}) * {rate} > 0"
        );
        assert_eq!(get_balances(2, &statement), expected, "{statement}");
    }
}

#[test]
fn numbers_rows_in_the_order_of_a_sorted_source() {
    let mut database = create_bank(2);
    database.run("CREATE VIEW latest AS SELECT * FROM request ORDER BY -id").unwrap();
    database.run("CREATE VIEW nested AS SELECT id, payer FROM latest WHERE id > 0").unwrap();
    let select = "SELECT id * 10 + row_number() OVER () FROM";
    for query in [
        format!("{select} latest WHERE is_covered(payer)"),
        format!("{select} nested WHERE is_covered(payer)"),
        format!("{select} (SELECT * FROM due ORDER BY -id) AS sorted"),
        format!(
            "{select} latest JOIN (SELECT id AS payer FROM account) AS payers USING (payer) WHERE is_covered(payer)"
        ),
        format!("{select} latest LEFT JOIN entry USING (payer) WHERE is_covered(id)"),
        format!(
            "WITH changed AS (UPDATE request SET payer = payer RETURNING *)
             {select} (SELECT * FROM changed ORDER BY -id) AS sorted LEFT JOIN entry USING (payer)"
        ),
        format!(
            "WITH changed AS (UPDATE request SET payer = payer RETURNING id)
             {select} (SELECT * FROM changed ORDER BY -id) AS sorted"
        ),
    ] {
        assert_eq!(database.run(&query).unwrap(), ["21", "12"], "{query}");
    }
}

#[test]
fn refuses_numbered_sorted_source_whose_check_would_miss_a_debit() {
    for statement in [
        "SELECT debit_account(payer), row_number() OVER ()
         FROM (SELECT payer, is_covered(payer) AS is_accepted FROM request ORDER BY id OFFSET 0) AS sorted
         WHERE is_accepted",
        "WITH sorted AS (SELECT * FROM request ORDER BY id LIMIT 5)
         SELECT debit_account(payer), row_number() OVER () FROM sorted WHERE is_covered(payer)",
        "WITH sorted AS (SELECT payer, is_covered(payer) AS is_accepted FROM request ORDER BY id)
         SELECT debit_account(payer), row_number() OVER () FROM sorted WHERE is_accepted",
    ] {
        // PostgreSQL's balances are 40 and 100.
        assert_eq!(get_balances(1, statement), "0A000", "{statement}");
    }
}

#[test]
fn insert_does_not_compute_a_view_column_that_an_output_skips() {
    let schema = "CREATE SEQUENCE ids;
        CREATE TABLE item (total int, quantity int);
        INSERT INTO item VALUES (10, 2), (0, 0);
        CREATE VIEW price AS SELECT quantity, total / quantity AS unit_price FROM item;
        CREATE TABLE report (id bigint, label text)";
    for source in ["price", "(TABLE price) AS nested"] {
        for (output, expected) in [
            ("CASE WHEN quantity > 0 THEN to_char(unit_price, 'FM9') ELSE '-' END", "5 -"),
            ("coalesce(nullif(quantity, 2), unit_price + 0 * nextval('ids'))", "5 0"),
            ("quantity > 0 AND to_char(unit_price, 'FM9') = '5'", "true false"),
        ] {
            let statement =
                format!("INSERT INTO report SELECT nextval('ids'), {output} FROM {source}");
            let actual = get_outcome(Database::new(schema), &statement, "SELECT label FROM report");
            assert_eq!(actual, expected, "{statement}");
        }
    }
}

#[test]
fn insert_buffers_results_of_calls_whose_order_is_not_observable() {
    let mut database = Database::new(
        "CREATE TABLE document (body text);
         INSERT INTO document VALUES (repeat('x', 1000000));
         CREATE TABLE hit (id serial, size int);
         CREATE FUNCTION get_size(text, int) RETURNS int LANGUAGE sql
             AS 'SELECT octet_length($1) + $2'",
    );
    // The arguments exceed the limit of 1 GiB on intermediate rows.
    let statement = "INSERT INTO hit (size) SELECT get_size(body, step) FROM document, generate_series(1, 1100) AS step";
    database.run(statement).unwrap();
    assert_eq!(database.run("SELECT count(*) FROM hit").unwrap(), ["1100"]);
}

#[test]
fn skips_strict_call_beside_a_null_that_literals_select() {
    for (factor, expected) in [
        ("CASE WHEN 'USD' = 'USD' THEN abs(NULL) ELSE 1 END", "100 100"),
        ("CASE WHEN 'USD' <> 'USD' THEN 1 END", "100 100"),
        ("CASE 'USD' WHEN 'EUR' THEN id END", "100 100"),
        ("coalesce(NULL, CASE WHEN 1 = 2 THEN 1 END)", "100 100"),
        ("CASE WHEN 'USD' = 'USD' THEN 1 END", "40 40"),
        ("CASE WHEN id = 3 THEN 1 END", "40 40"),
        ("coalesce(CASE WHEN 1 = 2 THEN 1 END, 2)", "40 40"),
    ] {
        for statement in [
            format!("SELECT debit_account(id) * {factor} FROM request"),
            format!("UPDATE request SET payer = debit_account(id) * {factor}"),
        ] {
            assert_eq!(get_balances(2, &statement), expected, "{statement}");
        }
    }
}

const CONTEXT_SCHEMA: &str = "CREATE TABLE event (id int, context text);
    CREATE FUNCTION get_setting(text) RETURNS text STABLE LANGUAGE sql
        AS 'SELECT current_setting($1, true)';
    CREATE FUNCTION set_context() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM set_config('app.last', NEW.id::text, true); RETURN NEW; END $$;
    CREATE TRIGGER context BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION set_context()";

#[test]
fn refuses_source_that_would_miss_the_setting_of_a_trigger() {
    for (output, expected) in [
        ("current_setting('app.last', true)", "0A000"),
        ("get_setting('app.last')", "0A000"),
        ("get_setting('app.other')", "1 2"),
    ] {
        let statement =
            format!("INSERT INTO event SELECT id, {output} FROM generate_series(1, 2) AS id");
        let actual = get_outcome(Database::new(CONTEXT_SCHEMA), &statement, "SELECT id FROM event");
        assert_eq!(actual, expected, "{statement}");
    }
}

/// Returns the setting that each row of `query` has read, or the SQLSTATE of its `INSERT`.
fn get_inserted_contexts(query: &str) -> String {
    let database = Database::new(&format!(
        "{CONTEXT_SCHEMA};
         CREATE TABLE request (id int PRIMARY KEY, priority int);
         INSERT INTO request VALUES (1, 1), (2, 2), (3, 3);
         CREATE FUNCTION get_context(int) RETURNS text STABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN coalesce(current_setting('app.last', true), '0'); END $$;
         CREATE FUNCTION get_inlined_context(int) RETURNS text STABLE LANGUAGE sql
             AS $$ SELECT coalesce(current_setting('app.last', true), '0') $$"
    ));
    get_outcome(database, &format!("INSERT INTO event {query}"), "SELECT context FROM event")
}

#[test]
fn accepts_setting_reads_that_precede_the_first_trigger_in_every_plan() {
    let queries = [
        "SELECT DISTINCT id, get_context(id) FROM request",
        "SELECT DISTINCT id, get_context(id) FROM request WHERE id > 0 ORDER BY id LIMIT 3",
        "SELECT DISTINCT priority, get_inlined_context(id) FROM request",
        "SELECT id, get_context(id) FROM request ORDER BY priority",
        "SELECT id, get_context(1) FROM request ORDER BY priority FOR UPDATE",
        "SELECT id, get_inlined_context(1) FROM request WHERE id > 0 ORDER BY priority, id FOR SHARE",
    ];
    assert_eq!(queries.map(get_inserted_contexts), ["0 0 0"; 6]);
}

/// For each query, PostgreSQL has a plan in which a later row sees the trigger's setting.
#[test]
fn refuses_setting_reads_that_an_ordered_scan_alternates_with_triggers() {
    for query in [
        "SELECT id, get_context(id) FROM request ORDER BY id",
        "SELECT id, get_context(id) FROM request ORDER BY id, priority",
        "SELECT DISTINCT id, get_inlined_context(id) FROM request ORDER BY id",
        "SELECT id, get_context(1) FROM request ORDER BY id FOR UPDATE",
        "SELECT id, get_context(1) FROM request ORDER BY priority LIMIT 3 FOR UPDATE",
        "SELECT id, get_context(1) FROM (SELECT * FROM request ORDER BY priority) sorted",
        "SELECT id, get_context(1) FROM (SELECT * FROM request ORDER BY priority) sorted FOR UPDATE",
        "SELECT id + (random() * 0)::int, get_context(1) FROM request ORDER BY priority FOR UPDATE",
    ] {
        assert_eq!(get_inserted_contexts(query), "0A000", "{query}");
    }
}

/// PostgreSQL calls the function after the sort, and stores 0, 1 and 2.
#[test]
fn refuses_setting_reads_that_follow_the_sort() {
    let queries = [
        "SELECT id, get_context(id) FROM request ORDER BY priority LIMIT 3",
        "SELECT id, get_context(1) FROM request ORDER BY priority LIMIT 3",
        "SELECT id, get_context(id) FROM request ORDER BY priority LIMIT ALL",
        "SELECT id, get_context(id) FROM request ORDER BY priority LIMIT 3 FOR UPDATE",
        "SELECT id + (random() * 0)::int, get_context(id) FROM request ORDER BY priority",
        "SELECT id, get_context(id) FROM unnest(ARRAY[1, 2, 3]) WITH ORDINALITY AS item (id, number) ORDER BY number",
    ];
    assert_eq!(queries.map(get_inserted_contexts), ["0A000"; 6]);
}

#[test]
fn accepts_sorted_setting_reads_that_miss_no_change() {
    for (query, expected) in [
        ("SELECT id, get_context(id) || id FROM request ORDER BY -priority LIMIT 1 OFFSET 1", "02"),
        ("SELECT id, get_context(id) FROM request ORDER BY 2 LIMIT 3", "0 0 0"),
        ("SELECT id, get_inlined_context(id) FROM request ORDER BY priority LIMIT 3", "0 0 0"),
        (
            "SELECT id, get_context(id) FROM unnest(ARRAY[1, 2, 3]) WITH ORDINALITY AS item (id, number) ORDER BY number DESC",
            "0 0 0",
        ),
    ] {
        assert_eq!(get_inserted_contexts(query), expected, "{query}");
    }
    let database = Database::new(&format!(
        "{CONTEXT_SCHEMA};
         CREATE FUNCTION get_label(int) RETURNS text STABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN concat(current_setting('app.other', true), $1); END $$"
    ));
    let statement = "INSERT INTO event SELECT id, get_label(id) FROM generate_series(1, 3) AS id GROUP BY id ORDER BY -id LIMIT 2";
    assert_eq!(get_outcome(database, statement, "SELECT context FROM event"), "3 2");
}

#[test]
fn accepts_upserts_that_assign_their_key_its_own_value() {
    let schema = "CREATE TABLE request (id int PRIMARY KEY, result int);
        INSERT INTO request VALUES (1), (2);
        CREATE TABLE tag (id serial, name text UNIQUE);
        CREATE FUNCTION get_tag(text) RETURNS int LANGUAGE sql AS 'INSERT INTO tag (name) VALUES ($1)
            ON CONFLICT (name) DO UPDATE SET name = excluded.name RETURNING id';
        CREATE FUNCTION rename_tag(text) RETURNS int LANGUAGE sql
            AS 'UPDATE tag SET name = name || id WHERE name = $1 RETURNING id'";
    for (function, expected) in [("get_tag", "1 1"), ("rename_tag", "0A000")] {
        let statement =
            format!("UPDATE request SET result = {function}('a') WHERE get_tag('a') > 0");
        let actual = get_outcome(Database::new(schema), &statement, "SELECT result FROM request");
        assert_eq!(actual, expected, "{statement}");
    }
}

/// Returns the value that each row of `query` has read, or the SQLSTATE of its `INSERT` into `table`.
fn get_inserted_sequence_values(table: &str, query: &str) -> String {
    let database = Database::new(
        "CREATE SEQUENCE counter; CREATE SEQUENCE other;
         SELECT nextval('counter'), setval('other', 1);
         CREATE TABLE event (id int, previous bigint);
         CREATE TABLE entry (id int, previous bigint, number bigint DEFAULT nextval('counter'));
         CREATE TABLE request (id int PRIMARY KEY, priority int);
         INSERT INTO request VALUES (1, 1), (2, 2), (3, 3);
         CREATE FUNCTION advance_counter() RETURNS trigger LANGUAGE plpgsql
             AS $$ BEGIN PERFORM nextval('counter'); RETURN NEW; END $$;
         CREATE TRIGGER counter BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION advance_counter();
         CREATE FUNCTION get_counter(int) RETURNS bigint STABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN currval('counter'); END $$;
         CREATE FUNCTION get_nested() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT get_counter(1)';
         CREATE FUNCTION get_other() RETURNS bigint STABLE LANGUAGE sql AS $$ SELECT currval('other') $$",
    );
    let statement = format!("INSERT INTO {table} {query}");
    get_outcome(database, &statement, &format!("SELECT previous FROM {table}"))
}

/// PostgreSQL stores 1, 2 and 3.
#[test]
fn refuses_stable_sequence_reads_that_alternate_with_nextval() {
    for table in ["event", "entry"] {
        for query in [
            "SELECT id, get_counter(1) FROM request",
            "SELECT id, get_counter(id) FROM request",
            "SELECT id, get_nested() FROM generate_series(1, 3) AS id",
            "SELECT id, get_counter(1) FROM (VALUES (1), (2), (3)) AS item (id)",
            "SELECT id, get_counter(1) FROM (SELECT * FROM request) AS item",
        ] {
            assert_eq!(get_inserted_sequence_values(table, query), "0A000", "{table}: {query}");
        }
    }
}

#[test]
fn accepts_stable_sequence_reads_that_miss_no_change() {
    for (query, expected) in [
        ("SELECT id, get_other() FROM request", "1 1 1"),
        ("SELECT id, get_counter(1) FROM request WHERE priority = 1", "1"),
        ("SELECT id, get_counter(1) FROM request LIMIT 1", "1"),
        ("SELECT id, get_counter(1) FROM request ORDER BY priority", "1 1 1"),
        ("SELECT id, get_counter(1) FROM request ORDER BY priority OFFSET 1 FOR UPDATE", "1 1"),
        ("SELECT DISTINCT priority, get_counter(id) FROM request", "1 1 1"),
    ] {
        assert_eq!(get_inserted_sequence_values("event", query), expected, "{query}");
    }
}

/// PostgreSQL calls the function after the sort, and celldb before it.
#[test]
fn limited_sort_reads_the_sequence_value_of_each_trigger() {
    let query = "SELECT id, get_counter(1) FROM request ORDER BY id LIMIT 3";
    let actual = get_inserted_sequence_values("event", query);
    assert!(["1 2 3", "0A000"].contains(&actual.as_str()), "{actual}");
}

/// In PostgreSQL each row reads another value.
#[test]
fn refuses_stable_reads_above_sorts_groups_windows_and_locks() {
    for query in [
        "SELECT id, $read FROM request ORDER BY priority LIMIT 3",
        "SELECT id, $read FROM request ORDER BY priority FETCH FIRST 3 ROWS WITH TIES",
        "SELECT id, $read FROM request GROUP BY id",
        "SELECT id, $read FROM request FOR UPDATE",
        "SELECT row_number() OVER (ORDER BY priority), $read FROM request",
        "SELECT generate_series(1, 1), $read FROM request",
        "SELECT id, $read FROM (SELECT * FROM request ORDER BY priority) AS sorted",
        "SELECT id, $read FROM request WHERE id = 1 UNION ALL SELECT id, $read FROM request WHERE id > 1",
    ] {
        for table in ["event", "entry"] {
            for (read, expected) in [
                ("get_counter(id)", "0A000"),
                ("get_counter(1)", "0A000"),
                ("get_other()", "1 1 1"),
            ] {
                let query = query.replace("$read", read);
                assert_eq!(
                    get_inserted_sequence_values(table, &query),
                    expected,
                    "{table}: {query}"
                );
            }
        }
        assert_eq!(
            get_inserted_contexts(&query.replace("$read", "get_context(1)")),
            "0A000",
            "{query}"
        );
    }
}

const BUFFERED_CHECK_STATEMENTS: [&str; 10] = [
    "SELECT debit_account(payer) FROM $due ORDER BY id",
    "SELECT debit_account(due.payer) FROM $due, request AS other WHERE other.id = 1",
    "SELECT debit_account(due.payer) FROM request JOIN $due USING (id)",
    "SELECT debit_account(payer) FROM request WHERE id IN (SELECT id FROM $due)",
    "SELECT debit_account(payer) FROM (SELECT DISTINCT ON (id) payer FROM $due) AS chosen",
    "SELECT debit_account(payer), rank() OVER (ORDER BY id) FROM $due",
    "SELECT 1 FROM $due JOIN request USING (id), debit_account(due.payer)",
    "INSERT INTO entry SELECT due.payer FROM $due JOIN request USING (id)",
    "UPDATE job SET payer = due.payer FROM $due WHERE job.id = due.id",
    "MERGE INTO job USING $due ON job.id = due.id WHEN MATCHED THEN UPDATE SET payer = due.payer",
];

/// Runs `statement`, whose `$due` has `condition`, on accounts that start with `balance`.
fn get_checked_balances(
    statement: &str,
    condition: &str,
    second_payer: u32,
    balance: u32,
) -> String {
    let mut database = create_bank(second_payer);
    for setup in [
        &format!("UPDATE account SET balance = {balance}"),
        "CREATE TABLE job (id int PRIMARY KEY, payer int)",
        "INSERT INTO job VALUES (1), (2)",
        "CREATE TRIGGER post BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION post_entry()",
        "CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql
             AS 'SELECT balance FROM account WHERE id = $1'",
        "CREATE FUNCTION require_cover(int) RETURNS bool LANGUAGE plpgsql
             AS $$ BEGIN IF is_covered($1) THEN RETURN true; END IF; RAISE 'insufficient funds'; END $$",
    ] {
        database.run(setup).unwrap();
    }
    let statement =
        statement.replace("$due", &format!("(SELECT * FROM request WHERE {condition}) AS due"));
    get_outcome(database, &statement, "SELECT balance FROM account ORDER BY id")
}

#[test]
fn refuses_buffered_check_only_if_a_debit_changes_its_result() {
    for statement in BUFFERED_CHECK_STATEMENTS {
        for condition in [
            "is_covered(payer)",
            "get_balance(payer) - 50 >= id",
            "require_cover(payer)",
            "get_balance(payer) >= (SELECT 58 + count(*) FROM request)",
            "get_balance(payer) >= CASE WHEN id > 1 THEN 60 ELSE 61 END",
        ] {
            for (second_payer, balance, expected) in
                [(1, 100, "0A000"), (2, 100, "40 40"), (1, 120, "0 120")]
            {
                let actual = get_checked_balances(statement, condition, second_payer, balance);
                assert_eq!(actual, expected, "{statement} with {condition}");
            }
        }
    }
}

#[test]
fn accepts_covered_batch_whose_subquery_outputs_the_balance() {
    let query = "SELECT *, get_balance(payer) AS funds FROM request";
    for source in [
        format!("(SELECT * FROM ({query}) AS funded WHERE funds >= 60) AS due"),
        format!("(SELECT * FROM ({query}) AS funded WHERE funds - id > 50) AS due"),
    ] {
        for statement in BUFFERED_CHECK_STATEMENTS {
            let statement = statement.replace("$due", &source);
            assert_eq!(get_checked_balances(&statement, "", 1, 120), "0 120", "{statement}");
            assert_eq!(get_checked_balances(&statement, "", 2, 100), "40 40", "{statement}");
        }
        let join = format!("FROM {source} JOIN request USING (id)");
        for (outputs, balance) in [("", 100), (", funds", 120)] {
            let statement = format!("SELECT debit_account(due.payer) {outputs} {join}");
            assert_eq!(get_checked_balances(&statement, "", 1, balance), "0A000", "{statement}");
        }
    }
}

#[test]
fn accepts_null_test_of_a_changed_balance() {
    for statement in BUFFERED_CHECK_STATEMENTS {
        let actual = get_checked_balances(statement, "get_balance(payer) IS NOT NULL", 1, 120);
        assert_eq!(actual, "0 120", "{statement}");
    }
}

#[test]
fn repeats_a_check_without_side_effects() {
    let mut database = create_bank(1);
    for setup in [
        "UPDATE account SET balance = 120",
        "CREATE SEQUENCE counter",
        "CREATE TABLE rejection (payer int)",
        "CREATE VIEW trace AS SELECT nextval('counter') AS info",
        "CREATE FUNCTION is_traced(int) RETURNS bool LANGUAGE plpgsql
             AS 'BEGIN PERFORM info, clock_timestamp() FROM trace;
                 IF is_covered($1) THEN RETURN true; END IF;
                 INSERT INTO rejection VALUES ($1); RETURN false; END'",
    ] {
        database.run(setup).unwrap();
    }
    let statement = "SELECT debit_account(payer)
        FROM (SELECT * FROM request WHERE is_traced(payer)) AS due ORDER BY id";
    assert_eq!(database.run(statement).unwrap(), ["60", "0"]);
    assert_eq!(database.run("SELECT currval('counter')").unwrap(), ["2"]);
    database.run("UPDATE account SET balance = 100").unwrap();
    assert_eq!(get_outcome(database, statement, "TABLE rejection"), "0A000");
}

#[test]
fn exception_handler_does_not_hide_the_write_of_a_repeated_check() {
    for (balance, expected) in [(120, "0"), (100, "0A000")] {
        let mut database = create_bank(1);
        for setup in [
            &format!("UPDATE account SET balance = {balance}"),
            "CREATE TABLE rejection (payer int)",
            "CREATE FUNCTION is_approved(int) RETURNS bool LANGUAGE plpgsql
                 AS 'BEGIN IF is_covered($1) THEN RETURN true; END IF;
                     INSERT INTO rejection VALUES ($1); RETURN false;
                     EXCEPTION WHEN OTHERS THEN RETURN true; END'",
        ] {
            database.run(setup).unwrap();
        }
        let statement = "SELECT debit_account(payer)
            FROM (SELECT * FROM request WHERE is_approved(payer)) AS due ORDER BY id";
        assert_eq!(get_outcome(database, statement, "SELECT min(balance) FROM account"), expected);
    }
}

#[test]
fn refuses_outdated_balance_that_is_an_argument_or_a_lateral_output() {
    for (output, item) in [
        ("copy", ", LATERAL (SELECT funds AS copy) AS copied"),
        ("copy", ", unnest(ARRAY[funds]) AS copy"),
        ("covered", ", is_covered(funds) AS covered"),
        ("is_covered(funds)::int > 0", ""),
    ] {
        let statement = format!(
            "SELECT debit_account(due.payer), {output}
             FROM (SELECT *, get_balance(payer) AS funds FROM request) AS due
             JOIN request USING (id) {item}"
        );
        assert_eq!(get_checked_balances(&statement, "", 1, 120), "0A000", "{statement}");
        assert_eq!(get_checked_balances(&statement, "", 2, 100), "40 40", "{statement}");
    }
}

#[test]
fn idempotent_payment_under_a_limit_debits_once() {
    let mut database = create_bank(1);
    database.run("CREATE TABLE used_key (id int PRIMARY KEY)").unwrap();
    let statement =
        "WITH added AS (INSERT INTO used_key VALUES (7) ON CONFLICT DO NOTHING RETURNING id),
        paid AS (SELECT debit_account(1) AS balance FROM added)
        SELECT balance FROM paid UNION ALL SELECT -1 WHERE NOT EXISTS (SELECT FROM added) LIMIT 1";
    for expected in ["40", "-1"] {
        assert_eq!(database.run(statement).unwrap(), [expected]);
        assert_eq!(database.run("SELECT min(balance) FROM account").unwrap(), ["40"]);
    }
}

#[test]
fn matches_a_joining_check_with_the_rows_that_have_changed_its_result() {
    let schema = "CREATE TABLE account (id int PRIMARY KEY, balance int DEFAULT 100);
        INSERT INTO account VALUES (1), (2), (3);
        CREATE TABLE request (id int PRIMARY KEY, payer int);
        INSERT INTO request VALUES (1, 1), (2, 2), (3, 3), (4, 2);
        CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
            AS 'SELECT balance >= 60 FROM request JOIN account ON account.id = payer WHERE request.id = $1';
        CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
            AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
        CREATE VIEW due AS SELECT * FROM request WHERE is_covered(id)";
    for (ids, expected) in [("(2), (3)", "100 40 40"), ("(2), (4)", "0A000")] {
        let statement = format!(
            "SELECT debit_account(payer) FROM due JOIN (VALUES {ids}) AS batch (id) USING (id)"
        );
        let actual = get_outcome(Database::new(schema), &statement, "SELECT balance FROM account");
        assert_eq!(actual, expected, "{statement}");
    }
}

/// PostgreSQL skips the second lock of an account, because the first row's trigger has changed it.
#[test]
fn refuses_locked_row_that_a_trigger_has_changed_before_its_lock() {
    let query =
        "SELECT payer FROM request JOIN account ON account.id = payer FOR UPDATE OF account";
    for statement in [
        format!("INSERT INTO entry {query}"),
        format!("INSERT INTO entry SELECT * FROM ({query}) AS locked"),
        format!("INSERT INTO entry WITH locked AS ({query}) TABLE locked"),
        format!("WITH locked AS ({query}) INSERT INTO entry TABLE locked"),
        format!(
            "WITH locked AS ({query}) INSERT INTO entry SELECT * FROM (TABLE locked) AS nested"
        ),
        "WITH locked AS (SELECT id FROM account WHERE id = $payer FOR UPDATE)
         INSERT INTO entry SELECT 1 UNION ALL TABLE locked"
            .to_owned(),
    ] {
        assert_eq!(get_balances(1, &statement), "0A000", "{statement}");
        assert_eq!(get_balances(2, &statement), "40 40", "{statement}");
    }
    for (source, expected) in [
        ("SELECT min(payer) FROM locked", "40 100"),
        ("SELECT DISTINCT payer FROM locked", "40 100"),
        ("SELECT payer FROM locked ORDER BY -payer", "-20 100"),
        ("SELECT payer FROM locked WHERE (SELECT count(*) FROM locked) = 2", "-20 100"),
    ] {
        let statement = format!("WITH locked AS ({query}) INSERT INTO entry {source}");
        assert_eq!(get_balances(1, &statement), expected, "{statement}");
    }
}

#[test]
fn refuses_session_value_of_a_later_row_of_a_joined_query() {
    let schema = "CREATE TABLE request (id int PRIMARY KEY);
        INSERT INTO request VALUES (1), (2), (3);
        CREATE SEQUENCE counter;
        CREATE TABLE entry (id int, context text DEFAULT currval('counter'));
        CREATE TABLE event (id int, context text);
        CREATE FUNCTION copy_context() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN NEW.context = current_setting('app.request'); RETURN NEW; END $$;
        CREATE TRIGGER context BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION copy_context()";
    for (table, call, expected_if_streamed) in [
        ("event", "set_config('app.request', id::text, true)", "0A000"),
        ("event", "set_config('app.request', '3', true)", "3 3 3"),
        ("entry", "nextval('counter')", "0A000"),
    ] {
        let query = format!("(SELECT id, {call} FROM request)");
        for (source, expected) in [
            ("changed JOIN request USING (id)", expected_if_streamed),
            ("request LEFT JOIN changed USING (id)", expected_if_streamed),
            ("(SELECT * FROM changed) AS nested JOIN request USING (id)", expected_if_streamed),
            ("changed JOIN request USING (id) ORDER BY -id", "3 3 3"),
        ] {
            let insert = format!("INSERT INTO {table} SELECT id FROM {source}");
            let inlined = insert.replace("changed", &format!("{query} AS changed"));
            for statement in [inlined, format!("WITH changed AS {query} {insert}")] {
                let actual = get_outcome(
                    Database::new(schema),
                    &statement,
                    &format!("SELECT context FROM {table}"),
                );
                assert_eq!(actual, expected, "{statement}");
            }
        }
    }
}
