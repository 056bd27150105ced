"""A node keeps the connection of an event stream whose packets no longer arrive.

Trigger: the established connection of an event stream loses all packets. The HTTP address of the same node also loses
packets above 4 KB, while a push and a pull that list it first are running.
Expected: the node closes the stream's connection within 60 s, and both commands continue at their second URL.
With the bug: the stream keeps one of the node's connections until TCP gives up.
Control: no packet is dropped, and the stream stays open.
"""

import socket

from client_support import *

ADDRESS = "127.0.2.1"


def run_test(is_control):
    TENSOR_SIZES["bulk"] = 1_000_000
    with Cluster(3, region_count=1) as cluster:
        start_cluster(cluster)
        stream = socket.create_connection((ADDRESS, HTTP_PORT))
        stream.sendall(f"GET /v1/pools/sum/events HTTP/1.1\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode())
        assert stream.recv(12) == b"HTTP/1.1 200"
        port = stream.getsockname()[1]
        rules = [f"tcp {field} {port} drop" for field in ("sport", "dport")]
        rules += [f"ip {field} {ADDRESS} meta length > 4096 drop" for field in ("saddr", "daddr")]
        cluster.set_firewall_rules([] if is_control else rules)
        commands = [
            ("push", "sum", write_delta(cluster, 2)),
            ("pull", "sum", "--output", cluster.directory / "model.safetensors"),
        ]
        start_time = get_time()
        clients = [start_command(cluster, [0, 1], *command) for command in commands]
        results = [finish_command(client, start_time) for client in clients]
        print(f"the commands have ended after {get_time() - start_time:.0f} s")
        faults = [f"a command has failed: {result}" for result in results if result.status != 0]
        command = ["ss", "-Htn", "state", "established", "dport", f":{port}"]
        is_closed = wait_until(lambda: not subprocess.check_output(command), 25 if is_control else 60, 0.5)
        return faults + [f"the event stream has is_closed={is_closed}"] * (bool(is_closed) == is_control)


run_script(run_test)
