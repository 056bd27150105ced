"""Commands of several writes, whose partition heals between the last write and the wait."""

import json
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest

import mergemesh
from product import create_client, wait_until
from relayed_cluster import create_relayed_cluster

FIRST_SIDE = [0, 1, 2]


class ProxyHandler(BaseHTTPRequestHandler):
    """Forwards to node 0, heals the partition before a wait, and splits each team plan in two."""

    def forward_request(self):
        cluster = self.server.cluster
        if "/wait?" in self.path:
            cluster.set_partition([])
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        response = cluster.nodes[0].http.request(
            self.command, self.path, content=body, headers=dict(self.headers), timeout=None
        )
        content = response.content
        if self.command == "GET" and "/teams/" in self.path and response.is_success:
            content = json.dumps(split_plan(response.json())).encode()
        with suppress(ConnectionError):
            self.send_response(response.status_code)
            for name, value in response.headers.items():
                if name not in {"content-length", "content-encoding", "transfer-encoding"}:
                    self.send_header(name, value)
            self.send_header("content-length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

    do_GET = do_POST = do_PUT = do_DELETE = forward_request  # noqa: N815


def split_plan(plan):
    """Give the highest id a second plan, as a node does beyond 5,000 contributions."""
    *first_ids, last_id = sorted(plan["contribution_ids"])
    next_plans = [{**plan, "contribution_ids": [last_id]}]
    return {**plan, "contribution_ids": first_ids, "omitted_count": 1, "next_plans": next_plans}


@contextmanager
def create_proxied_client(cluster):
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.cluster = cluster
        threading.Thread(target=server.serve_forever).start()
        try:
            yield mergemesh.Client(f"http://127.0.0.1:{server.server_port}", cluster.admin_token)
        finally:
            server.shutdown()


@pytest.fixture
def relayed_cluster(tmp_path):
    with create_relayed_cluster(tmp_path, 6) as cluster:
        cluster.start_nodes(range(6))
        cluster.wait_until_serving("/readyz")
        base = {"weight": np.zeros(8, np.float32)}
        create_client(cluster.nodes[0]).create_pool("chat", base, strategy="task_arithmetic")
        yield cluster


def push_delta(client, value, **options):
    delta = {"weight": np.full(8, value, np.float32)}
    return client.push("chat", delta, force=True, **options).contribution_id


@pytest.mark.parametrize("plan_index", [0, 1])
def test_a_team_removal_fails_its_wait_if_any_plan_has_lost(relayed_cluster, plan_index):
    far = create_client(relayed_cluster.nodes[3])
    slots = {push_delta(far, it, slot=f"run-{it}", wait="fleet"): f"run-{it}" for it in (1, 2)}
    lost_id = sorted(slots)[plan_index]
    relayed_cluster.set_partition(FIRST_SIDE)
    push_delta(far, 4, slot=slots[lost_id])
    with (
        create_proxied_client(relayed_cluster) as near,
        pytest.raises(mergemesh.MergemeshError, match=f"{lost_id} has lost"),
    ):
        near.deactivate_team("chat", "admin", wait="fleet")


def test_a_channel_update_names_the_version_that_has_won(relayed_cluster):
    far = create_client(relayed_cluster.nodes[3])
    _, harmful_id = (push_delta(far, it, wait="fleet") for it in (1, 2))
    far.promote("chat", "production")
    wait_until(lambda: create_client(relayed_cluster.nodes[0]).list_channels("chat"), bool)
    relayed_cluster.set_partition(FIRST_SIDE)
    far.deactivate("chat", harmful_id, wait="node")
    for value in 4, 8:
        push_delta(far, value, wait="node")
        winning_digest = far.promote("chat", "production").set_digest
    with create_proxied_client(relayed_cluster) as near:
        result = near.retract("chat", harmful_id, update_channels=True, wait="fleet")
    assert far.list_channels("chat")[0].set_digest == winning_digest
    assert [move.set_digest for move in result.moved_channels] == [winning_digest]
