"""A stream that follows a renamed publication ends with 42704 at the next takeover.

With --control, the publication keeps its name.
"""

from harness import IS_CONTROL, Client, Region, SqlError, Stream, run_script


def read_inserted_id(stream):
    while (message := stream.read_message(30)) is not None:
        if message[0] == "I":
            return message[2][1][0]
    return "a timeout"


def main():
    with Region() as region:
        url = region.create_database("shop")
        client = Client(url)
        client.execute("CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION warehouse FOR TABLE payments")
        client.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
        stream = Stream(url, "warehouse", "warehouse")
        if not IS_CONTROL:
            client.execute("ALTER PUBLICATION warehouse RENAME TO analytics")
        client.execute("INSERT INTO payments VALUES (1)")
        assert read_inserted_id(stream) == "1"
        region.kill_node(region.find_owner("shop"))
        client.execute("INSERT INTO payments VALUES (2)")
        try:
            actual = read_inserted_id(stream)
        except SqlError as error:
            actual = str(error)
        return actual != "2", f"expected id 2 on the open stream, got {actual}"


run_script(main)
