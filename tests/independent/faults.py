"""Crashes, pauses and disk faults, and the `Fault` that every scenario receives.

A scenario starts on a healthy region, and the runner restarts all nodes after it.
"""

import contextlib
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from signal import SIGSTOP

from checker import FAILOVER_LIMIT_SECONDS
from clients import Client, Database
from history import Interval
from region import Node, Region, wait_until


@dataclass
class Fault:
    """The targets of one scenario: a database's owner, whose zone is `zones[0]`, and one of its
    replicas in `zones[1]`."""

    name: str
    region: Region
    databases: list[Database]
    clients: list[Client]
    generator: random.Random
    target: Database
    owner: Node
    replica: Node
    zones: list[str]

    def get_zone(self, index: int, role: str | None = None) -> list[Node]:
        return self.region.get_nodes(role, self.zones[index], self.owner.cell)

    @contextlib.contextmanager
    def record_interval(self, interval: Interval) -> Iterator[None]:
        self.region.intervals.append(interval)
        try:
            yield
        finally:
            interval.end_time = time.monotonic()

    def expect_writes(self, minimum_seconds: float = 1) -> None:
        """Waits until every database has committed a write that started after this call."""
        start_time = time.monotonic()
        with self.record_interval(Interval("available", self.name, start_time)):
            wait_until(
                lambda: all(d.last_write_start_time > start_time for d in self.databases),
                FAILOVER_LIMIT_SECONDS,
                "a write in every database",
            )
            print(f"  every database wrote after {time.monotonic() - start_time:.1f} s")
            time.sleep(max(0, start_time + minimum_seconds - time.monotonic()))

    def expect_every_client(self) -> None:
        """Waits for a commit through every gateway, router port and old URL."""
        start_time = time.monotonic()

        def list_stalled_clients() -> list[str]:
            return [
                f"{client.database.name} at {client.gateway} {client.address}"
                for client in self.clients
                if client.is_reachable()
                and client.role in ("writer", "reader")
                and client.last_commit_start_time < start_time
            ]

        try:
            wait_until(lambda: not list_stalled_clients(), FAILOVER_LIMIT_SECONDS, "every client")
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {list_stalled_clients()}") from error

    @contextlib.contextmanager
    def expect_no_errors(self, databases: list[Database]) -> Iterator[None]:
        names = [database.name for database in databases]
        interval = Interval("undisturbed", self.name, time.monotonic(), database_names=names)
        with self.record_interval(interval):
            yield

    def expect_no_answers(self, seconds: float) -> None:
        with self.record_interval(Interval("stopped", self.name, time.monotonic())):
            time.sleep(seconds)

    def destroy_nodes(self, nodes: list[Node]) -> None:
        self.region.kill_nodes(nodes)
        for node in nodes:
            shutil.rmtree(node.data_directory, ignore_errors=True)


Scenario = Callable[[Fault], None]


def create_fault(
    name: str, region: Region, databases: list[Database], clients: list[Client], seed: str
) -> Fault:
    generator = random.Random(seed)
    target = generator.choice([d for d in databases if d.has_batches or d.has_features] or databases)
    entry = next(e for e in region.get_status()["databases"] if e["name"] == target.name)
    owner, logs = region.get_owner(target.name), region.get_nodes("log")
    zones = [owner.zone, *generator.sample(sorted({n.zone for n in logs} - {owner.zone}), 2)]
    replica = generator.choice(
        [node for node in logs if node.zone == zones[1] and node.name in entry["replicas"]]
    )
    return Fault(name, region, databases, clients, generator, target, owner, replica, zones)


def save_replica_disk(fault: Fault) -> None:
    """Copies the directory of `fault.replica` between a kill and a restart."""
    directory = fault.replica.data_directory
    fault.region.kill_nodes([fault.replica])
    subprocess.run(["cp", "-a", directory, f"{directory}.saved"], check=True)
    fault.region.start_nodes([fault.replica])
    wait_until(fault.region.is_healthy, 60, "a healthy cell")


def restore_disk(node: Node) -> None:
    shutil.rmtree(node.data_directory, ignore_errors=True)
    shutil.move(f"{node.data_directory}.saved", node.data_directory)


def flip_bits(node: Node, generator: random.Random) -> None:
    """Flips up to 20 bits in each of a random half of the node's files."""
    for path in sorted(node.data_directory.rglob("*")):
        if path.is_file() and path.stat().st_size > 0 and generator.random() < 0.5:
            with path.open("r+b") as file:
                for _ in range(generator.randint(1, 20)):
                    offset = file.seek(generator.randrange(path.stat().st_size))
                    byte = file.read(1)[0] ^ (1 << generator.randrange(8))
                    file.seek(offset)
                    file.write(bytes([byte]))


def kill_owner(fault: Fault) -> None:
    fault.region.kill_nodes([fault.owner])
    fault.expect_writes()


def freeze_owner_for_20_seconds(fault: Fault) -> None:
    """The owner's gateways freeze too, so that they deliver requests to it after it has resumed."""
    fault.region.signal_nodes([fault.owner, *fault.get_zone(0, "gateway")], SIGSTOP)
    fault.expect_writes(minimum_seconds=20)


def freeze_owners_repeatedly(fault: Fault) -> None:
    """The pauses are near the failure timeout, so that owners resume during takeovers."""
    for _ in range(10):
        nodes = fault.get_zone(fault.generator.randrange(3), "compute")
        fault.region.signal_nodes(nodes, SIGSTOP)
        time.sleep(fault.generator.uniform(0.4, 1.4))
        fault.region.start_nodes(nodes)


def kill_and_freeze_gateways(fault: Fault) -> None:
    fault.region.kill_nodes(fault.get_zone(0, "gateway"))
    fault.region.signal_nodes(fault.get_zone(1, "gateway"), SIGSTOP)
    fault.expect_writes(minimum_seconds=3)


def freeze_zone_and_destroy_log_node(fault: Fault) -> None:
    fault.region.signal_nodes(fault.get_zone(0), SIGSTOP)
    fault.expect_writes()
    fault.destroy_nodes([fault.replica])
    fault.expect_writes()


def destroy_zone_and_log_node(fault: Fault) -> None:
    """The third zone lags, so the newest writes remain on one replica only."""
    fault.region.signal_nodes(fault.get_zone(2), SIGSTOP)
    fault.expect_writes()
    fault.destroy_nodes([*fault.get_zone(0), fault.replica])
    fault.region.start_nodes(fault.get_zone(2))
    fault.expect_writes()


def restart_with_empty_disk(fault: Fault) -> None:
    fault.region.kill_nodes(fault.get_zone(0))
    fault.expect_writes()
    fault.destroy_nodes([fault.replica])
    fault.region.start_nodes([fault.replica])
    fault.expect_writes()


def restart_with_old_disk(fault: Fault) -> None:
    """The rolled-back replica and the lagging zone are three replicas without the newest writes."""
    save_replica_disk(fault)
    fault.region.signal_nodes(fault.get_zone(2), SIGSTOP)
    fault.expect_writes()
    fault.region.kill_nodes([*fault.get_zone(0), fault.replica])
    restore_disk(fault.replica)
    fault.region.start_nodes([fault.replica, *fault.get_zone(2)])
    fault.expect_writes()


def restart_with_flipped_bits(fault: Fault) -> None:
    fault.region.signal_nodes(fault.get_zone(0), SIGSTOP)
    fault.region.kill_nodes([fault.replica])
    flip_bits(fault.replica, fault.generator)
    fault.region.start_nodes([fault.replica])
    fault.expect_writes(minimum_seconds=3)


def cold_start(fault: Fault) -> None:
    fault.region.kill_nodes(fault.region.get_nodes())
    fault.destroy_nodes([fault.replica])
    fault.region.start_nodes(fault.region.get_nodes())
    fault.expect_writes()


def cold_start_without_zone(fault: Fault) -> None:
    """The zone that returns lags behind the zone that stays absent."""
    fault.region.kill_nodes(fault.get_zone(2))
    fault.expect_writes()
    fault.region.kill_nodes(fault.region.get_nodes())
    fault.region.start_nodes(fault.get_zone(1) + fault.get_zone(2))
    fault.expect_writes()


def cold_start_without_zone_and_with_old_disk(fault: Fault) -> None:
    """Of the four replicas that start, only one has the newest writes."""
    save_replica_disk(fault)
    fault.region.kill_nodes(fault.get_zone(2))
    fault.expect_writes()
    fault.region.kill_nodes(fault.region.get_nodes())
    restore_disk(fault.replica)
    fault.region.start_nodes(fault.get_zone(1) + fault.get_zone(2))
    fault.expect_writes()


def restart_random_nodes(fault: Fault) -> None:
    """Faults overlap recoveries. Only one zone and one log node ever lose or damage their disks."""
    nodes, generator = fault.region.get_nodes(), fault.generator
    for _ in range(25):
        targets = generator.sample(nodes, generator.randint(1, 6))
        if generator.random() < 0.3:
            fault.region.signal_nodes(targets, SIGSTOP)
        else:
            fault.region.kill_nodes(targets)
            for node in targets:
                if node in (*fault.get_zone(0, "log"), fault.replica):
                    if generator.random() < 0.5:
                        flip_bits(node, generator)
                    else:
                        fault.destroy_nodes([node])
        time.sleep(generator.uniform(0, 1))
        fault.region.start_nodes(targets)
        time.sleep(generator.uniform(0, 1))


def freeze_two_zones(fault: Fault) -> None:
    """Past the budget, for longer than the 30 s for which gateways hold a request."""
    fault.region.signal_nodes(fault.get_zone(0, "log") + fault.get_zone(1, "log"), SIGSTOP)
    time.sleep(0.5)
    fault.expect_no_answers(33)


def start_with_only_lagging_disks(fault: Fault) -> None:
    """Past the budget. The cell must stay stopped until the two newest zones' disks are back."""
    fault.region.kill_nodes(fault.get_zone(2))
    fault.expect_writes()
    fault.region.kill_nodes(fault.region.get_nodes())
    newest_nodes = fault.get_zone(0, "log") + fault.get_zone(1, "log")
    for node in newest_nodes:
        node.data_directory.rename(f"{node.data_directory}.saved")
    fault.region.start_nodes(fault.region.get_nodes())
    fault.expect_no_answers(12)
    fault.region.kill_nodes(newest_nodes)
    for node in newest_nodes:
        restore_disk(node)
