"""A client works in a process that forks, as a DataLoader does."""

import multiprocessing
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import numpy
import pytest
import torch

import mergemesh
from product import TIMEOUT_SECONDS, create_client, wait_until

FORK_TIMEOUT_SECONDS = 1

pytestmark = pytest.mark.filterwarnings("ignore:.*fork")


@contextmanager
def provide_worker():
    """Yield a forked process, not yet started, which runs until the context ends."""
    worker = multiprocessing.get_context("fork").Process(target=threading.Event().wait)
    try:
        yield worker
    finally:
        if worker.pid is not None:
            worker.kill()
            worker.join()


def test_a_fork_during_a_spawn_does_not_block_the_call(cluster, monkeypatch):
    client, fork_exec = create_client(cluster.nodes[0]), subprocess._fork_exec
    with ThreadPoolExecutor() as executor, provide_worker() as worker:
        thread = threading.Thread(target=worker.start)

        def fork_before_spawn(*arguments):
            thread.start()
            thread.join(FORK_TIMEOUT_SECONDS)
            return fork_exec(*arguments)

        monkeypatch.setattr(subprocess, "_fork_exec", fork_before_spawn)
        executor.submit(client.get_status).result(TIMEOUT_SECONDS)
        thread.join()
        assert worker.is_alive()


def test_a_forked_process_can_call_a_client(cluster):
    client = create_client(cluster.nodes[0])

    def call_from_thread():
        ThreadPoolExecutor().submit(client.get_status).result(TIMEOUT_SECONDS)

    worker = multiprocessing.get_context("fork").Process(target=call_from_thread)
    worker.start()
    worker.join()
    assert worker.exitcode == os.EX_OK


def test_closes_a_follower_whose_stdin_a_fork_has_inherited(cluster, tmp_path):
    client = create_client(cluster.nodes[0])
    client.create_pool("forked-follower", {"weight": numpy.ones(4, "f4")}, strategy="average")
    updates = client.follow("forked-follower", tmp_path / "model.safetensors")
    with closing(updates), ThreadPoolExecutor() as executor, provide_worker() as worker:
        next(updates)
        worker.start()
        executor.submit(updates.close).result(TIMEOUT_SECONDS)


def test_a_fork_that_closes_its_copy_of_a_follower_does_not_stop_it(cluster, tmp_path):
    client = create_client(cluster.nodes[0])
    client.create_pool("copied-follower", {"weight": numpy.ones(4, "f4")}, strategy="average")
    with closing(client.follow("copied-follower", tmp_path / "model.safetensors")) as updates:
        first = next(updates)
        worker = multiprocessing.get_context("fork").Process(target=updates.close)
        worker.start()
        worker.join()
        client.push("copied-follower", {"weight": numpy.full(4, 0.01, "f4")})
        assert next(updates).set_digest != first.set_digest


@pytest.mark.parametrize("cause", ["refusal", "close"])
def test_a_fork_does_not_delay_the_stop_of_a_live_model(cluster, cause):
    client, pool = create_client(cluster.nodes[0]), f"forked-{cause}"
    model = torch.nn.Linear(4, 4)
    client.create_pool(pool, model.state_dict(), strategy="average")
    with (
        client.follow_model(pool, model) as follower,
        ThreadPoolExecutor() as executor,
        provide_worker() as worker,
    ):
        worker.start()
        with follower.hold_version() as version:
            client.push(pool, {"bias": torch.full([4], 0.01)})
            wait_until(lambda: follower._is_switching, bool)
            if cause == "close":
                executor.submit(follower.close).result(TIMEOUT_SECONDS)
            else:
                model.double()
        if cause == "refusal":
            assert isinstance(wait_until(lambda: follower.error, bool), mergemesh.InvalidInputError)
        with follower.hold_version() as last_version:
            assert last_version == version
