"""A revocation ends the token's streams and transfers, and the procedure of fleet.md for a leaked token removes
what it pushed.

Trigger: a push of 16 MB has been uploaded, and is being replicated over a link of 25 Mbit/s. The operator follows
"A token leaked" at the same node: `token revoke`, a search of the logs for the token's id, and `retract --team`.
Expected: the push fails, or the procedure finds it. That happens if the push ends before the revocation
(--control).
With the bug: the logs have no entry and the team has no contribution. About 4 s after the revocation's
acknowledgement the revoked token gets 201, and every node serves its delta.
"""

from recovery_support import *


def create_payload(seed):
    return encode_tensors({"weight": np.random.default_rng(seed).standard_normal(4 << 20, "f4")})


def check_revocation(is_control):
    with RecoveryCluster(3, region_count=1) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=average", create_payload(0))
        cluster.wait_for_set(cluster.nodes, set())
        token, responses = cluster.create_token("vision", "write"), []
        token_id = cluster.run_checked([0], "token", "show", token)["token_id"]
        cluster.limit_link(2, 25)
        push = lambda: responses.append(
            cluster.send_request(0, "POST", "/v1/pools/chat/contributions", create_payload(1), token, timeout=90)
        )
        pusher = threading.Thread(target=push, daemon=True)
        pusher.start()
        pusher.join(None if is_control else 1)
        assert is_control or not responses, "the push ended before the procedure"
        cluster.run_checked([0], "token", "revoke", token)
        revocation_time = get_time()
        assert wait_until(
            lambda: all(
                cluster.send_request(node, "GET", "/v1/pools", token=token).status == 401 for node in cluster.nodes
            )
        )
        print(
            "log entries with the token's id:",
            sum(f'token_id="{token_id}"' in cluster.read_log(node) for node in cluster.nodes),
        )
        print("retract --team:", cluster.run_checked([0], "retract", "chat", "--team", "vision")["contribution_ids"])
        pusher.join()
        print(
            f"{get_time() - revocation_time:.1f} s after the revocation, the push has the status {responses[0].status}"
        )
        assert responses[0].status < 500, responses[0][:3]
        time.sleep(3)
        served = [cluster.get_served_set(node) for node in cluster.nodes]
        print("served sets:", served)
        return any(served)


run_check(check_revocation)
