use std::{os::unix::fs::FileExt, path::Path};

use mergemesh_tensor::{ChunkSource, chunk::hash_chunk};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Hash, StoredBlob, UploadKey};

use super::*;
use crate::MAX_PACKED_SIZE;

fn open_store(directory: &Path) -> (BlobStore, StoredFiles) {
    let reserve = Arc::new(Reserve::open(&directory.join("reserve")).unwrap());
    BlobStore::open(directory.to_owned(), reserve).unwrap()
}

/// Creates a blob of three chunks, and writes those in `indexes`.
fn write_blob(store: &BlobStore, indexes: &[u32]) -> BlobFile {
    write_sized_blob(store, 2 * CHUNK_SIZE + 1, indexes)
}

fn write_sized_blob(store: &BlobStore, size: usize, indexes: &[u32]) -> BlobFile {
    let bytes: Vec<u8> = (0..size).map(|offset| (offset % 251) as u8).collect();
    let blob = StoredBlob::for_payload(BlobRef {
        hash: Hash::hash_bytes(&bytes),
        size: bytes.len() as u64,
    });
    let file = BlobFile { blob, file_id: 7 };
    store.create_file(file).unwrap();
    for &index in indexes {
        let chunk = bytes.chunks(CHUNK_SIZE).nth(index as usize).unwrap();
        store.write_chunk(file, index, chunk, &hash_chunk(blob.size, index, chunk)).unwrap();
    }
    file
}

#[test]
fn resumes_a_transfer_and_drops_an_interrupted_upload() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_blob(&store, &[2, 0]);
    std::mem::forget(store.create_upload(MAX_PACKED_SIZE + 1).unwrap());
    let (store, files) = open_store(directory.path());
    assert_eq!((files.durable, files.partial), (vec![], vec![file]));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
    assert_eq!(store.scan_file(file).valid_indexes, Some(vec![0, 2]));
    assert!(store.open_reader(file).is_err());
}

#[test]
fn lists_a_synced_file_as_durable_until_it_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_blob(&store, &[0, 1, 2]);
    store.sync_file(file).unwrap();
    assert_eq!(open_store(directory.path()).1.durable, [file]);
    store.open_reader(file).unwrap().verify().unwrap();
    store.delete_file(file).unwrap();
    assert_eq!(store.scan_file(file).valid_indexes, None);
    assert!(store.sync_file(file).is_err());
}

#[test]
fn a_repair_takes_the_final_name_away_but_a_repeated_chunk_does_not() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_blob(&store, &[0, 1, 2]);
    store.sync_file(file).unwrap();
    let mut bytes = Vec::new();
    let chunk_hash = store.append_unverified_chunk(file, 0, &mut bytes).unwrap();
    store.write_chunk(file, 0, &bytes, &chunk_hash).unwrap();
    assert_eq!(open_store(directory.path()).1.durable, [file]);

    store.open_file(file, true).unwrap().write_all_at(&[255], 0).unwrap();
    store.write_chunk(file, 0, &bytes, &chunk_hash).unwrap();
    assert_eq!(open_store(directory.path()).1.partial, [file]);
    store.sync_file(file).unwrap();
    assert_eq!(open_store(directory.path()).1.durable, [file]);
    store.open_reader(file).unwrap().verify().unwrap();
}

#[test]
fn reports_a_corrupt_chunk_and_repairs_a_corrupt_table() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_blob(&store, &[0, 1, 2]);
    let handle = store.open_file(file, true).unwrap();
    handle.write_all_at(&[0; 4], file.blob.size).unwrap();
    assert!(store.open_reader(file).is_err());
    assert_eq!(store.scan_file(file).valid_indexes, Some(vec![0, 1, 2]));

    handle.write_all_at(&[255], CHUNK_SIZE as u64).unwrap();
    let reader = store.open_reader(file).unwrap();
    assert_eq!(
        reader.read_chunk(1, &mut Vec::new()).unwrap_err().kind(),
        io::ErrorKind::InvalidData
    );
    assert_eq!(store.scan_file(file).valid_indexes, Some(vec![0, 2]));
}

#[test]
fn a_scrub_finds_damage_in_the_part_of_each_reader() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_sized_blob(&store, 130 * CHUNK_SIZE + 1, &Vec::from_iter(0..131));
    let handle = store.open_file(file, true).unwrap();
    let is_intact =
        || scan::is_intact(&mut crate::direct::DirectReader::open(&handle).unwrap(), file.blob);
    assert!(is_intact().unwrap());
    for offset in [0, 63, 64, 127, 128, 130].map(|index| index * CHUNK_SIZE) {
        handle.write_all_at(&[255], offset as u64).unwrap();
        assert!(!is_intact().unwrap(), "{offset}");
        handle.write_all_at(&[(offset % 251) as u8], offset as u64).unwrap();
    }
}

#[test]
fn an_fsync_without_the_first_descriptor_fails_for_lost_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let create_upload = |_| store.create_upload(MAX_PACKED_SIZE + 1).unwrap();
    let uploads: Vec<_> = (0..unsynced::MAX_DESCRIPTOR_COUNT).map(create_upload).collect();
    let file = write_blob(&store, &[0, 2]);
    assert_eq!(store.sync_file(file).unwrap_err().kind(), io::ErrorKind::InvalidData);
    store.delete_file(file).unwrap();
    store.sync_file(write_blob(&store, &[0, 1, 2])).unwrap();

    // Aborted uploads and deleted files release their descriptors.
    drop(uploads);
    store.delete_file(write_blob(&store, &[])).unwrap();
    assert!(store.unsynced.remove_file(file.file_id).is_none());
    write_blob(&store, &[]);
    assert!(store.unsynced.remove_file(file.file_id).is_some());
}

#[test]
fn a_checked_transfer_of_an_upload_is_found_under_its_hash_after_a_kill() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_blob(&store, &[0, 1, 2]);
    let upload_key = UploadKey(Hash([7; 32]));
    store
        .label_file(BlobFile { blob: StoredBlob::for_upload(upload_key, file.blob.size), ..file })
        .unwrap();
    store.check_file(file).unwrap();
    assert_eq!(open_store(directory.path()).1.partial, [file]);
}

#[test]
fn a_finished_upload_is_partial_after_a_kill_before_its_fsync() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let blob = StoredBlob::for_payload(BlobRef { hash: Hash([7; 32]), size: MAX_PACKED_SIZE + 1 });
    let (file, path) = store.create_upload(blob.size).unwrap().finish(blob).unwrap();
    path.keep_file();
    let (store, files) = open_store(directory.path());
    assert_eq!((files.durable, files.partial), (vec![], vec![file]));
    assert_eq!(store.scan_file(file).valid_indexes, Some(vec![]));
}

#[test]
fn lists_a_truncated_file_as_damaged() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_blob(&store, &[0, 1, 2]);
    store.sync_file(file).unwrap();
    assert_eq!(open_store(directory.path()).1.damaged, []);
    for size in [file.blob.size, 0] {
        File::options()
            .write(true)
            .open(store.get_final_path(file))
            .unwrap()
            .set_len(size)
            .unwrap();
        assert_eq!(open_store(directory.path()).1.damaged, [file]);
    }
}

#[test]
fn keeps_only_the_complete_copy_of_a_file_that_has_both_names() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_blob(&store, &[0, 1, 2]);
    store.sync_file(file).unwrap();
    write_blob(&store, &[0]);
    let (store, files) = open_store(directory.path());
    assert_eq!((files.durable, files.partial), (vec![file], vec![]));
    store.open_reader(file).unwrap().verify().unwrap();
}

#[test]
fn a_partial_file_with_a_read_error_at_the_start_is_kept_and_read_again() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let file = write_blob(&store, &[0, 1, 2]);
    let [path, target] = [store.get_partial_path(file.file_id), directory.path().join("target")];
    let saved_path = directory.path().join("saved");
    fs::rename(&path, &saved_path).unwrap();
    // Each read of a directory fails with EISDIR.
    fs::create_dir(&target).unwrap();
    std::os::unix::fs::symlink(&target, &path).unwrap();
    let (store, files) = open_store(directory.path());
    assert_eq!((files.partial, store.retry_unreadable_files()), (vec![], vec![]));
    assert!(store.has_unreadable_files() && store.scan_file(file).has_io_error);

    fs::remove_dir(&target).unwrap();
    fs::rename(saved_path, target).unwrap();
    assert_eq!((store.retry_unreadable_files(), store.has_unreadable_files()), (vec![file], false));
    let expected = FileScan { valid_indexes: Some(vec![0, 1, 2]), has_io_error: false };
    assert_eq!(store.scan_file(file), expected);
}
