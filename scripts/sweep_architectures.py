"""Merges one input of each kind for every architecture that `transformers` can build small.

A merge is correct if `from_pretrained` loads it with the weights of the trained model, and with its
logits. The exit status is 1 after a wrong result, or after more refusals than `--max-refusals`.
"""

import argparse
import collections
import contextlib
import copy
import json
import logging
import multiprocessing
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import peft
import torch
import transformers
from safetensors.torch import save_file
from transformers.models.auto import modeling_auto

DEFAULT_BINARY = Path(__file__).parent.parent / "target/debug/mergemesh"
TASKS: dict[str, Any] = {
    "causal": modeling_auto.MODEL_FOR_CAUSAL_LM_MAPPING_NAMES,
    "multimodal": modeling_auto.MODEL_FOR_IMAGE_TEXT_TO_TEXT_MAPPING_NAMES,
    "seq2seq": modeling_auto.MODEL_FOR_SEQ_TO_SEQ_CAUSAL_LM_MAPPING_NAMES,
    "masked": modeling_auto.MODEL_FOR_MASKED_LM_MAPPING_NAMES,
    "encoder": modeling_auto.MODEL_MAPPING_NAMES,
}
MAX_PARAMETER_COUNT = 40_000_000
# Another class of a model may have a submodel that the small config leaves at its full size.
MAX_PROCESS_MEMORY = 4 << 30
INPUT_IDS = torch.arange(3, 19)[None]
# Each size applies to the config keys that end in one of its suffixes. The first match counts.
SIZES = [
    (24, "moe_intermediate_size expert_intermediate_size expert_ffn_hidden_size moe_hidden_size"),
    (
        48,
        "intermediate_size intermediate_size_mlp ffn_dim ffn_hidden_size d_ff dff n_inner d_inner",
    ),
    (16, "lora_rank hidden_size_per_layer_input"),
    (64, "hidden_size d_model n_embd embed_dim emb_dim embedding_size embedding_dim hidden_dim"),
    (2, "num_key_value_heads num_kv_heads experts_per_tok experts_per_token moe_topk moe_k top_k"),
    (4, "attention_heads num_heads n_head n_heads"),
    (16, "head_dim d_kv d_head kv_channels rotary_dim"),
    (4, "num_experts local_experts routed_experts zero_expert_num"),
    (1, "n_group topk_group first_k_dense_replace num_dense_layers"),
    (256, "vocab_size vocab_size_per_layer_input"),
    (128, "max_position_embeddings n_positions"),
]
LAYER_COUNT_KEYS = (
    "num_hidden_layers",
    "num_layers",
    "n_layer",
    "n_layers",
    "depth",
    "coder_layers",
)

MAMBA_OUTPUTS = ("mixer.out_proj", "mamba.out_proj")
MAMBA_OPTIONS = {"mamba_n_heads": 8, "mamba_d_head": 16, "mamba_d_state": 8, "mamba_d_ssm": 128}
# What some model types need besides the sizes above.
REQUIRED_OPTIONS: dict[str, dict[str, Any]] = {
    "bamba": MAMBA_OPTIONS,
    "dbrx": {"attn_config": {"kv_n_heads": 2, "rope_theta": 1e4, "clip_qkv": 8.0}},
    "dots1": {"n_routed_experts": 4, "n_shared_experts": 1, "num_experts_per_tok": 2},
    "falcon_h1": MAMBA_OPTIONS,
    "gemma3n_text": {"intermediate_size": 48, "num_kv_shared_layers": 0},
    "granitemoehybrid": MAMBA_OPTIONS,
    "kolibri1_1": {"index_num_heads": 1},
    "lfm2_moe": {"layer_types": ["conv", "full_attention"] * 2},
    "mamba2": {"num_heads": 8, "n_groups": 1},
    "reformer": {"is_decoder": True, "axial_pos_embds_dim": [32, 32]},
    "zaya": {"num_experts_per_tok": 1},
}


def shrink_value(key: str, value: Any, options: dict[str, Any], layer_count: int | None) -> Any:
    if isinstance(value, dict):
        return shrink_options(value, layer_count)
    if isinstance(value, list) and layer_count and len(value) == options.get("num_hidden_layers"):
        return value[:layer_count]
    if value is None and key in ("head_dim", "num_key_value_heads"):
        value = 1
    if type(value) is not int or value <= 0:
        return value
    if key.endswith(LAYER_COUNT_KEYS):
        return min(value, layer_count or value)
    if key.endswith(("token_id", "token_index")):
        return value % 3 if value >= 256 else value
    return next((size for size, keys in SIZES if key.endswith(tuple(keys.split()))), value)


def shrink_options(options: dict[str, Any], layer_count: int | None) -> dict[str, Any]:
    return {
        key: shrink_value(str(key), value, options, layer_count) for key, value in options.items()
    }


def save_base(model_class: Any, directory: Path) -> Any:
    """Save and return a small model. Some architectures are valid only with all of their layers."""
    for layer_count in [4, None]:
        try:
            options = shrink_options(model_class.config_class().to_dict(), layer_count)
            options |= REQUIRED_OPTIONS.get(options["model_type"], {})
            config = model_class.config_class.from_dict(options)
            with torch.device("meta"):
                parameter_count = model_class(copy.deepcopy(config)).num_parameters()
            if parameter_count > MAX_PARAMETER_COUNT:
                raise ValueError(f"the model has {parameter_count} parameters")
            # Zeros and ones at initialization would hide a tensor that is in a wrong position.
            model = perturb_parameters(model_class(config), 0.02)
            model.save_pretrained(directory)
            return model
        except Exception:
            if layer_count is None:
                raise


@torch.no_grad()
def perturb_parameters(model: Any, scale: float) -> Any:
    # Marian computes these parameters at loading.
    unsaved_names = getattr(model, "_keys_to_ignore_on_save", None) or []
    for name, parameter in model.named_parameters():
        if parameter.requires_grad and name not in unsaved_names:
            parameter.add_(torch.randn_like(parameter) * scale)
    return model


def save_state_dict(model: Any, path: Path) -> None:
    tensors = {name: value.contiguous().clone() for name, value in model.state_dict().items()}
    path.parent.mkdir(exist_ok=True)
    save_file(tensors, path, {"format": "pt"})


def train_adapter(model: Any, directory: Path, **options: Any) -> Any:
    # PEFT refuses to adapt this module of a Mamba layer.
    excluded = [name for name, _ in model.named_modules() if name.endswith(MAMBA_OUTPUTS)]
    options = {"target_modules": "all-linear", "exclude_modules": excluded or None} | options
    config = peft.LoraConfig(r=2, lora_alpha=6, **options)
    adapted_model = perturb_parameters(peft.get_peft_model(model, config), 0.05)
    adapted_model.save_pretrained(directory / "input")
    return adapted_model.merge_and_unload()


def train_experts(model: Any, directory: Path) -> Any:
    stacks = [name for name, value in model.named_parameters() if value.ndim == 3]
    targets = {".".join(name.split(".")[-2:]) for name in stacks if "experts." in name}
    if not targets:
        raise ValueError("the model has no stacked experts")
    return train_adapter(model, directory, target_modules=[], target_parameters=[*targets])


def train_state_dict(model: Any, directory: Path) -> Any:
    save_state_dict(perturb_parameters(model, 0.003), directory / "input/state_dict.safetensors")
    return model


def train_checkpoint(model: Any, directory: Path) -> Any:
    perturb_parameters(model, 0.003).save_pretrained(directory / "input")
    return model


def train_from_loaded_base(model: Any, directory: Path) -> Any:
    """Replace the base by its state dict, as `create_pool` with a state dict does."""
    store_every_copy(model, directory)
    return train_checkpoint(model, directory)


def train_without_config(model: Any, directory: Path) -> Any:
    (directory / "base/config.json").unlink()
    return train_adapter(model, directory)


def store_every_copy(model: Any, directory: Path) -> None:
    save_state_dict(model, directory / "base/loaded")
    (directory / "base/loaded").replace(directory / "base/model.safetensors")


def train_headless(model: Any, directory: Path) -> Any:
    """Save only the model without its head, as training with `AutoModel` does."""
    if model.base_model is model:
        with torch.device("meta"):
            body = transformers.AutoModel.from_config(copy.deepcopy(model.config))
        if body.num_parameters() > MAX_PARAMETER_COUNT:
            raise ValueError(f"the headless class has {body.num_parameters()} parameters")
        body = transformers.AutoModel.from_pretrained(directory / "base")
        tensors = perturb_parameters(body, 0.003).state_dict()
        target = getattr(model, "model", model)
        target.load_state_dict(tensors, strict=False)
        loaded = target.state_dict()
        if not all(name in loaded and loaded[name].equal(value) for name, value in tensors.items()):
            raise ValueError("the headless class has other parameters or other ties")
    else:
        body = perturb_parameters(model.base_model, 0.003)
    body.save_pretrained(directory / "input")
    return model


def train_untied_headless(model: Any, directory: Path) -> Any:
    """Give the base its own head first, as flan-t5 has."""
    head = model.get_output_embeddings()
    head.weight = torch.nn.Parameter(torch.randn_like(head.weight) * 0.02)
    store_every_copy(model, directory)
    path = directory / "base/config.json"
    options = json.loads(path.read_text()) | {"tie_word_embeddings": False}
    for name in ["base", "output"]:
        (directory / name / "config.json").write_text(json.dumps(options))
    return train_headless(type(model).from_pretrained(directory / "base"), directory)


def train_partial(model: Any, directory: Path, is_embedding_trained: bool) -> Any:
    """Save only the trained parameters, each shared one once, for a base with every copy."""
    store_every_copy(model, directory)
    for index, parameter in enumerate(model.parameters()):
        parameter.requires_grad_(index % 2 == 0 or parameter.ndim == 2)
    model.get_input_embeddings().requires_grad_(is_embedding_trained)
    parameters = perturb_parameters(model, 0.003).named_parameters()
    tensors = {name: value.data.contiguous() for name, value in parameters if value.requires_grad}
    (directory / "input").mkdir()
    save_file(tensors, directory / "input/state_dict.safetensors")
    return model


def train_from_short_config(model: Any, directory: Path) -> Any:
    """Remove each key that the base's config needs not have, as an earlier release's file lacks."""
    path = directory / "base/config.json"
    options = json.loads(path.read_text())

    def load_options() -> Any:
        with contextlib.suppress(Exception):
            return model.config_class.from_dict(copy.deepcopy(options)).to_dict()

    def remove_keys(entries: dict[str, Any]) -> None:
        for key in [key for key in entries if key != "model_type"]:
            value = entries.pop(key)
            if load_options() != expected_options:
                entries[key] = value
                if isinstance(value, dict):
                    remove_keys(value)

    expected_options = load_options()
    remove_keys(options)
    path.write_text(json.dumps(options))
    return train_checkpoint(type(model).from_pretrained(directory / "base"), directory)


# Each function saves an input in `directory / "input"`, and returns the trained model.
KINDS: dict[str, Callable[[Any, Path], Any]] = {
    "lora": train_adapter,
    "dora": lambda model, directory: train_adapter(model, directory, use_dora=True),
    "experts": train_experts,
    "state_dict": train_state_dict,
    "checkpoint": train_checkpoint,
    "loaded_base": train_from_loaded_base,
    "no_config": train_without_config,
    "headless": train_headless,
    "untied_headless": train_untied_headless,
    "partial": lambda model, directory: train_partial(model, directory, True),
    "frozen_embedding": lambda model, directory: train_partial(model, directory, False),
    "resaved_config": train_from_short_config,
}


def run_merge(binary: Path, directory: Path) -> dict[str, Any]:
    flags = [f"--base={directory / 'base'}", f"--output={directory / 'output/model.safetensors'}"]
    command = [str(binary), "merge", "--json", "--threads=1", "--checkpoint", "--strategy=average"]
    environment = os.environ | {"MERGEMESH_CACHE_DIR": str(directory)}
    result = subprocess.run(
        [*command, *flags, str(directory / "input")],
        capture_output=True,
        text=True,
        env=environment,
    )
    report: dict[str, Any] = json.loads(result.stdout)
    return report


@torch.no_grad()
def find_difference(model: Any, expected_model: Any) -> str | None:
    expected_tensors = expected_model.state_dict()
    for name, value in model.state_dict().items():
        expected = expected_tensors[name]
        if not torch.allclose(value.float(), expected.float(), atol=1e-5, equal_nan=True):
            return f"tensor {name} differs"
    # Not every small config has a forward pass, and not every model takes only tokens.
    with contextlib.suppress(Exception):
        logits, expected = (m.eval()(input_ids=INPUT_IDS).logits for m in [model, expected_model])
        is_repeatable = torch.equal(expected, expected_model(input_ids=INPUT_IDS).logits)
        if is_repeatable and not torch.allclose(logits, expected, rtol=1e-2, atol=1e-2):
            return "the logits differ"
    return None


def check_kind(model_class: Any, kind: str, root: Path, options: Any) -> tuple[str, str]:
    """Return the outcome of one input, and its cause."""
    directory = root / kind
    shutil.copytree(root / "base", directory / "base")
    shutil.copytree(root / "base", directory / "output")
    try:
        expected_model = KINDS[kind](model_class.from_pretrained(root / "base"), directory)
    except Exception as error:
        return "skipped", repr(error)

    def check_binary(binary: Path) -> tuple[str, str]:
        result = run_merge(binary, directory)
        if "error" in result:
            return "refused", result["error"]["message"]
        merged_model = model_class.from_pretrained(directory / "output")
        difference = find_difference(merged_model, expected_model)
        return ("wrong", difference) if difference else ("correct", result["set_digest"])

    outcome, detail = check_binary(options.binary)
    reference = check_binary(options.reference) if options.reference else (outcome, detail)
    if reference[0] == "correct" and reference != (outcome, detail):
        return "changed", f"the reference is correct, and the binary gives: {outcome}: {detail}"
    if reference[0] != outcome:
        return outcome, f"the reference is {reference[0]}; {detail}"
    return outcome, "" if outcome == "correct" else detail


def check_architecture(class_name: str, options: Any) -> dict[str, tuple[str, str]]:
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_PROCESS_MEMORY, MAX_PROCESS_MEMORY))
    warnings.filterwarnings("ignore")
    transformers.logging.set_verbosity(logging.CRITICAL)
    transformers.logging.disable_progress_bar()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        try:
            model_class = getattr(transformers, class_name)
            model = save_base(model_class, directory / "base")
            if difference := find_difference(
                model_class.from_pretrained(directory / "base"), model
            ):
                raise ValueError(f"transformers does not restore what it has saved: {difference}")
        except Exception as error:
            return dict.fromkeys(options.kinds, ("not built", repr(error)))
        return {kind: check_kind(model_class, kind, directory, options) for kind in options.kinds}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_types", nargs="*", help="default: every type that has the task")
    parser.add_argument("--task", choices=TASKS, default="causal")
    parser.add_argument("--kinds", type=lambda text: text.split(","), default=list(KINDS))
    parser.add_argument("--binary", default=os.environ.get("MERGEMESH_BINARY", DEFAULT_BINARY))
    parser.add_argument("--reference", help="an earlier binary, whose contribution ids must stay")
    parser.add_argument("--max-refusals", type=int, default=3, help="for each kind")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--verbose", action="store_true", help="also print why a model is skipped")
    return parser.parse_args()


def run_sweep() -> int:
    options = parse_options()
    # The buffers of idle threads would count toward the memory limit of each worker.
    os.environ |= {"HF_HUB_OFFLINE": "1", "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    classes = TASKS[options.task]
    names = [classes[model_type] for model_type in options.model_types or classes]
    class_names = sorted({name if isinstance(name, str) else name[0] for name in names})
    counts = {kind: collections.Counter[str]() for kind in options.kinds}
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(options.jobs, context) as executor:
        futures = [executor.submit(check_architecture, name, options) for name in class_names]
        for class_name, future in zip(class_names, futures, strict=True):
            for kind, (outcome, cause) in future.result().items():
                counts[kind][outcome] += 1
                if cause and (outcome not in ["skipped", "not built"] or options.verbose):
                    print(f"{class_name} {kind}: {outcome}: {cause[:300]!r}", flush=True)
    for kind, count in counts.items():
        print(f"{kind}: {dict(sorted(count.items()))}")
    return any(
        count["wrong"] or count["changed"] or count["refused"] > options.max_refusals
        for count in counts.values()
    )


if __name__ == "__main__":
    sys.exit(run_sweep())
