"""A pin never changes, and a name that has two versions after a partition gives `conflict`.

Trigger: during a partition, one side pins a version as `paper`, and another team on the other side creates a
channel `paper`.
Expected: after the heal, `pull --version paper` gives the pinned model or `conflict`.
With the bug: it exits with 0 and gives the channel's model on every node, without a warning. That team can move the
name at will, and `rollback POOL paper` makes the channel's version live.
Control: the channel has another name.
"""

from history_support import *


def run_scenario(cluster, is_control):
    token, name = cluster.create_token("beta", "write"), "other" if is_control else "paper"
    digests = []
    for index in (0, 3):
        push_file(cluster, 0, index, "--wait", "fleet")
        digests.append(cluster.send_request(0, "GET", f"{POOL_PATH}/version").body["set_digest"])
    cluster.isolate_nodes([0, 2, 4])
    run_command(cluster, [0], "pin", "sum", "paper", "--version", digests[0])
    run_command(cluster, [1], "promote", "sum", name, "--version", digests[1], token=token)
    cluster.block_pairs([])

    def has_both_names(node):
        return all(cluster.send_request(node, "GET", f"{POOL_PATH}/{kind}").body[kind] for kind in ("pins", "channels"))

    assert wait_until(lambda: all(map(has_both_names, cluster.nodes)), 60), "the records did not spread"
    time.sleep(2)
    output = cluster.directory / "paper.safetensors"
    result = cluster.run_client([0], "pull", "sum", "--version", "paper", "--output", output)
    markers = sorted(read_markers(output.read_bytes())) if result.returncode == 0 else None
    print(f"the pin has deltas [0]; pull exits with {result.returncode} and gives {markers}; stderr: {result.stderr!r}")
    return int(markers not in (None, [0]))


run_case(run_scenario, 6)
