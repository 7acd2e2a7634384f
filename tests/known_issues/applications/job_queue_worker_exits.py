"""Runs two procrastinate workers while payments defer their jobs inside transactions.

No fault is injected. With --control, the database defaults to READ COMMITTED. With REFERENCE_URL,
the workload runs on that empty PostgreSQL database. Needs the package procrastinate 3.
"""

import asyncio
import logging
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, run_main
from procrastinate import App, PsycopgConnector, SyncPsycopgConnector

DURATION_SECONDS = 60
PRODUCER_COUNT = 4
WORKER_COUNT = 2

# Suppresses the warning about an App in the main module.
logging.getLogger("procrastinate.blueprints").setLevel(logging.ERROR)


def create_application(connector):
    application = App(connector=connector)

    @application.task(name="settle")
    async def settle_payment():
        pass

    return application


async def run_worker(url):
    async with create_application(PsycopgConnector(conninfo=url)).open_async() as application:
        await application.run_worker_async()


def produce_payments(url, should_continue):
    task = create_application(SyncPsycopgConnector(conninfo=url)).tasks["settle"]
    with psycopg.connect(url, autocommit=True) as connection:
        while should_continue():
            with connection.transaction():
                task.configure(connection=connection).defer()
                time.sleep(random.uniform(0, 0.2))
                connection.execute("INSERT INTO payments DEFAULT VALUES")


def check_workers(region):
    url = os.environ.get("REFERENCE_URL") or region.create_database("shop")
    with App(connector=SyncPsycopgConnector(conninfo=url)).open() as application:
        application.schema_manager.apply_schema()
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE payments (id bigserial PRIMARY KEY)")
        if IS_CONTROL:
            connection.execute(
                "ALTER DATABASE shop SET default_transaction_isolation = 'read committed'"
            )
    log_path = region.directory / "workers.log"
    with log_path.open("a") as log:
        command = [sys.executable, __file__, "--worker", url]
        workers = [region.start_child(command, stderr=log) for _ in range(WORKER_COUNT)]
    start_time = time.monotonic()

    def should_continue():
        is_any_running = any(worker.poll() is None for worker in workers)
        return is_any_running and time.monotonic() < start_time + DURATION_SECONDS

    with ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        list(executor.map(lambda _: produce_payments(url, should_continue), range(PRODUCER_COUNT)))
    print(f"the payments ran for {time.monotonic() - start_time:.1f} s")
    time.sleep(3)
    with psycopg.connect(url) as connection:
        query = "SELECT status::text, count(*) FROM procrastinate_jobs GROUP BY 1"
        print("jobs:", dict(connection.execute(query).fetchall()))
    errors = {line for line in log_path.read_text().splitlines() if line.startswith("psycopg.")}
    print("worker errors:", sorted(errors))
    running_count = sum(worker.poll() is None for worker in workers)
    return f"{WORKER_COUNT} running workers", f"{running_count} running workers"


if "--worker" in sys.argv:
    asyncio.run(run_worker(sys.argv[-1]))
else:
    run_main(check_workers)
