"""A view's operators of `citext` are printed without their schema.

`pg_dump` sets an empty search path, under which PostgreSQL resolves them to those of `text`. With
--control, the comparison is in a check constraint.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """CREATE EXTENSION citext; CREATE TABLE t (name citext CHECK (name <> 'a'));
    CREATE VIEW v AS SELECT name <> 'a' FROM t; SET search_path = ''"""
CHECK_QUERY = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 't_name_check'"
VIEW_QUERY = "SELECT pg_get_viewdef('public.v')"


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        text = str(client.run_query(CHECK_QUERY if IS_CONTROL else VIEW_QUERY)[-1].rows)
    return "OPERATOR(public.<>)" not in text, f"expected OPERATOR(public.<>), got {text}"


run_script(main)
