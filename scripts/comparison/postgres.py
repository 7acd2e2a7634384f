"""PostgreSQL with one primary and two quorum standbys."""

import os
import secrets
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .system import Deployment, RunningSystem, run_command, run_server, wait_until

REPLICATION_HOST = "127.0.4.1"
"""The primary's address for standbys. The zone delay applies to its packets."""
MAX_DATABASE_COUNT = 1000
"""Further tenants get a schema each instead, because an empty database takes 7 MB.

So do those of cold data, whose few buffers would otherwise hold mostly catalogs.
"""
REPLAY_TIMEOUT_SECONDS = 1800
STANDBYS = ["standby1", "standby2"]
SETTINGS = f"""
listen_addresses = '127.0.0.1, {REPLICATION_HOST}'
unix_socket_directories = ''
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
# With direct I/O, which exists from PostgreSQL 16 on and keeps pages out of the kernel's cache,
# a backend waits for each dirty buffer that the background writer has not cleaned.
COLD_OPTIONS = [
    "--debug-io-direct=data",
    "--bgwriter-delay=10ms",
    "--bgwriter-lru-maxpages=10000",
    "--bgwriter-lru-multiplier=4",
    "--max-wal-size=4GB",
]
# The workloads authenticate as they do on celldb.
ACCESS_RULES = """
host all,replication postgres 127.0.0.0/8 trust
host all all 127.0.0.0/8 scram-sha-256
"""
# PostgreSQL refuses to run as root.
USER = "nobody" if os.geteuid() == 0 else None


@contextmanager
def start_postgres(
    deployment: Deployment, binaries: Path, port: int, *, has_zone_down: bool = False
) -> Iterator[RunningSystem]:
    """Starts the three servers on `port` and the two following ports.

    With `has_zone_down`, the last standby is not started, and cannot catch up afterwards.
    """
    standbys = STANDBYS[:-1] if has_zone_down else STANDBYS
    directory, limit_mib = deployment.directory, deployment.cold_limit_mib
    if USER:
        shutil.chown(directory, USER)
    primary_url, *standby_urls = (
        f"postgres://postgres@127.0.0.1:{port + offset}/" for offset in range(1 + len(standbys))
    )

    def run_program(name: str, *arguments: str | Path) -> str:
        return run_command(binaries / name, *arguments, user=USER)

    def run_sql(*statements: str, url: str = primary_url) -> str:
        commands = [f"--command={statement}" for statement in statements]
        return run_program("psql", "-qAtX", "-vON_ERROR_STOP=1", url, *commands).strip()

    def is_accepting_connections() -> bool:
        return subprocess.call([binaries / "pg_isready", "--quiet", "--dbname", primary_url]) == 0

    def is_true_of_standbys(condition: str) -> bool:
        count = run_sql(f"SELECT count(*) FROM pg_stat_replication WHERE {condition}")
        return int(count) == len(standbys)

    def checkpoint_servers() -> None:
        """Spares the next start a recovery, which takes minutes with the buffers of cold data."""
        lsn = run_sql("CHECKPOINT", "SELECT pg_current_wal_flush_lsn()")
        condition = f"replay_lsn >= '{lsn}'"
        wait_until(lambda: is_true_of_standbys(condition), "WAL replay", REPLAY_TIMEOUT_SECONDS)
        for url in standby_urls:
            run_sql("CHECKPOINT", url=url)

    with ExitStack() as stack:

        def start_server(name: str, server_port: int) -> str:
            command: list[str | Path] = [binaries / "postgres", "-D", directory / name]
            command += [f"--port={server_port}", f"--cluster-name={name}"]
            if limit_mib:
                buffer_mib = max(1, limit_mib * 3 // 4 if name == "primary" else limit_mib // 8)
                command += [f"--shared-buffers={buffer_mib}MB", *COLD_OPTIONS]
            log_path = directory / f"{name}.log"
            # After an immediate shutdown, the next start would sync every file.
            stop_signal = signal.SIGINT if deployment.is_reused else signal.SIGQUIT
            server = run_server(command, deployment.cpus, log_path, stop_signal, USER)
            return f"{name}={stack.enter_context(server).pid}"

        if not limit_mib:
            run_program(
                "initdb", "-Upostgres", "-Atrust", "--locale=C", "-EUTF8", directory / "primary"
            )
            with (directory / "primary/postgresql.conf").open("a") as settings:
                settings.write(f"{SETTINGS}shared_buffers = {deployment.cache_mib}MB\n")
                settings.write(f"max_connections = {compute_max_connections(deployment)}\n")
            (directory / "primary/pg_hba.conf").write_text(ACCESS_RULES)
        server_pids = [start_server("primary", port)]
        wait_until(is_accepting_connections, "connection to the primary")
        for standby_port, name in enumerate(standbys, port + 1):
            source = f"--dbname=postgres://postgres@{REPLICATION_HOST}:{port}"
            if not limit_mib:
                run_program("pg_basebackup", source, "-R", "-cfast", "-D", directory / name)
            server_pids.append(start_server(name, standby_port))
        wait_until(lambda: is_true_of_standbys("sync_state = 'quorum'"), "quorum of standbys")
        if USER:
            # Every commit waits for the WAL senders, so they should not queue behind backends.
            for pid in run_sql("SELECT pid FROM pg_stat_replication").split():
                os.setpriority(os.PRIO_PROCESS, int(pid), -15)
        names = [f"tenant{index}" for index in range(deployment.database_count)]
        url_path = directory / "urls.txt"
        if not limit_mib:
            has_schemas = deployment.is_reused or len(names) > MAX_DATABASE_COUNT
            url_path.write_text("\n".join(create_tenants(run_sql, names, port, has_schemas)))
        yield RunningSystem(url_path.read_text().split(), server_pids)
        if deployment.is_reused and not limit_mib:
            # Otherwise autovacuum would process the loaded rows during the measurement.
            run_program("vacuumdb", "--quiet", "--jobs=8", f"--dbname={primary_url}")
        if deployment.is_reused:
            checkpoint_servers()


def compute_max_connections(deployment: Deployment) -> int:
    """With `--pool-size 64`, the tenant of rank r has at most 64 / sqrt(r) + 1 connections."""
    return max(1500, deployment.database_count + int(2 * 64 * deployment.database_count**0.5))


def create_tenants(
    run_sql: Callable[..., str], names: list[str], port: int, has_schemas: bool
) -> list[str]:
    password = secrets.token_hex()
    if has_schemas:
        template = "CREATE USER {0} PASSWORD '{1}'; CREATE SCHEMA AUTHORIZATION {0}"
        run_sql(*(template.format(name, password) for name in names))
        return [f"postgres://{name}:{password}@127.0.0.1:{port}/postgres" for name in names]
    run_sql(*(f"CREATE DATABASE {name}" for name in names), "CHECKPOINT")
    run_sql(f"CREATE USER application SUPERUSER PASSWORD '{password}'")
    return [f"postgres://application:{password}@127.0.0.1:{port}/{name}" for name in names]
