//! Which token has a running download of which version. A download may consist of several requests,
//! and keeps its model between them. Only such a download may continue after a retraction.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use mergemesh_types::Hash;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::VersionDescription;
use crate::blob::{OpenBlob, WeakBlob};

/// A download ends this long after its version is gone, or after its last response.
const GRACE_PERIOD: Duration = Duration::from_secs(60);
/// Of one token and pool. Further downloads are kept only while they have an open response.
const MAX_DOWNLOAD_COUNT: usize = 8;

/// A version that the node checks for retractions for as long as it keeps any of its bytes.
pub(crate) struct TrackedVersion {
    pub description: VersionDescription,
    /// The pool's count of retractions at the last check that found none in the version.
    pub checked_retraction_count: AtomicUsize,
}

impl TrackedVersion {
    pub fn new(description: VersionDescription) -> Self {
        Self { description, checked_retraction_count: usize::MAX.into() }
    }
}

struct DownloadState {
    /// `None` once the download is complete, so that a reader of each version keeps no files.
    model: Option<OpenBlob>,
    weak_model: WeakBlob,
    /// The files whose last byte has not been sent. `None` before the first response with weights.
    pending_files: Option<BTreeSet<String>>,
    response_count: usize,
    last_use: Instant,
    /// When a retraction made the version unavailable to new downloads.
    gone_time: Option<Instant>,
}

impl DownloadState {
    fn is_complete(&self) -> bool {
        self.response_count == 0 && self.pending_files.as_ref().is_some_and(BTreeSet::is_empty)
    }

    fn has_grace_period_ended(&self) -> bool {
        self.gone_time.is_some_and(|time| time.elapsed() >= GRACE_PERIOD)
    }

    fn has_expired(&self) -> bool {
        self.has_grace_period_ended()
            || self.response_count == 0 && self.last_use.elapsed() >= GRACE_PERIOD
    }
}

/// The requests of one token for one version.
pub struct Download {
    pub(crate) version: TrackedVersion,
    state: Mutex<DownloadState>,
    expiry: CancellationToken,
}

impl Download {
    /// Returns the model if the download may continue. The node cannot know whether the last bytes
    /// that it sent have arrived, so a complete download may still request a range.
    pub(crate) fn find_model(&self, is_range: bool) -> Option<OpenBlob> {
        let state = self.state.lock();
        let may_continue = !state.has_expired() && (is_range || !state.is_complete());
        state.weak_model.upgrade().filter(|model| may_continue && !model.is_corrupt())
    }

    /// Returns whether a response has had weights. A load from the client's cache sends requests too.
    pub(crate) fn has_sent_weights(&self) -> bool {
        self.state.lock().pending_files.is_some()
    }

    /// Notes that the version has been gone since `gone_time` at the latest, or that it is available.
    pub(crate) fn set_gone_time(&self, gone_time: Option<Instant>) {
        let mut state = self.state.lock();
        state.gone_time = gone_time.map(|time| state.gone_time.unwrap_or(time));
    }

    /// Notes a request, and keeps `model` for the next one.
    pub(crate) fn record_request(&self, model: Option<&OpenBlob>) {
        let mut state = self.state.lock();
        state.last_use = Instant::now();
        if let Some(model) = model {
            state.weak_model = model.downgrade();
            state.model = Some(model.clone()).filter(|_| !state.is_complete());
        }
    }

    /// Notes a response with bytes of `file_name`, which is one of the download's `file_names`.
    pub fn start_response(
        self: Arc<Self>,
        file_name: &str,
        file_names: BTreeSet<String>,
    ) -> DownloadResponse {
        let mut state = self.state.lock();
        // A file that was sent already belongs to a further reader with the same token.
        if !state.pending_files.as_ref().is_some_and(|files| files.contains(file_name)) {
            state.pending_files = Some(file_names);
        }
        state.response_count += 1;
        state.model = state.weak_model.upgrade();
        drop(state);
        DownloadResponse { download: self, file_name: file_name.to_owned() }
    }

    /// Returns once the grace period after a retraction has ended.
    pub fn wait_for_expiry(&self) -> impl Future<Output = ()> + Send + use<> {
        self.expiry.clone().cancelled_owned()
    }
}

/// Counts as an open response of its download until it is dropped.
pub struct DownloadResponse {
    download: Arc<Download>,
    file_name: String,
}

impl DownloadResponse {
    pub fn record_end_of_file(&self) {
        self.download
            .state
            .lock()
            .pending_files
            .as_mut()
            .map(|files| files.remove(&self.file_name));
    }
}

impl Drop for DownloadResponse {
    fn drop(&mut self) {
        let mut state = self.download.state.lock();
        state.response_count -= 1;
        state.last_use = Instant::now();
        let is_complete = state.is_complete();
        let _model = state.model.take_if(|_| is_complete);
        drop(state);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ReaderKey {
    pub token_hash: Hash,
    pub pool_id: Hash,
}

#[derive(Default)]
pub(crate) struct DownloadTable(Mutex<HashMap<ReaderKey, Vec<Arc<Download>>>>);

fn find_running(downloads: &[Arc<Download>], set_digest: Hash) -> Option<Arc<Download>> {
    let is_running = |download: &&Arc<Download>| {
        download.version.description.set_digest == set_digest
            && !download.state.lock().has_expired()
    };
    downloads.iter().find(is_running).cloned()
}

impl DownloadTable {
    pub fn find_download(&self, key: ReaderKey, set_digest: Hash) -> Option<Arc<Download>> {
        find_running(self.0.lock().get(&key)?, set_digest)
    }

    /// Returns the token's running download of the version, which is new if it has none.
    pub fn insert_download(&self, key: ReaderKey, version: &VersionDescription) -> Arc<Download> {
        let mut readers = self.0.lock();
        let downloads = readers.entry(key).or_default();
        find_running(downloads, version.set_digest).unwrap_or_else(|| {
            let state = DownloadState {
                model: None,
                weak_model: WeakBlob::default(),
                pending_files: None,
                response_count: 0,
                last_use: Instant::now(),
                gone_time: None,
            };
            let download = Arc::new(Download {
                version: TrackedVersion::new(version.clone()),
                state: Mutex::new(state),
                expiry: CancellationToken::new(),
            });
            downloads.push(download.clone());
            download
        })
    }

    pub fn list_digests(&self, key: ReaderKey) -> Vec<Hash> {
        let readers = self.0.lock();
        let downloads = readers.get(&key).into_iter().flatten();
        let running = downloads.filter(|download| !download.state.lock().has_expired());
        running.map(|download| download.version.description.set_digest).collect()
    }

    pub fn list_downloads(&self) -> Vec<Arc<Download>> {
        self.0.lock().values().flatten().cloned().collect()
    }

    /// Ends the downloads that have expired or exceed `MAX_DOWNLOAD_COUNT`. It blocks while it
    /// deletes files.
    pub fn remove_expired_downloads(&self) {
        let mut removed = Vec::new();
        self.0.lock().retain(|_, downloads| {
            downloads.sort_by_cached_key(|download| {
                let state = download.state.lock();
                std::cmp::Reverse((!state.has_expired(), !state.is_complete(), state.last_use))
            });
            let mut count = 0;
            removed.extend(downloads.extract_if(.., |download| {
                let state = download.state.lock();
                count += 1;
                state.has_expired() || count > MAX_DOWNLOAD_COUNT && state.response_count == 0
            }));
            !downloads.is_empty()
        });
        for download in removed {
            if download.state.lock().has_grace_period_ended() {
                download.expiry.cancel();
            }
        }
    }

    /// Makes the downloads of the selected pools give up their models. It blocks while it deletes files.
    pub(super) fn release_models(&self, is_selected: impl Fn(Hash) -> bool) {
        for download in self.list_downloads() {
            if is_selected(download.version.description.pool_id) {
                let _model = download.state.lock().model.take();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use mergemesh_merge::{Recipe, RecipeOptions};
    use tokio::time::advance;

    use super::*;

    const KEY: ReaderKey = ReaderKey { token_hash: Hash([1; 32]), pool_id: Hash([2; 32]) };
    const SECOND: Duration = Duration::from_secs(1);

    fn start_download(table: &DownloadTable, index: u8) -> Arc<Download> {
        let options = RecipeOptions { strategy: Some("average".into()), ..Default::default() };
        let version = VersionDescription {
            pool_id: KEY.pool_id,
            set_digest: Hash([index; 32]),
            model_hash: Hash::default(),
            recipe: Recipe::new(Hash::default(), &options, Default::default()).unwrap(),
            has_other_recipe: false,
            contributions: Default::default(),
            retracted: Vec::new(),
        };
        table.insert_download(KEY, &version)
    }

    #[tokio::test(start_paused = true)]
    async fn the_grace_period_starts_at_the_retraction_and_no_request_extends_it() {
        let table = DownloadTable::default();
        let download = start_download(&table, 0);
        let _response = download.clone().start_response("model", ["model".into()].into());
        advance(10 * GRACE_PERIOD).await;
        for _ in 0..GRACE_PERIOD.as_secs() {
            download.set_gone_time(Some(Instant::now()));
            download.record_request(None);
            table.remove_expired_downloads();
            assert_eq!(table.list_digests(KEY).len(), 1);
            assert!(download.wait_for_expiry().now_or_never().is_none());
            advance(SECOND).await;
        }
        assert_eq!(table.list_digests(KEY), []);
        table.remove_expired_downloads();
        assert!(download.wait_for_expiry().now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_a_bounded_count_of_idle_downloads() {
        let table = DownloadTable::default();
        let _response = start_download(&table, 0).start_response("model", ["model".into()].into());
        for index in 1..20 {
            advance(SECOND).await;
            start_download(&table, index);
        }
        table.remove_expired_downloads();
        assert_eq!(table.list_digests(KEY).len(), MAX_DOWNLOAD_COUNT + 1);
        advance(GRACE_PERIOD).await;
        assert_eq!(table.list_digests(KEY), [Hash([0; 32])]);
    }
}
