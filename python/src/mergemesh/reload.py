"""Makes a vLLM or SGLang server load the output of `pull --follow`, as its `--exec` command.

The server reports the set digest as the version of its weights.
"""

import argparse
import json
import os
import sys
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener


class _ReloadError(Exception):
    pass


class _Server:
    def __init__(self, url: str, timeout_seconds: float) -> None:
        self._url, self._timeout_seconds = url.rstrip("/"), timeout_seconds
        self._headers = {"Content-Type": "application/json"}
        if api_key := os.environ.get("MERGEMESH_SERVER_KEY"):
            self._headers["Authorization"] = f"Bearer {api_key}"

    def post_json(self, route: str, body: object = None) -> Any:
        url, data = self._url + route, b"" if body is None else json.dumps(body).encode()
        # The server reads local files, so no proxy leads to it.
        opener = build_opener(ProxyHandler({}))
        try:
            request = Request(url, data, self._headers)
            with opener.open(request, timeout=self._timeout_seconds) as response:
                return json.loads(response.read() or b"{}")
        except HTTPError as error:
            text = error.read(1000).decode(errors="replace")
            raise _ReloadError(f"POST {url} gave status {error.code}: {text!r}") from error
        except (OSError, HTTPException, ValueError) as error:
            raise _ReloadError(f"POST {url} failed: {error}") from error


def _reload_vllm(server: _Server, directory: str, set_digest: str) -> None:
    """After a failure the server stays paused, since its weights may mix two versions."""
    # The default mode would abort the running requests, and `keep` would finish them with the
    # next version. `wait` refuses new requests, which a second pause with `keep` queues instead.
    drain_route = "/pause?mode=wait&clear_cache=true"
    server.post_json(drain_route)
    try:
        server.post_json("/pause?mode=keep&clear_cache=true")
        call = {"method": "reload_weights", "kwargs": {"weights_path": directory}}
        server.post_json("/collective_rpc", call)
        server.post_json("/update_weight_version", {"new_version": set_digest})
    except _ReloadError:
        # A load balancer repeats a refused request at another server.
        with suppress(_ReloadError):
            server.post_json(drain_route)
        raise
    server.post_json("/resume")


def _reload_sglang(server: _Server, directory: str, set_digest: str) -> None:
    body = {"model_path": directory, "weight_version": set_digest}
    result = server.post_json("/update_weights_from_disk", body)
    if not isinstance(result, dict) or not result.get("success"):
        raise _ReloadError(f"SGLang has not loaded {directory}: {result}")


def _run_hook() -> None:
    reloaders = {"vllm": _reload_vllm, "sglang": _reload_sglang}
    parser = argparse.ArgumentParser("python -m mergemesh.reload", description=__doc__)
    parser.add_argument("server", choices=reloaders)
    parser.add_argument("url", help="the server's URL, without /v1")
    parser.add_argument("--directory", help="the output's path in the server's container")
    parser.add_argument("--timeout-seconds", type=float, default=600, help="of each request")
    options = parser.parse_args()
    try:
        set_digest = os.environ["MERGEMESH_SET_DIGEST"]
        model_path = Path(os.environ["MERGEMESH_MODEL_PATH"]).absolute()
    except KeyError as error:
        parser.error(f"{error} is not set; run this as the --exec command of pull --follow")
    if not model_path.with_name("config.json").exists():
        parser.error(f"{model_path.parent} has no config.json; --output must be a model directory")
    server = _Server(options.url, options.timeout_seconds)
    try:
        reloaders[options.server](server, options.directory or str(model_path.parent), set_digest)
    except _ReloadError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    _run_hook()
