"""Helpers for the tests in which several commands write one output of the pool `sum`."""

from client_support import *


def get_output_path(cluster):
    return cluster.directory / "served.safetensors"


def read_output_markers(cluster):
    path = get_output_path(cluster)
    return sorted(read_markers(path.read_bytes())) if path.exists() else None


def pull_output(cluster, node):
    run_successfully(cluster, [node], "pull", "sum", "--output", get_output_path(cluster))


def run_follower(cluster, node, expected, *flags, timeout=30):
    """Follows at `node` until the output has the markers `expected`, and returns whether it got them."""
    follower = start_command(cluster, [node], "pull", "sum", "--output", get_output_path(cluster), "--follow", *flags)
    has_markers = wait_until(lambda: read_output_markers(cluster) == expected, timeout)
    follower.terminate()
    follower.communicate()
    return has_markers


def check_lagging_follower(cluster, node, stale_markers):
    """Returns a violation if a follower at `node` changes the empty set of the output to `stale_markers`."""
    assert read_output_markers(cluster) == []
    has_returned = run_follower(cluster, node, stale_markers, timeout=15)
    return ["the retracted contribution has returned to the output"] if has_returned else []
