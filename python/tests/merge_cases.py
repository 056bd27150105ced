"""The conformance cases: pairs of a dataset and recipe parameters."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, fields, replace
from functools import cache, partial

import merge_datasets
from reference.inputs import DARE_STRATEGIES, MASK_MODES, STRATEGIES, create_recipe
from reference.merge import merge_model

# Each density, and the largest set for which `auto` means `redraw`.
AUTO_MASK_LIMITS = {50: 32, 30: 64, 85: 112}


@dataclass(frozen=True)
class Parameters:
    """Recipe parameters as a user gives them. None selects the default."""

    strategy: str
    density_percent: int | None = None
    lambda_: float | None = None
    normalize: bool | None = None
    mask: str | None = None
    rounding: str | None = None
    spec_version: int | None = None

    def create_recipe(self, base):
        return create_recipe(base, *(getattr(self, field.name) for field in fields(self)))

    def format_flags(self):
        values = {
            "strategy": self.strategy,
            "density": self.density_percent and self.density_percent / 100,
            "lambda": self.lambda_,
            "normalize": self.normalize,
            "mask": self.mask,
            "rounding": self.rounding,
            "spec-version": self.spec_version,
        }
        return [f"--{key}={value}".lower() for key, value in values.items() if value is not None]


@dataclass(frozen=True)
class Case:
    dataset_name: str
    build_dataset: Callable
    parameters: Parameters

    @property
    def name(self):
        parameters = replace(self.parameters, spec_version=None)
        flags = (flag.removeprefix("--") for flag in parameters.format_flags())
        prefix = "" if self.parameters.spec_version == 1 else "v2/"
        return f"{prefix}{self.dataset_name}:{','.join(flags).removeprefix('strategy=')}"

    def create_recipe(self):
        return self.parameters.create_recipe(self.build_dataset().base)


def list_strategy_parameters(density_percent, lambda_=None, normalize=None):
    """Yield each strategy, with each mask mode where it has one."""
    yield Parameters("average", None, lambda_, normalize)
    yield Parameters("task_arithmetic", None, lambda_, normalize)
    yield Parameters("ties", density_percent, lambda_, normalize)
    for strategy, mask in itertools.product(DARE_STRATEGIES, MASK_MODES):
        yield Parameters(strategy, density_percent, lambda_, normalize, mask)


def list_boundary_parameters():
    # 0.07 * 100 and 0.29 * 100 are not integers in f64.
    for density_percent in (1, 7, 29, 99, 100):
        yield Parameters("ties", density_percent)
        yield Parameters("dare_linear", density_percent, mask="rotate")
        yield Parameters("dare_ties", density_percent, mask="redraw")
    # The scale is an f64 subnormal for 1e-300, and 1e-30 makes results that underflow.
    for lambda_ in (0.0, -0.0, 1e-300, -1e-30, 2.0**20, -(2.0**20)):
        yield Parameters("task_arithmetic", lambda_=lambda_)
        yield Parameters("ties", 50, lambda_)
    # The recipe resets these densities and masks.
    yield Parameters("average", 40, mask="rotate")
    yield Parameters("ties", 40, mask="redraw")


def list_common_cases():
    for dtype_mode, profile in itertools.product(
        merge_datasets.DTYPE_MODES, merge_datasets.WEIGHT_PROFILES
    ):
        build_dataset = partial(merge_datasets.build_edge_dataset, dtype_mode, profile)
        if profile == "moderate":
            parameter_list = [
                *list_strategy_parameters(20, 0.7, True),
                *list_strategy_parameters(50, None, False),
            ]
        else:
            parameter_list = [
                *list_strategy_parameters(75, -1.3, True),
                *list_strategy_parameters(33, 2.0**20, False),
            ]
        if dtype_mode == "mixed":
            parameter_list += list_boundary_parameters()
        for parameters in dict.fromkeys(parameter_list):
            yield Case(f"edge-{dtype_mode}-{profile}", build_dataset, parameters)

    for strategy in STRATEGIES:
        yield Case("empty", merge_datasets.build_empty_dataset, Parameters(strategy, 20))

    for parameters in list_strategy_parameters(40):
        if parameters.mask != "auto":
            yield Case("multichunk", merge_datasets.build_multichunk_dataset, parameters)

    for dtype_mode, (density_percent, limit) in itertools.product(
        merge_datasets.DTYPE_MODES, AUTO_MASK_LIMITS.items()
    ):
        if dtype_mode != "mixed" and density_percent != 50:
            continue
        for count in (limit, limit + 1):
            build_dataset = partial(merge_datasets.build_large_set_dataset, dtype_mode, count)
            for strategy in STRATEGIES if count == 33 else DARE_STRATEGIES:
                parameters = Parameters(strategy, density_percent)
                yield Case(f"set{count}-{dtype_mode}", build_dataset, parameters)

    for strategy, normalize in itertools.product(STRATEGIES[1:], (False, True)):
        arguments = (strategy, 70, 0.9, normalize)
        build_dataset = partial(merge_datasets.build_cancellation_dataset, *arguments)
        yield Case("cancellation", build_dataset, Parameters(*arguments))


def list_cases():
    for case in list_common_cases():
        yield replace(case, parameters=replace(case.parameters, spec_version=1))
        if case.dataset_name.startswith(("edge-mixed", "empty", "multichunk", "set33-mixed")):
            yield case
    for dtype in ("BF16", "F16"):
        for profile in merge_datasets.WEIGHT_PROFILES:
            build_dataset = partial(merge_datasets.build_edge_dataset, dtype, profile)
            for lambda_ in (None, 2.0**20, -1e-30):
                parameters = Parameters("task_arithmetic", lambda_=lambda_)
                yield Case(f"edge-{dtype}-{profile}", build_dataset, parameters)
    for dtype, rounding in (("F32", None), ("BF16", None), ("F16", None), ("BF16", "nearest")):
        build_dataset = partial(merge_datasets.build_tied_dataset, dtype)
        for parameters in list_strategy_parameters(30, 0.7):
            yield Case(f"tied-{dtype}", build_dataset, replace(parameters, rounding=rounding))


CASES = {case.name: case for case in list_cases()}


def merge_case(name):
    dataset = CASES[name].build_dataset()
    return merge_model(CASES[name].create_recipe(), dataset.base, dataset.contributions)


get_reference_model = cache(merge_case)
