"""A cluster with team tokens, and helpers for the tests of channels, folds and policies."""

from write_semantics import *

WAIT_FLEET = ("--wait", "fleet")


class WorkflowCluster(TeamCluster):
    def run_client(self, nodes, *arguments, token=None):
        os.environ["MERGEMESH_CACHE_DIR"] = str(self.directory / "cache")
        return super().run_client(nodes, *arguments, token=token)

    def get_marker_values(self, pool=POOL, version="latest", node=0):
        """Returns the value of each delta's marker element in the served bytes, by the delta's letter."""
        response = self.send_request(node, "GET", f"/v1/pools/{pool}/model?version={version}")
        assert response.status == 200, f"pull of {version} of {pool} at node {node} failed: {response[:3]}"
        marker_count = MARKER_TENSOR_SIZE * MARKER_TENSOR_COUNT
        markers = np.frombuffer(response.body[-4 * (marker_count + TENSOR_SIZES["medium"]) :], "<f4")[:marker_count]
        return {chr(ord("A") + index // 3): float(markers[index]) for index in np.flatnonzero(markers)}


def describe_status(status, result):
    error = result.get("error")
    return f"status {status}" + (f", {error['code']}: {error['message']}" if error else "")


def run_workflow_case(check, description, **options):
    run_case(check, description, WorkflowCluster, **options)
