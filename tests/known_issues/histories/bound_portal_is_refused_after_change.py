"""A bound query with a writing function gets 0A000 if its table changes before its first fetch.

With --control, no statement runs between the Bind and the fetch.
"""

import asyncio

import asyncpg
from harness import IS_CONTROL, Region, run_script

SCHEMA = """
    CREATE TABLE payouts AS SELECT 40 AS amount;
    CREATE TABLE postings (amount int);
    CREATE FUNCTION post_amount(int) RETURNS int LANGUAGE sql
        AS 'INSERT INTO postings VALUES ($1) RETURNING amount'
"""


async def fetch_amount(url):
    connection = await asyncpg.connect(url.split("?")[0])
    await connection.execute(SCHEMA)
    try:
        async with connection.transaction():
            cursor = await connection.cursor("SELECT post_amount(amount) FROM payouts")
            if not IS_CONTROL:
                await connection.execute("UPDATE payouts SET amount = -99")
            return (await cursor.fetch(10))[0][0]
    except asyncpg.FeatureNotSupportedError as error:
        return error.sqlstate
    finally:
        await connection.close()


def main():
    with Region() as region:
        actual = asyncio.run(fetch_amount(region.create_databases("shop")[0]))
    return actual != 40, f"expected 40, got {actual}"


run_script(main)
