"""now() decreases after a takeover by a compute node whose clock is slower than its predecessor's.

With --control, all clocks agree.
"""

import tempfile
import time

from clocks import build_library, set_offset
from harness import IS_CONTROL, Region, execute_statements, run_query, run_test

COUNT_ERRORS = """
    SELECT count(*) FILTER (WHERE created_at <= previous), count(*) FILTER (WHERE error > 5)
    FROM (SELECT created_at, lag(created_at) OVER (ORDER BY id) AS previous,
        abs(extract(epoch FROM created_at) - client_time) AS error FROM events) pairs"""


def test_clocks():
    with tempfile.TemporaryDirectory() as directory, Region({"group_count": 2}) as region:
        url = region.create_database("shop")
        execute_statements(
            url,
            "CREATE TABLE events (id serial, created_at timestamptz DEFAULT now(), client_time float8)",
        )
        region.environment.update(build_library(directory))
        for seconds in [600, 0, -600, 30]:
            set_offset(region, directory, 0 if IS_CONTROL else seconds, "-compute-")
            for name in region.list_nodes("-compute-"):
                region.kill_node(name)
            for name in region.list_nodes("-compute-"):
                region.start_node(name)
            run_query(url, "SELECT count(*) FROM events")
            execute_statements(url, f"INSERT INTO events (client_time) VALUES ({time.time()})")
        rows = run_query(url, COUNT_ERRORS)
        print(f"expected [(0, 0)] decreasing and wrong times, got {rows}")
        return rows == [(0, 0)]


run_test(test_clocks)
