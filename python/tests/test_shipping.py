"""Finding a harmful contribution, removing it from channels, tuning weights and model cards."""

import json
import math
import os
import subprocess
import sys

import numpy as np
import pytest
from safetensors.numpy import load_file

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

ELEMENT_COUNT = 600_000


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Its version cache is smaller than one model."""
    environment = {"MERGEMESH_VERSION_CACHE_MIB": "1"}
    with start_cluster(tmp_path_factory.mktemp("fleet"), 3, environment=environment) as cluster:
        yield cluster


def create_team_client(fleet, team):
    flags = [f"--cluster-key-file={fleet.cluster_key_file}", f"--team={team}", "--role=write"]
    return mergemesh.Client(fleet.nodes[0].url, run_command("token", "create", *flags)["token"])


def push_delta(client, pool, value, **options):
    """Add `value` to the first element, so that each subset of powers of 2 has its own sum."""
    delta = np.zeros(ELEMENT_COUNT, np.float32)
    delta[0] = value
    return client.push(pool, {"weight": delta}, force=True, wait="fleet", **options).contribution_id


def create_pool(fleet, pool):
    admin = create_client(fleet.nodes[0])
    base = np.random.default_rng(0).normal(size=ELEMENT_COUNT).astype(np.float32)
    base[0] = 0
    admin.create_pool(pool, {"weight": base}, strategy="task_arithmetic")
    return admin


def read_sum(directory):
    return float(load_file(directory / "model.safetensors")["weight"][0])


def pull_sum(client, pool, directory, **options):
    client.pull(pool, directory, **options)
    return read_sum(directory)


def test_promote_without_removes_a_contribution_from_the_channels_own_version(fleet, tmp_path):
    admin = create_pool(fleet, "without")
    _, harmful = (push_delta(admin, "without", value) for value in (1, 2))
    before = admin.promote("without", "production").set_digest
    later = push_delta(admin, "without", 4)
    with pytest.raises(mergemesh.NotFoundError, match="has no channel produktion"):
        admin.promote("without", "produktion", without=harmful)
    with pytest.raises(mergemesh.ConflictError):
        admin.promote("without", "production", without=harmful, expect="latest")
    with pytest.raises(mergemesh.ConflictError, match="loss"):
        admin.promote("without", "production", without=harmful, require="loss<1")
    with pytest.raises(mergemesh.AuthenticationError):
        create_team_client(fleet, "other").promote("without", "production", without=harmful)

    moved = admin.promote("without", "production", without=[harmful[:12], later], expect=before)
    assert (moved.moved_from, moved.removed) == (before, [harmful])
    reader = create_client(fleet.nodes[2])
    assert pull_sum(reader, "without", tmp_path, version=moved.set_digest) == 1
    repeated = admin.promote("without", "production", without=harmful)
    assert (repeated.set_digest, repeated.removed) == (moved.set_digest, [])
    assert admin.list_channels("without")[0].previous == [before]
    admin.promote("without", "staging", version="latest", without=harmful)
    assert pull_sum(admin, "without", tmp_path, version="staging") == 5
    assert pull_sum(admin, "without", tmp_path) == 7


def test_promote_without_an_empty_list_adds_no_later_push(fleet):
    admin = create_pool(fleet, "empty-list")
    push_delta(admin, "empty-list", 1)
    before = admin.promote("empty-list", "production").set_digest
    push_delta(admin, "empty-list", 2)
    assert admin.promote("empty-list", "production", without=[]).set_digest == before
    with pytest.raises(mergemesh.NotFoundError):
        admin.promote("empty-list", "staging", without=[])
    moved = admin.promote("empty-list", "production", version="latest", without=[])
    assert moved.set_digest == admin.get_version("empty-list").set_digest != before
    assert admin.promote("empty-list", "production", previous=True, without=[]).set_digest == before


def test_an_empty_collection_does_not_select_the_version_of_a_lockfile(fleet, tmp_path):
    admin = create_pool(fleet, "empty-selector")
    output, lockfile = tmp_path / "model.safetensors", tmp_path / "model.lock"
    locked = admin.pull("empty-selector", output, lockfile=lockfile, without=[]).set_digest
    push_delta(admin, "empty-selector", 1)
    for name, value in {"with_": [], "without": (), "weights": {}, "recipe": {}}.items():
        with pytest.raises(mergemesh.InvalidInputError, match=f"{name} is empty"):
            admin.pull("empty-selector", output, lockfile=lockfile, **{name: value})
    assert admin.pull("empty-selector", output, lockfile=lockfile).set_digest == locked
    pulled = admin.pull("empty-selector", output, lockfile=lockfile, version="latest", without=[])
    assert pulled.set_digest != locked


def test_a_repeated_promotion_is_a_duplicate_and_the_audit_lists_no_second_move(fleet):
    admin = create_pool(fleet, "repeated")
    results = []
    for value in (1, 2):
        push_delta(admin, "repeated", value)
        results += [admin.promote("repeated", "production") for _ in range(2)]
    expected = [(1, False), (1, True), (2, False), (2, True)]
    assert [(result.sequence, result.duplicate) for result in results] == expected
    writes = admin.list_writes("repeated", channel="production")
    assert [write.description.split(", ")[-1] for write in writes] == [
        "confirms move 2",
        f"move 2 from {results[0].set_digest[:12]}",
        "confirms move 1",
        "move 1",
    ]


def test_a_retraction_moves_each_channel_that_has_the_contribution(fleet, tmp_path):
    admin = create_pool(fleet, "update")
    push_delta(admin, "update", 1)
    earlier = push_delta(admin, "update", 2)
    unaffected = admin.promote("update", "old").set_digest
    harmful = push_delta(admin, "update", 4)
    admin.promote("update", "production")
    push_delta(admin, "update", 8)
    admin.promote("update", "staging")
    admin.retract("update", earlier)

    result = admin.retract("update", harmful, update_channels=True, wait="fleet", message="bad")
    removed = sorted([earlier, harmful])
    moves = [(move.name, move.removed) for move in result.moved_channels]
    assert moves == [("production", removed), ("staging", removed)]
    assert {kept.kind for kept in result.kept_in} == {"channel_history"}
    sums = [pull_sum(admin, "update", tmp_path, version=name) for name, _ in moves]
    assert sums == [1, 9]
    assert admin.list_channels("update")[0].set_digest == unaffected
    assert next(admin.list_writes("update", channel="production")).message == "bad"
    assert admin.retract("update", harmful, update_channels=True).moved_channels == []


@pytest.mark.parametrize("is_whole_team", [False, True])
def test_a_partial_update_names_each_channel_and_a_repetition_completes_it(
    fleet, tmp_path, is_whole_team
):
    pool = f"partial-{int(is_whole_team)}"
    admin, team = create_pool(fleet, pool), create_team_client(fleet, "vision")
    push_delta(admin, pool, 1)
    harmful = push_delta(team, pool, 2)
    team.promote(pool, "scored")
    scored = team.pull(pool, tmp_path, without=harmful).set_digest
    team.annotate(pool, scored, {"loss": 1})
    push_delta(admin, pool, 4)
    admin.promote(pool, "foreign")
    team.promote(pool, "unscored")
    admin.set_policy(pool, require="loss<2")

    def retract(client):
        if is_whole_team:
            return client.retract_team(pool, "vision", update_channels=True)
        return client.retract(pool, harmful, update_channels=True)

    with pytest.raises(mergemesh.IncompleteError) as failure:
        retract(team)
    saved, moved, foreign, unscored, advice = failure.value.message.splitlines()
    assert advice.startswith("repeat the command")
    assert saved == "the retraction is saved"
    assert moved.startswith("moved channel scored")
    assert foreign.startswith("cannot update channel foreign")
    candidate = team.pull(pool, tmp_path, version="unscored", without=harmful).set_digest
    assert f"channel unscored: its new version would be {candidate}: forbidden" in unscored
    assert [bool(channel.retracted) for channel in admin.list_channels(pool)] == [True, False, True]

    team.annotate(pool, candidate, {"loss": 1})
    with pytest.raises(mergemesh.IncompleteError, match=r"moved channel unscored.*\n.*foreign"):
        retract(team)
    assert [move.name for move in retract(admin).moved_channels] == ["foreign"]
    assert pull_sum(admin, pool, tmp_path, version="foreign") == 5


def test_a_channel_update_advises_no_repetition_if_the_base_has_a_retraction(fleet):
    admin = create_pool(fleet, "folded-0")
    folded_id = push_delta(admin, "folded-0", 1)
    admin.fork_pool("folded-0", "folded-1", fold=True, wait="fleet")
    harmful_id = push_delta(admin, "folded-1", 2)
    admin.promote("folded-1", "production")
    admin.retract("folded-0", folded_id, wait="fleet")
    with pytest.raises(mergemesh.IncompleteError, match="base contains") as failure:
        admin.retract("folded-1", harmful_id, update_channels=True)
    assert "repeat the command" not in failure.value.message


def test_tuned_weights_are_pulled_locked_and_applied_in_one_version(fleet, tmp_path):
    admin, output = create_pool(fleet, "tuned"), tmp_path / "model"
    first, second = (push_delta(admin, "tuned", value) for value in (1, 16))
    staged = push_delta(admin, "tuned", 64, stage=True, weight=2)
    assert pull_sum(admin, "tuned", output, with_=staged, weights={first: 3}) == 147
    assert pull_sum(admin, "tuned", output, with_=staged, weights={staged: 0.5}) == 49
    for options, message in [
        ({"weights": {staged: 1}}, "--with adds it"),
        ({"weights": {first: 1}, "without": first}, "both name"),
        ({"weights": {first: 1, first[:12]: 2}}, "twice"),
        ({"weights": {first: math.nan}}, "weight"),
    ]:
        with pytest.raises(mergemesh.InvalidInputError, match=message):
            admin.pull("tuned", output, **options)

    weights, lockfile = {first[:12]: 2, second: 0.25}, tmp_path / "lock.json"
    tuned = admin.pull("tuned", output, weights=weights, lockfile=lockfile).set_digest
    assert pull_sum(create_client(fleet.nodes[1]), "tuned", tmp_path / "b", lockfile=lockfile) == 6
    before = admin.get_version("tuned").set_digest
    admin.rollback("tuned", tuned, wait="fleet")
    assert [entry.set_digest for entry in admin.list_versions("tuned", limit=2)] == [tuned, before]


def test_a_card_describes_the_pulled_version_and_keeps_text_in_code_blocks(fleet, tmp_path):
    admin, card_path = create_pool(fleet, "card"), tmp_path / "README.md"
    text = "``` <script>x</script> [a](b) | # c"
    contribution_id = push_delta(admin, "card", 1, label=text)
    weights = {contribution_id: 0.5}
    pulled = admin.pull("card", tmp_path, weights=weights)
    admin.annotate("card", pulled.set_digest, {"[k](u)": text, "loss": 3.25})
    admin.pull("card", tmp_path, weights=weights, card=True)
    lines = card_path.read_text().split("# Merged model")[1].splitlines()
    titles = ["## Version", "## Recipe", "## Scores", "## Contributions"]
    assert [line for line in lines if line and not line.startswith("    ")] == titles
    rows = [" ".join(line.split()) for line in lines]
    assert {
        f"set digest: {pulled.set_digest}",
        f"model hash: {pulled.model_hash}",
        "strategy: task_arithmetic",
        "loss: 3.25",
        f"[k](u): {text}",
    } <= set(rows)
    assert rows[-1].startswith(f"{contribution_id} 0.5 ")
    assert rows[-1].endswith(text)

    for output in (tmp_path, tmp_path / "model.safetensors"):
        other = admin.pull("card", tmp_path, recipe={"lambda": 0.5}, card=True)
        assert other.set_digest in card_path.read_text()
        admin.pull("card", output)
        assert not card_path.exists()
    with pytest.raises(mergemesh.InvalidInputError, match="needs a directory"):
        admin.pull("card", tmp_path / "model.safetensors", card=True)
    card_path.write_text("notes")
    with pytest.raises(mergemesh.ClientError, match=r"README\.md"):
        admin.pull("card", tmp_path, card=True)
    admin.pull("card", tmp_path, weights=weights)
    assert card_path.read_text() == "notes"


def test_a_follower_updates_the_card_with_the_weights_before_its_command(fleet, tmp_path):
    admin, node = create_pool(fleet, "followed"), fleet.nodes[0]
    (tmp_path / "updates").mkdir()
    script = 'cp -r model copy && mv copy "updates/$MERGEMESH_SET_DIGEST"'
    command = [BINARY_PATH, "pull", "followed", "--output=model", "--version=production"]
    command += ["--card", "--follow", f"--url={node.url}", "--exec", script]
    environment = create_environment() | {"MERGEMESH_TOKEN": node.admin_token}

    def promote_delta(value):
        contribution_id = push_delta(admin, "followed", value)
        admin.annotate("followed", "latest", {"loss": value})
        return contribution_id, admin.promote("followed", "production")

    def check_update(promotion, contribution_ids, loss, expected_sum):
        directory = tmp_path / "updates" / promotion.set_digest
        wait_until(directory.exists, bool)
        rows = [line.split() for line in (directory / "README.md").read_text().splitlines()]
        assert ["model", "hash:", promotion.model_hash] in rows
        assert ["loss:", str(loss)] in rows
        assert {row[0] for row in rows if row and len(row[0]) == 64} == contribution_ids
        assert read_sum(directory) == expected_sum

    first_id, first = promote_delta(1)
    with subprocess.Popen(command, env=environment, cwd=tmp_path) as process:
        try:
            check_update(first, {first_id}, loss=1, expected_sum=1)
            second_id, second = promote_delta(2)
            check_update(second, {first_id, second_id}, loss=2, expected_sum=3)
        finally:
            process.terminate()


def test_blame_ranks_contributions_and_teams_and_downloads_one_model(fleet, tmp_path):
    admin = create_pool(fleet, "blame")
    vision, speech = (create_team_client(fleet, team) for team in ("vision", "speech"))
    ids = [push_delta(vision, "blame", 3), push_delta(vision, "blame", 2)]
    ids += [push_delta(speech, "blame", 4), push_delta(speech, "blame", -1)]
    result = admin.blame("blame", read_sum, work_directory=tmp_path)
    assert result.score == 8
    ranking = [(*entry.contribution_ids, entry.improvement) for entry in result.ranking]
    assert ranking == [(ids[2], 4), (ids[0], 3), (ids[1], 2), (ids[3], -1)]
    assert result.transferred_size < 1.1 * 4 * ELEMENT_COUNT
    assert list(tmp_path.iterdir()) == []

    result = admin.blame("blame", read_sum, by="team", higher_is_better=True)
    ranking = [(*entry.teams, entry.improvement) for entry in result.ranking]
    assert ranking == [("speech", -3), ("vision", -5)]
    result = admin.blame("blame", lambda path: 1 if read_sum(path) == 9 else math.nan)
    assert (result.score, result.ranking[0].contribution_ids) == (None, [ids[3]])
    with pytest.raises(ZeroDivisionError):
        admin.blame("blame", lambda _: 1 / 0, work_directory=tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_blame_runs_a_command_and_prints_its_progress(fleet):
    admin, node = create_pool(fleet, "command"), fleet.nodes[1]
    _, harmful = (push_delta(admin, "command", value) for value in (1, 2))

    def run_blame(command):
        return subprocess.run(
            [BINARY_PATH, "blame", "command", "--json", f"--url={node.url}", "--exec", command],
            env=os.environ | {"MERGEMESH_TOKEN": node.admin_token},
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )

    script = "import sys, safetensors.numpy as s; print(s.load_file(sys.argv[1])['weight'][0])"
    result = run_blame(f'echo loading; {sys.executable} -c "{script}" "$MERGEMESH_MODEL_PATH"')
    assert json.loads(result.stdout)["ranking"][0]["contribution_ids"] == [harmful]
    assert [line[:5] for line in result.stderr.splitlines()] == ["[1/3]", "[2/3]", "[3/3]"]
    for command, message in [("echo done", "expected a number"), ("echo 1; exit 7", "status: 7")]:
        result = run_blame(command)
        assert (result.returncode, message in result.stderr) == (1, True)


def test_each_kind_of_variant_is_a_patch_from_the_last_one_despite_a_small_cache(fleet, tmp_path):
    admin = create_pool(fleet, "variants")
    first, second = (push_delta(admin, "variants", value) for value in (1, 2))
    output = f"--output={tmp_path}"
    fleet.nodes[0].run_command("pull", "variants", output)
    variants = [f"--without={first}", f"--without={second}", f"--weight={first}=3"]
    for flag in [*variants, "--lambda=0.5", "--lambda=0.25", "--version=latest"]:
        result = fleet.nodes[0].run_command("pull", "variants", output, flag)
        assert result["patched"], flag
        assert result["transferred_size"] < result["size"] / 10
