"""A conflict at the Sync that follows a Flush ends the connection.

psycopg sends these messages for `executemany(returning=True)` in autocommit mode. Another INSERT
commits between the Flush and the Sync. With --control, it commits before the first INSERT.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

INSERT = "INSERT INTO payments (remaining) SELECT 1000 - count(*) FROM payments RETURNING id"


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        first, second = Client(url), Client(url)
        second.execute("CREATE TABLE payments (id bigserial PRIMARY KEY, remaining int)")
        if IS_CONTROL:
            second.execute(INSERT)
        first.pgconn.enter_pipeline_mode()
        first.pgconn.send_query_params(INSERT.encode(), None)
        first.pgconn.send_flush_request()
        first.flush_output()
        result = first.convert_result(first.read_result())
        assert result.tag == "INSERT 0 1", f"the INSERT got {result}"
        if not IS_CONTROL:
            second.execute(INSERT)
        error = find_error(first.run_pipeline([]))
        is_open = first.is_open()
    return not is_open, f"expected an open connection, got is_open={is_open} after {error}"


run_script(main)
