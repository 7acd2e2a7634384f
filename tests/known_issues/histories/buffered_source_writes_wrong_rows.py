"""A write computes its whole source first, and neither refuses nor has PostgreSQL's result.

With --control, each row is written by a statement of its own. With --postgres, POSTGRES_URL answers.
"""

import os
import sys

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    BEGIN; CREATE SCHEMA batch; SET LOCAL search_path = batch;
    CREATE TABLE requests (id int PRIMARY KEY, amount int, result int);
    INSERT INTO requests VALUES (1, 40), (2, 90);
    CREATE TABLE claims (key int PRIMARY KEY);
    CREATE FUNCTION claim_key(int) RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO claims VALUES ($1) ON CONFLICT DO NOTHING; RETURN FOUND; END';
    CREATE FUNCTION release_key(int) RETURNS int LANGUAGE sql
        AS 'DELETE FROM claims WHERE key = $1 RETURNING key';
    CREATE TABLE events (request_id text, context text);
    CREATE FUNCTION copy_context() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.context = current_setting('app.request'); RETURN NEW; END $$;
    CREATE TRIGGER context BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION copy_context()"""
# The statement, the query that shows its effect, and the expected value.
CASES = {
    "unique_check_is_no_read": (
        "UPDATE requests SET result = release_key(7) WHERE {} AND claim_key(7)",
        "SELECT count(result) FROM requests",
        "2",
    ),
    "trigger_has_last_setting": (
        "INSERT INTO events SELECT set_config('app.request', id::text, true) FROM requests WHERE {}",
        "SELECT string_agg(context, ' ' ORDER BY request_id) FROM events",
        "1 2",
    ),
}


def list_wrong_values(url):
    client, values = Client(url, 30), {}
    conditions = ["id = 1", "id = 2"] if IS_CONTROL else ["true"]
    for name, (statement, query, expected) in CASES.items():
        client.execute(SCHEMA)
        if error := find_error(client.run_query("; ".join(map(statement.format, conditions)))):
            assert error.state == "0A000", error
        elif (actual := client.execute(query)[0][0]) != expected:
            values[name] = actual
        client.execute("ROLLBACK")
    return values


def main():
    if "--postgres" in sys.argv:
        actual = list_wrong_values(os.environ["POSTGRES_URL"])
    else:
        with Region() as region:
            actual = list_wrong_values(region.create_databases("shop")[0])
    expected = {name: CASES[name][2] for name in actual}
    return bool(actual), f"expected {expected}, got {actual}"


run_script(main)
