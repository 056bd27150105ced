//! Finds the merged version from which a checkpoint was trained.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use mergemesh_api::{
    ApiError, ErrorCode, ParentQuery, ParentResponse, PoolAddress, PushParameters,
    VersionParameters,
};
use mergemesh_checkpoint::{Comparison, Sample, SampledCheckpoint};
use mergemesh_crdt::{BlobUse, OrSet, SlotKey};
use mergemesh_protocol::Core;
use mergemesh_tensor::Layout;
use mergemesh_types::{BlobRef, Contribution, Hash};
use tokio::sync::OnceCell;

use super::{
    downloaded_versions::{SampledVersion, sample_model},
    plausibility::{FORCE_HINT, UploadedDelta},
};
use crate::{
    Node, ResolvedVersion, VersionDescription, service::pools::policy::find_target_slot,
    threads::run_and_wait,
};

/// For a delta, the most similar versions, which are compared with their contributions.
const CANDIDATE_COUNT: usize = 2;
/// The team's latest pushes, one of which a checkpoint may continue.
const RECENT_PUSH_COUNT: usize = 8;
/// Of the team's payloads and of the others', this many each are sampled.
const MAX_PAYLOAD_COUNT: usize = 64;
/// Of the others' payloads, this many are compared with a checkpoint that lacks the version's noise.
const INSTRUMENT_COUNT: usize = 8;
/// Of the folded payloads of the target slot and of the team's other slots, this many each are sampled.
const FOLDED_PAYLOAD_COUNT: usize = 4;
const CONCURRENT_READ_COUNT: usize = 8;

/// What a search for the parent is given.
#[derive(Clone, Copy, PartialEq, Eq)]
enum InputKind {
    /// Its sample must exclude the served version and every download.
    Checkpoint,
    /// Any push, so the search must be cheap. It covers only downloads, and needs the merge's noise.
    Delta,
}

impl InputKind {
    fn is_candidate(self, comparison: &Comparison) -> bool {
        match self {
            Self::Checkpoint => comparison.may_be_parent() || comparison.is_correlated(),
            Self::Delta => comparison.find_correlation().is_some(),
        }
    }
}

/// Why a version may be the parent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ParentMatch {
    Continuation,
    /// The input may be one of its contributions, or differ from that only outside the sample.
    EqualSample,
    /// The other teams' contributions change no sampled position.
    UnsampledChange,
}

/// The samples that one search has read, by payload hash.
type SampleCache = HashMap<Hash, Option<Sample>>;

pub(super) fn is_owner(set: &OrSet, team: &str, id: &Hash) -> bool {
    set.get_tag(id).is_some_and(|tag| tag.decode_adds().any(|(_, add)| add.team == team))
}

impl Node {
    /// Returns the version's payloads that `team` has pushed, and the others.
    async fn partition_payloads(&self, team: &str, version: &VersionDescription) -> [Vec<Hash>; 2] {
        let classify = |_: &_, set: &OrSet, entry: &Contribution| {
            Some((entry.payload_hash, is_owner(set, team, &entry.contribution_id)))
        };
        let entries =
            self.map_in_batches(version.pool_id, &version.contributions.to_vec(), classify).await;
        [true, false]
            .map(|is_own| entries.iter().filter(|it| it.1 == is_own).map(|it| it.0).collect())
    }

    /// Lists the payloads of the team's latest pushes to its slots, one of which a run continues.
    pub(super) fn list_recent_payloads(&self, pool_id: &Hash, team: &str) -> Vec<Hash> {
        let state = self.read_state();
        let Some(set) = state.core.get_pools().get_pool(pool_id).map(|pool| &pool.contributions)
        else {
            return Vec::new();
        };
        let tags = set.iter_slot_contributions(team).filter_map(|id| set.get_tag(&id));
        let mut pushes: Vec<_> = tags
            .filter_map(|tag| {
                Some((tag.decode_adds().last()?.0.get_timestamp_ms(), tag.payload_hash))
            })
            .collect();
        pushes.sort_unstable_by(|left, right| right.cmp(left));
        pushes.into_iter().map(|(_, payload_hash)| payload_hash).take(RECENT_PUSH_COUNT).collect()
    }

    /// Samples those of the payloads that this node holds or has sampled at a download. Each sample
    /// has at least the positions of `checkpoint`. `model` is the sample of a version.
    async fn sample_payloads(
        &self,
        pool_id: Hash,
        (checkpoint, model): (&Arc<SampledCheckpoint>, &Arc<Sample>),
        payload_hashes: &[Hash],
        cache: &mut SampleCache,
    ) -> Vec<Sample> {
        let sample_payload = async |payload_hash| match self
            .0
            .downloaded_versions
            .get_payload(pool_id, payload_hash)
        {
            Some(payload) => self.load_payload_sample(&payload, model).await.cloned(),
            None => self.sample_payload(payload_hash, checkpoint.get_delta()).await,
        };
        let payload_hashes = &payload_hashes[..payload_hashes.len().min(MAX_PAYLOAD_COUNT)];
        let mut unread_hashes = payload_hashes.to_vec();
        unread_hashes.retain(|hash| !cache.contains_key(hash));
        for hashes in unread_hashes.chunks(CONCURRENT_READ_COUNT) {
            let batch = futures::future::join_all(hashes.iter().copied().map(&sample_payload));
            cache.extend(hashes.iter().copied().zip(batch.await));
        }
        payload_hashes.iter().filter_map(|hash| cache[hash].clone()).collect()
    }

    /// Returns `None` if no node knows the version any longer.
    pub(super) async fn find_description(
        &self,
        address: &PoolAddress,
        set_digest: Hash,
    ) -> Result<Option<VersionDescription>, ApiError> {
        match self.describe_version(address, &VersionParameters::for_digest(set_digest)).await {
            Err(error)
                if matches!(error.code, ErrorCode::VersionNotFound | ErrorCode::VersionGone) =>
            {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Lists the served and the downloaded versions that can be the parent, the most similar first.
    async fn list_candidates(
        &self,
        pool_id: Hash,
        base_layout: Arc<Layout>,
        checkpoint: Arc<SampledCheckpoint>,
        kind: InputKind,
    ) -> Vec<(VersionDescription, Arc<Sample>)> {
        let mut versions = self.0.downloaded_versions.list_versions(pool_id);
        let served =
            self.read_state().pools.get(&pool_id).and_then(|pool| pool.get_served().cloned());
        if let Some(served) = served.filter(|_| kind == InputKind::Checkpoint) {
            let ResolvedVersion { description, model } =
                ResolvedVersion::for_published(pool_id, &served);
            let sample = OnceCell::from(Arc::new(sample_model(model, base_layout).await));
            versions.push(Arc::new(SampledVersion { description, sample }));
        }
        versions.retain(|version| version.sample.initialized());
        versions.sort_by_key(|version| version.description.set_digest);
        versions.dedup_by_key(|version| version.description.set_digest);
        let rank_versions = move || {
            let mut candidates = Vec::from_iter(versions.iter().filter_map(|version| {
                let model = version.sample.get()?;
                let comparison = checkpoint.compare_with(model);
                let correlation = comparison.find_correlation().unwrap_or_default();
                let is_unsampled = kind == InputKind::Checkpoint && checkpoint.equals_base(model);
                let is_candidate = is_unsampled || kind.is_candidate(&comparison);
                is_candidate.then_some((correlation, &version.description, model))
            }));
            candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
            Vec::from_iter(candidates.into_iter().map(|(_, it, model)| (it.clone(), model.clone())))
        };
        run_and_wait(rank_versions).await
    }

    /// `own` are the team's payloads that the checkpoint may continue, and `others` the version's
    /// other ones. `model` is the version's sample.
    async fn match_parent(
        &self,
        pool_id: Hash,
        checkpoint: &Arc<SampledCheckpoint>,
        model: Arc<Sample>,
        (own, others): (&[Hash], &[Hash]),
        kind: InputKind,
        cache: &mut SampleCache,
    ) -> Option<ParentMatch> {
        let own_samples = self.sample_payloads(pool_id, (checkpoint, &model), own, cache).await;
        let is_own_complete = own_samples.len() == own.len();
        let (shared, shared_model) = (checkpoint.clone(), model.clone());
        let compare_model = move || {
            let mut comparison = shared.compare_with(&shared_model);
            comparison.exclude_deltas(&own_samples);
            let is_unsampled = kind == InputKind::Checkpoint
                && shared.has_no_other_change(&shared_model, &comparison);
            let may_be_parent = comparison.may_be_parent();
            (is_unsampled || kind.is_candidate(&comparison)).then_some((
                comparison,
                may_be_parent,
                is_unsampled,
            ))
        };
        // Unless the runs are similar, this decides, and no other payload is read.
        let (mut comparison, may_be_parent, is_unsampled) = run_and_wait(compare_model).await?;
        if is_unsampled {
            return Some(ParentMatch::UnsampledChange);
        }
        if kind == InputKind::Checkpoint && !may_be_parent {
            let hashes = &others[..others.len().min(INSTRUMENT_COUNT)];
            let samples = self.sample_payloads(pool_id, (checkpoint, &model), hashes, cache).await;
            let compare = move || comparison.has_contributions(&samples).then_some(comparison);
            comparison = run_and_wait(compare).await?;
        }
        let samples = self.sample_payloads(pool_id, (checkpoint, &model), others, cache).await;
        let is_complete = samples.len() == others.len();
        run_and_wait(move || match kind {
            InputKind::Checkpoint if comparison.is_duplicate(&samples) => {
                Some(ParentMatch::EqualSample)
            }
            InputKind::Checkpoint => Some(ParentMatch::Continuation),
            InputKind::Delta => {
                (is_complete && is_own_complete && comparison.has_merge_noise(&samples))
                    .then_some(ParentMatch::Continuation)
            }
        })
        .await
    }

    /// Returns whether the slot of `target` has a run that has started from the base.
    async fn has_run_from_base(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        team: &str,
        target: &PushParameters,
    ) -> Result<bool, ApiError> {
        let continues_run = |set: &OrSet| {
            let head =
                find_target_slot(set, team, target).and_then(|it| set.get_head_contribution(&it));
            let tag = head.and_then(|(id, _)| set.get_tag(&id));
            tag.is_some_and(|it| it.decode_details().parent.is_none())
        };
        // The slot's previous checkpoint may have gone to another node.
        let has_slot = target.slot.is_some() || target.replaces.is_some();
        if has_slot && !self.read_set(address, &pool_id, continues_run)? {
            self.refresh_heads().await?;
        }
        self.read_set(address, &pool_id, continues_run)
    }

    /// Lists the latest payloads of `team` that the pool's base contains: those of `slot`, and the others.
    fn list_folded_payloads(
        &self,
        pool_id: &Hash,
        team: &str,
        slot: Option<&SlotKey>,
    ) -> [Vec<Hash>; 2] {
        let state = self.read_state();
        let contents = state.core.get_pools().get_base_contents(pool_id);
        let mut lists = [Vec::new(), Vec::new()];
        for (payload_hash, slots) in contents.iter_team_payloads(team) {
            let list = &mut lists[usize::from(slot.is_none_or(|it| !slots.contains(it)))];
            if list.len() < FOLDED_PAYLOAD_COUNT {
                list.push(payload_hash);
            }
        }
        lists
    }

    /// Returns the folded payload `payload_hash` of the pool's base, unless it is retracted or purged.
    fn find_folded_blob(&self, pool_id: &Hash, payload_hash: Hash) -> Option<BlobRef> {
        let state = self.read_state();
        let pools = state.core.get_pools();
        let overlap = pools.get_base_contents(pool_id).find_payload(payload_hash)?;
        let set = &pools.get_pool(&overlap.source_id)?.contributions;
        let (_, add) = set.get_tag(&overlap.contribution_id)?.decode_adds().next()?;
        (pools.get_blob_use(&payload_hash) != BlobUse::Unused).then_some(add.payload)
    }

    /// Fetches a folded payload. Fails with `CatchingUp` unless it is then held or gone.
    async fn fetch_folded_payload(&self, blob: BlobRef) -> Result<(), ApiError> {
        self.fetch_retained_blob(blob).await;
        let (core, payload_id) = (&self.read_state().core, blob.get_payload_id());
        if core.get_file(&payload_id).is_some() || core.is_blob_gone(&payload_id) {
            return Ok(());
        }
        let message = format!(
            "this node does not hold the team's folded payload {} yet, with which it compares the input; repeat the push, or name the input's start with --parent",
            blob.hash
        );
        Err(ApiError::new(ErrorCode::CatchingUp, message))
    }

    /// Finds a version with other teams' contributions from which `team` may have trained the checkpoint.
    pub async fn find_parent(
        &self,
        address: &PoolAddress,
        team: &str,
        query: ParentQuery,
    ) -> Result<ParentResponse, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let downloaded_versions = self.0.downloaded_versions.list_team_digests(pool_id, team);
        if let Some(set_digest) = query.set_digest
            && let Some(version) = self.find_description(address, set_digest).await?
        {
            let [_, others] = self.partition_payloads(team, &version).await;
            // Otherwise the sample decides, since `load_state_dict` leaves a stale `set_digest`.
            if !others.is_empty() {
                let parent = Some(set_digest);
                return Ok(ParentResponse { parent, downloaded_versions, ..Default::default() });
            }
        }
        let delta = Arc::new(Sample::from_iter(query.tensors));
        let checkpoint = self.sample_checkpoint(address, pool_id, &delta).await?;
        let mut versions =
            self.search_parent(address, pool_id, team, &checkpoint, InputKind::Checkpoint).await?;
        let target =
            PushParameters { slot: query.slot, replaces: query.replaces, ..Default::default() };
        // Any node may have served a retracted contribution, and this one has deleted its payload.
        let [has_retracted, has_inactive] = self.read_set(address, &pool_id, |set| {
            let counts = || set.iter_teams().filter(|it| it.0 != team).map(|it| it.1.counts);
            [counts().any(|it| it.retracted > 0), counts().any(|it| it.inactive > 0)]
        })?;
        let unsampled_version = versions.remove(&ParentMatch::UnsampledChange);
        let has_fold = !self.read_state().core.get_pools().get_base_contents(&pool_id).is_empty();
        let has_run_from_base =
            (has_retracted || has_inactive || unsampled_version.is_some() || has_fold)
                && self.has_run_from_base(address, pool_id, team, &target).await?;
        let deactivated_contribution = match has_inactive && !has_run_from_base {
            true => self.find_deactivated_training(address, pool_id, team, &checkpoint).await?,
            false => None,
        };
        let slot = self.read_set(address, &pool_id, |set| find_target_slot(set, team, &target))?;
        let [slot_hashes, other_hashes] = self.list_folded_payloads(&pool_id, team, slot.as_ref());
        let hashes = slot_hashes.iter().chain(&other_hashes);
        // The client refuses these inputs without the first payload, which only other nodes may retain.
        if (query.has_unchecked_factors || (query.has_unchecked_weights && !has_run_from_base))
            && let Some(&payload_hash) = slot_hashes.first().or(other_hashes.first())
            && let Some(blob) = self.find_folded_blob(&pool_id, payload_hash)
        {
            self.fetch_folded_payload(blob).await?;
        }
        let samples =
            futures::future::join_all(hashes.map(|it| self.sample_payload(*it, &delta))).await;
        let lacks_folded_payload = samples.first().is_some_and(Option::is_none);
        // Most runs in another slot are new, and one with a larger learning rate excludes nothing.
        let (slot_samples, other_samples) = samples.split_at(slot_hashes.len());
        let may_repeat_folded = slot_samples.iter().flatten().any(|it| delta.may_contain(it))
            || other_samples.iter().flatten().any(|it| delta.evidently_contains(it));
        Ok(ParentResponse {
            parent: versions.remove(&ParentMatch::Continuation),
            may_have_retracted: has_retracted && !has_run_from_base,
            parent_unless_duplicate: versions.remove(&ParentMatch::EqualSample),
            unsampled_version: unsampled_version.filter(|_| !has_run_from_base),
            folded_samples: samples.into_iter().flatten().map(Sample::into_tensors).collect(),
            may_repeat_folded,
            lacks_folded_payload,
            has_run_from_base,
            deactivated_contribution,
            downloaded_versions,
        })
    }

    /// Fails if the uploaded delta evidently contains a version that was downloaded.
    pub(super) async fn check_lineage(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        team: &str,
        upload: UploadedDelta,
    ) -> Result<(), ApiError> {
        let versions = self.0.downloaded_versions.list_versions(pool_id);
        if versions.is_empty() {
            return Ok(());
        }
        let node = self.clone();
        let read_sample = move || {
            let delta = node.open_upload(upload).ok()?;
            Sample::read(&*delta, &Layout::read(&*delta).ok()?).ok()
        };
        let Some(delta) = run_and_wait(read_sample).await else { return Ok(()) };
        let delta = self.sample_checkpoint(address, pool_id, &delta).await?;
        let versions = self.search_parent(address, pool_id, team, &delta, InputKind::Delta).await?;
        let Some(parent) = versions.get(&ParentMatch::Continuation) else { return Ok(()) };
        let message = format!(
            "the delta contains version {parent} or a similar one, so it would repeat other teams' contributions, even after their retraction; subtract the version that the training started from instead of the base, or pass --force {FORCE_HINT}"
        );
        Err(ApiError::new(ErrorCode::InvalidPayload, message))
    }

    async fn sample_checkpoint(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        delta: &Sample,
    ) -> Result<Arc<SampledCheckpoint>, ApiError> {
        let layout = self.load_base_layout(address, pool_id).await?;
        let base = sample_model(self.open_base(address).await?, layout).await;
        Ok(Arc::new(SampledCheckpoint::new(base, delta)))
    }

    /// Returns the most similar version for each kind of match. A continuation ends the search.
    async fn search_parent(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        team: &str,
        checkpoint: &Arc<SampledCheckpoint>,
        kind: InputKind,
    ) -> Result<BTreeMap<ParentMatch, Hash>, ApiError> {
        let layout = self.load_base_layout(address, pool_id).await?;
        let (mut compared_count, mut cache) = (0, SampleCache::new());
        let mut versions = BTreeMap::new();
        for (version, model) in
            self.list_candidates(pool_id, layout, checkpoint.clone(), kind).await
        {
            let [mut own, others] = self.partition_payloads(team, &version).await;
            if others.is_empty() {
                continue;
            }
            let mut recent = self.list_recent_payloads(&pool_id, team);
            recent.retain(|hash| !own.contains(hash));
            own.splice(0..0, recent);
            compared_count += 1;
            let parent_match = self
                .match_parent(pool_id, checkpoint, model, (&own, &others), kind, &mut cache)
                .await;
            if let Some(parent_match) = parent_match {
                versions.entry(parent_match).or_insert(version.set_digest);
            }
            if parent_match == Some(ParentMatch::Continuation)
                || (kind == InputKind::Delta && compared_count == CANDIDATE_COUNT)
            {
                break;
            }
        }
        Ok(versions)
    }

    /// Fails if a fork would carry a contribution of `version` onto a base that contains it, or
    /// another checkpoint of its run, since the base is or was trained from `base_version`.
    /// Returns whether the pool knows that version.
    pub(crate) async fn check_base_version(
        &self,
        address: &PoolAddress,
        base_version: Hash,
        version: &VersionDescription,
    ) -> Result<bool, ApiError> {
        let Some(base) = self.find_description(address, base_version).await? else {
            return Ok(false);
        };
        let pool_id = version.pool_id;
        let list_runs = |core: &Core, set: &OrSet, entry: &Contribution| {
            let id = entry.contribution_id;
            let parent = set.get_tag(&id)?.decode_details().parent;
            let start = core.get_pools().find_start(&pool_id, parent);
            Some(Vec::from_iter(set.list_slots(&id).into_iter().map(|slot| ((slot, start), id))))
        };
        let base_runs = self.map_in_batches(pool_id, &base.contributions.to_vec(), list_runs).await;
        let base_runs = BTreeMap::from_iter(base_runs.into_iter().flatten());
        let runs = self.map_in_batches(pool_id, &version.contributions.to_vec(), list_runs).await;
        let Some(id) = runs.iter().flatten().find_map(|(run, _)| base_runs.get(run)) else {
            return Ok(true);
        };
        let message = format!(
            "the new base is version {base_version} or was trained from it, and so contains contribution {id}, whose run the fork would add again; use --fold, or create a pool with that base"
        );
        Err(ApiError::new(ErrorCode::Conflict, message))
    }
}
