"""`(value).*` of a table's row type does not conflict with a new column. The control uses `*`."""
from harness import IS_CONTROL, Client, SqlError, run_cases, run_script

SETUP = """CREATE TABLE audit (n int); CREATE TABLE savings (id int); INSERT INTO savings VALUES (1)"""


def define_case(query):
    def check_query(url):
        writer, migration = Client(url), Client(url)
        writer.execute(SETUP)
        text = "SELECT * FROM savings" if IS_CONTROL else query
        old_rows = writer.execute(f"BEGIN; {text}")
        migration.execute("BEGIN; TABLE audit; ALTER TABLE savings ADD note text; COMMIT")
        try:
            writer.execute("INSERT INTO audit VALUES (1); COMMIT")
        except SqlError as error:
            return error.state != "40001", f"{text}: {error.state}"
        new_rows = migration.execute(text)
        return old_rows != new_rows, f"{text}: COMMIT with {old_rows}, and {new_rows} afterwards"

    return check_query


QUERIES = ["SELECT (NULL::savings).*", "SELECT (s).* FROM savings s"]
run_script(lambda: run_cases([define_case(query) for query in QUERIES], "40001 or an equal result"))
