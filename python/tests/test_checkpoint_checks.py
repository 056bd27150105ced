"""Which file is the checkpoint, whether it is a delta, and what is subtracted from it."""

import contextlib
import json
import socket
import subprocess
import tarfile
import threading

import pytest
import torch
import transformers
from safetensors.torch import load_file, save, save_file

import mergemesh
from product import BINARY_PATH, TIMEOUT_SECONDS, create_client, run_command
from test_input_forms import edit_json, get_refusal, run_merge

DIFFUSERS_STEM = "diffusion_pytorch_model"


@pytest.fixture(autouse=True)
def _set_seed():
    torch.manual_seed(0)


@pytest.fixture
def client(cluster):
    return create_client(cluster.nodes[0])


def save_tensors(path, tensors):
    path.parent.mkdir(parents=True, exist_ok=True)
    save_file(tensors, path)


def save_scalar(path, value):
    save_tensors(path, {"weight": torch.full([1], value)})


def test_refuses_a_stale_diffusers_file_beside_shards(tmp_path):
    save_scalar(tmp_path / "base/model.safetensors", 1.0)
    shard_names = [f"{DIFFUSERS_STEM}-0000{number}-of-00002.safetensors" for number in (1, 2)]
    save_scalar(tmp_path / f"input/{DIFFUSERS_STEM}.safetensors", 1.25)
    save_scalar(tmp_path / "input" / shard_names[0], 1.5)
    save_tensors(tmp_path / "input" / shard_names[1], {"step": torch.tensor(1)})
    index = {"weight_map": dict(zip(["weight", "step"], shard_names, strict=True))}
    (tmp_path / f"input/{DIFFUSERS_STEM}.safetensors.index.json").write_text(json.dumps(index))
    assert "several models" in get_refusal(tmp_path)


@pytest.mark.parametrize("stem", ["pytorch_model", DIFFUSERS_STEM, "adapter_model"])
def test_takes_no_side_file_for_a_pickled_model(stem, tmp_path):
    save_scalar(tmp_path / "base/model.safetensors", 1.0)
    save_scalar(tmp_path / "input/head.safetensors", 1.25)
    torch.save({"weight": torch.full([1], 1.5)}, tmp_path / f"input/{stem}.bin")
    assert "pickles" in get_refusal(tmp_path)
    save_scalar(tmp_path / "input/model.fp16.safetensors", 1.5)
    run_merge(tmp_path)
    assert load_file(tmp_path / "output/model.safetensors")["weight"] == 1.5


def test_reads_the_file_that_the_config_names(tmp_path):
    save_scalar(tmp_path / "base/model.safetensors", 1.0)
    save_scalar(tmp_path / "input/model.safetensors", 1.25)
    save_scalar(tmp_path / "input/ema.safetensors", 1.5)
    (tmp_path / "input/config.json").write_text('{"transformers_weights": "ema.safetensors"}')
    run_merge(tmp_path)
    assert load_file(tmp_path / "output/model.safetensors")["weight"] == 1.5


def test_takes_no_other_file_for_the_one_that_the_config_names(tmp_path):
    save_scalar(tmp_path / "base/model.safetensors", 1.0)
    save_scalar(tmp_path / "input/model.safetensors", 1.25)
    save_scalar(tmp_path / "input/ema/model.safetensors", 1.5)
    (tmp_path / "input/config.json").write_text('{"transformers_weights": "ema/model.safetensors"}')
    assert "transformers_weights" in get_refusal(tmp_path)


def test_creates_no_pool_whose_config_names_a_file_that_pull_does_not_write(
    cluster, client, tmp_path
):
    save_scalar(tmp_path / "weights.safetensors", 1.0)
    (tmp_path / "config.json").write_text('{"transformers_weights": "weights.safetensors"}')
    with pytest.raises(mergemesh.InvalidInputError, match="transformers_weights"):
        client.create_pool("named-weights", tmp_path, strategy="average")
    with pytest.raises(mergemesh.NotFoundError):
        client.get_pool("named-weights")
    client.create_pool("named-weights", tmp_path / "weights.safetensors", strategy="average")
    with tarfile.open(tmp_path / "files.tar", "w") as archive:
        archive.add(tmp_path / "config.json", "config.json")
    body = (tmp_path / "files.tar").read_bytes()
    response = cluster.nodes[0].http.put("/v1/pools/named-weights/files", content=body)
    assert response.is_client_error
    assert "transformers_weights" in response.json()["error"]["message"]


@pytest.mark.parametrize(
    ("base_labels", "labels", "is_accepted"),
    [
        (["negative", "positive"], ["positive", "negative"], False),
        (["negative", "positive"], ["sports", "politics"], False),
        (["LABEL_0", "LABEL_1"], ["LABEL_1", "LABEL_0"], False),
        (["negative", "positive"], ["NEGATIVE", "POSITIVE"], True),
        (["negative", "positive"], ["LABEL_0", "LABEL_1"], True),
        (["LABEL_0", "LABEL_1"], ["negative", "positive"], True),
    ],
)
def test_refuses_a_head_whose_outputs_have_other_labels(base_labels, labels, is_accepted, tmp_path):
    for name, value, entries in [("base", 1.0, base_labels), ("input", 1.25, labels)]:
        save_scalar(tmp_path / name / "model.safetensors", value)
        config = {"model_type": "bert", "id2label": dict(enumerate(entries))}
        (tmp_path / name / "config.json").write_text(json.dumps(config))
    if not is_accepted:
        assert "at index 0" in get_refusal(tmp_path)
        label2id = {label: index for index, label in enumerate(labels)}
        edit_json(tmp_path / "input/config.json", id2label=None, label2id=label2id)
        assert "at index 0" in get_refusal(tmp_path)
    run_merge(tmp_path, *["--force"] * (not is_accepted))


@pytest.mark.parametrize(
    ("base_class", "input_class", "name", "is_accepted"),
    [
        ("BertForTokenClassification", "BertModel", "weight", True),
        ("BertModel", "BertForTokenClassification", "weight", True),
        ("BertModel", "BertModel", "classifier.weight", False),
        ("SentimentModel", "SentimentModel", "weight", False),
    ],
)
def test_compares_no_labels_without_a_head(base_class, input_class, name, is_accepted, tmp_path):
    for directory, value, class_name in [("base", 1.0, base_class), ("input", 1.25, input_class)]:
        save_tensors(tmp_path / directory / "model.safetensors", {name: torch.full([1], value)})
        config = {"model_type": "bert", "architectures": [class_name], "id2label": {0: directory}}
        (tmp_path / directory / "config.json").write_text(json.dumps(config))
    if is_accepted:
        run_merge(tmp_path)
    else:
        assert "at index 0" in get_refusal(tmp_path)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_ignores_only_the_computed_position_embeddings_of_marian(dtype, tmp_path):
    sizes = {"d_model": 32, "encoder_layers": 1, "decoder_layers": 1, "pad_token_id": 0}
    config = transformers.MarianConfig(vocab_size=64, decoder_vocab_size=64, **sizes)
    transformers.MarianMTModel(config).save_pretrained(tmp_path / "base")
    model = transformers.MarianMTModel.from_pretrained(tmp_path / "base", dtype=dtype)
    tensors = {name: value.clone() for name, value in model.state_dict().items()}
    tensors["model.encoder.layers.0.fc1.weight"] += 0.001
    save_tensors(tmp_path / "input/model.safetensors", tensors)
    run_merge(tmp_path)
    tensors["model.encoder.embed_positions.weight"][3, 5] += 0.01
    save_tensors(tmp_path / "input/model.safetensors", tensors)
    assert "encoder.embed_positions" in get_refusal(tmp_path)


def test_matches_the_attention_names_of_early_diffusers_files(tmp_path):
    layers = {"query": "to_q", "key": "to_k", "value": "to_v", "proj_attn": "to_out.0"}
    base = {f"mid_block.attentions.0.{name}.weight": torch.randn(4, 4) for name in layers}
    trained = {name: value + 0.01 for name, value in base.items()}
    names = [f"mid_block.attentions.0.{name}.weight" for name in layers.values()]
    save_tensors(tmp_path / "base/model.safetensors", base)
    tensors = dict(zip(names, trained.values(), strict=True))
    save_tensors(tmp_path / "input/model.safetensors", tensors)
    run_merge(tmp_path)
    torch.testing.assert_close(load_file(tmp_path / "output/model.safetensors"), trained)


def test_gives_the_state_dict_of_a_sentence_transformer_the_id_of_its_checkpoint(client, tmp_path):
    for name, value in [("base", 1.0), ("input", 1.5)]:
        encoder, dense = ({key: torch.full([2], value)} for key in ["layer.0.w", "linear.weight"])
        save_tensors(tmp_path / name / "model.safetensors", encoder)
        save_tensors(tmp_path / name / "2_Dense/model.safetensors", dense)
        (tmp_path / name / "modules.json").write_text('[{"path": ""}, {"path": "2_Dense"}]')
    client.create_pool("dense-state", tmp_path / "base", strategy="average")
    client.push("dense-state", tmp_path / "input", checkpoint=True)
    tensors = dict.fromkeys(["0.model.layer.0.w", "2.linear.weight"], torch.full([2], 1.5))
    assert client.push("dense-state", tensors, checkpoint=True).duplicate


@pytest.mark.parametrize("norm_spread", [0.0, 0.1])
def test_refuses_trained_norms_as_a_delta(norm_spread, client, tmp_path):
    base = {f"layers.{index}.weight": torch.randn(32, 32) for index in range(20)}
    base["norm.weight"], pool = 1 + norm_spread * torch.randn(32), f"norms-{norm_spread}"
    update = 0.01 * torch.randn(32)
    save_tensors(tmp_path / "base.safetensors", base)
    save_tensors(tmp_path / "norms.safetensors", {"norm.weight": base["norm.weight"] + update})
    flags = [f"--base={tmp_path / 'base.safetensors'}", f"--output={tmp_path / 'merged'}"]
    arguments = [*flags, "--strategy=average", tmp_path / "norms.safetensors"]
    assert (
        "full checkpoint" in run_command("merge", *arguments, expected_status=1)["error"]["message"]
    )

    client.create_pool(pool, base, strategy="average")
    with pytest.raises(mergemesh.InvalidInputError, match="full checkpoint"):
        client.push(pool, tmp_path / "norms.safetensors")
    client.push(pool, tmp_path / "norms.safetensors", force=True)
    client.push(pool, {"norm.weight": update})


@pytest.mark.parametrize("element_count", [64, 1 << 20])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_refuses_a_checkpoint_as_the_body_of_a_push(element_count, dtype, cluster, client):
    base, update = torch.randn(element_count).to(dtype), 0.01 * torch.randn(element_count)
    pool = f"http-checkpoint-{element_count}-{dtype.itemsize}"
    client.create_pool(pool, {"weight": base}, strategy="average")

    def push_tensor(tensor, **query):
        path, body = f"/v1/pools/{pool}/contributions", save({"weight": tensor.to(dtype)})
        return cluster.nodes[0].http.post(path, content=body, params=query)

    response = push_tensor(base + update)
    assert response.json()["error"]["code"] == "invalid_payload"
    assert "upgrade an earlier command line" in response.json()["error"]["message"]
    assert push_tensor(update).status_code == 201
    assert push_tensor(base + update, force="true").status_code == 201


def test_creates_no_pool_from_a_file_that_changes_during_the_upload(cluster, tmp_path):
    node, path = cluster.nodes[0], tmp_path / "model.safetensors"
    # The file exceeds the sockets' buffers, so the client has not read its end when it changes.
    saves = [save({"weight": torch.full([16 << 20], value)}) for value in (1.0, 2.0)]
    path.write_bytes(saves[0])

    def forward_bytes(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if data.startswith(b"PUT"):
                    with path.open("r+b") as file:
                        file.write(saves[1])
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def forward_connections(listener, stack):
        host, port = node.url.removeprefix("http://").rstrip("/").rsplit(":", 1)
        with contextlib.suppress(OSError):
            while True:
                first = stack.enter_context(listener.accept()[0])
                second = stack.enter_context(
                    socket.create_connection((host, port), TIMEOUT_SECONDS)
                )
                for pair in [(first, second), (second, first)]:
                    threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        threading.Thread(target=forward_connections, args=(listener, stack), daemon=True).start()
        flags = [
            f"--url=http://127.0.0.1:{listener.getsockname()[1]}",
            f"--token={node.admin_token}",
        ]
        arguments = ["changing", f"--base={path}", "--strategy=average", *flags]
        result = run_command("pool", "create", *arguments, expected_status=1)
        listener.shutdown(socket.SHUT_RDWR)
    assert "changed while it was read" in result["error"]["message"]
    assert node.http.get("/v1/pools/changing").status_code == 404


@pytest.mark.parametrize(
    ("base_dtype", "dtype"),
    [(torch.float32, torch.bfloat16), (torch.float32, torch.half), (torch.half, torch.bfloat16)],
)
@pytest.mark.parametrize("is_saved_in_f32", [False, True])
def test_counts_no_rounding_error_of_the_base_as_an_update(
    base_dtype, dtype, is_saved_in_f32, tmp_path
):
    base = torch.randn(64, 32).to(base_dtype)
    # The checkpoint lacks the padding rows, and has one trained element.
    trained = base[:60].to(dtype).to(torch.float32 if is_saved_in_f32 else dtype)
    trained[0, 0] *= 1 + 2**-6
    save_tensors(tmp_path / "base/model.safetensors", {"wte.weight": base})
    save_tensors(tmp_path / "input/model.safetensors", {"wte.weight": trained})
    run_merge(tmp_path)
    merged = load_file(tmp_path / "output/model.safetensors")["wte.weight"]
    assert (merged != base).nonzero().tolist() == [[0, 0]]


@pytest.mark.parametrize("start_dtype", [torch.float32, torch.bfloat16])
def test_reproduces_a_lockfile_of_the_unrounded_difference(start_dtype, tmp_path):
    base = torch.randn(4096)
    trained = (base.to(start_dtype).float() + 0.004 * torch.randn(4096)).bfloat16()
    save_tensors(tmp_path / "base/model.safetensors", {"weight": base})
    save_tensors(tmp_path / "input/model.safetensors", {"weight": trained})
    save_tensors(tmp_path / "delta.safetensors", {"weight": trained.float() - base})
    flags = [f"--base={tmp_path / 'base'}", f"--output={tmp_path / 'merged'}", "--strategy=average"]
    unrounded_manifest = run_command("merge", *flags, tmp_path / "delta.safetensors")
    manifest = run_merge(tmp_path)
    assert (manifest == unrounded_manifest) == (start_dtype == torch.float32)
    for expected in [unrounded_manifest, manifest]:
        (tmp_path / "lock.json").write_text(json.dumps(expected))
        assert run_merge(tmp_path, f"--lockfile={tmp_path / 'lock.json'}") == expected


@pytest.mark.parametrize("update_size", [1e-5, 1e-4, 1e-3])
@pytest.mark.parametrize("start_dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("has_outlier", [False, True])
def test_tells_a_bf16_save_from_a_bf16_load_after_a_short_run(
    has_outlier, start_dtype, update_size, tmp_path
):
    base = {f"layers.{index}.weight": torch.randn(4096) for index in range(8)}
    if has_outlier:
        base["layers.0.weight"][0] = 1843.0
    starts = {name: value.to(start_dtype).float() for name, value in base.items()}
    trained = {
        name: (it + update_size * torch.randn(4096)).bfloat16() for name, it in starts.items()
    }
    delta = {name: trained[name].float() - start for name, start in starts.items()}
    changed_names = [name for name in base if not torch.equal(trained[name], base[name].bfloat16())]
    save_tensors(tmp_path / "base/model.safetensors", base)
    save_tensors(tmp_path / "input/model.safetensors", trained)
    save_tensors(tmp_path / "delta.safetensors", {name: delta[name] for name in changed_names})
    flags = [f"--base={tmp_path / 'base'}", f"--output={tmp_path / 'merged'}", "--strategy=average"]
    assert run_merge(tmp_path) == run_command("merge", *flags, tmp_path / "delta.safetensors")


@pytest.mark.parametrize("saved_dtype", [torch.half, torch.float32])
def test_rounds_the_base_only_in_the_modules_that_were_loaded_in_16_bits(saved_dtype, tmp_path):
    base = {f"block.0.{name}.weight": torch.randn(64, 64) for name in ("q", "k", "v", "up", "wo")}
    # `wo` stays in F32, and `up` is converted to F32 after it was loaded.
    starts = {name: it if ".wo." in name else it.half().float() for name, it in base.items()}
    trained = {name: start + 1e-5 * torch.randn(64, 64) for name, start in starts.items()}
    trained |= {name: trained[name].to(saved_dtype) for name in list(base)[:3]}
    save_tensors(tmp_path / "base/model.safetensors", base)
    save_tensors(tmp_path / "input/model.safetensors", trained)
    run_merge(tmp_path)
    expected = {name: value + (trained[name] - starts[name]) for name, value in base.items()}
    merged = load_file(tmp_path / "output/model.safetensors")
    torch.testing.assert_close(merged, expected, rtol=0, atol=5e-5)


def test_a_lockfile_selects_among_deltas_checkpoints_and_invalid_inputs(tmp_path):
    base = {"matrix": torch.randn(4096), "norm": torch.ones(64)}
    trained = base["matrix"] + 0.01 * torch.randn(4096)
    files = {
        "base": base,
        "matrix-delta": {"matrix": trained - base["matrix"]},
        "norm-delta": {"norm": 0.01 * torch.randn(64)},
        "checkpoint": base | {"matrix": trained},
        "diverged": base | {"matrix": torch.full([4096], torch.nan)},
        "other-model": {"other": torch.ones(2)},
    }
    for name, tensors in files.items():
        save_tensors(tmp_path / name, tensors)

    def merge_files(flag, *names, **options):
        flags = [f"--base={tmp_path / 'base'}", f"--output={tmp_path / 'merged'}", *flag.split()]
        return run_command("merge", *flags, *(tmp_path / name for name in names), **options)

    expected = merge_files("--strategy=average", "matrix-delta", "norm-delta")
    (tmp_path / "lock").write_text(json.dumps(expected))
    flags, unlisted = (
        f"--checkpoint --lockfile={tmp_path / 'lock'}",
        ["diverged", "other-model", "base"],
    )
    result = merge_files(flags, *unlisted, "checkpoint", "norm-delta")
    assert result == expected | {"skipped_deltas": [str(tmp_path / name) for name in unlisted]}
    message = merge_files(flags, "other-model", "norm-delta", expected_status=1)["error"]["message"]
    assert "no delta file matches 1" in message
    assert "other-model" in message


def test_merges_more_checkpoints_than_the_soft_limit_of_open_files(tmp_path):
    save_scalar(tmp_path / "base", 1.0)
    paths = [tmp_path / str(index) for index in range(100)]
    for index, path in enumerate(paths):
        save_scalar(path, 1.125 + index / 1024)
    flags = [f"--base={tmp_path / 'base'}", f"--output={tmp_path / 'merged'}", "--strategy=average"]

    def merge_files(limit_flag):
        prefix = ["sh", "-c", f'ulimit {limit_flag} 64 && exec "$@"', "sh", BINARY_PATH, "merge"]
        command = [*prefix, *flags, "--checkpoint", *paths]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert merge_files("-Sn").returncode == 0
    assert "open files" in merge_files("-n").stderr


def test_averages_the_running_statistics_of_a_second_round(cluster, client, tmp_path):
    def push_checkpoint(weight, variance, *flags):
        tensors = {"weight": torch.tensor([weight]), "bn.running_var": torch.tensor([variance])}
        save_tensors(tmp_path / "input/model.safetensors", tensors)
        arguments = ["statistics", tmp_path / "input", "--checkpoint", "--wait=node", *flags]
        cluster.nodes[0].run_command("push", *arguments)

    base = {"weight": torch.ones(1), "bn.running_var": torch.ones(1)}
    client.create_pool("statistics", base, strategy="task_arithmetic")
    push_checkpoint(2.0, 10.0)
    digest = client.pull("statistics", tmp_path / "parent").set_digest
    push_checkpoint(2.5, 1.5, f"--parent={tmp_path / 'parent'}@{digest}")
    push_checkpoint(2.25, 0.5, f"--parent={tmp_path / 'parent'}@{digest}")
    merged = load_file(client.pull("statistics", tmp_path / "merged.safetensors").path)
    assert (merged["weight"], merged["bn.running_var"]) == (2.75, 4.0)


@pytest.mark.parametrize("changed_count", [1, 8, 4096])
def test_an_ambiguous_bf16_checkpoint_keeps_its_known_id(changed_count, client):
    pool, base = f"ambiguous-{changed_count}", 1.25 + 0.5 * torch.rand(4096)
    trained = base.bfloat16()
    trained[:changed_count] += 2**-7
    client.create_pool(pool, {"weight": base}, strategy="average")
    known_id = client.push(pool, {"weight": trained.float() - base}).contribution_id

    def push_checkpoint(**options):
        return client.push(pool, {"weight": trained}, checkpoint=True, **options).contribution_id

    if changed_count == len(base):
        # The training has evidently started from the rounded base, so the known delta is wrong.
        assert push_checkpoint() != known_id
        return
    assert push_checkpoint() == known_id
    client.retract(pool, known_id)
    with pytest.raises(mergemesh.MergemeshError, match="retracted"):
        push_checkpoint()
    assert push_checkpoint(resubmit=True) != known_id
