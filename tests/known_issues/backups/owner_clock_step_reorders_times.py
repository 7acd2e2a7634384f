"""now() follows a step of the owner's wall clock until the next tick, and then decreases.

With --control, no clock steps.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from clocks import build_library, set_offset
from harness import IS_CONTROL, Region, execute_statements, run_query, run_test

STEP_COUNT = 10
# One statement reads the clock without a pause, so that it meets the time between a step and a tick.
MEASURE_DURATION = """
    DO $$ DECLARE start_time timestamptz = clock_timestamp(); BEGIN
        WHILE clock_timestamp() < start_time + interval '3 s' LOOP END LOOP;
        INSERT INTO durations VALUES (extract(epoch FROM clock_timestamp() - start_time));
    END $$"""


def test_clock_steps():
    with tempfile.TemporaryDirectory() as directory, Region({"group_count": 2}) as region:
        url = region.create_database("shop")
        region.environment.update(build_library(directory))
        set_offset(region, directory, 0, "-compute-")
        for name in region.list_nodes("-compute-"):
            region.kill_node(name)
        for name in region.list_nodes("-compute-"):
            region.start_node(name)
        run_query(url, "SELECT 1")
        execute_statements(url, "CREATE TABLE durations (seconds float8)")
        with ThreadPoolExecutor(1) as executor:
            reader = executor.submit(execute_statements, url, MEASURE_DURATION)
            for step in range(1, STEP_COUNT + 1):
                time.sleep(0.2)
                set_offset(region, directory, 0 if IS_CONTROL else step * 3600, "-compute-")
            reader.result()
        rows = run_query(url, "SELECT seconds BETWEEN 3 AND 600, seconds FROM durations")
        print(f"expected a duration of about 3 s, got {rows[0][1]} s")
        return rows[0][0]


run_test(test_clock_steps)
