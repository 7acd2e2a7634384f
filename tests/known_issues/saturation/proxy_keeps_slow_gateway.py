"""The proxy keeps sessions on a slow gateway, although two others are idle.

Six small tenants send 100 requests/s each, on one connection each, through one proxy. From second 5,
one gateway runs for only 3 ms of every 60 ms, so it is never silent for the 250 ms that make it dark.
`--control` slows nothing.
"""

import time

import harness

PERIOD_SECONDS, SLOW_SPEED = 0.06, 0.05
TENANT_COUNT, RATE = 6, 100
FAULT_SECOND, DURATION_SECONDS = 5, 40
# A slow node must be bypassed within 10 s. The backlog then gets 15 s to clear.
CHECK_SECOND, MAX_PAYMENT_SECONDS = 30, 2


def main():
    tenants = [f"shop{index}" for index in range(TENANT_COUNT)]
    with harness.Cell(throttle_period_seconds=PERIOD_SECONDS) as cell:
        cell.create_databases(tenants)
        proxy_port = cell.start_proxy(tenants[0])
        start_time = int(time.time()) + 5
        options = {"pool_size": 1, "accounts": 100, "start_at": start_time}
        sales = [
            cell.start_sale([cell.get_proxy_url(tenant, proxy_port)], RATE, DURATION_SECONDS, **options)
            for tenant in tenants
        ]
        harness.sleep_until(start_time + FAULT_SECOND)

        def count_requests(node):
            return cell.read_metric(node, "celldb_gateway_requests_total")

        gateway = max(cell.list_nodes("gateway"), key=count_requests)
        if not harness.IS_CONTROL:
            cell.set_speed([gateway], SLOW_SPEED)
        harness.sleep_until(start_time + DURATION_SECONDS)
        resumed_count = sum(
            cell.read_metric(node, "celldb_gateway_resumed_sessions_total")
            for node in cell.list_nodes("gateway")
        )
        cell.set_speed([gateway], 1)
        reports = [sale.wait_for_report() for sale in sales]
    if any(harness.get_longest_payment(report, 0, FAULT_SECOND) > 1 for report in reports):
        raise harness.HarnessError("a tenant was behind before the fault")
    latencies = [harness.get_longest_payment(report, CHECK_SECOND) for report in reports]
    print(f"{resumed_count:.0f} sessions moved. Longest payment of each tenant, in s:")
    print(*(f"{latency:.2f}" for latency in latencies))
    summary = (
        f"expected payments under {MAX_PAYMENT_SECONDS} s from {CHECK_SECOND - FAULT_SECOND} s after"
        f" the fault, got {max(latencies):.1f} s"
    )
    return max(latencies) > MAX_PAYMENT_SECONDS, summary


harness.run_script(main)
