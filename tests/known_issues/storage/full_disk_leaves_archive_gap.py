"""Freeing space on full disks leaves a gap in an archive that has had no outage.

With --control, the disks are not filled.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from harness import Region, connect, enter_namespace, run_script

LOAD = "CREATE TABLE t{} AS SELECT repeat(md5(g::text), 30) FROM generate_series(1, 6000) g"


def run_scenario(is_control):
    root = Path(tempfile.mkdtemp())
    region = Region(data_directory=root, group_count=2, log_disk_limit_mib=1024)
    for name in region.log_nodes:
        (root / name).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", root / name], check=True)
    cell_line, text = 'name = "cell1"\n', region.config.read_text()
    archive_line = 'archive = { directory = "archive" }\n'
    region.config.write_text(text.replace(cell_line, cell_line + archive_line))
    with region, connect(region.create_database("shop")) as connection:
        for index in range(10):
            connection.execute(LOAD.format(index))
        time.sleep(8)
        for name in [] if is_control else region.log_nodes:
            usage = os.statvfs(root / name)
            with open(root / name / "filler", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize - (80 << 20))
        for index in range(10):
            time.sleep(3)
            connection.execute(f"DROP TABLE t{index}")
        region.run_command("db", "delete", "shop")
        time.sleep(8)
        for name in region.log_nodes:
            (root / name / "filler").unlink(missing_ok=True)
        time.sleep(3)
        print(region.run_command("db", "restore", "shop", "shop").stderr.strip())
        gap_count = sum(region.read_log(name).count("has a gap") for name in region.log_nodes)
        return gap_count > 0, f"expected 0 gaps, got {gap_count}"


enter_namespace("--mount")
run_script(run_scenario)
