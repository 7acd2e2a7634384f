"""The scenarios, as phases that each start with faults."""

import signal
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass

from .host import Host
from .layout import OVERLOAD_BURST_COUNT, Layout, Node
from .network import Network

NO_FAULT, OVERLOAD = "no fault", "overload"


def get_dark_zone(layout: Layout) -> str:
    return layout.zones[0]


def list_victims(layout: Layout, role: str) -> list[Node]:
    """Returns one node of `role` from each cell, outside the zone that goes dark."""
    return [layout.find_nodes(cell=it, role=role, zone=layout.zones[1])[0] for it in layout.cells]


@dataclass(frozen=True)
class Faults:
    """Each method applies the part of a region-wide fault that concerns `host`."""

    host: Host
    network: Network | None
    """None on a client host."""
    cleanup: ExitStack

    def list_own_victims(self, role: str) -> list[Node]:
        return [it for it in list_victims(self.host.layout, role) if it.host == self.host.name]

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

    def reconnect_zone(self) -> None:
        if self.network and self.is_in_dark_zone():
            self.network.reconnect_host()

    def destroy_log_nodes(self) -> None:
        """The process stays frozen until the run ends, so that its peers get no TCP reset."""
        for node in self.list_own_victims("log"):
            self.host.send_signal(node, signal.SIGSTOP)
            self.cleanup.callback(self.host.send_signal, node, signal.SIGKILL)
            self.host.delete_data(node)

    def pause_owners(self) -> None:
        self.cleanup.callback(self.resume_owners)
        for node in self.list_own_victims("compute"):
            self.host.send_signal(node, signal.SIGSTOP)

    def resume_owners(self) -> None:
        for node in self.list_own_victims("compute"):
            self.host.send_signal(node, signal.SIGCONT)


@dataclass(frozen=True)
class Phase:
    name: str
    faults: tuple[Callable[[Faults], None], ...] = ()
    length: int = 1
    """In units of --phase-seconds."""


SCENARIOS = {
    "steady": [Phase(NO_FAULT)],
    "zone-loss": [
        Phase(NO_FAULT),
        Phase("zone dark", (Faults.stop_control, Faults.cut_off_zone)),
        Phase("log node destroyed", (Faults.destroy_log_nodes,)),
        Phase("zone back", (Faults.reconnect_zone,), length=2),
    ],
    "pause-owner": [
        Phase(NO_FAULT),
        Phase("owner paused", (Faults.pause_owners,)),
        Phase("owner resumed", (Faults.resume_owners,)),
    ],
    "overload": [Phase(NO_FAULT), *[Phase(OVERLOAD), Phase(NO_FAULT)] * OVERLOAD_BURST_COUNT],
}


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
    seed: int
    bench_arguments: list[str]

    def list_phases(self) -> list[tuple[Phase, range]]:
        """Returns each phase with its offsets."""
        phases, offset = [], self.warm_up_seconds
        for phase in SCENARIOS[self.scenario]:
            end_offset = offset + phase.length * self.phase_seconds
            phases.append((phase, range(offset, end_offset)))
            offset = end_offset
        return phases

    @property
    def end_offset(self) -> int:
        return self.list_phases()[-1][1].stop

    @property
    def has_dark_zone(self) -> bool:
        return any(Faults.cut_off_zone in phase.faults for phase in SCENARIOS[self.scenario])
