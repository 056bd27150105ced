"""A delayed request that names its head never undoes a later write (promise 52, and the retry table of http-api.md).

Trigger: an admin's activation, with the current `head`, is delayed. The admin gives up on it and deactivates the
contribution, which forbids its team to make it live. The delayed activation then arrives. In case 1 the
contribution is staged, and in case 2 replaced.
Expected: `conflict`, and the contribution stays out of the model.
With the bug: the activation is acknowledged and the contribution is served, since the deactivation keeps the head.
Control: the activation arrives before the deactivation, and only its retry is delayed.
"""

from history_support import *


def run_scenario(cluster, is_control):
    token, violation_count = cluster.create_token("alpha", "write"), 0
    staged_id = push_file(cluster, 0, 0, "--slot", "first", "--stage", token=token)
    replaced_id = push_file(cluster, 0, 3, "--slot", "second", token=token)
    push_file(cluster, 0, 6, "--slot", "second", "--wait", "fleet", token=token)
    for index, contribution_id in ((0, staged_id), (3, replaced_id)):
        head = cluster.send_write(0, "GET", f"{POOL_PATH}/head?contribution={contribution_id}")["head"]
        path = f"{POOL_PATH}/contributions/{contribution_id}/activate"
        if is_control:
            cluster.send_write(0, "POST", f"{path}?head={head}")
        run_command(cluster, [0], "deactivate", "sum", contribution_id, "--wait", "fleet")
        assert cluster.send_request(0, "POST", path, token=token).code == "forbidden", "no restriction is stored"
        response = cluster.send_request(0, "POST", f"{path}?head={head}")
        is_served = wait_until(lambda index=index: index in cluster.get_markers(1), 2)
        print(f"delta {index}: status {response.status}; node 1 serves {cluster.get_markers(1)}")
        violation_count += bool(is_served)
    return violation_count


run_case(run_scenario, 3)
