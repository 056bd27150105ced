"""What a `PushCallback` does with the checkpoints and the files of earlier runs."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import mergemesh
import test_training
from mergemesh.trainer import PushCallback
from product import REPOSITORY_ROOT, wait_until
from test_training import StepCallback, create_trainer, load_model

client, pool = test_training.client, test_training.pool

KILLED_JOB = """
import pathlib, mergemesh
from mergemesh._run_directory import RunDirectory
directory = RunDirectory(pathlib.Path("run"))
(directory.create_subdirectory() / "model.safetensors").touch()
with directory.share_lock():
    mergemesh.Client().list_pools()
"""


def list_hidden_weights():
    return set(Path("run").glob(".mergemesh-*/**/*.safetensors"))


def test_deletes_the_files_of_a_killed_run_once_its_push_process_has_exited(client, pool):
    # This binary kills its caller, and runs until it is deleted.
    binary_path = Path("binary").absolute()
    binary_path.write_text(
        "#!/bin/sh\nkill -9 $PPID\nfor _ in $(seq 1200); do [ -e $0 ] || exit; sleep 0.1; done\n"
    )
    binary_path.chmod(0o755)
    variables = {"MERGEMESH_BINARY": binary_path, "PYTHONPATH": REPOSITORY_ROOT / "python/src"}
    job = subprocess.run([sys.executable, "-c", KILLED_JOB], env=os.environ | variables)
    assert job.returncode == -9

    def run_job():
        callback = PushCallback(pool, "run", client=client)
        create_trainer(load_model(), callback, max_steps=1).train()
        return list_hidden_weights()

    assert run_job()
    binary_path.unlink()
    wait_until(run_job, set().__eq__)
    assert not list(Path("run").glob(".mergemesh-*"))


def test_keeps_the_files_of_a_running_callback(client, pool):
    client.pull(pool, "start")
    callbacks = [PushCallback(pool, slot, client=client, parent="start") for slot in "ab"]
    create_trainer(load_model("start"), *callbacks).train()
    assert [list(callback.results) for callback in callbacks] == [[2, 4], [2, 4]]
