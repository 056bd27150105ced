"""A pin is acknowledged although a policy that blocks its team reached the entry node before the pin's record was
created.

Trigger: the fsync of a new file takes 2 s. Meanwhile an admin blocks the team through the same node.
Expected: `forbidden`, as a promotion gets (--control).
With the bug: the pin is acknowledged seconds after the policy.
"""

from recovery_support import *


def check_pin(is_control):
    with RecoveryCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_marker(0, 2, "--wait", "fleet")
        token = cluster.create_token("alpha", "write")
        for node in cluster.nodes:
            cluster.inject_fault(node, "fsync", "delay_enter=2s")
        client = cluster.start_client([0], "promote" if is_control else "pin", "sum", "release", token=token)
        time.sleep(1)
        cluster.run_checked([0], "pool", "policy", "sum", "--block", "alpha")
        policy_time_ms = time.time() * 1000
        assert client.poll() is None, "the write ended before the policy was acknowledged"
        print(client.communicate()[0].strip()[:200])
        pins = cluster.send_request(0, "GET", "/v1/pools/sum/pins").body["pins"]
        print(
            "milliseconds from the policy's acknowledgement to the pin's record:",
            [round(pin["pinned_at_ms"] - policy_time_ms) for pin in pins],
        )
        return client.returncode == 0


run_check(check_pin)
