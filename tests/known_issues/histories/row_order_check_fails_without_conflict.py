"""Transactions without any conflict get 40001. Control: the same ones at READ COMMITTED."""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
DROP TABLE IF EXISTS accounts;
CREATE TABLE accounts (id serial PRIMARY KEY, balance int, updated_at timestamptz);
INSERT INTO accounts (balance) SELECT 100 FROM generate_series(1, 20);
"""
# Each case is (the transaction's statements, another session's statement before the COMMIT).
CASES = {
    "updated_at": (
        [
            "SELECT * FROM accounts WHERE id IN (1, 2) ORDER BY updated_at FOR UPDATE",
            "UPDATE accounts SET updated_at = now() WHERE id = 1",
        ],
        "UPDATE accounts SET updated_at = now() WHERE id = 9",
    ),
}


def main():
    with Region() as region:
        (url,) = region.create_databases("bank")
        first, second, failed_names = Client(url), Client(url), []
        for name, (statements, concurrent_statement) in CASES.items():
            first.execute(SCHEMA)
            first.execute("BEGIN ISOLATION LEVEL READ COMMITTED" if IS_CONTROL else "BEGIN")
            for statement in statements:
                first.execute(statement)
            if concurrent_statement:
                second.execute(concurrent_statement)
            error = find_error(first.run_query("COMMIT"))
            print(f"{name}: {error}")
            if error:
                failed_names.append(name)
        return bool(failed_names), f"expected no failed COMMIT, got {failed_names}"


run_script(main)
