"""A `PushCallback` compares the tensors of a wrapper outside its pretrained model too."""

from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file, save_file

import mergemesh
import test_training
from mergemesh._model_weights import ModelWeights, WeightMatch
from product import run_command
from small_models import build_model
from test_start_weights import Wrapper, train_for_parent
from test_training import load_model

client, pool = test_training.client, test_training.pool


class HeadWrapper(Wrapper):
    def __init__(self, model):
        super().__init__(model)
        self.head = torch.nn.Linear(3, 5)


@pytest.fixture
def wrapper(pool):
    return HeadWrapper(load_model())


@pytest.fixture
def wrapper_pool(client, pool, wrapper):
    return client.create_pool(f"{pool}-head", wrapper.state_dict(), strategy="task_arithmetic").pool


def push_head_delta(client, pool, value):
    client.push(pool, {"head.weight": torch.full((5, 3), value)}, wait="fleet")
    return client.pull(pool, "merged.safetensors").set_digest


def load_version(wrapper, digest):
    wrapper.load_state_dict(load_file("merged.safetensors"))
    wrapper.model.config._mergemesh_version = digest


def test_refuses_a_version_that_differs_from_the_base_in_the_head(
    cluster, client, wrapper, wrapper_pool
):
    load_version(wrapper, digest := push_head_delta(client, wrapper_pool, 0.03125))
    flags = (f"--cluster-key-file={cluster.cluster_key_file}", "--team=math", "--role=write")
    token = run_command("token", "create", *flags)["token"]
    with pytest.raises(mergemesh.InvalidInputError, match=f"was trained from version {digest}"):
        train_for_parent(mergemesh.Client(cluster.nodes[0].url, token), wrapper_pool, wrapper)


@pytest.mark.parametrize("is_digest", [False, True])
def test_refuses_a_parent_that_differs_in_the_head(is_digest, client, wrapper, wrapper_pool):
    load_version(wrapper, digest := push_head_delta(client, wrapper_pool, 0.03125))
    later_digest = push_head_delta(client, wrapper_pool, 0.0625)
    parent = later_digest if is_digest else "merged.safetensors"
    with pytest.raises(mergemesh.InvalidInputError, match=f"has the weights of version {digest}"):
        train_for_parent(client, wrapper_pool, wrapper, parent=parent)
    assert train_for_parent(client, wrapper_pool, wrapper, parent=digest) == digest


def test_an_equal_head_confirms_a_parent_without_a_mark(client, wrapper, wrapper_pool):
    digest = push_head_delta(client, wrapper_pool, 0.03125)
    wrapper.load_state_dict(load_file("merged.safetensors"))
    assert train_for_parent(client, wrapper_pool, wrapper, parent="merged.safetensors") == digest


@pytest.mark.parametrize("is_tied", [False, True])
@pytest.mark.parametrize("path", ["embedder", "pool.safetensors"])
def test_compares_the_module_files_of_an_embedder(path, is_tied, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    encoder, head = build_model(is_tied), torch.nn.Linear(3, 5)
    encoder.save_pretrained("embedder")
    Path("embedder/1_Dense").mkdir()
    save_file(head.state_dict(), "embedder/1_Dense/model.safetensors")
    tensors = {f"1_Dense/model.safetensors:{name}": it for name, it in head.state_dict().items()}
    save_file(tensors | load_file("embedder/model.safetensors"), "pool.safetensors")
    weights = ModelWeights(torch.nn.Sequential(encoder, head), encoder)
    assert weights.compare_ranks(Path(path)) == [WeightMatch.EQUAL]
    head.bias.data += 0.25
    assert weights.compare_ranks(Path(path)) == [WeightMatch.PARTIAL]


def test_compares_the_common_rows_of_a_resized_embedding(pool):
    model = load_model()
    model.resize_token_embeddings(72)
    assert ModelWeights(model, model).equals_files(Path("base"))
    model.lm_head.weight.data[63] += 0.25
    assert not ModelWeights(model, model).equals_files(Path("base"))


def test_does_not_compare_an_encoder_with_its_equal_sibling(tmp_path):
    model = torch.nn.ModuleDict({"query": build_model(), "document": build_model()})
    tensors, path = model.state_dict(), tmp_path / "version.safetensors"
    weights = ModelWeights(model, model["query"])
    save_file(tensors, path)
    assert weights.equals_files(path)
    save_file(tensors | {"query.lm_head.weight": tensors["query.lm_head.weight"] + 0.25}, path)
    assert not weights.equals_files(path)
