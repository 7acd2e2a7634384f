"""Past saturation, a tenant with a large pool gets less goodput than one with a small pool.

Two tenants with cold data have an owner each, and both owners run at 25% speed. Both tenants send 40%
of their capacity, then 150% for 15 s, then 40% again. The reference has 100 connections, so its
backlog waits in the client. The other has 1,600, or 100 with `--control`. They run at the same time,
so the machine's speed affects both alike. It needs four otherwise idle cores.
"""

import time

import harness

SPEED, BASE_FRACTION, SURGE_FRACTION = 0.25, 0.4, 1.5
PHASE_SECONDS = 15
# The last two thirds of the surge.
WINDOW = (20, 30)
SMALL_POOL_SIZE, LARGE_POOL_SIZE = 100, 1600
MIN_GOODPUT_RATIO = 0.9
COLD_DATA = {"cold": True, "reuse": True, "history": 20_000}


def find_recovery_seconds(report):
    """Returns the time from the end of the surge until at most 100 requests are pending."""
    rows = harness.list_intervals(report, 2 * PHASE_SECONDS, 1e9)
    return next(row["end_seconds"] for row in rows if row["pending_count"] <= 100) - 2 * PHASE_SECONDS


def main():
    pool_sizes = {"reference": SMALL_POOL_SIZE}
    pool_sizes["shop"] = SMALL_POOL_SIZE if harness.IS_CONTROL else LARGE_POOL_SIZE
    with harness.Cell(compute_cache_mib=3, busy_cpu_percent=1000) as cell:
        cell.create_databases(list(pool_sizes))
        owners = cell.get_owners()
        if owners["reference"] == owners["shop"]:
            raise harness.HarnessError(f"expected two owners, got {owners}")
        for sale in [cell.start_sale([cell.get_url(name)], 10, 1, **COLD_DATA) for name in owners]:
            sale.wait_for_report()
        cell.set_speed([owners["reference"]], SPEED)
        capacity = cell.measure_capacity("reference", 16_000, **COLD_DATA)
        cell.set_speed([owners["reference"]], 1)
        start_time = int(time.time()) + 8
        options = {"surge_rate": round(SURGE_FRACTION * capacity), "start_at": start_time, **COLD_DATA}
        sales = [
            cell.start_sale(
                [cell.get_url(name)], BASE_FRACTION * capacity, 3 * PHASE_SECONDS, pool_size=size, **options
            )
            for name, size in pool_sizes.items()
        ]
        harness.sleep_until(start_time)
        cell.set_speed(owners.values(), SPEED)
        cpu_samples = []
        for second in WINDOW:
            harness.sleep_until(start_time + second)
            cpu_samples.append([cell.read_cpu_seconds(owners[name]) for name in pool_sizes])
        harness.sleep_until(start_time + 3 * PHASE_SECONDS + 5)
        cell.set_speed(owners.values(), 1)
        reports = [sale.wait_for_report() for sale in sales]
    print(f"capacity {capacity:.0f}/s")
    for (name, size), report in zip(pool_sizes.items(), reports, strict=True):
        harness.print_timeline(f"{name} with {size} connections", report)
        print(f"  backlog gone {find_recovery_seconds(report):.0f} s after the surge")
    cpu_seconds = [end - start for start, end in zip(*cpu_samples, strict=True)]
    print(f"CPU time of the event loops: {cpu_seconds[0]:.2f} s and {cpu_seconds[1]:.2f} s")
    reference_goodput, goodput = (harness.get_goodput(report, *WINDOW) for report in reports)
    if reference_goodput > 0.95 * SURGE_FRACTION * capacity:
        raise harness.HarnessError("the surge did not saturate the reference")
    ratio = goodput / reference_goodput
    summary = f"expected at least {MIN_GOODPUT_RATIO:.0%} of the reference's goodput, got {ratio:.0%}"
    return ratio < MIN_GOODPUT_RATIO, summary


harness.run_script(main)
