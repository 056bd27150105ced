"""Measures both error rates of the detection of a missing `--parent` on fine-tunes of distilgpt2.

    python scripts/measure_parent_detection.py train DIRECTORY
    python scripts/measure_parent_detection.py push DIRECTORY

Both need `MERGEMESH_URL` and an admin's `MERGEMESH_TOKEN`, and `push` a second team's token in
`TEAM_TOKEN`. The whole model is trained, but the files and the pools have only the part of each
tensor that a node samples.
"""

import argparse
import os
import sysconfig
from collections import Counter
from collections.abc import Iterator
from itertools import product
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load_file, save_file
from transformers import AutoModelForCausalLM, AutoTokenizer

import mergemesh

Tensors = dict[str, torch.Tensor]

MODEL_NAME = "distilbert/distilgpt2"
ROOT = Path(__file__).parent.parent
TEXT_PATTERNS = {
    "manual": (ROOT / "docs", "**/*.md"),
    "licenses": (Path("/usr/share/common-licenses"), "*"),
    "python": (Path(sysconfig.get_path("stdlib")), "a*.py"),
    "journal": (ROOT / "journal", "*.md"),
    "rust": (ROOT / "crates/merge/src", "*.rs"),
    "headers": (Path("/usr/include"), "s*.h"),
}
MERGED_TEXTS = ["manual", "licenses", "python"]
# By name, the strategy and the number of contributions.
VERSIONS = {"single": ("average", 1), "average": ("average", 3), "sum": ("task_arithmetic", 3)}
DTYPES = {"F32": torch.float32, "BF16": torch.bfloat16}
LEARNING_RATES = [2e-5, 2e-4]
SAVED_STEPS, MERGED_STEP = [2, 8, 32], 8
MIN_ELEMENT_COUNT, WINDOW_LENGTH = 4096, 16384


def list_windows(tensors: Tensors) -> Tensors:
    """Return views of the elements that a node may sample."""
    return {
        name: value.view(-1)[(value.numel() - WINDOW_LENGTH) // 2 :][:WINDOW_LENGTH]
        for name, value in tensors.items()
        if value.numel() >= MIN_ELEMENT_COUNT
    }


def convert_tensors(tensors: Tensors, dtype: torch.dtype) -> Tensors:
    return {name: value.to(dtype, copy=True) for name, value in tensors.items()}


def read_tokens(text_name: str) -> torch.Tensor:
    directory, pattern = TEXT_PATTERNS[text_name]
    text = "".join(path.read_text(errors="ignore") for path in sorted(directory.glob(pattern)))
    token_ids = AutoTokenizer.from_pretrained(MODEL_NAME)(text[:200_000], verbose=False).input_ids
    return torch.tensor(token_ids[: len(token_ids) // 64 * 64]).view(-1, 64)


def train_model(model: Any, start: Tensors, text_name: str, rate: float, prefix: Path) -> Tensors:
    """Save the windows at `SAVED_STEPS`, and return the whole model of `MERGED_STEP`."""
    model.load_state_dict(start, strict=False)
    rows, optimizer = (
        read_tokens(text_name),
        torch.optim.AdamW(model.parameters(), rate, fused=True),
    )
    for step in range(1, SAVED_STEPS[-1] + 1):
        batch = rows[torch.randint(len(rows), (2,))]
        optimizer.zero_grad()
        model(batch, labels=batch).loss.backward()
        optimizer.step()
        tensors = {name: value.detach() for name, value in model.named_parameters()}
        if step in SAVED_STEPS:
            save_file(convert_tensors(list_windows(tensors), torch.float32), f"{prefix}-{step}")
        if step == MERGED_STEP:
            result = convert_tensors(tensors, torch.float32)
    return result


def create_version(
    directory: Path, rate: float, version: str, dtype_name: str, weight: float = 1
) -> tuple[str, Path]:
    """Return the name of a new pool with that version, and the path of its pulled windows."""
    admin, pool = mergemesh.Client(), f"detection-{os.urandom(4).hex()}"
    (strategy, count), dtype = VERSIONS[version], DTYPES[dtype_name]
    admin.create_pool(
        pool, convert_tensors(load_file(directory / "base"), dtype), strategy=strategy
    )
    for name in MERGED_TEXTS[:count]:
        tensors = convert_tensors(load_file(directory / f"{rate}-base-{name}-{MERGED_STEP}"), dtype)
        admin.push(pool, tensors, checkpoint=True, parent="base", weight=weight, wait="fleet")
    return pool, admin.pull(pool, directory / "merged.safetensors").path


def train_models(directory: Path) -> None:
    torch.manual_seed(0)
    model = AutoModelForCausalLM.from_pretrained(MODEL_NAME).train()
    base = {name: value.detach().bfloat16().float() for name, value in model.named_parameters()}
    save_file(convert_tensors(list_windows(base), torch.float32), directory / "base")
    for rate in LEARNING_RATES:
        runs = [
            train_model(model, base, name, rate, directory / f"{rate}-base-{name}")
            for name in MERGED_TEXTS
        ]
        for name in "manual", "journal", "rust", "headers":
            train_model(model, base, name, rate, directory / f"{rate}-new-{name}")
        for version, dtype_name in product(VERSIONS, DTYPES):
            strategy, count = VERSIONS[version]
            divisor = count if strategy == "average" else 1
            start = {
                name: value + sum(run[name] - value for run in runs[:count]) / divisor
                for name, value in base.items()
            }
            _, path = create_version(directory, rate, version, dtype_name)
            windows = list_windows(start)
            for name, value in load_file(path).items():
                windows[name].copy_(value)
            for name in "journal", "rust":
                prefix = directory / f"{rate}-{version}-{dtype_name}-{name}"
                train_model(model, start, name, rate, prefix)


def iterate_cases(rate: float, version: str, dtype_name: str) -> Iterator[tuple[str, list[str]]]:
    """Yield each kind of input, with the files of a run. The last one gets no parent."""
    for name in "manual", "journal", "rust", "headers":
        files = [f"{rate}-new-{name}-{step}" for step in SAVED_STEPS]
        yield from (("first", [file]) for file in files)
        yield from (("next", files[index : index + 2]) for index in range(len(files) - 1))
    for name, step in product(["journal", "rust"], SAVED_STEPS):
        files = [f"{rate}-{version}-{dtype_name}-{name}-{step}"]
        yield "continued", files
        if VERSIONS[version][0] == "average":
            yield "continued from a similar version", files


def push_models(directory: Path) -> None:
    team = mergemesh.Client(token=os.environ["TEAM_TOKEN"])
    counts, error_counts = Counter[tuple[str, str]](), Counter[tuple[str, str]]()
    for rate, version, dtype_name in product(LEARNING_RATES, VERSIONS, DTYPES):
        for kind, files in iterate_cases(rate, version, dtype_name):
            # With other weights, an average has another digest, and so other rounding.
            weight = 2 if "similar" in kind else 1
            pool, _ = create_version(directory, rate, version, dtype_name, weight)
            options: dict[str, Any] = {"checkpoint": True, "slot": "run", "wait": "node"}
            inputs = [
                convert_tensors(load_file(directory / it), DTYPES[dtype_name]) for it in files
            ]
            for tensors in inputs[:-1]:
                team.push(pool, tensors, parent="base", **options)
            try:
                team.push(pool, inputs[-1], **options)
                is_error = kind.startswith("continued")
            except mergemesh.InvalidInputError:
                is_error = not kind.startswith("continued")
            if is_error:
                print("wrong:", version, dtype_name, files[-1], kind)
            counts[kind, dtype_name] += 1
            error_counts[kind, dtype_name] += is_error
            mergemesh.Client().delete_pool(pool, purge=True)
    for key, count in sorted(counts.items()):
        print(*key, f"{error_counts[key]} of {count} wrong")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["train", "push"])
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    (train_models if arguments.action == "train" else push_models)(arguments.directory)


if __name__ == "__main__":
    main()
