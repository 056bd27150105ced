"""`mergemesh merge` agrees with mergekit within f32 rounding.

docs/internals/merge-engine.md has the commands.
"""

import os
import subprocess
from pathlib import Path

import pytest
import torch
from mergekit.merge_methods import merge_tensors
from safetensors.torch import load_file, save_file

REPOSITORY_ROOT = Path(__file__).parents[2]
BINARY_PATH = os.environ.get("MERGEMESH_BINARY", REPOSITORY_ROOT / "target/release/mergemesh")
SHAPES = {"scalar": (1,), "bias": (77,), "weight": (130, 257), "embedding": (1000, 131)}
DELTA_COUNT = 8
# Multiples of this below 1 are exact in f32, and so are their sums and differences. mergekit thus
# recovers each delta from its model, and elects the signs of the exact sums.
RESOLUTION = 2.0**-21
F32_EPSILON = 2.0**-24


def draw_tensor(generator, shape):
    """Return values below 0.25 with distinct magnitudes, so that no trim has a tie."""
    count = torch.Size(shape).numel()
    magnitudes = torch.randperm(2**19 - 1, generator=generator)[:count] + 1
    signs = torch.randint(0, 2, (count,), generator=generator) * 2 - 1
    return (magnitudes * signs * RESOLUTION).float().reshape(shape)


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(
    ("strategy", "parameters"),
    [
        ("average", {}),
        ("task_arithmetic", {}),
        ("task_arithmetic", {"lambda": 0.3, "normalize": True}),
        ("ties", {"density": 0.2}),
        ("ties", {"density": 0.5, "lambda": 1.7}),
        ("ties", {"density": 0.05, "normalize": False}),
        ("ties", {"density": 1.0}),
    ],
)
def test_agrees_with_mergekit(tmp_path, strategy, parameters, seed):
    generator = torch.Generator().manual_seed(seed)
    base, *deltas = files = [
        {name: draw_tensor(generator, shape) for name, shape in SHAPES.items()}
        for _ in range(DELTA_COUNT + 1)
    ]
    paths = [tmp_path / f"{index}.safetensors" for index in range(len(files))]
    for tensors, path in zip(files, paths, strict=True):
        save_file(tensors, path)
    flags = [f"--{name}={value}".lower() for name, value in parameters.items()]
    output_path = tmp_path / "model.safetensors"
    command = [BINARY_PATH, "merge", f"--strategy={strategy}", *flags, f"--output={output_path}"]
    subprocess.run([*command, "--base", *paths], check=True, capture_output=True)

    for name, actual in load_file(output_path).items():
        models = [base[name] + delta[name] for delta in deltas]
        if strategy == "average":
            expected = merge_tensors(models, "linear", parameters={"weight": 1.0})
        else:
            expected = merge_tensors(
                [base[name], *models],
                strategy,
                parameters={"weight": 1.0, **parameters},
                base_index=0,
            )
        # mergekit rounds the division, lambda, their product and the final sum.
        tolerance = 4 * F32_EPSILON * ((expected - base[name]).abs() + expected.abs())
        assert ((actual - expected).abs() <= tolerance).all(), name
        assert not torch.equal(actual, base[name])
