//! How often and in which order triggers, domain checks and volatile functions take effect.

use crate::database::Database;

fn assert_unsupported(database: &mut Database, statement: &str) {
    assert_eq!(database.run(statement).unwrap_err().state.as_str(), "0A000", "{statement}");
}

#[test]
fn refuses_to_replace_array_of_domain_with_base_type() {
    let mut database = Database::new(
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0);
         CREATE TABLE item (id int, amount positive)",
    );
    database.run("SELECT pg_typeof(array_agg(id)) FROM item").unwrap();
    assert_unsupported(&mut database, "SELECT pg_typeof(array_agg(amount)) FROM item");
    assert_unsupported(&mut database, "CREATE TABLE copy AS SELECT ARRAY[amount] FROM item");
}

#[test]
fn refuses_loop_whose_query_would_have_side_effects_early() {
    let mut database = Database::new("CREATE SEQUENCE numbers");
    let format_loop = |output: &str| {
        format!(
            "DO $$ DECLARE n numeric; BEGIN
                 FOR n IN SELECT {output} FROM generate_series(1, 2) LOOP EXIT; END LOOP;
             END $$"
        )
    };
    database.run(&format_loop("random()")).unwrap();
    assert_unsupported(&mut database, &format_loop("nextval('numbers')"));
}

#[test]
fn fires_statement_triggers_once_and_in_order() {
    let schema = "CREATE TABLE parent (id int PRIMARY KEY);
         CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
         CREATE TABLE log (id serial, event text);
         INSERT INTO parent VALUES (1), (2), (3);
         INSERT INTO child VALUES (1), (2);
         CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS
             $$ BEGIN INSERT INTO log (event) VALUES (tg_when || ' ' || tg_op); RETURN NULL; END $$;
         CREATE TRIGGER log_before BEFORE INSERT OR UPDATE OR DELETE ON child EXECUTE FUNCTION log_event();
         CREATE TRIGGER log_after AFTER INSERT OR UPDATE OR DELETE ON child EXECUTE FUNCTION log_event()";
    for (statement, expected) in [
        ("DELETE FROM parent", "BEFORE DELETE,AFTER DELETE"),
        (
            "WITH old AS (DELETE FROM child RETURNING id) INSERT INTO child SELECT id FROM old",
            "BEFORE INSERT,BEFORE DELETE,AFTER DELETE,AFTER INSERT",
        ),
        (
            "MERGE INTO child USING parent ON child.id = parent.id
             WHEN MATCHED AND parent.id = 1 THEN UPDATE SET id = 1
             WHEN MATCHED AND parent.id = 2 THEN DELETE
             WHEN MATCHED THEN UPDATE SET id = 2
             WHEN NOT MATCHED THEN INSERT VALUES (parent.id)",
            "BEFORE INSERT,BEFORE UPDATE,BEFORE DELETE,AFTER DELETE,AFTER UPDATE,AFTER INSERT",
        ),
    ] {
        let mut database = Database::new(schema);
        database.run(statement).unwrap();
        let events = database.run("SELECT event FROM log ORDER BY id").unwrap();
        assert_eq!(events.join(","), expected, "{statement}");
    }
    assert_unsupported(
        &mut Database::new(schema),
        "WITH old AS (DELETE FROM child RETURNING id),
              new AS (INSERT INTO child SELECT id FROM old RETURNING id) SELECT * FROM new",
    );
}

#[test]
fn passes_null_generated_columns_to_before_trigger() {
    let mut database = Database::new(
        "CREATE TABLE item (id int, doubled int GENERATED ALWAYS AS (id * 2) STORED, observed int);
         INSERT INTO item (id) VALUES (1);
         CREATE FUNCTION copy_doubled() RETURNS trigger LANGUAGE plpgsql AS
             'BEGIN NEW.observed := NEW.doubled; RETURN NEW; END';
         CREATE TRIGGER copy_doubled BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION copy_doubled()",
    );
    assert_eq!(database.run("UPDATE item SET observed = 0 RETURNING *").unwrap(), ["1,2,NULL"]);
    assert_eq!(database.run("UPDATE item SET id = 2 RETURNING *").unwrap(), ["2,4,NULL"]);
}

#[test]
fn refuses_to_change_variadic_parameter_under_view() {
    let format_function = |mode: &str| {
        format!(
            "CREATE OR REPLACE FUNCTION count_ids({mode} ids int[]) RETURNS int RETURN cardinality(ids)"
        )
    };
    let mut database = Database::new(&format_function(""));
    database.run(&format_function("VARIADIC")).unwrap();
    database.run("CREATE VIEW id_count AS SELECT count_ids(1, 2)").unwrap();
    assert_unsupported(&mut database, &format_function(""));
    assert_eq!(database.run("TABLE id_count").unwrap(), ["2"]);
}

#[test]
fn restores_local_settings_in_exception_handler() {
    let format_block = |is_local: bool| {
        format!(
            "DO $$ BEGIN PERFORM set_config('app.user', 'new', {is_local}); RAISE 'failed';
             EXCEPTION WHEN OTHERS THEN NULL; END $$"
        )
    };
    let mut database = Database::new("SELECT set_config('app.user', 'old', false)");
    database.run(&format_block(true)).unwrap();
    assert_eq!(database.run("SELECT current_setting('app.user')").unwrap(), ["old"]);
    assert_unsupported(&mut database, &format_block(false));
}

#[test]
fn refuses_to_skip_volatile_calls() {
    let mut database = Database::new("CREATE TABLE item (id int)");
    for statement in [
        "SELECT sum(random()), sum(random()) FROM item",
        "SELECT sum(random()) FROM item HAVING sum(random()) > 0",
        "SELECT FROM item a, item b WHERE random() < 0.5",
        "SELECT FROM (SELECT a.id FROM item a JOIN item b USING (id)) c WHERE random() < 0.5",
        "DELETE FROM item USING item b WHERE random() < 0.5",
        "WITH c AS (SELECT a.id FROM item a, item b) SELECT FROM c WHERE random() < 0.5",
        "SELECT FROM (SELECT FROM item UNION ALL SELECT FROM item a, item b) c WHERE random() < 0.5",
    ] {
        assert_unsupported(&mut database, statement);
    }
    for statement in [
        "SELECT sum(random()), avg(random()) FROM item GROUP BY id ORDER BY 1",
        "SELECT FROM item WHERE random() < 0.5",
        "SELECT FROM item a, item b WHERE random() < a.id + b.id",
    ] {
        database.run(statement).unwrap();
    }
}

#[test]
fn refuses_limits_that_would_change_the_number_of_side_effects() {
    let mut database = Database::new("CREATE TABLE item (id int); CREATE SEQUENCE numbers");
    for statement in [
        "SELECT nextval('numbers') FROM item OFFSET 1",
        "VALUES (nextval('numbers')), (nextval('numbers')) LIMIT 1",
        "SELECT DISTINCT ON (id) nextval('numbers') FROM item",
        "SELECT * FROM (SELECT id, nextval('numbers') FROM item) numbered WHERE id = 1",
        "SELECT * FROM (SELECT nextval('numbers') FROM item) numbered, item LIMIT 1",
        "WITH numbered AS (SELECT nextval('numbers') FROM item) SELECT FROM numbered, item LIMIT 1",
    ] {
        assert_unsupported(&mut database, statement);
    }
    for statement in [
        "SELECT nextval('numbers') FROM item LIMIT 1 OFFSET 0",
        "SELECT * FROM (SELECT nextval('numbers') FROM item) numbered WHERE nextval = 1",
        "SELECT * FROM (SELECT nextval('numbers') FROM item) numbered ORDER BY 1 LIMIT 1",
        "SELECT * FROM (SELECT random() FROM item) sample LIMIT 1 OFFSET 1",
    ] {
        database.run(statement).unwrap();
    }
}

const PAYOUT_SCHEMA: &str = "CREATE TABLE claim (id int PRIMARY KEY, code text UNIQUE, note text);
     INSERT INTO claim SELECT id, md5(id::text) FROM generate_series(1, 5) AS id;
     CREATE TABLE payout (id int);
     CREATE TABLE archive (id int, code text);
     CREATE FUNCTION pay(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO payout VALUES (id) RETURNING id'";

#[test]
fn calls_writing_function_as_often_as_postgres() {
    for (statement, expected_count) in [
        ("SELECT FROM claim, pay(1)", 1),
        ("SELECT FROM pay(1) WHERE EXISTS (SELECT FROM claim WHERE id = 9 FOR UPDATE)", 0),
        ("SELECT FROM claim, pay(id), (VALUES (1), (2)) AS side FOR UPDATE OF claim", 5),
        ("SELECT count(*) FROM pay(1) HAVING NOT EXISTS (SELECT FROM claim)", 0),
        ("WITH paid AS (SELECT pay(id) FROM claim) SELECT EXISTS (SELECT FROM paid)", 1),
        ("SELECT FROM claim, pay(id), (VALUES (1), (2)) AS side", 5),
        ("SELECT FROM (SELECT id FROM claim, pay(id)) AS paid WHERE id = 1", 1),
        ("SELECT FROM pay(1) GROUP BY ROLLUP (pay)", 1),
        ("SELECT FROM pay(1) WHERE NOT EXISTS (SELECT FROM claim)", 0),
        ("SELECT pay(id) FROM claim ORDER BY random() LIMIT 2", 2),
        ("SELECT (SELECT pay(id)) FROM claim ORDER BY note LIMIT 2", 2),
        ("SELECT id > 1 OR pay(id) > 0 FROM claim", 1),
        ("UPDATE claim SET note = pay FROM pay(1)", 1),
        ("UPDATE claim SET (id, note) = (SELECT pay, pay FROM pay(id))", 5),
        ("DELETE FROM claim RETURNING (SELECT pay(1))", 1),
        (
            "SELECT count(*) FROM claim LEFT JOIN (SELECT * FROM pay(1) WHERE now() < '2000-01-01') AS paid ON pay = id",
            0,
        ),
        ("UPDATE claim SET note = pay(id) FROM (VALUES (1), (2)) AS side", 10),
        ("SELECT pay(id) > 0 AND 1 = 0 FROM claim", 0),
        ("SELECT (pay(id) > 4 AND pay(id) > 0) OR id > 9 FROM claim", 6),
        ("SELECT * FROM (SELECT pay(id) FROM claim) AS paid LIMIT 1", 1),
        ("WITH paid AS (SELECT pay(id) FROM claim) TABLE paid LIMIT 1", 1),
        ("SELECT note::int = (SELECT pay(id)) FROM claim", 5),
        ("SELECT FROM claim WHERE (SELECT pay(id)) > 9 OR id > 0", 5),
        ("SELECT FROM claim WHERE id = (SELECT pay(1)) + id AND NOT EXISTS (SELECT FROM claim)", 0),
        ("SELECT FROM archive WHERE (SELECT pay(1)) > 0", 1),
        ("SELECT (string_to_array(note, ','))[pay(id)] FROM claim", 0),
        ("SELECT id FROM archive EXCEPT SELECT pay(id) FROM claim", 5),
        ("SELECT 1 UNION ALL (SELECT pay(id) FROM claim ORDER BY 1)", 5),
        ("SELECT count(*) FROM pay(1) HAVING 9 IN (SELECT id FROM claim)", 1),
        (
            "INSERT INTO claim VALUES (1) ON CONFLICT (id) DO UPDATE SET note = '' WHERE pay(1) > 0 AND claim.id > 1",
            1,
        ),
        ("DO $$ DECLARE n int := pay(1) + NULL; BEGIN END $$", 0),
        (
            "WITH paid AS (SELECT pay(id) FROM claim WHERE id = 1) SELECT EXISTS (SELECT FROM paid WHERE pay > 0)",
            1,
        ),
        (
            "WITH paid AS (SELECT pay(id) FROM claim), saved AS (INSERT INTO archive TABLE paid) TABLE paid LIMIT 1",
            5,
        ),
        ("WITH paid AS (SELECT pay(id) FROM claim) DELETE FROM claim WHERE id IN (TABLE paid)", 5),
        (
            "WITH paid AS (SELECT id, pay(id) FROM claim) SELECT FROM paid JOIN claim USING (id) WHERE id = 1",
            5,
        ),
        (
            "SELECT pay(id) FROM claim JOIN (VALUES (1), (2)) AS chosen (id) USING (id) ORDER BY id LIMIT 1",
            1,
        ),
        ("SELECT FROM claim WHERE pay(id) > 1 ORDER BY id LIMIT 1 FOR UPDATE", 2),
        (
            "WITH paid AS (SELECT * FROM pay(1)), saved AS (INSERT INTO archive TABLE paid) TABLE paid",
            1,
        ),
        (
            "DO $$ DECLARE n int; BEGIN SELECT * INTO n FROM (SELECT pay(id) FROM claim) AS paid; END $$",
            1,
        ),
    ] {
        let mut database = Database::new(PAYOUT_SCHEMA);
        database.run(statement).unwrap();
        assert_eq!(database.run("TABLE payout").unwrap().len(), expected_count, "{statement}");
    }
}

#[test]
fn refuses_writing_function_where_its_call_count_is_unknown() {
    let mut database = Database::new(PAYOUT_SCHEMA);
    for statement in [
        "WITH paid AS (SELECT pay(id) FROM claim) SELECT EXISTS (SELECT FROM paid WHERE pay > 0)",
        "SELECT FROM (SELECT id FROM claim WHERE pay(id) > 0) AS paid WHERE id > 3",
        "SELECT FROM claim JOIN (SELECT id, pay(id) FROM claim) AS paid USING (id) WHERE claim.id = 1",
        "SELECT FROM archive JOIN claim USING (id) WHERE pay(claim.id) > 0",
        "SELECT FROM claim LEFT JOIN pay(1) ON false",
        "SELECT FROM claim LEFT JOIN (SELECT DISTINCT pay(id) FROM claim) AS paid ON pay = id",
        "SELECT max(id) FROM claim WHERE pay(id) > 0",
        "SELECT id IN (1, pay(id)) FROM claim",
        "SELECT id > ANY (SELECT pay(id) FROM claim) FROM claim",
        "SELECT lag(pay(id)) OVER () FROM claim",
        "SELECT DISTINCT pay(id) FROM claim LIMIT 1",
        "SELECT ARRAY(SELECT pay FROM pay(id) GROUP BY ROLLUP (pay)) FROM claim",
        "SELECT sum(pay(id)) FROM claim GROUP BY id LIMIT 1",
    ] {
        assert_unsupported(&mut database, statement);
    }
    // Job queues take advisory locks in such conditions.
    database.compile("SELECT FROM archive JOIN claim USING (id) WHERE pg_try_advisory_xact_lock(claim.id) LIMIT 1").unwrap();
}

#[test]
fn accepts_reading_function_in_any_position() {
    for body in [
        "DECLARE share int := 1; BEGIN RETURN share; END",
        "DECLARE pay int := 1; BEGIN RETURN pay; END",
        "BEGIN RETURN (SELECT 1 AS update); END",
        "DECLARE n int; BEGIN EXECUTE format('SELECT count(*) + 1 FROM %I', 'payout') INTO n; RETURN n; END",
    ] {
        let mut database = Database::new(PAYOUT_SCHEMA);
        database
            .run(&format!(
                "CREATE FUNCTION get_one(int) RETURNS int LANGUAGE plpgsql AS $$ {body} $$"
            ))
            .unwrap();
        for query in [
            "SELECT count(*) FROM claim JOIN claim AS other USING (id) WHERE get_one(claim.id) = 1",
            "SELECT count(*) FROM claim WHERE get_one(id) = 1 AND id IN (SELECT id FROM claim)",
            "WITH RECURSIVE chain (id) AS (SELECT 1 UNION SELECT id + get_one(id) FROM chain WHERE id < 5)
             SELECT count(*) FROM chain",
        ] {
            assert_eq!(database.run(query).unwrap(), ["5"], "{query} with {body}");
        }
    }
}

#[test]
fn accepts_several_references_to_correlated_query_that_only_reads() {
    let mut database = Database::new(PAYOUT_SCHEMA);
    database.run("CREATE FUNCTION negate(int) RETURNS int LANGUAGE sql AS 'SELECT -$1'").unwrap();
    let format_query = |output: &str| {
        format!(
            "SELECT sum((WITH own AS (SELECT {output} AS n) SELECT a.n * b.n FROM own a, own b)) FROM claim"
        )
    };
    assert_eq!(database.run(&format_query("negate(id)")).unwrap(), ["55"]);
    assert_unsupported(&mut database, &format_query("pay(id)"));
    assert_unsupported(&mut database, &format_query("random() + id"));
}

#[test]
fn refuses_dynamic_write_where_its_call_count_is_unknown() {
    let mut database = Database::new(PAYOUT_SCHEMA);
    database
        .run(
            "CREATE FUNCTION dispatch(name text, id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                 EXECUTE format('SELECT %I($1)', name) INTO id USING id; RETURN id;
             EXCEPTION WHEN OTHERS THEN RETURN 0; END $$",
        )
        .unwrap();
    let format_join = |name: &str| {
        format!(
            "SELECT FROM claim JOIN claim AS other USING (id) WHERE dispatch('{name}', claim.id) > 0"
        )
    };
    assert_eq!(database.run(&format_join("abs")).unwrap().len(), 5);
    assert_unsupported(&mut database, &format_join("pay"));
    assert_unsupported(
        &mut database,
        "DO $$ BEGIN IF 1 IN (2, dispatch('pay', 1)) THEN END IF; END $$",
    );
    database.run("SELECT dispatch('pay', 1)").unwrap();
    assert_eq!(database.run("TABLE payout").unwrap(), ["1"]);
}

#[test]
fn refuses_calls_that_postgres_folds_skips_or_repeats() {
    let schema = format!(
        "{PAYOUT_SCHEMA};
         CREATE FUNCTION pay_all() RETURNS SETOF int LANGUAGE sql AS 'SELECT pay(id) FROM claim';
         CREATE FUNCTION choose(flag bool, value int, unused int) RETURNS int LANGUAGE sql
             AS 'SELECT CASE WHEN flag THEN value END'"
    );
    for statement in [
        "SELECT pay_all() LIMIT 1",
        "SELECT choose(false, pay(1), 1)",
        "SELECT choose(true, 1, pay(1))",
        "SELECT * FROM choose(true, 1, pay(1))",
        "SELECT pay(1), generate_series(1, 2)",
        "SELECT pay(1), generate_series(1, 2) LIMIT 5",
        "SELECT (SELECT pay(one)) FROM (VALUES (1)) AS constants (one), claim",
        "WITH constants AS (SELECT 1 AS id FROM claim) SELECT (SELECT pay(id)) FROM (TABLE constants) AS copy",
        "SELECT (SELECT pay(id)) FROM (SELECT 1 AS id FROM claim) AS constants",
        "SELECT FROM (SELECT 1 AS id FROM claim) AS constants, pay(id)",
        "DO $$ DECLARE n int; BEGIN
             WITH paid AS (SELECT id FROM claim WHERE pay(id) = 1) SELECT id INTO n FROM paid, abs(1);
         END $$",
    ] {
        assert_unsupported(&mut Database::new(&schema), statement);
    }
    for (statement, expected_count) in [
        ("SELECT pay_all()", 5),
        ("SELECT * FROM pay_all() LIMIT 1", 5),
        ("SELECT choose(pay(1) > 0, 1, 1)", 1),
        ("SELECT pay(generate_series(1, 2))", 2),
        ("SELECT pay(1), generate_series(1, 2) + 1", 2),
        ("SELECT (SELECT pay(id)) FROM (SELECT 1 AS id) AS constants", 1),
        ("SELECT FROM (SELECT 1 AS one) AS constants, claim, pay(one)", 1),
    ] {
        let mut database = Database::new(&schema);
        database.run(statement).unwrap();
        assert_eq!(database.run("TABLE payout").unwrap().len(), expected_count, "{statement}");
    }
}

#[test]
fn refuses_calls_beside_parts_that_postgres_simplifies() {
    for statement in [
        "SELECT FROM claim WHERE (id > 1 AND pay(id) > 1) OR id > 1",
        "SELECT FROM claim WHERE (pay(id), id) > (2, 1) AND pay(id) > 1",
        "DELETE FROM claim WHERE (id, (SELECT pay(1))) IS NULL",
        "SELECT FROM (SELECT 1 AS one FROM (SELECT pay(id) FROM claim) AS paid) AS ones WHERE one > 1",
        "SELECT FROM (SELECT pay(id) FROM claim) AS paid WHERE random() > 2",
        "SELECT max(id) FROM (SELECT id FROM claim WHERE pay(id) > 1 ORDER BY id DESC LIMIT 2) AS last",
        "SELECT FROM claim, pay(id), generate_series(1, id + NULL)",
        "WITH paid AS (SELECT pay(1)) SELECT FROM (SELECT EXISTS (TABLE paid)) AS unused",
        "SELECT 1 >= ANY (SELECT id FROM claim UNION ALL SELECT * FROM pay(1))",
        "SELECT FROM claim, (SELECT FROM claim, pay(1)) AS paid",
        "SELECT FROM (SELECT sum(pay) FROM (SELECT * FROM pay(1) UNION ALL SELECT id FROM claim) AS paid) AS total",
        "SELECT ARRAY(SELECT pay FROM claim, (SELECT * FROM pay(due.id) EXCEPT ALL SELECT 9) AS paid) FROM claim AS due",
    ] {
        assert_unsupported(&mut Database::new(PAYOUT_SCHEMA), statement);
    }
}

#[test]
fn counts_calls_behind_guards_branches_and_join_conditions() {
    for (statement, expected_count) in [
        ("WITH paid AS (SELECT * FROM pay(1)) SELECT FROM paid, paid AS copy WHERE 1 = 0", 0),
        ("SELECT coalesce(nullif(pay(id), 2), (SELECT pay(id))) FROM claim ORDER BY note", 6),
        ("SELECT CASE WHEN id > 1 THEN pay(10 / (id - 1)) END FROM claim ORDER BY note", 4),
        ("SELECT FROM claim LEFT JOIN pay(id) ON 1 = 1", 5),
        ("SELECT FROM claim WHERE pay(2)::bigint::int IS NOT NULL AND pay(2) = id", 6),
        ("SELECT FROM claim WHERE id > 1 AND pay(id) > 2 ORDER BY id LIMIT 1", 2),
        (
            "SELECT FROM claim JOIN claim AS later ON later.id > claim.id WHERE pay(later.id - claim.id) > 1",
            10,
        ),
        (
            "DELETE FROM archive USING claim WHERE claim.id = archive.id AND pay(claim.id + archive.id) > 0",
            0,
        ),
    ] {
        let mut database = Database::new(PAYOUT_SCHEMA);
        database.run(statement).unwrap();
        assert_eq!(database.run("TABLE payout").unwrap().len(), expected_count, "{statement}");
    }
}

#[test]
fn refuses_to_group_records_whose_padding_may_differ() {
    let mut database =
        Database::new("CREATE TABLE code (free bpchar, short char(3), long char(5))");
    database.run("SELECT DISTINCT (short, 1) FROM code").unwrap();
    for statement in [
        "SELECT DISTINCT (free, 1) FROM code",
        "SELECT FROM code GROUP BY ROW(ROW(free))",
        "SELECT (short, 1) FROM code UNION SELECT (long, 1) FROM code",
    ] {
        assert_unsupported(&mut database, statement);
    }
}

const BALANCE_SCHEMA: &str = "CREATE TABLE account (id int PRIMARY KEY, balance int);
    INSERT INTO account VALUES (1, 100);
    CREATE TABLE request (id int PRIMARY KEY, amount int, result int);
    INSERT INTO request VALUES (1, 60), (2, 50);
    CREATE TABLE entry (amount int);
    CREATE FUNCTION get_balance() RETURNS int LANGUAGE sql AS 'SELECT balance FROM account';
    CREATE FUNCTION debit(amount int) RETURNS int LANGUAGE sql
        AS 'UPDATE account SET balance = balance - amount WHERE balance >= amount RETURNING balance';
    CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM debit(NEW.amount); RETURN NEW; END';
    CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry()";

#[test]
fn refuses_calls_that_would_run_in_another_order_than_the_writes() {
    for statement in [
        "INSERT INTO entry SELECT amount FROM request WHERE get_balance() >= amount",
        "UPDATE request SET result = debit(amount) WHERE get_balance() >= amount",
        "MERGE INTO entry USING request ON entry.amount = request.amount
             WHEN NOT MATCHED THEN INSERT VALUES (get_balance() - request.amount)",
        "WITH due AS (SELECT amount FROM request WHERE get_balance() >= amount)
             SELECT debit(amount) FROM due, abs(1)",
        "WITH added AS (INSERT INTO request VALUES (3))
             UPDATE account SET balance = 0 RETURNING get_balance()",
        "WITH added AS (INSERT INTO entry VALUES (60) RETURNING amount)
             SELECT balance - amount FROM added, account",
        "INSERT INTO account VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = account.balance + 0 * debit(1)",
    ] {
        assert_unsupported(&mut Database::new(BALANCE_SCHEMA), statement);
    }
}

#[test]
fn accepts_calls_whose_order_is_that_of_postgres() {
    for (statement, expected_balance) in [
        (
            "INSERT INTO entry SELECT amount FROM request WHERE id = 2 AND get_balance() >= amount",
            "50",
        ),
        ("SELECT debit(amount) FROM request WHERE get_balance() >= amount", "40"),
        (
            "WITH added AS (INSERT INTO entry SELECT balance FROM account RETURNING amount) TABLE added",
            "0",
        ),
        ("SELECT FROM (SELECT amount FROM request ORDER BY amount) AS due, debit(amount)", "50"),
        (
            "WITH due AS (SELECT amount FROM request ORDER BY amount) SELECT FROM due, debit(amount)",
            "50",
        ),
    ] {
        let mut database = Database::new(BALANCE_SCHEMA);
        database.run(statement).unwrap();
        assert_eq!(
            database.run("SELECT get_balance()").unwrap(),
            [expected_balance],
            "{statement}"
        );
    }
}

const ACCOUNTS_SCHEMA: &str = "CREATE TABLE account (id int PRIMARY KEY, code text, balance int);
    INSERT INTO account VALUES (1, 'a', 100), (2, 'b', 100), (3, 'c', 100);
    CREATE TABLE request (id int PRIMARY KEY, payer int, result int);
    CREATE TABLE entry (payer int, amount int);
    CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
        AS 'SELECT balance >= 60 FROM account WHERE id = $1';
    CREATE FUNCTION has_code(int) RETURNS bool LANGUAGE sql
        AS 'SELECT code IS NOT NULL FROM account WHERE id = $1';
    CREATE FUNCTION debit(int) RETURNS int LANGUAGE sql
        AS 'UPDATE account SET balance = balance - 60 WHERE id = $1 RETURNING balance';
    CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM debit(NEW.payer); RETURN NEW; END';
    CREATE TRIGGER post BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION post_entry()";

/// Returns the balances after `statement`, or its SQLSTATE. There is one request for each of `payers`.
fn run_requests(payers: [i32; 3], statement: &str) -> String {
    let mut database = Database::new(ACCOUNTS_SCHEMA);
    for (id, payer) in payers.into_iter().enumerate() {
        database.run(&format!("INSERT INTO request VALUES ({id}, {payer})")).unwrap();
    }
    match database.run(statement) {
        Ok(_) => database.run("SELECT balance FROM account ORDER BY id").unwrap().join(","),
        Err(error) => error.state.as_str().to_owned(),
    }
}

#[test]
fn refuses_reordered_calls_only_for_a_shared_row_and_column() {
    for statement in [
        "INSERT INTO entry SELECT payer FROM request WHERE is_covered(payer)",
        "UPDATE request SET result = debit(payer) WHERE is_covered(payer)",
        "DELETE FROM request WHERE is_covered(payer) RETURNING debit(payer)",
        "WITH due AS (SELECT * FROM request WHERE is_covered(payer)) SELECT debit(payer) FROM due",
        "WITH due AS (SELECT * FROM request WHERE is_covered(payer)) INSERT INTO entry SELECT payer FROM due",
        "WITH due AS (SELECT *, is_covered(payer) FROM request)
             INSERT INTO entry (amount) SELECT CASE WHEN is_covered THEN debit(payer) END FROM due",
        "WITH due AS (UPDATE request SET result = is_covered(payer)::int RETURNING *)
             INSERT INTO entry SELECT payer FROM due WHERE result = 1",
        "MERGE INTO entry USING (SELECT payer, is_covered(payer) FROM request) AS due ON entry.amount = due.payer
             WHEN NOT MATCHED AND is_covered THEN INSERT VALUES (due.payer)",
    ] {
        assert_eq!(run_requests([1, 2, 3], statement), "40,40,40", "{statement}");
        assert_eq!(run_requests([1, 2, 2], statement), "0A000", "{statement}");
        let statement = &statement.replace("is_covered", "has_code");
        assert_eq!(run_requests([1, 2, 2], statement), "40,-20,100", "{statement}");
    }
}

#[test]
fn refuses_write_to_the_row_that_a_later_request_has_checked() {
    let format_update = |operator: &str| {
        format!("UPDATE request SET result = debit(payer {operator} 1) WHERE is_covered(payer)")
    };
    assert_eq!(run_requests([1, 2, 3], &format_update("+")), "0A000");
    assert_eq!(run_requests([1, 2, 3], &format_update("-")), "40,40,100");
}

#[test]
fn alternates_between_a_subquery_and_its_lateral_call() {
    let query = "SELECT FROM (SELECT * FROM request WHERE is_covered(payer)) AS due, debit(payer)";
    assert_eq!(run_requests([1, 2, 2], query), "40,40,100");
    let query = "SELECT debit(payer), row_number() OVER () FROM request WHERE is_covered(payer)";
    assert_eq!(run_requests([1, 2, 2], query), "0A000");
}

#[test]
fn accepts_statements_that_cannot_notice_the_write_of_a_call() {
    for statement in [
        "WITH payer AS (SELECT id FROM account WHERE id = 1 AND balance > 60 FOR UPDATE),
              added AS (INSERT INTO entry SELECT id FROM payer RETURNING *) TABLE added",
        "WITH added AS (INSERT INTO entry VALUES (1) RETURNING *)
             SELECT code FROM added JOIN account ON id = payer",
        "INSERT INTO account VALUES (2) ON CONFLICT (id) DO UPDATE SET code = debit(1)",
    ] {
        assert_eq!(run_requests([1, 2, 3], statement), "40,100,100", "{statement}");
    }
    let query = "WITH payer AS (TABLE account), added AS (INSERT INTO entry VALUES (1) RETURNING *)
        SELECT balance FROM added, payer";
    assert_eq!(run_requests([1, 2, 3], query), "0A000");
}

#[test]
fn main_query_reads_the_common_table_that_preceded_a_trigger() {
    let run_payment = |filter: &str, source: &str| {
        let statement = format!(
            "WITH payer AS (SELECT * FROM account WHERE {filter}),
                  added AS (INSERT INTO entry {source} RETURNING *)
             SELECT (SELECT count(*) FROM added), (SELECT sum(balance) FROM payer)"
        );
        let result = Database::new(ACCOUNTS_SCHEMA).run(&statement);
        result.map_or_else(|error| error.state.as_str().to_owned(), |rows| rows.concat())
    };
    for (filter, source, expected) in [
        ("id = 1 FOR UPDATE", "SELECT id FROM payer WHERE balance > 60", "1,100"),
        ("id = 1 FOR UPDATE", "SELECT 1 WHERE (SELECT balance FROM payer) > 60", "1,100"),
        ("id < 3 ORDER BY id FOR UPDATE", "SELECT id FROM payer", "2,200"),
        ("id < 3", "SELECT 3 - id FROM payer", "2,200"),
        // PostgreSQL skips an account that the trigger changes before the query locks it.
        ("id < 3 FOR UPDATE", "SELECT 3 - id FROM payer", "0A000"),
        ("id < 3 FOR UPDATE", "SELECT 2 FROM payer LIMIT 1", "0A000"),
        ("id = 1 FOR UPDATE", "SELECT 1 UNION ALL SELECT id FROM payer", "0A000"),
        ("id = 1 FOR UPDATE", "VALUES (1)", "0A000"),
    ] {
        assert_eq!(run_payment(filter, source), expected, "{filter}: {source}");
    }
}

#[test]
fn refuses_to_discard_rows_that_had_side_effects() {
    let format_block = |condition: &str| {
        format!(
            "DO $$ DECLARE n int; BEGIN
                 SELECT * INTO n FROM (SELECT pay(id) FROM claim WHERE {condition}) AS paid, abs(1);
             END $$"
        )
    };
    let mut database = Database::new(PAYOUT_SCHEMA);
    database.run(&format_block("id = 1")).unwrap();
    assert_unsupported(&mut database, &format_block("id > 1"));
}

#[test]
fn gives_all_parts_of_statement_one_evaluation_of_common_table() {
    let mut database = Database::new(PAYOUT_SCHEMA);
    database
        .run(
            "WITH batch AS (SELECT * FROM claim LIMIT 2),
                  removed AS (DELETE FROM claim WHERE code IN (SELECT code FROM batch))
             INSERT INTO archive SELECT id FROM batch",
        )
        .unwrap();
    let ids =
        database.run("SELECT id FROM claim UNION ALL SELECT id FROM archive ORDER BY 1").unwrap();
    assert_eq!(ids, ["1", "2", "3", "4", "5"]);
}

#[test]
fn finds_writes_behind_defaults_domains_and_dynamic_statements() {
    let mut database = Database::new(PAYOUT_SCHEMA);
    database.run("CREATE FUNCTION identify(id int DEFAULT pay(1)) RETURNS int LANGUAGE sql AS 'SELECT id';
             CREATE DOMAIN paid AS int CHECK (pay(VALUE) > 0)").unwrap();
    for body in [
        "BEGIN RETURN identify(); END",
        "DECLARE id paid := 1; BEGIN RETURN id; END",
        "BEGIN EXECUTE ''SELECT pay(1)''; RETURN 1; END",
    ] {
        database.run(&format!("CREATE OR REPLACE FUNCTION settle() RETURNS int STABLE LANGUAGE plpgsql AS '{body}'")).unwrap();
        assert!(database.compile("SELECT settle()").unwrap().writes_rows(), "{body}");
    }
}

#[test]
fn refuses_function_that_would_miss_a_deferred_write() {
    let mut database = Database::new("CREATE TABLE parent (id int PRIMARY KEY);
         CREATE TABLE child (id int REFERENCES parent);
         CREATE FUNCTION count_parents() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM parent';
         CREATE FUNCTION add_child(id int) RETURNS void LANGUAGE sql AS 'INSERT INTO child VALUES (id)'");
    for call in ["count_parents()", "add_child(id)"] {
        assert_unsupported(
            &mut database,
            &format!(
                "WITH new AS (INSERT INTO parent VALUES (1) RETURNING id)
                 SELECT {call} FROM new WHERE NOT EXISTS (SELECT FROM parent)"
            ),
        );
    }
}

#[test]
fn refuses_trigger_that_would_read_another_snapshot() {
    let schema = "CREATE TABLE item (id int);
         CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM item';
         CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
         CREATE FUNCTION read_items() RETURNS trigger STABLE LANGUAGE plpgsql AS
             'BEGIN PERFORM FROM item; RETURN NEW; END'";
    for action in
        ["EXECUTE FUNCTION read_items()", "WHEN (count_items() > 0) EXECUTE FUNCTION do_nothing()"]
    {
        let mut database = Database::new(schema);
        database
            .run(&format!("CREATE TRIGGER audit AFTER INSERT ON item FOR EACH ROW {action}"))
            .unwrap();
        assert_unsupported(&mut database, "INSERT INTO item VALUES (1)");
    }
}

#[test]
fn refuses_to_print_object_name_as_number() {
    let mut database = Database::new("CREATE TABLE item (id int)");
    assert_unsupported(&mut database, "SELECT array_agg(ROW('item'::regclass))");
    assert_unsupported(&mut database, "SELECT to_json((SELECT ROW('item'::regclass)))");
}

#[test]
fn refuses_array_dimensions_and_record_extremes() {
    let mut database = Database::new("CREATE TYPE status AS ENUM ('open', 'held')");
    for statement in [
        "SELECT (ARRAY[5, 6, 7])[1:2][2]",
        r#"SELECT * FROM jsonb_to_record('{"tags": [["a"], ["b"]]}') AS item (tags text[])"#,
        "SELECT greatest(ROW('open'::status), ROW('held'::status))",
        "SELECT FROM unnest('{held,open}'::status[]) AS state ORDER BY ROW(1, ROW(state))",
        "WITH pairs AS (SELECT ROW('open'::status) AS pair) SELECT pair < pair FROM pairs",
        "SELECT ROW() IN (SELECT)",
        "SELECT (SELECT GROUPING(id)) FROM abs(1) AS id GROUP BY ROLLUP (id)",
        "CREATE TABLE item (id int); CREATE VIEW whole_items AS SELECT item FROM item",
    ] {
        assert_unsupported(&mut database, statement);
    }
}

#[test]
fn refuses_settings_of_plpgsql() {
    let normalize =
        |value| celldb_sql::settings::normalize_value("plpgsql.extra_errors", value, "test");
    normalize("none").unwrap();
    assert_eq!(normalize("too_many_rows").unwrap_err().state.as_str(), "0A000");
}

#[test]
fn refuses_to_show_the_bounds_of_trigger_arguments() {
    let format_function = |expression: &str| {
        format!(
            "CREATE OR REPLACE FUNCTION read_arguments() RETURNS trigger LANGUAGE plpgsql AS
                 $$ BEGIN PERFORM {expression}; RETURN NULL; END $$"
        )
    };
    let mut database = Database::new(&format_function("TG_ARGV[0] = ANY (TG_ARGV)"));
    assert_unsupported(&mut database, &format_function("array_lower(TG_ARGV, 1)"));
}

#[test]
fn expands_the_rows_of_a_sorted_subquery_in_their_order() {
    let query =
        "SELECT id, unnest('{1,2}'::int[]) FROM (SELECT id FROM request ORDER BY amount) AS due";
    assert_eq!(Database::new(BALANCE_SCHEMA).run(query).unwrap(), ["2,1", "2,2", "1,1", "1,2"]);
}

#[test]
fn converts_the_returned_value_outside_the_handlers() {
    let mut database = Database::new(
        "CREATE FUNCTION narrow(cents bigint) RETURNS int LANGUAGE plpgsql
             AS 'BEGIN RETURN cents; EXCEPTION WHEN others THEN RETURN -1; END'",
    );
    assert_eq!(database.run("SELECT narrow(3)").unwrap(), ["3"]);
    assert_eq!(database.run("SELECT narrow(3000000000)").unwrap_err().state.as_str(), "22003");
}

#[test]
fn sibling_subqueries_read_their_own_common_tables() {
    let query = "SELECT (WITH paid AS (SELECT debit(1) AS value) SELECT value FROM paid),
        (WITH total AS (SELECT sum(amount) AS value FROM request) SELECT value FROM total),
        (WITH RECURSIVE counter (value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM counter WHERE value < 3)
            SELECT max(value) FROM counter)";
    assert_eq!(Database::new(BALANCE_SCHEMA).run(query).unwrap(), ["99,110,3"]);
}

#[test]
fn later_row_changes_the_row_that_a_trigger_has_skipped() {
    let schema = format!(
        "{BALANCE_SCHEMA};
         CREATE FUNCTION skip_unchanged() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN IF NEW.balance = OLD.balance THEN RETURN NULL; END IF; RETURN NEW; END';
         CREATE TRIGGER skip BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION skip_unchanged()"
    );
    for statement in [
        "INSERT INTO account VALUES (1, 100), (1, 7) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance",
        "UPDATE account SET balance = value FROM unnest(ARRAY[100, 7]) AS value",
    ] {
        let rows = Database::new(&schema).run(&format!("{statement} RETURNING balance")).unwrap();
        assert_eq!(rows, ["7"], "{statement}");
    }
}

#[test]
fn merge_does_not_count_a_row_that_a_trigger_has_skipped() {
    let schema = format!(
        "{BALANCE_SCHEMA};
         CREATE FUNCTION skip_unchanged() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN IF NEW.balance = OLD.balance THEN RETURN NULL; END IF; RETURN NEW; END';
         CREATE TRIGGER skip BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION skip_unchanged()"
    );
    for (values, expected) in [
        ("100, 7", Ok("7")),
        ("100, 100", Ok("100")),
        ("7, 7", Err("21000")),
        ("100, 7, 8", Err("21000")),
    ] {
        let mut database = Database::new(&schema);
        let result = database.run(&format!(
            "MERGE INTO account USING unnest(ARRAY[{values}]) AS value ON id = 1
             WHEN MATCHED THEN UPDATE SET balance = value"
        ));
        match expected {
            Ok(balance) => {
                result.unwrap();
                assert_eq!(database.run("SELECT balance FROM account").unwrap(), [balance]);
            }
            Err(state) => assert_eq!(result.unwrap_err().state.as_str(), state, "{values}"),
        }
    }
}

#[test]
fn infers_partial_index_from_commuted_or_stricter_comparison() {
    for (predicate, condition, is_implied) in [
        ("low < high", "high > low", true),
        ("low <> high", "high <> low", true),
        ("low <= high", "high > low", true),
        ("low IS NOT NULL", "low < high", true),
        ("low < high", "high < low", false),
        ("low < high", "high >= low", false),
        ("low <> high", "low = high", false),
    ] {
        let mut database = Database::new(&format!(
            "CREATE TABLE item (key int, low int, high int);
             CREATE UNIQUE INDEX ON item (key) WHERE {predicate}"
        ));
        let result = database.run(&format!(
            "INSERT INTO item VALUES (1, 1, 2), (1, 1, 2) ON CONFLICT (key) WHERE {condition} DO NOTHING RETURNING key"
        ));
        match is_implied {
            true => assert_eq!(result.unwrap(), ["1"], "{condition}"),
            false => assert_eq!(result.unwrap_err().state.as_str(), "42P10", "{condition}"),
        }
    }
}

#[test]
fn infers_partial_index_whose_list_has_columns() {
    for (predicate, row) in [
        ("key IN (long, short)", "1, 1, 2"),
        ("key IN (long, 7)", "1, 1, 2"),
        ("key NOT IN (long, short)", "1, 2, 3"),
    ] {
        let mut database = Database::new(&format!(
            "CREATE TABLE item (key int, long bigint, short smallint);
             CREATE UNIQUE INDEX ON item (key) WHERE {predicate}"
        ));
        let format_insert = |condition: &str| {
            format!(
                "INSERT INTO item VALUES ({row}), ({row}) ON CONFLICT (key) WHERE {condition} DO NOTHING RETURNING key"
            )
        };
        assert_eq!(database.run(&format_insert(predicate)).unwrap(), ["1"], "{predicate}");
        let error = database.run(&format_insert("key IN (long, short, 9)")).unwrap_err();
        assert_eq!(error.state.as_str(), "42P10", "{predicate}");
    }
}

#[test]
fn compiles_a_call_with_a_row_parameter_again() {
    let database = Database::new(&format!(
        "{BALANCE_SCHEMA}; CREATE FUNCTION get_amount(request) RETURNS int LANGUAGE sql AS 'SELECT $1.amount'"
    ));
    let plan = database.compile("SELECT get_amount($1)").unwrap();
    let plan = plan.recompile(&database.catalog).unwrap();
    assert_eq!(database.execute(&plan, &["(1,60,)".into()]).unwrap(), ["60"]);
}

#[test]
fn accepts_lateral_call_for_one_joined_row_under_a_limit() {
    let format_query = |condition: &str| {
        format!(
            "SELECT paid FROM request JOIN account ON account.id = request.id, pay(account.id) AS paid
             WHERE {condition} LIMIT 1"
        )
    };
    let mut database = Database::new(&format!("{PAYOUT_SCHEMA}; {BALANCE_SCHEMA}"));
    database.run(&format_query("request.id = 1")).unwrap();
    assert_eq!(database.run("TABLE payout").unwrap(), ["1"]);
    assert_unsupported(&mut database, &format_query("request.id > 0"));
}

#[test]
fn computes_several_rows_in_the_order_of_their_list() {
    let mut database = Database::new("CREATE TABLE item (id serial, first int, second int)");
    let row = "(nextval('item_id_seq'), nextval('item_id_seq'))";
    let format_insert =
        |rows: &str| format!("INSERT INTO item (second, first) VALUES {rows} RETURNING *");
    assert_eq!(database.run(&format_insert(&format!("{row}, {row}"))).unwrap(), ["3,2,1", "6,5,4"]);
    assert_eq!(database.run(&format_insert(row)).unwrap(), ["7,8,9"]);
}

#[test]
fn does_not_repeat_a_random_value() {
    let mut database = Database::new(&format!(
        "{BALANCE_SCHEMA}; CREATE VIEW tagged AS SELECT id, gen_random_uuid() AS tag FROM request"
    ));
    let query = "SELECT count(DISTINCT (SELECT tag FROM tagged WHERE id = least(number, 1)))
        FROM generate_series(1, 3) AS number";
    assert_eq!(database.run(query).unwrap(), ["3"]);
    assert_unsupported(&mut database, "SELECT first_value(gen_random_uuid()) OVER () FROM request");
}

#[test]
fn refuses_only_call_if_it_would_miss_an_earlier_row() {
    let schema = "CREATE TABLE payout (amount int);
        CREATE FUNCTION is_within_limit(int) RETURNS bool LANGUAGE sql
            AS 'SELECT coalesce(sum(amount), 0) + $1 <= 100 FROM payout'";
    let format_insert = |amounts: &str| {
        format!(
            "INSERT INTO payout SELECT amount FROM unnest(ARRAY[{amounts}]) AS amount
                 WHERE amount < 50 OR is_within_limit(amount) RETURNING amount"
        )
    };
    assert_unsupported(&mut Database::new(schema), &format_insert("40, 90"));
    assert_eq!(Database::new(schema).run(&format_insert("90, 40")).unwrap(), ["90", "40"]);
    let mut database = Database::new(&schema.replace("LANGUAGE", "STABLE LANGUAGE"));
    assert_eq!(database.run(&format_insert("40, 90")).unwrap(), ["40", "90"]);
}

#[test]
fn accepts_call_beside_constant_branch_that_is_not_null() {
    for (factor, expected_count) in [
        ("CASE WHEN 'USD' = 'USD' THEN 1 ELSE id END", 5),
        ("CASE WHEN 'USD' = 'EUR' THEN 1.5 ELSE id END", 5),
        ("coalesce(1, pay(id))", 5),
        ("CASE WHEN 'USD' = 'USD' THEN 1 ELSE id + 1 END", 5),
        ("CASE WHEN 'USD' = 'EUR' THEN 1 ELSE round(id * 1.5) END", 5),
    ] {
        let mut database = Database::new(PAYOUT_SCHEMA);
        database.run(&format!("SELECT pay(id) * {factor} FROM claim")).unwrap();
        assert_eq!(database.run("TABLE payout").unwrap().len(), expected_count, "{factor}");
    }
    assert_unsupported(
        &mut Database::new(PAYOUT_SCHEMA),
        "SELECT pay(id) * CASE WHEN 'USD' = 'EUR' THEN id END FROM claim",
    );
    assert_unsupported(
        &mut Database::new(PAYOUT_SCHEMA),
        "SELECT pay(id) * CASE WHEN 'USD' = 'EUR' THEN 1 ELSE id + nullif(1, 1) END FROM claim",
    );
    assert_unsupported(
        &mut Database::new(PAYOUT_SCHEMA),
        "SELECT FROM claim AS own, claim AS other
         WHERE pay(own.id) * CASE WHEN 'USD' = 'USD' THEN 1 ELSE other.id + 1 END > 0",
    );
}

#[test]
fn refuses_currval_that_would_have_the_value_of_a_later_row() {
    let mut database = Database::new(
        "CREATE SEQUENCE ids;
         CREATE TABLE invoice (id int, reference text DEFAULT 'INV-' || currval('ids'))",
    );
    let format_insert = |source: &str| {
        format!("INSERT INTO invoice SELECT nextval('ids') FROM {source} RETURNING reference")
    };
    assert_eq!(database.run(&format_insert("generate_series(1, 2)")).unwrap(), ["INV-1", "INV-2"]);
    assert_eq!(database.run(&format_insert("invoice WHERE id = 1")).unwrap(), ["INV-3"]);
    assert_eq!(database.run(&format_insert("invoice")).unwrap(), ["INV-4", "INV-5", "INV-6"]);
    let statement = "INSERT INTO invoice SELECT nextval('ids'), '' FROM invoice WHERE id < 3 RETURNING currval('ids')";
    assert_eq!(database.run(statement).unwrap(), ["7", "8"]);
    assert_unsupported(&mut database, &format_insert("invoice WHERE nextval('ids') > 0"));
    for source in [
        "nextval('ids') FROM invoice OFFSET 1",
        "number FROM (SELECT id, nextval('ids') AS number FROM invoice) AS numbered LEFT JOIN invoice USING (id)",
        "number FROM (VALUES (nextval('ids')), (nextval('ids'))) AS numbered (number) LEFT JOIN invoice ON id = number",
    ] {
        assert_unsupported(&mut database, &format!("INSERT INTO invoice SELECT {source}"));
        let statement = format!(
            "INSERT INTO invoice (reference, id) SELECT '', {source} RETURNING currval('ids')"
        );
        assert_unsupported(&mut database, &statement);
    }
    assert_unsupported(
        &mut database,
        "INSERT INTO invoice SELECT id, '' FROM invoice WHERE nextval('ids') > 0 RETURNING currval('ids')",
    );
}
