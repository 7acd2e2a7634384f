"""`db disconnect` does not end a session that has been idle since a takeover.

With --control, the session runs one statement between the takeover and the command.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        idle_client = Client(url, 15)
        idle_client.execute("CREATE TABLE orders (id int)")
        region.kill_nodes([region.get_owner("shop")])
        Client(url, 15).execute("INSERT INTO orders VALUES (1)")
        if IS_CONTROL:
            idle_client.execute("SELECT * FROM orders")
        print("disconnected PIDs:", region.run_command("db", "disconnect", "shop").split())
        idle_client.read_notifications(2)
        results = idle_client.run_query("INSERT INTO orders VALUES (2)")
        return find_error(results) is None, f"expected a closed connection, got {results[0]}"


run_script(main)
