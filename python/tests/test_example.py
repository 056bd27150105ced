"""Runs examples/train_in_rounds.py as a user does, and reads its results from the nodes."""

import itertools
import os
import shutil
import subprocess
import sys

import pytest

from product import BINARY_PATH, REPOSITORY_ROOT, create_client, create_environment, start_cluster


@pytest.fixture
def fleet(tmp_path):
    with start_cluster(tmp_path / "cluster", node_count=3) as cluster:
        yield cluster
    # pytest retains temporary directories, and the nodes' data takes gigabytes.
    for path in (tmp_path / "cluster").iterdir():
        if path.is_dir():
            shutil.rmtree(path)


def run_example(cluster):
    """Return the lines that the example prints."""
    variables = {
        "MERGEMESH_URL": ",".join(node.url for node in cluster.nodes),
        "PATH": f"{BINARY_PATH.absolute().parent}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY_ROOT / "python/src"),
        "OMP_NUM_THREADS": "2",
    }
    command = [sys.executable, REPOSITORY_ROOT / "examples/train_in_rounds.py"]
    command += ["--cluster-key-file", cluster.cluster_key_file]
    return subprocess.check_output(
        command, env=create_environment() | variables, text=True
    ).splitlines()


def test_trains_in_rounds_removes_the_harmful_delta_and_ships_by_score(fleet):
    lines, client = run_example(fleet), create_client(fleet.nodes[2])

    # The held-out loss falls in each round.
    rounds = [client.list_annotated_versions(f"round-{number}")[::-1] for number in (1, 2, 3)]
    (base, first), (second,), (third, released) = rounds
    losses = [version.scores["loss"] for version in (base, first, second, third)]
    assert all(after < before - 0.3 for before, after in itertools.pairwise(losses)), losses

    # The last node lists every write, although it took none.
    writes = list(client.list_writes("round-3"))[::-1]
    story = [(write.action, f"{write.team}/{write.subject}", write.message) for write in writes]
    assert story == [
        ("fork", "lab/lead", "start round 3"),
        *[("push", f"{team}/trainer", "round 3") for team in ("weather", "rail", "hotels")],
        ("annotate", "release/release-job", "held-out evaluation"),
        ("push", "rail/trainer", "learning rate 0.3"),
        ("promote", "release/release-job", "weekly release"),
        ("retract", "lab/lead", "found by blame"),
        ("promote", "lab/lead", "found by blame"),
        ("set_policy", "lab/lead", "no release without an evaluation"),
        ("push", "rail/trainer", "learning rate 0.003"),
        ("annotate", "release/release-job", "held-out evaluation"),
        ("promote", "release/release-job", "evaluated release"),
    ]
    for line, (action, actor, message) in zip(lines[-len(story) :], story, strict=True):
        assert (line.split()[:2], line.endswith(message)) == ([action, actor], True)

    # `blame` ranks the planted delta first, and its removal restores the evaluated version.
    (harmful_id,) = writes[5].contribution_ids
    assert writes[7].contribution_ids == [harmful_id]
    (blame,) = [line.split() for line in lines if line.startswith("blame:")]
    assert blame[-1] == harmful_id[:12]
    assert float(blame[2].rstrip(",")) > losses[-1] + 0.5
    assert float(blame[4]) == pytest.approx(losses[-1], abs=1e-3)
    assert writes[6].set_digest != writes[8].set_digest == third.set_digest

    # The gate refuses the next version until it has a score.
    (refusal,) = [line for line in lines if line.startswith("refused:")]
    assert 'no annotation "loss"' in refusal
    (channel,) = client.list_channels("round-3")
    assert (channel.set_digest, channel.sequence, channel.retracted) == (released.set_digest, 3, [])
    assert released.scores["loss"] < losses[2]
