"""At the default level, now() is later than a commit that has followed BEGIN.

With --control, the transaction runs at READ COMMITTED.
"""

from harness import IS_CONTROL, Client, Region, run_script


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        client, other = Client(url, 10), Client(url, 10)
        other.execute("CREATE TABLE events (created_at timestamptz DEFAULT now())")
        client.execute("BEGIN ISOLATION LEVEL READ COMMITTED" if IS_CONTROL else "BEGIN")
        other.execute("INSERT INTO events DEFAULT VALUES")
        is_earlier = client.execute("SELECT now() < created_at FROM events")[0][0]
    return is_earlier != "t", f"expected now() < created_at to be t, got {is_earlier}"


run_script(main)
