#!/usr/bin/env python3
"""Records client histories while a local cell suffers faults, and checks each promise on them.

Uses only celldb's command line, nodes.json and the PostgreSQL protocol. Control is stopped before
the first fault. Exits with status 1, and keeps the node logs and the history, after a violation.
"""

import argparse
import dataclasses
import json
import logging
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import psycopg
from checker import CHECKS
from clients import Client, Database
from faults import SCENARIOS, create_fault
from history import History, Interval, Transaction
from mutations import check_mutants
from region import Region, wait_until

DATABASE_COUNT = 12
# These databases get twice the clients, and the next ones get bulk loads and DDL.
CONTENDED_DATABASE_COUNT = 3
BULK_DATABASE_COUNT = 2
# Leaves 30 s of a 6-minute run for the checks.
RECORDING_TIMEOUT_SECONDS = 330


def create_clients(region: Region, databases: list[Database], seed: int) -> list[Client]:
    """Gives each database a client in every zone."""
    generator = random.Random(seed)
    zones = sorted({node.zone for node in region.nodes})
    roles = [(database, zone, False) for database in databases for zone in zones]
    roles += roles[: CONTENDED_DATABASE_COUNT * len(zones)]
    for database in databases[CONTENDED_DATABASE_COUNT:][:BULK_DATABASE_COUNT]:
        roles += [(database, zone, True) for zone in generator.sample(zones, 2)]
    clients = []
    for database, zone, is_bulk in roles:
        gateway = generator.choice(region.get_nodes("gateway", zone))
        is_read_committed = not is_bulk and generator.random() < 0.35
        own_generator = random.Random(generator.random())
        clients.append(
            Client(
                database, gateway.name, gateway.address, own_generator, is_read_committed, is_bulk
            )
        )
    return clients


def inject_faults(region: Region, databases: list[Database], seed: int, pattern: str) -> None:
    scenarios = [scenario for scenario in SCENARIOS if pattern in scenario.__name__]
    random.Random(seed).shuffle(scenarios)
    for scenario in scenarios:
        fault = create_fault(scenario.__name__, region, databases, f"{seed} {scenario.__name__}")
        print(
            f"{time.strftime('%T')} (monotonic {time.monotonic():.1f}) {fault.name}: "
            f"owner {fault.owner.name}, replica {fault.replica.name}, zones {fault.zones}"
        )
        scenario(fault)
        region.start_nodes(region.get_nodes())
        fault.expect_writes()
        wait_until(region.is_healthy, 60, "a healthy cell")


def record_histories(
    region: Region, databases: list[Database], seed: int, pattern: str
) -> list[str]:
    """Returns the failures of the run. After one, it still restarts all nodes for the final read."""
    failures = []
    stop_event = threading.Event()
    threads = [
        threading.Thread(target=client.run, args=[stop_event], daemon=True)
        for client in create_clients(region, databases, seed)
    ]
    for thread in threads:
        thread.start()
    try:
        time.sleep(3)
        inject_faults(region, databases, seed, pattern)
    except (TimeoutError, ChildProcessError) as error:
        failures.append(str(error))
        (region.directory / "status.json").write_text(json.dumps(region.get_status()))
        region.start_nodes(region.get_nodes())
    if not all(thread.is_alive() for thread in threads):
        failures.append("a client ended with an exception")
    stop_event.set()
    wait_until(lambda: not any(t.is_alive() for t in threads), 40, "the clients' last responses")
    return failures


def raise_timeout(_signal_number: int, _frame: object) -> None:
    raise TimeoutError(f"the recording took more than {RECORDING_TIMEOUT_SECONDS} s")


def run_check(region: Region, databases: list[Database], seed: int, pattern: str) -> list[str]:
    region.load_nodes()
    names = [f"tenant{index}" for index in range(DATABASE_COUNT)]
    databases += map(Database, names, region.run_command("db", "create", *names).split())
    for database in databases:
        database.create_schema()
    region.kill_nodes(region.get_nodes("control"))
    violations = record_histories(region, databases, seed, pattern)
    histories = {
        d.name: History(d.transactions, region.intervals, d.read_lists()) for d in databases
    }
    signal.alarm(0)
    for check in CHECKS:
        messages = [f"{name}: {message}" for name in names for message in check(histories[name])]
        print(f"{check.__name__}: {len(messages)} violations")
        violations += messages
    return [*violations, *check_mutants(histories[names[-1]])]


def print_summary(databases: list[Database]) -> None:
    transactions = [transaction for database in databases for transaction in database.transactions]
    committed = [transaction for transaction in transactions if transaction.outcome == "committed"]
    print(f"{len(transactions)} transactions in {len(databases)} databases")
    print("outcomes:", dict(Counter(f"{t.outcome} {t.sqlstate or '-'}" for t in transactions)))
    print("committed modes:", dict(Counter(transaction.mode for transaction in committed)))
    print("committed steps:", dict(Counter(step.kind for t in committed for step in t.steps)))


def save_history(region: Region, databases: list[Database]) -> None:
    transactions = [transaction for database in databases for transaction in database.transactions]
    records: list[Interval | Transaction] = [*region.intervals, *transactions]
    with (region.directory / "history.jsonl").open("w") as file:
        file.writelines(json.dumps(dataclasses.asdict(record)) + "\n" for record in records)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="path of the celldb binary")
    parser.add_argument("seed", type=int, help="fixes the order and the targets of the faults")
    parser.add_argument("--base-port", type=int, help="first port of the region; default: any")
    parser.add_argument("--scenario", default="", help="run only scenarios with this substring")
    parser.add_argument("--keep", action="store_true", help="keep the files of a passed run too")
    options = parser.parse_args()
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    directory = Path(tempfile.mkdtemp(prefix="celldb-independent-"))
    region = Region(options.binary.resolve(), directory, options.base_port)
    databases: list[Database] = []
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(RECORDING_TIMEOUT_SECONDS)
    try:
        violations = run_check(region, databases, options.seed, options.scenario)
    except (TimeoutError, psycopg.Error) as error:
        violations = [f"the run did not finish: {error}"]
    finally:
        signal.alarm(0)
        region.stop()
    print_summary(databases)
    for violation in violations[:30]:
        print("VIOLATION", violation[:1500])
    if violations or options.keep:
        save_history(region, databases)
        (directory / "violations.txt").write_text("\n".join(violations))
        print(f"node logs, history.jsonl and violations.txt are in {directory}")
    else:
        shutil.rmtree(directory)
    print(f"seed {options.seed}: {len(violations)} violations")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
