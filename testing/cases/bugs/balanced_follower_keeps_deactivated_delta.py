"""Behind a load balancer, a follower stays at a cut-off node that lacks a deactivation.

Trigger: the only URL is an nginx with `least_conn` before 5 nodes. The node of the follower's event stream is cut off from its
peers, and the others acknowledge a deactivation.
Expected: the output loses the delta within 60 s.
With the bug: the comparison finds the removal, and then asks "its own node" for the contribution. That request reaches another
node, which lists it as inactive, so the follower concludes that its node has the removal. It prints no warning.
Control: the contribution is retracted, which needs no such request.
"""

import re

from serving_support import *


def find_stream_node(nginx):
    """nginx keeps no idle upstream connection, so its only one is the event stream."""
    lines = subprocess.check_output(["ss", "-tnpH", "dport", f":{HTTP_PORT}"], text=True).splitlines()
    (line,) = [it for it in lines if f"pid={nginx.pid}," in it]
    return int(re.search(rf"127\.0\.2\.(\d+):{HTTP_PORT}", line)[1]) - 1


def run_test(is_control):
    with Cluster(5) as cluster, contextlib.ExitStack() as stack:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        servers = "".join(f" server {get_url(node)[7:]};" for node in cluster.nodes)
        config_path = cluster.directory / "nginx.conf"
        config_path.write_text(PROXY_CONFIG % f"least_conn;{servers}")
        nginx = subprocess.Popen(["nginx", "-p", cluster.directory, "-e", "nginx.log", "-c", config_path])
        stack.callback(nginx.terminate)
        time.sleep(1)
        follower = start_command(cluster, [PROXY_URL], "pull", "sum", "--output", get_output_path(cluster), "--follow")
        stack.callback(follower.kill)
        assert wait_until(lambda: read_output_markers(cluster) == [1]), "the first pull did not finish"
        time.sleep(2)
        stream_node = find_stream_node(nginx)
        other_nodes = [node for node in cluster.nodes if node != stream_node]
        cluster.isolate_nodes([stream_node])
        action = "retract" if is_control else "deactivate"
        run_successfully(cluster, other_nodes, action, "sum", pushed["contribution_id"], "--wait")
        cluster.wait_for_markers(other_nodes, [])
        start_time = get_time()
        if wait_until(lambda: read_output_markers(cluster) == [], 60):
            print(f"the output has lost the delta after {get_time() - start_time:.0f} s")
            return []
        follower.terminate()
        return [f"the output keeps the deactivated delta; stderr: {follower.communicate()[1]!r}"]


run_script(run_test)
