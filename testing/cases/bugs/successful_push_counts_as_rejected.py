"""Operations.md: `mergemesh_writes_total` counts the writes through a node, by `outcome`.

Trigger: the command line pushes 5 new small deltas, and each is acknowledged.
Expected: the outcome `rejected` stays 0, as with plain HTTP pushes (--control).
With the bug: it is 5, so a dashboard shows half of the writes as rejected.
"""

import re

from operations import *


def check_case(is_control):
    with OperatedCluster(3) as cluster:
        cluster.start_with_pool()
        for index in range(5):
            if is_control:
                body = cluster.inputs.write_input(index, "small_delta")[1]
                cluster.send_write(0, "POST", "/v1/pools/chat/contributions", body)
            else:
                cluster.push_input([0], index, "small_delta")
        metrics = cluster.send_request(0, "GET", "/metrics").body.decode()
        print(*re.findall(r'.*_count\{method="POST".*', metrics), sep="\n")
        rejected_count = int(re.search(r'mergemesh_writes_total\{outcome="rejected"\} (\d+)', metrics)[1])
        return [f"{rejected_count} writes are counted as rejected"] if rejected_count else []


run_case(check_case)
