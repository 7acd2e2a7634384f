"""Statements fail that PostgreSQL 15 answers.

With --control, each statement is replaced by the nearest one that works.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE shares (id int PRIMARY KEY, total int);
    INSERT INTO shares VALUES (1, 0), (2, 1);
    CREATE TABLE parents (a int, b int, UNIQUE (a, b));
    INSERT INTO parents VALUES (1, 2);
    CREATE TABLE children (a int, b int,
        FOREIGN KEY (a, b) REFERENCES parents (a, b) MATCH FULL INITIALLY DEFERRED)"""
COPIED_ROW = """WITH added AS (INSERT INTO shares VALUES (7, 1) {} RETURNING *)
    INSERT INTO shares TABLE added ON CONFLICT DO NOTHING"""

# The trigger and the control.
CASES = {
    "cheaper_condition_is_written_last": (
        "SELECT FROM shares WHERE 1 / total + 1 > 0 AND total <> 0",
        "SELECT FROM shares WHERE total <> 0 AND 1 / total + 1 > 0",
    ),
    "unused_aggregate": (
        "SELECT total FROM (SELECT total, sum(1 / total) FROM shares GROUP BY total) sums",
        "SELECT total FROM shares GROUP BY total",
    ),
    "deferred_match_full": (
        "INSERT INTO children VALUES (1, NULL); UPDATE children SET b = 2",
        "INSERT INTO children VALUES (1, 9); UPDATE children SET b = 2",
    ),
    "do_nothing_after_plain_insert": (
        COPIED_ROW.format(""),
        COPIED_ROW.format("ON CONFLICT DO NOTHING"),
    ),
}


def main():
    failures = {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        for name, (trigger, control) in CASES.items():
            if state := client.run_query(control if IS_CONTROL else trigger)[-1].state:
                failures[name] = state
    return bool(failures), f"expected no failures, got {failures}"


run_script(main)
