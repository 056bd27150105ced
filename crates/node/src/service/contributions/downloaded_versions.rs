//! Samples of the downloaded versions and of their payloads. A checkpoint can only be trained from
//! a version that was downloaded, and the node may have deleted those files before its push.

use std::{collections::VecDeque, sync::Arc};

use mergemesh_api::PoolAddress;
use mergemesh_checkpoint::Sample;
use mergemesh_merge::Recipe;
use mergemesh_tensor::Layout;
use mergemesh_types::{Hash, Weight};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{Node, OpenBlob, ResolvedVersion, VersionDescription, threads::run_and_wait};

/// A sample has 256 KiB.
const MAX_DOWNLOAD_COUNT: usize = 64;
/// A team that follows `latest` does not displace the versions from which others train.
const MAX_TEAM_DOWNLOAD_COUNT: usize = 8;
/// The payloads of a larger version are not sampled, since its model hardly resembles one of them.
const MAX_SAMPLED_PAYLOAD_COUNT: usize = 128;

pub(super) struct SampledVersion {
    pub description: VersionDescription,
    /// Of the model. It is empty if the model could not be read.
    pub sample: OnceCell<Arc<Sample>>,
}

pub(super) struct SampledPayload {
    pool_id: Hash,
    payload_hash: Hash,
    /// At the positions of the model's sample.
    sample: OnceCell<Sample>,
}

/// Both queues have the latest download first.
#[derive(Default)]
struct Downloads {
    /// Each with the team that has downloaded it.
    versions: VecDeque<(String, Arc<SampledVersion>)>,
    payloads: VecDeque<Arc<SampledPayload>>,
}

/// Each team's last downloads from this node.
#[derive(Default)]
pub(crate) struct DownloadedVersions(Mutex<Downloads>);

impl Downloads {
    fn find_payload_index(&self, pool_id: Hash, payload_hash: Hash) -> Option<usize> {
        self.payloads.iter().position(|it| (it.pool_id, it.payload_hash) == (pool_id, payload_hash))
    }

    /// Returns the payloads that need a sample. One that another of `versions` has was sampled then,
    /// so a full queue does not make each version read all its payloads.
    fn insert_payloads(&mut self, version: &VersionDescription) -> Vec<Arc<SampledPayload>> {
        let (pool_id, mut new_payloads) = (version.pool_id, Vec::new());
        if version.contributions.len() > MAX_SAMPLED_PAYLOAD_COUNT {
            return new_payloads;
        }
        for entry in version.contributions.iter() {
            let payload_hash = entry.payload_hash;
            let mut others = self.versions.iter().map(|(_, other)| &other.description);
            if let Some(index) = self.find_payload_index(pool_id, payload_hash) {
                self.payloads.make_contiguous()[..=index].rotate_right(1);
            } else if !others.any(|other| {
                other.pool_id == pool_id
                    && other.contributions.find_contribution(&entry.contribution_id).is_some()
            }) {
                let payload =
                    Arc::new(SampledPayload { pool_id, payload_hash, sample: OnceCell::new() });
                self.payloads.push_front(payload.clone());
                new_payloads.push(payload);
            }
        }
        self.payloads.truncate(MAX_SAMPLED_PAYLOAD_COUNT);
        new_payloads
    }
}

impl DownloadedVersions {
    /// Also returns the payloads that need a sample.
    fn insert_version(
        &self,
        team: &str,
        description: &VersionDescription,
    ) -> (Arc<SampledVersion>, Vec<Arc<SampledPayload>>) {
        let mut downloads = self.0.lock();
        let is_same = |it: &SampledVersion| {
            (it.description.pool_id, it.description.set_digest)
                == (description.pool_id, description.set_digest)
        };
        let (version, payloads) = match downloads.versions.iter().find(|it| is_same(&it.1)) {
            Some((_, version)) => (version.clone(), Vec::new()),
            None => (
                Arc::new(SampledVersion {
                    description: description.clone(),
                    sample: OnceCell::new(),
                }),
                downloads.insert_payloads(description),
            ),
        };
        let mut earlier_counts = 1..;
        downloads.versions.retain(|(other_team, other)| {
            other_team != team
                || !is_same(other) && earlier_counts.next() < Some(MAX_TEAM_DOWNLOAD_COUNT)
        });
        downloads.versions.truncate(MAX_DOWNLOAD_COUNT - 1);
        downloads.versions.push_front((team.to_owned(), version.clone()));
        (version, payloads)
    }

    pub(super) fn list_team_digests(&self, pool_id: Hash, team: &str) -> Vec<Hash> {
        let entries = &self.0.lock().versions;
        let versions = entries.iter().filter(|it| it.0 == team).map(|it| &it.1.description);
        versions.filter(|it| it.pool_id == pool_id).map(|it| it.set_digest).collect()
    }

    pub(super) fn list_versions(&self, pool_id: Hash) -> Vec<Arc<SampledVersion>> {
        let entries = &self.0.lock().versions;
        let versions = entries.iter().filter(|(_, it)| it.description.pool_id == pool_id);
        versions.map(|(_, version)| version.clone()).collect()
    }

    pub(super) fn get_payload(&self, pool_id: Hash, hash: Hash) -> Option<Arc<SampledPayload>> {
        let downloads = self.0.lock();
        Some(downloads.payloads[downloads.find_payload_index(pool_id, hash)?].clone())
    }
}

/// Returns what the sample `delta` with `weight` adds to a merge of `total_weight`, apart from the
/// election of signs.
pub(crate) fn estimate_merge_share(
    delta: Sample,
    recipe: &Recipe,
    weight: Weight,
    total_weight: f64,
) -> Sample {
    let divisor = if recipe.is_normalized() { total_weight } else { 1.0 };
    let trimmed = match recipe.get_trim_density() {
        Some(density) => delta.trim_values(density.to_f64()),
        None => delta,
    };
    trimmed.scale_values(recipe.get_lambda() * f64::from(weight.to_f32()) / divisor)
}

/// Samples a base or a model. A read error gives an empty sample, which only weakens the search.
pub(crate) async fn sample_model(model: OpenBlob, base_layout: Arc<Layout>) -> Sample {
    run_and_wait(move || Sample::read(model.get_reader(), &base_layout)).await.unwrap_or_default()
}

impl Node {
    /// Samples the model and its new payloads in the background, unless it has done so before.
    pub fn record_download(
        &self,
        address: &PoolAddress,
        ResolvedVersion { description, model }: &ResolvedVersion,
    ) {
        let (version, payloads) =
            self.0.downloaded_versions.insert_version(&self.get_account().team, description);
        if version.sample.initialized() && payloads.is_empty() {
            return;
        }
        let (node, address, model) = (self.clone(), address.clone(), model.clone());
        self.0.components.tasks.spawn_task(async move {
            let pool_id = version.description.pool_id;
            let Ok(layout) = node.load_base_layout(&address, pool_id).await else { return };
            let read_sample = async move || Arc::new(sample_model(model, layout).await);
            let model = version.sample.get_or_init(read_sample).await;
            for payload in payloads.iter().filter(|_| **model != Sample::default()) {
                node.load_payload_sample(payload, model).await;
            }
        });
    }

    /// Returns `None` if this node does not hold the payload.
    pub(crate) async fn sample_payload(
        &self,
        payload_hash: Hash,
        positions: &Arc<Sample>,
    ) -> Option<Sample> {
        let (payload, positions) = (self.open_payload(payload_hash).await.ok()?, positions.clone());
        let read_sample = move || {
            let source = payload.get_reader();
            positions.read_positions(source, &Layout::read(source).ok()?).ok()
        };
        run_and_wait(read_sample).await
    }

    /// Reads the payload's sample at most once. `model` is the sample of any version of its pool.
    pub(super) async fn load_payload_sample<'a>(
        &self,
        payload: &'a SampledPayload,
        model: &Arc<Sample>,
    ) -> Option<&'a Sample> {
        let read_sample = async || self.sample_payload(payload.payload_hash, model).await.ok_or(());
        payload.sample.get_or_try_init(read_sample).await.ok()
    }
}
