"""Silent packet drops between nodes. Clients still reach every gateway, so a replaced owner keeps
receiving requests until its gateways notice that they are cut off."""

import contextlib
import errno
import itertools
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass

from faults import Fault
from region import Node


@dataclass
class DropRule:
    sources: list[Node]
    destinations: list[Node]
    percent: int = 100

    def format_statement(self) -> str:
        source_set, destination_set = (
            ", ".join(node.get_host() for node in nodes)
            for nodes in (self.sources, self.destinations)
        )
        sample = f"numgen random mod 100 < {self.percent}" if self.percent < 100 else ""
        return f"ip saddr {{ {source_set} }} ip daddr {{ {destination_set} }} {sample} drop"

    def list_blocked_paths(self) -> list[tuple[Node, Node]]:
        return [*itertools.product(self.sources, self.destinations)] if self.percent == 100 else []


def get_others(fault: Fault, nodes: list[Node]) -> list[Node]:
    return [node for node in fault.region.get_nodes() if node not in nodes]


def create_partition(fault: Fault, nodes: list[Node]) -> list[DropRule]:
    others = get_others(fault, nodes)
    return [DropRule(nodes, others), DropRule(others, nodes)]


@contextlib.contextmanager
def drop_packets(fault: Fault, *rules: DropRule) -> Iterator[None]:
    """Drops at the input hook, so that the sender gets no error."""
    statements = [rule.format_statement() for rule in rules]
    chain = "\n".join(["type filter hook input priority 0;", *statements])
    script = f"table ip faults {{\nchain input {{\n{chain}\n}}\n}}\n"
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)
    fault.region.set_blocked_paths({path for rule in rules for path in rule.list_blocked_paths()})
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)
        fault.region.set_blocked_paths(set())


def is_port_closed(gateway: Node) -> bool:
    host, port = gateway.address.split(":")
    with socket.socket() as client_socket:
        return client_socket.connect_ex((host, int(port))) == errno.ECONNREFUSED


def partition_zone(fault: Fault) -> None:
    with drop_packets(fault, *create_partition(fault, fault.get_zone(0))):
        fault.expect_writes(minimum_seconds=6)
        count = sum(not is_port_closed(gateway) for gateway in fault.get_zone(0, "gateway"))
        fault.region.record_measurement("cut-off gateways that accept connections", count, 0, 0)


def partition_zone_and_destroy_log_node(fault: Fault) -> None:
    with drop_packets(fault, *create_partition(fault, fault.get_zone(0))):
        fault.destroy_nodes([fault.replica])
        fault.expect_writes(minimum_seconds=3)


def drop_packets_from_zone(fault: Fault) -> None:
    with drop_packets(fault, DropRule(fault.get_zone(0), get_others(fault, fault.get_zone(0)))):
        fault.expect_writes(minimum_seconds=4)


def drop_packets_to_zone(fault: Fault) -> None:
    with drop_packets(fault, DropRule(get_others(fault, fault.get_zone(0)), fault.get_zone(0))):
        fault.expect_writes(minimum_seconds=4)


def partition_two_zones_from_each_other(fault: Fault) -> None:
    """The third zone reaches both, so two owners can each reach a write quorum."""
    with drop_packets(fault, DropRule(fault.get_zone(0), fault.get_zone(1))):
        fault.expect_writes(minimum_seconds=5)


def partition_owner_from_log_nodes(fault: Fault) -> None:
    with drop_packets(fault, DropRule(fault.region.get_nodes("log"), [fault.owner])):
        fault.expect_writes(minimum_seconds=4)


def partition_owner_from_gateways(fault: Fault) -> None:
    """The owner commits requests whose replies are lost."""
    with drop_packets(fault, DropRule([fault.owner], fault.region.get_nodes("gateway"))):
        fault.expect_writes(minimum_seconds=4)


def partition_owner_with_gateways(fault: Fault) -> None:
    """The replaced owner keeps running, and its zone's clients keep reading from it."""
    with drop_packets(
        fault, *create_partition(fault, [fault.owner, *fault.get_zone(0, "gateway")])
    ):
        fault.expect_writes(minimum_seconds=3)


def partition_zones_repeatedly(fault: Fault) -> None:
    for _ in range(8):
        with drop_packets(
            fault, *create_partition(fault, fault.get_zone(fault.generator.randrange(3)))
        ):
            time.sleep(fault.generator.uniform(0.3, 1.4))
        time.sleep(fault.generator.uniform(0, 0.7))


def drop_random_packets(fault: Fault) -> None:
    with drop_packets(fault, DropRule(fault.get_zone(0), get_others(fault, fault.get_zone(0)), 20)):
        fault.expect_writes(minimum_seconds=6)


def partition_all_zones(fault: Fault) -> None:
    """Past the budget. An answer would also show that the rules miss the nodes' packets."""
    rules = [rule for index in (0, 1) for rule in create_partition(fault, fault.get_zone(index))]
    with drop_packets(fault, *rules):
        time.sleep(0.5)
        fault.expect_no_answers(4)


def return_to_direct_path(fault: Fault) -> None:
    """One gateway relays through a peer for 2 s. Its return to the direct path is no failover."""
    gateways = fault.get_zone(1, "gateway")
    with drop_packets(fault, DropRule(gateways, fault.region.get_nodes("compute"))):
        time.sleep(2)
    time.sleep(2)
    with fault.expect_no_errors(fault.databases):
        time.sleep(12)
