"""A batch of debits gets 0A000 although its payer's funds suffice.

With --control, the two requests have different payers.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = f"""
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts VALUES (1, 1000), (2, 1000);
    CREATE TABLE requests (id int PRIMARY KEY, payer_id int);
    INSERT INTO requests VALUES (1, 1), (2, {2 if IS_CONTROL else 1});
    CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql
        AS 'SELECT balance FROM accounts WHERE id = $1';
    CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
        AS 'UPDATE accounts SET balance = balance - 60 WHERE id = $1 RETURNING balance'"""
BATCH = "SELECT debit_account(payer_id) FROM (SELECT * FROM requests WHERE {}) due ORDER BY id"
CONDITIONS = {
    "row_comparison": "(get_balance(payer_id), id) >= (60, 0)",
    "array": "get_balance(payer_id) >= ANY (ARRAY[60, 70])",
    "sum_of_checks": "get_balance(payer_id) + get_balance(payer_id) >= 120",
}


def main():
    failures = {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 20)
        client.execute(SCHEMA)
        for name, condition in CONDITIONS.items():
            if state := client.run_query(BATCH.format(condition))[-1].state:
                failures[name] = state
    return "0A000" in failures.values(), f"expected no failures, got {failures}"


run_script(main)
