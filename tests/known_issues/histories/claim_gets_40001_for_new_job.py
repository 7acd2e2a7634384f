"""A worker gets 40001 if a job with a higher priority is inserted after its claim.

With --control, the new job has a lower priority.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, priority int); INSERT INTO jobs VALUES (1, 5)"
CLAIM = """BEGIN; DELETE FROM jobs WHERE id IN
    (SELECT id FROM jobs ORDER BY priority DESC LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"""


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        worker, producer = Client(url, 10), Client(url, 10)
        producer.execute(SCHEMA)
        worker.execute(CLAIM)
        producer.execute(f"INSERT INTO jobs VALUES (2, {1 if IS_CONTROL else 9})")
        state = worker.run_query("COMMIT")[-1].state
    return bool(state), f"expected a commit, got {state}"


run_script(main)
