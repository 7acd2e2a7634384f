"""The `data_dir` of one running compute node is deleted. Its tenants' large sorts fail, and the node keeps its groups."""

import json
import shutil
import time

from harness import IS_CONTROL, Region, execute_statements, run_query, run_test

QUERY = "SELECT count(DISTINCT body) FROM payments"
ROW_COUNT = 200000


def test_deleted_directory():
    with Region({"group_count": 3}, has_archive=False) as region:
        urls = [region.create_database(f"shop{index}") for index in range(3)]
        for url in urls:
            execute_statements(
                url,
                "CREATE TABLE payments (body text)",
                f"INSERT INTO payments SELECT repeat(md5(n::text), 16) FROM generate_series(1, {ROW_COUNT}) n",
            )
        if not IS_CONTROL:
            shutil.rmtree(region.directory / region.list_nodes("-compute-")[0])
        for _ in range(3):
            results = [run_query(url, QUERY) for url in urls]
            time.sleep(6)
        print(
            "health:",
            [
                cell["health"]
                for cell in json.loads(region.require_command("status", "--json"))["cells"]
            ],
        )
        print(f"expected {ROW_COUNT} from each database, got {results}")
        return results == [[(ROW_COUNT,)]] * len(urls)


run_test(test_deleted_directory)
