"""With two followers of one output, a server keeps a retracted contribution under the label of a version without it.

Promise: following.md: "The output does not change while it runs", and "All followers of one output share" its .follow
file. `mergemesh.reload` labels the server with the digest.
Trigger: plain use, with no fault. Two vLLM servers of one machine load one directory, and each has its own follower
and hook. While the hook of the first one waits in `/pause?mode=wait` for a running request, delta 2 is pushed,
and the second follower writes it to the directory. The first server then loads the directory. Delta 2 is retracted
before that hook has exited (it sleeps for 3 s, as for the load of a large model).
Expected: both servers end with delta 1 alone, under the digest of that set.
With the bug: the first server has deltas 1 and 2 under the digest of delta 1 alone. Its follower finds the digest
of its last hook again, so it runs no other hook, and the server keeps the retracted delta until the next write.
Control: each follower has its own directory.
"""

from serving_support import *

SETTLE_TIMEOUT = 20


def run_test(is_control):
    with Cluster(3) as cluster, contextlib.ExitStack() as stack:
        create_directory_pool(cluster)
        busy_server, idle_server = servers = [MockVllmServer(), MockVllmServer()]
        stack.callback(busy_server.is_idle.set)
        for index, server in enumerate(servers):
            output = cluster.directory / f"served-{index * is_control}"
            hook = server.hook + " && sleep 3" * (server is busy_server)
            follower = start_command(
                cluster, cluster.nodes, "pull", "sum", "--output", output, "--follow", "--exec", hook
            )
            stack.callback(follower.terminate)
        assert wait_until(lambda: all(server.is_serving([]) for server in servers)), "the first hooks did not finish"
        time.sleep(4)

        busy_server.is_idle.clear()
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        assert wait_until(lambda: busy_server.is_paused), "the hook of the first follower did not start"
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 2), "--wait", "fleet")
        wait_until(lambda: idle_server.is_serving([1, 2]), 5)
        busy_server.is_idle.set()
        assert wait_until(lambda: not busy_server.is_paused), "the hook of the first follower did not finish"
        print(f"first server after its hook: {busy_server.describe_state()}")
        run_successfully(cluster, [0], "retract", "sum", pushed["contribution_id"], "--wait", "fleet")

        time.sleep(5)
        wait_until(lambda: all(server.is_serving([1]) for server in servers), SETTLE_TIMEOUT)
        for name, server in zip(["first", "second"], servers):
            print(f"{name} server after the retraction: {server.describe_state()}")
        return [f"a server has {server.describe_state()}" for server in servers if not server.is_serving([1])]


run_script(run_test)
