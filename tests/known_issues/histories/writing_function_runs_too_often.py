"""A writing function runs for rows that PostgreSQL 15 does not compute.

With --control, each statement is replaced by one that has the same effect in PostgreSQL.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY);
    INSERT INTO accounts VALUES (1), (2), (3), (4);
    CREATE TABLE payouts (account_id int);
    CREATE FUNCTION create_payout(account_id int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO payouts VALUES (account_id); RETURN account_id; END $$"""

# The trigger, the control, and the expected number of payouts.
CASES = {
    "shared_query_under_false_condition": (
        """SELECT FROM accounts, (WITH paid AS (SELECT FROM accounts, create_payout(id))
            SELECT FROM paid WHERE EXISTS (TABLE paid)) shared WHERE 1 = 0""",
        "SELECT FROM accounts, create_payout(id) WHERE 1 = 0",
        0,
    ),
}


def main():
    expected, actual = {}, {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        for name, (trigger, control, expected[name]) in CASES.items():
            client.execute("DELETE FROM payouts")
            client.execute(control if IS_CONTROL else trigger)
            actual[name] = int(client.execute("SELECT count(*) FROM payouts")[0][0])
    return actual != expected, f"expected payout counts {expected}, got {actual}"


run_script(main)
