"""Starts temporary celldb regions, PostgreSQL servers and a loopback S3 server for the scripts here."""

import json
import os
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

import psycopg

CELLDB = os.environ.get("CELLDB", "target/release/celldb")
BASE_PORT = int(os.environ.get("BASE_PORT", "16000"))
IS_CONTROL = "--control" in sys.argv
# A region uses the ports below BASE_PORT + 90.
S3_PORT_OFFSET, POSTGRES_PORT_OFFSET = 98, 99


class Region:
    """A `celldb dev --archive` region. `settings` replaces keys of [cells.settings] in every cell."""

    def __init__(self, settings=None, cell_count=1, s3=None, base_port=BASE_PORT):
        self.settings = {"group_count": 8, **(settings or {})}
        self.cell_count, self.s3, self.base_port = cell_count, s3, base_port
        self.directory = Path(tempfile.mkdtemp(prefix="celldb-region-"))
        self.config = self.directory / "region.toml"
        self.environment = {
            key: value for key, value in os.environ.items() if not key.startswith("AWS_")
        }
        self.environment.update(s3.environment if s3 else {})
        self.launcher, self.children, self.nodes = None, [], {}

    def __enter__(self):
        try:
            self.start_nodes(
                "--base-port",
                str(self.base_port),
                "--cells",
                str(self.cell_count),
                "--cache-mib",
                "64",
                "--archive",
            )
            self.stop_nodes()
            for path in self.directory.iterdir():
                if path.is_dir():
                    shutil.rmtree(path)
            text = self.config.read_text()
            for key, value in self.settings.items():
                text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {value}", text)
                if count == 0:
                    text = text.replace(
                        "[cells.settings]\n", f"[cells.settings]\n{key} = {value}\n"
                    )
            if self.s3:
                text = re.sub(r'directory = "archive/(\w+)"', r's3 = "s3://bucket/\1"', text)
            self.config.write_text(text)
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop_nodes()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_nodes(self, *options):
        manifest = self.directory / "nodes.json"
        manifest.unlink(missing_ok=True)
        command = [CELLDB, "dev", "--data-dir", str(self.directory), *options]
        self.launcher = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=self.environment
        )
        wait_until(lambda: manifest.exists() or self.launcher.poll() is not None, 90, "nodes.json")
        assert self.launcher.poll() is None, "celldb dev exited before it wrote nodes.json"
        self.nodes = {node["name"]: node for node in json.loads(manifest.read_text())}

    def stop_nodes(self):
        for name, node in self.nodes.items():
            if node.get("is_paused"):
                self.resume_node(name)
        for child in self.children:
            child.kill()
            child.wait()
        if self.launcher:
            self.launcher.terminate()
            self.launcher.wait()
        self.launcher, self.children, self.nodes = None, [], {}

    def list_nodes(self, pattern):
        return [name for name in self.nodes if re.search(pattern, name)]

    def start_node(self, name):
        # A killed process holds the lock of its data_dir until it has exited.
        if (pidfd := self.nodes[name].pop("killed_pidfd", None)) is not None:
            select.select([pidfd], [], [])
            os.close(pidfd)
        command = [CELLDB, "node", "--config", str(self.config), "--name", name]
        with open(self.directory / "logs" / f"{name}.log", "a") as log:
            child = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        self.children.append(child)
        self.nodes[name]["pid"] = child.pid

    def kill_node(self, name):
        node = self.nodes[name]
        node["killed_pidfd"] = os.pidfd_open(node["pid"])
        os.kill(node["pid"], signal.SIGKILL)
        node["pid"], node["is_paused"] = None, False

    def resume_node(self, name):
        os.kill(self.nodes[name]["pid"], signal.SIGCONT)
        self.nodes[name]["is_paused"] = False

    def kill_cell(self, cell):
        for name in self.list_nodes(f"^{cell}-"):
            self.kill_node(name)

    def start_cell(self, cell, has_empty_disks=False, is_rolled_back=False):
        time.sleep(0.5)
        for name in self.list_nodes(f"^{cell}-"):
            if has_empty_disks:
                shutil.rmtree(self.directory / name, ignore_errors=True)
            self.start_node(name)
        if not is_rolled_back:
            self.require_command("status", "--wait", "60")

    def accept_state(self, cell):
        """Waits until `status` names the operator's command, and runs that."""
        command = f"accept-state --cell {cell}"
        wait_until(lambda: command in self.run_command("status").stderr, 60, "a failed status")
        self.require_command(*command.split())
        self.require_command("status", "--wait", "60")

    def run_command(self, *arguments, timeout=120):
        command = [CELLDB, *arguments, "--config", str(self.config)]
        return subprocess.run(
            command,
            capture_output=True,
            text=True,
            env=self.environment,
            timeout=timeout,
            check=False,
        )

    def require_command(self, *arguments):
        result = self.run_command(*arguments)
        assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
        return result.stdout.strip()

    def create_database(self, name, *options):
        return self.require_command("db", "create", name, *options)

    def get_metric_values(self, metric, pattern="-log-"):
        """Returns the value of `metric` on each running node whose name matches `pattern`."""
        opener, values = urllib.request.build_opener(urllib.request.ProxyHandler({})), []
        for name in self.list_nodes(pattern):
            node = self.nodes[name]
            if node["pid"] is None or node.get("is_paused"):
                continue
            try:
                text = opener.open(f"http://{node['address']}/metrics", timeout=3).read().decode()
            except OSError:
                continue
            values += [
                float(line.split()[-1])
                for line in text.splitlines()
                if re.match(metric + r"[ {]", line)
            ]
        return values

    def wait_until_archived(self, cell="cell1", timeout=60):
        """Returns once the archive of `cell` includes the present, and every database has a base."""
        start_time, pattern = time.time(), f"{cell}-log-"
        wait_until(
            lambda: (
                max(self.get_metric_values("celldb_archive_time_seconds", pattern), default=0)
                > start_time
                and sum(self.get_metric_values("celldb_archive_due_bases", pattern)) == 0
            ),
            timeout,
            f"the archive of {cell}",
        )

    def restore_and_query(self, source, query, *options):
        """Returns the rows of `query` in a restored copy, or None, and the last line of standard error."""
        name = f"copy_{time.time_ns()}"
        result = self.run_command("db", "restore", source, name, *options)
        message = (result.stderr.strip().splitlines() or [""])[-1]
        if result.returncode != 0:
            return None, message
        rows = run_query(result.stdout.strip(), query)
        self.run_command("db", "delete", name)
        return rows, message


def wait_until(condition, timeout, description):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, (
            f"timeout after {timeout} s while waiting for {description}"
        )
        time.sleep(0.2)


def connect(url):
    return psycopg.connect(
        url, autocommit=True, tcp_user_timeout=0, connect_timeout=5, prepare_threshold=None
    )


def execute_statements(url, *statements):
    with connect(url) as connection:
        for statement in statements:
            connection.execute(statement)


def run_query(url, query):
    """Returns the rows of the last statement of `query`, or the text of its error."""
    try:
        with connect(url) as connection:
            cursor = connection.execute(query)
            while cursor.nextset():
                pass
            return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}: {str(error).splitlines()[0]}"


def run_test(test):
    """Exits with 0 if `test` returns True, with 1 if it returns False, and with 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct = test()
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if is_correct else 1)
