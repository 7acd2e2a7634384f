"""A parameter of a function is not rounded to the scale of its domain.

With --control the argument is a literal.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
CREATE DOMAIN amount AS numeric(12, 2);
CREATE FUNCTION subtract_fee(fee amount) RETURNS numeric LANGUAGE sql AS 'SELECT 100 - fee'"""


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 30)
        client.execute(SCHEMA)
        if IS_CONTROL:
            actual = client.execute("SELECT subtract_fee(1.239)")[0][0]
        else:
            client.pgconn.prepare(b"fee", b"SELECT subtract_fee($1)")
            client.pgconn.describe_prepared(b"fee")
            client.execute("CREATE TABLE unrelated ()")
            actual = client.execute(["1.239"], prepared_name="fee")[0][0]
    return actual != "98.76", f"expected 98.76, got {actual}"


run_script(main)
