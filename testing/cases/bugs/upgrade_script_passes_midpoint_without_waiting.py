"""The documented upgrade of a healthy fleet with two regions stops every serving node.

Promise: "The old side keeps serving ... At the midpoint, half of the nodes serve all clients" (operations.md), and
upgraded nodes report "older wire version" until they are the majority (U78).
Trigger: 4 nodes of the previous release in 2 regions with a round trip of 200 ms, which TCP proxies add. No member is
down. The loop of "Upgrading" runs region by region. Its first `curl` follows each start by 0.2 s, for the exit of `ssh`.
Expected: the loop waits at the third node until that is ready, so some node serves throughout.
With the bug: a starting node counts every other member as outdated. An old neighbor answers before the other region
does, so `/readyz` says "older wire version" also after the midpoint. The loop stops all old nodes before any upgraded
one is ready.
Control: the first `curl` follows each start by 3 s.
"""

import asyncio

from operations import *

NODE_COUNT, PROXY_PORT, ONE_WAY_DELAY = 4, 7401, 0.1


async def copy_stream(reader, writer, delay):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(1 << 16):
            loop.call_later(delay, lambda data=data: writer.is_closing() or writer.write(data))
    except OSError:
        pass
    await asyncio.sleep(delay + 0.002)
    writer.close()


async def forward_connection(reader, writer):
    source, target = writer.get_extra_info("peername")[0], writer.get_extra_info("sockname")[0]
    delay = ONE_WAY_DELAY * ((int(source.split(".")[3]) - int(target.split(".")[3])) % 2)
    await asyncio.sleep(2 * delay)  # The TCP handshake.
    try:
        peer_reader, peer_writer = await asyncio.open_connection(target, PEER_PORT, local_addr=(source, 0))
    except OSError:
        return writer.close()
    await asyncio.gather(copy_stream(reader, peer_writer, delay), copy_stream(peer_reader, writer, delay))


async def run_proxies():
    hosts = [f"127.0.1.{node + 1}" for node in range(NODE_COUNT)]
    await (await asyncio.start_server(forward_connection, hosts, PROXY_PORT)).serve_forever()


def check_case(is_control):
    threading.Thread(target=lambda: asyncio.run(run_proxies()), daemon=True).start()
    with OperatedCluster(NODE_COUNT, region_count=2, seed_nodes=[]) as cluster:
        seed_flags = [f"--seed=127.0.1.{seed + 1}:{PROXY_PORT}" for seed in range(4)]
        for node in cluster.nodes:
            cluster.flags_by_node[node] = [f"--advertise=127.0.1.{node + 1}:{PROXY_PORT}", *seed_flags]
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        start_cluster(cluster)
        cluster.push_delta(0, 2)
        cluster.wait_for_markers(cluster.nodes, [2])
        time.sleep(6)
        read_times, is_finished = [get_time()], threading.Event()

        def read_models():
            while not is_finished.wait(0.1):
                if any(cluster.get_markers(node) == [2] for node in cluster.nodes):
                    read_times.append(get_time())

        threading.Thread(target=read_models, daemon=True).start()
        for node in sorted(cluster.nodes, key=lambda node: node % 2):
            cluster.stop_nodes([node])
            cluster.binary_by_node[node] = CURRENT_BINARY
            cluster.start_nodes([node])
            time.sleep(3 if is_control else 0.2)
            read_match = lambda: (
                ((text := cluster.get_readiness(node)) == "ok" or "older wire version" in text) and text
            )
            text = wait_until(read_match, 60, 1)
            assert text, f"node {node} answers /readyz with: {cluster.get_readiness(node)}"
            print(f"{get_time() - read_times[0]:.1f} s, node {node}: {text}")
            time.sleep(0.5)  # The next `ssh` connects.
        cluster.wait_for_markers(cluster.nodes, [2])
        time.sleep(0.5)
        is_finished.set()
        outage_seconds = max(np.diff(read_times))
        return [f"no node served the model for {outage_seconds:.1f} s"] if outage_seconds > 2 else []


run_case(check_case)
