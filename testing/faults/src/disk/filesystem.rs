//! Serves a [`Model`] through FUSE.

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant, SystemTime},
};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request,
    SecurityContext, SetAttr, WriteFlags,
};
use parking_lot::Mutex;
use rand::RngExt;

use super::{content::PAGE_SIZE, model::Model};

/// The kernel's caches stay valid, since a power loss unmounts the file system.
const CACHE_TIMEOUT: Duration = Duration::from_secs(3600);
/// Long enough that a power loss after a premature acknowledgement precedes the fsync's end.
const MAX_SYNC_DELAY: Duration = Duration::from_millis(8);

type Listing = Vec<(OsString, u64, FileType)>;

pub struct ModelFilesystem {
    model: Arc<Mutex<Model>>,
    /// The fsyncs in progress with their end times, in the model's order.
    syncs: mpsc::Sender<(Instant, ReplyEmpty)>,
    /// Each open directory's entries at the time of `opendir`, which keeps offsets stable.
    listings: Mutex<HashMap<u64, Listing>>,
}

fn get_attributes(model: &Model, number: u64) -> Result<FileAttr, Errno> {
    let (inode, time) = (model.get_inode(number)?, SystemTime::UNIX_EPOCH);
    Ok(FileAttr {
        ino: INodeNo(number),
        size: inode.content.size,
        blocks: inode.content.pages.len() as u64 * PAGE_SIZE / 512,
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind: if inode.is_directory { FileType::Directory } else { FileType::RegularFile },
        perm: 0o700,
        nlink: inode.link_count,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: PAGE_SIZE as u32,
        flags: 0,
    })
}

fn reply_empty(reply: ReplyEmpty, result: Result<(), Errno>) {
    match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error),
    }
}

fn reply_entry(reply: ReplyEntry, model: &Model, number: Result<u64, Errno>) {
    match number.and_then(|number| get_attributes(model, number)) {
        Ok(attributes) => reply.entry(&CACHE_TIMEOUT, &attributes, Generation(0)),
        Err(error) => reply.error(error),
    }
}

fn reply_attributes(reply: ReplyAttr, attributes: Result<FileAttr, Errno>) {
    match attributes {
        Ok(attributes) => reply.attr(&CACHE_TIMEOUT, &attributes),
        Err(error) => reply.error(error),
    }
}

fn require_empty(model: &Model, parent: u64, name: &OsStr) -> Result<(), Errno> {
    let inode = model.find_entry(parent, name).and_then(|number| model.get_inode(number));
    if inode.is_ok_and(|inode| !inode.entries.is_empty()) { Err(Errno::ENOTEMPTY) } else { Ok(()) }
}

impl ModelFilesystem {
    pub fn new(model: Arc<Mutex<Model>>) -> Self {
        let (syncs, receiver) = mpsc::channel::<(Instant, ReplyEmpty)>();
        let thread_model = model.clone();
        thread::spawn(move || {
            for (end_time, reply) in receiver {
                thread::sleep(end_time.saturating_duration_since(Instant::now()));
                let result = thread_model.lock().finish_sync();
                reply_empty(reply, result);
            }
        });
        Self { model, syncs, listings: Mutex::default() }
    }
}

impl Filesystem for ModelFilesystem {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let model = self.model.lock();
        reply_entry(reply, &model, model.find_entry(parent.0, name));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply_attributes(reply, get_attributes(&self.model.lock(), inode.0));
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let mut model = self.model.lock();
        let result = changes.size.map_or(Ok(()), |size| model.set_size(inode.0, size));
        reply_attributes(reply, result.and_then(|()| get_attributes(&model, inode.0)));
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let mut model = self.model.lock();
        let number = model.create_inode(parent.0, name, true);
        let number = number.and_then(|number| model.add_open_count(number, -1).map(|()| number));
        reply_entry(reply, &model, number);
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let mut model = self.model.lock();
        let number = model.create_inode(parent.0, name, false);
        match number.and_then(|number| get_attributes(&model, number)) {
            Ok(attributes) => {
                let flags = FopenFlags::FOPEN_KEEP_CACHE;
                reply.created(&CACHE_TIMEOUT, &attributes, Generation(0), FileHandle(0), flags);
            }
            Err(error) => reply.error(error),
        }
    }

    fn link(&self, _: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let mut model = self.model.lock();
        let result = model.change_entries(parent.0, vec![(name.to_owned(), Some(inode.0))]);
        reply_entry(reply, &model, result.map(|()| inode.0));
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let mut model = self.model.lock();
        let result = require_empty(&model, parent.0, name)
            .and_then(|()| model.change_entries(parent.0, vec![(name.to_owned(), None)]));
        reply_empty(reply, result);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, parent, name, reply);
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        // The kernel itself implements RENAME_NOREPLACE.
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let mut model = self.model.lock();
        let result = model.find_entry(parent.0, name).and_then(|number| {
            require_empty(&model, new_parent.0, new_name)?;
            let (addition, removal) = ((new_name.into(), Some(number)), (name.into(), None));
            if parent == new_parent {
                return model.change_entries(parent.0, vec![addition, removal]);
            }
            model.change_entries(new_parent.0, vec![addition])?;
            model.change_entries(parent.0, vec![removal])
        });
        reply_empty(reply, result);
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        match self.model.lock().add_open_count(inode.0, 1) {
            Ok(()) => reply.opened(FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE),
            Err(error) => reply.error(error),
        }
    }

    fn release(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        reply_empty(reply, self.model.lock().add_open_count(inode.0, -1));
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut model = self.model.lock();
        if model.unreadable_numbers.contains(&inode.0) {
            model.counters.failed_reads += 1;
            return reply.error(Errno::EIO);
        }
        match model.get_inode(inode.0) {
            Ok(inode) => reply.data(&inode.content.read_bytes(offset, length.into())),
            Err(error) => reply.error(error),
        }
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.model.lock().write_bytes(inode.0, offset, bytes) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(error) => reply.error(error),
        }
    }

    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (mut model, range) = (self.model.lock(), offset..offset + length);
        let result = if mode.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            model.punch_hole(inode.0, range)
        } else if mode.contains(FallocateFlags::FALLOC_FL_ZERO_RANGE) {
            Err(Errno::EOPNOTSUPP)
        } else {
            let keeps_size = mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
            model.allocate_range(inode.0, range, if keeps_size { 0 } else { offset + length })
        };
        reply_empty(reply, result);
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let mut model = self.model.lock();
        if let Err(error) = model.start_sync(inode.0) {
            return reply.error(error);
        }
        let duration = model.rng.random_range(Duration::ZERO..MAX_SYNC_DELAY);
        let end_time = model.stall_end.max(Instant::now() + duration);
        self.syncs.send((end_time, reply)).expect("the thread runs until the sender is dropped");
    }

    fn fsyncdir(&self, request: &Request, inode: INodeNo, _: FileHandle, _: bool, r: ReplyEmpty) {
        self.fsync(request, inode, FileHandle(0), false, r);
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let model = self.model.lock();
        let listing = model.get_inode(inode.0).and_then(|directory| {
            let describe = |(name, &number): (&OsString, &u64)| {
                Ok((name.clone(), number, get_attributes(&model, number)?.kind))
            };
            directory.entries.iter().map(describe).collect()
        });
        match listing {
            Ok(listing) => {
                let handle = request.request_id().0;
                self.listings.lock().insert(handle, listing);
                reply.opened(FileHandle(handle), FopenFlags::empty());
            }
            Err(error) => reply.error(error),
        }
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let listings = self.listings.lock();
        let entries = (1..).zip(&listings[&handle.0]).skip(offset as usize);
        for (next_offset, (name, number, kind)) in entries {
            if reply.add(INodeNo(*number), next_offset, *kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, r: ReplyEmpty) {
        self.listings.lock().remove(&handle.0);
        r.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let model = self.model.lock();
        let (total_count, free_count) = (model.capacity / PAGE_SIZE, model.count_free_pages());
        let (page_size, inode_count) = (PAGE_SIZE as u32, u32::MAX.into());
        reply.statfs(
            total_count,
            free_count,
            free_count,
            inode_count,
            inode_count,
            page_size,
            255,
            page_size,
        );
    }
}
