"""A slow compute node keeps its only active group, although two faster nodes are idle.

One tenant sends twice what a node at 15% speed serves, which is under a third of a healthy node's
capacity. Its owner slows to that speed at second 5. `--control` slows an idle compute node instead.
"""

import time

import harness

SLOW_SPEED = 0.15
FAULT_SECOND, DURATION_SECONDS = 5, 40
# A slow node must be bypassed within 10 s. The backlog then gets 15 s to clear.
CHECK_SECOND, MAX_PAYMENT_SECONDS = 30, 2


def main():
    with harness.Cell() as cell:
        cell.create_databases(["shop"])
        compute_nodes = cell.list_nodes("compute")
        cell.set_speed(compute_nodes, SLOW_SPEED)
        slow_capacity = cell.measure_capacity("shop", 12_000)
        cell.set_speed(compute_nodes, 1)
        rate, start_time = 2 * slow_capacity, int(time.time()) + 4
        urls = [cell.get_url("shop")]
        sale = cell.start_sale(urls, rate, DURATION_SECONDS, pool_size=100, start_at=start_time)
        harness.sleep_until(start_time + FAULT_SECOND)
        owner = cell.get_owners()["shop"]
        idle_node = next(node for node in compute_nodes if node != owner)
        cell.set_speed([idle_node if harness.IS_CONTROL else owner], SLOW_SPEED)
        harness.sleep_until(start_time + DURATION_SECONDS)
        last_owner = cell.get_owners()["shop"]
        cell.set_speed(compute_nodes, 1)
        report = sale.wait_for_report()
    print(f"slow capacity {slow_capacity:.0f}/s, offered {rate:.0f}/s, owner {owner}, then {last_owner}")
    harness.print_timeline("shop", report)
    if harness.get_longest_payment(report, 0, FAULT_SECOND) > MAX_PAYMENT_SECONDS:
        raise harness.HarnessError("the tenant was behind before the fault")
    longest = harness.get_longest_payment(report, CHECK_SECOND, DURATION_SECONDS)
    summary = (
        f"expected payments under {MAX_PAYMENT_SECONDS} s from {CHECK_SECOND - FAULT_SECOND} s after"
        f" the fault, got {longest:.1f} s"
    )
    return longest > MAX_PAYMENT_SECONDS, summary


harness.run_script(main)
