"""Retractions during the merge of a burst stop a node from serving, although the last two are 6 s apart.

Promise: a steady stream of writes does not stop publication if retractions leave a gap of two merges (25), and a node
serves its last complete version (24). A node withdraws it only if retractions keep cancelling its merges.
Trigger: 24 large adapters become live. An admin retracts small adapters, each once the previous retraction is served,
or has waited for 6 s. With the bug, one waits for the whole burst once those jobs have taken 2 s.
Expected: every node keeps serving `latest`.
With the bug: the next retraction withdraws `latest` on node 0 until the burst is merged. `Jobs::merge_time` is the
duration of the last retraction's job, but the cancelled job has the whole burst, so the timeout has passed.
Control: the last retraction is omitted.
"""

from slot_support import *

MODULE_NAMES = [f"model.layers.{index}.mlp.up_proj" for index in range(2)]
SHAPE, RANK, LARGE_COUNT, SMALL_COUNT, GAP_SECONDS = (4096, 4096), 512, 24, 20, 6


def find_faults(is_control):
    with SlotCluster(3, node_flags=["--checkpoint-interval=3600"]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lora?strategy=average", create_dense_file(0, MODULE_NAMES, SHAPE, 1))

        def push_adapter(seed, rank, *flags):
            path = write_adapter(cluster.directory / "adapter", seed, MODULE_NAMES, SHAPE, rank)
            contribution_id = cluster.run_checked([0], "push", "lora", path, *flags)["contribution_id"]
            shutil.rmtree(path)
            return contribution_id

        small_ids = [push_adapter(seed, 1) for seed in range(SMALL_COUNT)]
        cluster.wait_for_set(cluster.nodes, set(small_ids), "lora", 90)
        large_ids = [push_adapter(100 + seed, RANK, "--stage") for seed in range(LARGE_COUNT)]
        for contribution_id in large_ids:
            cluster.send_write(0, "POST", f"/v1/pools/lora/contributions/{contribution_id}/activate")
        for contribution_id in small_ids[1:]:
            start_time = get_time()
            cluster.retract_contribution(0, contribution_id, "lora")
            is_served = wait_until(lambda: contribution_id not in cluster.get_served_set(0, "lora"), GAP_SECONDS)
            print(f"a retraction is {'' if is_served else 'not '}served after {get_time() - start_time:.1f} s")
            if not is_served:
                break
        if not is_control:
            cluster.retract_contribution(0, small_ids[0], "lora")
        error_times, deadline = collections.defaultdict(list), get_time() + 180
        while not set(large_ids).issubset(cluster.get_served_set(0, "lora") or ()):
            assert get_time() < deadline, "the burst is not served after 180 s"
            for node in cluster.nodes:
                response = cluster.send_request(node, "GET", "/v1/pools/lora/version")
                if response.status == 503:
                    error_times[node].append(get_time())
            time.sleep(0.1)
        durations = {node: round(times[-1] - times[0], 1) for node, times in error_times.items()}
        return [f"seconds for which each node answers 503: {durations}"] * (0 in durations)


run_case(__doc__, find_faults)
