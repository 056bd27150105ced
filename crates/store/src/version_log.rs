//! One pool's history of manifests, as differences. Each segment starts with a whole set, so the
//! oldest can be deleted, and damage loses only the rest of one segment.

mod exchange;
mod slots;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use mergemesh_types::{Contribution, ContributionSet, Hash, SetDifference, VersionSlots};
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

pub use self::slots::EntrySlots;
use self::slots::{SlotChanges, replay_slots};
use crate::{directory::ignore_missing_file, read_errors::read_intact_blocks};

const MAX_SEGMENT_COUNT: usize = 16;
const VERSIONS_PER_SEGMENT: usize = 4096;
/// A segment also ends once it has this many bytes.
const MAX_SEGMENT_SIZE: u64 = 8 << 20;
/// Room for about 100 versions.
const PREALLOCATED_SIZE: u64 = 24 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub sequence: u64,
    pub unix_ms: u64,
    pub set_digest: Hash,
    pub model_hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub publication: Publication,
    pub contribution_count: u64,
    pub added_count: u64,
    pub removed_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Frame {
    entry: LogEntry,
    removed: Vec<Hash>,
    /// In the first frame of a segment, the whole set.
    added: Vec<Contribution>,
    /// It follows the other fields, and the frames of earlier releases end before it.
    #[serde(skip)]
    slots: SlotChanges,
}

pub struct VersionLog {
    directory: PathBuf,
    /// By first sequence number: the prefixes of the segment's set digests, once it has been read whole.
    segments: BTreeMap<u64, Option<Vec<u64>>>,
    /// The latest publication time in each segment whose prefixes are in `segments`.
    latest_times_ms: BTreeMap<u64, u64>,
    /// The size of the last segment, if it can be appended to.
    open_size: Option<u64>,
    last_sequence: u64,
    last_set: ContributionSet,
    last_slots: VersionSlots,
    /// Whether a version's slots can change until the next entry is written, as those of a served one do.
    has_mutable_slots: bool,
    unconfirmed: Option<WrittenVersion>,
    unsynced_paths: BTreeSet<PathBuf>,
}

struct WrittenVersion {
    publication: Publication,
    contributions: ContributionSet,
    slots: VersionSlots,
    segment: u64,
    /// The range of its frame in the segment.
    offset: u64,
    end: u64,
}

/// Fsyncs those of `paths` that are in `root` and have not been deleted.
pub fn sync_paths(root: &Path, paths: BTreeSet<PathBuf>) -> io::Result<()> {
    let mut paths = paths.iter().filter(|path| path.starts_with(root));
    paths.try_for_each(|path| {
        ignore_missing_file(File::open(path).and_then(|file| file.sync_data()))
    })
}

fn encode_frame(frame: &Frame) -> Vec<u8> {
    let body = postcard::to_stdvec(&(frame, &frame.slots)).expect("every frame is serializable");
    let checksum = Hash::hash_bytes(&body).get_prefix();
    [&(body.len() as u32).to_le_bytes()[..], &checksum.to_le_bytes(), &body].concat()
}

fn decode_frame(bytes: &mut &[u8]) -> Option<Frame> {
    let (size, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)?;
    (Hash::hash_bytes(body).get_prefix() == u64::from_le_bytes(*checksum)).then_some(())?;
    let (frame, slots) = postcard::take_from_bytes(body).ok()?;
    *bytes = rest;
    Some(Frame { slots: postcard::from_bytes(slots).unwrap_or_default(), ..frame })
}

fn replay_frames(frames: &[Frame]) -> ContributionSet {
    let mut set = BTreeMap::new();
    for frame in frames {
        frame.removed.iter().for_each(|id| _ = set.remove(id));
        set.extend(frame.added.iter().map(|added| (added.contribution_id, *added)));
    }
    set.into_values().collect()
}

impl VersionLog {
    /// Reads only the last segment.
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        let mut segments = BTreeMap::new();
        if directory.try_exists()? {
            for entry in fs::read_dir(&directory)? {
                let first_sequence = entry?.file_name().to_string_lossy().parse().ok();
                segments.extend(first_sequence.map(|sequence| (sequence, None)));
            }
        }
        let mut log = Self {
            directory,
            segments,
            latest_times_ms: BTreeMap::new(),
            open_size: None,
            last_sequence: 0,
            last_set: ContributionSet::default(),
            last_slots: VersionSlots::default(),
            has_mutable_slots: false,
            unconfirmed: None,
            unsynced_paths: BTreeSet::new(),
        };
        if let Some(&segment) = log.segments.keys().next_back() {
            let (frames, intact_size) = log.read_segment(segment)?;
            let last_sequence = frames.last().map(|frame| frame.entry.publication.sequence);
            log.last_sequence = match log.segments[&segment] {
                Some(_) => last_sequence.unwrap_or(segment),
                // The unread frames keep their numbers.
                None => segment + 2 * VERSIONS_PER_SEGMENT as u64,
            };
            log.last_set = replay_frames(&frames);
            log.last_slots = replay_slots(&frames);
            log.open_size = intact_size.filter(|_| !frames.is_empty());
        }
        Ok(log)
    }

    /// Returns the set of the latest entry, unless that segment is empty or has lost entries.
    pub fn get_last_set(&self) -> Option<&ContributionSet> {
        self.open_size.map(|_| &self.last_set)
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    fn get_segment_path(&self, segment: u64) -> PathBuf {
        self.directory.join(format!("{segment:020}"))
    }

    /// Returns the frames before the first damaged or unreadable one, and the file's size if there is none.
    fn read_segment(&mut self, segment: u64) -> io::Result<(Vec<Frame>, Option<u64>)> {
        let (mut bytes, has_unread_block) =
            read_intact_blocks(&self.get_segment_path(segment))?.unwrap_or_default();
        if let Some(version) = self.unconfirmed.as_ref().filter(|it| it.segment == segment) {
            bytes.truncate(version.offset as usize);
        }
        let mut rest = &bytes[..];
        let frames: Vec<_> = std::iter::from_fn(|| decode_frame(&mut rest)).collect();
        // The next read may get further.
        if !has_unread_block {
            let prefixes =
                frames.iter().map(|frame| frame.entry.publication.set_digest.get_prefix());
            self.segments.insert(segment, Some(prefixes.collect()));
            let times_ms = frames.iter().map(|frame| frame.entry.publication.unix_ms);
            self.latest_times_ms.insert(segment, times_ms.max().unwrap_or(0));
        }
        let intact_size = rest.is_empty().then_some(bytes.len() as u64);
        if self.segments.keys().next_back() == Some(&segment) && intact_size != self.open_size {
            self.open_size = None;
        }
        Ok((frames, intact_size))
    }

    /// Writes a version and confirms it.
    pub fn append(
        &mut self,
        publication: Publication,
        contributions: ContributionSet,
        slots: VersionSlots,
    ) -> io::Result<()> {
        let slots = EntrySlots { previous: None, current: slots };
        self.write_version(publication, contributions, slots, |_, write| write())?;
        self.confirm_version(publication.sequence)
    }

    /// Writes a version after the confirmed ones, in place of any other unconfirmed one. Only the next
    /// process reads it before its confirmation. `allocate` runs the write, which adds that many bytes.
    pub fn write_version(
        &mut self,
        publication: Publication,
        contributions: ContributionSet,
        slots: EntrySlots,
        allocate: impl FnOnce(u64, &mut dyn FnMut() -> io::Result<()>) -> io::Result<()>,
    ) -> io::Result<()> {
        let SetDifference { added, removed } = self.last_set.compute_difference(&contributions);
        let entry = LogEntry {
            publication,
            contribution_count: contributions.len() as u64,
            added_count: added.len() as u64,
            removed_count: removed.len() as u64,
        };
        let slots = self.resolve_previous_slots(slots);
        let changes = slots.compute_changes(&self.last_slots);
        // Only a frame of the same segment can change the slots of the previous version.
        let scale = 1 + usize::from(!changes.previous.is_empty());
        let open_segment = self.segments.last_key_value().zip(self.open_size).filter(
            |((segment, prefixes), size)| {
                // Nothing could read a frame after a gap, as in a file that was deleted.
                fs::metadata(self.get_segment_path(**segment)).is_ok_and(|file| file.len() >= *size)
                    && *size < MAX_SEGMENT_SIZE * scale as u64
                    && prefixes
                        .as_ref()
                        .is_some_and(|list| list.len() < VERSIONS_PER_SEGMENT * scale)
            },
        );
        let (segment, offset, frame) = match open_segment {
            Some(((segment, _), size)) => {
                let removed = removed.iter().map(|entry| entry.contribution_id).collect();
                (*segment, size, Frame { entry, removed, added, slots: changes })
            }
            None => {
                let slots =
                    SlotChanges { previous: Vec::new(), current: slots.current.iter().collect() };
                let frame =
                    Frame { entry, removed: Vec::new(), added: contributions.to_vec(), slots };
                (publication.sequence, 0, frame)
            }
        };
        let (path, bytes) = (self.get_segment_path(segment), encode_frame(&frame));
        let (end, replaced) = (offset + bytes.len() as u64, self.unconfirmed.take());
        let mut write = || {
            fs::create_dir_all(&self.directory)?;
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.write_all_at(&bytes, offset)?;
            if replaced.is_some() || offset == 0 {
                file.set_len(end)?;
            }
            // A retraction's version then needs no new block, which a full disk may not return.
            let _ = fallocate(&file, FallocateFlags::KEEP_SIZE, end, PREALLOCATED_SIZE);
            Ok(())
        };
        if let Err(error) = allocate(bytes.len() as u64, &mut write) {
            let truncate = || File::options().write(true).open(&path)?.set_len(offset);
            let _ = if offset == 0 { fs::remove_file(&path) } else { truncate() };
            return Err(error);
        }
        // The directories of a new segment may be new too.
        let name_count = if offset == 0 { usize::MAX } else { 1 };
        self.unsynced_paths.extend(path.ancestors().take(name_count).map(Path::to_owned));
        self.unconfirmed = Some(WrittenVersion {
            publication,
            contributions,
            slots: slots.current,
            segment,
            offset,
            end,
        });
        Ok(())
    }

    /// Returns what [`sync_paths`] needs to make the versions durable that were written since the last
    /// call. That can then run without access to the log.
    pub fn take_unsynced_paths(&mut self) -> BTreeSet<PathBuf> {
        std::mem::take(&mut self.unsynced_paths)
    }

    /// Adds the written version to the log, if it has `sequence`.
    pub fn confirm_version(&mut self, sequence: u64) -> io::Result<()> {
        self.add_written_version(sequence);
        while self.segments.len() > MAX_SEGMENT_COUNT
            && let Some(&oldest) = self.segments.keys().next()
        {
            self.remove_segment(oldest)?;
        }
        Ok(())
    }

    fn remove_segment(&mut self, segment: u64) -> io::Result<()> {
        self.segments.remove(&segment);
        self.latest_times_ms.remove(&segment);
        ignore_missing_file(fs::remove_file(self.get_segment_path(segment)))
    }

    fn add_written_version(&mut self, sequence: u64) {
        let version = self.unconfirmed.take_if(|version| version.publication.sequence == sequence);
        let Some(WrittenVersion { publication, contributions, slots, segment, offset, end }) =
            version
        else {
            return;
        };
        let latest_time_ms = self.latest_times_ms.entry(segment).or_default();
        *latest_time_ms = publication.unix_ms.max(*latest_time_ms);
        let prefixes = self.segments.entry(segment).or_default().get_or_insert_default();
        prefixes.push(publication.set_digest.get_prefix());
        // A read may have found damage in the segment since the write.
        self.open_size = Some(end).filter(|_| offset == 0 || self.open_size == Some(offset));
        (self.last_sequence, self.last_set) = (publication.sequence, contributions);
        self.last_slots = slots;
    }

    /// Returns the latest segment that lists the digest. It reads each readable segment at most once.
    pub fn find_segment(&mut self, set_digest: &Hash) -> io::Result<Option<u64>> {
        self.find_segment_by_prefix(set_digest.get_prefix())
    }

    /// Returns the latest published digest whose [`Hash::get_prefix`] is `prefix`.
    pub fn find_digest(&mut self, prefix: u64) -> io::Result<Option<Hash>> {
        let Some(segment) = self.find_segment_by_prefix(prefix)? else { return Ok(None) };
        let (frames, _) = self.read_segment(segment)?;
        let mut digests = frames.iter().map(|frame| frame.entry.publication.set_digest);
        Ok(digests.rfind(|set_digest| set_digest.get_prefix() == prefix))
    }

    fn find_segment_by_prefix(&mut self, prefix: u64) -> io::Result<Option<u64>> {
        for segment in self.segments.keys().rev().copied().collect::<Vec<_>>() {
            let has_prefix = match &self.segments[&segment] {
                Some(prefixes) => prefixes.contains(&prefix),
                None => self.list_prefixes(segment)?.contains(&prefix),
            };
            if has_prefix {
                return Ok(Some(segment));
            }
        }
        Ok(None)
    }

    /// Fails if an unreadable block may hide the digest whose [`Hash::get_prefix`] is `prefix`.
    pub fn check_readable(&self, prefix: u64) -> io::Result<()> {
        for (segment, prefixes) in &self.segments {
            let path = self.get_segment_path(*segment);
            if prefixes.as_ref().is_none_or(|prefixes| prefixes.contains(&prefix))
                && read_intact_blocks(&path)?.is_some_and(|(_, has_unread_block)| has_unread_block)
            {
                return Err(io::Error::other(format!("a block of {path:?} gives an I/O error")));
            }
        }
        Ok(())
    }

    /// Returns the latest publication of the digest, and its set.
    pub fn read_version(
        &mut self,
        set_digest: &Hash,
    ) -> io::Result<Option<(Publication, ContributionSet)>> {
        let Some(segment) = self.find_segment(set_digest)? else { return Ok(None) };
        let (frames, _) = self.read_segment(segment)?;
        let index =
            frames.iter().rposition(|frame| frame.entry.publication.set_digest == *set_digest);
        Ok(index.map(|index| (frames[index].entry.publication, replay_frames(&frames[..=index]))))
    }

    /// Returns the sets of those `sequences` that the log has. Neighbouring sets share their memory.
    pub fn read_sets(
        &mut self,
        sequences: &BTreeSet<u64>,
    ) -> io::Result<BTreeMap<u64, ContributionSet>> {
        let find_segment = |sequence: &u64| Some(*self.segments.range(..=sequence).next_back()?.0);
        let segments: BTreeSet<_> = sequences.iter().filter_map(find_segment).collect();
        let mut sets = BTreeMap::new();
        for segment in segments {
            let mut frames = self.read_segment(segment)?.0;
            let is_requested =
                |frame: &Frame| sequences.contains(&frame.entry.publication.sequence);
            frames.truncate(frames.iter().rposition(is_requested).map_or(0, |index| index + 1));
            let Some(first_index) = frames.iter().position(is_requested) else { continue };
            let mut set = replay_frames(&frames[..first_index]);
            for frame in &frames[first_index..] {
                set.apply_changes(frame.removed.iter().copied(), frame.added.iter().copied());
                if is_requested(frame) {
                    sets.insert(frame.entry.publication.sequence, set.clone());
                }
            }
        }
        Ok(sets)
    }

    /// Returns up to `limit` entries below `end_sequence` that satisfy `filter`, latest first.
    pub fn list_entries(
        &mut self,
        end_sequence: u64,
        limit: usize,
        filter: impl Fn(&Publication) -> bool,
    ) -> io::Result<Vec<LogEntry>> {
        let mut segments: Vec<_> =
            self.segments.range(..end_sequence).map(|pair| *pair.0).collect();
        let mut entries = Vec::new();
        while entries.len() < limit
            && let Some(segment) = segments.pop()
        {
            let stored = self.read_segment(segment)?.0.into_iter().rev().map(|frame| frame.entry);
            let selected = stored.filter(|entry| {
                entry.publication.sequence < end_sequence && filter(&entry.publication)
            });
            entries.extend(selected.take(limit - entries.len()));
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_types::Weight;

    use super::*;
    use crate::read_errors::injection::ReadFault;

    fn create_digest(sequence: u64) -> Hash {
        Hash::hash_bytes(&sequence.to_le_bytes())
    }

    /// A window of 3 ids, whose weights change at every fifth version.
    fn create_set(sequence: u64) -> ContributionSet {
        let weight = Weight::try_from((1 + sequence / 5 % 2) as f32).unwrap();
        let create_contribution =
            |id| Contribution { contribution_id: id, payload_hash: id, weight };
        (sequence..sequence + 3).map(create_digest).map(create_contribution).collect()
    }

    fn create_slots(sequence: u64) -> VersionSlots {
        (sequence..sequence + 3)
            .map(|id| (id.to_le_bytes(), (sequence / 2).to_le_bytes()))
            .collect()
    }

    fn append_versions(log: &mut VersionLog, count: u64) {
        for sequence in log.get_last_sequence() + 1..=log.get_last_sequence() + count {
            let set_digest = create_digest(sequence);
            let publication =
                Publication { sequence, unix_ms: sequence, set_digest, model_hash: set_digest };
            log.append(publication, create_set(sequence), create_slots(sequence)).unwrap();
        }
    }

    fn has_version(log: &mut VersionLog, sequence: u64) -> bool {
        let found = log.read_version(&create_digest(sequence)).unwrap();
        found.inspect(|(_, set)| assert_eq!(*set, create_set(sequence))).is_some()
    }

    #[test]
    fn keeps_the_latest_segments_across_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = || VersionLog::open(directory.path().join("pool")).unwrap();
        let total = (MAX_SEGMENT_COUNT * VERSIONS_PER_SEGMENT) as u64 + 10;
        append_versions(&mut open_log(), 7);
        append_versions(&mut open_log(), total - 7);
        let mut log = open_log();
        assert_eq!(log.get_last_sequence(), total);
        let found = [1, 4096, 4097, 9000, total].map(|sequence| has_version(&mut log, sequence));
        assert_eq!(found, [false, false, true, true, true]);

        let entries = log.list_entries(8195, 4, |_| true).unwrap();
        let describe_entry = |entry: &LogEntry| (entry.publication.sequence, entry.added_count);
        let described: Vec<_> = entries.iter().map(describe_entry).collect();
        assert_eq!(described, [(8194, 1), (8193, 1), (8192, 1), (8191, 1)]);

        let sets = log.read_sets(&[4096, 4097, 8190, 8192, 8193, total + 1].into()).unwrap();
        let expected = [4097, 8190, 8192, 8193].map(|sequence| (sequence, create_set(sequence)));
        assert_eq!(sets, expected.into());
    }

    #[test]
    fn a_passing_read_error_hides_no_version_and_reuses_no_sequence_number() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = || VersionLog::open(directory.path().to_owned()).unwrap();
        append_versions(&mut open_log(), 40);
        let fault = ReadFault::inject(&open_log().get_segment_path(1), 4096..4097);
        let mut log = open_log();
        assert!(has_version(&mut log, 1) && !has_version(&mut log, 40));
        append_versions(&mut log, 1);
        drop(fault);
        assert!((1..=40).all(|sequence| has_version(&mut log, sequence)));
        let entries = log.list_entries(u64::MAX, 50, |_| true).unwrap();
        assert!(entries.is_sorted_by(|a, b| a.publication.sequence > b.publication.sequence));
        assert_eq!(entries.len(), 41);
    }

    #[test]
    fn a_listing_and_an_export_show_that_a_read_error_has_shortened_them() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = |name| VersionLog::open(directory.path().join(name)).unwrap();
        let mut log = open_log("source");
        append_versions(&mut log, 40);
        let count_exported_versions = |log: &mut VersionLog| {
            let bytes = log.export_versions(1, |_| true).unwrap();
            open_log("target").import_versions(&bytes, &mut Default::default()).unwrap()
        };
        let fault = ReadFault::inject(&log.get_segment_path(1), 4096..4097);
        assert!(count_exported_versions(&mut log) < log.list_prefixes(1).unwrap().len());
        let mut log = open_log("source");
        assert!(log.list_prefixes(1).unwrap().len() < 40 && log.is_segment_unread(1));
        drop(fault);
        assert!(log.list_prefixes(1).unwrap().len() == 40 && !log.is_segment_unread(1));
        assert_eq!(count_exported_versions(&mut log), 40);
    }

    #[test]
    fn a_failed_stat_of_the_directory_is_no_empty_history() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("loop");
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(VersionLog::open(path).is_err());
    }

    #[test]
    fn loses_only_the_rest_of_a_damaged_segment() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = || VersionLog::open(directory.path().to_owned()).unwrap();
        let mut log = open_log();
        append_versions(&mut log, 20);
        let file = File::options().write(true).open(log.get_segment_path(1)).unwrap();
        file.write_all_at(&[0xAA; 4], file.metadata().unwrap().len() - 5).unwrap();
        let mut log = open_log();
        assert_eq!(log.get_last_sequence(), 19);
        append_versions(&mut log, 5);
        assert!((1..=24).all(|sequence| has_version(&mut open_log(), sequence)));
    }

    #[test]
    fn an_unconfirmed_version_is_hidden_and_replaced_but_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = || VersionLog::open(directory.path().to_owned()).unwrap();
        let mut log = open_log();
        append_versions(&mut log, 2);
        // The first frame is the longer one.
        for content in [90, 3] {
            let set_digest = create_digest(content);
            let publication =
                Publication { sequence: 3, unix_ms: 0, set_digest, model_hash: set_digest };
            log.write_version(
                publication,
                create_set(content),
                EntrySlots::default(),
                |_, write| write(),
            )
            .unwrap();
            assert_eq!(log.list_entries(u64::MAX, 10, |_| true).unwrap().len(), 2);
            assert_eq!(open_log().get_last_set(), Some(&create_set(content)));
        }
        assert!(log.take_unsynced_paths().contains(&log.get_segment_path(1)));
        log.confirm_version(3).unwrap();
        append_versions(&mut log, 1);
        assert!((1..=4).all(|sequence| has_version(&mut open_log(), sequence)));
        assert!(!has_version(&mut log, 90));
    }

    #[test]
    fn imports_the_selected_versions_that_are_not_known() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = |name| VersionLog::open(directory.path().join(name)).unwrap();
        let (mut source, mut target) = (open_log("source"), open_log("target"));
        append_versions(&mut source, 12);
        let bytes = source.export_versions(1, |index| index % 2 == 0).unwrap();
        target.import_versions(&bytes, &mut [create_digest(5).get_prefix()].into()).unwrap();
        let found = (1..=12).filter(|sequence| has_version(&mut open_log("target"), *sequence));
        assert_eq!(found.collect::<Vec<_>>(), [1, 3, 7, 9, 11]);
    }

    #[test]
    fn a_full_log_of_copies_keeps_the_latest_publications_in_any_order_of_import() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = |name| VersionLog::open(directory.path().join(name)).unwrap();
        let (mut source, mut exports) = (open_log("source"), Vec::new());
        for _ in 0..MAX_SEGMENT_COUNT + 3 {
            let segment = source.get_last_sequence() + 1;
            append_versions(&mut source, VERSIONS_PER_SEGMENT as u64);
            exports.push(source.export_versions(segment, |_| true).unwrap());
        }
        // The log is full after segment 4. Segment 3 then displaces 0, and the others are too old.
        for index in (5..exports.len()).chain([0, 4, 3, 1, 2, 0]) {
            open_log("target").import_versions(&exports[index], &mut Default::default()).unwrap();
        }
        let mut target = open_log("target");
        assert_eq!(target.list_segments().len(), MAX_SEGMENT_COUNT);
        let has_segment =
            |index: &usize| has_version(&mut target, (index * VERSIONS_PER_SEGMENT) as u64 + 1);
        assert_eq!(Vec::from_iter((0..exports.len()).filter(has_segment)), Vec::from_iter(3..19));
    }

    #[test]
    fn a_copy_has_the_last_slots_of_each_version() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = |name| VersionLog::open(directory.path().join(name)).unwrap();
        let mut source = open_log("source");
        append_versions(&mut source, 3);
        let set_digest = create_digest(4);
        let publication =
            Publication { sequence: 4, unix_ms: 0, set_digest, model_hash: set_digest };
        let slots = EntrySlots { previous: Some(create_slots(30)), current: create_slots(4) };
        source.write_version(publication, create_set(4), slots, |_, write| write()).unwrap();
        append_versions(&mut open_log("source"), 1);
        let bytes = open_log("source").export_versions(1, |index| index != 1).unwrap();
        open_log("target").import_versions(&bytes, &mut Default::default()).unwrap();
        for name in ["source", "target"] {
            let found =
                [1, 3, 4, 5].map(|it| open_log(name).read_slots(&create_digest(it)).unwrap());
            assert_eq!(found, [1, 30, 4, 5].map(|sequence| Some(create_slots(sequence))));
        }
    }

    #[test]
    fn a_restart_leaves_only_the_slots_that_the_next_version_confirms() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = |name| VersionLog::open(directory.path().join(name)).unwrap();
        let open_source = || open_log("source").with_mutable_slots();
        let read_slots = |log: &mut VersionLog| log.read_slots(&create_digest(2)).unwrap();
        append_versions(&mut open_source(), 2);
        assert_eq!(read_slots(&mut open_source()), Some(VersionSlots::default()));
        let bytes = open_source().export_versions(1, |_| true).unwrap();
        open_log("copies").import_versions(&bytes, &mut Default::default()).unwrap();
        assert_eq!(read_slots(&mut open_log("copies")), None);

        // Version 3 lacks contribution 2, and has 3 and 4 in the same slots.
        append_versions(&mut open_source(), 1);
        let expected = VersionSlots::from_iter(create_slots(2).iter().skip(1));
        assert_eq!(read_slots(&mut open_source()), Some(expected));
    }

    #[test]
    fn reports_an_unreadable_block_that_may_hide_a_digest() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = || VersionLog::open(directory.path().to_owned()).unwrap();
        let mut log = open_log();
        append_versions(&mut log, 2);
        let [logged_prefix, other_prefix] = [1, 9].map(|it| create_digest(it).get_prefix());
        let fault = ReadFault::inject(&log.get_segment_path(1), 0..1);
        let reopened_log = open_log();
        assert!(log.check_readable(logged_prefix).is_err());
        assert!(log.check_readable(other_prefix).is_ok());
        assert!(reopened_log.check_readable(other_prefix).is_err());
        drop(fault);
        assert!(reopened_log.check_readable(other_prefix).is_ok());
    }

    #[test]
    fn starts_a_new_segment_after_a_deleted_one() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = VersionLog::open(directory.path().to_owned()).unwrap();
        append_versions(&mut log, 2);
        fs::remove_file(log.get_segment_path(1)).unwrap();
        append_versions(&mut log, 1);
        assert!(has_version(&mut VersionLog::open(directory.path().to_owned()).unwrap(), 3));
    }
}
