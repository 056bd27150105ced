//! Safetensors input, the canonical form of a payload, and chunk hashes.

pub mod chunk;
