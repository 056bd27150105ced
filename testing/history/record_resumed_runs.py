"""Kills `Trainer` jobs, changes their pool, and resumes them. Needs torch, transformers and the Python client."""

from __future__ import annotations

import itertools
import json
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any

from cluster import BINARY
from history_types import Entry
from record_conflicts import ADMIN, SetupError

if TYPE_CHECKING:
    from record_history import Recorder

INTERVENTIONS = ["rollback", "fold", "deactivate", "none", "retract", "replace_pool"]


class TrainingClient:
    def __init__(self, recorder: Recorder) -> None:
        self.recorder, self.generator = recorder, random.Random(f"{recorder.options.seed}-training")
        self.directory = recorder.fleet.directory / "training"
        self.directory.mkdir()
        with open(self.directory / "errors.log", "wb") as log:
            command = [sys.executable, Path(__file__).with_name("training_job.py")]
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )
        recorder.fleet.client_processes.append(self.process)

    def run_job(self, team: str, **job: Any) -> Entry:
        recorder = self.recorder
        environment = {
            "MERGEMESH_URL": recorder.fleet.get_urls(self.generator.sample(recorder.persistent_nodes, 3)),
            "MERGEMESH_TOKEN": recorder.tokens[team],
            "MERGEMESH_BINARY": BINARY,
            "MERGEMESH_CACHE_DIR": str(self.directory / "cache"),
        }
        job = {
            "environment": environment,
            "seed": self.generator.randrange(1 << 30),
            "step_count": 4,
            "is_killed": False,
            "is_resumed": False,
        } | job
        print(json.dumps(job, default=str), file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        assert line, f"training_job.py has exited: {(self.directory / 'errors.log').read_text()[-600:]}"
        return json.loads(line)

    def run_checked(self, team: str, *arguments: Any) -> Entry:
        for _ in range(8):
            command = self.recorder.run_command(
                self.generator.sample(self.recorder.persistent_nodes, 3), list(arguments), team, "training"
            )
            if command["status"] == 0:
                return command["body"]
            time.sleep(1)
        raise SetupError(f"{arguments} gave {command['code']}: {command['message']}")

    def list_live_ids(self, pool: str) -> list[str]:
        for node in self.generator.sample(self.recorder.persistent_nodes, len(self.recorder.persistent_nodes)):
            listing = self.recorder.read_json(node, f"/v1/pools/{pool}/contributions", 10, {"X-Synchronize": "read"})
            if "error" not in listing:
                return sorted(
                    entry["contribution_id"]
                    for entry in listing["contributions"]
                    if entry["state"] in ("live", "pending")
                )
        raise SetupError(f"no node lists the contributions of {pool}")

    def record_run(self, number: int, intervention: str) -> None:
        pool, model, output, start = (
            f"run-{number}",
            self.directory / "base",
            self.directory / f"run-{number}",
            self.recorder.get_offset(),
        )
        self.run_checked(ADMIN, "pool", "create", pool, "--base", model, "--strategy", "average")
        self.run_checked(ADMIN, "pin", pool, "empty")
        is_new_base = intervention in ("fold", "replace_pool")
        result = self.run_job("alpha", pool=pool, model=model, output=output, is_killed=not is_new_base)
        if result["status"] != (0 if is_new_base else -9):
            raise SetupError(f"the first job of {pool} gave {result}")
        if is_new_base:
            self.run_job("beta", pool=pool, model=model, output=output.with_suffix(".other"))
            model = output.with_suffix(".start")
            self.run_checked(ADMIN, "pin", pool, "end")
            if intervention == "fold":
                self.run_checked(ADMIN, "pool", "fork", pool, pool := f"{pool}-next", "--fold", "--version", "end")
            else:
                self.run_checked(ADMIN, "pull", pool, "--version", "end", "--output", f"{output}.end/")
                self.run_checked(ADMIN, "pool", "delete", pool)
                self.run_checked(ADMIN, "pool", "create", pool, "--base", f"{output}.end", "--strategy", "average")
            self.run_checked(ADMIN, "pull", pool, "--output", f"{model}/")
        elif intervention != "none":
            push = self.run_checked(
                "alpha", "push", pool, output / "checkpoint-4", "--checkpoint", "--slot", "run", "--parent", "base"
            )
            self.run_checked(
                ADMIN if intervention == "rollback" else "alpha",
                intervention,
                pool,
                "empty" if intervention == "rollback" else push["contribution_id"],
            )
        before = self.list_live_ids(pool)
        result = self.run_job(
            "alpha", pool=pool, model=model, output=output, is_resumed=True, step_count=6 if is_new_base else 4
        )
        self.recorder.log_entry(
            "resumed_run",
            pool=pool,
            start=start,
            intervention=intervention,
            before=before,
            after=self.list_live_ids(pool),
            **result,
        )

    def run_loop(self) -> None:
        result = self.run_job("alpha", model=self.directory / "base")
        assert result["status"] == 0, f"cannot create the base model: {result}"
        for number, intervention in enumerate(itertools.cycle(INTERVENTIONS)):
            if not self.recorder.wait_for_turn():
                return
            try:
                self.record_run(number, intervention)
            except SetupError as error:
                self.recorder.log_entry("skipped_scenario", name="resumed_run", message=str(error))
