"""A run with `PushCallback(parent="base")` fails for a folded payload that its push does not need.

Promise: parents.md (`--parent base` accepts a checkpoint although nothing can be compared).
Trigger: round 1 is folded and deleted. A run of round 2 changes its weights before the training, and declares
`parent="base"`. It pushes through a new ephemeral node, whose link needs longer for the team's folded payload than the
client's retry timeout: here 1.3 MB at 20 kB/s, as for a payload above 4 GB at 1 Gbit/s.
Expected: the push is accepted, as with release 3e43869e.
With the bug: `catching_up`, with the advice to give `--parent`. `--control` does not delete round 1.
"""

import urllib.request

from training_support import *


def is_ready(url):
    with contextlib.suppress(OSError):
        return urllib.request.urlopen(f"{url}/readyz", timeout=5).status == 200


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import torch
        from mergemesh.trainer import PushCallback

        token = cluster.create_token("math", "write")
        admin.create_pool("round-1", "original", strategy="average")
        run_trainer(load_model("original"), "first", [], 2, 0)
        client = mergemesh.Client(token=token)
        client.push("round-1", "first/checkpoint-2", checkpoint=True, slot="run", parent="base", wait="fleet")
        admin.fork_pool("round-1", "round-2", fold=True, wait="fleet")
        if not is_control:
            admin.delete_pool("round-1")
        admin.pull("round-2", "start")
        cluster.nodes.append(3)
        cluster.node_flags = ["--ephemeral"]
        cluster.start_nodes([3])
        assert wait_until(lambda: is_ready(get_url(3)), 60)
        time.sleep(5)
        rule = "ip daddr 127.0.1.4 ip length > 1200 limit rate over 20 kbytes/second burst 64 kbytes drop"
        subprocess.run("ip link set lo mtu 1500".split(), check=True)
        cluster.set_firewall_rules([rule])
        model = load_model("start")
        for value in model.parameters():
            value.data += 1e-3 * torch.randn_like(value)
        callback = PushCallback("round-2", "run", client=mergemesh.Client(get_url(3), token=token), parent="base")
        start_time = get_time()
        try:
            run_trainer(model, "second", [callback], 2, 1, learning_rate=1e-5)
        except mergemesh.MergemeshError as error:
            return [f"after {get_time() - start_time:.0f} s: {error}"]
        print(f"{callback.results} after {get_time() - start_time:.0f} s")
        return []


run_script(run_test)
