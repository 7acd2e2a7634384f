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
    CREATE VIEW tokens AS SELECT id, gen_random_uuid() AS value FROM generate_series(1, 2) id"""
DISTINCT_TOKENS = """INSERT INTO audit (event)
    SELECT count(DISTINCT (SELECT value FROM {} WHERE id = 1 + step % 2))
    FROM generate_series(1, 6) step"""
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
}


def main():
    expected, actual = {}, {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        for name, (trigger, control, expected[name]) in CASES.items():
            client.execute("DELETE FROM audit")
            client.execute(control if IS_CONTROL else trigger)
            actual[name] = client.execute(EVENTS)[0][0]
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
