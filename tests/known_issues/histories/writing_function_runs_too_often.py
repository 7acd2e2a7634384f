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
    "only_row_of_filtered_join": (
        """DO $$ DECLARE first_id int; BEGIN
            WITH paid AS (SELECT id FROM accounts WHERE create_payout(id) = 1)
            SELECT id INTO first_id FROM paid, abs(1); END $$""",
        """DO $$ DECLARE first_id int; BEGIN
            SELECT id INTO first_id FROM accounts WHERE create_payout(id) = 1; END $$""",
        1,
    ),
    "constant_output_of_subquery": (
        "SELECT (SELECT create_payout(id)) FROM (SELECT 1 AS id FROM accounts) constants",
        "SELECT (SELECT create_payout(1)) FROM accounts",
        1,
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
