"""Installs procrastinate's schema, runs jobs through a worker, and prints their histories."""

import asyncio
import logging
import sys

from procrastinate import App, JobContext, PsycopgConnector
from procrastinate.exceptions import AlreadyEnqueued

# Only a notification can wake the worker within the timeout.
POLLING_INTERVAL_SECONDS = 600
TIMEOUT_SECONDS = 60

app = App(connector=PsycopgConnector(conninfo=sys.argv[1]))
settled_amounts: asyncio.Queue[int] = asyncio.Queue()


@app.task(name="settle", pass_context=True, retry=1)
async def settle_payment(context: JobContext, amount: int, failure_count: int = 0) -> None:
    if context.job.attempts < failure_count:
        raise RuntimeError("the bank is unavailable")
    settled_amounts.put_nowait(amount)


async def wait_until_idle() -> None:
    while any(job.status in ("todo", "doing") for job in await app.job_manager.list_jobs_async()):
        await asyncio.sleep(0.1)


async def run_jobs() -> None:
    await app.schema_manager.apply_schema_async()
    await settle_payment.configure(lock="account").batch_defer_async({"amount": 1}, {"amount": 2})
    await settle_payment.configure(queueing_lock="daily", priority=5).defer_async(amount=3)
    try:
        await settle_payment.configure(queueing_lock="daily").defer_async(amount=3)
    except AlreadyEnqueued:
        print("already enqueued")
    for failure_count in (1, 2):
        await settle_payment.defer_async(amount=4, failure_count=failure_count)
    await app.job_manager.cancel_job_by_id_async(await settle_payment.defer_async(amount=5))

    worker = asyncio.create_task(
        app.run_worker_async(fetch_job_polling_interval=POLLING_INTERVAL_SECONDS)
    )
    print([await settled_amounts.get() for _ in range(4)])
    for amount in (6, 7, 8):
        await wait_until_idle()
        await asyncio.sleep(0.3)
        await settle_payment.defer_async(amount=amount)
        print(await settled_amounts.get())
    await wait_until_idle()
    worker.cancel()
    await asyncio.wait([worker])

    query = """SELECT job_id, string_agg(type::text, ' ' ORDER BY id) FROM procrastinate_events
        GROUP BY 1 ORDER BY 1"""
    print(*await app.connector.execute_query_all_async(query), sep="\n")
    print(list(await app.job_manager.list_queues_async()))
    job = settle_payment.configure().make_new_job(timestamp=1)
    for _ in range(2):
        print(await app.job_manager.defer_periodic_job(job, "hourly", defer_timestamp=1))
    await app.job_manager.delete_old_jobs(nb_hours=0)
    print([(job.id, job.status) for job in await app.job_manager.list_jobs_async()])


async def main() -> None:
    logging.getLogger("procrastinate.worker").setLevel(logging.CRITICAL)
    async with app.open_async():
        await asyncio.wait_for(run_jobs(), TIMEOUT_SECONDS)


if __name__ == "__main__":
    asyncio.run(main())
