"""In a copy under another name, the owner's stored search path names the schema of the former owner.

That path still applies under `SET ROLE`, and `SET search_path` replaces it.
"""

from harness import Client, Region, run_script

SCHEMA = """CREATE SCHEMA shop; CREATE ROLE app; GRANT USAGE ON SCHEMA shop TO app"""
STATEMENTS = ["SET ROLE app; SELECT current_schema()", """SET search_path = "$user"; SELECT current_schema()"""]


def list_outcomes(url):
    outcomes = []
    for statement in STATEMENTS:
        with Client(url) as client:
            outcomes.append(client.get_outcome(statement))
    return outcomes


def main():
    with Region("--archive") as region:
        url = region.create_database("shop")
        with Client(url) as client:
            client.execute(SCHEMA)
        copy_url = region.run_command("db", "restore", "shop", "copy").stdout.strip()
        expected, actual = list_outcomes(url), list_outcomes(copy_url)
    return actual != expected, f"expected {expected} in the copy, got {actual}"


run_script(main)
