"""A cell that adopts an older history but not a later one restores the earlier database of a name.

The cell is rebuilt twice, and each lost history has a database named shop.
With --control, the cell adopts both histories.
"""

import shutil

from harness import IS_CONTROL, Region, execute_statements, run_test


def create_archived_database(region, generation):
    url = region.create_database("shop")
    execute_statements(url, f"CREATE TABLE origin AS SELECT {generation} AS generation")
    region.wait_until_archived()


def list_histories(region):
    lines = region.require_command("archive", "list", "--cell", "cell1").splitlines()
    return [line.split()[0] for line in lines]


def rebuild_cell(region, histories):
    node_names = list(region.nodes)
    region.stop_nodes()
    for name in node_names:
        shutil.rmtree(region.directory / name, ignore_errors=True)
    region.start_nodes()
    region.require_command("archive", "adopt", "--cell", "cell1", *histories)


def test_restore():
    with Region({"group_count": 2, "archive_interval_ms": 1000}) as region:
        create_archived_database(region, 1)
        first_histories = list_histories(region)
        rebuild_cell(region, first_histories)
        create_archived_database(region, 2)
        rebuild_cell(region, list_histories(region) if IS_CONTROL else first_histories)
        region.wait_until_archived()
        rows, message = region.restore_and_query("shop", "TABLE origin")
        print(f"db restore shop: {message}")
        print(f"expected [(2,)] or a refusal, got {rows or 'a refusal'}")
        return rows != [(1,)]


run_test(test_restore)
