"""Damage to `records.log` does not count in `mergemesh_corrupt_files_total`, so the alert `CorruptFiles` cannot fire.

Promise: each rule of deploy/alerts.yml fires for its condition, here "A stored file failed verification".
Trigger: one bit of a running node's `records.log` is flipped, and the scrub finds it.
Expected: the counter grows. With the bug: the node logs "the record log is damaged", and the counter stays 0.
`--control` flips a bit of a payload file instead.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3, node_flags=["--scrub-interval", "2"]) as cluster:
        cluster.start_with_pool()
        directory = cluster.get_data_directory(0)
        flip_bit(
            cluster.list_payload_files(0, cluster.inputs.base_hash)[0] if is_control else directory / "records.log", 40
        )
        is_logged = lambda: any(
            text in (cluster.directory / "node-0.log").read_text() for text in ("is damaged", "is corrupt")
        )
        assert wait_until(is_logged), "the scrub did not find the damage"
        is_counted = lambda: b"mergemesh_corrupt_files_total 0\n" not in cluster.send_request(0, "GET", "/metrics").body
        return [] if wait_until(is_counted, 5) else ["the damage is logged, but mergemesh_corrupt_files_total is 0"]


run_case(check_case)
