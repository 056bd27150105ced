//! The file `members`: the list that every release has, which of its members have announced their
//! shutdown, a [`Trailer`], and the member counts of the announcements. A release ignores the parts after those that it knows.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    sync::{Arc, Mutex},
    time::SystemTime,
};

use mergemesh_protocol::{Identity, Member, PROTOCOL_VERSION};
use mergemesh_store::{DataDirectory, Purpose, Reserve};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "members";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const UPGRADE_MARKER_NAME: &str = "upgraded";

/// The identity, incarnation, down mark and wire version.
type Entry = (Identity, u64, Option<u64>, u32);

/// Identifies a directory's lock. A block-level snapshot has the same inode, but another device or kernel.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct LockId {
    boot_id: String,
    device: u64,
    inode: u64,
    creation_time: Option<SystemTime>,
}

impl LockId {
    /// A moved disk keeps this part, and a copy of the files does not.
    fn get_directory_id(&self) -> (u64, Option<SystemTime>) {
        (self.inode, self.creation_time)
    }
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct AddressHistory {
    lock_id: Option<LockId>,
    /// Where the directory has run since it last saved its members.
    addresses: Vec<Arc<str>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Trailer {
    superseded: Vec<Member>,
    history: AddressHistory,
}

fn encode_file(members: &[Arc<Member>], history: AddressHistory) -> io::Result<Vec<u8>> {
    let (superseded, others): (Vec<_>, Vec<_>) =
        members.iter().map(|it| Member::clone(it)).partition(|it| it.is_superseded);
    let counts = Vec::from_iter(others.iter().map(|member| member.remembered_count));
    let split_member = |it: Member| {
        ((it.identity, it.incarnation, it.down_at_ms, it.wire_version), it.has_stopped)
    };
    let lists: (Vec<Entry>, Vec<bool>) = others.into_iter().map(split_member).unzip();
    postcard::to_stdvec(&(lists, Trailer { superseded, history }, counts)).map_err(io::Error::other)
}

fn decode_file(bytes: &[u8]) -> Option<(Vec<Arc<Member>>, AddressHistory)> {
    let (entries, bytes) = postcard::take_from_bytes::<Vec<Entry>>(bytes).ok()?;
    let (stop_flags, bytes) = postcard::take_from_bytes::<Vec<bool>>(bytes).unwrap_or_default();
    let (Trailer { superseded, history }, bytes) =
        postcard::take_from_bytes(bytes).unwrap_or_default();
    let counts: Vec<Option<u32>> = postcard::from_bytes(bytes).unwrap_or_default();
    let (mut stop_flags, mut counts) = (stop_flags.into_iter(), counts.into_iter());
    let create_member = |(identity, incarnation, down_at_ms, wire_version)| {
        let has_stopped = stop_flags.next().unwrap_or(false);
        let remembered_count = counts.next().flatten();
        Member {
            down_at_ms,
            wire_version,
            has_stopped,
            remembered_count,
            ..Member::new(identity, incarnation)
        }
    };
    let superseded = superseded.into_iter().map(|member| Member { is_superseded: true, ..member });
    Some((
        entries.into_iter().map(create_member).chain(superseded).map(Arc::new).collect(),
        history,
    ))
}

/// Returns `None` if the kernel does not give its boot id.
fn read_lock_id(directory: &DataDirectory) -> io::Result<Option<LockId>> {
    let metadata = fs::metadata(directory.get_path("."))?;
    let (device, inode, creation_time) = (metadata.dev(), metadata.ino(), metadata.created().ok());
    let boot_id = fs::read_to_string(BOOT_ID_PATH).ok();
    Ok(boot_id.map(|boot_id| LockId { boot_id, device, inode, creation_time }))
}

fn read_file(directory: &DataDirectory) -> io::Result<(Vec<Arc<Member>>, AddressHistory)> {
    let bytes = directory.read_checked_file(FILE_NAME)?;
    Ok(bytes.and_then(|bytes| decode_file(&bytes)).unwrap_or_default())
}

fn encode_current_file(
    directory: &DataDirectory,
    members: &[Arc<Member>],
    addresses: Vec<Arc<str>>,
) -> io::Result<Vec<u8>> {
    encode_file(members, AddressHistory { lock_id: read_lock_id(directory)?, addresses })
}

fn write_file(
    directory: &DataDirectory,
    members: &[Arc<Member>],
    addresses: Vec<Arc<str>>,
) -> io::Result<()> {
    directory.write_checked_file(FILE_NAME, &encode_current_file(directory, members, addresses)?)
}

/// A start trusts the announcements that have a member count. So only the first start after a clean shutdown
/// gets the counts, and not that of a copy: a later process may have seen those members start.
pub(crate) fn load_members(directory: &DataDirectory) -> io::Result<Vec<Arc<Member>>> {
    let (members, history) = read_file(directory)?;
    let clear_count =
        |it: &Arc<Member>| Arc::new(Member { remembered_count: None, ..Member::clone(it) });
    let cleared = Vec::from_iter(members.iter().map(clear_count));
    if cleared == members {
        return Ok(members);
    }
    let is_original = history.lock_id.as_ref().map(LockId::get_directory_id)
        == read_lock_id(directory)?.as_ref().map(LockId::get_directory_id);
    // A node must also start on a full disk.
    let is_cleared =
        directory.write_checked_file(FILE_NAME, &encode_file(&cleared, history)?).is_ok();
    Ok(if is_original && is_cleared { members } else { cleared })
}

/// Returns whether the directory has ever listed a node of the previous release. A marker file keeps that
/// fact, since each member's entry changes with its upgrade.
pub(crate) fn record_previous_release(
    directory: &DataDirectory,
    members: &[Arc<Member>],
) -> io::Result<bool> {
    if directory.get_path(UPGRADE_MARKER_NAME).try_exists()? {
        return Ok(true);
    }
    let is_listed = members.iter().any(|member| member.wire_version < PROTOCOL_VERSION);
    if is_listed && let Err(error) = directory.write_checked_file(UPGRADE_MARKER_NAME, &[]) {
        tracing::warn!(%error, "cannot create the file `{UPGRADE_MARKER_NAME}`");
    }
    Ok(is_listed)
}

/// Keeps a save from overwriting a later one that another thread has finished first.
#[derive(Default)]
pub(crate) struct MemberWriter {
    pending: Mutex<Option<Vec<Arc<Member>>>>,
    write_lock: Mutex<()>,
}

impl MemberWriter {
    /// The first of `members` must be this node.
    pub fn set_members(&self, members: Vec<Arc<Member>>) {
        *self.pending.lock().expect("no holder panics") = Some(members);
    }

    /// A stale list could make a minority start, so it takes the last space. The file that it replaces returns that.
    pub fn write_members(&self, directory: &DataDirectory, reserve: &Reserve) -> io::Result<()> {
        let _guard = self.write_lock.lock().expect("no holder panics");
        let Some(members) = self.pending.lock().expect("no holder panics").take() else {
            return Ok(());
        };
        let addresses = Vec::from_iter(members.first().map(|own| own.identity.address.clone()));
        let bytes = encode_current_file(directory, &members, addresses)?;
        let write_bytes = || directory.write_checked_file(FILE_NAME, &bytes);
        reserve.allocate_space(Purpose::Removal, bytes.len() as u64, write_bytes)
    }
}

/// Returns whether the files were copied from a directory that last ran at another address than `address`.
pub(crate) fn is_copy_at_new_address(directory: &DataDirectory, address: &str) -> io::Result<bool> {
    let (_, AddressHistory { lock_id, addresses }) = read_file(directory)?;
    let is_copy = (lock_id.zip(read_lock_id(directory)?))
        .is_some_and(|(saved, own)| saved.get_directory_id() != own.get_directory_id());
    Ok(is_copy && !addresses.contains(&address.into()))
}

/// Records a start at `address`, and returns the addresses of the earlier holders of the same lock, which
/// have ended. A directory with another [`LockId`] has none, since it may be a copy whose original still runs.
pub(crate) fn record_address(
    directory: &DataDirectory,
    address: &str,
) -> io::Result<Vec<Arc<str>>> {
    let (members, AddressHistory { lock_id, mut addresses }) = read_file(directory)?;
    if lock_id.is_none() || lock_id != read_lock_id(directory)? {
        addresses.clear();
    }
    // A node must also start on a full disk.
    if !addresses.contains(&address.into())
        && let Err(error) =
            write_file(directory, &members, [&addresses[..], &[address.into()]].concat())
    {
        tracing::warn!(%error, address, "cannot save the advertised address");
    }
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use mergemesh_types::Hash;

    use super::*;

    #[test]
    fn keeps_every_flag_and_shares_its_first_parts_with_earlier_releases() {
        let identity =
            Identity { node_id: Hash([7; 32]), address: "a:1".into(), region: "eu".into() };
        let running = Member { wire_version: 4, ..Member::new(identity, 5) };
        let stopped = Member { down_at_ms: Some(9), has_stopped: true, ..running.clone() };
        let superseded = Member { is_superseded: true, ..stopped.clone() };
        let members = [running, stopped, superseded].map(Arc::new);
        let bytes = encode_file(&members, AddressHistory::default()).unwrap();
        assert_eq!(decode_file(&bytes).unwrap().0, members);
        let (entries, stop_flags): (Vec<Entry>, Vec<bool>) = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((entries.len(), stop_flags), (2, vec![false, true]));

        let earlier_file = vec![(Hash([7; 32]), "a:1", "eu", 5_u64, None::<u64>, 4_u32)];
        let bytes = postcard::to_stdvec(&earlier_file).unwrap();
        assert_eq!(decode_file(&bytes).unwrap().0, members[..1]);
    }

    #[test]
    fn a_directory_remembers_the_previous_release_after_every_member_is_upgraded() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        let identity =
            Identity { node_id: Hash([1; 32]), address: "b:1".into(), region: "us".into() };
        let results = [7, 6, 7].map(|wire_version| {
            let member = Member { wire_version, ..Member::new(identity.clone(), 1) };
            record_previous_release(&directory, &[member.into()]).unwrap()
        });
        assert_eq!(results, [false, true, true]);
    }

    #[test]
    fn only_the_first_start_of_the_original_directory_gets_the_member_counts() {
        let root = tempfile::tempdir().unwrap();
        let [original, copy] =
            ["original", "copy"].map(|name| DataDirectory::open(&root.path().join(name)).unwrap());
        let identity =
            Identity { node_id: Hash([1; 32]), address: "b:1".into(), region: "us".into() };
        let member = Member { remembered_count: Some(3), ..Member::new(identity, 1) };
        write_file(&original, &[member.into()], Vec::new()).unwrap();
        fs::copy(original.get_path(FILE_NAME), copy.get_path(FILE_NAME)).unwrap();
        let counts =
            [&original, &original, &copy].map(|it| load_members(it).unwrap()[0].remembered_count);
        assert_eq!(counts, [Some(3), None, None]);
    }

    #[test]
    fn a_moved_directory_has_former_addresses_and_a_copy_has_none() {
        let root = tempfile::tempdir().unwrap();
        let [original, moved, copy] = ["original", "moved", "copy"].map(|it| root.path().join(it));
        let start_node =
            |path, address| record_address(&DataDirectory::open(path).unwrap(), address).unwrap();
        assert_eq!(start_node(&original, "a:1"), []);
        fs::rename(&original, &moved).unwrap();
        assert_eq!(start_node(&moved, "b:1"), ["a:1".into()]);
        assert_eq!(start_node(&moved, "c:1"), ["a:1".into(), "b:1".into()]);
        fs::create_dir(&copy).unwrap();
        // As in a block-level snapshot, the files keep their inode numbers and creation times.
        for name in ["format", "node-id", FILE_NAME] {
            fs::hard_link(moved.join(name), copy.join(name)).unwrap();
        }
        assert_eq!(start_node(&copy, "d:1"), []);
    }

    #[test]
    #[should_panic(expected = "the snapshot is not recognized as a copy")]
    fn a_block_level_snapshot_at_a_new_address_is_a_copy() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        let own_id = read_lock_id(&directory).unwrap().unwrap();
        let lock_id = Some(LockId { boot_id: "other".into(), device: own_id.device + 1, ..own_id });
        let history = AddressHistory { lock_id, addresses: vec!["a:1".into()] };
        directory.write_checked_file(FILE_NAME, &encode_file(&[], history).unwrap()).unwrap();
        let is_copy = is_copy_at_new_address(&directory, "b:1").unwrap();
        assert!(is_copy, "the snapshot is not recognized as a copy");
    }

    #[test]
    fn a_directory_on_another_kernel_or_device_has_no_former_addresses() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        let get_lock_id = || read_lock_id(&directory).unwrap().unwrap();
        for (lock_id, expected_count) in [
            (get_lock_id(), 1),
            (LockId { boot_id: "other".into(), ..get_lock_id() }, 0),
            (LockId { device: get_lock_id().device + 1, ..get_lock_id() }, 0),
        ] {
            let history = AddressHistory { lock_id: Some(lock_id), addresses: vec!["a:1".into()] };
            directory.write_checked_file(FILE_NAME, &encode_file(&[], history).unwrap()).unwrap();
            assert_eq!(record_address(&directory, "b:1").unwrap().len(), expected_count);
        }
    }
}
