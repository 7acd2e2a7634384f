#!/usr/bin/env python3
"""Makes concurrent transfers between accounts, and checks that each was applied exactly once."""

import argparse
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from uuid import UUID, uuid4

from database import Connection, Database

ACCOUNT_NAMES = [f"account-{number}" for number in range(20)]
OPENING_BALANCE = Decimal("1000.00")


@dataclass(frozen=True)
class Transfer:
    # Chosen once, before the first attempt, so that every retry carries the same key.
    idempotency_key: UUID
    payer: str
    payee: str
    amount: Decimal

    def apply(self, connection: Connection) -> bool:
        """Moves the money if the payer has it, and returns whether the transfer is approved."""
        # Locking in a fixed order avoids deadlocks between opposite transfers.
        balances: dict[str, Decimal] = dict(
            connection.execute(
                "SELECT name, balance FROM accounts WHERE name = ANY (%s) ORDER BY name FOR UPDATE",
                ([self.payer, self.payee],),
            ).fetchall()
        )
        # An earlier attempt may have committed. A refusal is recorded too, so it stays a refusal.
        earlier_attempt = connection.execute(
            "SELECT is_approved FROM transfers WHERE idempotency_key = %s", (self.idempotency_key,)
        ).fetchone()
        if earlier_attempt is not None:
            return bool(earlier_attempt[0])
        is_approved = balances[self.payer] >= self.amount
        connection.execute(
            "INSERT INTO transfers VALUES (%s, %s, %s, %s, %s)",
            (self.idempotency_key, self.payer, self.payee, self.amount, is_approved),
        )
        if is_approved:
            for name, change in ((self.payer, -self.amount), (self.payee, self.amount)):
                connection.execute(
                    "UPDATE accounts SET balance = balance + %s WHERE name = %s", (change, name)
                )
        return is_approved


def open_accounts(connection: Connection) -> None:
    connection.execute(Path(__file__).with_name("schema.sql").read_bytes())
    connection.execute(
        "INSERT INTO accounts SELECT unnest(%s::text[]), %s ON CONFLICT DO NOTHING",
        (ACCOUNT_NAMES, OPENING_BALANCE),
    )


def read_balances(connection: Connection) -> dict[str, Decimal]:
    return dict(connection.execute("SELECT name, balance FROM accounts").fetchall())


def run_client(url: str, duration_seconds: float) -> tuple[list[Transfer], int]:
    """Returns the approved transfers and the number of retries."""
    approved_transfers = []
    deadline = time.monotonic() + duration_seconds
    with closing(Database(url)) as database:
        while time.monotonic() < deadline:
            payer, payee = random.sample(ACCOUNT_NAMES, 2)
            transfer = Transfer(uuid4(), payer, payee, Decimal(random.randint(1, 20000)) / 100)
            if database.run_transaction(transfer.apply):
                approved_transfers.append(transfer)
        return approved_transfers, database.retry_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the URL that `celldb db create` prints")
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--duration", type=float, default=5, help="in seconds")
    arguments = parser.parse_args()
    with (
        closing(Database(arguments.url)) as database,
        ThreadPoolExecutor(arguments.clients) as pool,
    ):
        database.run_transaction(open_accounts)
        expected_balances = database.run_transaction(read_balances)
        clients = [
            pool.submit(run_client, arguments.url, arguments.duration)
            for _ in range(arguments.clients)
        ]
        results = [client.result() for client in clients]
        actual_balances = database.run_transaction(read_balances)
    transfers = [transfer for approved_transfers, _ in results for transfer in approved_transfers]
    for transfer in transfers:
        expected_balances[transfer.payer] -= transfer.amount
        expected_balances[transfer.payee] += transfer.amount
    is_exact = actual_balances == expected_balances
    print(f"approved transfers: {len(transfers)}, retries: {sum(count for _, count in results)}")
    print(
        "every balance is exact"
        if is_exact
        else f"expected {expected_balances}, found {actual_balances}"
    )
    return 0 if is_exact else 1


if __name__ == "__main__":
    sys.exit(main())
