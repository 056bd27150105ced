"""Times mergekit on the files of `mergemesh-bench merge`, which runs this script.

mergekit takes fine-tuned models and subtracts the base. It gets the deltas as those models, which
costs the same, so its output is not compared here; test_mergekit.py does that.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
from mergekit.merge_methods import merge_tensors
from safetensors.torch import load


def time_function(
    method: str, parameters: dict[str, float], base_path: Path | None, model_paths: list[Path]
) -> float:
    """Return the seconds of mergekit's merge function, on tensors that are already in memory."""
    paths = [base_path, *model_paths] if base_path else model_paths
    models = [load(path.read_bytes()) for path in paths]
    seconds: list[float] = []
    while sum(seconds) < 2:
        start = time.perf_counter()
        for name in models[0]:
            tensors = [model[name] for model in models]
            merge_tensors(
                tensors, method, parameters=parameters, base_index=0 if base_path else None
            )
        seconds.append(time.perf_counter() - start)
    return min(seconds)


def time_command(
    method: str, parameters: dict[str, float], base_path: Path | None, model_paths: list[Path]
) -> float:
    """Return the seconds of `mergekit-pytorch`, from its start to its exit."""
    configuration = {
        "merge_method": method,
        "models": [{"model": str(path)} for path in model_paths],
        "base_model": base_path and str(base_path),
        "parameters": parameters,
    }
    with tempfile.TemporaryDirectory(dir=model_paths[0].parent) as directory:
        configuration_path = Path(directory, "merge.yaml")
        configuration_path.write_text(json.dumps(configuration))
        program = Path(sys.executable).with_name("mergekit-pytorch")
        environment = {**os.environ, "OMP_NUM_THREADS": str(torch.get_num_threads())}
        start = time.perf_counter()
        subprocess.run(
            [program, configuration_path, Path(directory, "output"), "--quiet"],
            check=True,
            env=environment,
            stdout=subprocess.DEVNULL,
        )
        return time.perf_counter() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--strategy", required=True)
    parser.add_argument("--density", type=float, required=True)
    parser.add_argument("--threads", type=int, required=True)
    parser.add_argument("base", type=Path)
    parser.add_argument("deltas", type=Path, nargs="+")
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    parameters = {"weight": 1.0}
    if arguments.strategy not in ("average", "task_arithmetic"):
        parameters["density"] = arguments.density
    is_linear = arguments.strategy == "average"
    method, base_path = ("linear", None) if is_linear else (arguments.strategy, arguments.base)
    gigabytes = sum(path.stat().st_size for path in arguments.deltas) / 1e9
    command_rate, function_rate = (
        gigabytes / measure(method, parameters, base_path, arguments.deltas)
        for measure in (time_command, time_function)
    )
    print(f"  mergekit: command {command_rate:.3f} | function {function_rate:.3f}")


if __name__ == "__main__":
    main()
