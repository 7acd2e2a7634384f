"""The memory limit of cold data, for cells that a script starts. See docs/testing.md."""

import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

MEAN_HISTORY = 4500
BENCH_OPTIONS = ["--cold", "--reuse"]
LOAD_OPTIONS = ["--rate=1", "--warm-up=0", "--duration=0.1"]
# The default depends on the rate, and is too low for loading and auditing.
CLIENT_THREAD_COUNT = 8


def compute_nominal_mib(payment_count: int) -> int:
    """18 million payments count as 8 GB."""
    return payment_count * 444 >> 20


def compute_limit_mib(payment_count: int) -> int:
    return compute_nominal_mib(payment_count) // 16


def divide_limit(limit_mib: int, compute_count: int, log_count: int) -> dict[str, int]:
    """Returns the cell's cache settings. 2% of `limit_mib` is left to the kernel."""
    return {
        "compute_cache_mib": max(1, limit_mib * 3 // 4 // compute_count),
        "log_cache_mib": max(1, limit_mib * 23 // 100 // log_count),
    }


@contextmanager
def evict_kernel_cache(executable: Path, directories: Iterable[str | Path]) -> Iterator[None]:
    command: list[str | Path] = [executable, "evict-cache", *directories]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as evictor:
        yield
        print(f"most bytes in the kernel's cache: {evictor.communicate()[0]}", file=sys.stderr)
