"""The timeline of a run, with one latency line per cell. Needs matplotlib."""

from pathlib import Path

from matplotlib.figure import Figure

from .results import PAYMENT_KINDS, Results


def save_timeline(results: Results, path: Path) -> None:
    run, layout = results.run, results.layout
    figure = Figure(figsize=(10, 7), layout="constrained")
    rate_axes = figure.add_subplot(3, 1, 1, ylabel="completed per second")
    p99_axes = figure.add_subplot(3, 1, 2, sharex=rate_axes, yscale="log")
    stall_axes = figure.add_subplot(3, 1, 3, sharex=rate_axes, xlabel="seconds")
    p99_axes.set_ylabel("p99 by cell, ms")
    stall_axes.set_ylabel("longest payment by cell, s")
    timelines = [timeline[: run.end_offset] for timeline in results.timelines.values()]
    for label, kinds in [("look-ups", ["lookup"]), ("payments", PAYMENT_KINDS)]:
        seconds = zip(*timelines, strict=True)
        rates = [sum(cell.count_requests(kinds) for cell in second) for second in seconds]
        rate_axes.stairs(rates, baseline=None, label=label)
    for timeline in timelines:
        p99_axes.stairs([second.get_p99_ms() for second in timeline], baseline=None)
        stall_axes.stairs([second.get_stall_seconds() for second in timeline], baseline=None)
    p99_axes.axhline(results.latency_objective_ms, color="gray", linestyle=":", label="objective")
    rate_axes.set_ylim(bottom=0)
    stall_axes.set_ylim(bottom=0)
    p99_axes.set_ylim(bottom=1)
    for axes in [rate_axes, p99_axes]:
        axes.legend(loc="lower right", fontsize="small")
    for phase, offsets in run.phases:
        rate_axes.annotate(phase.name, (offsets.start, 1.02), xycoords=("data", "axes fraction"))
        for axes in [rate_axes, p99_axes, stall_axes]:
            axes.axvline(offsets.start, color="black", linewidth=0.8, linestyle="--")
            axes.spines[["top", "right"]].set_visible(False)
    cell_count = len(layout.cells)
    figure.suptitle(
        f"{layout.databases_per_cell * cell_count:,} databases, "
        f"{run.rate_per_cell * cell_count:,} requests per second"
    )
    figure.savefig(path)
