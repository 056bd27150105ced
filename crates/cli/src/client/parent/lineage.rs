//! Decides what `push` subtracts. The caller declares the parent, or the input's own mark confirms
//! it. Any other evidence can only cause a refusal.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, bail};
use mergemesh_api::{
    ApiError, ErrorCode, ParentQuery, ParentResponse, PoolAddress, PushParameters, PushResponse,
};
use mergemesh_checkpoint::{CheckpointError, Source, find_named_base_path};
use mergemesh_client::{Client, Upload};
use mergemesh_codec::{PayloadSource, compute_payload_hash};
use mergemesh_merge::compute_set_digest;
use mergemesh_types::Hash;
use tokio::task::spawn_blocking;

use super::{
    FoldCheck, Parent, PoolBases, find_model_hash, find_origin_digest, find_pulled_model,
    is_in_snapshot, is_unavailable_version, read_metadata_digest, read_set_digest,
    selection::{ParentKind, Selection, create_refusal},
};
use crate::client::{
    upload::PushInput,
    version_mark::{VERSION_KEY, find_mark, has_same_model_type, read_config},
};

/// `PushCallback` writes this file beside the LoRA factors that it pushes, since it has checked their
/// start before the training.
const CHECKED_START_NAME: &str = "mergemesh_checked_start";
/// `PushCallback` writes this file into an input whose run has `parent="base"`, but has started from
/// other weights than that base and the files that its model has loaded.
const REPLACED_START_NAME: &str = "mergemesh_replaced_start";

/// The checks that an input needs if no declaration names its start, since its mark may be newer than
/// its tensors.
#[derive(Clone, Copy, Default)]
pub struct MarkCheck {
    /// Whether LoRA factors, also merged ones, are compared with the team's folded deltas.
    pub checks_factors: bool,
    /// Whether weights are compared with the bases of earlier rounds.
    pub checks_weights: bool,
    /// The mark in the config of the pool's base.
    pub base_mark: Option<Hash>,
    /// The digest of the pool's base, if a run has declared that base but has had other weights. Only
    /// a sample that shows an earlier round refuses it then, and not the lack of a sample.
    pub declared_digest: Option<Hash>,
}

/// What an input was trained from.
pub enum Lineage {
    /// The pool's base, which the caller has declared.
    Base,
    /// The pool's base, unless [`push_unless_inherited`] finds other teams' contributions in the input.
    Undeclared {
        /// The input's mark, unless it names the base.
        marked_version: Option<Hash>,
        /// Whether the input names any version, including the base.
        is_marked: bool,
    },
    Version(Parent),
    /// The version from which LoRA factors or a delta were trained. It guards their slot, and is not subtracted.
    AdaptedVersion(Hash),
}

impl Lineage {
    /// Returns the version that is subtracted instead of the base.
    pub fn get_parent(&self) -> Option<&Parent> {
        if let Self::Version(parent) = self { Some(parent) } else { None }
    }

    pub fn get_parent_digest(&self) -> Option<Hash> {
        match self {
            Self::AdaptedVersion(set_digest) => Some(*set_digest),
            _ => self.get_parent().map(|parent| parent.set_digest),
        }
    }
}

/// What the files of a checkpoint or an adapter record about its start.
pub struct Evidence<'a> {
    client: &'a Client,
    pool: &'a PoolAddress,
    bases: &'a PoolBases,
    /// The digest of the version without contributions.
    base_digest: Hash,
    /// The mark in the input's config, unless it is that of the pool's base.
    mark: Option<Hash>,
    /// The mark in the config of the pool's base.
    base_mark: Option<Hash>,
    /// The mark in the input's config, even if it equals `base_mark`, unless an earlier round has it too.
    config_mark: Option<Hash>,
    /// The version in the input's header, which an unmodified pulled model has.
    header_version: Option<Hash>,
    /// The version that the model which an adapter names has now, and that model's path.
    adapted_version: Option<(Hash, PathBuf)>,
    /// The mark of the pool's base, if a checkpoint's config lacks it.
    missing_base_mark: Option<Hash>,
    /// Whether the delta is the same for any parent.
    has_only_factors: bool,
    /// Whether an adapter's absolute values may be of another version than `mark`, since a saved
    /// adapter can be loaded onto any model.
    has_unmarked_values: bool,
    /// Whether LoRA factors have no record of their start, and their slot may have a folded run.
    may_repeat_folded_run: bool,
    /// Whether the base may have a folded run of the team, and nothing has seen the start of the input's
    /// LoRA factors, if it has any.
    may_be_restored: bool,
    /// Whether the input has the file [`REPLACED_START_NAME`].
    has_replaced_start: bool,
}

/// Returns whether the config of the adapter at `adapter_path` names the Hub commit of the weights at
/// `model_path`. Unlike a directory or a branch, a commit cannot have changed since the training.
fn has_declared_commit(adapter_path: &Path, model_path: &Path) -> bool {
    let config = fs::read_to_string(adapter_path.with_file_name("adapter_config.json"));
    let commit = model_path.parent().and_then(|it| it.file_name()?.to_str());
    is_in_snapshot(model_path)
        && config.is_ok_and(|text| commit.is_some_and(|it| text.contains(it)))
}

/// Returns whether the delta of an adapter depends on the model that it was trained from. The
/// product of its factors does not, unlike a saved module or DoRA's magnitudes.
pub fn has_absolute_values(source: &Source) -> bool {
    let is_factor = |name: &str| name.contains(".lora") && !name.contains(".lora_magnitude");
    let tensors = source.get_reader().get_layout().get_tensors();
    !tensors.iter().all(|tensor| is_factor(&tensor.name))
}

/// Returns the advice for an input whose training may have started from `set_digest`.
fn format_advice(set_digest: Hash, local_path: Option<&Path>) -> String {
    let suffix = local_path.filter(|path| read_set_digest(path).is_some()).map(|path| {
        format!(" (or, once that version is gone, --parent {}@{set_digest})", path.display())
    });
    let suffix = suffix.unwrap_or_default();
    format!(
        "If the training started from it, pass --parent {set_digest}{suffix}. Otherwise give --parent the digest of its start, or base"
    )
}

/// `origin` says from which version the input was trained, and how that is known.
fn describe_inheritance(origin: &str) -> ApiError {
    let message = format!(
        "the input {origin}, so its delta may repeat other teams' contributions, even after their retraction; push it to a new slot with --parent and the digest of the version that the training started from. If it started from the pool's base, pass --parent base"
    );
    ApiError::new(ErrorCode::InvalidPayload, message)
}

fn describe_movable_parent(text: &str, set_digest: Hash, local_path: Option<&Path>) -> ApiError {
    let advice = format_advice(set_digest, local_path);
    create_refusal(format!(
        "the input has no record of the version that its training started from, and --parent {text} may have changed since. It is now version {set_digest}. {advice}"
    ))
}

pub(super) fn describe_unknown_round(input: &str, cause: &str) -> ApiError {
    let message = format!(
        "{input} has no record of the round that its training started from, since {cause}, and the pool's base may contain an earlier checkpoint of its slot; give --parent that round's name or the digest of the start. If it started from this pool's base, pass --parent base"
    );
    ApiError::new(ErrorCode::InvalidPayload, message)
}

/// Returns whether `set_digest` is a pool's version without contributions, which equals that pool's base.
async fn is_empty_version(client: &Client, set_digest: Hash) -> Result<bool> {
    let pools = client.list_pools().await?.pools;
    Ok(pools.iter().any(|pool| compute_set_digest(&pool.recipe_hash, &[]) == set_digest))
}

impl<'a> Evidence<'a> {
    /// `source` is the opened input at `path`, and `base_config` the config of the pool's base.
    pub async fn read(
        client: &'a Client,
        pool: &'a PoolAddress,
        (bases, base_config): (&'a PoolBases, &[u8]),
        (source, path): (&Source, &Path),
        has_slot: bool,
    ) -> Result<Self> {
        let config = read_config(path).unwrap_or_default();
        let (mut mark, mut base_mark) = (find_mark(&config), find_mark(base_config));
        let mut config_mark = mark;
        if let Some(folded_digest) = bases.find_folded_digest() {
            // Every version has the base's config, and so has every round since the one that its mark names.
            if mark.take_if(|it| Some(*it) == base_mark).is_some_and(|it| it != folded_digest) {
                config_mark = None;
            }
            base_mark = Some(folded_digest);
        }
        let (base_digest, normalize) = (bases.base_digest, |it| bases.normalize_digest(it));
        let (mark, config_mark) = (mark.map(normalize), config_mark.map(normalize));
        // If the pool's base is another pool's version, every checkpoint of the base has its mark.
        let is_version =
            |set_digest: &Hash| Some(*set_digest) != base_mark || *set_digest == base_digest;
        let mut adapted_version = None;
        if let Some(path) = find_named_base_path(source)?
            && let Some(set_digest) = find_origin_digest(client, pool, &path).await?
        {
            adapted_version = Some(normalize(set_digest)).filter(is_version).zip(Some(path));
        }
        let is_adapter = source.is_adapter();
        let has_only_factors = is_adapter && !has_absolute_values(source);
        let own_mark =
            read_metadata_digest(&source.list_shard_paths()[0], VERSION_KEY).map(normalize);
        let has_commit = (adapted_version.as_ref())
            .is_some_and(|(_, it)| has_declared_commit(&source.list_shard_paths()[0], it));
        let may_have_folded_run = has_slot && bases.has_folded_training();
        Ok(Self {
            may_be_restored: may_have_folded_run
                && !source.list_shard_paths()[0].with_file_name(CHECKED_START_NAME).exists(),
            has_replaced_start: path.join(REPLACED_START_NAME).exists(),
            may_repeat_folded_run: may_have_folded_run
                && has_only_factors
                && config_mark.filter(is_version).is_none()
                && !has_commit,
            client,
            pool,
            bases,
            base_digest,
            mark: mark.filter(is_version),
            base_mark,
            config_mark,
            header_version: find_pulled_model(path).map(|(it, _)| normalize(it)).filter(is_version),
            adapted_version,
            // The config of a submodel is a part of the base's, and may lack its mark.
            missing_base_mark: base_mark.filter(|_| {
                !is_adapter && config_mark.is_none() && has_same_model_type(&config, base_config)
            }),
            has_only_factors,
            has_unmarked_values: is_adapter
                && !has_only_factors
                && own_mark.filter(is_version).is_none_or(|it| Some(it) != mark),
        })
    }

    /// Fails unless `selection` is a declaration that the mark does not contradict, or the mark confirms it.
    fn check_selection(&self, selection: &Selection) -> Result<()> {
        let Selection { text, kind, set_digest, local_copy } = selection;
        // A resumed `Trainer` restores the weights but not the config, so a digest overrides a mark.
        if let Some(mark) = self.mark.filter(|it| it != set_digest && *kind != ParentKind::Digest) {
            bail!(create_refusal(format!(
                "{VERSION_KEY} in the input's config is version {mark}, but --parent {text} is version {set_digest}. If the training resumed from a checkpoint or loaded other weights, give --parent the digest of the version that those started from; otherwise pass --parent {mark}"
            )));
        }
        let is_confirmed = self.mark.is_some() && !self.has_unmarked_values;
        let needs_parent = !self.has_only_factors || self.may_repeat_folded_run;
        if *kind == ParentKind::Movable && !is_confirmed && needs_parent {
            let local_path = local_copy.as_ref().map(|it| &*it.path);
            bail!(describe_movable_parent(text, *set_digest, local_path));
        }
        Ok(())
    }

    /// `parent` is the text of `--parent`.
    pub async fn find_lineage(
        self,
        parent: Option<&str>,
        is_forced: bool,
    ) -> Result<(Lineage, MarkCheck)> {
        let Self { client, pool, bases, base_mark, has_replaced_start, .. } = self;
        let factor_check =
            MarkCheck { checks_factors: self.may_be_restored, base_mark, ..MarkCheck::default() };
        let (weight_check, no_check) =
            (MarkCheck { checks_weights: true, ..factor_check }, MarkCheck::default());
        let has_weights = !self.has_only_factors;
        let Some(text) = parent else {
            let lineage = self.assume_base(is_forced).await?;
            return Ok(match lineage {
                Lineage::Undeclared { .. } => (lineage, weight_check),
                _ => (lineage, if has_weights { no_check } else { factor_check }),
            });
        };
        let selection = Selection::resolve(client, pool, bases, text).await?;
        let is_movable = selection.kind == ParentKind::Movable;
        let lineage = self.confirm_parent(selection, is_forced).await?;
        let may_cancel_round = has_weights && (base_mark.is_some() || bases.has_earlier_base());
        if has_replaced_start && may_cancel_round && matches!(lineage, Lineage::Base) {
            let declared_digest = Some(bases.base_digest);
            return Ok((
                lineage,
                MarkCheck { checks_factors: false, declared_digest, ..weight_check },
            ));
        } else if !is_movable {
            return Ok((lineage, no_check));
        } else if !may_cancel_round {
            return Ok((lineage, factor_check));
        }
        // A late checkpoint resembles the folds since its start.
        let is_late = match lineage.get_parent_digest() {
            Some(it) => find_model_hash(client, pool, it).await? == Err(ErrorCode::VersionNotFound),
            None => false,
        };
        Ok((lineage, if is_late { no_check } else { weight_check }))
    }

    /// Returns the lineage of an input whose `--parent` names `selection`.
    async fn confirm_parent(
        mut self,
        mut selection: Selection,
        is_forced: bool,
    ) -> Result<Lineage> {
        let Self { client, pool, bases, base_digest, .. } = self;
        // A base that lacks its config may be another pool's version, and so explain that pool's mark.
        if let Some(mark) =
            self.mark.filter(|_| selection.kind == ParentKind::Base && !bases.has_ancestors())
            && find_model_hash(client, pool, mark).await? == Err(ErrorCode::VersionNotFound)
        {
            self.mark = None;
        }
        if selection.set_digest == base_digest || selection.is_copy_of_base(client, pool).await? {
            if self.config_mark == Some(selection.set_digest) {
                self.mark = Some(base_digest);
            }
            (selection.set_digest, selection.local_copy) = (base_digest, None);
        }
        let set_digest = selection.set_digest;
        if selection.local_copy.is_some()
            && !is_forced
            && bases.find_base_hash(set_digest).is_none()
            && ![self.mark, Some(base_digest)].contains(&Some(set_digest))
            && bases.find_model_hash(client, pool, set_digest).await?
                == Err(ErrorCode::VersionNotFound)
        {
            bail!(create_refusal(format!(
                "--parent {} has version {set_digest}, which this pool does not know; if the training started from it, pass --force and --parent PATH@{set_digest}",
                selection.text
            )));
        }
        self.check_selection(&selection)?;
        if set_digest == base_digest {
            return Ok(Lineage::Base);
        }
        if let (None, Some((_, path))) = (&selection.local_copy, &self.adapted_version) {
            selection.local_copy =
                Parent::open_pulled(path).ok().filter(|it| it.set_digest == set_digest);
        }
        match selection.fetch_model(client, pool, bases).await {
            Err(error) if self.has_only_factors && is_unavailable_version(&error) => {
                Ok(Lineage::AdaptedVersion(set_digest))
            }
            result => result.map(Lineage::Version),
        }
    }

    /// Returns the lineage of an input that is pushed without `--parent`.
    async fn assume_base(self, is_forced: bool) -> Result<Lineage> {
        let Self { client, pool, base_digest, mark, .. } = self;
        let (adapted_digest, adapted_path) = self.adapted_version.unzip();
        let loaded_version = mark.or(adapted_digest);
        if self.may_repeat_folded_run {
            let cause = "the model at its base_model_name_or_path can change";
            bail!(describe_unknown_round("the adapter", cause));
        } else if self.has_only_factors {
            let version = loaded_version.filter(|it| *it != base_digest);
            return Ok(version.map_or(Lineage::Base, Lineage::AdaptedVersion));
        } else if is_forced {
            return Ok(Lineage::Base);
        } else if let Some(set_digest) = loaded_version.filter(|_| self.has_unmarked_values) {
            let path = adapted_path.filter(|_| adapted_digest == loaded_version);
            let advice = format_advice(set_digest, path.as_deref());
            bail!(create_refusal(format!(
                "the adapter has tensors besides its LoRA factors and no record of the version that their training started from. Its model is now version {set_digest}. {advice}"
            )));
        } else if let Some(base_mark) = self.missing_base_mark
            && !is_empty_version(client, base_mark).await?
        {
            let message = format!(
                "the pool's base is version {base_mark} of another pool, but the checkpoint's config lacks that {VERSION_KEY}, so its delta may cancel that version's contributions; push it to the pool of the model that it was trained from, or name an earlier round with --parent. If it started from this pool's base, pass --parent base"
            );
            bail!(ApiError::new(ErrorCode::InvalidPayload, message));
        } else if mark.or(self.header_version).is_none()
            && self.config_mark != Some(base_digest)
            && self.bases.has_earlier_base()
        {
            let message = "the input has no record of the version that its training started from, and an ancestor of the pool has another base, so its delta may undo the changes since; give --parent that ancestor's name or the digest of the start. If it started from this pool's base, pass --parent base";
            bail!(ApiError::new(ErrorCode::InvalidPayload, message.to_owned()));
        }
        let marked_version = mark.or(self.header_version).filter(|it| *it != base_digest);
        if let Some(set_digest) =
            marked_version.filter(|it| self.bases.find_base_hash(*it).is_some())
        {
            let message = format!(
                "the input was trained from the base of an ancestor, so its delta would undo the changes since; pass --parent {set_digest}"
            );
            bail!(ApiError::new(ErrorCode::InvalidPayload, message));
        }
        // The node cannot tell whose contributions a version has, if it does not have that version.
        if let Some(set_digest) = marked_version
            && let Err(code) = find_model_hash(client, pool, set_digest).await?
            && (code == ErrorCode::VersionGone || mark.is_some())
        {
            bail!(describe_inheritance(&format!("was trained from version {set_digest} ({code})")));
        }
        let is_marked = mark.or(self.header_version).is_some();
        Ok(Lineage::Undeclared { marked_version, is_marked })
    }
}

/// Returns the lineage of a delta, from which nothing is subtracted.
pub async fn find_delta_lineage(
    client: &Client,
    pool: &PoolAddress,
    bases: &PoolBases,
    input: &PushInput<'_>,
) -> Result<Lineage> {
    let Some(text) = &input.parent else {
        // The node checks the slot of any other delta.
        if input.arguments.force && input.team_slot.is_some() && bases.has_folded_training() {
            bail!(describe_unknown_round("the delta", "--force does not declare it"));
        }
        return Ok(Lineage::Base);
    };
    // Elsewhere the flag rather shows a checkpoint without --checkpoint.
    if input.team_slot.is_none() || !bases.has_ancestors() {
        let message = "--parent needs --checkpoint or an adapter, since nothing is subtracted from a delta. A delta takes it only in a slot of a pool with ancestors";
        bail!(create_refusal(message.to_owned()));
    }
    let Selection { kind, set_digest, .. } = Selection::resolve(client, pool, bases, text).await?;
    if kind == ParentKind::Movable {
        bail!(describe_movable_parent(text, set_digest, None));
    }
    Ok(Lineage::AdaptedVersion(set_digest))
}

/// Returns whether the pool has had `delta`. The upload's own hash would wait for its approval.
async fn is_repetition(
    client: &Client,
    pool: &PoolAddress,
    delta: Arc<dyn PayloadSource>,
) -> Result<bool> {
    let hash = spawn_blocking(move || compute_payload_hash(&*delta, 0)).await?;
    Ok(client.find_revision_state(pool, &hash.map_err(CheckpointError::from)?, 0).await?.is_some())
}

/// Describes a version that no sample excludes as the start, and that the node cannot sample.
fn describe_unexcluded_start(response: &ParentResponse, is_marked: bool) -> Option<String> {
    if let Some(id) = response.deactivated_contribution {
        return Some(format!("a version with the deactivated contribution {id}"));
    } else if is_marked {
        return None;
    } else if response.may_have_retracted {
        return Some("a version with a retracted contribution".to_owned());
    }
    Some(format!("version {}, whose change is outside the sample", response.unsampled_version?))
}

/// Pushes an `upload` that is relative to the base, unless it repeats or cancels other teams' contributions.
/// `set_digest` is the input's mark. The node searches for its parent during the upload.
pub async fn push_unless_inherited(
    client: &Client,
    pool: &PoolAddress,
    parameters: &PushParameters,
    upload: Upload,
    (set_digest, is_marked): (Option<Hash>, bool),
    fold_check: FoldCheck,
) -> Result<(PushResponse, u64)> {
    let delta = upload.get_source().clone();
    let (sample, query) = fold_check.create_parent_query(&upload, parameters)?;
    let query = ParentQuery { set_digest, ..query };
    let (upload, sender) = upload.require_approval();
    // The sender outlives a refusal, so that the refusal is the error that the user sees.
    let mut sender = Some(sender);
    let check_lineage = async {
        let response = client.find_parent(pool, &query).await?;
        let unexcluded_start = describe_unexcluded_start(&response, is_marked);
        let is_new = (unexcluded_start.is_some() || response.parent_unless_duplicate.is_some())
            && response.parent.is_none()
            && !is_repetition(client, pool, delta).await?;
        if let Some(parent) =
            response.parent.or(response.parent_unless_duplicate.filter(|_| is_new))
        {
            bail!(describe_inheritance(&match set_digest == Some(parent) {
                true => format!("was trained from version {parent}"),
                false => format!("may have been trained from version {parent} or a similar one"),
            }));
        }
        if let Some(start) = unexcluded_start.filter(|_| is_new) {
            bail!(describe_inheritance(&format!(
                "has no record of its start, which may be {start}"
            )));
        }
        fold_check.check_response(client, &upload, &sample, response).await?;
        let _ = sender.take().map(|sender| sender.send(()));
        Ok(())
    };
    let push = async { Ok(client.push_upload(pool, parameters, &upload).await?) };
    Ok(tokio::try_join!(check_lineage, push)?.1)
}
