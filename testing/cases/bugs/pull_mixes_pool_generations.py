"""After a failover, `pull` writes one pool's config beside the weights of another, and exits with status 0.

Promise: cli.md: the output changes from one whole version to another.
Trigger: 6 nodes in 2 regions. During a partition, an admin in region 0 deletes a pool and creates it again with
another base and config. A `pull --output DIRECTORY` has one URL in each region, and node 0 dies while it sends the
model.
Expected: the directory has the config and the weights of one pool, or the command fails.
With the bug: status 0, with the new pool's config.json and the deleted pool's weights.
Control: node 0 does not die.
"""

from safetensors.numpy import load_file

from client_support import *


def create_pool(cluster, generation):
    directory = cluster.directory / f"base-{generation}"
    directory.mkdir()
    (directory / "model.safetensors").write_bytes(encode_tensors({"weight": np.full(500_000, generation, "f4")}))
    (directory / "config.json").write_text(json.dumps({"model_type": "llama", "rope_theta": generation}))
    run_successfully(cluster, [0], "pool", "create", "chat", "--base", directory, "--strategy", "average")


def run_test(is_control):
    with Cluster(6) as cluster:
        start_cluster(cluster)
        create_pool(cluster, 1)
        output = cluster.directory / "model"
        run_successfully(cluster, [1], "pull", "chat", "--output", cluster.directory / "first")
        cluster.isolate_nodes([0, 2, 4])
        run_successfully(cluster, [0], "pool", "delete", "chat")
        create_pool(cluster, 2)
        received_sizes = []

        def inspect_response(request_line, data):
            if b"/model" in request_line and not is_control:
                received_sizes.append(len(data))
                if sum(received_sizes) > 1_000_000:
                    cluster.kill_nodes([0])
                    return False

        proxy = TcpProxy(0, on_response=inspect_response)
        result = run_command(cluster, [proxy.url, 1], "pull", "chat", "--output", output)
        print(describe_result(result))
        assert is_control or 0 not in cluster.processes, "node 0 was not killed"
        if result.status != 0:
            return []
        config_generation = json.loads((output / "config.json").read_text())["rope_theta"]
        weights_generation = int(load_file(output / "model.safetensors")["weight"][0])
        message = f"config.json is of generation {config_generation}, and the weights of {weights_generation}"
        print(message)
        return [message] * (config_generation != weights_generation)


run_script(run_test)
