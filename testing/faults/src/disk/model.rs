//! A file system in memory that makes only what POSIX promises durable: a file's bytes by the fsync
//! of the file, and a name by the fsync of its directory.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    ffi::{OsStr, OsString},
    ops::Range,
};

use fuser::Errno;
use rand::{RngExt, rngs::Xoshiro256PlusPlus};

use super::content::{Content, PAGE_SIZE, Page, get_page_indexes};

pub const ROOT: u64 = 1;
pub const DEFAULT_CAPACITY: u64 = 64 << 30;
/// Older changes of a directory become durable without an fsync, which bounds memory.
const MAX_PENDING_CHANGES: usize = 1024;
const COLLECTION_INTERVAL: u64 = 64;

type Entries = BTreeMap<OsString, u64>;
/// Names that change together, each with its new inode number, or `None` if it is removed.
type Change = Vec<(OsString, Option<u64>)>;

#[derive(Default)]
pub struct Inode {
    pub is_directory: bool,
    pub content: Content,
    pub entries: Entries,
    pub link_count: u32,
    open_count: u32,
    durable_content: Content,
    dirty_pages: BTreeSet<u64>,
    durable_entries: Entries,
    pending_changes: VecDeque<Change>,
    durable_change_count: usize,
}

/// What an fsync in progress makes durable: the state at its start.
struct Snapshot {
    number: u64,
    size: u64,
    pages: Vec<(u64, Option<Page>)>,
    change_count: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub failed_syncs: u64,
    pub failed_reads: u64,
    /// Pages and directory changes that power losses discarded.
    pub dropped_writes: u64,
}

pub struct Model {
    pub capacity: u64,
    pub sync_error_probability: f64,
    /// No fsync that starts now ends before this time.
    pub stall_end: std::time::Instant,
    /// The inodes whose reads give EIO.
    pub unreadable_numbers: HashSet<u64>,
    pub is_powered: bool,
    pub counters: Counters,
    pub rng: Xoshiro256PlusPlus,
    inodes: BTreeMap<u64, Inode>,
    last_number: u64,
    used_page_count: u64,
    running_syncs: VecDeque<Snapshot>,
}

fn apply_change(entries: &mut Entries, change: &Change) {
    for (name, target) in change {
        match target {
            Some(number) => entries.insert(name.clone(), *number),
            None => entries.remove(name),
        };
    }
}

impl Inode {
    fn is_deleted(&self) -> bool {
        self.link_count == 0 && self.open_count == 0
    }

    fn take_snapshot(&mut self, number: u64) -> Snapshot {
        let indexes = std::mem::take(&mut self.dirty_pages).into_iter();
        Snapshot {
            number,
            size: self.content.size,
            pages: indexes.map(|index| (index, self.content.pages.get(&index).cloned())).collect(),
            change_count: self.durable_change_count + self.pending_changes.len(),
        }
    }

    fn persist_snapshot(&mut self, snapshot: Snapshot) {
        for (index, page) in snapshot.pages {
            match page {
                Some(page) => self.durable_content.pages.insert(index, page),
                None => self.durable_content.pages.remove(&index),
            };
        }
        self.durable_content.set_size(snapshot.size);
        self.persist_changes(snapshot.change_count.saturating_sub(self.durable_change_count));
    }

    fn persist_changes(&mut self, count: usize) {
        for change in self.pending_changes.drain(..count) {
            apply_change(&mut self.durable_entries, &change);
        }
        self.durable_change_count += count;
    }
}

impl Model {
    pub fn new(rng: Xoshiro256PlusPlus) -> Self {
        let root = Inode { is_directory: true, link_count: 1, ..Inode::default() };
        Self {
            capacity: DEFAULT_CAPACITY,
            sync_error_probability: 0.0,
            stall_end: std::time::Instant::now(),
            unreadable_numbers: HashSet::new(),
            is_powered: true,
            counters: Counters::default(),
            rng,
            inodes: BTreeMap::from([(ROOT, root)]),
            last_number: ROOT,
            used_page_count: 0,
            running_syncs: VecDeque::new(),
        }
    }

    pub fn get_used_size(&self) -> u64 {
        self.used_page_count * PAGE_SIZE
    }

    pub fn count_free_pages(&self) -> u64 {
        (self.capacity / PAGE_SIZE).saturating_sub(self.used_page_count)
    }

    pub fn get_inode(&self, number: u64) -> Result<&Inode, Errno> {
        self.inodes.get(&number).filter(|inode| !inode.is_deleted()).ok_or(Errno::ENOENT)
    }

    /// Calls `update`, accounts for the pages that it allocates, and frees a deleted inode's.
    fn update_inode(&mut self, number: u64, update: impl FnOnce(&mut Inode)) -> Result<(), Errno> {
        let inode = self.inodes.get_mut(&number).filter(|inode| !inode.is_deleted());
        let inode = inode.ok_or(Errno::ENOENT)?;
        self.used_page_count -= inode.content.pages.len() as u64;
        update(inode);
        if inode.is_deleted() {
            // The durable content stays, since a power loss may restore the name.
            inode.content.pages.clear();
            inode.dirty_pages.clear();
        }
        self.used_page_count += inode.content.pages.len() as u64;
        Ok(())
    }

    pub fn find_entry(&self, parent: u64, name: &OsStr) -> Result<u64, Errno> {
        self.get_inode(parent)?.entries.get(name).copied().ok_or(Errno::ENOENT)
    }

    pub fn change_entries(&mut self, parent: u64, change: Change) -> Result<(), Errno> {
        let replaced = change.iter().filter_map(|(name, _)| self.find_entry(parent, name).ok());
        let replaced: Vec<u64> = replaced.collect();
        for number in change.iter().filter_map(|(_, target)| *target) {
            self.update_inode(number, |inode| inode.link_count += 1)?;
        }
        for number in replaced {
            self.update_inode(number, |inode| inode.link_count -= 1)?;
        }
        self.update_inode(parent, |directory| {
            apply_change(&mut directory.entries, &change);
            directory.pending_changes.push_back(change);
            let excess_count = directory.pending_changes.len().saturating_sub(MAX_PENDING_CHANGES);
            directory.persist_changes(excess_count);
        })
    }

    /// Returns the number of a new inode, which is open.
    pub fn create_inode(
        &mut self,
        parent: u64,
        name: &OsStr,
        is_directory: bool,
    ) -> Result<u64, Errno> {
        self.last_number += 1;
        let number = self.last_number;
        if number.is_multiple_of(COLLECTION_INTERVAL) {
            self.collect_garbage();
        }
        self.inodes.insert(number, Inode { is_directory, open_count: 1, ..Inode::default() });
        self.change_entries(parent, vec![(name.to_owned(), Some(number))]).map(|()| number)
    }

    /// Removes the deleted inodes that no power loss can restore.
    fn collect_garbage(&mut self) {
        let mut referenced = HashSet::new();
        for inode in self.inodes.values() {
            referenced.extend(inode.durable_entries.values().copied());
            referenced.extend(inode.pending_changes.iter().flatten().filter_map(|entry| entry.1));
        }
        self.inodes.retain(|number, inode| !inode.is_deleted() || referenced.contains(number));
    }

    pub fn add_open_count(&mut self, number: u64, addend: i32) -> Result<(), Errno> {
        self.update_inode(number, |inode| {
            inode.open_count = inode.open_count.saturating_add_signed(addend);
        })
    }

    fn require_space(&self, number: u64, range: &Range<u64>) -> Result<(), Errno> {
        let indexes = get_page_indexes(range);
        let allocated_count = self.get_inode(number)?.content.pages.range(indexes.clone()).count();
        let missing_count = indexes.end - indexes.start - allocated_count as u64;
        if missing_count > self.count_free_pages() { Err(Errno::ENOSPC) } else { Ok(()) }
    }

    pub fn write_bytes(&mut self, number: u64, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        let range = offset..offset + bytes.len() as u64;
        self.require_space(number, &range)?;
        self.update_inode(number, |inode| {
            inode.content.write_bytes(offset, bytes);
            inode.dirty_pages.extend(get_page_indexes(&range));
        })
    }

    pub fn allocate_range(
        &mut self,
        number: u64,
        range: Range<u64>,
        min_size: u64,
    ) -> Result<(), Errno> {
        self.require_space(number, &range)?;
        self.update_inode(number, |inode| {
            for index in get_page_indexes(&range) {
                if !inode.content.pages.contains_key(&index) {
                    inode.content.allocate_page(index);
                    inode.dirty_pages.insert(index);
                }
            }
            inode.content.size = inode.content.size.max(min_size);
        })
    }

    pub fn punch_hole(&mut self, number: u64, range: Range<u64>) -> Result<(), Errno> {
        self.update_inode(number, |inode| inode.dirty_pages.extend(inode.content.punch_hole(range)))
    }

    pub fn set_size(&mut self, number: u64, size: u64) -> Result<(), Errno> {
        self.update_inode(number, |inode| inode.dirty_pages.extend(inode.content.set_size(size)))
    }

    /// Starts an fsync. As on Linux, a failure marks the pages clean without storing them: a second
    /// fsync succeeds, and they can be read for as long as the kernel's page cache keeps them.
    pub fn start_sync(&mut self, number: u64) -> Result<(), Errno> {
        if !self.is_powered {
            return Err(Errno::EIO);
        }
        let inode = self.inodes.get_mut(&number).ok_or(Errno::ENOENT)?;
        let snapshot = inode.take_snapshot(number);
        if self.rng.random_bool(self.sync_error_probability) {
            self.counters.failed_syncs += 1;
            for (index, _) in snapshot.pages.into_iter().filter(|(_, page)| page.is_some()) {
                inode.content.pages.insert(index, inode.durable_content.get_page(index).clone());
            }
            return Err(Errno::EIO);
        }
        self.running_syncs.push_back(snapshot);
        Ok(())
    }

    /// Completes the oldest fsync in progress.
    pub fn finish_sync(&mut self) -> Result<(), Errno> {
        let is_powered = self.is_powered;
        let snapshot = self.running_syncs.pop_front_if(|_| is_powered).ok_or(Errno::EIO)?;
        if let Some(inode) = self.inodes.get_mut(&snapshot.number) {
            inode.persist_snapshot(snapshot);
        }
        Ok(())
    }

    pub fn sync_all_inodes(&mut self) {
        for (&number, inode) in &mut self.inodes {
            let snapshot = inode.take_snapshot(number);
            inode.persist_snapshot(snapshot);
        }
    }

    /// Iterates over the contents of the files that have a name.
    pub fn iter_contents(&mut self) -> impl Iterator<Item = &mut Content> {
        let linked = self.inodes.values_mut().filter(|inode| inode.link_count > 0);
        linked.map(|inode| &mut inode.content)
    }

    /// Discards what is not durable. Each unsynced page and file size survives with
    /// `survival_probability`, and so does a prefix of each directory's changes.
    pub fn restore_power(&mut self, survival_probability: f64) {
        let mut snapshots = Vec::from(std::mem::take(&mut self.running_syncs));
        snapshots.extend(self.inodes.iter_mut().map(|(&number, node)| node.take_snapshot(number)));
        for mut snapshot in snapshots {
            let Some(inode) = self.inodes.get_mut(&snapshot.number) else { continue };
            let mut survives = || self.rng.random_bool(survival_probability);
            self.counters.dropped_writes +=
                snapshot.pages.extract_if(.., |_| !survives()).count() as u64;
            if !survives() {
                snapshot.size = inode.durable_content.size;
            }
            let change_count = if survives() { inode.pending_changes.len() } else { 0 };
            snapshot.change_count =
                inode.durable_change_count + self.rng.random_range(0..=change_count);
            inode.persist_snapshot(snapshot);
        }
        for inode in self.inodes.values_mut() {
            self.counters.dropped_writes += inode.pending_changes.drain(..).count() as u64;
            inode.durable_content.punch_hole(inode.durable_content.size..u64::MAX);
            inode.content = inode.durable_content.clone();
            inode.entries = inode.durable_entries.clone();
            (inode.link_count, inode.open_count) = (0, 0);
        }
        let mut reachable = vec![ROOT];
        while let Some(number) = reachable.pop() {
            let inode = self.inodes.get_mut(&number).expect("durable entries keep their inodes");
            inode.link_count += 1;
            reachable.extend(inode.entries.values().filter(|_| inode.link_count == 1));
        }
        self.inodes.retain(|_, inode| !inode.is_deleted());
        self.used_page_count = self.inodes.values().map(|i| i.content.pages.len() as u64).sum();
        self.is_powered = true;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn create_model() -> Model {
        Model::new(Xoshiro256PlusPlus::seed_from_u64(1))
    }

    fn create_file(model: &mut Model, name: &str, bytes: &[u8]) -> u64 {
        let number = model.create_inode(ROOT, name.as_ref(), false).unwrap();
        model.write_bytes(number, 0, bytes).unwrap();
        number
    }

    fn sync_inode(model: &mut Model, number: u64) -> Result<(), Errno> {
        model.start_sync(number).and_then(|()| model.finish_sync())
    }

    fn read_file(model: &Model, name: &str) -> Option<Vec<u8>> {
        let inode = model.get_inode(model.find_entry(ROOT, name.as_ref()).ok()?).unwrap();
        Some(inode.content.read_bytes(0, 1 << 20))
    }

    #[test]
    fn power_loss_keeps_exactly_the_synced_bytes_and_names() {
        let mut model = create_model();
        let synced = create_file(&mut model, "synced", b"old");
        create_file(&mut model, "unsynced bytes", b"lost");
        sync_inode(&mut model, ROOT).unwrap();
        let unsynced_name = create_file(&mut model, "unsynced name", b"lost");
        sync_inode(&mut model, unsynced_name).unwrap();
        model.start_sync(synced).unwrap();
        model.write_bytes(synced, 0, b"written during the fsync").unwrap();
        model.finish_sync().unwrap();
        model.change_entries(ROOT, vec![("synced".into(), None)]).unwrap();

        model.restore_power(0.0);
        assert_eq!(read_file(&model, "synced").unwrap(), b"old");
        assert_eq!(read_file(&model, "unsynced bytes").unwrap(), b"");
        assert_eq!(read_file(&model, "unsynced name"), None);
    }

    #[test]
    fn retried_fsync_succeeds_without_storing_the_bytes() {
        let mut model = create_model();
        let file = create_file(&mut model, "file", b"lost");
        model.sync_error_probability = 1.0;
        assert!(sync_inode(&mut model, file).is_err());
        model.sync_error_probability = 0.0;
        sync_inode(&mut model, file).and_then(|()| sync_inode(&mut model, ROOT)).unwrap();
        model.restore_power(0.0);
        assert_eq!(read_file(&model, "file").unwrap(), [0; 4]);
    }

    #[test]
    fn deleted_file_occupies_space_until_it_is_closed() {
        let mut model = Model { capacity: 2 * PAGE_SIZE, ..create_model() };
        let (deleted, kept) =
            (create_file(&mut model, "a", &[1]), create_file(&mut model, "b", &[2]));
        model.change_entries(ROOT, vec![("a".into(), None)]).unwrap();
        assert_eq!(model.write_bytes(kept, PAGE_SIZE, &[3]), Err(Errno::ENOSPC));
        model.add_open_count(deleted, -1).unwrap();
        model.write_bytes(kept, PAGE_SIZE, &[3]).unwrap();
        model.set_size(kept, 1).unwrap();
        assert_eq!(model.get_used_size(), PAGE_SIZE);
    }
}
