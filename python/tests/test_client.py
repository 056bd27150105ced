"""The Python package against real nodes."""

import os
import re
import signal
import socket
from contextlib import closing
from datetime import datetime, timedelta, timezone
from pathlib import Path

import blake3
import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

import mergemesh
from product import create_client, run_command, start_cluster, wait_until

BASE = {"weight": np.arange(64, dtype=np.float32).reshape(8, 8), "scale": np.array(1, np.float32)}
DELTA = {"weight": np.ones((8, 8), np.float32)}


@pytest.fixture
def client(cluster):
    return create_client(cluster.nodes[0])


@pytest.fixture
def pool(client, request):
    name = re.sub(r"\W", "-", request.node.name)[:60]
    return client.create_pool(name, BASE, strategy="average").pool


def test_pushes_pulls_pins_and_retracts(cluster, client, pool, tmp_path):
    empty_digest = client.pull(pool, tmp_path / "empty").set_digest
    # The transposed view is not contiguous, and the scalar has no dimension.
    tuned = {"weight": (BASE["weight"].T.copy() + 2).T, "scale": np.array(3, np.float32)}
    pushed = client.push(pool, tuned, checkpoint=True, label="--force", weight=2, wait="fleet")
    (entry,) = client.list_contributions(pool)
    assert (entry.contribution_id, entry.label, entry.weight) == (
        pushed.contribution_id,
        "--force",
        2,
    )
    pin = client.pin(pool, "tuned")
    client.retract(pool, pushed.contribution_id, wait="fleet")

    other_client = create_client(cluster.nodes[3])
    assert other_client.get_version(pool).set_digest == empty_digest
    with pytest.warns(UserWarning, match=pushed.contribution_id):
        model = other_client.pull(pool, tmp_path / "model.safetensors", version="tuned")
    assert blake3.blake3(model.path.read_bytes()).hexdigest() == model.model_hash == pin.model_hash
    np.testing.assert_equal(load_file(model.path), tuned)


def test_replaces_a_contribution(client, pool):
    old = client.push(pool, DELTA)
    new = client.push(pool, {"weight": 2 * DELTA["weight"]}, replaces=old.contribution_id)
    states = get_states(client, pool)
    assert states == {old.contribution_id: "replaced", new.contribution_id: "live"}
    with pytest.raises(mergemesh.ConflictError, match=new.contribution_id):
        client.push(pool, {"weight": 3 * DELTA["weight"]}, replaces=old.contribution_id)


def test_stages_activates_deactivates_and_rolls_back(client, pool):
    first = client.push(pool, DELTA, slot="run", weight=2, wait="fleet")
    version = client.get_version(pool)
    staged = client.push(pool, {"weight": 2 * DELTA["weight"]}, slot="run", stage=True)
    assert (staged.state, staged.slot, staged.weight) == ("inactive", "run", 2)
    activated = client.activate(pool, staged.contribution_id, weight=3, wait="node")
    assert (activated.replaced, activated.weight) == (first.contribution_id, 3)
    assert client.deactivate(pool, staged.contribution_id, wait="node").state == "inactive"
    assert client.get_version(pool).contribution_count == 0

    assert client.rollback(pool, version.set_digest, wait="node").changed_count == 1
    assert client.get_version(pool) == version
    entries = {entry.state: entry for entry in client.list_contributions(pool)}
    assert (entries["live"].slot, entries["live"].owners) == ("run", [entries["live"].team])
    assert client.get_pool(pool).inactive_count == 1


def push_to_slot(client, pool, value, slot):
    delta = {"weight": value * DELTA["weight"]}
    return client.push(pool, delta, slot=slot, wait="fleet").contribution_id


def get_states(client, pool):
    return {entry.contribution_id: entry.state for entry in client.list_contributions(pool)}


def test_rollback_replaces_only_in_slots_that_it_fills(cluster, client, pool):
    restored_id = push_to_slot(client, pool, 1, "filled")
    digest = client.get_version(pool).set_digest
    replaced_id = push_to_slot(client, pool, 2, "filled")
    inactive_id = push_to_slot(client, pool, 3, "emptied")
    client.rollback(pool, digest, wait="fleet")
    expected_states = {restored_id: "live", replaced_id: "replaced", inactive_id: "inactive"}
    for node in cluster.nodes:
        assert get_states(create_client(node), pool) == expected_states


@pytest.mark.parametrize("removal", ["rollback", "push"])
@pytest.mark.parametrize("slot_count", [1, 2])
@pytest.mark.parametrize("is_deactivated", [False, True])
def test_combines_slot_states(is_deactivated, slot_count, removal, cluster, client, pool):
    """A deactivation lasts in each slot of a contribution until it is live in that slot again."""
    if slot_count == 2:
        push_to_slot(client, pool, 1, "earlier")
        push_to_slot(client, pool, 2, "earlier")
    push_to_slot(client, pool, 3, "run")
    digest = client.get_version(pool).set_digest
    contribution_id = push_to_slot(client, pool, 1, "run")
    if is_deactivated:
        client.deactivate(pool, contribution_id, wait="fleet")
        push_to_slot(client, pool, 1, "run")
    if removal == "rollback":
        client.rollback(pool, digest, wait="fleet")
    else:
        push_to_slot(client, pool, 4, "run")
    expected_state = "inactive" if is_deactivated and slot_count == 2 else "replaced"
    for node in cluster.nodes:
        assert get_states(create_client(node), pool)[contribution_id] == expected_state


def test_promotes_watches_and_reports_a_channel(client, pool, tmp_path):
    first = client.push(pool, DELTA, wait="fleet", wait_timeout_seconds=60)
    promoted = client.promote(pool, "production")
    with closing(client.watch(pool, channel="production")) as events:
        assert next(events).added == [first.contribution_id]
        second = client.push(pool, {"weight": 3 * DELTA["weight"]}, wait="fleet")
        moved = client.promote(pool, "production", expect=promoted.set_digest)
        assert (moved.moved_from, moved.sequence) == (promoted.set_digest, 2)
        assert next(events).added == [second.contribution_id]
    with pytest.raises(mergemesh.ConflictError, match="expected"):
        client.promote(pool, "production", previous=True, expect=promoted.set_digest)

    path = tmp_path / "model.safetensors"
    variant = client.pull(pool, path, version="production", without=second.contribution_id)
    assert (variant.set_digest, variant.unchanged) == (promoted.set_digest, False)
    with (
        closing(client.watch(pool, channel="production")) as events,
        closing(client.follow(pool, tmp_path / "served", channel="production")) as models,
    ):
        assert next(events).retracted == next(models).retracted == []
        (kept,) = client.retract(pool, second.contribution_id, wait="fleet").kept_in
        assert (kept.kind, kept.name) == ("channel", "production")
        with pytest.warns(UserWarning, match="retracted"):
            assert next(events).retracted == next(models).retracted == [second.contribution_id]
    assert client.pull(pool, path, excludes=second.contribution_id).unchanged
    (channel,) = client.list_channels(pool)
    assert (channel.previous, channel.retracted) == (
        [promoted.set_digest],
        [second.contribution_id],
    )
    for status in client.get_status(), client.get_fleet_status():
        assert [entry.channel for entry in status.channel_warnings] == ["production"]
    assert client.promote(pool, "production", previous=True).set_digest == promoted.set_digest


def test_lists_compares_and_unpins_versions(client, pool):
    client.pin(pool, "empty")
    pushed = client.push(pool, DELTA, wait="node")
    newest, oldest = client.list_versions(pool)
    assert client.list_versions(pool, before=newest.sequence, limit=1) == [oldest]
    diff = client.diff(pool, "empty")
    assert (diff.from_digest, diff.to_digest) == (oldest.set_digest, newest.set_digest)
    assert [entry.contribution_id for entry in diff.added] == [pushed.contribution_id]
    client.unpin(pool, "empty")
    assert [pin.state for pin in client.list_pins(pool)] == ["unpinned"]
    client.pin(pool, "empty", version=oldest.set_digest, repin=True)
    assert [pin.state for pin in client.list_pins(pool)] == ["live"]


def test_revokes_tokens(cluster, client):
    flags = (f"--cluster-key-file={cluster.cluster_key_file}", "--role=read")
    first, second = (run_command("token", "create", f"--team={team}", *flags) for team in "ab")
    client.revoke_token(first["token_id"])
    client.revoke_team_tokens("b", issued_before=datetime.now(timezone(timedelta(hours=-5))))
    revoked = {(entry.token_id, entry.team) for entry in client.list_revocations()}
    assert revoked >= {(first["token_id"], None), (None, "b")}
    for created in first, second:
        with pytest.raises(mergemesh.AuthenticationError):
            mergemesh.Client(cluster.nodes[0].url, created["token"]).get_status()


def test_deletes_restores_and_purges_a_pool(client, pool):
    pushed = client.push(pool, DELTA)
    info = client.get_pool(pool)
    assert (info.generation, info.live_count, info.conflicting_files) == (0, 1, [])
    client.delete_pool(pool)
    assert info.address in [entry.address for entry in client.list_pools(deleted=True)]
    assert client.restore_pool(info.address, allow_missing=True).missing == []
    assert client.list_contributions(pool)[0].contribution_id == pushed.contribution_id
    client.delete_pool(pool, purge=True)
    with pytest.raises(mergemesh.NotFoundError, match="purged"):
        client.restore_pool(pool)


def test_raises_typed_errors(cluster, client, pool, tmp_path):
    pushed = client.push(pool, DELTA)
    with pytest.raises(mergemesh.ConflictError, match="weight"):
        client.push(pool, DELTA, weight=3)
    client.retract(pool, pushed.contribution_id)
    with pytest.raises(mergemesh.RetractedError):
        client.push(pool, DELTA)
    with pytest.raises(mergemesh.NotFoundError, match="absent"):
        client.push("absent", DELTA)
    with pytest.raises(mergemesh.ClientError, match=r"absent\.safetensors"):
        client.push(pool, tmp_path / "absent.safetensors")
    for tensors, options, expected_text in [
        (BASE, {}, "looks like a full checkpoint"),
        ({"other": BASE["weight"]}, {}, '"other"'),
        ({"weight": np.ones((8, 8))}, {}, "F64"),
        ({"model": DELTA}, {}, "dict at 'model'"),
        (DELTA, {"weight": -1}, "--weight"),
    ]:
        with pytest.raises(mergemesh.InvalidInputError, match=expected_text):
            client.push(pool, tensors, **options)
    flags = (f"--cluster-key-file={cluster.cluster_key_file}", "--team=eval", "--role=read")
    token = run_command("token", "create", *flags)["token"]
    with pytest.raises(mergemesh.AuthenticationError):
        mergemesh.Client(cluster.nodes[0].url, token).retract(pool, pushed.contribution_id)


def test_reports_a_saved_pool_whose_config_is_invalid(client, tmp_path):
    save_file(BASE, tmp_path / "model.safetensors")
    (tmp_path / "tokenizer_config.json").write_text("{,}")
    with pytest.raises(mergemesh.IncompleteError, match=r"config\.json is not valid JSON"):
        client.create_pool("invalid-config", tmp_path, strategy="average")
    (tmp_path / "tokenizer_config.json").write_text("{}")
    created = client.create_pool("invalid-config", tmp_path, strategy="average")
    assert (created.duplicate, created.files) == (True, ["tokenizer_config.json"])


def test_fails_over_from_a_closed_port(cluster, client, pool):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        closed_url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}"
        with pytest.raises(mergemesh.UnavailableError, match="cannot connect"):
            mergemesh.Client(closed_url, cluster.admin_token).push(pool, DELTA)
        urls = [closed_url, cluster.nodes[1].url]
        assert len(mergemesh.Client(urls, cluster.admin_token).push(pool, DELTA).replicas) == 3


def test_watch_continues_on_another_node(tmp_path):
    with start_cluster(tmp_path, node_count=4) as cluster:
        writer = create_client(cluster.nodes[1])
        writer.create_pool("chat", BASE, strategy="average")
        watcher = mergemesh.Client([node.url for node in cluster.nodes], cluster.admin_token)
        with closing(watcher.watch("chat")) as events:
            assert next(events).added == []
            first = writer.push("chat", DELTA, wait="fleet")
            assert next(events).added == [first.contribution_id]
            os.kill(cluster.nodes[0].process_id, signal.SIGKILL)
            writer.retract("chat", first.contribution_id)
            event = next(events)
            assert (event.added, event.removed) == ([], [first.contribution_id])


def test_a_wait_for_the_fleet_accepts_a_crashed_node_only_on_request(tmp_path):
    with start_cluster(tmp_path, node_count=4) as cluster:
        client = create_client(cluster.nodes[1])
        client.create_pool("chat", BASE, strategy="average")
        pushed = client.push("chat", DELTA, wait="fleet")
        os.kill(cluster.nodes[0].process_id, signal.SIGKILL)
        client.retract("chat", pushed.contribution_id, wait="fleet", allow_unreachable=True)
        with pytest.raises(mergemesh.IncompleteError, match="unreachable"):
            client.retract("chat", pushed.contribution_id, wait="fleet", wait_timeout_seconds=1)


def test_pull_derives_another_recipe(cluster, tmp_path):
    client, recipe = create_client(cluster.nodes[0]), {"strategy": "ties", "density": 0.5}
    client.create_pool("averaged", BASE, strategy="average")
    client.create_pool("trimmed", BASE, normalize=False, **recipe)
    for pool in ["averaged", "trimmed"]:
        client.push(pool, DELTA, wait="fleet")
    derived = client.pull("averaged", tmp_path / "derived", recipe=recipe | {"normalize": False})
    assert derived.model_hash == client.pull("trimmed", tmp_path / "expected").model_hash


def test_pull_accepts_both_spellings_of_lambda(cluster, tmp_path):
    client = create_client(cluster.nodes[0])
    for pool, scale in [("unscaled", 1.0), ("halved", 0.5)]:
        client.create_pool(pool, BASE, strategy="task_arithmetic", lambda_=scale)
        client.push(pool, DELTA, wait="fleet")
    expected = client.pull("halved", tmp_path / "expected").model_hash
    for name in ["lambda", "lambda_"]:
        assert client.pull("unscaled", tmp_path / name, recipe={name: 0.5}).model_hash == expected


def test_follow_leaves_the_output_alone_until_the_next_item_is_requested(cluster, tmp_path):
    client = create_client(cluster.nodes[0])
    client.create_pool("followed", BASE, strategy="average")
    with closing(client.follow("followed", tmp_path / "model")) as updates:
        first = next(updates)
        first_bytes = first.path.read_bytes()
        retracted = client.push("followed", DELTA, wait="fleet")
        client.retract("followed", retracted.contribution_id, wait="fleet")
        client.push("followed", DELTA, resubmit=True, wait="fleet")
        assert first.path.read_bytes() == first_bytes

        second = next(updates)
        expected = client.pull("followed", tmp_path / "expected")
        assert (first.patched, second.patched, second.patch_error) == (False, True, None)
        assert second.set_digest == expected.set_digest
        assert second.path.read_bytes() == expected.path.read_bytes()


def test_a_first_follow_raises_if_no_url_accepts_a_connection(tmp_path):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        client = mergemesh.Client(
            f"http://127.0.0.1:{unused_socket.getsockname()[1]}", token="unused"
        )
        with pytest.raises(mergemesh.UnavailableError):
            next(client.follow("chat", tmp_path / "model"))


def test_follow_logs_the_warnings_of_its_process(client, tmp_path, monkeypatch, caplog):
    binary_path = tmp_path / "mergemesh"
    binary_path.write_text(
        f"#!/bin/sh\necho 'warning: retrying' >&2\n"
        f"for _ in $(seq 300); do [ -e '{binary_path}' ] || exit 0; sleep 0.1; done\n"
    )
    binary_path.chmod(0o755)
    monkeypatch.setenv("MERGEMESH_BINARY", str(binary_path))
    # The first log record deletes the script, which then exits.
    monkeypatch.setattr(caplog.handler, "filters", [lambda _: binary_path.unlink() or True])
    with pytest.raises(mergemesh.ClientError):
        next(client.follow("chat", tmp_path / "model"))
    assert caplog.messages == ["retrying"]


def test_follow_raises_if_a_signal_stops_its_process(client, pool, tmp_path):
    def list_children():
        return set(Path(f"/proc/self/task/{os.getpid()}/children").read_text().split())

    other_children = list_children()
    with closing(client.follow(pool, tmp_path / "model")) as updates:
        next(updates)
        (process_id,) = list_children() - other_children
        os.kill(int(process_id), signal.SIGINT)
        with pytest.raises(mergemesh.ClientError, match="a signal has stopped"):
            next(updates)


def test_a_node_that_cannot_fetch_a_new_model_serves_the_old_one(tmp_path):
    with start_cluster(tmp_path / "cluster", node_count=4) as cluster:
        *others, lagging = cluster.nodes
        writer, reader = create_client(others[0]), create_client(lagging)
        writer.create_pool("chat", BASE, strategy="average")
        old = writer.promote("chat", "production")
        wait_until(lambda: [entry.state for entry in reader.list_channels("chat")], ["live"].__eq__)

        def get_channel():
            return lagging.http.get("/v1/pools/chat/channels").json()["channels"][0]

        # The paused node finds the record in its sockets, but no peer sends it a file.
        writer.push("chat", DELTA, wait="fleet")
        os.kill(lagging.process_id, signal.SIGSTOP)
        try:
            new = others[0].http.post("/v1/pools/chat/channels/production").json()
            for node in others:
                os.kill(node.process_id, signal.SIGSTOP)
            os.kill(lagging.process_id, signal.SIGCONT)
            channel = wait_until(get_channel, lambda entry: entry["head"] == new["head"])
            assert channel["state"] == "pending"
            pulled = reader.pull("chat", tmp_path / "model.safetensors", version="production")
            assert pulled.model_hash == old.model_hash
            assert lagging.http.get("/v1/pools/chat").json()["pending_count"] == 2
            plan = lagging.http.get("/v1/pools/chat/rollback?version=production").json()
            assert plan["error"]["code"] == "refused"
            # Without peers, this node cannot know which version the channel has for a write.
            stale_plan = {"set_digest": old.set_digest, "heads": []}
            response = lagging.http.post(
                "/v1/pools/chat/rollback?version=production", json=stale_plan
            )
            assert response.json()["error"]["code"] == "refused"
        finally:
            for node in cluster.nodes:
                os.kill(node.process_id, signal.SIGCONT)
        wait_until(get_channel, lambda entry: entry["state"] == "live")
        assert (
            reader.pull("chat", pulled.path, version="production").model_hash == new["model_hash"]
        )
