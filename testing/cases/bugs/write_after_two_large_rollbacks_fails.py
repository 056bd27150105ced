"""After a large rollback and its undo, writes to a contribution that they replaced are never acknowledged.

Trigger: slot `math` has A at the pin `before`, and then B. 13,000 plain pushes follow. An admin rolls back to
`before`, and undoes that with a second rollback; both are below the documented limit of about 20,000 slots. The
team then deactivates A to keep it, and pushes it again with `--stage`. The control has 11,000 pushes. The team's
name has 64 characters; a shorter one needs more pushes.
Expected: both commands are acknowledged, since all nodes are running and connected.
With the bug: both are refused with `too_large`. Their commit message would have both rollbacks' batches, which
exceed 4 MiB.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

TEAM = "t" * 64


def check_writes(cluster, is_control):
    push_count, token = 11_000 if is_control else 13_000, cluster.get_token(TEAM)
    cluster.push_checked(TEAM, "A", "--slot", "math", "--wait", "fleet")
    cluster.run_checked(TEAM, "pin", POOL, "before")
    cluster.push_checked(TEAM, "B", "--slot", "math")

    def push_delta(index):
        body = encode_tensors({MARKER_NAMES[-1]: np.full(MARKER_TENSOR_SIZE, index + 1, "f4")})
        return cluster.send_write(index % 3, "POST", f"/v1/pools/{POOL}/contributions", body, token)

    def count_served(node):
        return len(cluster.send_request(node, "GET", f"/v1/pools/{POOL}/manifest").body["contributions"])

    with ThreadPoolExecutor(12) as executor:
        list(executor.map(push_delta, range(push_count)))
    assert wait_until(lambda: all(count_served(node) == push_count + 1 for node in cluster.nodes), 60, 0.5)
    cluster.run_checked(TEAM, "pin", POOL, "after")
    for pin in ("before", "after"):
        print(
            f"rollback to {pin}:",
            cluster.run_checked("admin", "rollback", POOL, pin, "--wait", "fleet")["changed_count"],
            "slots",
        )
    results = [
        cluster.run_command(TEAM, "deactivate", POOL, cluster.ids["A"], "--retry-timeout", "10s"),
        cluster.push_named(TEAM, "A", "--slot", "math", "--stage", "--retry-timeout", "10s"),
    ]
    for status, result in results:
        print(f"exit status {status}: {result.get('error') or result['state']}")
    return any(status != 0 for status, _ in results)


run_case(check_writes, __doc__)
