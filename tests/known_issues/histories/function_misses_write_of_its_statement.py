"""A function's debit is overwritten, or a query sees the write of its WITH's BEFORE trigger.

With --control, each statement is replaced by the nearest one that has PostgreSQL's answer. A refusal
with 0A000 or 27000 counts as correct.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int, last_fee int);
INSERT INTO accounts VALUES (1, 100);
CREATE TABLE entries (amount int);
CREATE TABLE transfers (id int);
CREATE FUNCTION post_amount(int) RETURNS int LANGUAGE sql AS
    $$ UPDATE accounts SET balance = balance + $1 RETURNING balance $$;
CREATE FUNCTION apply_entry() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN PERFORM post_amount(NEW.amount); RETURN NEW; END $$;
"""
UPSERT = "INSERT INTO accounts VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 5"
BALANCE_QUERY = "SELECT balance FROM accounts"
CONTROL = f"{UPSERT}; SELECT post_amount(-1); {BALANCE_QUERY}"
ENTRY = """CREATE TRIGGER apply {} INSERT ON entries FOR EACH ROW EXECUTE FUNCTION apply_entry();
    WITH e AS (INSERT INTO entries VALUES (4) RETURNING amount) SELECT balance + amount FROM e, accounts"""
# The trigger and the control. Each is expected to return 104.
CASES = {
    "call_in_returning": (
        f"WITH t AS (INSERT INTO transfers VALUES (1)) {UPSERT} RETURNING post_amount(-1); {BALANCE_QUERY}",
        CONTROL,
    ),
    "call_in_set": (f"{UPSERT}, last_fee = post_amount(-1); {BALANCE_QUERY}", CONTROL),
    "before_trigger": (ENTRY.format("BEFORE"), ENTRY.format("AFTER")),
}


def main():
    actual = {}
    with Region() as region:
        for name, (trigger, control) in CASES.items():
            client = Client(region.create_databases(name)[0], 30)
            client.execute(SCHEMA)
            results = client.run_query(control if IS_CONTROL else trigger)
            error = find_error(results)
            assert not error or error.state in ("0A000", "27000"), error
            if not error:
                actual[name] = results[-1].rows[0][0]
    return any(value != "104" for value in actual.values()), f"expected 104, got {actual}"


run_script(main)
