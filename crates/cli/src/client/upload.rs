//! Turns the input of `push` into an upload, with as little of the pool's base as that needs.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, bail};
use mergemesh_api::{
    ApiError, ContributionState, ErrorCode, FileEntry, IdList, PoolAddress, PushParameters,
    PushResponse, Revision,
};
use mergemesh_checkpoint::{
    CONFIG_NAME, CheckpointError, Conversion, ConversionReport, ModelFiles, Source, check_delta,
};
use mergemesh_client::{BaseReference, Client, ClientError, Freshness, SlotCache, Upload};
use mergemesh_codec::{Base, Codec, EncodeOptions, PayloadSource};
use mergemesh_tensor::{CheckpointReader, ChunkSource, Dtype};
use mergemesh_types::{Norm, derive_contribution_id};

use super::{
    adapted_model::check_adapted_model,
    base_copy::BaseCopy,
    norm::compute_suspect_norm,
    parent::{
        Evidence, FoldCheck, Lineage, MarkCheck, Parent, PoolBase, PoolBases, find_delta_lineage,
        list_earlier_payloads, push_unless_inherited,
    },
};
use crate::{
    output::format_fields,
    prepare::{InputArguments, create_cache_directory, find_cache_directory, format_omissions},
};

pub(super) const BASE_DIRECTORY: &str = "bases";
pub(super) const FILE_DIRECTORY: &str = "files";
const SLOT_DIRECTORY: &str = "slots";
/// For a delta this much smaller than the base, verifying the base takes longer than it saves.
const MAX_BASE_RATIO: u64 = 4;

/// What a push reads of its pool before it converts its input.
#[derive(PartialEq)]
pub struct PoolState {
    pub address: PoolAddress,
    reference: BaseReference,
    bases: PoolBases,
    /// The limit of the pool's policy.
    max_norm: Option<Norm>,
    files: Vec<FileEntry>,
}

impl PoolState {
    pub async fn read(client: &Client, pool: &PoolAddress) -> Result<Self, ClientError> {
        let summary = client.get_pool(pool).await?;
        let address = summary.get_address();
        Ok(Self {
            reference: BaseReference::from_summary(&summary)?,
            bases: PoolBases::from_summary(&summary)?,
            max_norm: summary.policy.and_then(|policy| policy.max_norm),
            files: client.list_local_files(&address).await?,
            address,
        })
    }
}

/// What `push` sends.
pub struct PushInput<'a> {
    pub path: &'a Path,
    pub arguments: InputArguments,
    /// A local copy of the pool's base.
    pub base_path: Option<&'a Path>,
    /// The text of `--parent`.
    pub parent: Option<String>,
    pub codec: Codec,
    pub is_resubmission: bool,
    pub may_reactivate: bool,
    /// The team and the name of the slot that is written.
    pub team_slot: Option<(&'a str, &'a str)>,
}

pub struct PushedInput {
    pub response: PushResponse,
    pub uploaded_size: u64,
    pub report: Option<ConversionReport>,
}

struct Pusher<'a> {
    client: &'a Client,
    pool: &'a PoolAddress,
    state: &'a PoolState,
    input: PushInput<'a>,
    source: Arc<Source>,
    reference: BaseReference,
    /// The copy of the base that the push has used.
    base: Option<Arc<BaseCopy>>,
    /// Whether a cached copy is used before its hash is known.
    is_cache_trusted: bool,
    /// See [`PushParameters::earlier_payloads`].
    earlier_payloads: Option<IdList>,
    mark_check: MarkCheck,
}

impl Pusher<'_> {
    fn open_cached_base(&self) -> Option<Arc<BaseCopy>> {
        let directory = find_cache_directory().filter(|_| self.is_cache_trusted)?;
        let path = self.reference.get_cache_path(&directory.join(BASE_DIRECTORY));
        BaseCopy::open(&path, self.reference.hash, false).ok()
    }

    /// Returns a copy of the base, and downloads it into `cache_directory` if there is none.
    async fn open_base(&mut self, cache_directory: &Path) -> Result<Arc<BaseCopy>> {
        let copy = match self.base.clone().or_else(|| self.open_cached_base()) {
            Some(copy) => copy,
            None => {
                let directory = cache_directory.join(BASE_DIRECTORY);
                let path = self.client.fetch_base(&self.reference, &directory).await?;
                BaseCopy::open(&path, self.reference.hash, true)?
            }
        };
        Ok(self.base.insert(copy).clone())
    }

    fn find_slot_directory(&self) -> Option<PathBuf> {
        let (team, slot) = self.input.team_slot.filter(|_| self.reference.is_fleet_finalized)?;
        let directory = find_cache_directory()?.join(SLOT_DIRECTORY);
        Some(SlotCache::get_directory(&directory, self.pool, team, slot))
    }

    fn is_checkpoint(&self) -> bool {
        self.input.arguments.checkpoint && !self.source.is_adapter()
    }

    fn create_upload(&self, source: Arc<dyn PayloadSource>, base: Arc<Base>) -> Upload {
        // Factors are never chained, and nor is a delta that is encoded without the base.
        let directory =
            self.find_slot_directory().filter(|_| base.has_elements() || self.is_checkpoint());
        let slot_cache = directory.map(|directory| SlotCache::open(directory, &base));
        let options = EncodeOptions {
            base: Some(base),
            is_fleet_finalized: self.reference.is_fleet_finalized,
            trim_density: self.reference.trim_density,
            codec: self.input.codec,
            ..Default::default()
        };
        let mut upload = Upload::new(source, options);
        slot_cache.into_iter().for_each(|cache| upload.set_slot_cache(cache));
        if let Some(copy) = &self.base {
            upload.precondition = Arc::new(copy.create_precondition());
        }
        upload
    }

    async fn prepare_delta(&mut self) -> Result<Upload> {
        let (client, reader) = (self.client, self.source.get_reader().clone());
        if !self.input.arguments.force {
            // The address names one base, so no record can change the sample.
            let local_client = client.with_freshness(Freshness::Local);
            check_delta(&self.source, &local_client.get_base_sample(self.pool).await?)?;
        }
        // An F32 delta may be a checkpoint's, which the base makes smaller. That is not worth a download.
        if self.base.is_none()
            && reader.get_size() * MAX_BASE_RATIO >= self.reference.size
            && reader.get_layout().get_tensors().iter().any(|tensor| tensor.dtype == Dtype::F32)
        {
            self.base = self.open_cached_base();
        }
        let base = match &self.base {
            Some(copy) => copy.create_base(),
            None => {
                let layout = client.fetch_base_layout(&self.reference).await?;
                Base::without_elements(self.reference.hash, Arc::new(layout))
            }
        };
        Ok(self.create_upload(reader, base))
    }

    /// Returns whether the pool has or has had a contribution with the payload of `upload`.
    async fn is_known_contribution(&self, upload: &Upload) -> Result<bool> {
        let payload_hash = upload.compute_hash().await?;
        Ok(self.client.find_revision_state(self.pool, &payload_hash, 0).await?.is_some())
    }

    async fn check_not_removed(&self, upload: &Upload) -> Result<()> {
        let payload_hash = upload.compute_hash().await?;
        let state = self.client.find_revision_state(self.pool, &payload_hash, 0).await?;
        if matches!(state, Some(ContributionState::Inactive | ContributionState::Replaced)) {
            let message = format!(
                "the input is contribution {}, which is inactive or replaced, so a second push could undo its removal; activate it if it must be live",
                derive_contribution_id(&payload_hash, 0)
            );
            bail!(ApiError::new(ErrorCode::Conflict, message));
        }
        Ok(())
    }

    /// An input with two possible deltas keeps the one that the pool knows, so that it neither counts
    /// twice nor escapes its retraction.
    async fn select_upload(
        &self,
        conversion: &Conversion<'_>,
        base: Arc<Base>,
    ) -> Result<(Upload, ConversionReport)> {
        let (delta, report) = self.input.arguments.create_delta(conversion)?;
        if let Some(alternative) = conversion.create_alternative_delta()? {
            let upload = self.create_upload(Arc::new(alternative), base.clone());
            if self.is_known_contribution(&upload).await? {
                return Ok((upload, report));
            }
        }
        Ok((self.create_upload(Arc::new(delta), base), report))
    }

    async fn find_lineage(&mut self, base_config: &[u8]) -> Result<Lineage> {
        let (base, input) = ((&self.state.bases, base_config), (&*self.source, self.input.path));
        let has_slot = self.input.team_slot.is_some();
        let evidence = Evidence::read(self.client, self.pool, base, input, has_slot).await?;
        let (parent, is_forced) = (self.input.parent.as_deref(), self.input.arguments.force);
        let (lineage, mark_check) = evidence.find_lineage(parent, is_forced).await?;
        self.mark_check = mark_check;
        Ok(lineage)
    }

    /// Returns `None` if the push has read the values of neither `parent` nor the base.
    async fn describe_base(
        &self,
        parent: Option<&Parent>,
        MarkCheck { base_mark: mark, declared_digest, .. }: MarkCheck,
    ) -> Result<Option<PoolBase>> {
        let (layout, reader) = match (parent, &self.base) {
            (Some(it), _) => (self.client.fetch_base_layout(&self.reference).await?, &it.model),
            (None, Some(it)) => (it.reader.get_layout().clone(), &it.reader),
            (None, None) => return Ok(None),
        };
        let (reference, folds) = (self.reference.clone(), self.state.bases.list_folds());
        Ok(Some(PoolBase {
            reference,
            layout,
            reader: reader.clone(),
            mark,
            declared_digest,
            folds,
        }))
    }

    async fn create_fold_check(&self, lineage: &Lineage) -> Result<FoldCheck> {
        let MarkCheck { checks_factors, checks_weights, .. } = self.mark_check;
        let base = match checks_weights {
            true => self.describe_base(lineage.get_parent(), self.mark_check).await?,
            false => None,
        };
        Ok(FoldCheck { checks_factors, is_adapter: self.source.is_adapter(), base })
    }

    async fn prepare_conversion(
        &mut self,
        base_files: &ModelFiles,
        parent: Option<&Parent>,
    ) -> Result<(Upload, ConversionReport)> {
        let (client, arguments) = (self.client, self.input.arguments);
        let (directory, source) = (create_cache_directory()?, self.source.clone());
        if source.is_adapter() && !arguments.force {
            let (pool, reference, given_base) =
                (self.pool, self.reference.clone(), self.base.clone());
            let open_base = self.open_base(&directory);
            check_adapted_model(client, pool, &reference, &source, parent, open_base).await?;
            // The upload does not depend on a copy that only this check has used.
            self.base = given_base;
        }
        if let Some(parent) = parent {
            let mut conversion = Conversion::new(&parent.model, base_files, &source)?;
            if conversion.has_running_statistics() {
                let pool = (self.pool, &self.state.bases);
                self.earlier_payloads =
                    list_earlier_payloads(client, pool, parent, &mut conversion).await?;
            }
            // Only a chained encoding gains from the base, so a run's first push needs no copy.
            let is_chained = self.is_checkpoint()
                && self.find_slot_directory().is_some_and(|it| SlotCache::has_payload(&it));
            if is_chained || conversion.has_running_statistics() {
                let copy = self.open_base(&directory).await?;
                conversion.set_original_base(copy.reader.clone());
                if is_chained {
                    return self.select_upload(&conversion, copy.create_base()).await;
                }
            }
            let layout = client.fetch_base_layout(&self.reference).await?;
            let base = Base::without_elements(self.reference.hash, Arc::new(layout));
            return self.select_upload(&conversion, base).await;
        }
        if self.base.is_none() && self.source.is_adapter() {
            // Factors need only the base's names and shapes. Saved modules need its values.
            let layout = client.fetch_base_layout(&self.reference).await?;
            let reader = Arc::new(CheckpointReader::for_layout(layout.clone()));
            let conversion = Conversion::new(&reader, base_files, &source);
            match conversion.and_then(|conversion| arguments.create_delta(&conversion)) {
                Err(CheckpointError::Io(error)) if error.kind() == io::ErrorKind::Unsupported => {}
                result => {
                    let base = Base::without_elements(self.reference.hash, Arc::new(layout));
                    let (delta, report) = result?;
                    return Ok((self.create_upload(Arc::new(delta), base), report));
                }
            }
        }
        let copy = self.open_base(&directory).await?;
        let conversion = Conversion::new(&copy.reader, base_files, &source)?;
        self.select_upload(&conversion, copy.create_base()).await
    }

    async fn prepare_upload(&mut self) -> Result<(Upload, Option<ConversionReport>, Lineage)> {
        if !self.input.arguments.needs_conversion(&self.source) {
            let lineage =
                find_delta_lineage(self.client, self.pool, &self.state.bases, &self.input);
            let lineage = lineage.await?;
            return Ok((self.prepare_delta().await?, None, lineage));
        }
        let (directory, paths) =
            (create_cache_directory()?.join(FILE_DIRECTORY), self.source.list_model_files()?);
        let base_paths =
            self.client.fetch_files(self.pool, &self.state.files, &paths, &directory).await?;
        let base_config = base_paths.get(CONFIG_NAME).map(fs::read).transpose()?;
        let lineage = self.find_lineage(&base_config.unwrap_or_default()).await?;
        let base_files = ModelFiles::read(&base_paths)?;
        let (upload, report) = self.prepare_conversion(&base_files, lineage.get_parent()).await?;
        Ok((upload, Some(report), lineage))
    }

    async fn push_input(&mut self, parameters: &mut PushParameters) -> Result<PushedInput> {
        let (client, pool) = (self.client, self.pool);
        let (upload, report, lineage) = self.prepare_upload().await?;
        parameters.parent = lineage.get_parent_digest();
        parameters.earlier_payloads = self.earlier_payloads.take();
        if self.input.is_resubmission {
            // The number is fixed before the first attempt, so a retry cannot undo a later retraction.
            let revision = client.find_next_revision(pool, &upload.compute_hash().await?).await?;
            parameters.revision = Some(Revision::Number(revision));
        }
        if !self.input.may_reactivate {
            // With this head, a removal after the check makes the push fail.
            *parameters = client.guard_push(pool, parameters).await?;
            self.check_not_removed(&upload).await?;
        }
        if let Some(limit) = self.state.max_norm {
            parameters.norm = compute_suspect_norm(&**upload.get_source(), limit)
                .map_err(CheckpointError::from)?;
        }
        // The result of a conversion is a delta, whatever its values are.
        parameters.force = self.input.arguments.force || report.is_some();
        let fold_check = self.create_fold_check(&lineage).await?;
        let (response, uploaded_size) = match lineage {
            Lineage::Undeclared { marked_version, is_marked } => {
                let mark = (marked_version, is_marked);
                push_unless_inherited(client, pool, parameters, upload, mark, fold_check).await?
            }
            _ => {
                fold_check.check_upload(client, pool, parameters, &upload).await?;
                client.push_upload(pool, parameters, &upload).await?
            }
        };
        Ok(PushedInput { response, uploaded_size, report })
    }
}

/// Converts, encodes and uploads `input` in one pass.
pub async fn push_input(
    client: &Client,
    state: &PoolState,
    mut parameters: PushParameters,
    input: PushInput<'_>,
) -> Result<PushedInput> {
    let (pool, reference) = (&state.address, state.reference.clone());
    let source = Arc::new(Source::open(input.path)?);
    let open_base = |path| BaseCopy::open(path, reference.hash, false);
    let base = input.base_path.map(open_base).transpose()?;
    let mut pusher = Pusher {
        client,
        pool,
        state,
        input,
        source,
        reference,
        base,
        is_cache_trusted: true,
        earlier_payloads: None,
        mark_check: MarkCheck::default(),
    };
    let result = pusher.push_input(&mut parameters).await;
    // A wrong base explains any failure, and no node has accepted an upload that depends on one.
    match pusher.base.take().filter(|_| result.is_err()).map(|copy| copy.wait_for_check()) {
        Some(Err(error)) if pusher.input.base_path.is_some() => Err(error.into()),
        Some(Err(_)) => {
            pusher.is_cache_trusted = false;
            pusher.push_input(&mut parameters).await
        }
        _ => result,
    }
}

pub fn format_report(report: &ConversionReport) -> Vec<Vec<String>> {
    let counts = format!("{} changed, {} unchanged", report.changed_count, report.unchanged_count);
    let mut rows = format_fields!("tensors" => counts);
    rows.extend(format_omissions(report, ""));
    rows
}
