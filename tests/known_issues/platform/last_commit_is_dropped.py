"""A `COMMIT` that a client sends just before it disconnects is dropped, although PostgreSQL runs it.

--control waits 0.3 s before closing.
"""

import time

from harness import IS_CONTROL, Client, Region, run_script, wait_until

RUN_COUNT = 40
OTHER_SESSIONS = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'writer'"


def count_lost_commits(url):
    with Client(url) as client:
        client.execute("DROP TABLE IF EXISTS payments; CREATE TABLE payments (id int PRIMARY KEY)")
        for payment_id in range(RUN_COUNT):
            with Client(url, application_name="writer") as writer:
                writer.execute("BEGIN")
                insert = f"INSERT INTO payments SELECT {payment_id} FROM pg_sleep(0.01); COMMIT"
                writer.connection.pgconn.send_query(insert.encode())
                time.sleep(0.3 if IS_CONTROL else 0)
        wait_until(lambda: client.get_value(OTHER_SESSIONS) == "0", 60, "the end of the sessions")
        return RUN_COUNT - int(client.get_value("SELECT count(*) FROM payments"))


def main():
    with Region() as region:
        url = region.create_database("shop")
        counts = {"gateway": count_lost_commits(url), "proxy": count_lost_commits(region.start_proxy(url))}
    return max(counts.values()) > RUN_COUNT // 2, f"expected all {RUN_COUNT} commits, and lost these: {counts}"


run_script(main)
