"""The early run of a bound portal takes its row locks before the first fetch.

With --control, the other statement runs before the Bind. With --postgres, POSTGRES_URL answers.
"""

import asyncio
import os
import sys

import asyncpg
from harness import IS_CONTROL, Region, run_script

SCHEMA = """
    CREATE SCHEMA portals;
    CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates VALUES (1, 0)"""
UPDATE = "UPDATE rates SET rate = 7"
# The query, the statement before its fetch, and whether another session runs that statement.
CASES = {
    "row_lock": ("SELECT rate FROM rates FOR UPDATE", UPDATE, True),
}


async def fetch_values(url):
    settings = {"search_path": "portals", "lock_timeout": "2000"}
    client, other = [
        await asyncpg.connect(url.split("?")[0], server_settings=settings) for _ in range(2)
    ]
    await client.execute(SCHEMA)
    values = {}
    for name, (query, statement, is_other) in CASES.items():
        await client.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        writer = other if is_other else client
        try:
            if IS_CONTROL:
                await writer.execute(statement)
            cursor = await client.cursor(query)
            if not IS_CONTROL:
                await writer.execute(statement)
            values[name] = (await cursor.fetch(10))[0][0]
        except asyncpg.PostgresError as error:
            values[name] = error.sqlstate
        await client.execute("ROLLBACK; UPDATE rates SET rate = 0")
    await client.execute("DROP SCHEMA portals CASCADE")
    return values


def main():
    if "--postgres" in sys.argv:
        actual = asyncio.run(fetch_values(os.environ["POSTGRES_URL"]))
    else:
        with Region() as region:
            actual = asyncio.run(fetch_values(region.create_databases("shop")[0]))
    expected = dict.fromkeys(CASES, 7)
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
