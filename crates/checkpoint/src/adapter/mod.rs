//! LoRA adapters, as PEFT and diffusers save them.

mod config;
mod diffusers;
mod dora;
mod low_rank;
mod named_base;
mod sidecar;
mod targets;

pub use self::named_base::{
    MatchMode, check_named_base, check_named_values, compute_named_base_hash, find_named_base_path,
};
pub(crate) use self::{
    config::AdapterConfig,
    diffusers::DIFFUSERS_ADAPTER_NAME,
    dora::DoraFactors,
    low_rank::{LowRankUpdate, Product, ProductLayout, has_linear_layer, infer_transposition},
    sidecar::list_sidecar_files,
};

/// What a tensor of an adapter is to its module.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    FactorA,
    FactorB,
    /// The norms that DoRA gives to the rows of the updated weight.
    Magnitude,
    /// The trained rows of an embedding.
    TokenRows,
}

const ROLE_SUFFIXES: [(&str, Role); 11] = [
    (".lora_A.weight", Role::FactorA),
    (".lora_B.weight", Role::FactorB),
    (".lora_embedding_A", Role::FactorA),
    (".lora_embedding_B", Role::FactorB),
    (".lora.down.weight", Role::FactorA),
    (".lora.up.weight", Role::FactorB),
    (".lora_linear_layer.down.weight", Role::FactorA),
    (".lora_linear_layer.up.weight", Role::FactorB),
    (".lora_magnitude_vector", Role::Magnitude),
    (".lora_magnitude_vector.weight", Role::Magnitude),
    (".trainable_tokens_delta", Role::TokenRows),
];

pub(crate) fn is_adapter_tensor(name: &str) -> bool {
    [".lora_A.", ".lora_B."].iter().any(|segment| name.contains(segment))
        || parse_adapter_name(name).is_some()
}

/// Returns the module that the tensor called `name` adapts, and its role there.
pub(crate) fn parse_adapter_name(name: &str) -> Option<(&str, Role)> {
    ROLE_SUFFIXES.iter().find_map(|(suffix, role)| Some((name.strip_suffix(suffix)?, *role)))
}
