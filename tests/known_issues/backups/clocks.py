"""Offsets the wall clocks of a region's log nodes with a preloaded library."""

import os
import subprocess
from pathlib import Path

WORKSPACE = Path(__file__).resolve().parents[3]
LIBRARY_SOURCE = WORKSPACE / "crates/celldb/tests/operations/restore/clock_offset.c"


def build_library(directory):
    """Returns the environment variables with which a node reads its offset from `directory`."""
    library = f"{directory}/clock_offset.so"
    subprocess.run(["cc", "-shared", "-fPIC", LIBRARY_SOURCE, "-ldl", "-o", library], check=True)
    return {"LD_PRELOAD": library, "CLOCK_OFFSET_DIRECTORY": directory}


def set_offset(region, directory, seconds, pattern="-log-"):
    for name in region.list_nodes(pattern):
        descriptor = os.open(f"{directory}/{name}", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, seconds.to_bytes(8, "little", signed=True))
        os.close(descriptor)
