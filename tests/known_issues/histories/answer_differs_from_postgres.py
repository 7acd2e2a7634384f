"""Statements succeed with another answer than in PostgreSQL 15.

With --control, each statement is replaced by the nearest one that has PostgreSQL's answer.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE audit (id serial, event text);
    CREATE TABLE entries (amount int);
    CREATE FUNCTION log_amount(amount int) RETURNS int LANGUAGE sql
        AS $$ INSERT INTO audit (event) VALUES ('call') RETURNING amount $$;
    CREATE FUNCTION log_entry() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO audit (event) VALUES ('trigger'); RETURN NEW; END $$;
    CREATE TRIGGER log BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION log_entry();
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE requests (id int PRIMARY KEY, payer int);
    INSERT INTO requests VALUES (1, 1), (2, 1);
    CREATE TABLE fees (amount int PRIMARY KEY);
    INSERT INTO fees VALUES (60);
    CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT balance >= 60 FROM accounts WHERE id = $1); END';
    CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
        AS $$ INSERT INTO audit (event) VALUES ('debit');
        UPDATE accounts SET balance = balance - 60 WHERE id = $1 RETURNING balance $$;
    CREATE VIEW due AS SELECT * FROM requests WHERE is_covered(payer);
    CREATE TABLE payments (payer int);
    CREATE FUNCTION post_payment() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
    CREATE TRIGGER post BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION post_payment();
    CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql
        AS 'SELECT balance FROM accounts WHERE id = $1';
    CREATE SEQUENCE counter;
    CREATE TABLE numbers (id int, value text DEFAULT currval('counter'));
    CREATE TABLE steps (id int, value text);
    CREATE FUNCTION get_step() RETURNS text STABLE LANGUAGE plpgsql
        AS $$ BEGIN RETURN current_setting('app.step'); END $$;
    CREATE FUNCTION set_step() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM set_config('app.step', NEW.id::text, true); RETURN NEW; END $$;
    CREATE TRIGGER step BEFORE INSERT ON steps FOR EACH ROW EXECUTE FUNCTION set_step();
    CREATE VIEW latest AS SELECT * FROM requests ORDER BY id DESC;
    CREATE VIEW tokens AS SELECT id, gen_random_uuid() AS value FROM generate_series(1, 2) id"""
DISTINCT_TOKENS = """INSERT INTO audit (event)
    SELECT count(DISTINCT (SELECT value FROM {} WHERE id = 1 + step % 2))
    FROM generate_series(1, 6) step"""
LOCKED_PAYMENT = """WITH locked AS (
        SELECT payer FROM requests JOIN accounts ON accounts.id = payer
        WHERE requests.id <= {} FOR UPDATE OF accounts)
    INSERT INTO payments SELECT payer FROM locked
    UNION ALL SELECT payer FROM locked WHERE payer = 2"""
NUMBERED_ROWS = """SELECT setval('counter', 1, false);
    INSERT INTO numbers SELECT {} FROM (SELECT id, nextval('counter') FROM requests {}) source;
    INSERT INTO audit (event) SELECT min(value) FROM numbers"""
STEP_VALUES = """DELETE FROM steps; SET app.step = '0'; INSERT INTO steps {};
    INSERT INTO audit (event) SELECT value FROM steps ORDER BY id"""
SEPARATE_STEPS = STEP_VALUES.format("SELECT 1, get_step(); INSERT INTO steps SELECT 2, get_step()")
SORTED_SETTING = "SELECT {}, current_setting('app.step') FROM requests ORDER BY id + 0"
LOOP_BALANCES = """DO $$ DECLARE funds int; BEGIN
    FOR funds IN SELECT get_balance(payer) FROM requests LOOP
        INSERT INTO audit (event) VALUES ({}); UPDATE accounts SET balance = 40;
    END LOOP; END $$"""
BALANCE_SUM = """DO $$ DECLARE total int; BEGIN
    SELECT sum(funds) + 0 * count(debit_account(payer)) INTO total
    FROM (SELECT *, get_balance(payer) AS funds FROM requests) funded {};
    INSERT INTO audit (event) VALUES (total); END $$"""
EMPTY_JOIN = "SELECT * FROM (SELECT log_amount(1)) logged, fees WHERE amount = {}"
RESET = "DELETE FROM audit; DELETE FROM accounts; INSERT INTO accounts VALUES (1, 100)"
EVENTS = "SELECT string_agg(event, ' ' ORDER BY id) FROM audit"

# The trigger, the control, and the expected events.
CASES = {
    "condition_runs_before_first_trigger": (
        """INSERT INTO entries SELECT amount FROM generate_series(1, 2) amount
            WHERE log_amount(amount) > 0""",
        "INSERT INTO entries VALUES (log_amount(1)), (log_amount(2))",
        "call trigger call trigger",
    ),
    "joined_view_repeats_random_value": (
        DISTINCT_TOKENS.format("tokens JOIN generate_series(1, 2) id USING (id)"),
        DISTINCT_TOKENS.format("tokens"),
        "6",
    ),
    "check_that_is_also_an_output_misses_debit": (
        "SELECT debit_account(payer), is_covered(payer) FROM due, fees WHERE amount = 60",
        "SELECT debit_account(payer), is_covered(payer) FROM due",
        "debit",
    ),
    "shared_locking_query_returns_row_that_trigger_changed": (
        LOCKED_PAYMENT.format(2),
        LOCKED_PAYMENT.format(1),
        "debit",
    ),
    "balance_column_misses_debit_below_minimum": (
        """UPDATE accounts SET balance = 130; SELECT debit_account(payer)
            FROM (SELECT *, get_balance(payer) AS funds FROM requests) funded, fees
            WHERE amount = 60 AND funds >= 100""",
        """UPDATE accounts SET balance = 130;
            SELECT debit_account(payer) FROM requests WHERE get_balance(payer) >= 100""",
        "debit",
    ),
    "sum_of_balance_column_misses_debit": (
        BALANCE_SUM.format(", fees WHERE amount = 60"),
        BALANCE_SUM.format(""),
        "debit debit 140",
    ),
    "empty_join_skips_call_of_one_row_subquery": (
        EMPTY_JOIN.format(7),
        EMPTY_JOIN.format(60),
        "call",
    ),
    "cursor_function_misses_write_between_fetches": (
        LOOP_BALANCES.format("funds"),
        LOOP_BALANCES.format("get_balance(1)"),
        "100 40",
    ),
    "window_reads_nextval_ahead_of_default": (
        NUMBERED_ROWS.format("row_number() OVER ()", ""),
        NUMBERED_ROWS.format("id", "WHERE id = 1"),
        "1",
    ),
    "group_key_misses_setting_of_trigger": (
        STEP_VALUES.format(
            "SELECT id, get_step() FROM (TABLE requests ORDER BY id) source GROUP BY 1, 2 ORDER BY 1"
        ),
        SEPARATE_STEPS,
        "0 1",
    ),
    "condition_misses_setting_of_trigger": (
        STEP_VALUES.format("SELECT id, id - 1 FROM requests WHERE get_step()::int = id - 1"),
        SEPARATE_STEPS,
        "0 1",
    ),
    "case_branch_misses_setting_of_trigger": (
        STEP_VALUES.format(
            "SELECT id, CASE WHEN id > 0 THEN get_step() END FROM requests ORDER BY id"
        ),
        SEPARATE_STEPS,
        "0 1",
    ),
    "setting_beside_nextval_is_read_after_sort": (
        STEP_VALUES.format(SORTED_SETTING.format("id + 0 * nextval('counter')")),
        STEP_VALUES.format(SORTED_SETTING.format("id")),
        "0 0",
    ),
    "left_join_loses_order_of_view": (
        "INSERT INTO audit (event) SELECT id FROM latest LEFT JOIN fees ON amount = id LIMIT 1",
        "INSERT INTO audit (event) SELECT id FROM latest LIMIT 1",
        "2",
    ),
    "call_runs_beside_computed_null": (
        "SELECT log_amount(1), debit_account(1) * nullif(1, 1)",
        "SELECT log_amount(1), debit_account(1) * NULL",
        "call",
    ),
}


def main():
    expected, actual = {}, {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        for name, (trigger, control, expected[name]) in CASES.items():
            client.execute(RESET)
            client.execute(control if IS_CONTROL else trigger)
            actual[name] = client.execute(EVENTS)[0][0]
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
