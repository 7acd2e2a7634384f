"""What the comparison needs from a running system."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

START_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Deployment:
    """Parameters that are the same for both systems."""

    directory: Path
    cpus: str
    database_count: int
    cache_mib: int
    cold_limit_mib: int | None = None
    """Replaces `cache_mib` by a limit for all servers together. The data must be loaded."""
    is_reused: bool = False
    """Whether the servers will start again on `directory`."""


@dataclass(frozen=True)
class RunningSystem:
    urls: list[str]
    server_pids: list[str]
    """Values for `celldb bench --server-pid`."""


def measure_cpu_seconds(system: RunningSystem) -> float:
    """Returns the CPU time of the servers and of their running and exited child processes."""
    pids = {entry.partition("=")[2] for entry in system.server_pids}
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            _state, parent_pid, *fields = (path / "stat").read_text().rpartition(")")[2].split()
            if path.name in pids or parent_pid in pids:
                # utime, stime, cutime and cstime
                tick_count += sum(map(int, fields[9:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def count_stored_bytes(directory: Path, part: str) -> int:
    """Returns the blocks allocated to the directories named `part` below `directory`, in bytes."""
    command = ["du", "--summarize", "--total", "--block-size=1", *map(str, directory.rglob(part))]
    # A segment may be removed while du runs, which is an error for it.
    output = subprocess.run(command, text=True, capture_output=True, check=False).stdout
    return int(output.split()[-2])


def has_exited(pid: int) -> bool:
    """Returns whether every thread has ended, and so released the process's ports and locks."""
    try:
        status = Path(f"/proc/{pid}/status").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "State:\tZ (zombie)" in status and "Threads:\t1" in status


def wait_until(
    is_done: Callable[[], bool], description: str, timeout_seconds: int = START_TIMEOUT_SECONDS
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_seconds} s")
        time.sleep(0.1)


def run_command(*command: str | Path, user: str | None = None) -> str:
    """Runs `command` and returns its standard output."""
    directory = "/" if user else None
    return subprocess.check_output(command, text=True, user=user, cwd=directory)


@contextmanager
def run_server(
    command: list[str | Path], cpus: str, log_path: Path, stop_signal: int, user: str | None = None
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `command` on `cpus` until the context ends."""
    with log_path.open("w") as log:
        process = subprocess.Popen(
            ["taskset", "--cpu-list", cpus, *command], stdout=log, stderr=log, user=user, cwd="/"
        )
    try:
        yield process
    except Exception:
        print(log_path.read_text()[-2000:])
        raise
    finally:
        process.send_signal(stop_signal)
        process.wait()
