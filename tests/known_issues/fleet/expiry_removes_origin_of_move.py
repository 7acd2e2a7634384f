"""Expiry deletes the source of a move while times in the restore window still need it."""

import time

from harness import (
    IS_CONTROL,
    Client,
    Region,
    S3Server,
    format_current_time,
    query_once,
    run_script,
)

WINDOW_SECONDS, OUTAGE_SECONDS = 60, 45
SETTINGS = {
    "group_count": 4,
    "archive_interval_ms": 1000,
    "archive_check_interval_ms": 2000,
    "restore_window_days": WINDOW_SECONDS / 86400,
}


def main():
    server = S3Server()
    options = {"settings": SETTINGS, "prepare": server.configure_region, "environment": server.get_environment()}
    with Region("--cells=2", **options) as region:
        url = region.create_database("shop", "cell1")
        query_once(url, "CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
        time.sleep(5)
        if not IS_CONTROL:
            server.select_fault = lambda method, key: "refuse" if key.startswith("cell2/") else None
        url = region.run_command("db", "move", "--cell", "cell2", "shop").stdout.strip()
        move_time = time.time()
        time.sleep(OUTAGE_SECONDS - 5)
        with Client(url) as client:
            client.execute("INSERT INTO payments VALUES (2)")
            time.sleep(1)
            target_time, target_text = time.time(), format_current_time()
            time.sleep(1)
            client.execute("INSERT INTO payments VALUES (3)")
        time.sleep(3)
        server.select_fault = lambda method, key: None

        def restore_database(name):
            result = region.run_command("db", "restore", "shop", name, "--time", target_text, check=False)
            query = "SELECT id FROM payments ORDER BY id"
            return result.stderr.strip() if result.returncode else query_once(result.stdout.strip(), query)

        time.sleep(10)
        print(f"at an age of {time.time() - target_time:.0f} s:", restore_database("early_copy"))
        time.sleep(max(0, move_time + WINDOW_SECONDS + 12 - time.time()))
        age_seconds, actual, expected = time.time() - target_time, restore_database("late_copy"), [("1",), ("2",)]
        assert age_seconds < WINDOW_SECONDS - 10, f"the target is {age_seconds} s old"
        description = f"for a time {age_seconds:.0f} s ago in a window of {WINDOW_SECONDS} s"
        return actual != expected, f"expected {expected} {description}, got {actual}"


run_script(main)
