"""Ways to cut a host off from the other zones and from the clients."""

import json
import socket
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Protocol

from comparison.system import run_command

from .host import Host


class Network(Protocol):
    def cut_off_host(self) -> None: ...

    def drop_packets(self, sources: list[str], percent: int) -> None:
        """Drops `percent` of the packets that arrive from the hosts `sources`."""

    def reconnect_host(self) -> None: ...

    def read_counters(self) -> dict[str, float]:
        """Returns cumulative counts of what the host has sent."""


@dataclass(frozen=True)
class ShellNetwork:
    """Runs the user's shell commands, and counts nothing."""

    cut_command: str
    reconnect_command: str

    def cut_off_host(self) -> None:
        subprocess.run(self.cut_command, shell=True, check=True, stdout=subprocess.DEVNULL)

    def drop_packets(self, sources: list[str], percent: int) -> None:
        raise ValueError(f"--partition-commands cannot drop {percent}% of the packets")

    def reconnect_host(self) -> None:
        subprocess.run(self.reconnect_command, shell=True, check=True, stdout=subprocess.DEVNULL)

    def read_counters(self) -> dict[str, float]:
        return {}


def format_addresses(hosts: Iterable[str]) -> str:
    return "{ " + ", ".join(sorted({socket.gethostbyname(host) for host in hosts})) + " }"


class NftNetwork:
    """Drops and counts IPv4 TCP packets between the layout's hosts, in a table of its own."""

    def __init__(self, host: Host) -> None:
        layout = host.layout
        self.table = f"inet celldb_region_{layout.list_hosts().index(host.name)}"
        zone_hosts = layout.list_server_hosts(zone=host.nodes[0].zone)
        self.own_address = format_addresses([host.name])
        self.outside_addresses = format_addresses(set(layout.list_hosts()) - set(zone_hosts))
        self.other_zones = format_addresses(set(layout.list_server_hosts()) - set(zone_hosts))

    @contextmanager
    def create_table(self) -> Iterator["NftNetwork"]:
        sent = f"ip saddr {self.own_address} ip protocol tcp"
        run_command(
            "nft",
            f"""add table {self.table}; delete table {self.table}; table {self.table} {{
                counter sent {{}}
                counter cross_zone {{}}
                chain input {{ type filter hook input priority 0; }}
                chain output {{ type filter hook output priority 0; }}
                chain count {{
                    type filter hook postrouting priority 0
                    {sent} ip daddr != {self.own_address} counter name sent
                    {sent} ip daddr {self.other_zones} counter name cross_zone
                }}
            }}""",
        )
        try:
            yield self
        finally:
            run_command("nft", f"delete table {self.table}")

    def cut_off_host(self) -> None:
        own, outside, action = self.own_address, self.outside_addresses, "ip protocol tcp drop"
        run_command(
            "nft",
            f"add rule {self.table} input ip saddr {outside} ip daddr {own} {action};"
            f"add rule {self.table} output ip saddr {own} ip daddr {outside} {action}",
        )

    def drop_packets(self, sources: list[str], percent: int) -> None:
        addresses = f"ip saddr {format_addresses(sources)} ip daddr {self.own_address}"
        action = f"ip protocol tcp numgen random mod 100 < {percent} drop"
        run_command("nft", f"add rule {self.table} input {addresses} {action}")

    def reconnect_host(self) -> None:
        run_command("nft", f"flush chain {self.table} input; flush chain {self.table} output")

    def read_counters(self) -> dict[str, float]:
        objects = json.loads(run_command("nft", "--json", f"list counters table {self.table}"))
        counters = [entry["counter"] for entry in objects["nftables"] if "counter" in entry]
        return {
            f"{counter['name']}_{unit}": counter[unit]
            for counter in counters
            for unit in ["packets", "bytes"]
        }
