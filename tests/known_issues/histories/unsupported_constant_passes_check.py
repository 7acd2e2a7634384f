"""The check that `db import` runs accepts a function whose every call fails with 0A000.

With --control, the regular expression has no look-ahead.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script


def main():
    pattern = "ab" if IS_CONTROL else "a(?=b)"
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(
            f"CREATE FUNCTION is_valid(code text) RETURNS bool RETURN code ~ '{pattern}'"
        )
        query = "SELECT celldb_check_function(oid) FROM pg_proc WHERE proname = 'is_valid'"
        [(problem,)] = client.execute(query)
        error = find_error(client.run_query("SELECT is_valid('ab')"))
    summary = f"expected a reported problem or no error, got {problem} and {error}"
    return problem is None and error is not None, summary


run_script(main)
