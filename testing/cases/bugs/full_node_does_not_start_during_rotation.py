"""A node with a full disk does not start with a new cluster key.

Trigger: another program fills a node's disk, and the node restarts for steps 2 and 3 of a key rotation.
Expected: the node records the new key in its reserve, and so starts at both steps.
With the bug: it exits with "No space left on device".
Control (--control): the disk has space.
"""

import contextlib

from operations import *


def check_rotation(is_control):
    with OperatedCluster(3) as cluster:
        cluster.mount_small_disk(0, 32)
        cluster.start_with_pool()
        new_key_path = cluster.directory / "new.key"
        subprocess.run([BINARY, "keygen", "--output", new_key_path], check=True, capture_output=True)
        old_key, new_key = cluster.key_path.read_text(), new_key_path.read_text()
        for step, keys in ((2, new_key + old_key), (3, new_key)):
            cluster.kill_nodes(cluster.nodes)
            filler_path = cluster.get_data_directory(0) / "filler"
            with open(filler_path, "ab", buffering=0) as filler, contextlib.suppress(OSError):
                while not is_control:
                    filler.write(bytes(4096))
            # A start frees the space of the models first.
            for path in cluster.get_data_directory(0).glob("models/*"):
                os.link(path, filler_path.with_name(f"filler-{step}-{path.name}"))
            cluster.key_path.write_text(keys)
            cluster.start_nodes(cluster.nodes)
            has_exited = lambda: cluster.processes[0].poll() is not None
            is_running = lambda: cluster.send_request(0, "GET", "/healthz").status == 200
            assert wait_until(lambda: has_exited() or is_running()), "node 0 neither exits nor answers"
            if has_exited():
                return [f"step {step}: {(cluster.directory / 'node-0.log').read_text().splitlines()[-1]}"]
            cluster.wait_until_ready([1, 2])
        return []


run_case(check_rotation)
