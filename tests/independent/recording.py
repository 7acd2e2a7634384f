"""Runs one suite: starts its region and clients, injects its faults, and checks the histories."""

import dataclasses
import json
import random
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections import Counter
from pathlib import Path
from typing import Any

import effects
import psycopg
from batches import count_old_snapshot_scans
from checker import CHECKS, check_measurements
from clients import Client, ClientRole, Database, read_lists, run_clients, scan_batches
from faults import create_fault
from feature_checks import FEATURE_CHECKS, FeatureHistory
from feature_mutations import check_feature_mutants
from features import FeatureWorkload, create_workload
from history import PROXY_NAME, History, Transaction
from large_clients import LargeClient
from mutations import check_large_mutants, check_mutants
from region import PROXY_ADDRESS, S3_PORT, Region, wait_until
from s3_server import S3Server
from suites import Suite

# Leaves 30 s of a 6-minute run for the checks.
RECORDING_TIMEOUT_SECONDS = 330
RUN_ERRORS = (TimeoutError, ChildProcessError, psycopg.Error)


@dataclasses.dataclass
class Recording:
    suite: Suite
    seed: int
    region: Region
    databases: list[Database] = dataclasses.field(default_factory=list)
    clients: list[Client] = dataclasses.field(default_factory=list)
    effect_clients: list[effects.EffectClient] = dataclasses.field(default_factory=list)
    effect_history: effects.EffectHistory = dataclasses.field(default_factory=effects.EffectHistory)
    features: FeatureWorkload | None = None

    def create_databases(self) -> None:
        for index in range(self.suite.database_count):
            name, cell = f"tenant{index}", f"cell{index % self.suite.cell_count + 1}"
            url = self.region.run_command("db", "create", "--cell", cell, name).strip()
            self.databases.append(Database(name, url, has_trigger=index % 3 != 1, cells=[cell]))
            self.databases[-1].create_schema()
            if index == 0 and self.suite.batch_sizes_mib:
                self.databases[-1].create_batches()
        if self.suite.prepare_databases is not None:
            self.suite.prepare_databases(self.region, self.databases)

    def create_clients(self) -> None:
        """Gives each database a client in every zone, and with several cells two at routers."""
        suite, generator = self.suite, random.Random(self.seed)
        config = tomllib.loads(self.region.config_path.read_text())

        def add_client(name: str, address: str, cell: str | None, role: ClientRole) -> None:
            client = Client(database, name, address, random.Random(generator.random()), cell=cell)
            client.role = role
            client.is_read_committed = role == "writer" and generator.random() < 0.35
            self.clients.append(client)

        for index, database in enumerate(self.databases):
            bulk_index = index - suite.contended_database_count
            zone_roles: list[ClientRole] = ["writer"]
            if bulk_index < 0:
                zone_roles += ["writer", "reader"]
            roles = [(zone, role) for zone in config["zones"] for role in zone_roles]
            if 0 <= bulk_index < suite.bulk_database_count:
                roles += [(zone, "bulk") for zone in generator.sample(config["zones"], 2)]
            for cell in ["cell1", "cell2"] if suite.has_moves else database.cells:
                for zone, role in roles:
                    gateway = generator.choice(self.region.get_nodes("gateway", zone, cell))
                    add_client(gateway.name, gateway.address, cell, role)
            if database.has_batches:
                self.create_large_clients(database, generator)
            if suite.has_features and database.cells == ["cell1"]:
                for role in ("writer", "writer", "reader"):
                    add_client(PROXY_NAME, PROXY_ADDRESS, "cell1", role)
            if suite.cell_count > 1:
                router, cell = generator.choice(config["routers"]), database.cells[0]
                add_client(router["name"], router["client_address"], None, "writer")
                add_client(router["name"], router["cell_addresses"][cell], cell, "writer")

    def create_large_clients(self, database: Database, generator: random.Random) -> None:
        roles: list[ClientRole] = ["large_writer", "large_writer", "large_reader", "large_reader"]
        gateways = self.region.get_nodes("gateway", cell=database.cells[0])
        for index, role in enumerate(roles):
            gateway, seed = generator.choice(gateways), generator.random()
            client = LargeClient(database, gateway.name, gateway.address, random.Random(seed))
            client.role, client.is_read_committed = role, index == 0
            client.batch_sizes_mib = self.suite.batch_sizes_mib
            self.clients.append(client)

    def create_effect_clients(self) -> None:
        """Gives each gateway a listener and another client."""
        url = self.region.run_command("db", "create", "effects").strip()
        effects.create_schema(url)
        for gateway in self.region.get_nodes("gateway"):
            for is_listener in (False, True):
                generator = random.Random(f"{self.seed} {gateway.name}")
                client = effects.EffectClient(
                    url, gateway.address, self.effect_history, generator, is_listener
                )
                self.effect_clients.append(client)

    def create_feature_clients(self) -> None:
        self.features = create_workload(self.region, random.Random(self.seed))
        self.databases.insert(0, self.features.database)
        self.clients += self.features.writers

    def restart_nodes(self) -> None:
        region = self.region
        region.start_nodes(region.nodes if self.suite.needs_control else region.get_nodes())

    def inject_faults(self, pattern: str) -> None:
        region = self.region
        scenarios = [scenario for scenario in self.suite.scenarios if pattern in scenario.__name__]
        random.Random(self.seed).shuffle(scenarios)
        for scenario in scenarios:
            name = scenario.__name__
            fault = create_fault(name, region, self.databases, self.clients, f"{self.seed} {name}")
            print(
                f"{time.strftime('%T')} (monotonic {time.monotonic():.1f}) {name}: "
                f"{fault.target.name}, owner {fault.owner.name}, replica {fault.replica.name}, "
                f"zones {fault.zones}"
            )
            scenario(fault)
            self.restart_nodes()
            fault.expect_writes()
            fault.expect_every_client()
            wait_until(region.is_healthy, 60, "a healthy region")
            count = sum(len(c["quarantined_databases"]) for c in region.get_status()["cells"])
            region.record_measurement(f"quarantined databases after {name}", count, 0, 0)

    def record_histories(self, pattern: str) -> list[str]:
        """Returns the run's failure, if any. After one, it restarts all nodes for the final read."""
        observers = self.features.list_observers() if self.features else []
        with run_clients([*self.clients, *self.effect_clients, *observers]):
            try:
                time.sleep(3)
                self.inject_faults(pattern)
                if self.features:
                    self.features.wait_for_every_operation()
            except RUN_ERRORS as error:
                status = json.dumps(self.region.get_status())
                (self.region.directory / "status.json").write_text(status)
                self.restart_nodes()
                return [f"{time.strftime('%T')} the scenario did not finish: {error!r}"]
        return []

    def read_history(self, database: Database) -> History:
        intervals = [
            interval
            for interval in self.region.intervals
            if interval.database_names is None or database.name in interval.database_names
        ]
        if self.features and database.has_features:
            return self.features.read_history(intervals)
        if database.has_batches:
            read_id, start_time = next(database.read_ids), time.monotonic()
            steps = scan_batches(database.url, read_id)
            scan = Transaction(read_id, database.name, "", "query", False, steps, start_time)
            scan.end_time, scan.outcome = time.monotonic(), "committed"
            database.transactions.append(scan)
        lists, audit_rows = read_lists(database.url), database.read_audit_rows()
        return History(database.transactions, intervals, lists, audit_rows)

    def find_violations(self, pattern: str) -> list[str]:
        suite, region = self.suite, self.region
        options = [f"--cells={suite.cell_count}", f"--cache-mib={suite.cache_mib}", *suite.options]
        if suite.has_s3_archive:
            region.s3_server = S3Server(S3_PORT)
        region.create(options, suite.settings, suite.extra_config)
        self.create_databases()
        self.create_clients()
        if suite.has_effects:
            self.create_effect_clients()
        if suite.has_features:
            self.create_feature_clients()
        if not suite.needs_control:
            region.kill_nodes(region.get_nodes("control"))
        violations = self.record_histories(pattern)
        histories = {database.name: self.read_history(database) for database in self.databases}
        if suite.has_effects:
            self.effect_history.stored_tags = effects.read_stored_tags(self.effect_clients[0].url)
        signal.alarm(0)
        region.stop()
        if suite.has_effects:
            violations += effects.check_effects(self.effect_history)
        violations += check_measurements(region.measurements)
        for name, history in histories.items():
            violations += [f"{name}: {message}" for message in check_history(history)]
        if self.databases[0].has_batches:
            violations += check_large_mutants(histories[self.databases[0].name])
        return [*violations, *check_mutants(histories[self.databases[-1].name])]

    def get_transactions(self) -> list[Transaction]:
        return [transaction for database in self.databases for transaction in database.transactions]

    def print_summary(self) -> None:
        transactions = self.get_transactions()
        steps = [step for t in transactions if t.outcome == "committed" for step in t.steps]
        print("outcomes:", dict(Counter(f"{t.outcome} {t.sqlstate or '-'}" for t in transactions)))
        print("committed steps:", dict(Counter(step.kind for step in steps)))
        if large_writes := [t for t in transactions if t.is_large_write()]:
            outcomes = Counter(f"{t.outcome} {t.sqlstate or t.ending}" for t in large_writes)
            print("large writes:", dict(outcomes))
            counts = [count_old_snapshot_scans(d.transactions) for d in self.databases]
            print("scans that a large commit had overtaken:", sum(counts))
        if operations := self.effect_history.operations:
            outcomes = Counter(f"{o.kind} {o.outcome} {o.sqlstate or '-'}" for o in operations)
            print("effects:", dict(outcomes))
        if self.features:
            self.features.print_summary()
        print("moves:", sum(len(database.cells) - 1 for database in self.databases))

    def save_history(self) -> None:
        records: list[Any]
        records = [*self.region.intervals, *self.region.measurements, *self.get_transactions()]
        records.append(self.effect_history)
        if self.features:
            records += self.features.probes
            records += [stream for c in self.features.consumers for stream in c.streams]
        with (self.region.directory / "history.jsonl").open("w") as file:
            file.writelines(json.dumps(dataclasses.asdict(record)) + "\n" for record in records)


def check_history(history: History) -> list[str]:
    if not isinstance(history, FeatureHistory):
        return [message for check in CHECKS for message in check(history)]
    messages = [message for check in FEATURE_CHECKS for message in check(history)]
    return messages or list(check_feature_mutants(history))


def raise_timeout(_signal_number: int, _frame: object) -> None:
    raise TimeoutError(f"the recording took more than {RECORDING_TIMEOUT_SECONDS} s")


def remove_node_data(directory: Path) -> None:
    """Removes every subdirectory but the logs: data directories, their copies and archives."""
    for path in directory.iterdir():
        if path.is_mount():
            subprocess.run(["umount", path], check=True)
        if path.is_dir() and path.name != "logs":
            shutil.rmtree(path)


def run_suite(suite: Suite, binary: Path, seed: int, pattern: str, keep_files: bool) -> bool:
    """Returns whether the suite passed."""
    directory = Path(tempfile.mkdtemp(prefix="celldb-independent-"))
    recording = Recording(suite, seed, Region(binary, directory))
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(RECORDING_TIMEOUT_SECONDS)
    try:
        violations = recording.find_violations(pattern)
    except RUN_ERRORS as error:
        violations = [f"the run did not finish: {error!r}"]
    finally:
        signal.alarm(0)
        recording.region.stop()
        if not keep_files:
            remove_node_data(directory)
    recording.print_summary()
    for violation in violations[:10]:
        print("VIOLATION", violation[:1500])
    if violations or keep_files:
        recording.save_history()
        (directory / "violations.txt").write_text("\n".join(violations))
        print(f"node logs, history.jsonl and violations.txt are in {directory}")
    else:
        shutil.rmtree(directory)
    print(f"{len(recording.get_transactions())} transactions, {len(violations)} violations")
    return not violations
