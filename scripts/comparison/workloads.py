"""Daily work of a payments team. Each workload returns an answer that both systems must agree on.

The workloads of a suite run in order on one database, and later ones use the data of earlier ones.
"""

import hashlib
import random
import subprocess
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import cache
from pathlib import Path

import psycopg

PAYMENTS_PER_SCALE = 300_000
PAYMENTS_PER_CUSTOMER = 10
MERCHANT_COUNT = 200
FIRST_PAYMENT_TIME = datetime.fromisoformat("2026-01-01T00:00:00+00:00")
PAYMENT_INTERVAL = timedelta(seconds=20)
COPY_CHUNK_BYTES = 64 << 10
DOCUMENT_BYTES = 200_000

SCHEMA = """
SET TIME ZONE 'UTC';
CREATE TABLE merchants (id int PRIMARY KEY, name text NOT NULL, country text NOT NULL);
CREATE TABLE customers (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, country text NOT NULL);
CREATE TABLE payments (
    id bigint PRIMARY KEY, merchant_id int NOT NULL, customer_id bigint NOT NULL,
    amount numeric(18, 2) NOT NULL CHECK (amount > 0), currency text NOT NULL,
    status text NOT NULL, reference text NOT NULL, description text,
    created_at timestamptz NOT NULL);
CREATE TABLE statement_lines (reference text NOT NULL, amount numeric(18, 2) NOT NULL);
CREATE TABLE documents (id int PRIMARY KEY, body bytea NOT NULL);
CREATE TABLE jobs (id bigserial PRIMARY KEY, payload jsonb NOT NULL)"""

INDEXES = """
CREATE UNIQUE INDEX ON payments (reference);
CREATE INDEX ON payments (created_at);
CREATE INDEX ON payments (customer_id, created_at);
ALTER TABLE payments ADD FOREIGN KEY (customer_id) REFERENCES customers;
ANALYZE"""

TOTALS = """
SELECT count(*), sum(amount), avg(amount), min(amount), max(amount)
FROM payments WHERE status = 'settled'"""

DAILY_TOTALS = """
SELECT date_trunc('day', created_at), currency, count(*), sum(amount)
FROM payments GROUP BY 1, 2 ORDER BY 1, 2"""

COUNTRY_TOTALS = """
SELECT m.country, c.country, count(*), sum(p.amount)
FROM payments p JOIN merchants m ON m.id = p.merchant_id JOIN customers c ON c.id = p.customer_id
WHERE p.status = 'settled' GROUP BY 1, 2 ORDER BY 1, 2"""

RECONCILIATION = """
SELECT count(*), count(l.reference), sum(p.amount - l.amount)
FROM payments p FULL JOIN statement_lines l ON l.reference = p.reference"""

UNMATCHED_PAYMENTS = """
SELECT count(*) FROM payments p WHERE NOT EXISTS (
    SELECT FROM statement_lines l WHERE l.reference = p.reference AND l.amount >= p.amount)"""

MERCHANT_RANKING = """
WITH totals AS (SELECT merchant_id, currency, sum(amount) AS total FROM payments GROUP BY 1, 2)
SELECT m.name, currency, total, rank() OVER (PARTITION BY currency ORDER BY total DESC)
FROM totals JOIN merchants m ON m.id = merchant_id ORDER BY 1, 2"""

LATEST_PAYMENTS = """
SELECT count(*), sum(amount) FROM (
    SELECT DISTINCT ON (customer_id) amount FROM payments ORDER BY customer_id, created_at DESC) s"""

NEWEST_HALF = """
SELECT sum(amount) FROM (
    SELECT amount FROM payments ORDER BY id DESC LIMIT (SELECT max(id) / 2 FROM payments)) s"""

LARGEST_PAYMENTS = "SELECT id, amount FROM payments ORDER BY amount DESC, id LIMIT 100"

TAKE_JOBS = """
DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED)
RETURNING id, payload"""


@dataclass(frozen=True)
class Client:
    url: str
    connection: psycopg.Connection[tuple[object, ...]]
    pgbench_command: list[str | Path]
    scale: float

    @property
    def payment_count(self) -> int:
        return int(PAYMENTS_PER_SCALE * self.scale)

    def fetch_rows(self, query: str, *parameters: object) -> list[tuple[object, ...]]:
        return self.connection.execute(query.encode(), parameters or None).fetchall()

    def run_pgbench(self, *options: str) -> None:
        command = [*self.pgbench_command, *options, self.url]
        result = subprocess.run(command, text=True, capture_output=True, check=False)
        if result.returncode:
            raise RuntimeError(f"pgbench {' '.join(options)} failed: {result.stderr}")


Workload = Callable[[Client], object]


def format_copy_data(rows: Iterable[Sequence[object]]) -> bytes:
    return "".join("\t".join(map(str, row)) + "\n" for row in rows).encode()


@cache
def generate_tables(payment_count: int) -> dict[str, bytes]:
    """Returns the COPY data of each table. A few merchants get most of the payments."""
    generator = random.Random(1)
    countries = ["BR", "DE", "FR", "GB", "IN", "JP", "US"]
    customer_count = payment_count // PAYMENTS_PER_CUSTOMER
    payments = [
        (
            index,
            int(MERCHANT_COUNT * generator.random() ** 3),
            generator.randrange(customer_count),
            f"{generator.lognormvariate(3.5, 1.2) + 0.01:.2f}",
            generator.choice(["EUR", "GBP", "USD"]),
            "settled" if generator.random() < 0.9 else "refunded",
            f"pay_{generator.getrandbits(80):020x}",
            f"Order {generator.randrange(10**8)} in the online store",
            FIRST_PAYMENT_TIME + index * PAYMENT_INTERVAL,
        )
        for index in range(payment_count)
    ]
    merchants = ((i, f"Shop {i}", generator.choice(countries)) for i in range(MERCHANT_COUNT))
    customers = (
        (i, f"{i}@example.com", generator.choice(countries)) for i in range(customer_count)
    )
    return {
        "merchants": format_copy_data(merchants),
        "customers": format_copy_data(customers),
        "payments": format_copy_data(payments),
        "statement_lines": format_copy_data((row[6], row[3]) for row in payments[::3]),
    }


def copy_in(client: Client) -> object:
    client.connection.execute(SCHEMA)
    cursor = client.connection.cursor()
    row_counts = []
    for table, data in generate_tables(client.payment_count).items():
        with cursor.copy(f"COPY {table} FROM STDIN".encode()) as copy:
            for offset in range(0, len(data), COPY_CHUNK_BYTES):
                copy.write(data[offset : offset + COPY_CHUNK_BYTES])
        row_counts.append(cursor.rowcount)
    return row_counts


def copy_out(client: Client) -> object:
    digest = hashlib.sha256()
    query = "COPY (SELECT * FROM payments ORDER BY id) TO STDOUT (FORMAT csv)"
    with client.connection.cursor().copy(query) as copy:
        for data in copy:
            digest.update(data)
    return digest.hexdigest()


def build_indexes(client: Client) -> object:
    return client.connection.execute(INDEXES).statusmessage


def connect_repeatedly(client: Client) -> object:
    def run_session() -> object:
        with psycopg.connect(client.url, autocommit=True) as connection:
            return connection.execute("SELECT name FROM merchants WHERE id = 1").fetchall()

    return [run_session() for _ in range(100)]


def run_unprepared(client: Client) -> object:
    query = """SELECT p.id, p.amount, c.email FROM payments p JOIN customers c ON c.id = p.customer_id
               WHERE p.customer_id = {} AND p.status = 'settled' ORDER BY p.created_at DESC LIMIT 5"""
    customer_count = client.payment_count // PAYMENTS_PER_CUSTOMER
    customers = random.Random(2).choices(range(customer_count), k=3000)
    return [client.fetch_rows(query.format(customer)) for customer in customers]


def scan_ranges(client: Client) -> object:
    query = "SELECT count(*), sum(amount) FROM payments WHERE created_at >= %s AND created_at < %s"
    offsets = random.Random(3).choices(range(client.payment_count), k=300)
    starts = (FIRST_PAYMENT_TIME + offset * PAYMENT_INTERVAL for offset in offsets)
    return [client.fetch_rows(query, start, start + timedelta(days=1)) for start in starts]


def search_payments(client: Client) -> object:
    query = """SELECT id, amount FROM payments
               WHERE (%(customer)s::bigint IS NULL OR customer_id = %(customer)s)
                 AND (%(status)s::text IS NULL OR status = %(status)s) ORDER BY id LIMIT 20"""
    customer_count = client.payment_count // PAYMENTS_PER_CUSTOMER
    customers = random.Random(7).choices(range(customer_count), k=1000)
    searches = ({"customer": customer, "status": None} for customer in customers)
    return [client.connection.execute(query, search).fetchall() for search in searches]


def look_up_payments(client: Client) -> object:
    ids = random.Random(4).choices(range(client.payment_count), k=3000)
    return [client.fetch_rows("SELECT * FROM payments WHERE id = %s", id_) for id_ in ids]


def repeat_query(query: str, repeat_count: int = 5) -> Workload:
    return lambda client: [client.fetch_rows(query) for _ in range(repeat_count)]


def update_in_bulk(client: Client) -> object:
    query = "UPDATE payments SET status = 'paid_out' WHERE status = 'settled' AND currency = 'EUR'"
    return client.connection.execute(query).rowcount


def delete_in_bulk(client: Client) -> object:
    """Deletes the oldest third. PostgreSQL leaves most of the work to VACUUM, so that is included."""
    query = "DELETE FROM payments WHERE created_at < %s"
    end_time = FIRST_PAYMENT_TIME + client.payment_count // 3 * PAYMENT_INTERVAL
    row_count = client.connection.execute(query, (end_time,)).rowcount
    client.connection.execute("VACUUM payments")
    return row_count


def store_large_rows(client: Client) -> object:
    generator, digest = random.Random(5), hashlib.sha256()
    ids = range(int(100 * client.scale))
    for id_ in ids:
        body = generator.randbytes(DOCUMENT_BYTES)
        client.connection.execute("INSERT INTO documents VALUES (%s, %s)", (id_, body))
    for id_ in ids:
        query = "SELECT body FROM documents WHERE id = %s"
        for (stored_body,) in client.connection.execute(query, (id_,), binary=True):
            assert isinstance(stored_body, bytes)
            digest.update(stored_body)
    return digest.hexdigest()


def process_queue(client: Client) -> object:
    add_jobs = """INSERT INTO jobs (payload)
                  SELECT jsonb_build_object('payment', n) FROM generate_series(1, %s::int) n"""
    client.connection.execute(add_jobs, (int(10_000 * client.scale),))
    batches = []
    for _ in range(300):
        client.connection.execute(add_jobs, (10,))
        batches.append(sorted(client.fetch_rows(TAKE_JOBS)))
    return batches


def migrate_schema(client: Client) -> object:
    for index in range(int(100 * client.scale)):
        statements = f"""
            CREATE TABLE events{index} (id bigserial PRIMARY KEY, merchant_id int, body jsonb);
            CREATE INDEX ON events{index} (merchant_id);
            ALTER TABLE events{index} ADD COLUMN created_at timestamptz NOT NULL DEFAULT now()"""
        client.connection.execute(statements.encode())
    return client.fetch_rows("SELECT count(*) FROM pg_tables WHERE schemaname = 'public'")


def initialize_pgbench(client: Client) -> object:
    client.run_pgbench("--initialize", "--quiet", f"--scale={max(1, round(5 * client.scale))}")
    return client.fetch_rows("SELECT bid FROM pgbench_branches ORDER BY bid")


def run_builtin(
    script: str, client_count: int, transaction_count: int, protocol: str = "prepared"
) -> Workload:
    def run_script(client: Client) -> object:
        options = [f"--builtin={script}", f"--protocol={protocol}", "--no-vacuum"]
        options += ["--random-seed=6", f"--client={client_count}", f"--jobs={min(client_count, 4)}"]
        client.run_pgbench(*options, f"--transactions={transaction_count // client_count}")
        return client.fetch_rows("SELECT bid, bbalance FROM pgbench_branches ORDER BY bid")

    return run_script


LOAD: dict[str, Workload] = {"COPY in": copy_in, "index builds": build_indexes}
CACHED_SUITE: dict[str, Workload] = {
    "COPY out": copy_out,
    "connect": connect_repeatedly,
    "unprepared": run_unprepared,
    "range scans": scan_ranges,
    "aggregate": repeat_query(TOTALS),
    "GROUP BY": repeat_query(DAILY_TOTALS),
    "join": repeat_query(COUNTRY_TOTALS),
    "join, no index": repeat_query(RECONCILIATION),
    "anti-join": repeat_query(UNMATCHED_PAYMENTS),
    "ranking": repeat_query(MERCHANT_RANKING),
    "DISTINCT ON": repeat_query(LATEST_PAYMENTS),
    "optional filters": search_payments,
    "top 100": repeat_query(LARGEST_PAYMENTS),
    "min and max": repeat_query("SELECT min(created_at), max(created_at) FROM payments", 1000),
    "bulk UPDATE": update_in_bulk,
    "bulk DELETE": delete_in_bulk,
    "large rows": store_large_rows,
    "queue": process_queue,
    "pgbench -i": initialize_pgbench,
    "select-only, 1": run_builtin("select-only", 1, 10_000),
    "select-only, 16": run_builtin("select-only", 16, 80_000),
    "tpcb-like, 1": run_builtin("tpcb-like", 1, 1_000),
    "tpcb-like, 16": run_builtin("tpcb-like", 16, 4_000),
    "tpcb-like, unprepared": run_builtin("tpcb-like", 16, 4_000, "extended"),
    "tpcb-like, simple": run_builtin("tpcb-like", 16, 4_000, "simple"),
    "migration": migrate_schema,
}
UNCACHED_SUITE: dict[str, Workload] = {
    "uncached reads": look_up_payments,
    "uncached scan": repeat_query(TOTALS),
    "uncached reverse scan": repeat_query(NEWEST_HALF),
}
