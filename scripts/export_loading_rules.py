"""Exports the rules by which the installed `transformers` renames and fuses tensors at loading.

Run it after upgrading `transformers`, and then run `scripts/sweep_architectures.py`.
"""

import json
import re
import sys
from pathlib import Path
from typing import Any

import transformers
from transformers import conversion_mapping
from transformers.models.auto.configuration_auto import (
    CONFIG_MAPPING,
    CONFIG_MAPPING_NAMES,
    model_type_to_module_name,
)

OUTPUT_PATH = Path(__file__).parent.parent / "crates/checkpoint/src/loading/rules.json"
MODELS_DIRECTORY = Path(transformers.__file__).parent / "models"

Rule = dict[str, Any]


def export_operation(operation: Any, target_count: int) -> list[Any]:
    match type(operation).__name__:
        case "MergeModulelist":
            assert operation.dim == 0
            return ["stack"]
        case "Concatenate" | "Chunk" | "Split" | "Interleave" as name:
            return [{name.lower(): operation.dim}]
        case "Transpose":
            assert operation.dim1 == operation.dim0 + 1
            return ["transpose_unless_equal" if operation.check_dims else "transpose"]
        case "PermuteForRope":
            names = operation.permute_layer_names
            count = len(names) if names else target_count
            return [{"permute_heads": {"config": operation.subconfig_key, "count": count}}]
        case "ErnieFuseAndSplitTextVisionExperts":
            return ["stack", {"concatenate": operation.concat_dim}, {"chunk": 0}]
        case "Inkling2LoopMergeMessageQueries":
            return ["nest_pairs"]
        # A base is not quantized, and the conversion accepts any vocabulary without its padding.
        case "Inkling2LoopDequantizeExperts" | "Inkling2UnpadVocab":
            return []
        case name:
            raise NotImplementedError(f"crates/checkpoint/src/loading lacks the operation {name}")


def export_layer_pairs() -> list[Rule]:
    """Export `LayerPairCollapse`, which joins the blocks 2i and 2i + 1 into the layer i."""
    names = [
        (r"\d*[02468]", "mixer", "self_attn"),
        (r"\d*[13579]", "mixer", "mlp"),
        (r"\d+", "attn_alpha", "lambda_1"),
        (r"\d+", "mlp_alpha", "lambda_2"),
    ]
    return [
        {"from": [rf"layers\.({index})\.{old}"], "to": [rf"layers.\1.{new}"], "index": [2, 0]}
        for index, old, new in names
    ]


def export_transform(transform: Any) -> list[Rule]:
    sources, targets = transform.source_patterns, transform.target_patterns
    match type(transform).__name__:
        case "PrefixChange" if re.fullmatch(
            r"(\w+_)?model", transform.prefix_to_add or transform.prefix_to_remove
        ):
            # The matching of names ignores such containers, and also tells two towers apart.
            return []
        case "WeightRenaming" | "PrefixChange":
            return [{"from": [source], "to": targets} for source in sources]
        case "GroupWeightRename":
            # In this order, no name is renamed twice.
            pairs = reversed(list(zip(sources, targets, strict=True)))
            return [{"from": [source], "to": [target]} for source, target in pairs]
        case "Inkling2IndexOffsetWeightRename":
            return [{"from": sources, "to": targets, "index": [1, transform.offset]}]
        case "LayerPairCollapse":
            return export_layer_pairs()
        case "WeightConverter":
            if "Dequantize" in type(transform.operations[0]).__name__:
                sources = sources[:1]
            exported = [export_operation(entry, len(targets)) for entry in transform.operations]
            operations = [operation for entries in exported for operation in entries]
            return [{"from": sources, "to": targets, "operations": operations}]
        case name:
            raise NotImplementedError(f"the transform {name} has no exported form")


def export_rule_sets() -> dict[str, list[Rule] | str]:
    """Return the rules by model type or class. A string names an earlier, equal set."""
    rule_sets: dict[str, list[Rule] | str] = {}
    mapping = conversion_mapping._build_checkpoint_conversion_mapping()
    for name, transforms in sorted(mapping.items()):
        rules = [rule for transform in transforms for rule in export_transform(transform)]
        rule_sets[name] = next((key for key, value in rule_sets.items() if value == rules), rules)
    return rule_sets


def list_parts(model_type: str, rule_sets: dict[str, Any]) -> list[str]:
    """Return the classes of `model_type` that have rules, and the types of its fixed submodels."""
    config_class = CONFIG_MAPPING[model_type]
    directory = MODELS_DIRECTORY / model_type_to_module_name(model_type)
    source = "".join(path.read_text() for path in directory.glob("modeling_*.py"))
    names = []
    for name in re.findall(r"^class (\w+)\(", source, re.MULTILINE):
        if name in rule_sets:
            module_names = [path.stem for path in directory.glob("modeling_*.py")]
            module_name = f"transformers.models.{directory.name}.{module_names[0]}"
            __import__(module_name)
            if getattr(sys.modules[module_name], name).config_class is config_class:
                names.append(name)
    sub_types = [getattr(entry, "model_type", "") for entry in config_class.sub_configs.values()]
    return names + [name for name in sub_types if name and name != model_type]


def has_transposed_experts(model_type: str) -> bool:
    paths = (MODELS_DIRECTORY / model_type_to_module_name(model_type)).glob("modeling_*.py")
    pattern = r"@use_experts_implementation\(.*is_transposed=True"
    return any(re.search(pattern, path.read_text()) for path in paths)


def format_entries(entries: dict[str, Any]) -> str:
    """Format one entry on each line, so that a diff shows which models have changed."""
    lines = [f"{json.dumps(name)}: {json.dumps(value)}" for name, value in entries.items()]
    return "{\n" + ",\n".join(lines) + "\n}"


def export_rules() -> None:
    rule_sets, model_types = export_rule_sets(), sorted(CONFIG_MAPPING_NAMES)
    origin = (
        f"Generated by scripts/{Path(__file__).name} from conversion_mapping.py of transformers "
        f"{transformers.__version__}, copyright the HuggingFace Inc. team, Apache License 2.0"
    )
    OUTPUT_PATH.write_text(
        f'{{\n"origin": {json.dumps(origin)},\n'
        f'"transposed_experts": {json.dumps(list(filter(has_transposed_experts, model_types)))},\n'
        f'"parts": {format_entries({name: list_parts(name, rule_sets) for name in model_types})},\n'
        f'"rule_sets": {format_entries(rule_sets)}\n}}\n'
    )


if __name__ == "__main__":
    export_rules()
