//! The one rule for a tensor that an input omits: it gets the update of another tensor only if the
//! trained model shared the two. `docs/reference/checkpoints.md` lists the evidence.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::{
    ModelFiles,
    config::is_joined_config,
    model_types::{DeclaredTies, MatrixRole, TieKey, has_head, is_known_model, is_tying_forced},
    module_file::split_tensor_name,
    names::{has_suffix, is_vocabulary_matrix, may_be_vocabulary_matrix},
    tensors::FloatTensor,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sharing {
    Shared,
    Separate,
    /// The library declares no tie, so they are separate unless a saved checkpoint shows otherwise.
    Undeclared,
    /// The input is refused, unless a saved checkpoint shows that they are shared.
    Undecided,
}

/// A tensor of the base, with what its name says about its ties.
pub(super) struct TieCandidate {
    pub tensor: FloatTensor,
    pub role: Option<MatrixRole>,
    keys: BTreeSet<TieKey>,
}

/// What the configs of the base and of the input say about tied tensors.
pub(super) struct TieEvidence {
    declared: DeclaredTies,
    /// `tie_word_embeddings`, or `None` without a config.
    pub base_flag: Option<bool>,
    pub input_flag: Option<bool>,
    /// Whether the flag's effect depends on the release of `transformers`.
    pub is_forced: bool,
    /// Whether the input was saved by a class without a language modeling head.
    is_input_headless: bool,
    /// Whether the model joins an encoder and a decoder that each have their own config.
    is_joined: bool,
    is_adapter: bool,
}

impl TieCandidate {
    pub fn get_name(&self) -> &str {
        &self.tensor.get_tensor().name
    }

    /// Returns whether this and `other` are an embedding and a head.
    pub fn has_opposite_role(&self, other: &Self) -> bool {
        self.role.zip(other.role).is_some_and(|(role, other_role)| role != other_role)
    }

    /// Returns whether the names alone say that a model shares this and `other`.
    pub fn is_linked_to(&self, other: &Self) -> bool {
        let is_linked = |first: &Self, second: &Self| {
            // A masked language model's head shares its bias with its decoder.
            let head = first.get_name().strip_suffix("decoder.bias");
            head.is_some_and(|head| second.get_name() == format!("{head}bias"))
                || has_suffix(first.get_name(), "shared.weight") && second.role.is_some()
        };
        !self.keys.is_disjoint(&other.keys) || is_linked(self, other) || is_linked(other, self)
    }
}

impl TieEvidence {
    /// `config` is the base's, or else the input's.
    pub fn new(config: &Value, base: &ModelFiles, input: &ModelFiles, is_adapter: bool) -> Self {
        let input_config = input.parse_config().unwrap_or_default();
        let class = input_config["architectures"][0].as_str();
        Self {
            declared: DeclaredTies::for_config(config),
            base_flag: base.get_tying(),
            input_flag: input.get_tying(),
            is_forced: is_tying_forced(config),
            is_input_headless: is_known_model(&input_config) && class.is_some_and(|c| !has_head(c)),
            is_joined: is_joined_config(config),
            is_adapter,
        }
    }

    /// Returns whether the config of the base or of the input separates the embedding and the head.
    pub fn is_tying_disabled(&self) -> bool {
        self.input_flag.or(self.base_flag) == Some(false) && !self.is_forced
    }

    pub fn find_role(&self, tensor: &FloatTensor) -> Option<MatrixRole> {
        let tensor = tensor.get_tensor();
        (tensor.shape.len() == 2).then(|| self.declared.find_role(&tensor.name))?
    }

    /// Excludes the names that other layers have too, such as `output`.
    pub fn has_token_rows(&self, tensor: &FloatTensor) -> bool {
        let name = &tensor.get_tensor().name;
        is_vocabulary_matrix(name)
            || self.find_role(tensor).is_some()
                && may_be_vocabulary_matrix(name)
                && !self.declared.list_keys(name).is_empty()
    }

    pub fn create_candidate(&self, tensor: FloatTensor) -> TieCandidate {
        let keys = self.declared.list_keys(&tensor.get_tensor().name);
        TieCandidate { role: self.find_role(&tensor), keys, tensor }
    }

    /// Returns whether `name` is in the encoder of a joined model, which has no head.
    pub fn is_in_joined_encoder(&self, name: &str) -> bool {
        self.is_joined && name.starts_with("encoder.")
    }

    /// Returns whether two tensors belong to one submodel. The embeddings of two may be equal
    /// without being tied.
    pub fn is_same_submodel(&self, name: &str, other_name: &str) -> bool {
        let [submodel, other_submodel] = [name, other_name].map(|name| {
            (split_tensor_name(name).map(|(file, _)| file), self.is_in_joined_encoder(name))
        });
        submodel == other_submodel
    }

    /// Decides for an embedding and a head, of which a checkpoint has one.
    fn decide_checkpoint_head(&self, is_equal: bool) -> Sharing {
        match self.input_flag {
            Some(false) => Sharing::Separate,
            _ if is_equal && self.base_flag != Some(false) => Sharing::Shared,
            _ if self.is_input_headless => Sharing::Separate,
            // The model was loaded with the base's config.
            None if is_equal && self.is_forced => Sharing::Undecided,
            None => Sharing::Separate,
            // The flag is also true if the matrices were loaded separately, and one is omitted.
            Some(true) if !is_equal && (self.is_forced || self.base_flag == Some(true)) => {
                Sharing::Undecided
            }
            Some(true) => Sharing::Shared,
        }
    }

    /// Decides for an embedding with trained tokens, and a head. PEFT replaces the head's rows too
    /// if the loaded config has the flag, even where the matrices differ.
    fn decide_adapter_head(&self, is_equal: bool) -> Sharing {
        match self.base_flag {
            Some(false) if self.is_forced => Sharing::Undecided,
            Some(false) => Sharing::Separate,
            _ if is_equal => Sharing::Shared,
            Some(true) => Sharing::Undecided,
            None => Sharing::Separate,
        }
    }

    /// Decides whether the trained model shared `omitted` with `updated`. Unless they are an
    /// embedding and a head, the base must have equal values in both.
    pub fn decide_sharing(
        &self,
        omitted: &TieCandidate,
        updated: &TieCandidate,
        is_equal: bool,
    ) -> Sharing {
        if !self.is_same_submodel(omitted.get_name(), updated.get_name()) {
            Sharing::Undeclared
        } else if omitted.has_opposite_role(updated) && self.is_adapter {
            self.decide_adapter_head(is_equal)
        } else if omitted.has_opposite_role(updated) {
            self.decide_checkpoint_head(is_equal)
        } else if omitted.is_linked_to(updated) {
            // Release 5 of `transformers` unties these too, and release 4 does not.
            let may_be_untied = self.base_flag == Some(false) && !self.is_forced;
            match (may_be_untied, self.input_flag) {
                (true, None) => Sharing::Undecided,
                (true, _)
                    if self.is_input_headless && omitted.role != Some(MatrixRole::Embedding) =>
                {
                    Sharing::Separate
                }
                _ => Sharing::Shared,
            }
        } else if self.declared.is_exhaustive && omitted.role.is_none() {
            Sharing::Undeclared
        } else {
            Sharing::Undecided
        }
    }
}
