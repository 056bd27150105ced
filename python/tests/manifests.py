"""Expected manifests, and the comparison of the product's output with the reference."""

import numpy as np

from reference.inputs import format_recipe
from reference.payload import decode_payload


def create_manifest(recipe, contributions, model):
    return {
        "set_digest": model.set_digest.hex(),
        "model_hash": model.model_hash.hex(),
        "recipe": format_recipe(recipe),
        "contributions": [
            {
                "contribution_id": item.contribution_id.hex(),
                "payload_hash": item.payload_hash.hex(),
                "weight": item.weight,
            }
            for item in sorted(contributions, key=lambda item: item.contribution_id)
        ],
    }


def assert_manifests_equal(actual, expected):
    # The product prints the shortest decimal text that identifies each f32 weight.
    entries = [
        entry | {"weight": float(np.float32(entry["weight"]))} for entry in actual["contributions"]
    ]
    assert actual | {"contributions": entries} == expected


def assert_model_files_equal(actual_bytes, expected_bytes):
    """Compare two model files. A failure names the tensors instead of printing the bytes."""
    actual, expected = decode_payload(actual_bytes), decode_payload(expected_bytes)
    assert [name for name in expected if actual.get(name) != expected[name]] == []
    is_file_identical = actual_bytes == expected_bytes
    assert is_file_identical, "the tensors are equal, but the header or the layout differs"
