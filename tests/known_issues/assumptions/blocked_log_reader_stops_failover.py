"""The reader of the compute nodes' standard error has stalled, as when a log collector is down. Then one owner dies.

Each compute node writes to a pipe of its own. The script fills those pipes, which stands for the log lines since the
stall. With `--control` the pipes are read.
"""

import os
import threading
import time

from harness import IS_CONTROL, Region, execute_statements, run_query, run_test

TIMEOUT_SECONDS = 40


def test_blocked_stderr():
    with Region(has_archive=False) as region:
        is_reading, pipes = (
            threading.Event(),
            {name: os.pipe() for name in region.list_nodes("-compute-")},
        )
        is_reading.set()

        def read_pipe(descriptor):
            while is_reading.wait() and os.read(descriptor, 4096):
                pass

        for name, (read_descriptor, write_descriptor) in pipes.items():
            threading.Thread(target=read_pipe, args=(read_descriptor,), daemon=True).start()
            region.kill_node(name)
            region.start_node(name, stderr=write_descriptor)
            region.start_all_nodes()
        urls = [region.create_database(f"shop{index}") for index in range(8)]
        for url in urls:
            execute_statements(url, "CREATE TABLE payments (id int)")
        time.sleep(8)

        def write_all(timeout):
            """Returns the seconds until each database has committed a row, for those that do so within `timeout`."""
            start_time, durations = time.monotonic(), {}

            def write_row(url):
                while time.monotonic() < start_time + timeout:
                    if run_query(url, "INSERT INTO payments VALUES (1)") == "INSERT 0 1":
                        durations[url] = round(time.monotonic() - start_time, 1)
                        return
                    time.sleep(0.2)

            threads = [threading.Thread(target=write_row, args=(url,), daemon=True) for url in urls]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join(max(0, start_time + timeout - time.monotonic()))
            return sorted(durations.values())

        if not IS_CONTROL:
            is_reading.clear()
        for _, write_descriptor in pipes.values():
            threading.Thread(
                target=os.write, args=(write_descriptor, b"earlier log line\n" * 8192), daemon=True
            ).start()
        time.sleep(2)
        print("commits before the failure:", write_all(10))
        region.kill_node(next(iter(pipes)))
        time.sleep(1)
        durations = write_all(TIMEOUT_SECONDS)
        is_reading.set()
        print("commits once the pipes are read:", write_all(20))
        print(
            f"expected a commit in all {len(urls)} databases within {TIMEOUT_SECONDS} s, got one in {len(durations)}: {durations}"
        )
        return len(durations) == len(urls)


run_test(test_blocked_stderr)
