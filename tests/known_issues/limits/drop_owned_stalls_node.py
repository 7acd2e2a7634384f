"""DROP OWNED BY a list of roles rewrites every privilege list once per role, without a yield.

3,000 roles have privileges on 100 tables, and one statement revokes them all. With --control, the
statement names one role.
"""

import time

from harness import (
    IS_CONTROL,
    Neighbours,
    describe_login,
    open_connection,
    run_script,
    run_setup,
    run_statement,
)

ROLE_NAMES = [f"merchant_{index}" for index in range(3000)]
MAX_GAP_SECONDS = 2


def check_region(region):
    url = region.create_database("shop")
    connection = open_connection(url)
    run_setup(connection, ";".join(f"CREATE ROLE {name}" for name in ROLE_NAMES))
    run_setup(connection, ";".join(f"CREATE TABLE table_{index} (id int)" for index in range(100)))
    run_setup(connection, f"GRANT ALL ON ALL TABLES IN SCHEMA public TO {', '.join(ROLE_NAMES)}")
    neighbours = Neighbours(region)
    names = ROLE_NAMES[:1] if IS_CONTROL else ROLE_NAMES
    print("DROP OWNED:", run_statement(connection, f"DROP OWNED BY {', '.join(names)}", None, 200))
    time.sleep(1)
    gap_seconds, _ = neighbours.take_results()
    login, stall_count = describe_login(url), len(region.search_logs("has caused a stalled"))
    return stall_count or gap_seconds > MAX_GAP_SECONDS, (
        f"expected no stalled node and other databases paused under {MAX_GAP_SECONDS} s, "
        f"got {stall_count} stalled nodes, a pause of {gap_seconds:.1f} s and the login {login!r}")


run_script(check_region)
