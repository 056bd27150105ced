"""After one failed fsync, a node with a full disk cannot store a retraction if its record log is larger than the
reserve.

Trigger: the log has 6,000 records with long labels (7 MB), the disk is full, and one `fdatasync` of the log fails
with EIO.
Expected: the node serves the retraction within one merge, as with a log of 100 records (--control).
With the bug: it cannot rewrite the log, and serves no version of the pool until space is freed.
"""

from concurrent.futures import ThreadPoolExecutor

from recovery_support import *


def check_log(is_control):
    with RecoveryCluster(4, region_count=1) as cluster:
        cluster.mount_small_disk(3, 96)
        start_cluster(cluster)
        directory = cluster.get_data_directory(3)

        def push(index):
            payload = encode_tensors({"marker.00": np.full(MARKER_TENSOR_SIZE, index + 1, "f4")})
            return cluster.send_write(index % 3, "POST", f"/v1/pools/sum/contributions?label={'x' * 1024}", payload)[
                "contribution_id"
            ]

        with ThreadPoolExecutor(24) as executor:
            ids = list(executor.map(push, range(100 if is_control else 6000)))
        cluster.wait_for_set(cluster.nodes, set(ids), "sum")
        print({name: (directory / name).stat().st_size for name in ("records.log", "reserve")})
        subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4k"], capture_output=True)
        tracer = cluster.inject_fault(3, "fdatasync", "error=EIO:when=1", [directory / "records.log"])
        cluster.retract_contribution(0, ids[0])
        assert wait_until(lambda: "INJECTED" in (cluster.directory / "strace-3.log").read_text(), 10), (
            "no fdatasync failed"
        )
        tracer.terminate()
        is_current = lambda: cluster.get_served_set(3, "sum") == set(ids[1:])
        is_served = wait_until(is_current, 30, 0.5)
        print(
            "served within 30 s:",
            bool(is_served),
            "version:",
            cluster.get_digest(3),
            "/readyz:",
            cluster.send_request(3, "GET", "/readyz").body,
        )
        (directory / "filler").unlink()
        print("served after space is freed:", bool(wait_until(is_current, 30, 0.5)))
        return not is_served


run_check(check_log)
