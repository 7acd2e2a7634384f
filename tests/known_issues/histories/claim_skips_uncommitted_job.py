"""A SKIP LOCKED claim skips an older job whose INSERT commits between the claim and its COMMIT.

A reader between the two commits sees both jobs, so a serial claim would have taken the older one.
With --control, the claim has no SKIP LOCKED.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (2)"
CLAIM = """BEGIN; DELETE FROM jobs WHERE id IN
    (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE {}) RETURNING id"""


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        worker, producer = Client(url), Client(url)
        producer.execute(SCHEMA)
        producer.execute("BEGIN; INSERT INTO jobs VALUES (1)")
        [(job_id,)] = worker.execute(CLAIM.format("" if IS_CONTROL else "SKIP LOCKED"))
        producer.execute("COMMIT")
        rows = producer.execute("SELECT id FROM jobs ORDER BY id")
        assert rows == [("1",), ("2",)], f"the reader got the jobs {rows}"
        result = worker.run_query("COMMIT")[-1]
        assert result.state in (None, "40001"), f"COMMIT got {result}"
    outcome = result.state or f"job {job_id}"
    return outcome == "job 2", f"expected job 1 or 40001, got {outcome}"


run_script(main)
