"""Adding, removing, replacing and restarting nodes as docs/deployment.md describes it."""

import time

from faults import Fault, create_fault, destroy_zone_and_log_node
from region import BASE_PORT, Node, wait_until

EXTRA_NODES = [("log", "a"), ("log", "b"), ("log", "c"), ("compute", "a")]


def format_node(index: int) -> str:
    role, zone = EXTRA_NODES[index]
    return f"""
[[cells.nodes]]
id = {100 + index}
name = "extra-{role}-{zone}"
role = "{role}"
zone = "{zone}"
address = "127.0.9.{index + 1}:{BASE_PORT + 200 + index}"
data_dir = "extra-{role}-{zone}"
"""


EXTRA_CONFIG = "".join(map(format_node, range(len(EXTRA_NODES))))


def get_extra_node(fault: Fault, index: int) -> Node:
    role, zone = EXTRA_NODES[index]
    return next(node for node in fault.region.nodes if node.name == f"extra-{role}-{zone}")


def count_replicas(fault: Fault, node: Node) -> int:
    groups = fault.region.get_status()["cells"][0]["groups"]
    return sum(node.name in group["replicas"] for group in groups)


def count_owned_groups(fault: Fault, node: Node) -> int:
    groups = fault.region.get_status()["cells"][0]["groups"]
    return sum(group["owner"] == node.name for group in groups)


def run_interrupted_command(fault: Fault, *arguments: str) -> None:
    """Kills the command and a zone's nodes, and then runs the command to its end."""
    command = fault.region.start_command(*arguments)
    time.sleep(fault.generator.uniform(0.1, 1.5))
    command.kill()
    command.communicate()
    fault.region.kill_nodes(fault.get_zone(0))
    fault.expect_writes()
    fault.region.start_nodes(fault.region.nodes)
    wait_until(fault.region.is_healthy, 60, "a healthy cell")
    fault.region.run_command(*arguments)


def delete_node(fault: Fault, index: int) -> None:
    region, node = fault.region, get_extra_node(fault, index)
    fault.region.record_measurement("replicas on a removed node", count_replicas(fault, node), 0, 0)
    fault.destroy_nodes([node])
    region.nodes.remove(node)
    for path in (region.config_path, region.directory / "launch.toml"):
        blocks = path.read_text().split("[[cells.nodes]]")
        kept = [block for block in blocks if f'name = "{node.name}"' not in block]
        path.write_text("[[cells.nodes]]".join(kept))
    region.kill_nodes(region.get_nodes("control"))
    region.start_nodes(region.get_nodes("control"))


def add_and_remove_nodes(fault: Fault) -> None:
    """Removes a running log node, a destroyed one and a compute node, and then spends the budget."""
    region = fault.region
    # The documented restart before `config apply` drains zones that have a node to add.
    for command in ("drain", "undrain"):
        process = region.start_command(command, "--zone", "a")
        _, errors = process.communicate()
        name = f"exit status of `{command} --zone a` {errors}".strip()
        region.record_measurement(name, process.returncode, 0, 0)
    run_interrupted_command(fault, "config", "apply")
    running, destroyed, compute = (get_extra_node(fault, index) for index in (0, 1, 3))
    region.record_measurement("replicas on a new node", count_replicas(fault, running), 1, 64)
    wait_until(
        lambda: count_owned_groups(fault, compute) > 0, 60, "a group on the new compute node"
    )
    run_interrupted_command(fault, "remove", running.name)
    delete_node(fault, 0)
    fault.destroy_nodes([destroyed])
    region.run_command("remove", destroyed.name)
    delete_node(fault, 1)
    region.run_command("remove", compute.name)
    delete_node(fault, 3)
    wait_until(region.is_healthy, 60, "a healthy cell")
    seed = str(fault.generator.random())
    destroy_zone_and_log_node(
        create_fault(fault.name, region, fault.databases, fault.clients, seed)
    )


def replace_every_log_node(fault: Fault) -> None:
    for index in range(3):
        fault.destroy_nodes(fault.get_zone(index, "log"))
        fault.region.start_nodes(fault.region.nodes)
        fault.region.run_command("status", "--wait", "60")


def restart_drained_zone(fault: Fault) -> None:
    """docs/deployment.md promises that this fails no request."""
    fault.region.run_command("drain", "--zone", fault.zones[0])
    nodes = fault.get_zone(0, "compute") + fault.get_zone(0, "log")
    with fault.expect_no_errors(fault.databases):
        fault.region.kill_nodes(nodes)
        fault.region.start_nodes(nodes)
        fault.region.run_command("status", "--wait", "60")
        fault.region.run_command("undrain", "--zone", fault.zones[0])
        fault.expect_writes(minimum_seconds=3)
