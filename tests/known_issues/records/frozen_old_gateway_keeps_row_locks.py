"""A frozen gateway of a database's former cell blocks writers in its new cell.

A client with the old URL has an open transaction when its gateway freezes. A client with the new URL
then updates the same row. --control omits the move, so the frozen gateway is in the database's cell.
"""

import time

from harness import IS_CONTROL, Client, Region, find_error, replace_hosts, run_script

TIMEOUT_SECONDS = 20


def main():
    with Region("--cells=2", "--cache-mib=64") as region:
        old_url = region.create_database("shop")
        frozen_gateway, other_gateway, _ = region.get_nodes("gateway", cell="cell1")
        Client(old_url).execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
        if IS_CONTROL:
            writer_url = replace_hosts(old_url, other_gateway.address)
        else:
            writer_url = region.run_command("db", "move", "--cell", "cell2", "shop").split()[-1]
        holder, writer = Client(replace_hosts(old_url, frozen_gateway.address)), Client(writer_url)
        holder.execute("BEGIN; SELECT * FROM accounts FOR UPDATE")
        writer.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")

        region.pause_nodes([frozen_gateway])
        start_time = time.monotonic()
        error = find_error(writer.run_query("UPDATE accounts SET balance = 1"))
        elapsed_seconds = time.monotonic() - start_time
    summary = f"expected the update to commit within 15 s, got {error or 'a commit'} after {elapsed_seconds:.1f} s"
    return elapsed_seconds > 15, summary


run_script(main)
