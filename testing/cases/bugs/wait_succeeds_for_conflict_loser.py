"""After `--wait fleet`, every node serves the write or a later write of its slot.

Trigger: during a partition of 3 s, one side writes to two slots. Afterwards the other side runs `push --slot --wait
fleet` and `deactivate --wait fleet` for them. The partition heals during the waits, and both writes lose against
the earlier, concurrent ones.
Expected: each wait fails, or its result says that the write has lost.
With the bug: both exit with 0, with the states `live` and `inactive`, 6 serving nodes and none unreachable. No node
serves the pushed checkpoint, and every node serves the deactivated one.
Control: the first side writes nothing.
"""

import concurrent.futures

from history_support import *


def run_scenario(cluster, is_control):
    push_file(cluster, 0, 0, "--slot", "math")
    bad_id = push_file(cluster, 0, 3, "--slot", "code", "--wait", "fleet")
    time.sleep(1)
    cluster.isolate_nodes([0, 2, 4])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        if not is_control:

            def push_twice():
                head = cluster.send_request(0, "GET", f"{POOL_PATH}/head?slot=math&local=true").body["head"]
                for index in (6, 9):
                    cluster.send_write(
                        0,
                        "POST",
                        f"{POOL_PATH}/contributions?slot=math&head={head}",
                        encode_tensors(create_delta(index)),
                    )
                    head = wait_until(
                        lambda: (
                            {cluster.send_request(0, "GET", f"{POOL_PATH}/head?slot=math&local=true").body["head"]}
                            - {head}
                        )
                    ).pop()

            for future in [
                executor.submit(push_twice),
                executor.submit(run_command, cluster, [0], "activate", "sum", bad_id, "--weight", "2"),
            ]:
                future.result()
        commands = [("push", "sum", write_delta(cluster, 12), "--slot", "math"), ("deactivate", "sum", bad_id)]
        futures = [
            executor.submit(cluster.run_client, [1], "--json", *command, "--wait", "fleet", "--wait-timeout", "40s")
            for command in commands
        ]
        assert wait_until(lambda: cluster.get_markers(1) == [12], 15), "the second side has not saved its writes"
        cluster.block_pairs([])
        results = [future.result() for future in futures]
    markers, violation_count = [cluster.get_markers(node) for node in cluster.nodes], 0
    for command, result, is_served in zip(
        commands, results, [all(12 in served for served in markers), all(3 not in served for served in markers)]
    ):
        body = json.loads(result.stdout)
        print(
            f"{command[0]} exits with {result.returncode}: state {body.get('state')}, {body.get('wait')}; served: {is_served}"
        )
        violation_count += result.returncode == 0 and not body["wait"]["unreachable"] and not is_served
    print("served deltas:", markers)
    return violation_count


run_case(run_scenario, 6)
