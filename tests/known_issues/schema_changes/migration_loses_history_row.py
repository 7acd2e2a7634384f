"""A migration commits, and the transaction that records it on a second connection gets 40001.

These are the steps of Flyway, which then applies the migration again. With --control the migration
has no GRANT.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE ROLE auditor;
    CREATE TABLE accounts (balance integer);
    CREATE TABLE history (version integer);
"""
FIND_HISTORY = """
    SELECT EXISTS (SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
                   WHERE n.nspname = 'public' AND c.relname = 'history')
"""


def main():
    with Region() as region:
        url = region.create_database("shop")
        with Client(url) as recorder, Client(url) as migrator:
            recorder.execute(SCHEMA)
            recorder.execute(f"BEGIN; {FIND_HISTORY}")
            migrator.execute("BEGIN; UPDATE accounts SET balance = balance * 100")
            if not IS_CONTROL:
                migrator.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO auditor")
            recorder.execute("INSERT INTO history VALUES (1)")
            migrator.execute("COMMIT")
            outcome = recorder.get_outcome("COMMIT")
    return bool(outcome), f"expected the history row to commit, got {outcome}"


run_script(main)
