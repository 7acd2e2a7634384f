"""The command-line options that the comparison scripts share."""

import argparse
import os
from pathlib import Path

RELEASE_EXECUTABLE = Path(__file__).parents[2] / "target/release/celldb"
MAX_SERVER_CPU_COUNT = 8
CLIENT_CPU_COUNT = 4


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Returns a parser for the options that say where and how often both systems run."""
    cpus = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
    server_count = min(MAX_SERVER_CPU_COUNT, max(1, len(cpus) * 2 // 3))
    client_cpus = cpus[server_count : server_count + CLIENT_CPU_COUNT] or cpus
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--postgres-bin", type=resolve_path, required=True, help="PostgreSQL's bin directory")
    add("--celldb", type=resolve_path, default=RELEASE_EXECUTABLE, help="default: %(default)s")
    add("--server-cpus", default=",".join(cpus[:server_count]), help="default: %(default)s")
    add("--client-cpus", default=",".join(client_cpus), help="default: %(default)s")
    add("--repeats", type=int, default=3, help="default: %(default)s")
    add("--base-port", type=int, default=7800, help="default: %(default)s")
    add("--data-dir", type=Path, help="on the disk to test; default: the temporary directory")
    return parser
