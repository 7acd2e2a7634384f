"""A volatile function that writes nothing is refused in a join's condition and in a recursive UNION.

With --control, the function is STABLE.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = f"""
    CREATE TABLE holdings (id int PRIMARY KEY, parent_id int, share int);
    INSERT INTO holdings VALUES (1, NULL, 5), (2, 1, 5);
    CREATE FUNCTION get_percentage(int) RETURNS int {"STABLE" if IS_CONTROL else ""} LANGUAGE sql
        AS 'SELECT share FROM holdings WHERE id = $1'"""
QUERIES = {
    "join": "SELECT FROM holdings a JOIN holdings b ON b.id = a.parent_id WHERE get_percentage(a.id) > 0",
    "recursion": """WITH RECURSIVE tree (id) AS (SELECT 1 UNION SELECT h.id FROM holdings h
        JOIN tree ON h.parent_id = tree.id WHERE get_percentage(h.id) > 0) TABLE tree""",
}


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        states = {name: client.run_query(query)[-1].state for name, query in QUERIES.items()}
    return any(states.values()), f"expected no errors, got {states}"


run_script(main)
