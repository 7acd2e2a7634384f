"""A drain's handoff fails the lastval() that follows an acknowledged autocommit INSERT.

With --control, a compute node that does not own the database is drained.
"""

from harness import IS_CONTROL, Client, Region, run_script


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0])
        client.execute("CREATE TABLE orders (id serial PRIMARY KEY)")
        owner = region.get_owner("shop")
        other_node = next(node for node in region.get_nodes("compute") if node is not owner)
        client.execute("INSERT INTO orders DEFAULT VALUES")
        region.run_command("drain", (other_node if IS_CONTROL else owner).name)
        result = client.run_query("SELECT lastval()")[-1]
        return result.rows != [("1",)], f"expected 1, got {result}"


run_script(main)
