"""The hooks of `pull --follow`, against mocks of the routes of vLLM and SGLang."""

import json
import shlex
import subprocess
import sys
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from mergemesh._pretrained import read_set_digest
from product import BINARY_PATH, REPOSITORY_ROOT, create_client, create_environment, wait_until
from small_models import build_model, perturb_parameters

DRAIN_ROUTE = "/pause?mode=wait&clear_cache=true"


class MockHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])) or "null")
        assert self.headers["Authorization"] == "Bearer secret"
        status, result = self.server.handle_call(self.path, body)
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(json.dumps(result).encode())


class MockServer(HTTPServer):
    """Its first load fails. `states` has the label and the weights' digest whenever it serves."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), MockHandler)
        self.label = self.loaded_digest = None
        self.states, self.is_paused, self.load_count = [], False, 0
        self.model_name, self.refuses_requests = "served", False
        self.calls = []

    def load_weights(self, directory):
        assert Path(directory).is_absolute() or directory == "served"
        self.load_count += 1
        self.loaded_digest = read_set_digest(Path(directory)) if self.load_count > 1 else "mixed"
        return self.load_count > 1

    def handle_call(self, route, body):
        self.calls.append((route, self.refuses_requests))
        if route == "/update_weights_from_disk":
            if not self.load_weights(body["model_path"]):
                return 200, {"success": False, "message": "out of memory"}
            # SGLang also replaces the value of --served-model-name with the path.
            self.label, self.model_name = body["weight_version"], body["model_path"]
        elif route in (DRAIN_ROUTE, "/pause?mode=keep&clear_cache=true", "/resume"):
            self.is_paused = route != "/resume"
            # vLLM answers new requests with 503 while its last pause has mode=wait.
            self.refuses_requests = route == DRAIN_ROUTE
        elif route == "/collective_rpc" and body["method"] == "reload_weights":
            if not self.load_weights(body["kwargs"]["weights_path"]):
                return 500, {"error": "out of memory"}
        elif route == "/update_weight_version":
            self.label = body["new_version"]
        else:
            return 404, {}
        if not self.is_paused:
            self.states.append((self.label, self.loaded_digest))
        return 200, {"success": True}


@contextmanager
def start_mock():
    with MockServer() as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.mark.parametrize("name", ["vllm", "sglang"])
def test_a_server_gets_each_version_with_its_digest(cluster, tmp_path, name):
    node, pool, model = cluster.nodes[0], f"reload-{name}", build_model()
    client = create_client(node)
    model.save_pretrained(tmp_path / "base")
    client.create_pool(pool, tmp_path / "base", strategy="average")
    environment = create_environment() | {
        "MERGEMESH_URL": node.url,
        "MERGEMESH_TOKEN": node.admin_token,
        "MERGEMESH_SERVER_KEY": "secret",
        "PYTHONPATH": str(REPOSITORY_ROOT / "python/src"),
    }
    with start_mock() as server:
        url = f"http://127.0.0.1:{server.server_port}"
        hook = shlex.join([sys.executable, "-m", "mergemesh.reload", name, url])
        command = [BINARY_PATH, "pull", pool, "--output=served", "--follow", "--exec", hook]
        pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
        with subprocess.Popen(command, cwd=tmp_path, env=environment, **pipes) as follower:
            try:
                digests = [client.get_version(pool).set_digest]
                wait_until(lambda: server.states, bool)
                client.push(
                    pool, perturb_parameters(model).state_dict(), checkpoint=True, wait="node"
                )
                digests.append(client.get_version(pool).set_digest)
                wait_until(lambda: len(server.states), lambda count: count >= 2)
            finally:
                follower.terminate()
            assert b"out of memory" in follower.stderr.read()
    assert server.states == [(digest, digest) for digest in digests]


def run_hook(name, directory, *options, is_failing=False):
    """Return the mock after one run of the hook `name`."""
    build_model().save_pretrained(directory)
    environment = create_environment() | {
        "MERGEMESH_SET_DIGEST": "0" * 64,
        "MERGEMESH_MODEL_PATH": str(directory / "model.safetensors"),
        "MERGEMESH_SERVER_KEY": "secret",
        "PYTHONPATH": str(REPOSITORY_ROOT / "python/src"),
    }
    with start_mock() as server:
        server.load_count = int(not is_failing)
        url = f"http://127.0.0.1:{server.server_port}"
        command = [sys.executable, "-m", "mergemesh.reload", name, url, *options]
        assert subprocess.run(command, env=environment, check=False).returncode == is_failing
    return server


def test_vllm_finishes_its_requests_and_queues_new_ones_during_the_load(tmp_path):
    calls = run_hook("vllm", tmp_path).calls
    assert calls[0] == (DRAIN_ROUTE, False)
    assert [route for route, refuses_requests in calls if refuses_requests] == [
        "/pause?mode=keep&clear_cache=true"
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it refuses them during the drain")
def test_vllm_refuses_no_request_during_a_reload(tmp_path):
    assert not any(refuses_requests for _, refuses_requests in run_hook("vllm", tmp_path).calls)


def test_vllm_refuses_requests_after_a_failed_load(tmp_path):
    assert run_hook("vllm", tmp_path, is_failing=True).refuses_requests


def test_sglang_keeps_a_served_model_name_that_is_its_directory(tmp_path):
    assert run_hook("sglang", tmp_path, "--directory=served").model_name == "served"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reload sets it to the path")
def test_sglang_keeps_its_served_model_name(tmp_path):
    assert run_hook("sglang", tmp_path).model_name == "served"
