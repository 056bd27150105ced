"""A node whose standard error blocks must keep answering writes.

Promise: 6, a write is refused within 5 s, goes on while its replicas progress, or fails after 30 s.
Trigger: the log of one of 3 nodes is a pipe that its reader has let fill up. A stalled log disk has the same effect.
Control: the pipe has room.
Expected: the creation of a pool through that node is answered.
With the bug: it has no answer after 35 s.
"""

import contextlib

from operations import *

ANSWER_TIMEOUT = 35


def check_case(is_control):
    os.environ["MERGEMESH_LOG_LEVEL"] = "info"
    with OperatedCluster(3) as cluster:
        log_path = cluster.directory / "node-0.log"
        os.mkfifo(log_path)
        pipe = os.open(log_path, os.O_RDWR | os.O_NONBLOCK)
        try:
            cluster.start_with_pool()
            with contextlib.suppress(BlockingIOError):
                while not is_control:
                    os.write(pipe, b"\n")
            body = (cluster.inputs.base_path / "model.safetensors").read_bytes()
            response = cluster.send_request(0, "PUT", "/v1/pools/other?strategy=average", body, timeout=ANSWER_TIMEOUT)
            return [f"the write had no answer after {ANSWER_TIMEOUT} s"] * (response.status == 0)
        finally:
            log_path.unlink()


run_case(check_case)
