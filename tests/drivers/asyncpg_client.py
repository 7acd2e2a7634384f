"""The asyncpg client of run.py."""

import asyncio
import sys
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any

import asyncpg  # type: ignore[import-untyped]

INSERT = "INSERT INTO payments VALUES ('asyncpg', $1, $2) RETURNING amount"


async def check_features(connection: Any) -> None:
    row = (
        Decimal("1.50"),
        datetime(2024, 5, 1, tzinfo=UTC),
        timedelta(1),
        [1, 2],
        "busy",
        "{}",
    )
    query = "SELECT $1::numeric, $2::timestamptz, $3::interval, $4::int8[], $5::mood, $6::jsonb"
    assert tuple(await connection.fetchrow(query, *row)) == row

    records = [("asyncpg", index) for index in range(20_000)]
    await connection.copy_records_to_table("imports", records=records[:19_000])
    await connection.executemany("INSERT INTO imports VALUES ($1, $2)", records[19_000:])
    async with connection.transaction():
        cursor = connection.cursor(
            "SELECT * FROM imports WHERE driver = $1 ORDER BY id",
            "asyncpg",
            prefetch=1000,
        )
        assert [tuple(record) async for record in cursor] == records

    try:
        await connection.execute("SELECT pg_sleep(1000)", timeout=1)
    except TimeoutError:
        assert await connection.fetchval("SELECT 1") == 1


async def check_schema_change(connection: Any) -> None:
    """The driver prepares a cached statement again after its result columns have changed."""
    query = "SELECT * FROM asyncpg_migration"
    await connection.execute("CREATE TABLE asyncpg_migration AS SELECT 1 AS id")
    assert tuple(await connection.fetchrow(query)) == (1,)
    await connection.execute("ALTER TABLE asyncpg_migration ADD COLUMN fee int DEFAULT 2")
    assert tuple(await connection.fetchrow(query)) == (1, 2)


async def make_payment(connection: Any, number: int) -> None:
    if number % 2 == 0:
        assert await connection.fetchval(INSERT, number, Decimal("9.99")) == Decimal("9.99")
    else:
        async with connection.transaction():
            await connection.execute(INSERT, number, Decimal("9.99"))


async def main() -> None:
    async with asyncpg.create_pool(sys.argv[1], min_size=1, max_size=1) as pool:
        async with pool.acquire() as connection:
            await check_features(connection)
            await check_schema_change(connection)
        async with pool.acquire() as connection:
            number = 1
            while await connection.fetch("SELECT * FROM control"):
                try:
                    await make_payment(connection, number)
                except asyncpg.SerializationError:
                    continue
                print(number, flush=True)
                number += 1


if __name__ == "__main__":
    asyncio.run(main())
