"""Zone a loses 12% of its packets to and from the other zones; the clients' paths are intact.
--control drops all of them. --lose-b then also powers zone b off for 35 s."""
from harness import *


def main():
    with Region() as region:
        load = Load(region.create_databases(96), period=0.3)
        def sample_ownership(duration):
            deadline, counts = time.monotonic() + duration, []
            while time.monotonic() < deadline:
                counts.append(next(n["owned_group_count"] for n in region.get_status()["nodes"] if n["name"] == "cell1-compute-a1")); time.sleep(2)
            print("groups of compute-a1:", counts)
        time.sleep(2); load.begin_phase("baseline"); time.sleep(2)
        load.begin_phase("first 30 s"); region.drop_zone_packets("a", 100 if IS_CONTROL else get_option("percent", 12), includes_clients=False); sample_ownership(30)
        load.begin_phase("later"); sample_ownership(15)
        print(*(line for line in region.run_command("status").splitlines() if re.match(r"cell1-\w+-a\d +[gcl]|cell1 is|ZONE|[abc] ", line)), sep="\n")
        if "--lose-b" in sys.argv:
            load.begin_phase("zone b lost"); region.power_off_nodes(region.get_nodes(zones="b")); sample_ownership(35)
        region.set_packet_rules(); p99 = load.finish()["later"]["p99"]
        return bool(load.check_history()) or p99 > 0.15, f"expected a payment p99 under 0.15 s from 30 s after the fault, got {p99} s"

run_script(main)
