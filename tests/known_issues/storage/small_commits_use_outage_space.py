"""Without a zone, a load in commits under 256 KiB must leave the log space that is planned for the outage.

The disks have no room for second copies of the pages. With --control, the commits have 300 KiB.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import psycopg
from harness import Region, connect, enter_namespace, run_script

DISK_MIB, LOG_LIMIT_MIB, GROUP_COUNT = 176, 48, 6
MAX_EXPECTED_LOG_MIB = LOG_LIMIT_MIB * 5 // 8


def create_tenant(region, name):
    """Returns the URL of a new database with 24 MiB of pages that do not compress."""
    url = region.create_database(name)
    with connect(url) as connection:
        connection.execute("CREATE TABLE documents (body bytea)")
        connection.execute("CREATE TABLE state AS SELECT ''::bytea AS body")
        for _ in range(60):
            bodies = [os.urandom(3840) for _ in range(100)]
            connection.execute("INSERT INTO documents SELECT unnest(%b::bytea[])", [bodies])
    return url


def get_max_log_mib(region):
    logs = (node.get("log") for node in region.get_status()["nodes"])
    return max(log["log_bytes"] for log in logs if log) >> 20


def load_during_outage(region, commit_bytes):
    """Returns the size of the longest log once the load is refused or has passed the expected size."""
    urls = [create_tenant(region, f"tenant{index}") for index in range(GROUP_COUNT)]
    region.wait_until_healthy()
    for name in region.list_zone_nodes("c"):
        region.kill_node(name)
    for _ in range(200):
        try:
            with connect(urls[0]) as connection:
                for _ in range(5):
                    connection.execute("UPDATE state SET body = %b", [os.urandom(commit_bytes)])
        except psycopg.errors.DiskFull:
            break
        if get_max_log_mib(region) > MAX_EXPECTED_LOG_MIB:
            break
    return get_max_log_mib(region)


def run_scenario(is_control):
    with tempfile.TemporaryDirectory() as directory:
        region = Region(
            data_directory=directory,
            group_count=GROUP_COUNT,
            log_disk_limit_mib=LOG_LIMIT_MIB,
            log_cache_mib=2,
            compute_cache_mib=8,
            planned_outage_hours=24.0,
        )
        disks = [Path(directory) / name for name in region.log_nodes]
        for disk in disks:
            disk.mkdir()
            options = f"size={DISK_MIB}m"
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", disk], check=True)
        try:
            with region:
                log_mib = load_during_outage(region, (300 if is_control else 200) << 10)
        finally:
            subprocess.run(["umount", *disks], check=True)
    summary = f"expected a log of at most {MAX_EXPECTED_LOG_MIB} MiB, got {log_mib} MiB"
    return log_mib > MAX_EXPECTED_LOG_MIB, summary


enter_namespace("--mount")
run_script(run_scenario)
