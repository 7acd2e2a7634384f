"""Which nodes and clients each host runs, and the region's configuration."""

import itertools
import json
import math
import re
import secrets
import subprocess
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from comparison import cold_data

LOADING_CONFIG_NAME = "loading.toml"
ROLES = ["log", "compute", "gateway"]
ISOLATION_DATABASE_COUNT = 100


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    cell: str | None
    """None for control."""
    zone: str
    host: str
    port: int
    """The port for other nodes. A gateway or a router accepts clients on the next port."""

    @property
    def client_address(self) -> str:
        return f"{self.host}:{self.port + 1}"


@dataclass(frozen=True)
class TenantSet:
    """The databases of one sale."""

    cell: str
    prefix: str
    count: int
    is_routed: bool = False
    """Whether its clients use the cell's routers."""

    def list_names(self) -> list[str]:
        return [f"{self.prefix}{index}" for index in range(self.count)]


@dataclass(frozen=True)
class Layout:
    zones: list[str]
    nodes: list[Node]
    clients: dict[str, list[str]]
    """The client hosts of each cell."""
    databases_per_cell: int
    rate_per_cell: int
    data_directory: str
    is_cold: bool = False
    has_tls: bool = False
    archive: str | None = None
    """The S3 prefix or the directory under which each cell has its archive."""

    @staticmethod
    def load(directory: Path) -> "Layout":
        fields = json.loads((directory / "layout.json").read_text())
        return Layout(**fields | {"nodes": [Node(**node) for node in fields["nodes"]]})

    def save(self, directory: Path, settings: str) -> None:
        """Writes layout.json, and region.toml with new secrets and the TOML `settings`."""
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "layout.json").write_text(json.dumps(asdict(self)))
        texts = {"region.toml": format_config(self, settings)}
        if self.is_cold:
            texts[LOADING_CONFIG_NAME] = texts["region.toml"]
            header = "[cells.settings]"
            texts["region.toml"] = texts["region.toml"].replace(
                header, format_table(header, **self.plan_cold_caches())
            )
        for name, text in texts.items():
            (directory / name).touch(mode=0o600)
            (directory / name).write_text(text)

    def plan_cold_caches(self) -> dict[str, int]:
        limit_mib = cold_data.compute_limit_mib(self.databases_per_cell * cold_data.MEAN_HISTORY)
        nodes = (self.find_nodes(cell=self.cells[0], role=role) for role in ["compute", "log"])
        return cold_data.divide_limit(limit_mib, *map(len, nodes))

    @property
    def cells(self) -> list[str]:
        return list(self.clients)

    @property
    def routers(self) -> list[Node]:
        return self.find_nodes(role="router")

    def find_nodes(self, **attributes: str) -> list[Node]:
        return [node for node in self.nodes if attributes.items() <= vars(node).items()]

    def list_hosts(self) -> list[str]:
        clients = itertools.chain(*self.clients.values())
        return list(dict.fromkeys([*(node.host for node in self.nodes), *clients]))

    def find_servers(self, **attributes: str) -> list[Node]:
        """Like `find_nodes`, without control and routers."""
        return [node for node in self.find_nodes(**attributes) if node.role in ROLES]

    def list_server_hosts(self, **attributes: str) -> list[str]:
        return list(dict.fromkeys(node.host for node in self.find_servers(**attributes)))

    def find_client_cell(self, host: str) -> str | None:
        return next((cell for cell, hosts in self.clients.items() if host in hosts), None)

    def get_data_directory(self, node: Node) -> Path:
        return Path(self.data_directory, node.name)

    def get_tenants(self, cell: str) -> TenantSet:
        return TenantSet(cell, f"{cell}-tenant", self.databases_per_cell)

    def get_routed_tenants(self, cell: str) -> TenantSet:
        return TenantSet(cell, f"{cell}-routed", ISOLATION_DATABASE_COUNT, is_routed=True)

    def get_abusive_tenants(self) -> TenantSet:
        """Returns the databases whose clients overload the first cell."""
        return TenantSet(self.cells[0], "abusive", ISOLATION_DATABASE_COUNT, is_routed=True)

    def list_tenant_sets(self, cell: str) -> list[TenantSet]:
        routed_sets = [self.get_routed_tenants(cell), self.get_abusive_tenants()]
        tenant_sets = [self.get_tenants(cell), *(routed_sets if self.routers else [])]
        return [tenants for tenants in tenant_sets if tenants.cell == cell]


def plan_cell(
    executable: Path, database_count: int, rate: int, is_cold: bool
) -> tuple[dict[str, int], str]:
    """Returns `celldb plan`'s nodes per zone for each role, and its settings as TOML."""
    database_count += 2 * ISOLATION_DATABASE_COUNT
    options = [f"--databases={database_count}", f"--databases-per-cell={database_count}"]
    options += [f"--requests-per-second={rate}"]
    cold_gib = math.ceil(
        cold_data.compute_nominal_mib(database_count * cold_data.MEAN_HISTORY) / 1024
    )
    options += [f"--data-gib={cold_gib}", "--compute-cache-mib=1"] if is_cold else ["--data-gib=1"]
    plan = subprocess.check_output([executable, "plan", *options], text=True)
    rows = re.findall(rf"^({'|'.join(ROLES)}) +(\d+)", plan, re.MULTILINE)
    settings = plan[plan.index("[cells.settings]") :] + "allow_no_archive = true\n"
    settings = re.sub(r"compute_cache_mib = .*\n", "", settings)
    return {role: int(count) for role, count in rows}, settings


def divide_hosts(hosts: list[str], cell_count: int, minimum: int, key: str) -> list[list[str]]:
    """Gives each cell the same number of consecutive `hosts`, and leaves the rest unused."""
    size = len(hosts) // cell_count
    if size < minimum:
        raise ValueError(f"{key} lists {len(hosts)} hosts; it needs {minimum * cell_count}")
    return [hosts[index * size : (index + 1) * size] for index in range(cell_count)]


def place_nodes(
    cell: str, zone: str, hosts: list[str], node_counts: dict[str, int], base_port: int
) -> list[Node]:
    """Assigns nodes to `hosts` round-robin, log nodes first, so that no two of those share one."""
    numbered_roles = [(role, index + 1) for role in ROLES for index in range(node_counts[role])]
    return [
        Node(f"{cell}-{role}-{zone}{number}", role, cell, zone, host, base_port + 2 * index)
        for index, ((role, number), host) in enumerate(zip(numbered_roles, itertools.cycle(hosts)))
    ]


def place_region(
    hosts_path: Path, cell_count: int, node_counts: dict[str, int], base_port: int
) -> tuple[list[str], list[Node], dict[str, list[str]]]:
    """Returns the zones, the nodes and each cell's clients. The first client host runs control."""
    hosts = tomllib.loads(hosts_path.read_text())
    zones, cells = list(hosts["zones"]), [f"cell{index + 1}" for index in range(cell_count)]
    clients = divide_hosts(hosts["clients"], cell_count, 1, "clients")
    nodes = [Node("control", "control", None, zones[0], clients[0][0], base_port)]
    if routers := hosts.get("routers"):
        for cell, share in zip(cells, divide_hosts(routers, cell_count, 1, "routers"), strict=True):
            for number, (zone, host) in enumerate(zip(itertools.cycle(zones), share), start=1):
                nodes.append(Node(f"{cell}-router{number}", "router", cell, zone, host, base_port))
    for zone in zones:
        shares = divide_hosts(hosts["zones"][zone], cell_count, node_counts["log"], f"zones.{zone}")
        for cell, cell_hosts in zip(cells, shares, strict=True):
            nodes += place_nodes(cell, zone, cell_hosts, node_counts, base_port)
    return zones, nodes, dict(zip(cells, clients, strict=True))


def format_table(header: str, **values: Any) -> str:
    return "\n".join([header, *(f"{key} = {json.dumps(value)}" for key, value in values.items())])


def format_config(layout: Layout, settings: str) -> str:
    def format_node(header: str, node: Node, **values: Any) -> str:
        values |= {"name": node.name, "zone": node.zone, "address": f"{node.host}:{node.port}"}
        if node.role in ["gateway", "router"]:
            values["client_address"] = node.client_address
        return format_table(header, **values, data_dir=str(layout.get_data_directory(node)))

    [control] = layout.find_nodes(role="control")
    security = {"tls_dir": "tls"} if layout.has_tls else {"allow_plaintext": True}
    tables = [
        f"zones = {json.dumps(layout.zones)}",
        format_table("[security]", **security),
        format_node("[control]", control, secret=secrets.token_hex(16)),
    ]
    tables += [format_node("[[routers]]", node, cell=node.cell) for node in layout.routers]
    for cell in layout.cells:
        tables += [format_table("[[cells]]", name=cell, secret=secrets.token_hex(16)), settings]
        if layout.archive:
            kind = "s3" if layout.archive.startswith("s3://") else "directory"
            tables.append(format_table("[cells.archive]", **{kind: f"{layout.archive}/{cell}"}))
        for node_id, node in enumerate(layout.find_servers(cell=cell), start=1):
            tables.append(format_node("[[cells.nodes]]", node, id=node_id, role=node.role))
    return "\n\n".join(tables) + "\n"
