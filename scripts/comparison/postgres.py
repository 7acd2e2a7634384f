"""PostgreSQL with one primary and two quorum standbys."""

import os
import secrets
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .system import Deployment, RunningSystem, run_command, run_server, wait_until

REPLICATION_HOST = "127.0.4.1"
"""The primary's address for standbys. The zone delay applies to its packets."""
STANDBYS = ["standby1", "standby2"]
SETTINGS = f"""
listen_addresses = '127.0.0.1, {REPLICATION_HOST}'
unix_socket_directories = ''
max_connections = 1500
effective_cache_size = 16GB
wal_buffers = 64MB
wal_sync_method = fdatasync
synchronous_commit = on
commit_delay = 300
synchronous_standby_names = 'ANY 1 ({", ".join(STANDBYS)})'
min_wal_size = 1GB
max_wal_size = 2GB
checkpoint_timeout = 15min
random_page_cost = 1.1
jit = off
update_process_title = off
log_min_messages = fatal
"""
# The workloads authenticate as they do on celldb.
ACCESS_RULES = """
host all application 127.0.0.0/8 scram-sha-256
host all,replication postgres 127.0.0.0/8 trust
"""
# PostgreSQL refuses to run as root.
USER = "nobody" if os.geteuid() == 0 else None


@contextmanager
def start_postgres(deployment: Deployment, binaries: Path, port: int) -> Iterator[RunningSystem]:
    """Starts the three servers on `port` and the two following ports."""
    directory = deployment.directory
    if USER:
        shutil.chown(directory, USER)
    url_prefix = f"postgres://postgres@127.0.0.1:{port}/"

    def run_program(name: str, *arguments: str | Path) -> str:
        return run_command(binaries / name, *arguments, user=USER)

    def run_sql(*statements: str) -> str:
        commands = [f"--command={statement}" for statement in statements]
        return run_program("psql", "-qAtX", "-vON_ERROR_STOP=1", url_prefix, *commands).strip()

    def is_accepting_connections() -> bool:
        return subprocess.call([binaries / "pg_isready", "--quiet", "--dbname", url_prefix]) == 0

    with ExitStack() as stack:

        def start_server(name: str, server_port: int) -> str:
            command: list[str | Path] = [binaries / "postgres", "-D", directory / name]
            command += [f"--port={server_port}", f"--cluster-name={name}"]
            log_path = directory / f"{name}.log"
            server = run_server(command, deployment.cpus, log_path, signal.SIGQUIT, USER)
            return f"{name}={stack.enter_context(server).pid}"

        run_program(
            "initdb", "-Upostgres", "-Atrust", "--locale=C", "-EUTF8", directory / "primary"
        )
        with (directory / "primary/postgresql.conf").open("a") as settings:
            settings.write(f"{SETTINGS}shared_buffers = {deployment.cache_mib}MB\n")
        (directory / "primary/pg_hba.conf").write_text(ACCESS_RULES)
        server_pids = [start_server("primary", port)]
        wait_until(is_accepting_connections, "connection to the primary")
        for standby_port, name in enumerate(STANDBYS, port + 1):
            source = f"--dbname=postgres://postgres@{REPLICATION_HOST}:{port}"
            run_program("pg_basebackup", source, "-R", "-cfast", "-D", directory / name)
            server_pids.append(start_server(name, standby_port))
        count_standbys = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
        wait_until(lambda: run_sql(count_standbys) == "2", "quorum of standbys")
        if USER:
            # Every commit waits for the WAL senders, so they should not queue behind backends.
            for pid in run_sql("SELECT pid FROM pg_stat_replication").split():
                os.setpriority(os.PRIO_PROCESS, int(pid), -15)
        names = [f"tenant{index}" for index in range(deployment.database_count)]
        run_sql(*(f"CREATE DATABASE {name}" for name in names), "CHECKPOINT")
        password = secrets.token_hex()
        run_sql(f"CREATE USER application SUPERUSER PASSWORD '{password}'")
        urls = [f"postgres://application:{password}@127.0.0.1:{port}/{name}" for name in names]
        yield RunningSystem(urls, server_pids)
