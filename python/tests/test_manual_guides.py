"""The commands of docs/start and docs/guides run, and have the results that the pages state."""

import json
import runpy
import shutil
import sys
from contextlib import ExitStack

import peft
import pytest
import tokenizers
import torch
import transformers
from safetensors.torch import load_file

from manual_pages import MANUAL_DIRECTORY, Page, create_shell_environment
from product import TIMEOUT_SECONDS, start_cluster, wait_until

# The page's script imports transformers, which takes 7 s for each score.
FAST_EVALUATION_SCRIPT = """
import sys
from safetensors.numpy import load_file
model, target = (load_file(f"{path}/model.safetensors") for path in [sys.argv[1], "step-1000"])
print(sum(float(((model[name] - target[name]) ** 2).sum()) for name in target))
"""


def save_tiny_gpt2(directory):
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    vocabulary = {token: index for index, token in enumerate(["<|endoftext|>", *alphabet])}
    transformers.GPT2Tokenizer(vocab=vocabulary, merges=[]).save_pretrained(directory)
    sizes = {"vocab_size": len(vocabulary), "n_embd": 32, "n_layer": 4, "n_head": 2}
    config = transformers.GPT2Config(**sizes, n_positions=32, bos_token_id=0, eos_token_id=0)
    transformers.GPT2LMHeadModel(config).save_pretrained(directory)


@pytest.fixture(scope="module")
def tutorial(tmp_path_factory):
    """The first page, run until it has the fleet, the models and the tokens that guides use."""
    directory = tmp_path_factory.mktemp("tutorial")
    torch.manual_seed(0)
    # transformers prefers a local directory to the Hub repository of that name.
    save_tiny_gpt2(directory / "distilbert/distilgpt2")
    environment = create_shell_environment() | {"HF_HOME": str(directory / "hub-cache")}
    with start_cluster(directory / "cluster", node_count=5, region_count=2):
        page = Page("start/getting-started.md", directory, environment)
        page.run_through("Install, and start a fleet")
        # On a loaded machine a command could fail over to a node that lacks the previous write.
        page.run_shell("MERGEMESH_URL=${MERGEMESH_URL%%,*}")
        page.run_through("Create a pool")
        yield page
    shutil.rmtree(directory)


@pytest.fixture
def page(tutorial, request):
    """The guide after which the test is named. As for a reader, all guides share one directory."""
    name = request.node.name.removeprefix("test_").replace("_", "-")
    torch.manual_seed(1)
    with Page(f"guides/{name}.md", tutorial.directory, tutorial.environment) as guide:
        yield guide


def load_weights(page, directory):
    return load_file(page.directory / directory / "model.safetensors")


def pull_model(page, source, output):
    return page.query(f"pull {source} --output {output}")


def assert_weighted_sum(page, source, weights):
    """Assert that the model of `pull SOURCE` is the sum of the directories in `weights`."""
    pull_model(page, source, "actual.safetensors")
    models = [(load_weights(page, directory), weight) for directory, weight in weights.items()]
    expected = {
        name: sum(model[name] * weight for model, weight in models) for name in models[0][0]
    }
    actual = load_file(page.directory / "actual.safetensors")
    torch.testing.assert_close(actual, expected, rtol=0, atol=1e-6)


def assert_average(page, source, *directories):
    assert_weighted_sum(page, source, dict.fromkeys(directories, 1 / len(directories)))


def list_states(page, pool):
    contributions = page.query(f"list {pool}")["contributions"]
    return sorted((entry["slot"], entry["state"]) for entry in contributions)


def assert_same_bytes(page, source, directory):
    assert pull_model(page, source, directory)["unchanged"]


def test_every_guide_has_a_test():
    names = [path.stem.replace("-", "_") for path in (MANUAL_DIRECTORY / "guides").glob("*.md")]
    assert names
    assert [name for name in names if f"test_{name}" not in globals()] == []


def test_getting_started(tutorial):
    with tutorial as page:
        page.run_through("Name a version")
        assert_average(page, "chat", "step-1000", "french")
        page.run_through("Push a worse checkpoint")
        assert_average(page, "chat", "step-2000", "french")
        assert_same_bytes(page, "chat --version production", "merged")
        assert "unchanged" in page.run_through("Roll back")
        assert_same_bytes(page, "chat", "production")


def test_push_checkpoints(page):
    page.run_through("From the command line")
    assert_average(page, "runs", "step-2000")
    page.run_through("From your own training loop")
    callback = page.python_variables["callback"]
    assert (list(callback.results), callback.failures) == ([2, 4], {})
    slots = ["loop-run", "shell-run", "trainer-run"]
    assert list_states(page, "runs") == [
        (s, state) for s in slots for state in ["live", "replaced"]
    ]
    page.run_python("model.save_pretrained('loop')")
    source = f"runs --includes {callback.results[4].contribution_id}"
    assert_average(page, source, "step-2000", "trainer-output/checkpoint-4", "loop")


def test_push_adapters(page):
    page.run_through("Push its directory")
    base = transformers.AutoModelForCausalLM.from_pretrained(page.directory / "base-model")
    merged = peft.PeftModel.from_pretrained(base, page.directory / "german-lora").merge_and_unload()
    merged.save_pretrained(page.directory / "german-merged")
    assert_average(page, "adapters", "german-merged")
    assert_same_bytes(page, "adapters", "german-model")
    page.run_through("Push the model in memory")
    page.run_python("model.merge_and_unload().save_pretrained('german-merged')")
    assert_average(page, "adapters", "german-merged")


def test_stage_and_roll_back(page):
    page.run_through("Stage a checkpoint")
    assert_average(page, "candidates", "step-1000", "french")
    page.run_through("Activate it")
    assert_average(page, "candidates", "step-2000", "french")
    assert_same_bytes(page, "candidates", "candidate")
    page.run_through("Take one contribution out")
    assert_average(page, "candidates", "french")
    page.run_through("Roll the pool back")
    assert_average(page, "candidates", "step-1000", "french")

    # The page's way around a retracted contribution.
    (french,) = page.query("list candidates --slot french")["contributions"]
    page.query('activate candidates "$ID"')
    page.query(f"retract candidates {french['contribution_id']} --wait")
    flags = f"--version before-step-2000 --without {french['contribution_id']}"
    digest = page.query(f"pull candidates --output candidate {flags}")["set_digest"]
    page.query(f"rollback candidates {digest} --wait")
    assert_average(page, "candidates", "step-1000")


def test_promote_and_pin(page):
    page.run_through("Pin a version")
    assert_average(page, "releases --version production", "step-1000", "french")
    page.run_through("Undo a promotion")
    assert_average(page, "releases --version production", "step-1000")
    assert_same_bytes(page, "releases --version paper-1", "paper-model")
    assert_same_bytes(page, "releases", "paper-model")


def test_reproduce_a_version(page):
    page.run_through("Rebuild it without a fleet")
    lockfile = json.loads((page.directory / "benchmark.lock").read_text())
    difference = page.query(f"diff benchmark {lockfile['set_digest']}")
    assert (len(difference["added"]), len(difference["removed"])) == (1, 1)


def test_follow_a_model(page):
    def get_production_digest():
        return page.query("channels serving")["channels"][0]["set_digest"]

    def wait_for_reloads(digests):
        path = page.directory / "reloads.txt"
        wait_until(path.exists, bool)
        wait_until(lambda: path.read_text().split(), lambda lines: lines == digests)

    page.run_through("Patch a loaded torch model")
    variables, first_digest = page.python_variables, get_production_digest()
    with ExitStack() as stack:
        stack.enter_context(variables["follower"])
        wait_for_reloads([first_digest])
        assert variables["answer_request"]("Two")[1] == first_digest
        page.run_through("Ship the next version")
        second_digest = get_production_digest()
        wait_for_reloads([first_digest, second_digest])
        variables["follower"].wait_for_version(second_digest, timeout_seconds=TIMEOUT_SECONDS)
        assert variables["answer_request"]("Two")[1] == second_digest
        page.run_through("Stop following")
    served_weights = load_weights(page, "served")
    loaded_weights = {name: variables["model"].state_dict()[name] for name in served_weights}
    torch.testing.assert_close(loaded_weights, served_weights, rtol=0, atol=0)
    pull_model(page, "serving --version production", "expected.safetensors")
    served_bytes = (page.directory / "served/model.safetensors").read_bytes()
    assert served_bytes == (page.directory / "expected.safetensors").read_bytes()


def test_train_from_a_merge(page):
    page.run_through("Push with the parent")
    assert_average(page, "continual", "continued")
    page.query("retract continual --team french --wait")
    flags = '--slot second-run --token "$MATH_TOKEN" --parent "parent/@$PARENT"'
    assert page.query(f"push continual continued --checkpoint {flags}")["duplicate"]
    assert_weighted_sum(page, "continual", {"base-model": 1, "continued": 1, "french": -1})


def test_train_in_rounds(page):
    page.run_through("Fold it into the next round")
    assert_average(page, "round-2", "step-1000", "french")
    page.run_through("Run the next round")
    assert_average(page, "round-2", "round-2-french")
    # The repaired base must omit a push that came after the fold.
    page.query("push round-1 step-2000 --checkpoint --slot after-fold --parent base --wait")
    page.run_through("Repair a base after a retraction")
    assert_weighted_sum(page, "round-2b", {"french": 1, "round-2-french": 1, "round-2-start": -1})
    assert page.query("pool show round-2")["base_retracted"] == [page.environment["MATH_ID"]]

    page.query("push repaired-base step-2000 --checkpoint --parent round-1 --wait")
    assert_weighted_sum(page, "repaired-base", {"french": 1, "step-2000": 1, "base-model": -1})


def test_score_and_audit(page, monkeypatch, capsys):
    page.run_through("Write an evaluation script")
    capsys.readouterr()
    monkeypatch.setattr(sys, "argv", ["evaluate.py", str(page.directory / "step-1000")])
    runpy.run_path(page.directory / "evaluate.py")
    assert 0 < float(capsys.readouterr().out) <= 6

    (page.directory / "evaluate.py").write_text(FAST_EVALUATION_SCRIPT)
    page.run_through("Score a version, and promote it")
    assert_average(page, "scored --version production", "step-1000")
    assert page.run_through("Find out who did what").count("nightly evaluation passed") == 2


def test_remove_a_harmful_delta(page):
    (page.directory / "evaluate.py").write_text(FAST_EVALUATION_SCRIPT)
    page.run_through("Find it")
    first_entry = page.query("list suspects --sort norm")["contributions"][0]
    assert first_entry["label"] == "nightly"
    assert first_entry["contribution_id"] == page.environment["ID"]
    page.run_through("Retract it")
    for source in ["suspects", "suspects --version production"]:
        assert_average(page, source, "step-1000", "french")


def test_tune_a_merge(page):
    page.run_through("Try other weights")
    assert_average(page, "tuning", "step-1000", "french")
    page.run_through("Publish the weights")
    for source in ["tuning", "tuning --version production"]:
        assert_weighted_sum(page, source, {"step-1000": 2 / 3, "french": 1 / 3})
    page.run_through("Keep the recipe")
    assert_same_bytes(page, "tuning-ties", "trial")
    assert "ties" in (page.directory / "tuned/README.md").read_text()


def test_govern_a_pool(page):
    page.run_through("Review each push")
    assert_average(page, "governed", "step-1000", "french")
    page.run_through("Remove a team")
    assert_average(page, "governed", "step-1000")
