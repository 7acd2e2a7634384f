"""After a zone loss, two busy tenants share one compute node while the other survivor idles.

Zone a is frozen in a quiet moment, so that its tenant gets the owner of another tenant. Each of the
two then sends payments at 75% of one node's capacity, as when the hot spot of a sale moves. They fit
on their original owners: `--control` freezes nothing.

A trigger makes each payment expensive, so that a low rate saturates a node. Stopping the nodes part of
the time would instead make an idle node's measured load too low, and the groups' loads random.
"""

import itertools
import time

import harness
import psycopg

LOAD_FRACTION, DURATION_SECONDS = 0.75, 40
CHECK_SECOND, MAX_PAYMENT_SECONDS = 30, 3
GATEWAYS = ["gateway-b1", "gateway-c1"]
SURVIVORS = {"compute-b1", "compute-c1"}
PAYMENTS_ONLY = {"hot_tenant": True, "interactive_percent": 0, "reuse": True}
CREATE_TRIGGER = """
    CREATE FUNCTION score_payment() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
        PERFORM sum(n % 7) FROM generate_series(1, 20000) AS n;
        RETURN NEW;
    END $$;
    CREATE TRIGGER score BEFORE INSERT ON bench_payments
        FOR EACH ROW EXECUTE FUNCTION score_payment()"""


def load_tenant(cell, tenant):
    cell.start_sale([cell.get_url(tenant)], 10, 1, **PAYMENTS_ONLY).wait_for_report()
    with psycopg.connect(cell.urls[tenant], autocommit=True) as connection:
        connection.execute(CREATE_TRIGGER)


def find_merged_tenants(old_owners, new_owners):
    for first, second in itertools.combinations(old_owners, 2):
        if new_owners[first] == new_owners[second]:
            return first, second
    raise harness.HarnessError(f"no tenants were merged: {old_owners}, then {new_owners}")


def main():
    with harness.Cell() as cell:
        cell.create_databases(["shop1", "shop2", "shop3"])
        old_owners = cell.get_owners()
        if len(set(old_owners.values())) != 3:
            raise harness.HarnessError(f"expected three different owners, got {old_owners}")
        for tenant in old_owners:
            load_tenant(cell, tenant)
        capacity = cell.measure_capacity("shop1", 3_000, pool_size=30, **PAYMENTS_ONLY)
        tenants = ["shop1", "shop2"]
        if not harness.IS_CONTROL:
            cell.freeze_zone("a")
            harness.wait_until(lambda: set(cell.get_owners().values()) <= SURVIVORS, 30, "takeovers")
            tenants = find_merged_tenants(old_owners, cell.get_owners())
        rate, start_time = LOAD_FRACTION * capacity, int(time.time()) + 3
        options = {"pool_size": 30, "start_at": start_time, **PAYMENTS_ONLY}
        sales = [
            cell.start_sale([cell.get_url(tenant, GATEWAYS)], rate, DURATION_SECONDS, **options)
            for tenant in tenants
        ]
        harness.sleep_until(start_time + DURATION_SECONDS - 1)
        last_owners = cell.get_owners()
        reports = [sale.wait_for_report() for sale in sales]
    print(f"capacity of a node {capacity:.0f}/s, offered {rate:.0f}/s per tenant")
    for tenant, report in zip(tenants, reports, strict=True):
        harness.print_timeline(f"{tenant} ({old_owners[tenant]}, last {last_owners[tenant]})", report)
    longest = max(harness.get_longest_payment(report, CHECK_SECOND) for report in reports)
    shares_owner = last_owners[tenants[0]] == last_owners[tenants[1]]
    if longest > MAX_PAYMENT_SECONDS and not shares_owner:
        raise harness.HarnessError("a tenant is behind on a node of its own: the machine has slowed")
    summary = (
        f"expected payments under {MAX_PAYMENT_SECONDS} s after {CHECK_SECOND} s of load, got"
        f" {longest:.1f} s on {'one owner' if shares_owner else 'two owners'}"
    )
    return longest > MAX_PAYMENT_SECONDS, summary


harness.run_script(main)
