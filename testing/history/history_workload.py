"""Deterministic BF16 checkpoints, and an implementation of docs/reference/merge-spec.md that shares no code with the project."""

import functools
import json
import struct
from collections.abc import Callable

import numpy as np
from blake3 import blake3

from history_types import Weights

STRATEGY_CODES = {"average": 0, "task_arithmetic": 1, "ties": 2, "dare_linear": 3, "dare_ties": 4}
BLOCK_SIZE = 65536


def round_to_bf16(values: np.ndarray) -> np.ndarray:
    bits = values.view("u4")
    return ((bits + 0x7FFF + ((bits >> 16) & 1)) >> 16).astype("u2")


def widen_bf16(bits: np.ndarray) -> np.ndarray:
    return (bits.astype("u4") << 16).view("f4")


def get_data_hash(content: bytes) -> str:
    return blake3(memoryview(content)[8 + struct.unpack("<Q", content[:8])[0] :]).hexdigest()


def compute_contribution_id(payload_hash: str, revision: int = 0) -> str:
    return blake3(
        b"mergemesh contribution v1\0" + bytes.fromhex(payload_hash) + struct.pack("<I", revision)
    ).hexdigest()


def compute_set_digest(recipe_hash: str, weights: Weights) -> str:
    entries = b"".join(bytes.fromhex(key) + struct.pack("<f", weights[key]) for key in sorted(weights))
    return blake3(b"mergemesh set v1\0" + bytes.fromhex(recipe_hash) + entries).hexdigest()


def compute_prf(key: bytes, count: int) -> np.ndarray:
    values = np.arange(count, dtype="u4")
    for word, multiplier in zip(struct.unpack("<4I", key[:16]), (0x9E3779B1, 0x85EBCA6B, 0xC2B2AE35, 0x27D4EB2F)):
        values ^= values >> 16
        values = (values + np.uint32(word)) * np.uint32(multiplier)
    return values


class Workload:
    """A base of `element_count` BF16 elements in 3 tensors. The checkpoint (run, step) moves linearly with `step`."""

    def __init__(self, element_count: int) -> None:
        row_count = element_count // 256
        row_counts = [row_count * 5 // 8, row_count * 3 // 8 - 1, 1]
        self.tensors, start = [], 0
        for index, rows in enumerate(row_counts):
            self.tensors.append((f"layers.{index}.weight", rows, start, start + rows * 256))
            start += rows * 256
        generator = np.random.default_rng(0)
        self.base_bits = round_to_bf16(generator.standard_normal(start, "f4") * np.float32(0.02))
        self.base, self.noise = widen_bf16(self.base_bits), generator.standard_normal(start, "f4")
        self.base_hash = blake3(self.encode_file(self.base_bits)).hexdigest()
        self.get_terms = functools.lru_cache(max(1, 20_000_000 // element_count))(self.compute_terms)

    def encode_file(self, values: np.ndarray, metadata: dict[str, str] | None = None) -> bytes:
        size, dtype = values.itemsize, "BF16" if values.itemsize == 2 else "F32"
        header = {
            name: {"data_offsets": [start * size, end * size], "dtype": dtype, "shape": [rows, 256]}
            for name, rows, start, end in self.tensors
        }
        text = json.dumps(
            header | ({"__metadata__": metadata} if metadata else {}), sort_keys=True, separators=(",", ":")
        ).encode()
        text += b" " * (-(8 + len(text)) % 64)
        return struct.pack("<Q", len(text)) + text + values.tobytes()

    def create_checkpoint(self, run: int, step: int) -> np.ndarray:
        values = np.roll(self.noise, 1009 * run + 17)
        values *= np.float32(3e-4)
        values += np.roll(self.noise, -(2003 * run + 29)) * np.float32(6e-6 * step)
        values += self.base
        return round_to_bf16(values)

    def subtract_base(self, checkpoint: np.ndarray) -> np.ndarray:
        return widen_bf16(checkpoint) - self.base

    def compute_payload_hash(self, checkpoint: np.ndarray) -> str:
        return blake3(self.encode_file(self.subtract_base(checkpoint))).hexdigest()

    def compute_recipe_hash(self, strategy: str, density: int) -> str:
        is_masked = strategy.startswith("dare") and density < 100
        statistics = b"\x02\x0crunning_mean\x0brunning_var"
        fields = (
            bytes([STRATEGY_CODES[strategy], density, strategy != "task_arithmetic", 2 * is_masked])
            + struct.pack("<d", 1.0)
            + b"\x01"
        )
        return blake3(
            b"mergemesh recipe" + struct.pack("<I", 2) + bytes.fromhex(self.base_hash) + fields + statistics + b"\x00"
        ).hexdigest()

    def compute_block_values(self, create_key: Callable[[bytes], bytes]) -> np.ndarray:
        return np.concatenate(
            [
                compute_prf(
                    create_key(struct.pack("<Q", block) + name.encode()),
                    min(BLOCK_SIZE, end - start - block * BLOCK_SIZE),
                )
                for name, _, start, end in self.tensors
                for block in range(-(-(end - start) // BLOCK_SIZE))
            ]
        )

    def compute_terms(self, run: int, step: int, weight: float, trim_density: int) -> np.ndarray:
        delta = self.subtract_base(self.create_checkpoint(run, step))
        for _, _, start, end in self.tensors if trim_density else []:
            magnitudes, kept_count = np.abs(delta[start:end]), max(1, trim_density * (end - start) // 100)
            threshold = np.partition(magnitudes, -kept_count)[-kept_count]
            is_kept = magnitudes > threshold
            is_kept[np.flatnonzero(magnitudes == threshold)[: kept_count - is_kept.sum()]] = True
            delta[start:end][~is_kept] = 0
        return np.rint(delta.astype("f8") * (weight * 2.0**42)).astype("i8")

    def merge_set(self, strategy: str, density: int, contributions: dict[str, tuple[int, int, float]]) -> bytes:
        """Returns the model file for `contributions`, a map from id to (run, step, weight)."""
        recipe_hash = self.compute_recipe_hash(strategy, density)
        set_digest = compute_set_digest(recipe_hash, {key: entry[2] for key, entry in contributions.items()})
        is_masked, is_elected = strategy.startswith("dare"), strategy.endswith("ties")
        sums = [np.zeros(self.base.size, "i8") for _ in range(4 if is_elected else 1)]
        if is_masked:
            offset_count = -(-100 // min(density, 100 - density))
            offsets = self.compute_block_values(
                lambda suffix: blake3(b"mergemesh offset v1\0" + bytes.fromhex(set_digest) + suffix).digest()
            )
            offsets = (((offsets >> 8) * np.uint32(offset_count)) >> 24) * np.uint32(2**32 // offset_count)
        total_weight = 0
        for key, (run, step, weight) in contributions.items():
            weight = float(np.float32(weight))
            terms, integer_weight = (
                self.get_terms(run, step, weight, density * (strategy == "ties")),
                int(weight * 2**33),
            )
            total_weight += integer_weight
            if is_masked:
                positions = self.compute_block_values(
                    lambda suffix: blake3(
                        blake3(b"mergemesh position v1\0" + suffix).digest() + bytes.fromhex(key)
                    ).digest()
                )
                terms = terms * (positions - offsets < density * 2**32 // 100)
            sums[0] += terms
            if is_elected:
                sums[1] += np.maximum(terms, 0)
                sums[2] += (terms > 0) * integer_weight
                sums[3] += (terms < 0) * integer_weight
        total = np.where(sums[0] >= 0, sums[1], sums[0] - sums[1]) if is_elected else sums[0]
        scale = 2.0**-42 / (density / 100.0) if is_masked else 2.0**-42
        if strategy != "task_arithmetic":
            scale = scale * 2.0**33 / (float(total_weight or 1) if strategy != "ties" else 1.0)
        update = total.astype("f8") * scale
        if strategy == "ties":
            update /= np.maximum(np.where(sums[0] >= 0, sums[2], sums[3]), 1).astype("f8")
        dither = (
            self.compute_block_values(
                lambda suffix: blake3(b"mergemesh dither v2\0" + bytes.fromhex(recipe_hash) + suffix).digest()
            )
            >> 16
        )
        bits = (((self.base + update).astype("f4").view("u4") + dither) >> 16).astype("u2")
        return self.encode_file(np.where(total == 0, self.base_bits, bits), {"format": "pt", "set_digest": set_digest})
