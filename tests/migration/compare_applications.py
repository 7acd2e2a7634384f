#!/usr/bin/env python3
"""Runs the programs in tests/applications on PostgreSQL and on celldb, and compares their output.

They need Ruby with ActiveRecord, Node.js with npm, and procrastinate.
"""

import sys
from collections.abc import Callable
from urllib.parse import urlsplit

from compare_migration import (
    DIRECTORY,
    Servers,
    compare_outputs,
    create_argument_parser,
    run_command,
)

APPLICATION_DIRECTORY = DIRECTORY.parent / "applications"
BUILD_DIRECTORY = DIRECTORY.parents[1] / "target" / "applications"
# The command that takes each file and a URL.
COMMANDS = {
    "active_record.rb": ["ruby"],
    "drizzle.js": ["node"],
    "job_queue.py": [sys.executable],
    "sequelize.js": ["node"],
    "sqlx/Cargo.toml": ["cargo", "run", "-q", f"--target-dir={BUILD_DIRECTORY}", "--manifest-path"],
    "typeorm.js": ["node"],
}


def create_scenario(file_name: str) -> Callable[[Servers, str], str]:
    def run_application(_: Servers, url: str) -> str:
        # Most of these libraries cannot parse a list of hosts.
        parts = urlsplit(url)
        url = parts._replace(netloc=parts.netloc.split(",")[0]).geturl()
        return run_command(*COMMANDS[file_name], APPLICATION_DIRECTORY / file_name, url)

    run_application.__name__ = file_name
    return run_application


def main() -> int:
    servers = Servers(**vars(create_argument_parser(__doc__).parse_args()))
    run_command("npm", "ci", "--silent", "--prefix", APPLICATION_DIRECTORY)
    results = [compare_outputs(servers, create_scenario(name)) for name in COMMANDS]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
