#!/usr/bin/env python3
"""Runs the reproduction of each bug in scripts.toml. It must fail until the bug is fixed.

A reproduction starts its own region, and exits with 1 if its bug shows, 0 if it does not, and 2
if its harness has failed. Its last line states what it expected and what it got. Each runs in
network and mount namespaces of its own, so this needs root. The scripts of the list `manual` run
only if the pattern selects them.

Exits with 1 if a harness has failed, a deterministic bug no longer shows, or a fixed one does.
"""

import argparse
import enum
import os
import queue
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
CORES_PER_JOB = 4
TIMEOUT_SECONDS = 420
BUG_STATUS = 1
DEFAULT_ENVIRONMENT = {"POSTGRES_BIN": "/usr/lib/postgresql/15/bin"}
# The first process of a PID namespace ends all others when it exits.
NAMESPACE_ARGV = ["unshare", "--net", "--mount-proc", "--pid", "--fork", "--kill-child"]
SETUP_ARGV = ["sh", "-c", 'ip link set lo up && "$@"', "sh"]


class Verdict(enum.Enum):
    EXPECTED_FAILURE = "fails as expected"
    RACE_NOT_HIT = "did not hit its race"
    UNEXPECTED_PASS = "PASSES UNEXPECTEDLY"
    HARNESS_FAILURE = "HARNESS FAILED"
    EXPECTED_PASS = "passes"
    REGRESSION = "REGRESSED"


FAILURES = {Verdict.UNEXPECTED_PASS, Verdict.HARNESS_FAILURE, Verdict.REGRESSION}


def get_verdict(status: int, last_line: str, category: str) -> Verdict:
    # An uncaught exception also exits with 1.
    if status == BUG_STATUS and "expected" in last_line:
        return Verdict.REGRESSION if category == "fixed" else Verdict.EXPECTED_FAILURE
    if status != 0:
        return Verdict.HARNESS_FAILURE
    if category == "fixed":
        return Verdict.EXPECTED_PASS
    return Verdict.UNEXPECTED_PASS if category == "deterministic" else Verdict.RACE_NOT_HIT


def run_script(script: str, category: str, binary: Path, cores: list[int]) -> Verdict:
    start_time = time.monotonic()
    argv = ["timeout", "--signal=KILL", str(TIMEOUT_SECONDS), *NAMESPACE_ARGV, *SETUP_ARGV]
    argv += ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-B", script]
    with tempfile.TemporaryDirectory(prefix="celldb-known-issue-") as data_directory:
        # Some reproductions start PostgreSQL, which runs as another user.
        os.chmod(data_directory, 0o1777)
        overrides = {"CELLDB": str(binary), "TMPDIR": data_directory}
        result = subprocess.run(
            argv,
            cwd=DIRECTORY,
            env={**DEFAULT_ENVIRONMENT, **os.environ, **overrides},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            check=False,
        )
    last_line = (result.stdout.strip().splitlines() or [""])[-1]
    verdict = get_verdict(result.returncode, last_line, category)
    output = result.stdout if verdict in FAILURES else last_line[:200]
    seconds = time.monotonic() - start_time
    print(f"{script} {verdict.value} after {seconds:.0f} s: {output}", flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="path of a release build")
    parser.add_argument("pattern", nargs="?", default="", help="a substring of the scripts' paths")
    options = parser.parse_args()
    lists = tomllib.loads((DIRECTORY / "scripts.toml").read_text())
    categories = {script: category for category, scripts in lists.items() for script in scripts}
    scripts = [script for script in categories if options.pattern in script]
    if not options.pattern:
        scripts = [script for script in scripts if categories[script] != "manual"]
    if not scripts:
        parser.error(f"no script matches {options.pattern!r}")
    cores = sorted(os.sched_getaffinity(0))
    job_count = max(1, len(cores) // CORES_PER_JOB)
    free_core_sets: queue.Queue[list[int]] = queue.Queue()
    for job_index in range(job_count):
        free_core_sets.put(cores[job_index * CORES_PER_JOB :][:CORES_PER_JOB])

    def check_script(script: str) -> Verdict:
        core_set = free_core_sets.get()
        try:
            return run_script(script, categories[script], options.binary.resolve(), core_set)
        finally:
            free_core_sets.put(core_set)

    with ThreadPoolExecutor(job_count) as executor:
        verdicts = list(executor.map(check_script, scripts))
    print(", ".join(f"{verdicts.count(verdict)} {verdict.value}" for verdict in Verdict))
    return int(not FAILURES.isdisjoint(verdicts))


if __name__ == "__main__":
    sys.exit(main())
