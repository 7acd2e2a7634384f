"""A foreign key check gives 40001 after over 8 MiB of other commits and the deletion of another parent.

With --control, no parent is deleted.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """CREATE TABLE parents (id int PRIMARY KEY, note text);
    CREATE TABLE children (id serial, parent_id int REFERENCES parents);
    INSERT INTO parents VALUES (1), (2), (3)"""


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        client, other = Client(url, 20), Client(url, 20)
        other.execute(SCHEMA)
        # The serial value freezes the snapshot, so the next check reads a later version.
        client.execute("BEGIN; INSERT INTO children (parent_id) VALUES (NULL)")
        other.execute("UPDATE parents SET note = '' WHERE id = 2")
        client.execute("INSERT INTO children (parent_id) VALUES (1)")
        if not IS_CONTROL:
            other.execute("DELETE FROM parents WHERE id = 3")
        for digit in range(10):
            other.execute(f"UPDATE parents SET note = repeat('{digit}', 1 << 20) WHERE id = 2")
        state = client.run_query("COMMIT")[-1].state
    return bool(state), f"expected a commit, got {state}"


run_script(main)
