//! The role of a session through renames, takeovers, resets and exception handlers.

use crate::cell::{SimulatedCell, run_scenario};
use crate::client::{Client, Messages};

async fn connect_with_roles(cell: &SimulatedCell) -> Client {
    let mut owner = Client::connect(cell, 0).await;
    let text = "CREATE ROLE north; CREATE ROLE south;
        CREATE TABLE accounts (id serial, merchant text);
        INSERT INTO accounts (merchant) VALUES ('north'), ('south');
        ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY own ON accounts USING (merchant = 'north')";
    run_statements(&mut owner, text).await;
    owner
}

async fn run_statements(client: &mut Client, text: &str) {
    let answer = client.query(text).await;
    assert!(!answer.contains("ERROR") && !answer.contains("FATAL"), "{text}: {answer}");
}

async fn check_value(client: &mut Client, expression: &str, expected: &str) {
    let answer = client.query(&format!("SELECT {expression} AS a")).await;
    assert_eq!(answer, format!("<a>; ({expected}); SELECT 1; idle"), "{expression}");
}

async fn connect_as_north(cell: &SimulatedCell) -> Client {
    let mut client = Client::open(cell, 1, &[("role", "north")]);
    assert_eq!(client.send(Messages::new().sync()).await, "idle");
    client
}

#[test]
fn a_session_keeps_its_role_when_another_takes_the_name() {
    let selections = [
        "SET ROLE north",
        "SET SESSION AUTHORIZATION north",
        "SELECT set_config('role', 'north', false)",
        "SET ROLE north; RESET ALL",
    ];
    run_scenario(async |cell| {
        let mut owner = connect_with_roles(&cell).await;
        let mut clients = vec![connect_as_north(&cell).await, connect_as_north(&cell).await];
        run_statements(&mut clients[1], "SET ROLE south; RESET ROLE").await;
        for selection in selections {
            clients.push(Client::connect(&cell, 1).await);
            run_statements(clients.last_mut().unwrap(), selection).await;
        }
        let text = "ALTER ROLE north RENAME TO closed; ALTER ROLE south RENAME TO north;
            CREATE SCHEMA AUTHORIZATION closed; CREATE SCHEMA AUTHORIZATION north";
        run_statements(&mut owner, text).await;
        for _ in 0..2 {
            for client in &mut clients {
                check_value(client, "current_user || ' ' || current_schema", "closed closed").await;
            }
            cell.fail_over(true);
        }
        let answer = owner.query("SET celldb.role_id = '10 north'").await;
        assert_eq!(answer, "ERROR 55P02; idle");
    });
}

#[test]
fn an_undone_change_of_the_session_user_restores_the_role() {
    run_scenario(async |cell| {
        let text = "CREATE FUNCTION get_user() RETURNS name LANGUAGE sql
            SET session_authorization = south AS 'SELECT current_user'";
        run_statements(&mut connect_with_roles(&cell).await, text).await;
        let mut client = connect_as_north(&cell).await;
        check_value(&mut client, "get_user()", "south").await;
        for text in [
            "SELECT get_user()",
            "SET SESSION AUTHORIZATION south; SET SESSION AUTHORIZATION DEFAULT; RESET ALL",
            "DO $$ BEGIN SET SESSION AUTHORIZATION south; PERFORM 1 / 0;
                EXCEPTION WHEN division_by_zero THEN END $$",
        ] {
            run_statements(&mut client, text).await;
            check_value(&mut client, "current_user || ' ' || session_user", "north tenant").await;
        }
    });
}

#[test]
fn a_handler_restores_both_the_local_and_the_session_value() {
    run_scenario(async |cell| {
        let mut client = connect_with_roles(&cell).await;
        let text = "SET app.tenant = 'session';
            CREATE FUNCTION fail() RETURNS void LANGUAGE plpgsql SET app.tenant = 'clause' AS $$
            BEGIN SET app.tenant = 'undone'; SET ROLE south; PERFORM 1 / 0;
            EXCEPTION WHEN division_by_zero THEN END $$";
        run_statements(&mut client, text).await;
        let settings = "current_setting('app.tenant') || ' ' || current_user";
        let text = format!(
            "BEGIN; SET LOCAL app.tenant = 'local'; SET LOCAL ROLE north; SELECT fail();
            SELECT {settings} AS a; COMMIT"
        );
        assert!(client.query(&text).await.contains("(local north)"));
        check_value(&mut client, settings, "session tenant").await;
    });
}

#[test]
fn only_the_owner_switches_its_forced_row_security_off() {
    run_scenario(async |cell| {
        let mut owner = connect_with_roles(&cell).await;
        let text = "CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql SECURITY DEFINER
                AS 'SELECT count(*) FROM accounts';
            CREATE FUNCTION count_all() RETURNS bigint LANGUAGE sql SECURITY DEFINER
                SET row_security = off AS 'SELECT count_rows()';
            CREATE FUNCTION do_nothing() RETURNS int LANGUAGE plpgsql SET row_security = on
                AS 'BEGIN RETURN 0; END';
            CREATE FUNCTION count_later() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN PERFORM do_nothing(); RETURN (SELECT count(*) FROM accounts); END';
            SET row_security = off";
        run_statements(&mut owner, text).await;
        check_value(&mut owner, "count_rows()", "2").await;
        let text = "CREATE FUNCTION count_as_south() RETURNS bigint LANGUAGE sql SECURITY DEFINER
                SET row_security = off AS 'SELECT count_rows()';
            CREATE FUNCTION switch_off() RETURNS text LANGUAGE sql SECURITY DEFINER
                AS $$ SELECT set_config('row_security', 'off', false) $$;
            ALTER FUNCTION count_as_south OWNER TO south; ALTER FUNCTION switch_off OWNER TO south;
            RESET row_security";
        run_statements(&mut owner, text).await;
        assert_eq!(owner.query("SELECT count_as_south()").await, "ERROR 42501; idle");
        run_statements(&mut owner, "SELECT switch_off()").await;
        check_value(&mut owner, "count_all()", "2").await;
        assert_eq!(owner.query("SELECT count_rows()").await, "ERROR 42501; idle");
        run_statements(&mut owner, "SET row_security = off").await;
        check_value(&mut owner, "count_rows()", "2").await;
        let mut client = connect_as_north(&cell).await;
        check_value(&mut client, "count_rows() || ' ' || count_all()", "1 2").await;
        run_statements(&mut client, "SET row_security = off").await;
        check_value(&mut client, "count_all()", "2").await;
        for call in ["count_rows()", "count_later()", "count_all() + count_rows()"] {
            let answer = client.query(&format!("SELECT {call} AS a")).await;
            assert_eq!(answer, "ERROR 42501; idle", "{call}");
        }
    });
}

#[test]
fn the_read_only_role_changes_no_sequence() {
    run_scenario(async |cell| {
        let mut client = connect_with_roles(&cell).await;
        run_statements(&mut client, "SET ROLE tenant_readonly").await;
        for call in ["nextval('accounts_id_seq')", "setval('accounts_id_seq', 1)"] {
            let answer = client.query(&format!("SELECT {call} AS a")).await;
            assert_eq!(answer, "ERROR 42501; idle", "{call}");
        }
    });
}

#[test]
fn a_clause_needs_the_privilege_for_its_setting() {
    run_scenario(async |cell| {
        let clause =
            "RETURNS int LANGUAGE sql SET session_replication_role = replica AS 'SELECT 1'";
        let text = format!(
            "CREATE FUNCTION as_caller() {clause}; CREATE FUNCTION as_owner() {clause} SECURITY DEFINER"
        );
        run_statements(&mut connect_with_roles(&cell).await, &text).await;
        let mut client = connect_as_north(&cell).await;
        check_value(&mut client, "as_owner()", "1").await;
        assert_eq!(client.query("SELECT as_caller() AS a").await, "ERROR 42501; idle");
    });
}

#[test]
fn activity_and_signals_use_the_role_of_the_running_function() {
    run_scenario(async |cell| {
        let mut owner = connect_with_roles(&cell).await;
        let body = "RETURNS bigint LANGUAGE sql SECURITY DEFINER AS $$
            SELECT count(*) FROM pg_stat_activity WHERE query = '<insufficient privilege>' $$";
        let text = format!(
            "CREATE FUNCTION count_as_owner() {body}; CREATE FUNCTION count_as_south() {body};
            CREATE FUNCTION cancel_as_south() RETURNS bool LANGUAGE sql SECURITY DEFINER
                AS 'SELECT pg_cancel_backend(pg_backend_pid())';
            ALTER FUNCTION count_as_south OWNER TO south; ALTER FUNCTION cancel_as_south OWNER TO south"
        );
        run_statements(&mut owner, &text).await;
        check_value(&mut owner, "count_as_south()", "1").await;
        assert_eq!(owner.query("SELECT cancel_as_south() AS a").await, "ERROR 42501; idle");
        check_value(&mut connect_as_north(&cell).await, "count_as_owner()", "0").await;
    });
}

#[test]
fn a_stored_role_that_cannot_be_selected_is_ignored() {
    run_scenario(async |cell| {
        let text = "ALTER DATABASE tenant SET role = south; DROP ROLE south";
        run_statements(&mut connect_with_roles(&cell).await, text).await;
        let mut client = Client::open(&cell, 1, &[]);
        assert_eq!(client.send(Messages::new().sync()).await, "WARNING 22023; idle");
        check_value(&mut client, "current_user", "tenant").await;
    });
}

#[test]
fn a_bound_modification_needs_the_privileges_of_the_role_at_its_execute() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE TABLE payments (id int); CREATE ROLE guest").await;
        let insert = Messages::new().parse("insert", "INSERT INTO payments VALUES (1)");
        let bind = insert.bind("insert", "insert", 0, &[]);
        client.submit(bind.run("SET ROLE guest").execute("insert", 0).sync());
        let answer = client.receive().await;
        assert!(answer.ends_with("SET; ERROR 42501; idle"), "{answer}");
    });
}

#[test]
fn an_assignment_of_the_present_value_outlasts_a_clause() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let text = "SET app.tenant = 'session';
            CREATE FUNCTION assign() RETURNS void LANGUAGE plpgsql SET app.tenant = 'clause' AS $$
            BEGIN SET app.tenant = 'session'; SET LOCAL app.tenant = 'local'; END $$";
        run_statements(&mut client, text).await;
        let answer = client.query("SELECT assign(); SHOW app.tenant").await;
        assert!(answer.contains("(local)"), "{answer}");
    });
}

#[test]
fn a_function_needs_no_usage_on_the_schema_of_a_type_that_it_does_not_name() {
    run_scenario(async |cell| {
        let text = "CREATE SCHEMA types; CREATE DOMAIN types.amount AS int CHECK (VALUE >= 0);
            CREATE TYPE types.state AS ENUM ('paid');
            CREATE TABLE payments (amount types.amount, state types.state);
            CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN NEW.amount := NEW.amount - 1; RETURN NEW; END';
            CREATE TRIGGER fee BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION add_fee();
            GRANT SELECT, INSERT ON payments TO north";
        run_statements(&mut connect_with_roles(&cell).await, text).await;
        let mut client = connect_as_north(&cell).await;
        let text = "INSERT INTO payments VALUES (5, 'paid');
            DO 'BEGIN CREATE TEMPORARY TABLE copied AS SELECT * FROM payments; END'";
        run_statements(&mut client, text).await;
        check_value(&mut client, "(SELECT amount FROM copied)", "4").await;
        assert_eq!(client.query("INSERT INTO payments VALUES (0)").await, "ERROR 23514; idle");
        assert_eq!(client.query("SELECT 1::types.amount").await, "ERROR 42501; idle");
    });
}

#[test]
fn commit_actions_need_no_privilege_and_obey_no_policy() {
    for (action, expected) in
        [("DROP", "ERROR 42P01; idle"), ("DELETE ROWS", "<id>; SELECT 0; idle")]
    {
        run_scenario(async |cell| {
            let mut client = connect_with_roles(&cell).await;
            let function = format!(
                "CREATE FUNCTION settle() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
                    CREATE TEMPORARY TABLE batch (id int) ON COMMIT {action};
                    INSERT INTO batch VALUES (1);
                    ALTER TABLE batch ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                END $$"
            );
            run_statements(&mut client, &function).await;
            run_statements(&mut client, "SET ROLE north; SELECT settle()").await;
            run_statements(&mut client, "RESET ROLE; SET row_security = off").await;
            assert_eq!(client.query("TABLE batch").await, expected);
        });
    }
}

#[test]
fn a_transaction_conflicts_with_a_change_of_the_code_in_its_policies() {
    const VIEW: &str = "CREATE OR REPLACE VIEW allowed AS SELECT 2 AS id";
    const FUNCTION: &str =
        "CREATE OR REPLACE FUNCTION get_id() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    const INSERT: &str = "INSERT INTO payments VALUES (1)";
    for (policy, statement, migration) in [
        ("USING (id IN (TABLE allowed))", "SELECT FROM payments", VIEW),
        ("USING (id IN (TABLE allowed))", "DELETE FROM payments", VIEW),
        ("USING (id IN (TABLE allowed))", "SELECT FROM payments FOR UPDATE", VIEW),
        ("WITH CHECK (id IN (TABLE allowed))", INSERT, VIEW),
        ("WITH CHECK (id IN (TABLE members))", INSERT, VIEW),
        ("WITH CHECK (id = get_id())", INSERT, FUNCTION),
        ("WITH CHECK (id IN (TABLE computed))", INSERT, FUNCTION),
    ] {
        run_scenario(async |cell| {
            let [mut migrator, mut client] =
                [Client::connect(&cell, 0).await, Client::connect(&cell, 0).await];
            let setup = format!(
                "CREATE ROLE clerk; CREATE TABLE log (id int); CREATE VIEW allowed AS SELECT 1 AS id;
                CREATE FUNCTION get_id() RETURNS int LANGUAGE sql AS 'SELECT 1';
                CREATE VIEW computed AS SELECT get_id();
                CREATE TABLE payments AS SELECT 1 AS id; CREATE TABLE members AS SELECT 1 AS id;
                ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
                ALTER TABLE members ENABLE ROW LEVEL SECURITY;
                CREATE POLICY listed ON members USING (id IN (TABLE allowed));
                CREATE POLICY tested ON payments {policy};
                GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk"
            );
            run_statements(&mut migrator, &setup).await;
            run_statements(&mut client, &format!("SET ROLE clerk; BEGIN; {statement}")).await;
            run_statements(&mut migrator, &format!("BEGIN; TABLE log; {migration}; COMMIT")).await;
            let answer = client.query("INSERT INTO log VALUES (1); COMMIT").await;
            assert!(answer.contains("ERROR 40001"), "{policy}, {statement}: {answer}");
        });
    }
}
