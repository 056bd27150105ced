"""A client works in a process that forks, as a DataLoader does."""

import multiprocessing
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import numpy
import pytest

from product import TIMEOUT_SECONDS, create_client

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
