"""Incomplete `paths-info` bodies of one read token hold over 2 GB of a node's memory, and never time out.

Trigger: 1,100 connections each send all but the last byte of a 2 MB body to `POST
/api/models/mergemesh/POOL/paths-info/main`. The control sends them to `POST /v1/pools/POOL/parent`, with a write
token.
Expected: the limit of 128 concurrent listings applies, and a body that is idle for 60 s gets `request_timeout`, as
in the control.
With the bug: the node grows from about 30 MB to over 2 GB, and no request has been answered after 75 s.
"""

import resource
import select

from write_semantics import *

CONNECTION_COUNT, BODY_SIZE, IDLE_TIME = 1100, 2_000_000, 75


def check_bodies(cluster, is_control):
    path = f"/v1/pools/{POOL}/parent" if is_control else f"/api/models/mergemesh/{POOL}/paths-info/main"
    token = cluster.create_token("red", "write" if is_control else "read")
    header = (
        f"POST {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {BODY_SIZE}\r\n\r\n"
    )
    connections, poller = [], select.poll()
    for _ in range(CONNECTION_COUNT):
        connections.append(socket.create_connection(("127.0.2.1", HTTP_PORT)))
        with contextlib.suppress(OSError):
            connections[-1].sendall(header.encode() + b"x" * (BODY_SIZE - 1))
        poller.register(connections[-1], select.POLLIN)
    wait_until(lambda: len(poller.poll(0)) == CONNECTION_COUNT, IDLE_TIME, 1)
    status_lines = Path(f"/proc/{cluster.processes[0].pid}/status").read_text().splitlines()
    peak_mib = next(int(line.split()[1]) // 1024 for line in status_lines if line.startswith("VmHWM"))
    open_count = CONNECTION_COUNT - len(poller.poll(0))
    print(f"peak resident memory {peak_mib} MiB, unanswered requests {open_count}")
    return open_count > 0 or peak_mib > 1024


resource.setrlimit(resource.RLIMIT_NOFILE, (16384, max(16384, resource.getrlimit(resource.RLIMIT_NOFILE)[1])))
run_case(check_bodies, __doc__)
