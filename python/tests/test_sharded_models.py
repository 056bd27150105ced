"""Rank 0 compares its shards with the files that a model has loaded."""

from contextlib import contextmanager

import pytest
import torch
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.testing._internal.distributed.fake_pg import FakeStore

import mergemesh
import test_training
from mergemesh._changed_tensors import ChangeDetector
from mergemesh._push_target import PushTarget
from test_input_forms import save_base
from test_training import NORM_NAME, create_adapter, load_model

client, pool = test_training.client, test_training.pool


@contextmanager
def shard_model(model, rank=0):
    # torch caches by mesh, so each rank of one process needs its own `world_size`.
    world_size = rank + 3
    distributed.init_process_group("fake", rank=rank, world_size=world_size, store=FakeStore())
    try:
        yield fully_shard(model, mesh=init_device_mesh("cpu", (world_size,)))
    finally:
        distributed.destroy_process_group()


def create_detector(model, client, pool):
    detector = ChangeDetector(model, PushTarget(client, pool))
    detector.record_checksums()
    return detector


@pytest.mark.parametrize("rank", [0, 2])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_accepts_unchanged_shards(rank, dtype, client, pool):
    with shard_model(create_adapter(load_model(dtype=dtype)), rank) as model:
        assert create_detector(model, client, pool).list_changed_tensors([]) == {}


@pytest.mark.parametrize("rank", [0, 2])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("model_type", ["nomic_bert", "mixtral", "gpt_oss"])
def test_accepts_unchanged_shards_that_the_loader_has_converted(model_type, dtype, rank, tmp_path):
    model = create_adapter(save_base(tmp_path, model_type).to(dtype))
    with shard_model(model, rank):
        assert ChangeDetector(model, None).list_changed_tensors([]) == {}


@pytest.mark.parametrize(
    ("model_type", "name"),
    [
        ("mixtral", "norm.weight"),
        ("mixtral", "layers.0.mlp.experts.gate_up_proj"),
        ("mixtral", "layers.0.mlp.experts.down_proj"),
        ("nomic_bert", "layers.0.self_attn.k_proj.weight"),
    ],
)
def test_refuses_a_frozen_shard_of_a_converted_tensor_that_was_trained(model_type, name, tmp_path):
    model = save_base(tmp_path, model_type)
    model.get_parameter(name).data += 0.25
    expected_error = pytest.raises(mergemesh.InvalidInputError, match="is sharded")
    with shard_model(create_adapter(model)) as model, expected_error:
        ChangeDetector(model, None).list_changed_tensors([])


def test_accepts_a_model_that_is_sharded_after_the_start(client, pool):
    model = create_adapter()
    detector = create_detector(model, client, pool)
    with shard_model(model):
        assert detector.list_changed_tensors([]) == {}


def test_refuses_a_frozen_shard_that_was_trained_before_the_start(client, pool):
    model = load_model()
    model.get_parameter(NORM_NAME).data += 0.25
    expected_error = pytest.raises(mergemesh.InvalidInputError, match=f"{NORM_NAME}.* is sharded")
    with shard_model(create_adapter(model)) as model, expected_error:
        create_detector(model, client, pool).list_changed_tensors([])


def test_refuses_a_frozen_shard_that_was_trained_after_the_start(client, pool):
    with shard_model(create_adapter()) as model:
        detector = create_detector(model, client, pool)
        model.get_base_model().get_parameter(NORM_NAME).to_local().data += 0.25
        with pytest.raises(mergemesh.InvalidInputError, match=f"{NORM_NAME}.* is sharded"):
            detector.list_changed_tensors([])
