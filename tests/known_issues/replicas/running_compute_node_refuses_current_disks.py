"""Compute nodes that have kept running through a start on old snapshots count the current disks as rolled back.

With --control, they restart with the log nodes.
"""

import shutil
import time

from harness import IS_CONTROL_RUN, Cell, describe_error, run_script


def run_scenario():
    with Cell(group_count=3) as cell:
        [name] = cell.start_cell(1, "CREATE TABLE payments (id int)")
        log_nodes = cell.list_nodes(role="log")
        time.sleep(3)
        cell.save_snapshots(log_nodes)
        for _ in range(20):
            cell.execute_query(name, "INSERT INTO payments VALUES (1)")
            time.sleep(0.2)
        cell.cut_power()
        for node in log_nodes:
            shutil.copytree(cell.directory / node.name, cell.directory / f"{node.name}.current")
        cell.restore_snapshots(log_nodes)
        cell.start_nodes(cell.nodes.values())
        deadline = time.monotonic() + 60
        while not cell.get_status()["cells"][0]["rollback"]:
            if time.monotonic() > deadline:
                raise TimeoutError("the cell has not found its rollback within 60 s")
            time.sleep(0.5)
        time.sleep(2)

        cell.kill_nodes([node for node in cell.nodes.values() if IS_CONTROL_RUN or node.role != "compute"])
        for node in log_nodes:
            shutil.rmtree(cell.directory / node.name)
            (cell.directory / f"{node.name}.current").rename(cell.directory / node.name)
        cell.start_nodes(cell.nodes.values())
        rows = cell.retry_query(name, "SELECT count(*) FROM payments", 20)
        outcome = describe_error(rows) if isinstance(rows, Exception) else rows
        return rows != [(20,)], f"expected 20 rows on the current disks, got {outcome}"


run_script(run_scenario)
