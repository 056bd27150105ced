"""After a follower's restart, its orphaned hook gives a server the digest of the previous version as its label.

Promise: following.md: "The output does not change while it runs"; `mergemesh.reload` labels the server with the digest.
Trigger: a follower gets SIGTERM and is started again, while its hook waits in `/pause?mode=wait` for a running
request. The hook is the documented `python -m mergemesh.reload vllm URL`. The follower kills only `/bin/sh`, which
has forked if it is Debian's dash, so the hook keeps running. The delta of its version is retracted meanwhile, and
the new follower writes the next version and starts a second hook. The mock answers the older `/pause` first; with
HOOK_ORDER=last it answers the newer one first, and the wrong label then stays until the next write.
Expected: the server's label is always the digest of the weights that it serves.
With the bug: the orphan loads the new directory, and labels it with the digest of the retracted version.
Control: the follower is not restarted.
"""

from serving_support import *


class RecordingServer(MockVllmServer):
    """Answers concurrent `/pause` requests 1 s apart, and records each state in which it serves under a wrong label."""

    def __init__(self):
        super().__init__()
        self.wrong_states, self.waiting_requests = [], []

    def handle_request(self, route, body):
        request_id = object()
        if route == "/pause":
            self.waiting_requests.append(request_id)
        super().handle_request(route, body)
        if route == "/pause":
            order = self.waiting_requests[:: -1 if os.environ.get("HOOK_ORDER") == "last" else 1]
            time.sleep(0.5 + order.index(request_id))
            self.waiting_requests.remove(request_id)
        elif route == "/resume" and self.label != self.loaded_digest:
            self.wrong_states.append(self.describe_state())


def run_test(is_control):
    with Cluster(3) as cluster, contextlib.ExitStack() as stack:
        create_directory_pool(cluster)
        server = RecordingServer()
        stack.callback(server.is_idle.set)

        def start_follower():
            arguments = "pull", "sum", "--output", cluster.directory / "served", "--follow", "--exec", server.hook
            follower = start_command(cluster, cluster.nodes, *arguments)
            stack.callback(follower.terminate)
            return follower

        follower = start_follower()
        assert wait_until(lambda: server.is_serving([])), "the first hook did not finish"
        server.is_idle.clear()
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        assert wait_until(lambda: server.is_paused), "the hook did not start"
        run_successfully(cluster, [0], "retract", "sum", pushed["contribution_id"], "--wait", "fleet")
        if not is_control:
            follower.terminate()
            assert follower.wait(10) == 0
            start_follower()
        wait_until(lambda: len(server.waiting_requests) == 2, 5)
        print(f"hooks that are running at once: {len(server.waiting_requests)}")
        server.is_idle.set()
        time.sleep(10)
        print(f"final state: {server.describe_state()}")
        return [f"the server has resumed with {state}" for state in server.wrong_states]


run_script(run_test)
