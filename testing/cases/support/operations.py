"""Extends the helper module `encoded_inputs` with the procedures of docs/reference/fleet.md."""

import traceback

import cluster as cluster_module
from encoded_inputs import *

CURRENT_BINARY = BINARY
PREVIOUS_BINARY = os.environ.get("MERGEMESH_PREVIOUS_BIN")


class OperatedCluster(EncodedCluster):
    """A cluster whose nodes can run different releases."""

    def __init__(self, node_count, **options):
        super().__init__(node_count, **options)
        self.binary_by_node, self.client_binary = {}, CURRENT_BINARY

    def start_nodes(self, nodes):
        for node in list(nodes):
            cluster_module.BINARY = self.binary_by_node.get(node, CURRENT_BINARY)
            super().start_nodes([node])
        cluster_module.BINARY = CURRENT_BINARY

    def run_client(self, nodes, *arguments, token=None):
        urls = ",".join(f"http://127.0.2.{node + 1}:{HTTP_PORT}" for node in nodes)
        environment = {**os.environ, "MERGEMESH_URL": urls, "MERGEMESH_TOKEN": token or self.token}
        return subprocess.run(
            [self.client_binary, *map(str, arguments)], env=environment, capture_output=True, text=True
        )

    def stop_nodes(self, nodes):
        """Sends SIGTERM, as `systemctl stop` does, and waits for the exit."""
        self.signal_nodes(nodes, signal.SIGTERM)
        for node in set(nodes) & set(self.processes):
            self.processes.pop(node).wait()

    def get_readiness(self, node):
        """Returns "ok", the cause of a 503, or the code of a connection failure."""
        response = self.send_request(node, "GET", "/readyz", timeout=2)
        return (
            "ok" if response.status == 200 else response.body["error"]["message"] if response.status else response.code
        )

    def count_pending_payloads(self, node):
        """Returns the sum of the PENDING column of `status --fleet`, or None if the query fails."""
        code, result = self.run_command([node], "status", "--fleet")
        return (
            None if code else sum(pool["pending_count"] for entry in result["nodes"] for pool in entry["pools"] if pool)
        )

    def wait_until_nothing_pending(self, node, timeout=90):
        time.sleep(2.1)  # The fleet status is cached for 2 s.
        assert wait_until(lambda: self.count_pending_payloads(node) == 0, timeout, 0.5), (
            "status --fleet shows pending payloads"
        )

    def replace_node(self, node, timeout=90):
        """Performs the three steps of "Replacing a node", at the same address."""
        self.wait_until_nothing_pending(node, timeout)
        self.stop_nodes([node])
        self.wipe_node(node)
        self.start_nodes([node])
        self.wait_until_ready([node], timeout)

    def upgrade_node(self, node):
        """Restarts a node with this release. Beside one that it cannot link with, it waits for a majority."""
        self.stop_nodes([node])
        self.binary_by_node[node] = CURRENT_BINARY
        self.start_nodes([node])
        is_minority = 2 * list(self.binary_by_node.values()).count(CURRENT_BINARY) <= len(self.nodes)
        is_waiting = lambda text: PREVIOUS_BINARY and is_minority and "not caught up" in text
        is_finished = lambda: (text := self.get_readiness(node)) == "ok" or is_waiting(text)
        assert wait_until(is_finished, 60, 0.2), f"node {node} answers /readyz with: {self.get_readiness(node)}"


def run_case(check_case):
    """Calls `check_case(is_control)`, which returns the violations. Exits with 1 for any, and 2 for a set-up failure."""
    enter_network_namespace()
    try:
        violations = check_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("VIOLATION:", violation)
    exit_with_count(len(violations))
