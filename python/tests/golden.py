"""The committed hashes of the conformance cases.

`PYTHONPATH=. python tests/golden.py` adds the entries of new cases. It never changes an existing
entry, because the bytes of a spec version never change.
"""

import json
from pathlib import Path

from merge_cases import CASES, get_reference_model

GOLDEN_PATH = Path(__file__).with_name("golden.json")


def load_golden_hashes():
    """Return `[set_digest, model_hash]` by case name."""
    return json.loads(GOLDEN_PATH.read_text())


def compute_case_hashes(name):
    model = get_reference_model(name)
    return [model.set_digest.hex(), model.model_hash.hex()]


def add_missing_hashes():
    hashes = load_golden_hashes()
    hashes |= {name: compute_case_hashes(name) for name in CASES if name not in hashes}
    lines = (f"{json.dumps(name)}: {json.dumps(hashes[name])}" for name in sorted(hashes))
    GOLDEN_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    add_missing_hashes()
