"""A node with a full disk does not save new members, so it can later start as the majority of a former fleet.

Trigger: another program fills a node's disk, and a further node joins.
Expected: the node writes `members` through its reserve.
With the bug: the file lacks the new node.
Control (--control): the disk has space.
"""

import contextlib

from operations import *


def check_members(is_control):
    with OperatedCluster(4, seed_nodes=[0, 1, 2]) as cluster:
        cluster.mount_small_disk(0, 32)
        cluster.start_with_pool(nodes=[0, 1, 2])
        directory = cluster.get_data_directory(0)
        is_saved = lambda node: bytes.fromhex(cluster.get_node_id(node)) in (directory / "members").read_bytes()
        assert wait_until(lambda: is_saved(1) and is_saved(2)), "node 0 has not saved its first members"
        with open(directory / "filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
            while not is_control:
                filler.write(bytes(4096))
        cluster.start_nodes([3])
        cluster.wait_until_ready([3])
        return [] if wait_until(lambda: is_saved(3), 20) else ["`members` of node 0 lacks node 3"]


run_case(check_members)
