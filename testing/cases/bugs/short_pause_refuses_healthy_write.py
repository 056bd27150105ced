"""A replica's pause of 1.8 s makes a write fail with `refused` if it covers the time from 3 to 4.5 s after the end of
the upload.

Promise: a write is refused without 3 reachable nodes, and continues while its replicas make progress.
Trigger: 3 nodes. Each fsync of node 2 takes 5 s, so a write takes over 10 s. Node 2 is stopped from 2.9 to 4.7 s
after the upload. Control: from 5.9 to 7.7 s.
Expected: the write is acknowledged, as in the control.
With the bug: 503 `refused` after 4.5 s.
"""

from slot_support import *

PAUSE_SECONDS = 1.8


def find_faults(is_control):
    with SlotCluster(3, region_count=1) as cluster:
        start_cluster(cluster)
        time.sleep(6)  # Covers the background fsyncs.
        tracer = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                os.devnull,
                "-p",
                str(cluster.processes[2].pid),
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                "inject=fsync,fdatasync:delay_enter=5s",
            ]
        )
        try:
            time.sleep(1)
            pause_start, start_time = 5.9 if is_control else 2.9, get_time()
            for delay, signal_number in ((pause_start, signal.SIGSTOP), (pause_start + PAUSE_SECONDS, signal.SIGCONT)):
                timer = threading.Timer(delay, cluster.signal_nodes, ([2], signal_number))
                timer.start()
            response = cluster.send_request(
                0, "POST", "/v1/pools/sum/contributions", encode_tensors(create_delta(2)), timeout=60
            )
            print(f"status {response.status} after {get_time() - start_time:.1f} s")
            timer.join()
            return [] if response.status == 201 else [response.body]
        finally:
            tracer.kill()
            tracer.wait()


run_case(__doc__, find_faults)
