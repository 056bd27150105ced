"""A rolling upgrade from e6447fa, without a fault, empties a slot on every upgraded node.

Trigger: 5 of 9 nodes are upgraded and ready. The sixth is restarted while it receives an acknowledged 16 MB push of
the old side over 50 Mbit/s. The rollout is the loop of fleet.md, which waits for /readyz and has no pause.
Expected: the upgraded nodes serve the slot's previous contribution until they get the new one, as with no transfer
at the restart (--control).
With the bug: the sixth node is not ready for 20 s, which holds the loop. Then the upgraded nodes serve a model with
neither contribution.
"""

from recovery_support import *

PREVIOUS_BINARY = os.environ["MERGEMESH_PREVIOUS_BIN"]


def create_payload(seed):
    return encode_tensors({"weight": np.random.default_rng(seed).standard_normal(4 << 20, "f4")})


def check_upgrade(is_control):
    with RecoveryCluster(9, region_count=1) as cluster:
        push = lambda seed: cluster.send_write(8, "POST", "/v1/pools/chat/contributions?slot=run", create_payload(seed))

        def upgrade_node(node):
            cluster.kill_nodes([node], signal.SIGTERM)
            cluster.start_nodes([node])
            assert wait_until(
                lambda: (
                    cluster.is_ready(node)
                    or (
                        "MERGEMESH_PREVIOUS_BIN" in os.environ
                        and 2 * (node + 1) < len(cluster.nodes)
                        and "not caught up" in str(cluster.send_request(node, "GET", "/readyz").body)
                    )
                ),
                60,
                1,
            )

        cluster.start_release(cluster.nodes, PREVIOUS_BINARY)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(8, "PUT", "/v1/pools/chat?strategy=average", create_payload(0))
        cluster.wait_for_set(cluster.nodes, set())
        empty_digest = cluster.get_digest(0, "chat")
        names = {push(1)["contribution_id"]: "previous"}
        cluster.wait_for_set(cluster.nodes, set(names))
        previous_digest = cluster.get_digest(0, "chat")
        for node in range(5):
            upgrade_node(node)
        cluster.wait_until_ready(range(5))
        cluster.limit_link(5, 50)
        new_id = push(2)["contribution_id"]
        names[new_id] = "new"
        assert wait_until(lambda: new_id in cluster.list_contributions(5))
        if is_control:
            cluster.wait_for_set([5], {new_id})
        else:
            assert cluster.list_contributions(5)[new_id]["state"] == "pending", "the transfer ended before the restart"
        start_time, states, has_ended = get_time(), [], threading.Event()

        def record_states():
            while not has_ended.wait(0.05):
                served = [cluster.get_served_set(node) for node in range(5)]
                state = [sorted(map(names.get, ids)) if isinstance(ids, set) else ids for ids in served]
                if state not in states[-1:]:
                    states.append(state)
                    print(f"{get_time() - start_time:.1f} s: nodes 0 to 4 serve {state}")

        reader = threading.Thread(target=record_states, daemon=True)
        reader.start()
        threading.Timer(
            3, lambda: print("3 s: /readyz of node 5:", cluster.send_request(5, "GET", "/readyz").body)
        ).start()
        for node in range(5, 9):
            upgrade_node(node)
            print(f"{get_time() - start_time:.1f} s: node {node} is upgraded and ready")
        cluster.wait_for_set(cluster.nodes, {new_id})
        has_ended.set()
        reader.join()
        # The history also has the versions that were too brief for the reader.
        logs = [
            cluster.send_request(node, "GET", "/v1/pools/chat/log").body["versions"][::-1] for node in cluster.nodes
        ]
        digests = [[version["set_digest"] for version in versions] for versions in logs]
        emptied_nodes = [
            node
            for node in cluster.nodes
            if previous_digest in digests[node]
            and empty_digest in digests[node][digests[node].index(previous_digest) :]
        ]
        print("nodes that published the empty set after the previous contribution:", emptied_nodes)
        return bool(emptied_nodes)


run_check(check_upgrade)
