"""Each write logs its team and `token_id`. The procedure for a leaked token searches the logs for that id.

Trigger: the client's connection closes after it has sent a push or a retraction and before the response: a client
timeout, Ctrl-C or a proxy. The entry node's peers are paused for 0.5 s, so that the order is certain.
Expected: a write that takes effect has a log entry with its `token_id`, as it has if the client waits for the
response (--control).
With the bug: every node serves both writes, and no node's log has the `token_id`. The retraction has no entry with
its team either.
"""

import socket

from recovery_support import *


def send_and_close(cluster, method, path, body, token, is_control):
    cluster.signal_nodes([1, 2], signal.SIGSTOP)
    with socket.create_connection(("127.0.2.1", HTTP_PORT)) as connection:
        header = f"{method} {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n"
        connection.sendall(header.encode() + body)
        time.sleep(0.3)
        if not is_control:
            connection.close()
        time.sleep(0.2)
        cluster.signal_nodes([1, 2], signal.SIGCONT)
        if is_control:
            assert connection.recv(12).startswith(b"HTTP/1.1 20")


def check_audit_log(is_control):
    with RecoveryCluster(3, region_count=1, node_flags=["--log-format", "json"]) as cluster:
        start_cluster(cluster)
        good_id = cluster.push_delta(0, 0)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [0])
        writes = [
            ("write", "POST", "/v1/pools/sum/contributions", encode_tensors(create_delta(1)), [0, 1]),
            ("admin", "DELETE", f"/v1/pools/sum/contributions/{good_id}", b"", [1]),
        ]
        unlogged_count = 0
        for role, method, path, body, expected_markers in writes:
            token = cluster.create_token(f"team-{role}", role)
            token_id = cluster.run_checked([0], "token", "show", token)["token_id"]
            send_and_close(cluster, method, path, body, token, is_control)
            cluster.wait_for_markers(cluster.nodes, expected_markers)
            time.sleep(2)
            logs = "".join(map(cluster.read_log, cluster.nodes))
            print(
                f"{method} took effect; log entries with its token_id: {logs.count(token_id)}, with its team: {logs.count(f'team-{role}')}"
            )
            unlogged_count += token_id not in logs
        return unlogged_count > 0


run_check(check_audit_log)
