"""A portal that is bound in one request and fetched in a later one differs from PostgreSQL's.

With --control, no statement runs between the Bind and the fetch.
"""

import asyncio

import asyncpg
from harness import IS_CONTROL, Region, run_script

SCHEMA = """
    CREATE TABLE payouts AS SELECT 40 AS amount;
    CREATE TABLE postings (amount int);
    CREATE FUNCTION post_amount(int) RETURNS int LANGUAGE sql
        AS 'INSERT INTO postings VALUES ($1) RETURNING amount';
    SET app.tenant = 1
"""
# The query, the statement before its fetch, and PostgreSQL's values with and without that.
CASES = [
    ("SELECT post_amount(amount) FROM payouts", "UPDATE payouts SET amount = -99", 40, 40),
    ("SELECT current_setting('app.tenant')::int", "SET LOCAL app.tenant = 2", 2, 1),
]


async def fetch_values(url):
    connection, values = await asyncpg.connect(url.split("?")[0]), []
    await connection.execute(SCHEMA)
    for query, statement, *_ in CASES:
        async with connection.transaction():
            cursor = await connection.cursor(query)
            if not IS_CONTROL:
                await connection.execute(statement)
            values.append((await cursor.fetch(10))[0][0])
    await connection.close()
    return values


def main():
    with Region() as region:
        actual = asyncio.run(fetch_values(region.create_databases("shop")[0]))
    expected = [case[3 if IS_CONTROL else 2] for case in CASES]
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
