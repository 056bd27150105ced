"""The audit, annotations and the promotions that require them, on real nodes."""

import json
import os
import signal
import subprocess
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

import mergemesh
from product import (
    BINARY_PATH,
    TIMEOUT_SECONDS,
    create_client,
    create_environment,
    run_command,
    start_cluster,
    wait_until,
)
from relayed_cluster import create_relayed_cluster, is_serving

HOSTILE_TEXT = "-x \"a\" 'b' $(touch executed) `c` <b>&amp; %0A+ é &message=d"
HOSTILE_KEY = 'mmlu/acc,none $(touch executed) &amp "x"'


def create_tensors(value):
    return {"weight": np.full(16, value, np.float32)}


def create_team_client(cluster, node, team, subject):
    flags = [f"--cluster-key-file={cluster.cluster_key_file}", f"--team={team}", "--role=write"]
    token = run_command("token", "create", *flags, f"--subject={subject}")["token"]
    return mergemesh.Client(node.url, token)


def create_pool(node, pool):
    """Return an admin's client and the digest of the pool's version with one contribution."""
    admin = create_client(node)
    admin.create_pool(pool, create_tensors(1), strategy="average")
    admin.push(pool, create_tensors(2), wait="fleet")
    return admin, admin.get_version(pool).set_digest


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("fleet"), 3) as cluster:
        yield cluster


def test_lists_each_write_once_with_its_actor_and_message_on_another_node(fleet):
    admin, reader = map(create_client, fleet.nodes[:2])
    team = create_team_client(fleet, fleet.nodes[2], "vision", HOSTILE_TEXT)
    admin.create_pool("story", create_tensors(1), strategy="average", message="create")
    first = team.push("story", create_tensors(2), slot="run", wait="fleet", message="push")
    team.push("story", create_tensors(2), slot="run", message="a duplicate is no write")
    team.pin("story", "paper", message="pin")
    team.promote("story", "production", message="promote")
    second = team.push("story", create_tensors(3), slot="run", stage=True, message="stage")
    team.activate("story", second.contribution_id, wait="fleet", message="activate")
    team.annotate("story", "latest", {"loss": 3.5}, message="annotate")
    admin.fork_pool("story", "branch", message="fork")
    admin.deactivate("story", second.contribution_id, message="deactivate")
    admin.rollback("story", "paper", message="rollback")
    admin.rollback("story", "paper", message="a duplicate is no write")
    team.activate("story", first.contribution_id, message="a duplicate is no write")
    admin.retract("story", second.contribution_id, message="retract")
    admin.unpin("story", "paper", message="unpin")
    admin.set_policy("story", freeze=True, message="set_policy")
    pool = admin.get_pool("story")
    admin.delete_pool("story", message="delete")
    admin.restore_pool("story", message="restore")
    admin.delete_pool("story", purge=True, message="purge")

    address = f"story@{pool.recipe_hash}.{pool.generation}"
    writes = list(reader.list_writes(address))[::-1]
    team_actions = ["push", "pin", "promote", "stage", "activate", "annotate"]
    admin_actions = ["deactivate", "rollback", "retract", "unpin", "set_policy", "delete"]
    expected = ["create", *team_actions, *admin_actions, "restore", "purge"]
    assert [write.action for write in writes] == [write.message for write in writes] == expected
    for write in writes:
        is_team = write.action in team_actions
        assert (write.team == "vision", write.admin) == (is_team, not is_team)
        assert write.subject == (HOSTILE_TEXT if is_team else None)
    assert [write.message for write in reader.list_writes("branch")] == ["fork"]

    def list_actions(**filters):
        return [write.action for write in reader.list_writes(address, **filters)][::-1]

    assert list_actions(team="vision") == list_actions(subject=HOSTILE_TEXT) == team_actions
    assert list_actions(action="retract", contribution=second.contribution_id[:8]) == ["retract"]
    assert list_actions(contribution=first.contribution_id) == ["push", "activate", "rollback"]
    assert list_actions(version=writes[2].set_digest) == ["pin", "promote", "rollback", "unpin"]
    time = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=writes[3].time_ms)
    assert (list_actions(until=time), list_actions(since=time)) == (expected[:3], expected[3:])
    assert list_actions(since=time, until=time - timedelta(days=1)) == []

    admin.revoke_team_tokens("vision", message=HOSTILE_TEXT)
    (revocation,) = reader.list_writes(None, action="revoke")
    assert revocation.message == HOSTILE_TEXT


def test_filters_find_every_write_to_their_target_and_no_duplicate(fleet):
    admin, digest = create_pool(fleet.nodes[0], "filters")
    team = create_team_client(fleet, fleet.nodes[0], "vision", "job")
    team.push("filters", create_tensors(3), wait="fleet")
    admin.rollback("filters", digest, message="rollback")
    live_id = team.push("filters", create_tensors(4)).contribution_id
    staged_id = team.push("filters", create_tensors(5), stage=True).contribution_id
    assert team.push("filters", create_tensors(5), stage=True, message="duplicate").duplicate
    fleet.nodes[0].run_command("deactivate", "filters", "--team=vision", "--message=removal")
    for client in (team, admin):
        assert client.deactivate("filters", live_id, message="duplicate").duplicate

    def list_messages(*flags):
        writes = fleet.nodes[0].run_command("audit", "filters", *flags)["writes"]
        return [write["message"] for write in writes if write.get("message")]

    assert "duplicate" not in list_messages()
    assert list_messages(f"--version={digest}") == ["rollback"]
    for contribution_id in (live_id, staged_id):
        assert list_messages(f"--contribution={contribution_id}") == ["removal"]


def test_a_promotion_takes_the_longest_requirements(fleet):
    admin, digest = create_pool(fleet.nodes[0], "long")
    keys = [f"{index:02}" + "\u8a55" * 42 for index in range(64)]
    admin.annotate("long", digest, dict.fromkeys(keys, 1))
    flags = [f"--require={key}>=0.5" for key in keys]
    assert fleet.nodes[0].run_command("promote", "long", "production", *flags)["sequence"] == 1


def test_pages_continue_at_any_node_and_have_a_channels_whole_history(fleet):
    admin, _ = create_pool(fleet.nodes[0], "pages")
    digests = []
    for index in range(5):
        admin.push("pages", create_tensors(3 + index), wait="fleet")
        digests.append(admin.promote("pages", "production").set_digest)
    admin.promote("pages", "staging")
    # More records than a node reads at once separate the promotions from the latest write.
    for index in range(300):
        url = f"/v1/pools/pages/annotations?version={digests[0]}&message=run+{index}"
        fleet.nodes[0].http.post(url, json={"step": index}).raise_for_status()
    writes = list(create_client(fleet.nodes[1]).list_writes("pages", channel="production"))
    assert [(write.sequence, write.set_digest) for write in writes][::-1] == [
        *enumerate(digests, 1)
    ]

    expected, record_ids, flags = [write.record_id for write in admin.list_writes("pages")], [], []
    assert len(set(expected)) == len(expected) == 313
    for node in fleet.nodes + fleet.nodes[:1]:
        page = node.run_command("audit", "pages", "--limit=100", *flags)
        record_ids += [write["record_id"] for write in page["writes"]]
        flags = [f"--cursor={page['next_cursor']}"]
    assert (record_ids, page["next_cursor"]) == (expected, None)

    for digest in digests[1:3]:
        admin.annotate("pages", digest, {"step": 0})
    url = "/v1/pools/pages/annotated-versions?limit=2"
    first_page = fleet.nodes[0].http.get(url).json()
    last_page = fleet.nodes[0].http.get(f"{url}&cursor={first_page['next_cursor']}").json()
    versions = first_page["versions"] + last_page["versions"]
    assert [version["set_digest"] for version in versions] == digests[2::-1]
    assert (versions[2]["annotations"], last_page["next_cursor"]) == ({"step": "299"}, None)


@pytest.mark.parametrize(("command", "field"), [("list", "contributions"), ("audit", "writes")])
def test_since_takes_an_age_or_a_time(fleet, command, field):
    node, pool = fleet.nodes[0], f"since-{command}"
    create_pool(node, pool)
    entries = node.run_command(command, pool)[field]
    assert entries
    for value, expected in [
        ("2h", entries),
        ("2020-01-31 12:00:00", entries),
        ("2999-01-31T12:00:00Z", []),
    ]:
        assert node.run_command(command, pool, f"--since={value}")[field] == expected
    result = subprocess.run(
        [BINARY_PATH, command, pool, "--since=2x"], capture_output=True, text=True
    )
    assert (result.returncode, "or an age such as 2h" in result.stderr) == (2, True)


def test_a_promotion_needs_the_required_scores(fleet):
    admin, digest = create_pool(fleet.nodes[0], "gate")
    team = create_team_client(fleet, fleet.nodes[1], "release", "ci")
    with pytest.raises(mergemesh.ConflictError, match='no annotation "loss"'):
        admin.promote("gate", "production", require="loss<=3.4")
    assert admin.set_policy("gate", require=["loss<=3.4", "review"]).require == [
        "loss<=3.4",
        "review",
    ]
    admin.annotate("gate", digest, {"loss": np.float32(3.5), "review": "done"})
    with pytest.raises(mergemesh.AuthenticationError, match=r"loss=3\.5"):
        team.promote("gate", "production")
    annotations = admin.annotate("gate", digest[:12], {"loss": 3.25})
    assert (annotations.scores, annotations.annotations["review"]) == ({"loss": 3.25}, "done")
    with pytest.raises(mergemesh.ConflictError, match="loss<3,"):
        team.promote("gate", "production", require=["review", "loss<3"])
    assert team.list_channels("gate") == []
    assert team.promote("gate", "production", require="loss<3.3").set_digest == digest
    assert team.get_annotations("gate", "production") == annotations
    assert team.list_annotated_versions("gate") == [annotations]
    assert team.list_versions("gate")[0].annotations == annotations.annotations
    assert admin.set_policy("gate", require=[], block="release").require == []
    with pytest.raises(mergemesh.AuthenticationError, match="block"):
        team.annotate("gate", digest, {"loss": 0})


def test_refuses_malformed_input_and_changes_nothing(fleet):
    admin, digest = create_pool(fleet.nodes[0], "input")
    url = f"/v1/pools/input/annotations?version={digest}"
    for query, body, expected in [
        ("&message=a%0Ab", {"loss": 1}, "control characters"),
        ("&message=a%E2%80%AEb", {"loss": 1}, "control characters"),
        ("&message=" + "m" * 1025, {"loss": 1}, "at most 1024 bytes"),
        ("&message=a&message=b", {"loss": 1}, "duplicate field"),
        ("", {"a\x1b[2J": 1}, "a key must be"),
        ("", {"a>b": 1}, "a key must be"),
        ("", {"loss": "\x1b[2J"}, "control characters"),
        ("", {"loss": ""}, "is empty"),
        ("", {"loss": None}, "must be a number"),
        ("", {}, "1 to 49152 bytes"),
    ]:
        response = fleet.nodes[0].http.post(url + query, json=body)
        assert response.status_code == 422
        assert expected in response.json()["error"]["message"]
        assert response.json()["error"]["message"].isprintable()
    with pytest.raises(mergemesh.NotFoundError):
        admin.annotate("input", "0" * 64, {"loss": 1})
    with pytest.raises(mergemesh.InvalidInputError, match="hex digits"):
        next(admin.list_writes("input", version="production"))
    assert [write.action for write in admin.list_writes("input")] == ["push", "create"]


def test_exec_gets_each_events_type_and_the_terminal_gets_only_text(fleet, tmp_path):
    node = fleet.nodes[0]
    admin, digest = create_pool(node, "events")
    admin.annotate("events", digest, {HOSTILE_KEY: HOSTILE_TEXT}, message=HOSTILE_TEXT)
    admin.promote("events", "production", require=HOSTILE_KEY, message=HOSTILE_TEXT)
    environment = create_environment() | {
        "MERGEMESH_URL": node.url,
        "MERGEMESH_TOKEN": node.admin_token,
    }
    for command in ["audit", "log"]:
        text = subprocess.check_output([BINARY_PATH, command, "events"], env=environment, text=True)
        assert f"{HOSTILE_KEY}={HOSTILE_TEXT}" in text

    (contribution,) = admin.list_contributions("events")
    script = 'echo "$MERGEMESH_EVENT $MERGEMESH_SET_DIGEST $MERGEMESH_RETRACTED" >> events; false'
    path = tmp_path / "events"
    path.touch()

    def wait_for_lines(count):
        return wait_until(lambda: path.read_text().splitlines(), lambda lines: len(lines) == count)

    command = [BINARY_PATH, "watch", "events", "--channel=production", "--json", "--exec", script]
    with subprocess.Popen(
        command, env=environment, cwd=tmp_path, stdout=subprocess.PIPE
    ) as process:
        try:
            wait_for_lines(1)
            admin.retract(
                "events", contribution.contribution_id, wait="fleet", message=HOSTILE_TEXT
            )
            wait_for_lines(2)
            next_digest = admin.promote("events", "production").set_digest
            assert wait_for_lines(3) == [
                f"promotion {digest} ",
                f"retraction {digest} {contribution.contribution_id}",
                f"promotion {next_digest} ",
            ]
        finally:
            process.terminate()
        lines = process.communicate(timeout=TIMEOUT_SECONDS)[0].splitlines()
    assert [json.loads(line)["type"] for line in lines] == ["promotion", "retraction", "promotion"]
    assert list(tmp_path.iterdir()) == [path]
    assert next(admin.watch("events")).type == "version"


def test_a_subject_a_message_and_a_key_stay_text_in_the_card_the_logs_and_blame(fleet, tmp_path):
    node = fleet.nodes[0]
    admin, _ = create_pool(node, "text")
    flags = [f"--cluster-key-file={fleet.cluster_key_file}", "--team=text", "--role=write"]
    for subject in ["a\nforged line", "a\x1b[2J"]:
        command = [BINARY_PATH, "token", "create", *flags, f"--subject={subject}"]
        result = subprocess.run(command, capture_output=True, text=True)
        assert (result.stdout, "control characters" in result.stderr) == ("", True)
    team = create_team_client(fleet, node, "text", HOSTILE_TEXT)
    team.push("text", create_tensors(3), label=HOSTILE_TEXT, message=HOSTILE_TEXT, wait="fleet")
    team.annotate("text", "latest", {HOSTILE_KEY: HOSTILE_TEXT}, message=HOSTILE_TEXT)
    team.promote("text", "production", require=HOSTILE_KEY, message=HOSTILE_TEXT)

    def run_in_directory(*arguments):
        environment = create_environment() | {"MERGEMESH_TOKEN": node.admin_token}
        command = [BINARY_PATH, *arguments, f"--url={node.url}"]
        return subprocess.check_output(command, env=environment, cwd=tmp_path, text=True)

    # Each row has the subject and the message. The annotation adds a value, the push a label.
    rows = run_in_directory("audit", "text", "--team=text").splitlines()[1:]
    assert [row.count(HOSTILE_TEXT) for row in rows] == [2, 3, 3]
    assert HOSTILE_TEXT in run_in_directory("blame", "text", "--exec", "env >> variables; echo 1")
    assert list(tmp_path.iterdir()) == [tmp_path / "variables"]
    assert "executed" not in (tmp_path / "variables").read_text()

    admin.pull("text", tmp_path / "model", card=True)
    lines = (tmp_path / "model/README.md").read_text().splitlines()
    assert [line[:4] for line in lines if "executed" in line] == ["    "] * 2

    # A node logs a subject as a quoted string, and neither a message nor a key.
    logs = "".join(path.read_text() for path in fleet.cluster_key_file.parent.rglob("*node*.log"))
    quoted_subject = f" subject={json.dumps(HOSTILE_TEXT, ensure_ascii=False)} "
    assert logs.count("executed") == logs.count(quoted_subject) >= 3


def test_survives_a_partition_and_the_replacement_of_every_node(tmp_path):
    with create_relayed_cluster(tmp_path, 9) as cluster:
        cluster.start_nodes(range(6))
        cluster.wait_until_serving("/readyz")
        _, digest = create_pool(cluster.nodes[0], "chat")
        version = cluster.nodes[0].http.get("/v1/pools/chat/version").json()
        cluster.set_partition([0, 1, 2])
        for index, values in [(0, {"loss": 3, "left": 1}), (3, {"loss": 4, "right": 2})]:
            team = create_team_client(cluster, cluster.nodes[index], "evaluation", HOSTILE_TEXT)
            assert team.annotate("chat", digest, values, message=f"side {index}").scores == values
        cluster.set_partition([])

        def read_state(node):
            paths = ["audit", f"annotations?version={digest}", "version"]
            writes, annotations, served = (
                node.http.get(f"/v1/pools/chat/{path}").json() for path in paths
            )
            return (
                writes.get("writes", []),
                annotations,
                served.get("set_digest"),
                served.get("model_hash"),
            )

        def wait_for_agreement():
            return wait_until(
                lambda: [read_state(node) for node in cluster.nodes.values()],
                lambda states: (
                    len(states[0][0]) == 4 and all(state == states[0] for state in states)
                ),
            )[0]

        expected = writes, annotations, *served = wait_for_agreement()
        assert [write["message"] for write in writes] == ["side 3", "side 0", None, None]
        assert annotations["annotations"].keys() == {"loss", "left", "right"}
        assert served == [digest, version["model_hash"]]

        old_nodes = list(cluster.nodes.values())
        cluster.start_nodes([6, 7, 8])
        cluster.wait_until_serving("/readyz")
        wait_for_agreement()
        for index, node in enumerate(old_nodes):
            os.kill(cluster.nodes.pop(index).process_id, signal.SIGKILL)
            wait_until(lambda node=node: is_serving(node, "/healthz"), lambda is_up: not is_up)
        assert wait_for_agreement() == tuple(expected)

    quoted_subject = json.dumps(HOSTILE_TEXT, ensure_ascii=False)
    assert f" subject={quoted_subject} " in (tmp_path / "node-0.log").read_text()
