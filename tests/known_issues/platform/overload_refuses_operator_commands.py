"""The runbook's commands for a tenant that overloads its node fail during that overload.

300 connections of one tenant repeat a query that scans a table. `db connections` and
`db disconnect --pid` then run alternately. With --control, only 2 connections send the query.
"""

import asyncio
import threading
import time

import psycopg
from harness import IS_CONTROL, Client, Region, run_script

CONNECTION_COUNT = 2 if IS_CONTROL else 300
ROUND_COUNT = 10
QUERY = "SELECT count(*) FROM payments WHERE md5(id::text) LIKE 'ab%'"


async def run_load(url, stop_event):
    async def repeat_query():
        async with await psycopg.AsyncConnection.connect(url, autocommit=True) as connection:
            await barrier.wait()
            while not stop_event.is_set():
                try:
                    await connection.execute(QUERY)
                except psycopg.errors.InsufficientResources:
                    await asyncio.sleep(0.01)

    barrier = asyncio.Barrier(CONNECTION_COUNT)
    await asyncio.gather(*(repeat_query() for _ in range(CONNECTION_COUNT)), return_exceptions=True)


def main():
    with Region() as region:
        url = region.create_database("shop").replace("connect_timeout=2", "connect_timeout=30")
        with Client(url) as client:
            client.execute("CREATE TABLE payments (id integer PRIMARY KEY)")
            client.execute("INSERT INTO payments SELECT generate_series(1, 100000)")
        idle_clients = [Client(url) for _ in range(ROUND_COUNT)]
        process_ids = [client.get_value("SELECT pg_backend_pid()") for client in idle_clients]
        stop_event = threading.Event()
        load = lambda: asyncio.run(run_load(url, stop_event))
        threading.Thread(target=load, daemon=True).start()
        time.sleep(10)
        failure_count = 0
        for process_id in process_ids:
            for arguments in (["connections"], ["disconnect", "--pid", process_id]):
                start = time.monotonic()
                result = region.run_command("db", *arguments, "shop", check=False)
                duration = time.monotonic() - start
                print(f"db {arguments[0]}: {duration:.1f} s, {result.stderr.strip() or 'ok'}")
                failure_count += result.returncode != 0
        stop_event.set()
    return failure_count > 0, f"expected 0 of {2 * ROUND_COUNT} commands to fail, got {failure_count}"


run_script(main)
