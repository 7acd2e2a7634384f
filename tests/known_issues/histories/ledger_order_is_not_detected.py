"""A withdrawal overlaps two postings that cancel each other. Control: no overlap."""

import time

from harness import IS_CONTROL, Client, Region, run_script

# Each case is (name, type of created_at, query for the newest balance).
CASES = [
    (
        "timestamp(3)",
        "timestamp(3)",
        "SELECT balance FROM entries ORDER BY created_at DESC LIMIT 1",
    ),
    (
        "left join",
        "timestamptz",
        "SELECT a.balance FROM entries a LEFT JOIN entries b ON b.id > a.id WHERE b.id IS NULL",
    ),
    (
        "distinct on",
        "timestamptz",
        "SELECT DISTINCT ON (account_id) balance FROM entries ORDER BY account_id, id DESC",
    ),
    ("view", "timestamptz", "SELECT balance FROM balances"),
    ("array_agg", "timestamptz", "SELECT (array_agg(balance ORDER BY id DESC))[1] FROM entries"),
    (
        "union all",
        "timestamptz",
        "SELECT balance FROM (SELECT id, balance FROM entries UNION ALL SELECT 0, 0) u ORDER BY id DESC LIMIT 1",
    ),
    ("all", "timestamptz", "SELECT balance FROM entries WHERE id >= ALL (SELECT id FROM entries)"),
]


def main():
    with Region() as region:
        (url,) = region.create_databases("bank")
        first, second, failed_names = Client(url), Client(url), []
        for name, time_type, query in CASES:
            first.execute(
                "DROP TABLE IF EXISTS entries CASCADE;"
                "CREATE TABLE entries (id bigserial PRIMARY KEY, account_id int DEFAULT 1, amount int,"
                f" balance int CHECK (balance >= 0), created_at {time_type} DEFAULT now());"
                "CREATE VIEW balances AS SELECT DISTINCT ON (account_id) balance FROM entries ORDER BY account_id, id DESC;"
                "INSERT INTO entries (amount, balance, created_at) VALUES (100, 100, '2020-01-01')"
            )
            insert = f"INSERT INTO entries (amount, balance) VALUES ({{0}}, {{0}} + ({query}))"
            first.execute("BEGIN")
            first.execute(insert.format(-80))
            if IS_CONTROL:
                first.execute("COMMIT")
            for amount in (50, -50):
                time.sleep(0.02)
                second.execute(insert.format(amount))
            result = first.run_query("COMMIT")[-1]
            ((total, balance),) = second.execute(f"SELECT sum(amount), ({query}) FROM entries")
            print(f"{name}: {result}, sum of amounts {total}, newest balance {balance}")
            if total != balance:
                failed_names.append(name)
        return bool(failed_names), f"expected no ledger with a lost posting, got {failed_names}"


run_script(main)
