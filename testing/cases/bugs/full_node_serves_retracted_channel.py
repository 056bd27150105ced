"""A node without room for a channel's new model serves the old one, which has a retracted contribution.

Trigger: the disk of one of 4 nodes is full during `retract --update-channels --wait fleet` through another node.
Expected: the wait fails and names that node, also when it is repeated. Neither its reads nor its events give
the channel's old version. Once it has room, the wait succeeds and it serves the new version.
With the bug: the wait succeeds, and the node serves the old version. Control: its disk has room.
"""

from storage_support import *

FULL_NODE = 3
ELEMENT_COUNTS = {"weight": MIB}


def check_channel(is_control):
    with DiskCluster(4) as cluster:
        cluster.mount_disk(FULL_NODE, "tmpfs", 120)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=average", create_random_tensors(0, ELEMENT_COUNTS, 1))

        def push_delta(seed):
            payload = create_random_tensors(seed, ELEMENT_COUNTS)
            return cluster.send_write(0, "POST", "/v1/pools/lab/contributions", payload)["contribution_id"]

        def get_channel(node):
            return cluster.send_request(node, "GET", "/v1/pools/lab/channels/production").body

        def read_digest():
            response = cluster.send_request(FULL_NODE, "GET", "/v1/pools/lab/manifest?version=production")
            return response.body["set_digest"] if response.status == 200 else response.code

        def retract_contribution(timeout):
            flags = ["--update-channels", "--wait", "fleet", "--wait-timeout", timeout]
            result = cluster.run_client([0], "retract", "lab", ids[0], *flags)
            print(result.returncode, result.stderr)
            return result

        ids = [push_delta(1), push_delta(2)]
        cluster.wait_for_set(cluster.nodes, set(ids), "lab")
        assert cluster.run_client([0], "promote", "lab", "production").returncode == 0
        assert wait_until(lambda: get_channel(FULL_NODE).get("state") == "live")
        old_digest = get_channel(0)["set_digest"]
        # The channel's new version must differ from `latest`.
        ids.append(push_delta(3))
        cluster.wait_for_set(cluster.nodes, set(ids), "lab")
        if not is_control:
            cluster.fill_disk(FULL_NODE, 0)
            results = [retract_contribution("5s") for _ in range(2)]
            new_digest = get_channel(0)["set_digest"]
            assert new_digest != old_digest, "the channel has not moved"
            assert wait_until(lambda: get_channel(FULL_NODE).get("set_digest") == new_digest)
            assert get_channel(FULL_NODE)["state"] == "pending", "the model has fit"
            url = f"http://127.0.2.{FULL_NODE + 1}:{HTTP_PORT}"
            command = [BINARY, "watch", "lab", "--channel", "production", "--json", "--url", url]
            with subprocess.Popen([*command, "--token", cluster.token], stdout=subprocess.PIPE) as watcher:
                try:
                    event_digest = json.loads(watcher.stdout.readline())["set_digest"]
                finally:
                    watcher.kill()
            model = cluster.send_request(FULL_NODE, "GET", "/v1/pools/lab/model?version=production", timeout=60)
            print("model:", model.status, model.code)
            checks = {
                "wait fails": all(result.returncode != 0 for result in results),
                "wait names the node": all(f"127.0.1.{FULL_NODE + 1}:" in result.stderr for result in results),
                "read has moved": read_digest() == new_digest,
                "model has moved": model.status != 200 or model.headers["x-set-digest"] == new_digest,
                "event has moved": event_digest == new_digest,
            }
            print(checks)
            if not all(checks.values()):
                return True
            (cluster.get_data_directory(FULL_NODE) / "filler").unlink()
        if retract_contribution("90s").returncode != 0:
            return True
        return read_digest() != get_channel(0)["set_digest"] or read_digest() == old_digest


run_check(check_channel)
