"""A writing function runs for rows that PostgreSQL 15 does not compute.

With --control, each statement is replaced by one that has the same effect in PostgreSQL.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY);
    INSERT INTO accounts VALUES (1), (2), (3), (4);
    CREATE TABLE cards AS SELECT id AS account_id, false AS is_active FROM accounts;
    CREATE TABLE payouts (account_id int);
    CREATE FUNCTION create_payout(account_id int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO payouts VALUES (account_id); RETURN account_id; END $$"""

# The trigger, the control, and the expected number of payouts.
CASES = {
    "guarded_query_under_limit_zero": (
        """UPDATE cards SET is_active = true WHERE account_id > 1
            RETURNING (SELECT cardinality(ARRAY(SELECT id
            FROM (SELECT * FROM create_payout(1) AS id WHERE EXISTS (TABLE accounts)) paid LIMIT 0))
            FROM cards WHERE account_id = 4 ORDER BY 1)""",
        "UPDATE cards SET is_active = true WHERE account_id > 1 RETURNING 0",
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
