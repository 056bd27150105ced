"""A flipped bit in a node's base fails each `backup create` that has a new payload, although the backup has that base.

Promise: docs/reference/backups.md: a backup is made from a running node.
Trigger: after the first backup and another push, a bit of node 0's base flips, before the node's next scrub.
Expected: the backup succeeds, since it has an intact base, and the node's file of the new payload is intact.
With the bug: `create` decodes only against the node's base, and fails. It cannot make the node repair that file.
Control (--control): no bit flips.
"""

from procedure_support import *


def check_backup(is_control):
    with RunCluster(3) as cluster:
        cluster.start_with_pool()
        cluster.create_checked_backup(0)
        cluster.push_step([0], "run", "--wait", "fleet")
        time.sleep(3)
        (path,) = cluster.list_payload_files(0, cluster.inputs.base_hash)
        if not is_control:
            flip_bit(path, path.stat().st_size // 2 | 1)
        code, result = cluster.create_backup(0, "--retry-timeout=20s")
        return [f"`backup create` fails: {result['error']['message']}"] if code else []


run_case(check_backup)
