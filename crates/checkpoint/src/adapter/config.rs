//! PEFT's `LoraConfig`, from `adapter_config.json` or from the metadata of a diffusers adapter.

use std::collections::BTreeMap;

use fancy_regex::Regex;
use indexmap::IndexMap;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, value::RawValue};

use super::{
    diffusers::{DIFFUSERS_ADAPTER_NAME, find_component, read_options},
    targets::{AdapterTargets, compile_pattern, match_pattern},
};
use crate::{
    CheckpointError, Source,
    config::is_diffusers_config,
    error::{Result, describe_invalid},
    model_types::has_head,
    read_json_file,
    source::ADAPTER_WEIGHTS_NAME,
};

/// Options that select modules, or that affect only initialization, training or loading.
const IGNORED_OPTIONS: [&str; 30] = [
    "astra_config",
    "auto_mapping",
    "base_model_name_or_path",
    "bias",
    "corda_config",
    "enable_lora",
    "ensure_weight_tying",
    "eva_config",
    "exclude_modules",
    "inference_mode",
    "layers_pattern",
    "layers_to_transform",
    "loftq_config",
    "lora_dropout",
    "lora_ga_config",
    "megatron_core",
    "merge_weights",
    "modules_to_save",
    "modules_to_tie",
    "peft_type",
    "qalora_group_size",
    "revision",
    "runtime_config",
    "target_modules",
    "target_modules_to_tie",
    "target_parameters",
    "task_type",
    "lora_dtype",
    "lorap_emb_lr",
    "lorap_lr_ratio",
];
/// Options with which the update is not the product of the factors, or is not in the base's layers.
const UNSUPPORTED_OPTIONS: [&str; 7] = [
    "alora_invocation_tokens",
    "arrow_config",
    "kasa_config",
    "layer_replication",
    "lora_bias",
    "use_bdlora",
    "use_qalora",
];
/// The other initializations, such as PiSSA, OLoRA and LoftQ, also modify the base's weights.
const PLAIN_INITIALIZATIONS: [&str; 5] = ["gaussian", "eva", "mica", "nora", "orthogonal"];

/// `trainable_token_indices`.
#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a list of token ids, or such a list for each module")]
enum TokenIndexes {
    OfEmbedding(Vec<u64>),
    ByModule(IndexMap<String, Vec<u64>>),
}

#[derive(Deserialize)]
struct AdapterType {
    peft_type: String,
}

#[derive(Deserialize)]
struct LoraOptions {
    r: u64,
    lora_alpha: f64,
    #[serde(default)]
    use_rslora: bool,
    #[serde(default)]
    use_dora: bool,
    #[serde(default)]
    fan_in_fan_out: bool,
    #[serde(default)]
    init_lora_weights: Value,
    rank_pattern: Option<IndexMap<String, u64>>,
    alpha_pattern: Option<IndexMap<String, f64>>,
    trainable_token_indices: Option<TokenIndexes>,
    peft_version: Option<String>,
    #[serde(flatten)]
    other_options: BTreeMap<String, Value>,
}

/// A value with overrides for some modules. The first pattern that matches applies.
struct ModuleSetting<T> {
    default: T,
    overrides: Vec<(Regex, T)>,
}

impl<T: Copy> ModuleSetting<T> {
    fn new(default: T, patterns: Option<IndexMap<String, T>>) -> Result<Self> {
        let compile_override =
            |(pattern, value): (String, T)| Ok((compile_pattern(r"(.*\.)?", &pattern)?, value));
        let overrides = patterns.into_iter().flatten().map(compile_override);
        Ok(Self { default, overrides: overrides.collect::<Result<_>>()? })
    }

    fn get_value(&self, module: &str) -> Result<T> {
        for (regex, value) in &self.overrides {
            if match_pattern(regex, module)? {
                return Ok(*value);
            }
        }
        Ok(self.default)
    }
}

pub(crate) struct AdapterConfig {
    /// The rank and alpha. Without them, as in older diffusers adapters, the scale is 1.
    settings: Option<(ModuleSetting<u64>, ModuleSetting<f64>)>,
    uses_rslora: bool,
    /// `None` if only the tensors tell.
    pub uses_dora: Option<bool>,
    token_indexes: Option<TokenIndexes>,
    /// PEFT saves its version since 0.18, so an adapter without one has 0.0.0.
    pub peft_version: [u32; 3],
    /// The prefix of every tensor's name in the adapter of a diffusers pipeline.
    pub component: String,
    /// Enabled options that this release does not know, such as a later PEFT's LoRA variants.
    unknown_options: Vec<(String, Value)>,
    pub targets: AdapterTargets,
    pub fan_in_fan_out: bool,
    /// False if the adapted model is known to have no language modeling head.
    pub has_lm_head: bool,
    /// Whether the adapted model is known to have an encoder and a decoder.
    pub has_decoder: bool,
}

fn is_enabled(value: &Value) -> bool {
    match value {
        Value::Null | Value::Bool(false) => false,
        Value::Array(items) => !items.is_empty(),
        Value::Object(entries) => !entries.is_empty(),
        _ => true,
    }
}

/// PEFT saves the task or, without one, the adapted model's class.
fn has_lm_head(options: &BTreeMap<String, Value>) -> bool {
    let task = options.get("task_type").and_then(Value::as_str);
    let class = options.get("auto_mapping").and_then(|value| value["base_model_class"].as_str());
    match (task, class) {
        (Some(task), _) => task.ends_with("_LM"),
        (_, Some(class)) => has_head(class),
        (None, None) => true,
    }
}

fn describe_unsupported(cause: String) -> CheckpointError {
    CheckpointError::UnsupportedAdapter(format!(
        "{cause}. Call merge_and_unload() and push the merged model with --checkpoint"
    ))
}

fn parse_version(text: &str) -> [u32; 3] {
    let mut numbers =
        text.split(|c: char| !c.is_ascii_digit()).map(|part| part.parse().unwrap_or(0));
    [(); 3].map(|()| numbers.next().unwrap_or(0))
}

/// The options of a config, with the path of their file for errors.
struct Options<'a> {
    path: &'a std::path::Path,
    /// The text keeps the order of the patterns, which a [`Value`] loses.
    text: String,
}

impl Options<'_> {
    fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_str(&self.text).map_err(|cause| describe_invalid(self.path, cause))
    }
}

impl AdapterConfig {
    /// Reads the config of the adapter `source`, whose base has `model_config`.
    pub fn read(source: &Source, model_config: &Value) -> Result<Self> {
        let config_path = source.adapter_config_path.as_deref().expect("the source is an adapter");
        let weights_path = &source.list_shard_paths()[0];
        let read_config_file = || {
            let text = read_json_file::<Box<RawValue>>(config_path)?.get().to_owned();
            Self::parse(&Options { path: config_path, text }, "")
        };
        // PEFT reads only the config file, and diffusers only the metadata of the weights.
        let layout = source.reader.get_layout();
        let is_from_peft = weights_path.ends_with(ADAPTER_WEIGHTS_NAME)
            || layout.get_tensors().iter().any(|t| t.name.starts_with("base_model.model."));
        let is_from_diffusers = !is_from_peft
            && (weights_path.ends_with(DIFFUSERS_ADAPTER_NAME)
                || is_diffusers_config(model_config));
        if config_path.exists() && is_from_peft {
            return read_config_file();
        }
        let component = if config_path.exists() && !is_from_diffusers {
            find_component(layout).unwrap_or_default()
        } else {
            find_component(layout)?
        };
        if let Some(text) = read_options(weights_path, component)? {
            return Self::parse(&Options { path: weights_path, text }, component);
        } else if config_path.exists() && !weights_path.ends_with(DIFFUSERS_ADAPTER_NAME) {
            return read_config_file();
        } else if !is_from_diffusers {
            let cause = format!("the input is a PEFT adapter, but {config_path:?} is missing");
            return Err(describe_unsupported(cause));
        } else if config_path.exists() && !read_config_file()?.has_unit_scale() {
            return Err(CheckpointError::UnsupportedAdapter(format!(
                "diffusers loads {weights_path:?} with scale 1, but {config_path:?} has another \
                 scale. Rename the weights to {ADAPTER_WEIGHTS_NAME} if that config is theirs, \
                 and otherwise remove it"
            )));
        }
        let text = r#"{"peft_type": "LORA", "r": 1, "lora_alpha": 1}"#.to_owned();
        let config = Self::parse(&Options { path: weights_path, text }, component)?;
        Ok(Self { settings: None, uses_dora: None, ..config })
    }

    fn has_unit_scale(&self) -> bool {
        self.settings.as_ref().is_none_or(|(ranks, alphas)| {
            alphas.default == ranks.default as f64
                && ranks.overrides.is_empty()
                && alphas.overrides.is_empty()
                && !self.uses_rslora
        })
    }

    fn parse(text: &Options, component: &str) -> Result<Self> {
        let AdapterType { peft_type } = text.parse()?;
        if peft_type != "LORA" {
            return Err(describe_unsupported(format!(
                "peft_type is {peft_type:?}, expected \"LORA\""
            )));
        }
        let options: LoraOptions = text.parse()?;
        let has_lm_head = has_lm_head(&options.other_options);
        let has_decoder =
            options.other_options.get("task_type").is_some_and(|task| task == "SEQ_2_SEQ_LM");
        let mut unknown_options = Vec::from_iter(options.other_options);
        unknown_options.retain(|(name, value)| {
            is_enabled(value) && !name.starts_with('_') && !IGNORED_OPTIONS.contains(&&**name)
        });
        if let Some((name, value)) =
            unknown_options.iter().find(|(name, _)| UNSUPPORTED_OPTIONS.contains(&&**name))
        {
            return Err(describe_unsupported(format!(
                "option {name:?} is {value}, which changes the update"
            )));
        }
        if let Value::String(method) = &options.init_lora_weights
            && !PLAIN_INITIALIZATIONS.contains(&&*method.to_lowercase())
        {
            return Err(describe_unsupported(format!(
                "init_lora_weights {method:?} modifies the base"
            )));
        }
        Ok(Self {
            has_lm_head,
            has_decoder,
            settings: Some((
                ModuleSetting::new(options.r, options.rank_pattern)?,
                ModuleSetting::new(options.lora_alpha, options.alpha_pattern)?,
            )),
            targets: AdapterTargets::new(text.parse()?)?,
            uses_rslora: options.use_rslora,
            uses_dora: Some(options.use_dora),
            token_indexes: options.trainable_token_indices,
            peft_version: parse_version(options.peft_version.as_deref().unwrap_or_default()),
            component: component.to_owned(),
            unknown_options,
            fan_in_fan_out: options.fan_in_fan_out,
        })
    }

    /// Fails if an option that this release does not know may change the update.
    pub fn check_unknown_options(&self) -> Result<()> {
        self.unknown_options.first().map_or(Ok(()), |(name, value)| {
            Err(describe_unsupported(format!(
                "the unknown option {name:?} is {value}; --force ignores it, which is right only \
                 if it does not change the update"
            )))
        })
    }

    /// Returns the rows of `module` that `trainable_token_indices` lists.
    pub fn find_token_indexes(&self, module: &str) -> &[u64] {
        match &self.token_indexes {
            None => &[],
            Some(TokenIndexes::OfEmbedding(indexes)) => indexes,
            Some(TokenIndexes::ByModule(entries)) => {
                let found = entries.iter().find(|(name, _)| module.ends_with(*name));
                found.map_or(&[], |(_, indexes)| indexes)
            }
        }
    }

    /// Returns the multiplier of `B A` for the module or parameter `name`. Its factor A has
    /// `row_count` rows for `matrix_count` matrices.
    pub fn compute_scale(&self, name: &str, row_count: u64, matrix_count: u64) -> Result<f64> {
        let rank = match &self.settings {
            Some((ranks, _)) => ranks.get_value(name)?,
            None => row_count / matrix_count,
        };
        if rank.checked_mul(matrix_count) != Some(row_count) {
            let actual_rank = row_count as f64 / matrix_count as f64;
            return Err(CheckpointError::Mismatch(format!(
                "module {name:?} has rank {actual_rank}, but {rank} in the adapter's config"
            )));
        }
        let Some((_, alphas)) = &self.settings else { return Ok(1.0) };
        // IEEE 754 rounds a square root correctly, so it is the same on every machine.
        let divisor = if self.uses_rslora { (rank as f64).sqrt() } else { rank as f64 };
        Ok(alphas.get_value(name)? / divisor)
    }
}
