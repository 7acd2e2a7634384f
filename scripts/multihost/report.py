"""The report of a run, as Markdown."""

from collections import Counter
from collections.abc import Iterable

from .isolation import describe_faults, describe_ratios
from .layout import ROLES
from .results import Completions, Results, get_quantile_ms
from .scenarios import ISOLATION, Faults, Phase, get_dark_zone, list_victims

# Longer than the clients' response timeout, after which the dark gateways' clients arrive.
RECOVERY_HOLD_SECONDS = 4
PROMISED_STALL_SECONDS = 30

Row = dict[str, str]


def format_table(rows: Iterable[Row]) -> str:
    rows = list(rows)
    header = list(rows[0])
    lines = [header, ["---"] * len(header), *(list(row.values()) for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join(f"| {' | '.join(map(str.ljust, line, widths))} |" for line in lines)


def find_recovery_seconds(results: Results, cell: str, offsets: range) -> int | None:
    """Returns the seconds into `offsets` from which p99 stays within the objective for a while."""
    seconds = results.timelines[cell][offsets.start : offsets.stop]
    is_met = [second.get_p99_ms() <= results.latency_objective_ms for second in seconds]
    stall_seconds = int(results.merge_period(cell, offsets).get_stall_seconds())
    starts = range(stall_seconds, len(seconds) - RECOVERY_HOLD_SECONDS + 1)
    return next(
        (start for start in starts if all(is_met[start : start + RECOVERY_HOLD_SECONDS])), None
    )


def find_healthy_seconds(results: Results, cell: str, offsets: range) -> int | None:
    """Returns the seconds into `offsets` from which `celldb status` calls `cell` healthy."""
    seconds = None
    for offset, cells in reversed(results.get_control_result("healthy_cells")):
        if offset in offsets:
            if cell not in cells:
                break
            seconds = offset - offsets.start
    return seconds


def format_seconds(seconds: int | None) -> str:
    return "never" if seconds is None else str(seconds)


def count_orphans(results: Results, cell: str, phase: Phase) -> int:
    """Returns the databases whose owner the phase's faults hit, as owned before the load."""
    layout, owners = results.layout, []
    if Faults.cut_off_zone in phase.faults or Faults.drop_zone_packets in phase.faults:
        owners = layout.find_nodes(zone=get_dark_zone(layout))
    elif Faults.pause_owners in phase.faults:
        owners = list_victims(layout, "compute")
    counts = results.get_control_result("owned_database_counts")
    return sum(counts.get(node.name, 0) for node in owners if node.cell == cell)


def describe_cell(results: Results, cell: str, phase: Phase, offsets: range) -> Row:
    period = results.merge_period(cell, offsets)
    histograms = period.histograms
    takeover_count = sum(
        results.get_increase(node.host, node.name, "takeovers", offsets)
        for node in results.layout.find_nodes(cell=cell, role="compute")
    )
    return {
        "Cell": cell,
        "Requests/s": f"{results.count_successes(cell, offsets) / len(offsets):,.0f}",
        "Pipelined p50": f"{get_quantile_ms(histograms['pipelined'], 0.5):.1f}",
        "p99": f"{get_quantile_ms(histograms['pipelined'], 0.99):.1f}",
        "Interactive p99": f"{get_quantile_ms(histograms['interactive'], 0.99):.1f}",
        "Look-up p99": f"{get_quantile_ms(histograms['lookup'], 0.99):.1f}",
        "Stall, s": f"{period.get_stall_seconds():.2f}",
        "Dark gateways, s": f"{period.get_stall_seconds(at_dark_gateway=True):.2f}",
        "Objective from, s": format_seconds(find_recovery_seconds(results, cell, offsets)),
        "Healthy from, s": format_seconds(find_healthy_seconds(results, cell, offsets)),
        "Orphans": str(count_orphans(results, cell, phase)),
        "Takeovers": f"{takeover_count:.0f}",
        "Failed": str(period.failure_count),
    }


def describe_usage(results: Results, phase: Phase, offsets: range) -> Row:
    layout = results.layout
    request_count = max(1, sum(results.count_successes(cell, offsets) for cell in layout.cells))
    row = {"Phase": phase.name, "Requests/s": f"{request_count / len(offsets):,.0f}"}

    def add_cpu(label: str, cpu_seconds: list[float]) -> None:
        busiest_cores = max(cpu_seconds) / len(offsets)
        row[label] = f"{sum(cpu_seconds) / request_count * 1e6:.0f} ({busiest_cores:.2f})"

    def list_increases(hosts: list[str], key: str) -> list[float]:
        return [results.get_increase(host, host, key, offsets) for host in hosts]

    for role in ROLES:
        nodes = layout.find_nodes(role=role)
        add_cpu(
            role,
            [results.get_increase(node.host, node.name, "cpu_seconds", offsets) for node in nodes],
        )
    servers = layout.list_server_hosts()
    clients = [host for host in layout.list_hosts() if host not in servers]
    add_cpu("Server hosts", list_increases(servers, "busy_seconds"))
    add_cpu("Client hosts", list_increases(clients, "busy_seconds"))
    add_cpu("Stolen", list_increases(layout.list_hosts(), "stolen_seconds"))
    miss_count = sum(
        results.get_increase(node.host, node.name, "compute_page_misses", offsets)
        for node in layout.find_nodes(role="compute")
    )
    row["Page misses"] = f"{miss_count / request_count:.2f}"
    for label, key in [
        ("Device reads", "device_reads"),
        ("Device writes", "device_writes"),
        ("Device KiB", "device_kib"),
        ("Packets sent", "sent_packets"),
    ]:
        row[label] = f"{sum(list_increases(servers, key)) / request_count:.2f}"
    cross_zone_bytes = sum(list_increases(servers, "cross_zone_bytes"))
    return row | {"Bytes between zones": f"{cross_zone_bytes / request_count:,.0f}"}


def list_violations(results: Results) -> list[str]:
    """Failed and slow requests are expected in the faulty cell of ISOLATION; wrong answers never are."""
    layout, violations = results.layout, []
    for report in results.list_bench_reports(layout.cells):
        audit = report["audit"]
        for incidents in [report["wrong_answers"], audit["violations"], audit["failures"]]:
            violations += incidents["examples"]
        if (storm := report.get("storm")) and storm["connected_count"] < storm["client_count"]:
            violations.append(f"not every client of the storm logged in: {storm}")
    for cell in layout.cells[1:] if results.run.scenario == ISOLATION else layout.cells:
        total = Completions.merge(results.timelines[cell])
        stall_seconds = max(
            total.get_stall_seconds(), total.get_stall_seconds(at_dark_gateway=True)
        )
        if stall_seconds > PROMISED_STALL_SECONDS:
            violations.append(f"{cell}: a payment took {stall_seconds:.1f} s")
        for report in results.list_bench_reports([cell]):
            violations += report["failures"]["examples"]
    return violations


def format_summary(results: Results) -> str:
    layout, run = results.layout, results.run
    machines = Counter(result["machine"] for result in results.hosts.values())
    reports, cell_count = results.list_bench_reports(layout.cells), len(layout.cells)
    retries = sum((Counter(report["retries"]) for report in reports), Counter[str]())
    lines = [
        f"Cells: {cell_count}, with {layout.databases_per_cell * cell_count:,} databases and "
        + f"{run.rate_per_cell * cell_count:,} requests/s in all",
        f"Hosts: {len(layout.list_server_hosts())} servers, {len(layout.list_hosts())} in all",
        *(f"Machines: {count} with {machine}" for machine, count in machines.items()),
    ]
    for role in ROLES:
        nodes, offsets = layout.find_nodes(role=role), range(run.end_offset)
        sizes = [
            results.list_counter_values(node.host, node.name, "resident_bytes", offsets)
            for node in nodes
        ]
        peak_mib = max(max(values, default=0) for values in sizes) / 2**20
        lines.append(f"Role {role}: {len(nodes)} nodes, each with at most {peak_mib:,.0f} MiB")
    if results.lost_hosts:
        lines.append(f"Hosts without results, whose use is not counted: {len(results.lost_hosts)}")
    if storms := [report["storm"] for report in reports if report.get("storm")]:
        client_count = sum(storm["connected_count"] for storm in storms)
        seconds = max(storm["seconds"] for storm in storms)
        lines.append(f"Storm: {client_count:,} clients logged in within {seconds:.1f} s")
    lines.append(f"Retries: {dict(retries)}")
    lines.append(f"Audited rows: {sum(report['audit']['row_count'] for report in reports):,}")
    return "\n".join(f"- {line}" for line in lines)


def format_phases(results: Results) -> list[str]:
    sections, phases = [], results.run.phases
    for phase, offsets in phases:
        rows = (describe_cell(results, cell, phase, offsets) for cell in results.layout.cells)
        title = f"## From {offsets.start} s to {offsets.stop} s: {phase.name} (latency in ms)"
        sections += [title, format_table(rows)]
    sections.append("## Per request: CPU in µs (with the cores of the busiest one) and traffic")
    return [*sections, format_table(describe_usage(results, *phase) for phase in phases)]


def format_isolation(results: Results) -> list[str]:
    faulty_cell, *other_cells = results.layout.cells
    sections = [f"## The faults of {faulty_cell}", format_table(describe_faults(results))]
    for cell in other_cells:
        title = f"## The p99 of {cell}, and its ratios to the baseline with 95% intervals"
        sections += [title, format_table(describe_ratios(results, cell))]
    return sections


def format_report(results: Results) -> str:
    scenario = results.run.scenario
    sections = format_isolation(results) if scenario == ISOLATION else format_phases(results)
    return "\n\n".join([f"# Scenario {scenario}", format_summary(results), *sections])
