"""A statement_timeout that expires during the compilation of 60,000 conditions takes effect in time.

The timeout grows until the query finishes, so that it expires in each phase of the compilation.
With --control, the query has an IN list.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Client, Region, run_script

CONSTANTS = [str(value) for value in range(60_000)]
TIMEOUTS_MS = [2000, 4000, 8000, 16_000]
TOLERANCE_SECONDS = 2


def main():
    if IS_CONTROL:
        condition = f"id + 1 IN ({', '.join(CONSTANTS)})"
    else:
        condition = " OR ".join(f"id + 1 = {constant}" for constant in CONSTANTS)
    expectation = f"expected a reply within {TOLERANCE_SECONDS} s of statement_timeout"
    with ThreadPoolExecutor() as pool, Region() as region:
        client = Client(region.create_databases("shop")[0])
        client.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
        for timeout_ms in TIMEOUTS_MS:
            client.run_query(f"SET statement_timeout = {timeout_ms}")
            future = pool.submit(client.run_query, f"SELECT count(*) FROM items WHERE {condition}")
            try:
                result = future.result(timeout_ms / 1000 + TOLERANCE_SECONDS)[-1]
            except TimeoutError:
                return True, f"{expectation} = {timeout_ms}, got none"
            if result.state != "57014":
                break
    return False, f"{expectation} = {timeout_ms}, got {result}"


run_script(main)
