"""A writing function runs for rows that PostgreSQL 15 does not compute.

With --control, each statement is replaced by one that has the same effect in PostgreSQL.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY);
    INSERT INTO accounts VALUES (1), (2), (3), (4);
    SET app.payouts_enabled = 'off';
    CREATE TABLE payouts (account_id int);
    CREATE FUNCTION create_payout(account_id int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO payouts VALUES (account_id); RETURN account_id; END $$"""
GUARDED_QUERY = (
    "SELECT * FROM create_payout(1) paid WHERE current_setting('app.payouts_enabled') = 'on'"
)

# The trigger, the control, and the expected number of payouts.
CASES = {
    "filtered_exists": (
        "WITH paid AS (SELECT create_payout(id) AS id FROM accounts) SELECT EXISTS (SELECT FROM paid WHERE id > 0)",
        "SELECT EXISTS (SELECT FROM accounts WHERE create_payout(id) > 0)",
        1,
    ),
    "guard_under_left_join": (
        f"SELECT count(*) FROM accounts LEFT JOIN ({GUARDED_QUERY}) guarded ON paid = id",
        GUARDED_QUERY,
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
