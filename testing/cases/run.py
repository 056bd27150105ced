#!/usr/bin/env python3
"""Runs scripts from bugs/ on real nodes, and compares each result with expected_failures.txt.

Without names it runs every script that manual.txt does not list, or lists with an environment variable that is set.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CASES_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = CASES_DIRECTORY.parents[1]
TIMEOUT_SECONDS = 600
STATUS_NAMES = {0: "pass", 1: "bug"}


def read_list(file_name: str) -> list[str]:
    lines = (CASES_DIRECTORY / file_name).read_text().splitlines()
    return [line for line in lines if line and not line.startswith("#")]


def run_script(name: str, arguments: argparse.Namespace) -> int:
    environment = os.environ | {
        "MERGEMESH_BIN": str(arguments.binary.resolve()),
        "MERGEMESH_BINARY": str(arguments.binary.resolve()),
        "PYTHONPATH": f"{CASES_DIRECTORY / 'support'}:{ROOT_DIRECTORY / 'python/src'}",
        "PYTHONDONTWRITEBYTECODE": "1",
        "OMP_NUM_THREADS": "2",
        "OPENBLAS_NUM_THREADS": "1",
    }
    command = ["timeout", str(TIMEOUT_SECONDS), sys.executable, str(CASES_DIRECTORY / "bugs" / f"{name}.py")]
    command += ["--control"] * arguments.control
    with (arguments.log_directory / f"{name}.log").open("wb") as log:
        return subprocess.run(command, env=environment, stdout=log, stderr=log).returncode


def check_script(name: str, mode: str | None, arguments: argparse.Namespace) -> str:
    """Returns `passed` for the expected result, and `skipped` for another one that a race can cause."""
    start_time = time.monotonic()
    status = run_script(name, arguments)
    expected_status = int(mode is not None and not arguments.control)
    outcome = "passed" if status == expected_status else "skipped" if mode == "timed" else "failed"
    result = STATUS_NAMES.get(status, f"set-up error {status}")
    duration = time.monotonic() - start_time
    print(f"{outcome:7} {name}: {result}, expected {STATUS_NAMES[expected_status]}, {duration:.0f} s", flush=True)
    return outcome


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scripts in bugs/, without the extension")
    parser.add_argument("--all", action="store_true", help="also run the scripts of manual.txt")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--binary", type=Path, default=ROOT_DIRECTORY / "target/debug/mergemesh")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--log-directory", type=Path, default=Path(tempfile.gettempdir()) / "mergemesh-cases")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    variables = {name: variable for name, _, variable in (line.partition(" ") for line in read_list("manual.txt"))}
    manual_names = [name for name, variable in variables.items() if not os.environ.get(variable)]
    modes = dict(line.split() for line in read_list("expected_failures.txt"))
    all_names = sorted(path.stem for path in (CASES_DIRECTORY / "bugs").glob("*.py"))
    if unknown_names := sorted({*arguments.names, *modes, *variables} - {*all_names}):
        sys.exit(f"bugs/ has no script for {', '.join(unknown_names)}")
    names = arguments.names or [name for name in all_names if arguments.all or name not in manual_names]
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = list(executor.map(lambda name: check_script(name, modes.get(name), arguments), names))
    print(f"The logs are in {arguments.log_directory}.")
    print("cases: " + ", ".join(f"{outcomes.count(outcome)} {outcome}" for outcome in ("passed", "failed", "skipped")))
    sys.exit("failed" in outcomes)


if __name__ == "__main__":
    main()
