#!/usr/bin/env python3
"""Records client histories while local regions suffer faults, and checks each promise on them.

Uses only celldb's command line, nodes.json, /metrics and the PostgreSQL protocol. Each suite runs in
a process and network and mount namespaces of its own. Exits with status 1, and keeps the node logs and the
history, after a violation.
"""

import argparse
import logging
import os
import resource
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from recording import run_suite
from suites import SUITES


def get_namespaces() -> list[str]:
    return [os.readlink(f"/proc/self/ns/{kind}") for kind in ("net", "mnt")]


def run_in_namespace(options: argparse.Namespace) -> bool:
    if shared_namespaces := set(get_namespaces()) & set(options.outer_namespace):
        sys.exit(f"refusing to inject faults in the caller's namespaces {shared_namespaces}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    suite, binary = SUITES[options.suite[0]], options.binary.resolve()
    return run_suite(suite, binary, options.seed, options.scenario, options.keep)


def spawn_suite(name: str, options: argparse.Namespace) -> tuple[bool, str]:
    """Returns whether the suite passed, and its last line of output."""
    argv = ["unshare", "--net", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]
    argv += [sys.executable, "-u", __file__, str(options.binary), str(options.seed)]
    argv += [f"--suite={name}", f"--scenario={options.scenario}", *(["--keep"] * options.keep)]
    argv += [f"--outer-namespace={namespace}" for namespace in get_namespaces()]
    line = ""
    with subprocess.Popen(
        argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as child:
        for line in child.stdout or []:
            print(f"{name:12} {line}", end="", flush=True)
    return child.returncode == 0, line.strip()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="path of the celldb binary")
    parser.add_argument("seed", type=int, help="fixes the order and the targets of the faults")
    parser.add_argument("--suite", action="append", choices=SUITES, help="default: all")
    parser.add_argument("--scenario", default="", help="run only scenarios with this substring")
    parser.add_argument("--jobs", type=int, default=5, help="suites at a time; default: 5")
    parser.add_argument("--keep", action="store_true", help="keep all files, node data included")
    parser.add_argument("--outer-namespace", action="append", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.outer_namespace:
        return 0 if run_in_namespace(options) else 1
    names = [
        name
        for name in options.suite or SUITES
        if any(options.scenario in scenario.__name__ for scenario in SUITES[name].scenarios)
    ]
    if not names:
        parser.error(f"no scenario matches {options.scenario!r}")
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda name: spawn_suite(name, options), names))
    for name, (has_passed, summary) in zip(names, results, strict=True):
        print(f"seed {options.seed}, {name}: {'passed' if has_passed else 'FAILED'}, {summary}")
    return 0 if all(has_passed for has_passed, _ in results) else 1


if __name__ == "__main__":
    sys.exit(main())
