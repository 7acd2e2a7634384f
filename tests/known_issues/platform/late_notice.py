"""A notice arrives when its statement ends, and not when it is raised. The control does not sleep."""

import time

import psycopg
from harness import IS_CONTROL, Region, run_script

SLEEP_SECONDS = 0 if IS_CONTROL else 3


def main():
    with Region() as region, psycopg.connect(region.create_database("shop"), autocommit=True) as connection:
        notice_times = []
        connection.add_notice_handler(lambda _: notice_times.append(time.monotonic()))
        start_time = time.monotonic()
        connection.execute(f"DO $$ BEGIN RAISE NOTICE 'started'; PERFORM pg_sleep({SLEEP_SECONDS}); END $$")
    delay = notice_times[0] - start_time
    return delay >= 3, f"expected the notice before the sleep ends, got it after {delay:.1f} s"


run_script(main)
