"""Where the time of a load or a run goes, as Markdown. See journal/time-breakdown.md."""

import math
from collections.abc import Iterable

from .layout import ROLES, Node
from .report import Row, format_table
from .results import KINDS, Completions, HostResults, Results, get_quantile_ms
from .scenarios import Faults, Phase, get_dark_zone

BUSIEST_LOOP_COUNT = 3


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(quantile * len(ordered)) - 1] if ordered else math.nan


def describe_spread(label: str, values: list[float], value_format: str = ".2f") -> Row:
    columns = {"Half": 0.5, "90%": 0.9, "Last": 1.0}
    row = {"Measure": label, "Count": str(len(values))}
    return row | {
        name: format(get_quantile(values, quantile), value_format)
        for name, quantile in columns.items()
    }


def sum_host_increases(results: HostResults, hosts: list[str], key: str, offsets: range) -> float:
    return sum(results.get_increase(host, host, key, offsets) for host in hosts)


def sum_node_increases(results: HostResults, nodes: list[Node], key: str, offsets: range) -> float:
    return sum(results.get_increase(node.host, node.name, key, offsets) for node in nodes)


def describe_cores(results: HostResults, role: str, nodes: list[Node], offsets: range) -> Row:
    """Divides the core time of the hosts of `nodes`. Their nodes of other roles count as outside."""
    hosts = list({node.host for node in nodes})
    busy, idle, iowait, stolen = (
        sum_host_increases(results, hosts, f"{key}_seconds", offsets)
        for key in ["busy", "idle", "iowait", "stolen"]
    )
    cpu, system, loop_system = (
        sum_node_increases(results, nodes, f"{key}_seconds", offsets)
        for key in ["cpu", "system", "loop_system"]
    )
    parts = {
        "User": cpu - system,
        "Kernel, event loop": loop_system,
        "Kernel, other threads": system - loop_system,
        "Outside the nodes": busy - cpu,
        "Stolen": stolen,
        "I/O wait": iowait,
        "Idle": idle,
    }
    total_seconds = sum(parts.values()) or math.nan
    row = {"Hosts of": role, "Cores": f"{total_seconds / len(offsets):.0f}"}
    return row | {name: f"{seconds / total_seconds:.1%}" for name, seconds in parts.items()}


def get_loop_share(results: HostResults, node: Node, offsets: range) -> float:
    """Returns the share of the time in which the event loop ran or waited for a core."""
    keys = [f"loop_{state}_seconds" for state in ["user", "system", "runnable"]]
    return sum(sum_node_increases(results, [node], key, offsets) for key in keys) / len(offsets)


def describe_loop(results: HostResults, node: Node, offsets: range) -> Row:
    def get_rate(key: str) -> float:
        return sum_node_increases(results, [node], key, offsets) / len(offsets)

    work_key = "log_fetches" if node.role == "log" else f"{node.role}_requests"
    stolen_seconds = sum_host_increases(results, [node.host], "stolen_seconds", offsets)
    return {
        "Busiest event loops": node.name,
        "User": f"{get_rate('loop_user_seconds'):.0%}",
        "Kernel": f"{get_rate('loop_system_seconds'):.0%}",
        "Runnable": f"{get_rate('loop_runnable_seconds'):.0%}",
        "Round trips or fetches/s": f"{get_rate(work_key):,.0f}",
        "Cores stolen from its host": f"{stolen_seconds / len(offsets):.2f}",
    }


def list_disk_rows(results: HostResults, nodes: list[Node], offsets: range) -> list[Row]:
    def list_means(seconds_key: str, count_key: str) -> list[float]:
        return [
            sum_host_increases(results, [node.host], seconds_key, offsets) / count * 1000
            for node in nodes
            if (count := sum_host_increases(results, [node.host], count_key, offsets))
        ]

    def list_rates(key: str) -> list[float]:
        totals = (sum_host_increases(results, [node.host], key, offsets) for node in nodes)
        return [total / len(offsets) for total in totals]

    fetch_times = [
        sum_node_increases(results, [node], "log_fetch_microseconds", offsets) / count / 1000
        for node in nodes
        if (count := sum_node_increases(results, [node], "log_fetches", offsets))
    ]
    return [
        describe_spread("Device busy", list_rates("device_busy_seconds"), ".0%"),
        describe_spread("Device reads/s", list_rates("device_reads"), ",.0f"),
        describe_spread("Device KiB written/s", list_rates("device_written_kib"), ",.0f"),
        describe_spread("Mean device read, ms", list_means("device_read_seconds", "device_reads")),
        describe_spread(
            "Mean device write, ms", list_means("device_write_seconds", "device_writes")
        ),
        describe_spread("Mean fetch in the page thread, ms", fetch_times),
    ]


def format_usage(
    results: HostResults, nodes: list[Node], offsets: range, rows: list[Row]
) -> list[str]:
    """Returns `rows` with the spread of the load over `nodes`, and two tables of their time."""
    core_rows, loop_rows, rows = [], [], rows.copy()
    for role in ROLES:
        members = [node for node in nodes if node.role == role and node.host in results.hosts]
        shares = {node: get_loop_share(results, node, offsets) for node in members}
        rows.append(describe_spread(f"Event loop busy, {role}", list(shares.values()), ".0%"))
        core_rows.append(describe_cores(results, role, members, offsets))
        busiest = sorted(members, key=shares.__getitem__, reverse=True)[:BUSIEST_LOOP_COUNT]
        loop_rows += [describe_loop(results, node, offsets) for node in busiest]
        if role == "log":
            rows += list_disk_rows(results, members, offsets)
    return [format_table(table) for table in [rows, core_rows, loop_rows]]


def format_load_breakdown(results: HostResults) -> str:
    """The use of the servers is that until 90% of the client hosts had loaded their databases."""
    layout = results.layout
    shards = [
        results.hosts[host]["loaded_counts"] for cell in layout.clients.values() for host in cell
    ]
    database_times: list[float] = []
    for shard in shards:
        first_index = len(database_times)
        for seconds, count in shard:
            database_times += [seconds] * (first_index + count - len(database_times))
    host_times = [shard[-1][0] for shard in shards]
    rows = [
        describe_spread("Database loaded, s", database_times, ".0f"),
        describe_spread("Client host finished, s", host_times, ".0f"),
    ]
    offsets = range(math.ceil(get_quantile(host_times, 0.9)))
    return "\n\n".join(
        ["## Time of the load", *format_usage(results, layout.find_servers(), offsets, rows)]
    )


def list_takeover_rows(results: Results, phase: Phase, offsets: range) -> list[Row]:
    """Times the groups that leave the dark zone, or the nodes there that get their first again."""
    is_return = Faults.reconnect_zone in phase.faults
    if not is_return and Faults.cut_off_zone not in phase.faults:
        return []
    layout = results.layout
    nodes = {node.name: node for node in layout.nodes}
    dark_names = {node.name for node in layout.find_nodes(zone=get_dark_zone(layout))}
    takeovers = sorted(entry for result in results.hosts.values() for entry in result["takeovers"])
    owners: dict[tuple[str | None, str], str] = {}
    finish_times: dict[str, float] = {}
    for offset, name, group in takeovers:
        previous_owner = owners.get((nodes[name].cell, group))
        owners[nodes[name].cell, group] = name
        if offsets.start <= offset < offsets.stop:
            if is_return and name in dark_names:
                finish_times.setdefault(name, offset - offsets.start)
            elif not is_return and previous_owner in dark_names and name not in dark_names:
                finish_times[name] = offset - offsets.start
    label = "Returned node owns a group, s" if is_return else "Node has taken over its orphans, s"
    return [describe_spread(label, list(finish_times.values()))]


def list_client_rows(periods: list[Completions]) -> list[Row]:
    stalls = [period.get_stall_seconds() for period in periods]
    dark_stalls = [period.get_stall_seconds(at_dark_gateway=True) for period in periods]
    p99_values = [period.get_p99_ms() for period in periods]
    return [
        describe_spread("Longest payment of a client host, s", stalls),
        describe_spread("The same at the dark gateways, s", dark_stalls),
        describe_spread("p99 of a client host, ms", p99_values, ".0f"),
    ]


def describe_latency(total: Completions, kind: str) -> Row:
    histogram = total.histograms[kind] + total.dark_gateway_histograms[kind]
    row = {"All clients, ms": kind, "Count": f"{histogram.total():,}"}
    quantiles = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "Longest": 1.0}
    return row | {
        name: f"{get_quantile_ms(histogram, quantile):.1f}" for name, quantile in quantiles.items()
    }


def list_owner_latency_rows(results: Results, nodes: list[Node], offsets: range) -> list[Row]:
    """Each node counts with the median of its windows."""
    rows = []
    for label, quantile in [("p50", "0.5"), ("p99", "0.99")]:
        key = f"compute_latency_seconds_{quantile}"
        series = (results.list_counter_values(node.host, node.name, key, offsets) for node in nodes)
        medians = [get_quantile(values, 0.5) * 1000 for values in series if values]
        rows.append(describe_spread(f"{label} of a round trip in its owner, ms", medians, ".1f"))
    return rows


def format_run_breakdown(results: Results) -> str:
    layout, sections, is_zone_dark = results.layout, [], False
    hosts = [host for cell in layout.clients.values() for host in cell]
    timelines = [results.merge_host_timelines([host], "sale") for host in hosts]
    for phase, offsets in results.run.phases:
        is_zone_dark |= Faults.cut_off_zone in phase.faults
        is_zone_dark &= Faults.reconnect_zone not in phase.faults
        dark_zone = get_dark_zone(layout) if is_zone_dark else None
        nodes = [node for node in layout.find_servers() if node.zone != dark_zone]
        periods = [results.merge_seconds(timeline, offsets) for timeline in timelines]
        total = Completions.merge(periods)
        rows = list_takeover_rows(results, phase, offsets) + list_client_rows(periods)
        sections += [
            f"## Time from {offsets.start} s to {offsets.stop} s: {phase.name}",
            format_table(describe_latency(total, kind) for kind in KINDS),
            *format_usage(
                results, nodes, offsets, rows + list_owner_latency_rows(results, nodes, offsets)
            ),
        ]
    return "\n\n".join(sections)
