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
    CREATE VIEW tokens AS SELECT id, gen_random_uuid() AS value FROM generate_series(1, 2) id"""
DISTINCT_TOKENS = """INSERT INTO audit (event)
    SELECT count(DISTINCT (SELECT value FROM {} WHERE id = 1 + step % 2))
    FROM generate_series(1, 6) step"""
LOCKED_PAYMENT = """WITH locked AS (
        SELECT payer FROM requests JOIN accounts ON accounts.id = payer
        WHERE requests.id <= {} FOR UPDATE OF accounts)
    INSERT INTO payments SELECT payer FROM locked
    UNION ALL SELECT payer FROM locked WHERE payer = 2"""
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
