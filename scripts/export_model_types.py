"""Exports the config defaults, the tied weights and the Conv1D layers of every model type.

It observes what each config class of the installed `transformers` does to changed values, and reads
the defaults of `diffusers` from its signatures. Run it after upgrading either, and then run
`scripts/sweep_architectures.py`.
"""

import ast
import contextlib
import copy
import dataclasses
import importlib
import inspect
import itertools
import json
import logging
import os
import re
import warnings
from pathlib import Path
from types import ModuleType
from typing import Any

os.environ["HF_HUB_OFFLINE"] = "1"

import transformers
from export_loading_rules import MODELS_DIRECTORY, format_entries
from transformers.models.auto.configuration_auto import (
    CONFIG_MAPPING,
    CONFIG_MAPPING_NAMES,
    model_type_to_module_name,
)

OUTPUT_PATH = Path(__file__).parent.parent / "crates/checkpoint/src/model_types/model_types.json"
PROBE_INTEGER = 7680
LEGACY_KEY_PATTERN = r"""kwargs(?:\.pop\(|\.get\(|\[)\s*"(\w+)\""""
ASSIGNMENT_PATTERN = r"^\s*(?:self\.|\w+coder_)?config\.([a-z]\w*) = (True|False|\d+)\s*(?:#.*)?$"
EMBEDDING_PATTERN = r"(embed_tokens|shared|word_embeddings)\.weight$"

Values = dict[str, Any]


def flatten_values(values: Values, prefix: str = "") -> Values:
    result = {}
    for name, value in values.items():
        if isinstance(value, dict):
            result |= flatten_values(value, f"{prefix}{name}.")
        elif not str(name).startswith("_") and name != "transformers_version":
            result[f"{prefix}{name}"] = value
    return result


def load_values(config_class: Any, options: Values) -> Values | None:
    """Return the values of a config that is loaded from `options`, unless they are invalid."""
    try:
        config = config_class(**copy.deepcopy(options))
        return flatten_values(json.loads(config.to_json_string(use_diff=False)))
    except Exception:
        return None


def list_probe_values(default: Any, words: list[str]) -> list[Any]:
    match default:
        case bool():
            return [not default, None]
        case int():
            return [2 * default + 2 * (default == 0), default // 2, None]
        case float():
            return [default / 2 + 0.171875, None]
        case str():
            return [*words, None]
        case list():
            return [default + default[-1:], None]
        case _:
            return [PROBE_INTEGER, float(PROBE_INTEGER), True, False]


def list_inherited_keys(config_class: Any, defaults: Values) -> set[str]:
    """Return the keys that follow a size of another config if a nested one omits them."""
    names = [name for name in config_class.sub_configs if f"{name}.model_type" in defaults]
    options = {name: {"model_type": defaults[f"{name}.model_type"]} for name in names}
    expected, keys = load_values(config_class, options) or {}, set()
    for key, default in defaults.items() if names else ():
        owner, _, name = key.rpartition(".")
        if type(default) is int and (not owner or (owner in names and name == "hidden_size")):
            change = {name: 2 * default}
            changes = {owner: options[owner] | change} if owner else change
            values = load_values(config_class, options | changes) or {}
            changed = {
                other for other, value in values.items() if value != expected.get(other, value)
            }
            keys |= {other for other in changed if not other.startswith(f"{owner}.")}
    return {key for key in keys if "." in key}


def export_config(config_class: Any) -> Values:
    """Return what loading does to the keys of a config. `loaded_config.rs` applies the result."""
    sub_types = {
        name: getattr(entry, "model_type", "") for name, entry in config_class.sub_configs.items()
    }
    defaults = load_values(config_class, {})
    if defaults is None:
        return {}
    classes = [entry for entry in config_class.__mro__ if ".models." in entry.__module__]
    source = "".join(map(inspect.getsource, classes))
    words = sorted(set(re.findall(r'(?:==|!=| in) *[(\[]?"([\w-]+)"', source)))
    declared = {field.name: field.default for field in dataclasses.fields(config_class)}
    nested = {key: value for key, value in defaults.items() if key.split(".")[0] in sub_types}
    probes = dict.fromkeys([*re.findall(LEGACY_KEY_PATTERN, source), "rope_theta"])
    probes |= dict.fromkeys(config_class.attribute_map)
    # Some classes move the keys of an earlier, flat config into their text config.
    probes |= {k.removeprefix("text_config."): v for k, v in nested.items() if "text_config." in k}
    probes |= {key: value for key, value in defaults.items() if key not in nested}

    aliases: dict[str, list[str]] = {}
    derived, rewrites = set(), []
    for key, default in probes.items():
        if "." in key or key in sub_types or key in ["model_type", "attn_implementation"]:
            continue
        copies: set[str] | None = None
        changed = set()
        for value in list_probe_values(default, words):
            values = None if value == default else load_values(config_class, {key: value})
            if values is None:
                continue
            # A composite config takes `tie_word_embeddings` from its text config.
            is_inherited = bool(sub_types) and key == "tie_word_embeddings"
            if isinstance(value, str | bool | None) and default is not None and not is_inherited:
                result = values.get(key, value)
                if result != value and (value is not None or result == declared.get(key)):
                    rewrites.append([key, value, result])
            if value is not None:
                differing = {name for name in values if values[name] != defaults.get(name, ...)}
                changed |= differing
                equal = {name for name in values if json.dumps(values[name]) == json.dumps(value)}
                copies = equal if copies is None else copies & equal
        copies = (copies or set()) & changed
        if default is not None:
            copies = {name for name in copies if defaults.get(name) == default}
        derived |= changed - copies - {key}
        if copies - {key}:
            aliases[key] = sorted(copies | ({key} & declared.keys()))

    def is_static(key: str, value: Any) -> bool:
        is_declared = json.loads(json.dumps(declared.get(key, ...), default=repr)) == value
        is_loaded = key.startswith("rope_parameters.") or key == "scale_decoder_outputs"
        return key not in derived and (is_declared or is_loaded)

    static = {k: v for k, v in defaults.items() if k not in nested and is_static(k, v)}
    if "rope_parameters.rope_theta" in static and not any("partial_rotary" in k for k in defaults):
        static["partial_rotary_factor"] = 1.0
    for name in sub_types:
        # A config may give its submodel other defaults than the submodel's class has.
        sub_type = defaults.get(f"{name}.model_type", "")
        own = (sub_type in CONFIG_MAPPING and load_values(CONFIG_MAPPING[sub_type], {})) or {}
        loaded = load_values(config_class, {name: {"model_type": sub_type}}) or {}
        if sub_type and not sub_types[name]:
            static[f"{name}.model_type"] = sub_type
        derived |= {f"{name}.{k}" for k, v in own.items() if loaded.get(f"{name}.{k}", v) != v}
    derived |= list_inherited_keys(config_class, defaults) - set(itertools.chain(*aliases.values()))
    common = load_values(transformers.PreTrainedConfig, {}) or {}
    return {
        "defaults": {k: v for k, v in static.items() if common.get(k, ...) != v},
        "aliases": aliases,
        "rewrites": rewrites,
        "sub_types": {name: value for name, value in sub_types.items() if value},
        "derived": sorted(derived & nested.keys()),
    }


def import_modeling_modules(model_type: str) -> list[ModuleType]:
    directory, modules = MODELS_DIRECTORY / model_type_to_module_name(model_type), []
    for path in sorted(directory.glob("modeling_*.py")):
        # A few modules need optional packages.
        with contextlib.suppress(ImportError):
            name = f"transformers.models.{directory.name}.{path.stem}"
            modules.append(importlib.import_module(name))
    return modules


def export_modeling(model_type: str, head_classes: set[str]) -> Values:
    """Return what the model classes declare, and add those with a head to `head_classes`."""
    modules = import_modeling_modules(model_type)
    ties: set[tuple[str, str]] = set()
    for module in modules:
        for name, entry in inspect.getmembers(module, inspect.isclass):
            if entry.__module__ != module.__name__ or not hasattr(entry, "_tied_weights_keys"):
                continue
            keys = entry._tied_weights_keys
            pairs = keys.items() if isinstance(keys, dict) else []
            ties |= set(pairs)
            is_head = [not all(re.search(EMBEDDING_PATTERN, key) for key in pair) for pair in pairs]
            has_tied_head = any(is_head) and not re.search(r"(?<!Head)(?<!Heads)Model$", name)
            if has_tied_head or issubclass(entry, transformers.GenerationMixin):
                head_classes.add(name)
    source = "".join(map(inspect.getsource, modules))
    assignments = sorted(set(re.findall(ASSIGNMENT_PATTERN, source, re.MULTILINE)))
    has_conv1d = any(
        getattr(module, "Conv1D", None) is transformers.pytorch_utils.Conv1D for module in modules
    )
    return {
        "assignments": [[key, ast.literal_eval(text)] for key, text in assignments],
        "ties": sorted(ties),
        "has_dynamic_ties": "self._tied_weights_keys" in source,
        "conv1d_modules": sorted(set(re.findall(r"\.(\w+) = Conv1D\(", source * has_conv1d))),
    }


def export_diffusers_classes(diffusers: Any) -> dict[str, Values]:
    entries = {}
    for name, entry in inspect.getmembers(diffusers.models, inspect.isclass):
        if issubclass(entry, diffusers.ModelMixin) and issubclass(entry, diffusers.ConfigMixin):
            calls = re.findall(r"self\.register_to_config\(([^)]*)", inspect.getsource(entry))
            derived = re.findall(r"(\w+)=", "".join(calls))
            defaults = {
                key: parameter.default
                for key, parameter in inspect.signature(entry.__init__).parameters.items()
                if isinstance(parameter.default, bool | int | float | str | tuple | list | None)
                and key not in derived
            }
            entries[name] = {"defaults": defaults}
    return entries


def export_model_types() -> None:
    warnings.simplefilter("ignore")
    transformers.logging.set_verbosity(logging.CRITICAL)
    diffusers = importlib.import_module("diffusers")
    head_classes: set[str] = set()
    types = {}
    for name in sorted(CONFIG_MAPPING_NAMES):
        entry = export_config(CONFIG_MAPPING[name]) | export_modeling(name, head_classes)
        if CONFIG_MAPPING[name].model_type != name:
            rewrite = ["model_type", name, CONFIG_MAPPING[name].model_type]
            entry["rewrites"] = [*entry.get("rewrites", []), rewrite]
        types[name] = {key: value for key, value in entry.items() if value}
    types |= export_diffusers_classes(diffusers)
    origin = (
        f"Generated by scripts/{Path(__file__).name} from transformers {transformers.__version__} "
        f"and diffusers {diffusers.__version__}, copyright the HuggingFace Inc. team, "
        "Apache License 2.0"
    )
    text = (
        f'{{\n"origin": {json.dumps(origin)},\n'
        f'"head_classes": {json.dumps(sorted(head_classes))},\n'
        f'"types": {format_entries(types)}\n}}\n'
    )
    OUTPUT_PATH.write_text(text.replace("Infinity", "1e308"))


if __name__ == "__main__":
    export_model_types()
