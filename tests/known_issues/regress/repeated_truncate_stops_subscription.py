"""A TRUNCATE that names a table twice stops a PostgreSQL subscription, which gets no later commit.

The control names the table once.
"""

import time

import psycopg
from harness import IS_CONTROL, run_check, start_servers

TABLES = "CREATE TABLE staged_rates (id int PRIMARY KEY); CREATE TABLE payments (id int PRIMARY KEY)"
# The subscriber starts its worker again every 5 s.
REPLICATION_TIMEOUT_SECONDS = 25


def wait_for_count(connection, query, expected_count):
    """Returns the last result of `query`, which is `expected_count` unless the wait timed out."""
    deadline = time.monotonic() + REPLICATION_TIMEOUT_SECONDS
    while True:
        (count,) = connection.execute(query).fetchone()
        if count == expected_count or time.monotonic() > deadline:
            return count
        time.sleep(0.2)


def count_replicated_payments():
    with start_servers() as (create_celldb_database, create_postgres_database, directory):
        url = create_celldb_database("shop")
        with (
            psycopg.connect(url, autocommit=True) as publisher,
            psycopg.connect(create_postgres_database("warehouse"), autocommit=True) as subscriber,
        ):
            publisher.execute(f"{TABLES}; CREATE PUBLICATION warehouse FOR ALL TABLES")
            subscriber.execute(TABLES)
            subscriber.execute(
                f"CREATE SUBSCRIPTION warehouse CONNECTION '{url}' PUBLICATION warehouse WITH (copy_data = false)"
            )
            publisher.execute("INSERT INTO payments VALUES (1)")
            if wait_for_count(subscriber, "SELECT count(*) FROM payments", 1) != 1:
                raise RuntimeError("the subscription did not receive the payment before the TRUNCATE")
            publisher.execute("TRUNCATE staged_rates" + ("" if IS_CONTROL else ", public.staged_rates"))
            publisher.execute("INSERT INTO payments VALUES (2), (3)")
            payment_count = wait_for_count(subscriber, "SELECT count(*) FROM payments", 3)
        for line in (directory / "postgres/server.log").read_text().splitlines():
            if "ERROR" in line:
                print(line)
        return 3, payment_count


run_check("payments on the subscriber", count_replicated_payments)
