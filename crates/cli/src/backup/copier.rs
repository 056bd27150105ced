//! Copies the blobs of one reading of the records from a running node.
//!
//! The node's files are opened as soon as they exist, so no later write, eviction or rebase affects
//! the copy. The records are read again only for a payload that the node will never fetch.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, hash_map::Entry},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use mergemesh_crdt::{BlobUse, Pools};
use mergemesh_store::BlobReader;
use mergemesh_types::{Hash, PayloadId, StoredBlob};

use super::{
    chains::{Forms, Selection},
    manifest::{BlobObject, ObjectName},
    needs::{Need, VersionManifests, describe_payload},
    node_files::{CopyTask, NodeFiles, keep_files_open, raise_descriptor_limit},
    object_source::{ObjectSource, ObjectSources},
    records::{Reading, RecordReader},
    repository::{Repository, Snapshot, SourceError},
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The listings, and the readings of the records, each take at most one part in this many of a wait.
const PAUSE_FACTOR: u32 = 4;
const MIN_READING_INTERVAL: Duration = Duration::from_secs(1);
/// A node may postpone the fsync and the final name of a complete file for 10 s.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(15);
/// An unreadable file is tried again after this time, since the node repairs it in place.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay before each attempt to copy the retained payloads.
const RETAINED_COPY_DELAYS: [Duration; 4] =
    [Duration::ZERO, Duration::ZERO, POLL_INTERVAL, FAILURE_TIMEOUT];

/// What one run of `backup create` knows across its attempts.
pub struct Progress {
    pub retry_timeout: Duration,
    /// The start of the time without progress, if the run is waiting or retrying.
    stall_time: Option<Instant>,
    /// Whether each object that this run has read is intact.
    verified: HashMap<ObjectName, bool>,
    pub copied_size: u64,
}

impl Progress {
    pub fn new(retry_timeout: Duration) -> Self {
        Self { retry_timeout, stall_time: None, verified: HashMap::new(), copied_size: 0 }
    }

    /// Starts the retry timeout unless it is running, and returns whether it has ended.
    pub fn has_timed_out(&mut self) -> bool {
        self.stall_time.get_or_insert_with(Instant::now).elapsed() >= self.retry_timeout
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_time.is_some()
    }

    pub fn reset_timeout(&mut self) {
        self.stall_time = None;
    }

    /// Reads the object unless this run has, and returns whether it is intact.
    async fn verify_object(&mut self, repository: &Repository, object: BlobObject) -> Result<bool> {
        if let Some(is_intact) = self.verified.get(&object.name) {
            return Ok(*is_intact);
        }
        let is_intact = repository.verify_blob(object).await?;
        self.verified.insert(object.name, is_intact);
        self.reset_timeout();
        Ok(is_intact)
    }
}

/// What a reading needs, given the files that exist.
struct Plan {
    selection: Selection,
    tasks: Vec<CopyTask>,
    /// Each needed payload that is unavailable, with its need and the missing payload of its chain.
    missing: BTreeMap<Hash, (Need, Hash)>,
}

pub struct Copier<'a> {
    repository: &'a Repository,
    reader: &'a RecordReader<'a>,
    progress: &'a mut Progress,
    generation: u64,
    writer_id: u32,
    max_open_count: usize,
    /// The objects that the manifest may name, by stored hash.
    pub stored: BTreeMap<Hash, BlobObject>,
    /// The read error of each of those that this run could not read. It is replaced, but never dropped.
    unreadable: HashMap<ObjectName, anyhow::Error>,
    /// The objects that interrupted runs have written for this generation, by stored hash.
    leftovers: HashMap<Hash, ObjectName>,
    manifests: VersionManifests,
    /// By stored hash, the node's files that could not be copied: the payload, the time and the cause.
    failures: HashMap<Hash, (Hash, Instant, String)>,
    pub warnings: Vec<String>,
}

impl<'a> Copier<'a> {
    /// With `verify_all`, it reads every object of the previous backup.
    pub async fn new(
        repository: &'a Repository,
        snapshot: &Snapshot,
        reader: &'a RecordReader<'a>,
        progress: &'a mut Progress,
        verify_all: bool,
    ) -> Result<Self> {
        let (mut stored, mut unreadable, mut warnings) =
            (BTreeMap::new(), HashMap::new(), Vec::new());
        for &object in &reader.previous.objects {
            let listed_size = snapshot.listing.get(&object.name);
            let mut is_intact = listed_size.is_none_or(|size| *size == object.blob.size)
                && progress.verified.get(&object.name) != Some(&false);
            // A directory's listing omits an entry whose `lstat` fails, so only a read shows an absence.
            if is_intact && listed_size.is_none() {
                progress.verified.remove(&object.name);
            }
            if is_intact && (verify_all || listed_size.is_none()) {
                match progress.verify_object(repository, object).await {
                    Ok(is_verified) => is_intact = is_verified,
                    Err(error) => _ = unreadable.insert(object.name, error),
                }
            }
            if is_intact {
                stored.insert(object.blob.hash, object);
            } else {
                warnings.push(format!(
                    "the previous backup's object {} of the payload {} was missing or corrupt",
                    object.name,
                    object.blob.get_payload().hash
                ));
            }
        }
        let generation = snapshot.next_generation;
        let leftovers = snapshot.listing.keys().filter(|name| name.generation == generation);
        Ok(Self {
            repository,
            reader,
            progress,
            generation,
            writer_id: rand::random(),
            max_open_count: raise_descriptor_limit(),
            stored,
            unreadable,
            leftovers: leftovers.map(|name| (name.hash, *name)).collect(),
            manifests: VersionManifests::default(),
            failures: HashMap::new(),
            warnings,
        })
    }

    pub fn create_name(&self, hash: Hash) -> ObjectName {
        ObjectName { generation: self.generation, hash, writer_id: self.writer_id }
    }

    /// With `should_retry`, the result includes the files that have failed, unless one did so recently.
    fn list_files(&self, tasks: &[CopyTask], should_retry: bool) -> Result<NodeFiles> {
        let mut failure_ages = self.failures.values().map(|(_, time, _)| time.elapsed());
        let is_retry_due = should_retry && failure_ages.all(|age| age >= FAILURE_TIMEOUT);
        let is_usable = |hash: &Hash| is_retry_due || !self.failures.contains_key(hash);
        NodeFiles::list_files(self.reader.source, tasks, is_usable)
    }

    /// The node's forms prevail, since an earlier one may depend on a retracted payload.
    fn collect_forms(&self, files: &NodeFiles) -> Forms {
        files.iter_blobs().chain(self.stored.values().map(|object| object.blob)).collect()
    }

    async fn list_needs(
        &mut self,
        pools: &Pools,
        files: &NodeFiles,
    ) -> Result<BTreeMap<Hash, Need>> {
        let (repository, stored) = (self.repository, &self.stored);
        let damaged = std::cell::RefCell::new(Vec::new());
        let read_bytes = async |hash| match (files.read_bytes(&hash), stored.get(&hash)) {
            (None, Some(object)) => {
                let bytes = repository.read_small_blob(*object).await?;
                damaged.borrow_mut().extend(bytes.is_none().then_some(*object));
                Ok(bytes)
            }
            (bytes, _) => Ok(bytes),
        };
        self.manifests.read_manifests(pools, read_bytes).await?;
        for object in damaged.into_inner() {
            self.progress.verified.insert(object.name, false);
            self.stored.remove(&object.blob.hash);
        }
        Ok(self.manifests.list_needs(pools))
    }

    async fn create_plan(&mut self, pools: &Pools, files: &NodeFiles) -> Result<Plan> {
        let needs = self.list_needs(pools, files).await?;
        let (forms, permanent) =
            (self.collect_forms(files), self.manifests.find_permanent_blobs(pools));
        let (mut selection, mut missing, mut blobs) =
            (Selection::new(), BTreeMap::new(), Vec::new());
        for (&hash, &need) in &needs {
            match forms.select_chain(hash, &mut selection) {
                Ok(chain) => blobs.extend(chain),
                Err(missing_hash) => _ = missing.insert(hash, (need, missing_hash)),
            }
        }
        // No node fetches these, but none that holds one evicts it.
        for hash in forms.iter_payload_hashes() {
            if !needs.contains_key(&hash) && permanent.contains_blob(&PayloadId(hash)) {
                blobs.extend(forms.select_chain(hash, &mut selection).unwrap_or_default());
            }
        }
        Ok(Plan { selection, tasks: self.create_tasks(files, blobs), missing })
    }

    fn create_tasks(&self, files: &NodeFiles, mut blobs: Vec<StoredBlob>) -> Vec<CopyTask> {
        blobs.retain(|blob| match self.stored.get(&blob.hash) {
            Some(object) if object.blob == *blob => {
                self.unreadable.contains_key(&object.name) && files.contains_blob(blob)
            }
            _ => true,
        });
        blobs.into_iter().map(|blob| files.create_task(blob)).collect()
    }

    /// Returns an interrupted run's object of the blob, if it reads back intact. That run has decoded it.
    async fn find_leftover(&mut self, blob: StoredBlob) -> Option<BlobObject> {
        let object = BlobObject { blob, name: self.leftovers.remove(&blob.hash)? };
        let result = self.progress.verify_object(self.repository, object).await;
        matches!(result, Ok(true)).then_some(object)
    }

    /// Returns the stored objects of the base and the links of `blob`.
    fn list_dependency_sources(&self, blob: StoredBlob) -> ObjectSources {
        let (mut sources, mut pending) = (ObjectSources::new(), vec![blob]);
        while let Some(blob) = pending.pop() {
            for dependency in blob.iter_dependencies() {
                let objects = self.stored.values().filter(|it| it.blob.get_payload() == dependency);
                if let Some(&object) = objects.min_by_key(|it| it.blob.iter_dependencies().count())
                    && let Entry::Vacant(entry) = sources.entry(dependency.hash)
                {
                    entry.insert(ObjectSource::new(self.repository, object));
                    pending.push(object.blob);
                }
            }
        }
        sources
    }

    /// Decodes the blob against the node's files, and if that fails, against the backup's objects.
    async fn open_verified_reader(&self, task: &CopyTask) -> Result<BlobReader> {
        let error = match task.open_verified_reader(&ObjectSources::new()) {
            Ok(reader) => return Ok(reader),
            Err(error) => error,
        };
        let (task, sources) = (task.clone(), self.list_dependency_sources(task.blob));
        if sources.is_empty() {
            return Err(error);
        }
        let result = tokio::task::spawn_blocking(move || task.open_verified_reader(&sources));
        result.await?.map_err(|_| error)
    }

    /// The outer error is that of the location, and the inner one that of the node's files.
    async fn write_blob(&mut self, task: &CopyTask) -> Result<Result<BlobObject>> {
        let reader = match self.open_verified_reader(task).await {
            Ok(reader) => reader,
            Err(error) => return Ok(Err(error)),
        };
        match self.repository.write_blob(&reader, self.create_name(task.blob.hash)).await {
            Err(error) if error.is::<SourceError>() => Ok(Err(error)),
            result => {
                let payload_hash = task.blob.get_payload().hash;
                let object = result.context(format!("cannot copy the payload {payload_hash}"))?;
                self.progress.copied_size += task.blob.size;
                Ok(Ok(object))
            }
        }
    }

    /// Returns whether the blob is stored. It is not if the node's file is missing, damaged or undecodable.
    async fn copy_blob(&mut self, task: &CopyTask) -> Result<bool> {
        let (blob, payload_hash) = (task.blob, task.blob.get_payload().hash);
        let result = match self.find_leftover(blob).await {
            Some(object) => Ok(object),
            None => self.write_blob(task).await?,
        };
        match result {
            Ok(object) => {
                if self.progress.verified.insert(object.name, true).is_none() {
                    self.progress.reset_timeout();
                }
                self.stored.insert(blob.hash, object);
                self.failures.remove(&blob.hash);
                Ok(true)
            }
            Err(error) => {
                self.failures
                    .insert(blob.hash, (payload_hash, Instant::now(), format!("{error:#}")));
                Ok(false)
            }
        }
    }

    fn describe_missing_payload(&self, pools: &Pools, hash: &Hash, missing_hash: &Hash) -> String {
        let payload = describe_payload(pools, hash);
        match self.failures.values().find(|(payload_hash, ..)| payload_hash == missing_hash) {
            Some((.., cause)) => format!(
                "the node cannot supply the payload {payload}, since its file of {missing_hash} is \
                 unreadable ({cause})"
            ),
            None => format!("the node lacks the payload {payload}"),
        }
    }

    fn is_awaited(&self, hash: &Hash, need: Need) -> bool {
        need > Need::History || !self.reader.previous.omitted_payloads.contains(hash)
    }

    /// Fails if the plan lacks a payload that an operator can restore or release.
    fn check_missing_payloads(&self, pools: &Pools, plan: &Plan) -> Result<()> {
        let strongest = plan.missing.iter().max_by_key(|(_, (need, _))| *need);
        let Some((hash, (need, missing_hash))) = strongest else { return Ok(()) };
        let remedy = match need {
            Need::History => return Ok(()),
            Need::Rollback => "push its file again, or unpin or replace the version that has it",
            Need::Pool => "see the alarm in `status --fleet`",
        };
        bail!(
            "{}; back up a node that has no pending payloads. If no node has it, {remedy}",
            self.describe_missing_payload(pools, hash, missing_hash)
        )
    }

    /// Returns a plan whose files are open, once the node has every needed payload. It replaces `reading`
    /// if later records have removed one that the node lacks.
    async fn wait_for_plan(
        &mut self,
        reading: &mut Reading,
        mut tasks: Vec<CopyTask>,
    ) -> Result<Plan> {
        let (mut min_missing_count, mut last_write_time) = (None, None);
        let (mut arrival_time, mut next_reading_time) = (Instant::now(), Instant::now());
        // A plan without the failed files comes first, so that one which stays unreadable is avoided.
        let mut should_retry = false;
        loop {
            let start_time = Instant::now();
            let files = self.list_files(&tasks, should_retry)?;
            let plan = self.create_plan(&reading.pools, &files).await?;
            match keep_files_open(&plan.tasks, self.max_open_count) {
                Err(error)
                    if error.kind() == std::io::ErrorKind::NotFound
                        && !self.progress.has_timed_out() =>
                {
                    tasks = plan.tasks;
                    tokio::time::sleep(POLL_INTERVAL).await;
                    continue;
                }
                // The copy reports any other error.
                _ if !plan.missing.iter().any(|(hash, (need, _))| self.is_awaited(hash, *need)) => {
                    return Ok(plan);
                }
                _ => should_retry = true,
            }
            let pause = POLL_INTERVAL.max(start_time.elapsed() * PAUSE_FACTOR);
            let missing_hashes =
                HashSet::<_>::from_iter(plan.missing.values().map(|(_, hash)| hash));
            let write_times =
                Vec::from_iter(missing_hashes.iter().map(|it| files.arriving.get(*it)));
            let write_time = write_times.iter().flatten().max().copied().copied();
            if min_missing_count
                .is_some_and(|count| plan.missing.len() < count || write_time > last_write_time)
            {
                self.progress.reset_timeout();
                arrival_time = Instant::now();
            }
            min_missing_count =
                Some(plan.missing.len().min(min_missing_count.unwrap_or(usize::MAX)));
            last_write_time = last_write_time.max(write_time);

            let has_timed_out = self.progress.has_timed_out();
            let may_be_removed =
                write_times.contains(&None) || arrival_time.elapsed() >= ARRIVAL_TIMEOUT;
            if may_be_removed && Instant::now() >= next_reading_time {
                let start_time = Instant::now();
                let later = self.reader.read_records()?;
                let later_needs = self.list_needs(&later.pools, &files).await?;
                next_reading_time =
                    Instant::now() + MIN_READING_INTERVAL.max(start_time.elapsed() * PAUSE_FACTOR);
                // The node keeps fetching a file that it has started.
                let is_removed = |(hash, (_, missing_hash)): (&Hash, &(Need, Hash))| {
                    !later_needs.contains_key(hash)
                        && (!files.arriving.contains_key(missing_hash)
                            || arrival_time.elapsed() >= ARRIVAL_TIMEOUT)
                };
                if plan.missing.iter().any(is_removed) {
                    (*reading, tasks) = (later, plan.tasks);
                    continue;
                }
            }
            if has_timed_out {
                return self.check_missing_payloads(&reading.pools, &plan).map(|()| plan);
            }
            tasks = plan.tasks;
            tokio::time::sleep(pause).await;
        }
    }

    /// Stores every blob that the node never evicts. Returns them, and the hashes of the omitted payloads.
    pub async fn copy_permanent_blobs(
        &mut self,
        reading: &mut Reading,
    ) -> Result<(Selection, BTreeSet<Hash>)> {
        let mut failed_tasks = Vec::new();
        loop {
            let plan = self.wait_for_plan(reading, std::mem::take(&mut failed_tasks)).await?;
            // Each finished task closes its files, which returns the space of those that the node has deleted.
            for task in plan.tasks {
                if !self.copy_blob(&task).await? {
                    failed_tasks.push(task);
                }
            }
            if failed_tasks.is_empty() {
                self.warnings.extend(plan.missing.first_key_value().map(|(hash, (_, missing_hash))| {
                    format!(
                        "the backup omits {} of the files that only a fold or an earlier version of a \
                         channel needs: {}",
                        plan.missing.len(),
                        self.describe_missing_payload(&reading.pools, hash, missing_hash)
                    )
                }));
                let failures = self.failures.values().map(|(hash, _, cause)| {
                    format!("the backup omits an unreadable file of the payload {hash}: {cause}")
                });
                self.warnings.extend(failures);
                return Ok((plan.selection, plan.missing.into_keys().collect()));
            }
        }
    }

    /// Adds the retained payloads of `files` to `selection`, and returns the cause of each failure by payload hash.
    async fn copy_listed_blobs(
        &mut self,
        pools: &Pools,
        files: &NodeFiles,
        selection: &mut Selection,
    ) -> Result<BTreeMap<Hash, String>> {
        let (forms, mut causes) = (self.collect_forms(files), BTreeMap::new());
        'payloads: for hash in
            files.iter_payload_hashes().filter(|it| pools.get_blob_use(it) != BlobUse::Unused)
        {
            let chain = forms.find_chain(hash, selection).unwrap_or_default();
            for task in self.create_tasks(files, chain) {
                if self.failures.contains_key(&task.blob.hash) || !self.copy_blob(&task).await? {
                    causes.insert(hash, self.failures[&task.blob.hash].2.clone());
                    continue 'payloads;
                }
            }
            let _ = forms.select_chain(hash, selection);
        }
        Ok(causes)
    }

    /// Adds the retained payloads that the node holds, except those that it evicts before their turn.
    /// A failed copy shows no eviction, so each attempt lists the files again.
    pub async fn copy_retained_blobs(
        &mut self,
        pools: &Pools,
        selection: &mut Selection,
    ) -> Result<()> {
        let reported_hashes = HashSet::<_>::from_iter(self.failures.keys().copied());
        let mut causes = BTreeMap::new();
        for (index, delay) in RETAINED_COPY_DELAYS.into_iter().enumerate() {
            // The first listing may have missed a file that a rebase was replacing.
            if index > 1 && causes.is_empty() {
                break;
            }
            tokio::time::sleep(delay.min(self.progress.retry_timeout)).await;
            self.failures.retain(|hash, _| reported_hashes.contains(hash));
            let files = self.list_files(&[], false)?;
            causes = self.copy_listed_blobs(pools, &files, selection).await?;
        }
        let previous_forms = Forms::from_iter(
            self.reader.previous.iter_blobs().filter(|it| self.stored.contains_key(&it.hash)),
        );
        for hash in causes.keys() {
            let _ = previous_forms.select_chain(*hash, selection);
        }
        causes.retain(|hash, _| !selection.contains_key(hash));
        self.warnings.extend(causes.iter().map(|(hash, cause)| {
            let payload = describe_payload(pools, hash);
            format!("the backup omits the retained payload {payload}, which is unreadable: {cause}")
        }));
        Ok(())
    }

    /// Fails if one of them is unreadable, and the node could not replace it.
    pub fn list_objects(&mut self, selection: &Selection) -> Result<Vec<BlobObject>> {
        let objects = Vec::from_iter(selection.values().map(|blob| self.stored[&blob.hash]));
        let error = objects.iter().find_map(|object| self.unreadable.remove(&object.name));
        error.map_or(Ok(objects), Err)
    }
}
