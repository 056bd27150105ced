"""A new ephemeral node refuses a checkpoint of the current round, although the fleet retains the deleted one.

Promise: train-in-rounds.md (only "once the previous round is purged or no longer retained" does a push need
`--parent base`); parents.md.
Trigger: round 1 is folded and deleted without a purge. An ephemeral node joins, and gets the guide's push of round 2.
Expected: it is accepted, as at any member and with commit ea000191.
With the bug: `invalid_payload`, "whose base or folded delta is deleted". `--control` adds a member instead.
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

        def push_checkpoint(pool, node):
            admin.pull(pool, "start")
            model = load_model("start")
            for value in model.parameters():
                value.data += 1e-3 * torch.randn_like(value)
            model.save_pretrained("trained")
            client = mergemesh.Client(get_url(node), token=cluster.create_token("math", "write"))
            client.push(pool, "trained", checkpoint=True, slot="main-run", wait="fleet")

        admin.create_pool("round-1", "original", strategy="average")
        push_checkpoint("round-1", 0)
        admin.fork_pool("round-1", "round-2", fold=True, wait="fleet")
        admin.delete_pool("round-1")
        cluster.nodes.append(3)
        cluster.node_flags = [] if is_control else ["--ephemeral"]
        cluster.start_nodes([3])
        assert wait_until(lambda: is_ready(get_url(3)), 60)
        time.sleep(10)
        try:
            push_checkpoint("round-2", 3)
        except mergemesh.InvalidInputError as error:
            return [str(error)]
        return []


run_script(run_test)
