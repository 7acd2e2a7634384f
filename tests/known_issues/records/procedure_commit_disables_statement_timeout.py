"""A COMMIT in a procedure that checks a deferred constraint disables statement_timeout.

--control declares the foreign key as immediate.
"""

import time

from harness import IS_CONTROL, Client, Region, find_error, run_script


def main():
    with Region("--cache-mib=64") as region:
        client = Client(region.create_database("shop"))
        timing = "IMMEDIATE" if IS_CONTROL else "DEFERRED"
        client.execute(f"""
            CREATE TABLE accounts (id int PRIMARY KEY);
            CREATE TABLE payments (account_id int REFERENCES accounts DEFERRABLE INITIALLY {timing});
            INSERT INTO accounts VALUES (1);
            CREATE PROCEDURE backfill() LANGUAGE plpgsql AS $$ BEGIN
                FOR i IN 1..8 LOOP
                    INSERT INTO payments VALUES (1);
                    COMMIT;
                    PERFORM pg_sleep(1);
                END LOOP;
            END $$;
            SET statement_timeout = '1500ms'""")
        start_time = time.monotonic()
        error = find_error(client.run_query("CALL backfill()"))
        elapsed_seconds = time.monotonic() - start_time
    return error is None, f"expected 57014 after 1.5 s, got {error or 'success'} after {elapsed_seconds:.1f} s"


run_script(main)
