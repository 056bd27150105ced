//! The modules that an adapter's config selects, by the rules of PEFT.

use std::collections::BTreeSet;

use fancy_regex::Regex;
use serde::Deserialize;

use crate::{
    CheckpointError,
    error::Result,
    names::{WRAPPER_SEGMENTS, has_suffix, is_tieable},
};

/// Compiles a regex that must match a whole module name. Wrappers such as `torch.compile` are
/// removed from `pattern`, as they are from the names.
pub(crate) fn compile_pattern(prefix: &str, pattern: &str) -> Result<Regex> {
    let remove_segment = |pattern: String, segment: &&str| {
        pattern.replace(&format!("{segment}."), "").replace(&format!(r"{segment}\."), "")
    };
    let unwrapped = WRAPPER_SEGMENTS.iter().fold(pattern.to_owned(), remove_segment);
    Regex::new(&format!("^{prefix}(?:{unwrapped})$")).map_err(|error| {
        CheckpointError::UnsupportedAdapter(format!("pattern {pattern:?}: {error}"))
    })
}

pub(crate) fn match_pattern(regex: &Regex, module: &str) -> Result<bool> {
    regex.is_match(module).map_err(|error| {
        CheckpointError::UnsupportedAdapter(format!("pattern {:?}: {error}", regex.as_str()))
    })
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a string or a list in a selection of modules or layers")]
enum OneOrMany<T> {
    One(T),
    Many(Vec<T>),
}

fn list_items<T>(value: Option<OneOrMany<T>>) -> Vec<T> {
    match value {
        None => Vec::new(),
        Some(OneOrMany::One(item)) => vec![item],
        Some(OneOrMany::Many(items)) => items,
    }
}

#[derive(Deserialize)]
pub(crate) struct TargetOptions {
    target_modules: Option<OneOrMany<String>>,
    exclude_modules: Option<OneOrMany<String>>,
    target_parameters: Option<OneOrMany<String>>,
    modules_to_save: Option<OneOrMany<String>>,
    ensure_weight_tying: Option<bool>,
    bias: Option<String>,
    layers_to_transform: Option<OneOrMany<i64>>,
    layers_pattern: Option<OneOrMany<String>>,
}

/// PEFT reads a string as a regex, and a list as suffixes.
enum Selector {
    Pattern(Regex),
    Suffixes(Vec<String>),
}

fn remove_wrappers(names: Vec<String>) -> Vec<String> {
    names.iter().map(|name| crate::names::remove_wrapper_segments(name)).collect()
}

impl Selector {
    fn new(value: Option<OneOrMany<String>>) -> Result<Self> {
        match value {
            Some(OneOrMany::One(pattern)) => compile_pattern("", &pattern).map(Self::Pattern),
            value => Ok(Self::Suffixes(remove_wrappers(list_items(value)))),
        }
    }

    /// Returns the regex or the suffix that selects `module`.
    fn find_entry(&self, module: &str) -> Result<Option<&str>> {
        Ok(match self {
            Self::Pattern(regex) => match_pattern(regex, module)?.then(|| regex.as_str()),
            Self::Suffixes(suffixes) => {
                suffixes.iter().map(String::as_str).find(|suffix| has_suffix(module, suffix))
            }
        })
    }
}

pub(crate) struct AdapterTargets {
    targets: Selector,
    /// False if PEFT selects the modules by their class or by the model's type.
    has_named_targets: bool,
    /// Whether PEFT also adapts the modules that are tied to a selected one.
    ensures_tying: bool,
    exclusions: Selector,
    parameters: Vec<String>,
    saved_modules: Vec<String>,
    /// Which biases PEFT trains: `none`, `lora_only` or `all`.
    bias: Option<String>,
    layer_indexes: Vec<i64>,
    /// Matches the name of the list that holds the layers.
    layer_list: Regex,
}

impl AdapterTargets {
    pub fn new(options: TargetOptions) -> Result<Self> {
        let layer_lists = list_items(options.layers_pattern).join("|");
        let layer_lists = if layer_lists.is_empty() { ".*" } else { &layer_lists };
        let has_named_targets = match &options.target_modules {
            Some(OneOrMany::One(pattern)) => !pattern.eq_ignore_ascii_case("all-linear"),
            Some(OneOrMany::Many(names)) => names != &["all-linear"],
            None => options.target_parameters.is_some(),
        };
        Ok(Self {
            has_named_targets,
            ensures_tying: options.ensure_weight_tying == Some(true),
            targets: Selector::new(options.target_modules)?,
            exclusions: Selector::new(options.exclude_modules)?,
            parameters: remove_wrappers(list_items(options.target_parameters)),
            saved_modules: remove_wrappers(list_items(options.modules_to_save)),
            bias: options.bias,
            layer_indexes: list_items(options.layers_to_transform),
            layer_list: compile_pattern(r"(.*\.)?", layer_lists)?,
        })
    }

    fn is_in_selected_layer(&self, module: &str) -> Result<bool> {
        // The indexes restrict neither a regex nor a module's full name.
        let is_restricted = matches!(&self.targets, Selector::Suffixes(names)
            if !names.iter().any(|name| name == module));
        if self.layer_indexes.is_empty() || !is_restricted {
            return Ok(true);
        }
        for (position, _) in module.match_indices('.') {
            let segment = module[position + 1..].split('.').next().unwrap_or_default();
            if let Ok(layer_index) = segment.parse()
                && match_pattern(&self.layer_list, &module[..position])?
            {
                return Ok(self.layer_indexes.contains(&layer_index));
            }
        }
        Ok(false)
    }

    /// Returns the entry of `target_modules` because of which `module` has LoRA factors.
    fn find_target_entry(&self, module: &str) -> Result<Option<&str>> {
        let is_selected =
            self.exclusions.find_entry(module)?.is_none() && self.is_in_selected_layer(module)?;
        Ok(self.targets.find_entry(module)?.filter(|_| is_selected))
    }

    /// Returns whether PEFT loads the LoRA factors that a file has for `module`.
    pub fn is_loaded(&self, module: &str) -> Result<bool> {
        Ok(self.find_target_entry(module)?.is_some()
            || self.ensures_tying && is_tieable(&format!("{module}.weight"))
            || !self.list_parameters(module).is_empty()
            || !self.has_named_targets && self.exclusions.find_entry(module)?.is_none())
    }

    /// Returns the names within `module` of the parameters that `target_parameters` may select.
    pub fn list_parameters(&self, module: &str) -> BTreeSet<&str> {
        let entries = self.parameters.iter().filter_map(|entry| match entry.rsplit_once('.') {
            Some((parent, name)) => has_suffix(module, parent).then_some(name),
            None => Some(entry.as_str()),
        });
        entries.collect()
    }

    /// Returns the entry of the config because of which the adapter updates the parameter `name`.
    pub fn find_entry(&self, name: &str, dimension_count: usize) -> Result<Option<&str>> {
        let parameter_entry =
            self.parameters.iter().map(String::as_str).find(|entry| has_suffix(name, entry));
        match (
            parameter_entry.or_else(|| self.find_saved_entry(name)),
            name.strip_suffix(".weight"),
        ) {
            (None, Some(module)) if dimension_count > 1 => self.find_target_entry(module),
            (entry, _) => Ok(entry),
        }
    }

    /// Returns whether PEFT trains the bias of `module`.
    pub fn is_bias_trained(&self, module: &str) -> Result<bool> {
        Ok(match self.bias.as_deref() {
            Some("all") => true,
            Some("lora_only") => self.find_target_entry(module)?.is_some(),
            _ => false,
        })
    }

    /// Returns the entry of `modules_to_save` that names a module which has the tensor `name`.
    fn find_saved_entry(&self, name: &str) -> Option<&str> {
        let has_tensor = |entry: &&str| {
            name.match_indices('.').any(|(position, _)| has_suffix(&name[..position], entry))
        };
        self.saved_modules.iter().map(String::as_str).find(has_tensor)
    }
}
