"""An id prefix is resolved from one node's records without a synchronization, so `retract PREFIX` can retract another
contribution.

Trigger: a node that is no replica needs 300 ms for an fsync. It gets `retract PREFIX` right after a push whose id
shares 4 digits with an older one.
Expected: the prefix is refused as ambiguous, as it is 2 s later (--control), and a longer prefix of the
acknowledged id is found.
With the bug: the older contribution is retracted with exit status 0, and a 12-digit prefix gives `not_observed`.
"""

import itertools

from recovery_support import *


def iter_colliding_deltas():
    """Yields pairs of deltas whose ids have the same first 4 digits."""
    payloads = {}
    for index in itertools.count():
        payload = serialize_canonical({"marker.00": np.full(MARKER_TENSOR_SIZE, index + 1, "f4")})
        if (other := payloads.setdefault(compute_contribution_id(blake3(payload).hexdigest())[:4], payload)) != payload:
            yield other, payload


def check_prefix(is_control):
    with RecoveryCluster(6, region_count=1) as cluster:
        start_cluster(cluster)
        push = lambda payload: cluster.send_write(0, "POST", "/v1/pools/sum/contributions", payload)
        lagging_id, pairs, violation_count = cluster.get_node_id(5), iter_colliding_deltas(), 0
        cluster.inject_fault(5, "fdatasync", "delay_enter=300ms", [cluster.get_data_directory(5) / "records.log"])
        for digit_count in (4, 12) * 4:
            older, newer = next(pairs)
            older_id = push(older)["contribution_id"]
            time.sleep(1.5)
            pushed = push(newer)
            if lagging_id in pushed["replicas"]:
                continue
            time.sleep(2 * is_control)
            code, result = cluster.run_command([5], "retract", "sum", pushed["contribution_id"][:digit_count])
            is_older_retracted = result.get("contribution_id") == older_id
            print(f"{digit_count} digits: error={code}, retracted the older contribution: {is_older_retracted}")
            violation_count += is_older_retracted or code == "not_observed"
        return violation_count > 0


run_check(check_prefix)
