"""`/readyz` and `status --fleet` ignore two kinds of payloads that a new node still fetches, so a replacement loses
them.

Promises: a new node fetches everything before it is ready; a write that a pool's deletion did not observe stays
until the purge; retention.md (nodes fetch the payloads of a channel's current version). Set-up: 120 pushes
are acknowledged on one side of a partition while the other deletes its pool. The channel `production` of another
pool has 40 replaced contributions. After the heal all 6 nodes hold all of these.
Trigger: the three steps of "Replacing a node" for each node, on links where those payloads take longer than the
steps.
Expected: the procedure waits for them, so `pool restore` and `rollback production` succeed.
With the bug: every node is ready with 0 pending payloads while they are in transfer, and both commands give
`version_gone`. `--control` waits after each step until the metric `mergemesh_transfers` is 0, on unlimited links.
"""

from operations import *


def count_transfers(cluster, node):
    lines = cluster.send_request(node, "GET", "/metrics").body.decode().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("mergemesh_transfers "))


def limit_links(rate_mbit, nodes):
    commands = ["qdisc add dev lo root handle 1: htb"]
    for node in nodes:
        commands += [
            f"class add dev lo parent 1: classid 1:{node + 1} htb rate {rate_mbit}mbit burst 128k quantum 65536",
            f"filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.1.{node + 1} flowid 1:{node + 1}",
        ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def check_case(is_control):
    with OperatedCluster(6) as cluster:
        generator, path = np.random.default_rng(0), cluster.directory / "input.safetensors"

        def create_file(*names):
            path.write_bytes(
                encode_tensors(
                    {name: generator.standard_normal({"weight": 250_000, "bias": 16}[name], "f4") for name in names}
                )
            )
            return path

        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        for pool in ("chat", "archive"):
            cluster.run_checked(
                [0], "pool", "create", pool, "--base", create_file("weight", "bias"), "--strategy", "average"
            )
        for name in ("weight", "bias"):
            for slot in range(40):
                cluster.run_checked([0], "push", "chat", create_file(name), "--slot", f"run-{slot}", "--wait", "fleet")
            if name == "weight":
                cluster.run_checked([0], "promote", "chat", "production")
        cluster.isolate_nodes([0, 1, 2])
        cluster.run_checked([0], "pool", "delete", "archive")
        for _ in range(120):
            cluster.run_checked([3], "push", "archive", create_file("weight"))
        cluster.block_pairs([])
        is_settled = lambda node: (
            cluster.send_request(node, "GET", "/v1/pools?deleted=true").body["pools"][:1]
            and not count_transfers(cluster, node)
        )
        time.sleep(10)
        assert wait_until(lambda: all(map(is_settled, cluster.nodes)), 40), "the partition did not heal"
        print(cluster.run_client([0], "pool", "list", "--deleted").stdout, end="")
        if not is_control:
            limit_links(10, cluster.nodes)
        for node in cluster.nodes:
            try:
                cluster.replace_node(node, timeout=60)
            except AssertionError as error:
                print(f"the procedure stops at node {node}: {error}")
                return []
            print(f"node {node} is ready, with {count_transfers(cluster, node)} transfers")
            if is_control:
                time.sleep(3)
                assert wait_until(lambda: not count_transfers(cluster, node))
        if not is_control:
            cluster.remove_link_limit()
        results = [
            (command, *cluster.run_command([0], *command))
            for command in [("pool", "restore", "archive"), ("rollback", "chat", "production")]
        ]
        return [
            f"{' '.join(command)}: {code}: {result['error']['message'][:160]}"
            for command, code, result in results
            if code
        ]


run_case(check_case)
