"""If a replica's disk reads hang, the push of an adapter neither succeeds nor fails, because a hung decoder counts as
progress.

Promise: with stalled replicas, a write fails after about 30 s.
Trigger: 3 nodes. Each read and fsync of node 2 takes 10 minutes, and an adapter is pushed. Control: a plain delta
is pushed instead.
Expected: the node refuses within 100 s, as in the control.
With the bug: it gives no answer; the limit in the code is 10 minutes. The command line gives up with
`outcome_unknown` after 30 s.
"""

import contextlib
import socket

from slot_support import *

MODULE_NAMES, SHAPE, ANSWER_TIMEOUT, PROXY_NODE = ["model.layers.0.mlp.up_proj"], (1024, 1024), 100, 99


def copy_stream(source, destination, pieces):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            pieces.append(data)
            destination.sendall(data)


def run_proxy(listener, responses):
    """Keeps each connection to node 0 open after the client's timeout of 30 s, and appends what the node sends to `responses`."""
    while True:
        client, node = listener.accept()[0], socket.create_connection(("127.0.2.1", HTTP_PORT))
        for arguments in ((client, node, []), (node, client, responses)):
            threading.Thread(target=copy_stream, args=arguments, daemon=True).start()


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lora?strategy=average", create_dense_file(0, MODULE_NAMES, SHAPE, 1))
        cluster.wait_for_set(cluster.nodes, set(), "lora")
        time.sleep(6)  # Covers the background fsyncs.
        write_adapter(cluster.directory / "adapter", 1, MODULE_NAMES, SHAPE, 8)
        plain_delta = create_dense_file(2, MODULE_NAMES, SHAPE, 0.01)
        calls, responses = "pread64,preadv,fsync,fdatasync", []
        threading.Thread(
            target=run_proxy,
            args=(socket.create_server((f"127.0.2.{PROXY_NODE + 1}", HTTP_PORT)), responses),
            daemon=True,
        ).start()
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
                f"trace={calls}",
                "-e",
                f"inject={calls}:delay_enter=600s",
            ]
        )
        try:
            time.sleep(1)
            start_time = get_time()
            if is_control:
                cluster.send_request(
                    PROXY_NODE, "POST", "/v1/pools/lora/contributions", plain_delta, timeout=ANSWER_TIMEOUT
                )
            else:
                print(
                    "error of the command:",
                    cluster.run_command(
                        [PROXY_NODE], "--retry-timeout", "0s", "push", "lora", cluster.directory / "adapter"
                    )[0],
                )
            is_answered = wait_until(
                lambda: any(data.startswith((b"HTTP/1.1 201", b"HTTP/1.1 5")) for data in responses),
                start_time + ANSWER_TIMEOUT - get_time(),
            )
            print(f"the node has answered after {get_time() - start_time:.0f} s: {bool(is_answered)}")
            return [] if is_answered else [f"the node gives no answer within {ANSWER_TIMEOUT} s"]
        finally:
            tracer.kill()
            tracer.wait()


run_case(__doc__, find_faults)
