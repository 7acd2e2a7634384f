"""The loser of a lease gets 40001 if a subquery returns the lease's duration.

With --control, the duration is a literal.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE attempts (id bigserial PRIMARY KEY, created_at timestamptz DEFAULT now());
    CREATE TABLE settings AS SELECT interval '1 day' AS duration;
    CREATE TABLE leases (id int PRIMARY KEY, taken_at timestamptz);
    INSERT INTO leases VALUES (1, '2020-01-01')"""
DURATION = "interval '1 day'" if IS_CONTROL else "(SELECT duration FROM settings)"
TAKE_LEASE = f"UPDATE leases SET taken_at = now() WHERE id = 1 AND taken_at < now() - {DURATION}"


def main():
    with Region() as region:
        (url,) = region.create_databases("shop")
        loser, winner = Client(url, 20), Client(url, 20)
        loser.execute(SCHEMA)
        loser.execute("BEGIN")
        loser.execute("INSERT INTO attempts DEFAULT VALUES RETURNING *")
        winner.execute(TAKE_LEASE)
        error = find_error(loser.run_query(TAKE_LEASE) + loser.run_query("COMMIT"))
    return bool(error), f"expected no error, got {error}"


run_script(main)
