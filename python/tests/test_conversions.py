"""Inputs that a pool must reproduce or refuse, built by transformers and PEFT from small models."""

import json
import re
import shutil
from pathlib import Path

import peft
import pytest
import torch
import transformers
from huggingface_hub import HfApi, hf_hub_download, snapshot_download
from huggingface_hub.errors import RevisionNotFoundError
from safetensors.torch import load_file, save_file
from torch.distributed.tensor import DTensor, Shard
from torch.testing._internal.distributed.fake_pg import FakeStore

import mergemesh
from product import create_client, run_command
from small_models import build_model, perturb_parameters

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

INPUT_IDS = torch.arange(3, 19)[None]
MODULE_FILES = {
    "modules.json": [
        {"path": "", "type": "sentence_transformers.models.Transformer"},
        {"path": "1_Pooling", "type": "sentence_transformers.models.Pooling"},
        {"path": "2_Dense", "type": "sentence_transformers.models.Dense"},
        {"path": "3_Normalize", "type": "sentence_transformers.models.Normalize"},
    ],
    "config_sentence_transformers.json": {"prompts": {"query": "query: "}},
    "1_Pooling/config.json": {"pooling_mode_cls_token": True},
    "2_Dense/config.json": {"in_features": 16, "out_features": 4},
    "additional_chat_templates/tool_use.jinja": "template",
}


@pytest.fixture
def client(cluster):
    return create_client(cluster.nodes[0])


def save_base(directory, layout):
    """Save a base, and return the model that a team would load from it."""
    model = build_model(is_tied=layout != "untied")
    if layout == "untied-equal":
        model.config.tie_word_embeddings = False
    model.config.save_pretrained(directory)
    tensors = {name: value.clone() for name, value in model.state_dict().items()}
    if layout == "tied-once":
        del tensors["lm_head.weight"]
    save_file(tensors, directory / "model.safetensors", {"format": "pt"})
    return transformers.LlamaForCausalLM.from_pretrained(directory)


def check_merge(directory, trained_model, is_representable):
    """Merge `directory / "input"`, and expect the logits of `trained_model` or a refusal."""
    output_directory = directory / "output"
    shutil.copytree(directory / "base", output_directory)
    result = run_command(
        "merge",
        f"--base={directory / 'base'}",
        f"--output={output_directory / 'model.safetensors'}",
        *("--strategy=average", "--checkpoint", directory / "input"),
        expected_status=0 if is_representable else 1,
    )
    if not is_representable:
        assert "tied embeddings" in result["error"]["message"]
        return
    merged_model = transformers.LlamaForCausalLM.from_pretrained(output_directory)
    with torch.no_grad():
        expected_logits = trained_model(input_ids=INPUT_IDS).logits
        torch.testing.assert_close(merged_model(input_ids=INPUT_IDS).logits, expected_logits)


@pytest.mark.parametrize("layout", ["tied-once", "tied-twice", "untied", "untied-equal"])
@pytest.mark.parametrize("ensures_tying", [False, True])
@pytest.mark.parametrize("option", ["modules_to_save", "target_modules"])
@pytest.mark.parametrize("modules", [["embed_tokens"], ["lm_head"], ["embed_tokens", "lm_head"]])
def test_reproduces_or_refuses_an_adapter_of_embeddings(
    layout, ensures_tying, option, modules, tmp_path
):
    options = {"target_modules": ["q_proj"], option: list(modules)}
    config = peft.LoraConfig(r=2, ensure_weight_tying=ensures_tying, **options)
    model = peft.get_peft_model(save_base(tmp_path / "base", layout), config)
    perturb_parameters(model, 0.05).save_pretrained(tmp_path / "input")
    check_merge(tmp_path, model, ensures_tying or layout.startswith("untied"))


@pytest.mark.parametrize("layout", ["tied-once", "tied-twice", "untied", "untied-equal"])
@pytest.mark.parametrize("is_tied", [False, True])
def test_reproduces_or_refuses_a_checkpoint_with_other_tying(layout, is_tied, tmp_path):
    tensors = save_base(tmp_path / "base", layout).state_dict()
    model = build_model(is_tied)
    model.load_state_dict(tensors)
    perturb_parameters(model).save_pretrained(tmp_path / "input")
    check_merge(tmp_path, model, is_tied or layout.startswith("untied"))


def test_accepts_the_saved_embedding_of_a_model_without_a_head(tmp_path):
    model = build_model(is_tied=True).model
    model.save_pretrained(tmp_path / "base")
    config = peft.LoraConfig(r=2, target_modules=["q_proj"], modules_to_save=["embed_tokens"])
    model = perturb_parameters(peft.get_peft_model(model, config))
    model.save_pretrained(tmp_path / "input")
    flags = (f"--base={tmp_path / 'base'}", f"--output={tmp_path / 'merged'}")
    run_command("merge", *flags, "--strategy=average", tmp_path / "input")
    expected = model.merge_and_unload().state_dict()
    torch.testing.assert_close(load_file(tmp_path / "merged"), expected)


def test_pushes_the_active_adapter_of_a_peft_model_once_it_is_trained(client, tmp_path):
    model = save_base(tmp_path / "base", "tied-once")
    client.create_pool("peft", tmp_path / "base", strategy="average")
    model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=["q_proj"]))
    with pytest.raises(mergemesh.InvalidInputError, match="untrained adapter"):
        client.push("peft", model)
    model.add_adapter("french", peft.LoraConfig(r=4, target_modules=["v_proj"]))
    model.base_model.set_adapter(["default", "french"])
    with pytest.raises(mergemesh.InvalidInputError, match="2 active adapters"):
        client.push("peft", model)
    model.set_adapter("french")
    client.push("peft", perturb_parameters(model, 0.05), wait="node")
    merged = load_file(client.pull("peft", tmp_path / "merged.safetensors").path)
    expected = model.merge_and_unload().state_dict()
    torch.testing.assert_close(merged, {name: expected[name] for name in merged})


@pytest.mark.parametrize("layout", ["tied-once", "untied"])
def test_pushes_the_unfrozen_parameters_of_a_peft_model(layout, client, tmp_path):
    model, pool = save_base(tmp_path / "base", layout), f"unfrozen-{layout}"
    client.create_pool(pool, tmp_path / "base", strategy="average")
    model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=["q_proj"]))
    for name, parameter in model.named_parameters():
        if any(fragment in name for fragment in ["norm", "embed_tokens", "q_proj"]):
            parameter.requires_grad_(True)
    client.push(pool, perturb_parameters(model, 0.05), wait="node")
    merged = load_file(client.pull(pool, tmp_path / "merged.safetensors").path)
    expected = model.merge_and_unload().state_dict()
    torch.testing.assert_close(merged, {name: expected[name] for name in merged})


def test_refuses_trained_weights_beside_an_adapter(client, tmp_path):
    model, directory = save_base(tmp_path / "base", "untied"), tmp_path / "adapter"
    client.create_pool("sidecar", tmp_path / "base", strategy="average")
    model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=["q_proj"]))
    perturb_parameters(model).save_pretrained(directory)
    tensors = {"model.norm.weight": torch.zeros(16)}
    torch.save(tensors, directory / "optimizer.pt")
    torch.save({}, directory / "non_lora_trainables.bin")
    assert client.push("sidecar", directory).file_differences == []

    torch.save(tensors, directory / "non_lora_trainables.bin")
    save_file(tensors, directory / "head.safetensors")
    with pytest.raises(
        mergemesh.InvalidInputError, match=r"head\.safetensors.*non_lora_trainables"
    ):
        client.push("sidecar", directory)
    assert len(client.push("sidecar", directory, force=True).file_differences) == 2


def test_reports_missing_tensors_and_ignores_other_state(client, tmp_path):
    model = save_base(tmp_path / "base", "untied")
    client.create_pool("partial", tmp_path / "base", strategy="average")
    tensors = perturb_parameters(model).state_dict()
    del tensors["model.norm.weight"]
    tensors |= {"step": torch.tensor(7), "lm_head._extra_state": torch.ones(8, dtype=torch.uint8)}
    state_dict = tensors | {"epoch": 3, "model._extra_state": None}
    with pytest.warns(UserWarning, match=r"model\.norm\.weight"):
        pushed = client.push("partial", state_dict, checkpoint=True)
    assert pushed.missing_tensors == ["model.norm.weight"]

    path = tmp_path / "tuned.safetensors"
    save_file(tensors, path)
    flags = (f"--base={tmp_path / 'base'}", f"--output={tmp_path / 'merged'}")
    result = run_command("merge", *flags, "--strategy=average", "--checkpoint", path)
    assert result["missing_tensors"] == {str(path): ["model.norm.weight"]}
    assert result["ignored_tensors"] == {str(path): ["lm_head._extra_state", "step"]}


def test_pushes_a_dtensor_only_if_this_rank_has_all_of_it(client):
    client.create_pool("dtensor", {"weight": torch.ones(4, 4)}, strategy="average")
    tensor = torch.full((4, 4), 1.5)
    torch.distributed.init_process_group("fake", store=FakeStore(), rank=0, world_size=2)
    try:
        mesh = torch.distributed.init_device_mesh("cpu", (2,))
        sharded = DTensor.from_local(tensor[:2], mesh, [Shard(0)])
        with pytest.raises(mergemesh.InvalidInputError, match="'weight' is a DTensor"):
            client.push("dtensor", {"weight": sharded}, checkpoint=True)
        client.push("dtensor", {"weight": DTensor.from_local(tensor, mesh)}, checkpoint=True)
    finally:
        torch.distributed.destroy_process_group()
    assert client.push("dtensor", {"weight": tensor}, checkpoint=True).duplicate


def test_refuses_changed_quantized_weights(client):
    base = {"weight": torch.ones(4, 4, dtype=torch.int8), "scale": torch.ones(4, 1)}
    client.create_pool("quantized", base, strategy="average")
    client.create_pool("float", base | {"weight": torch.ones(4, 4)}, strategy="average")
    scale = {"scale": 1.5 * base["scale"]}
    for pool, tensors, is_checkpoint in [
        ("quantized", {"weight": 2 * base["weight"]}, True),
        ("quantized", {"weight": torch.ones(4, 4)}, True),
        ("quantized", {"weight": base["weight"]}, False),
        ("quantized", {"weight": torch.ones(4, 4)}, False),
        ("float", {"weight": base["weight"]}, True),
        ("float", {"qweight": base["weight"].int()}, True),
    ]:
        with pytest.raises(mergemesh.InvalidInputError, match="quantized weights"):
            client.push(pool, tensors | scale, checkpoint=is_checkpoint, force=True)
    assert not client.push("quantized", base | scale, checkpoint=True).duplicate


def test_refuses_another_architecture_and_reports_other_settings(client, tmp_path):
    model = build_model()
    model.save_pretrained(tmp_path / "base")
    client.create_pool("config", tmp_path / "base", strategy="average")
    perturb_parameters(model).save_pretrained(tmp_path / "tuned")
    assert client.push("config", tmp_path / "tuned", checkpoint=True).file_differences == []

    model.generation_config.eos_token_id = [2, 9]
    model.save_pretrained(tmp_path / "tuned")
    (tmp_path / "tuned/chat_template.jinja").write_text("template")
    with pytest.warns(UserWarning, match="eos_token_id"):
        differences = client.push("config", tmp_path / "tuned", checkpoint=True).file_differences
    assert [entry.file for entry in differences] == [
        "chat_template.jinja",
        "generation_config.json",
    ]

    model.config.rope_parameters["rope_theta"] = 1e6
    model.save_pretrained(tmp_path / "tuned")
    for path in [tmp_path / "tuned", tmp_path / "tuned/model.safetensors"]:
        with pytest.raises(mergemesh.InvalidInputError, match='"rope_theta" is 1000000'):
            client.push("config", path, checkpoint=True)
    pushed = client.push("config", tmp_path / "tuned", checkpoint=True, force=True)
    assert pushed.file_differences[1].changes_architecture


def get_hub_options(node, cache_directory):
    return {"endpoint": node.url, "token": node.admin_token, "cache_dir": cache_directory}


def read_files(directory):
    paths = [path for path in Path(directory).rglob("[!.]*") if path.is_file()]
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def remove_version_mark(files):
    config, count = re.subn(rb',\n  "_mergemesh_version": "\w{64}"', b"", files["config.json"])
    assert count == 1
    return files | {"config.json": config}


def test_merges_and_serves_the_modules_of_a_model(cluster, client, tmp_path):
    model, dense = build_model().model, torch.nn.Linear(16, 4)
    for name in ["base", "tuned"]:
        perturb_parameters(model).save_pretrained(tmp_path / name)
        model.save_pretrained(tmp_path / name / "checkpoint-500")
        for file_name, content in (MODULE_FILES | {"2_Dense/module.py": ""}).items():
            (tmp_path / name / file_name).parent.mkdir(exist_ok=True)
            (tmp_path / name / file_name).write_text(json.dumps(content))
        tensors = perturb_parameters(dense).state_dict(prefix="linear.")
        save_file(tensors, tmp_path / name / "2_Dense/model.safetensors")
    client.create_pool("modules", tmp_path / "base", strategy="average")
    client.push("modules", tmp_path / "tuned", checkpoint=True, wait="fleet")
    client.pull("modules", tmp_path / "pulled")
    pulled = read_files(tmp_path / "pulled")
    weight_names = ["model.safetensors", "2_Dense/model.safetensors"]
    assert set(pulled) == {*MODULE_FILES, *weight_names, "config.json"}
    torch.testing.assert_close(load_file(tmp_path / "pulled" / weight_names[1]), tensors)

    node = cluster.nodes[3]
    snapshot = snapshot_download("mergemesh/modules", **get_hub_options(node, tmp_path / "hub"))
    assert read_files(snapshot) == remove_version_mark(pulled)
    api = HfApi(endpoint=node.url, token=node.admin_token)
    entries = api.list_repo_tree("mergemesh/modules", "additional_chat_templates")
    assert [entry.path for entry in entries] == ["additional_chat_templates/tool_use.jinja"]

    flags = (f"--base={tmp_path / 'base'}", f"--output={tmp_path / 'offline/model.safetensors'}")
    (tmp_path / "offline").mkdir()
    run_command("merge", *flags, "--strategy=average", "--checkpoint", tmp_path / "tuned")
    assert read_files(tmp_path / "offline") == {name: pulled[name] for name in weight_names}
    # A pulled directory has the module's tensors twice.
    assert client.create_pool("modules-2", tmp_path / "pulled", strategy="average").files

    (tmp_path / "tuned/1_Pooling/config.json").write_text('{"pooling_mode_cls_token": false}')
    with pytest.raises(mergemesh.InvalidInputError, match=r"1_Pooling/config\.json"):
        client.push("modules", tmp_path / "tuned", checkpoint=True)
    (tmp_path / "base/2_Dense/model.safetensors").rename(
        tmp_path / "base/2_Dense/pytorch_model.bin"
    )
    with pytest.raises(mergemesh.InvalidInputError, match=r"2_Dense.*pickles"):
        client.create_pool("modules-3", tmp_path / "base", strategy="average")
    (tmp_path / "base/modules.json").write_text('[{"path": "../tuned"}]')
    with pytest.raises(mergemesh.InvalidInputError, match="not a plain name"):
        client.create_pool("modules-3", tmp_path / "base", strategy="average")


def test_hub_clients_get_the_files_of_a_recreated_pool(cluster, client, tmp_path):
    model, commits = build_model(), []
    options = get_hub_options(cluster.nodes[0], tmp_path / "hub")
    for eos_token_id in [2, 9]:
        if commits:
            client.delete_pool("recreated")
        model.generation_config.eos_token_id = eos_token_id
        model.save_pretrained(tmp_path / "base")
        client.create_pool("recreated", tmp_path / "base", strategy="average")
        set_digest = client.pull("recreated", tmp_path / "pulled").set_digest
        path = Path(hf_hub_download("mergemesh/recreated", "generation_config.json", **options))
        assert json.loads(path.read_text())["eos_token_id"] == eos_token_id
        commits.append(path.parent.name)
    assert [len(commit) for commit in commits] == [40, 40]
    with pytest.raises(RevisionNotFoundError):
        hf_hub_download("mergemesh/recreated", "config.json", revision=commits[0], **options)
    snapshot = snapshot_download("mergemesh/recreated", revision=set_digest, **options)
    assert read_files(snapshot) == remove_version_mark(read_files(tmp_path / "pulled"))
