#!/usr/bin/env python3
"""Removes each rule of rules.toml in turn, in a copy of the workspace, and runs the tests.

Prints one Markdown table row per rule. Exits with status 1 if the tests pass without some rule, or
if a patch no longer applies or compiles. Arguments select the rules whose names contain them.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

WORKSPACE = Path(__file__).resolve().parents[3]
TEST_TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class Rule:
    name: str
    file: str
    old: str
    new: str

    def get_test_selection(self) -> str:
        """Returns the package whose tests must notice the removal, and any filter for them."""
        crate = self.file.partition("/")[0]
        if crate in ("engine", "transaction"):
            return "celldb-session concurrency::"
        return "celldb-storage" if crate == "storage" else "celldb-simulator"


def load_rules() -> list[Rule]:
    with Path(__file__).with_name("rules.toml").open("rb") as file:
        return [Rule(**entry) for entry in tomllib.load(file)["rule"]]


def apply_patch(source: str, rule: Rule) -> str:
    """Replaces the one occurrence of rule.old, ignoring whitespace so that formatting may change."""
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", rule.old)))
    patched, match_count = re.subn(pattern, lambda _: rule.new, source)
    if match_count != 1:
        raise ValueError(f"the patch matches {match_count} times in {rule.file}")
    return patched


def list_failed_tests(workspace: Path, selection: str) -> list[str]:
    command = ["cargo", "test", "--package", *selection.split(), "--tests", "--no-fail-fast"]
    # That test fails for every patch.
    command += ["--", "--skip", "each_mutation_pattern_matches_once"]
    with subprocess.Popen(
        command,
        cwd=workspace,
        env=os.environ | {"RUST_BACKTRACE": "0"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    ) as process:
        try:
            output, _ = process.communicate(timeout=TEST_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            output, _ = process.communicate()
    failed_tests = re.findall(r"^test (?:\w+::)*(\w+) \.\.\. FAILED$", output, re.MULTILINE)
    if process.returncode != 0 and not failed_tests:
        raise ValueError(f"cargo failed without a failed test:\n{output[-2000:]}")
    return failed_tests


def check_rule(workspace: Path, rule: Rule) -> list[str]:
    path = workspace / "crates" / rule.file
    source = path.read_text()
    try:
        path.write_text(apply_patch(source, rule))
        return list_failed_tests(workspace, rule.get_test_selection())
    finally:
        path.write_text(source)


def describe_failures(failed_tests: list[str]) -> str:
    """Returns the columns: random seeds, model check, and the first of the other failed tests."""
    columns = []
    for prefix in ("passes_seeds_", "checks_"):
        columns.append("yes" if any(test.startswith(prefix) for test in failed_tests) else "")
        failed_tests = sorted(test for test in failed_tests if not test.startswith(prefix))
    others = f" and {len(failed_tests) - 1} more" if len(failed_tests) > 1 else ""
    return " | ".join([*columns, f"`{failed_tests[0]}`{others}" if failed_tests else ""])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("filters", nargs="*", default=[""])
    filters = parser.parse_args().filters
    rules = [rule for rule in load_rules() if any(text in rule.name for text in filters)]
    exit_status = 0
    with tempfile.TemporaryDirectory() as directory:
        workspace = Path(directory)
        shutil.copytree(WORKSPACE / "crates", workspace / "crates")
        for name in ("Cargo.toml", "Cargo.lock"):
            shutil.copy(WORKSPACE / name, workspace)
        for selection in {rule.get_test_selection() for rule in rules}:
            if failed_tests := list_failed_tests(workspace, selection):
                sys.exit(f"tests fail without any patch: {failed_tests}")
        print("| Removed rule | Fixed seeds fail | Model check fails | Other failed tests |")
        print("|---|---|---|---|")
        for rule in rules:
            try:
                failed_tests = check_rule(workspace, rule)
                result = describe_failures(failed_tests) if failed_tests else "| | NOT DETECTED"
            except ValueError as error:
                failed_tests, result = [], f"| | ERROR: {error}"
            print(f"| {rule.name} | {result} |", flush=True)
            exit_status |= not failed_tests
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
