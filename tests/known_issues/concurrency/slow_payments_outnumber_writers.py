"""SLOW_COUNT interactive payments to account 1 run beside WRITER_COUNT autocommit increments of it.

Each payment locks its own payer, inserts, pauses for PAUSE seconds, and credits account 1. One probe
updates the payers' rows with lock_timeout = 2 s. The control runs the payments at READ COMMITTED.
"""
import collections
import os
import threading
import time

from harness import IS_CONTROL, Client, Region, SqlError, run_script

PAUSE, DURATION = float(os.environ.get("PAUSE", "0.2")), float(os.environ.get("DURATION", "12"))
SLOW_COUNT, WRITER_COUNT = int(os.environ.get("SLOW_COUNT", "16")), int(os.environ.get("WRITER_COUNT", "4"))
CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"


def main():
    with Region() as region:
        url = region.create_database("shop")
        Client(url).execute("""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); INSERT INTO accounts VALUES (1, 0);
            CREATE TABLE payers (id int PRIMARY KEY, note int); INSERT INTO payers SELECT generate_series(0, 200), 0;
            CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)""")
        stop_event, samples = threading.Event(), []

        def run_client(name, create_statements, level=None, setup="SELECT 1"):
            client = Client(url, level)
            client.execute(setup)
            while not stop_event.is_set():
                start_time, outcome = time.monotonic(), "ok"
                try:
                    for step in create_statements():
                        client.execute(step) if isinstance(step, str) else time.sleep(step)
                except SqlError as error:
                    outcome = error.state
                    client.execute("ROLLBACK")
                samples.append((name, outcome, time.monotonic(), time.monotonic() - start_time))

        def start_client(*arguments):
            threads.append(threading.Thread(target=run_client, args=arguments))
            threads[-1].start()

        threads = []
        for _ in range(WRITER_COUNT):
            start_client("increment", lambda: [CREDIT, 0.005])
        time.sleep(2)
        base_rate = len(samples) / 2
        for index in range(SLOW_COUNT):
            steps = ["BEGIN", f"SELECT note FROM payers WHERE id = {index} FOR UPDATE", "INSERT INTO payments (amount) VALUES (1) RETURNING id",
                     PAUSE, CREDIT + " RETURNING balance", "COMMIT", 0.01]
            start_client("payment", lambda steps=steps: steps, "read committed" if IS_CONTROL else None)
        start_client("probe", lambda: [f"UPDATE payers SET note = 1 WHERE id = {time.monotonic_ns() // 1000 % SLOW_COUNT}", 0.05], "read committed", "SET lock_timeout = 2000")
        if os.environ.get("HAS_DDL"):
            start_client("ddl", lambda: [f"ALTER TABLE payments ADD c{time.monotonic_ns()} int", 1.0])
        time.sleep(3)
        start_time = time.monotonic()
        time.sleep(DURATION)
        stop_event.set()
        groups = collections.defaultdict(list)
        for name, outcome, end_time, duration in samples:
            if end_time > start_time:
                groups[name, outcome].append(duration)
        [thread.join() for thread in threads]
        summary = "; ".join(f"{name} {outcome}: {len(values) / DURATION:.1f}/s, max {max(values):.2f} s" for (name, outcome), values in sorted(groups.items()))
        return len(groups["increment", "ok"]) / DURATION < base_rate / 3 or ("probe", "55P03") in groups, f"expected a third of {base_rate:.0f} increments/s and no 55P03, got {summary}"


run_script(main)
