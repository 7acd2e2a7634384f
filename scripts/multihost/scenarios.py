"""The scenarios, as phases that each start with faults."""

import functools
import os
import random
import signal
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass

from comparison.abuse import Clients, reconnect
from comparison.region import write_bad_config

from .host import Host
from .layout import Layout, Node
from .network import Network

NO_FAULT, BASELINE, ISOLATION = "no fault", "baseline", "isolation"
STORM = "reconnect-storm"
RECONNECTING_CLIENTS_PER_CPU = 64


def get_dark_zone(layout: Layout) -> str:
    return layout.zones[0]


def list_victims(layout: Layout, role: str) -> list[Node]:
    """Returns one node of `role` from each cell, outside the zone that goes dark."""
    return [
        layout.find_nodes(cell=cell, role=role, zone=layout.zones[1])[0] for cell in layout.cells
    ]


@dataclass(frozen=True)
class Faults:
    """Each method applies the part of a region-wide fault that concerns `host`."""

    host: Host
    network: Network | None
    """None on a client host."""
    abusive_bench: subprocess.Popen[str] | None
    """The load generator that overloads the first cell, on that cell's client hosts."""
    cleanup: ExitStack
    loss_percent: int

    def list_own_victims(self, role: str) -> list[Node]:
        return [
            node for node in list_victims(self.host.layout, role) if node.host == self.host.name
        ]

    def is_in_dark_zone(self) -> bool:
        layout = self.host.layout
        return self.host.name in layout.list_server_hosts(zone=get_dark_zone(layout))

    def stop_control(self) -> None:
        for node in self.host.nodes:
            if node.role == "control":
                self.host.send_signal(node, signal.SIGKILL)

    def cut_off_zone(self) -> None:
        if self.network and self.is_in_dark_zone():
            self.network.cut_off_host()

    def drop_zone_packets(self) -> None:
        """Both sides drop on input, because a sender notices a drop on output."""
        layout = self.host.layout
        inside = layout.list_server_hosts(zone=get_dark_zone(layout))
        outside = [host for host in layout.list_server_hosts() if host not in inside]
        if self.network and self.host.name in inside + outside:
            sources = outside if self.is_in_dark_zone() else inside
            self.network.drop_packets(sources, self.loss_percent)
            self.cleanup.callback(self.network.reconnect_host)

    def reconnect_zone(self) -> None:
        if self.network and self.is_in_dark_zone():
            self.network.reconnect_host()

    def destroy_log_nodes(self) -> None:
        """The process stays frozen until the run ends, so that its peers get no TCP reset."""
        for node in self.list_own_victims("log"):
            self.host.send_signal(node, signal.SIGSTOP)
            self.cleanup.callback(self.host.send_signal, node, signal.SIGKILL)
            self.host.delete_data(node)

    def replace_log_disks(self) -> None:
        for node in self.list_own_victims("log"):
            self.host.kill_nodes([node])
            self.host.delete_data(node)
            self.host.start_node(node, self.host.config_path)

    def pause_owners(self) -> None:
        self.cleanup.callback(self.resume_owners)
        for node in self.list_own_victims("compute"):
            self.host.send_signal(node, signal.SIGSTOP)

    def resume_owners(self) -> None:
        for node in self.list_own_victims("compute"):
            self.host.send_signal(node, signal.SIGCONT)

    def is_in_first_cell(self) -> bool:
        layout = self.host.layout
        return self.host.name in layout.list_server_hosts(cell=layout.cells[0])

    def overload_first_cell(self) -> None:
        """The generator discards the requests that have expired while it was stopped."""
        if bench := self.abusive_bench:
            bench.send_signal(signal.SIGCONT)
            self.cleanup.callback(bench.send_signal, signal.SIGSTOP)

    def start_reconnect_storm(self) -> None:
        if self.abusive_bench:
            path = self.host.get_url_path(self.host.layout.get_abusive_tenants())
            urls, cpus = path.read_text().split(), sorted(os.sched_getaffinity(0))
            clients = Clients(reconnect, urls, cpus, RECONNECTING_CLIENTS_PER_CPU)
            self.cleanup.enter_context(clients.run())

    def cut_off_first_cell(self) -> None:
        if self.network and self.is_in_first_cell():
            self.network.cut_off_host()
            self.cleanup.callback(self.network.reconnect_host)

    def cut_off_zone_of_first_cell(self) -> None:
        if self.is_in_dark_zone():
            self.cut_off_first_cell()

    def misconfigure_first_cell(self) -> None:
        """Restarts its nodes with the addresses of the second cell's nodes for all their peers."""
        if self.is_in_first_cell():
            host, (cell, other_cell, *_) = self.host, self.host.layout.cells
            path = host.config_path
            self.cleanup.callback(host.restart_nodes, [path] * len(host.nodes))
            host.restart_nodes(
                [write_bad_config(path, node.name, cell, other_cell) for node in host.nodes]
            )

    def end_faults(self) -> None:
        self.cleanup.close()


@dataclass(frozen=True)
class Phase:
    name: str
    faults: tuple[Callable[[Faults], None], ...] = ()
    length: int = 1
    """In units of --phase-seconds."""

    @property
    def is_recovery(self) -> bool:
        return not {Faults.reconnect_zone, Faults.replace_log_disks}.isdisjoint(self.faults)


SCENARIOS = {
    "steady": [Phase(NO_FAULT)],
    "zone-loss": [
        Phase(NO_FAULT),
        Phase("zone dark", (Faults.stop_control, Faults.cut_off_zone)),
        Phase("log node destroyed", (Faults.destroy_log_nodes,)),
        Phase("zone back", (Faults.reconnect_zone,), length=2),
    ],
    "zone-outage": [
        Phase(NO_FAULT),
        Phase("zone dark", (Faults.stop_control, Faults.cut_off_zone), length=2),
        Phase("zone back", (Faults.reconnect_zone,)),
    ],
    "long-outage": [
        Phase(NO_FAULT),
        Phase("zone dark", (Faults.stop_control, Faults.cut_off_zone), length=5),
        *[Phase("zone still dark", length=5)] * 5,
        Phase("zone back", (Faults.reconnect_zone,), length=6),
    ],
    "lossy-zone": [
        Phase(NO_FAULT),
        Phase("zone lossy", (Faults.stop_control, Faults.drop_zone_packets), length=2),
        Phase("zone back", (Faults.end_faults,)),
    ],
    # The load generators start the storm.
    STORM: [Phase(NO_FAULT), Phase("reconnect storm")],
    "replace-disk": [
        Phase(NO_FAULT),
        Phase("disk replaced", (Faults.replace_log_disks,), length=2),
    ],
    "pause-owner": [
        Phase(NO_FAULT),
        Phase("owner paused", (Faults.pause_owners,)),
        Phase("owner resumed", (Faults.resume_owners,)),
    ],
}
# The faults of the isolation scenario. NO_FAULT is the control, which shows the noise.
CELL_FAULTS = {
    NO_FAULT: (),
    "overload": (Faults.overload_first_cell,),
    "reconnect storm": (Faults.start_reconnect_storm,),
    "black hole": (Faults.cut_off_first_cell,),
    "zone dark": (Faults.cut_off_zone_of_first_cell,),
    "bad configuration": (Faults.misconfigure_first_cell,),
}


def list_isolation_phases(round_count: int, seed: int) -> list[Phase]:
    """Each round has every fault once, after a baseline phase of its own.

    The order is random, so that no periodic work of a cell coincides with one fault.
    """
    generator, names = random.Random(seed), list(CELL_FAULTS)
    recovery = Phase("recovery", (Faults.end_faults,))
    phases = [Phase("warm-up", CELL_FAULTS["overload"]), recovery]
    for _ in range(round_count):
        for name in generator.sample(names, len(names)):
            phases += [Phase(BASELINE), Phase(name, CELL_FAULTS[name]), recovery]
    return phases


@dataclass(frozen=True)
class Run:
    """The parameters of a run, which are the same on every host."""

    scenario: str
    start_time: int
    """The Unix time at which the warm-up starts. Offsets are seconds from this time."""
    warm_up_seconds: int
    phase_seconds: int
    rate_per_cell: int
    overload_factor: float
    round_count: int
    seed: int
    bench_arguments: list[str]
    loss_percent: int
    storm_client_count: int

    @functools.cached_property
    def phases(self) -> list[tuple[Phase, range]]:
        """Each phase with its offsets."""
        phases, offset = [], self.warm_up_seconds
        for phase in SCENARIOS.get(self.scenario) or list_isolation_phases(
            self.round_count, self.seed
        ):
            end_offset = offset + phase.length * self.phase_seconds
            phases.append((phase, range(offset, end_offset)))
            offset = end_offset
        return phases

    @property
    def end_offset(self) -> int:
        return self.phases[-1][1].stop

    @property
    def has_dark_zone(self) -> bool:
        faults = {fault for phase, _ in self.phases for fault in phase.faults}
        return not faults.isdisjoint([Faults.cut_off_zone, Faults.drop_zone_packets])
