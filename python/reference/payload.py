"""Payloads and their canonical form."""

import json
import math
import struct
from dataclasses import dataclass

from blake3 import blake3

# The keys are in dtype order.
ELEMENT_SIZES = {
    "U64": 8,
    "I64": 8,
    "F32": 4,
    "U32": 4,
    "I32": 4,
    "BF16": 2,
    "F16": 2,
    "U16": 2,
    "I16": 2,
    "I8": 1,
    "U8": 1,
    "BOOL": 1,
}
DTYPE_ORDER = tuple(ELEMENT_SIZES)
DATA_ALIGNMENT = 64


@dataclass(frozen=True)
class Tensor:
    dtype: str
    shape: tuple[int, ...]
    data: bytes

    def __post_init__(self) -> None:
        if len(self.data) != self.element_count * ELEMENT_SIZES[self.dtype]:
            raise ValueError(
                f"{len(self.data)} bytes do not match dtype {self.dtype} and shape {self.shape}"
            )

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)


Payload = dict[str, Tensor]


def hash_bytes(*parts: bytes) -> bytes:
    """Return the BLAKE3 hash of the concatenation of `parts`."""
    return blake3(b"".join(parts)).digest()


def decode_payload(file_bytes: bytes) -> Payload:
    """Parse a well-formed safetensors file, canonical or not."""
    data_start = 8 + int.from_bytes(file_bytes[:8], "little")
    header = json.loads(file_bytes[8:data_start])
    header.pop("__metadata__", None)
    payload = {}
    for name, entry in header.items():
        start, end = (data_start + offset for offset in entry["data_offsets"])
        payload[name] = Tensor(entry["dtype"], tuple(entry["shape"]), file_bytes[start:end])
    return payload


def sort_names(payload: Payload) -> list[str]:
    """Return the tensor names in data order."""
    return sorted(payload, key=lambda name: (DTYPE_ORDER.index(payload[name].dtype), name))


def encode_payload(payload: Payload, metadata: dict[str, str] | None = None) -> bytes:
    """Return the canonical form of `payload`. Only a model file has `metadata`."""
    if not payload:
        raise ValueError("payload has no tensors")
    names = sort_names(payload)
    header: dict[str, object] = {} if metadata is None else {"__metadata__": metadata}
    offset = 0
    for name in names:
        tensor = payload[name]
        end = offset + len(tensor.data)
        header[name] = {"data_offsets": [offset, end], "dtype": tensor.dtype, "shape": tensor.shape}
        offset = end
    text = json.dumps(header, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()
    text += b" " * (-(8 + len(text)) % DATA_ALIGNMENT)
    return b"".join([struct.pack("<Q", len(text)), text, *(payload[name].data for name in names)])


def hash_payload(payload: Payload) -> bytes:
    return hash_bytes(encode_payload(payload))
