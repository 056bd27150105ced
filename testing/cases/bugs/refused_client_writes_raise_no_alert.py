"""`MergemeshWritesFailing` must fire when "this node cannot make writes durable on 3 nodes" (deploy/alerts.yml).

Trigger: one of 3 nodes is killed. The command line then sends writes, and each fails with `refused`.
Expected: each increases the failure outcomes of `mergemesh_writes_total`, as a plain HTTP push does (--control).
With the bug: the node refuses the synchronized read that precedes the write, and does not count it. So the alert never
fires, although every such write fails.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from operations import *

FAILURE_PATTERN = r'mergemesh_writes_total\{outcome="(?:refused|outcome_unknown|disk_full)"\} (\d+)'


def check_case(is_control):
    with OperatedCluster(3) as cluster:
        cluster.start_with_pool()
        contribution_id = cluster.push_input([0], 0, "small_delta")["contribution_id"]
        input_path = cluster.inputs.write_input(1, "small_delta")[0][0]
        cluster.kill_nodes([2])
        if is_control:
            body = (input_path / "model.safetensors").read_bytes()
            codes = [cluster.send_request(0, "POST", "/v1/pools/chat/contributions", body).code]
        else:
            commands = [
                ["push", "chat", input_path, "--slot", "daily"],
                ["push", "chat", input_path],
                ["retract", "chat", contribution_id],
            ]
            with ThreadPoolExecutor() as executor:
                codes = list(executor.map(lambda command: cluster.run_command([0], *command)[0], commands))
        assert set(codes) == {"refused"}, codes
        metrics = cluster.send_request(0, "GET", "/metrics").body.decode()
        failure_count = sum(map(int, re.findall(FAILURE_PATTERN, metrics)))
        return [f"{len(codes)} writes were refused, {failure_count} counted"] if failure_count < len(codes) else []


run_case(check_case)
