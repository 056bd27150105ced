use std::fs;

use super::{frames::HEADER_SIZE, *};
use crate::read_errors::{BLOCK_SIZE, injection::ReadFault};

fn create_log(directory: &Path, record_count: u8) -> (RecordLog, Vec<Record>, Reserve) {
    let reserve = Reserve::open(&directory.join("reserve")).unwrap();
    let (mut log, _) = RecordLog::open(&directory.join("log")).unwrap();
    let records: Vec<_> =
        (0..record_count).map(|index| Record::from_bytes(&[index + 1; 20])).collect();
    records.chunks(2).for_each(|batch| store_records(&mut log, batch, &reserve));
    (log, records, reserve)
}

/// Does what the log's thread and the state machine do.
fn store_records(log: &mut RecordLog, records: &[Record], reserve: &Reserve) {
    log.append(records, reserve).unwrap();
    records.iter().for_each(|record| log.archive.append_record(record));
}

fn verify_log(log: &mut RecordLog) -> bool {
    std::iter::repeat_with(|| log.verify_next_part()).flatten().next().unwrap()
}

/// Returns a log of several parts, of whose records only the last 2 are in memory.
fn create_long_log(directory: &Path) -> (RecordLog, Vec<Record>, Reserve) {
    let (mut log, _, reserve) = create_log(directory, 0);
    log.archive = Arc::new(LogArchive::new(File::open(&log.path).unwrap()).with_recent_count(2));
    let records = Vec::from_iter(
        (1..100).map(|it| Record::from_bytes(&vec![it; 7 * usize::from(it).pow(2) % 65_000])),
    );
    records.chunks(7).for_each(|batch| store_records(&mut log, batch, &reserve));
    assert!(log.prefix.end > 2 * PART_SIZE);
    (log, records, reserve)
}

fn read_archive(log: &RecordLog) -> Vec<Record> {
    (0..log.archive.get_count())
        .map(|index| log.archive.try_read_record(index).unwrap().unwrap())
        .collect()
}

#[test]
fn old_records_stay_readable_through_a_deletion_a_rewrite_and_a_repair() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_long_log(directory.path());
    log.append(&records[..3], &reserve).unwrap();
    assert!(verify_log(&mut log) && read_archive(&log) == records);
    for repair_log in [RecordLog::rewrite, RecordLog::repair_in_place] {
        fs::remove_file(&log.path).unwrap();
        assert!(!verify_log(&mut log));
        repair_log(&mut log, &reserve).unwrap();
        assert!(verify_log(&mut log) && read_archive(&log) == records);
        assert!(RecordLog::open(&log.path).unwrap().1 == records);
    }
}

#[test]
fn a_start_uses_only_an_intact_snapshot_of_the_same_frames() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_log(directory.path(), 5);
    log.write_snapshot(&("state", &records[0]), &reserve).unwrap();
    log.append(&records[..1], &reserve).unwrap();
    let replay_log = || {
        let create_state = |archive, snapshot: Option<(String, Record)>| (archive, snapshot, 0);
        RecordLog::replay(&log.path, create_state, |state, part| state.2 += part.len()).unwrap()
    };
    let (mut reopened, (archive, snapshot, count)) = replay_log();
    assert_eq!(
        (snapshot, count, &archive.read_record(4)),
        (Some(("state".to_owned(), records[0].clone())), 1, &records[4])
    );
    assert!(verify_log(&mut reopened));
    let snapshot_path = log.path.with_extension(snapshot::EXTENSION);
    for (path, expected_count) in [(&snapshot_path, 6), (&log.path, 5)] {
        let original = fs::read(path).unwrap();
        for index in 0..original.len().min(5 * (HEADER_SIZE + 20)) {
            let mut bytes = original.clone();
            bytes[index] ^= 1;
            fs::write(path, bytes).unwrap();
            let (_, (_, snapshot, count)) = replay_log();
            assert_eq!((snapshot, count), (None, expected_count), "byte {index} of {path:?}");
        }
        fs::write(path, original).unwrap();
    }
    let mut reordered = fs::read(&log.path).unwrap();
    reordered[..2 * (HEADER_SIZE + 20)].rotate_left(HEADER_SIZE + 20);
    fs::write(&log.path, reordered).unwrap();
    assert_eq!(replay_log().1.1, None);
}

#[test]
fn appends_between_the_parts_of_a_verification_are_no_damage() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_long_log(directory.path());
    let results = records.iter().cycle().take(300).filter_map(|record| {
        log.append(std::slice::from_ref(record), &reserve).unwrap();
        log.verify_next_part()
    });
    assert_eq!(results.reduce(|left, right| left && right), Some(true));
}

#[test]
fn a_damaged_old_record_is_an_error_and_a_rewrite_saves_the_others() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_long_log(directory.path());
    for offset in [HEADER_SIZE as u64, log.prefix.end - 1] {
        log.file.as_ref().unwrap().write_all_at(&[0], offset).unwrap();
    }
    assert!(!verify_log(&mut log) && log.archive.try_read_record(0).unwrap().is_none());
    assert!(log.write_archive(&reserve).unwrap().is_some());
    assert!(RecordLog::open(&log.path).unwrap().1 == records[1..]);
}

#[test]
fn any_flipped_bit_loses_exactly_one_record() {
    let directory = tempfile::tempdir().unwrap();
    let (log, records, _) = create_log(directory.path(), 3);
    let original = fs::read(&log.path).unwrap()[..log.prefix.end as usize + 50].to_vec();
    log.file.as_ref().unwrap().set_len(original.len() as u64).unwrap();
    for bit in 0..log.prefix.end as usize * 8 {
        let mut bytes = original.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let (mut scan, mut expected) = (Scan::default(), records.clone());
        expected.remove(bit / 8 / (HEADER_SIZE + 20));
        log.file.as_ref().unwrap().write_all_at(&bytes, 0).unwrap();
        let frames = scan.read_part(&log.archive.get_file(), u64::MAX).unwrap().unwrap();
        let found = Vec::from_iter(frames.into_iter().map(|(_, record)| record));
        assert!(scan.is_damaged);
        assert_eq!(found, expected, "bit {bit}");
    }
}

#[test]
fn appends_after_a_torn_frame() {
    let directory = tempfile::tempdir().unwrap();
    let (log, records, reserve) = create_log(directory.path(), 3);
    log.file.unwrap().set_len(log.prefix.end - 5).unwrap();
    let (mut reopened, found) = RecordLog::open(&log.path).unwrap();
    assert_eq!(found, records[..2]);
    reopened.append(&records[2..], &reserve).unwrap();
    assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
}

#[test]
fn a_full_disk_during_a_rewrite_fails_appends_only_after_the_rename() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_log(directory.path(), 1);
    let disk_full = Err(io::Error::from(rustix::io::Errno::NOSPC));
    log.close_replaced_file(&disk_full);
    log.append(&records, &reserve).unwrap();

    replace_file(&log.path, &[]).unwrap();
    log.close_replaced_file(&disk_full);
    assert!(log.append(&records, &reserve).is_err());
}

#[test]
fn a_rewrite_repairs_what_verification_finds() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_log(directory.path(), 5);
    assert!(verify_log(&mut log));
    log.file.as_ref().unwrap().write_all_at(&[0; HEADER_SIZE + 20], 0).unwrap();
    assert!(!verify_log(&mut log));
    log.rewrite(&reserve).unwrap();
    assert!(verify_log(&mut log));
    assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
}

#[test]
fn an_append_to_a_deleted_log_fails_until_a_rewrite() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, mut records, reserve) = create_log(directory.path(), 1);
    records.push(Record::from_bytes(&[9]));
    fs::remove_file(&log.path).unwrap();
    assert!(log.append(&records[1..], &reserve).is_err() && log.has_failed());
    log.rewrite(&reserve).unwrap();
    log.append(&records[1..], &reserve).unwrap();
    assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
}

#[test]
fn a_repair_in_place_appends_only_the_lost_records() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_log(directory.path(), 5);
    let frame_size = HEADER_SIZE + 20;
    log.file
        .take()
        .unwrap()
        .write_all_at(&[0; 40], log.prefix.end - frame_size as u64 - 4)
        .unwrap();
    log.repair_in_place(&reserve).unwrap();
    assert!(!log.has_failed() && log.prefix.end == 5 * frame_size as u64);
    assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
}

/// The archive, and the records in it.
type ReplayedState = (SharedArchive, Vec<Record>);

fn apply_records((archive, known): &mut ReplayedState, records: Vec<Record>) {
    for record in records {
        if !known.contains(&record) {
            archive.append_record(&record);
            known.push(record);
        }
    }
}

/// Does what a node's start does.
fn start_log(path: &Path, reserve: &Reserve) -> (RecordLog, ReplayedState) {
    let create_state = |archive, _: Option<()>| (archive, Vec::new());
    let (mut log, state) = RecordLog::replay(path, create_state, apply_records).unwrap();
    if log.is_damaged() {
        log.rewrite(reserve).unwrap();
    }
    (log, state)
}

fn sort_records(mut records: Vec<Record>) -> Vec<Record> {
    records.sort_by_key(|record| *record.get_id());
    records
}

fn count_kept_logs(log: &RecordLog) -> usize {
    list_kept_logs(&log.path).unwrap().len()
}

#[test]
fn records_that_a_start_cannot_read_return_while_it_runs_or_at_the_next_start() {
    let block_size = BLOCK_SIZE as u64;
    let ranges = [0..u64::MAX, 0..1, 5 * block_size..7 * block_size, PART_SIZE..u64::MAX];
    for (range, has_restart) in ranges.into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let directory = tempfile::tempdir().unwrap();
        let (log, mut records, reserve) = create_long_log(directory.path());
        let fault = ReadFault::inject(&log.path, range);
        start_log(&log.path, &reserve);
        // The second start finds a readable log beside the kept one.
        let (mut log, mut state) = start_log(&log.path, &reserve);
        log.read_unread_records(|part| apply_records(&mut state, part)).unwrap();
        assert!(log.has_unread_records() && !log.is_damaged() && state.1.len() < records.len());
        records.push(Record::from_bytes(b"later"));
        store_records(&mut log, &records[records.len() - 1..], &reserve);
        assert_eq!(count_kept_logs(&log), 1);

        drop(fault);
        if has_restart {
            log = start_log(&log.path, &reserve).0;
        } else {
            log.read_unread_records(|part| apply_records(&mut state, part)).unwrap();
            assert!(log.is_damaged());
            log.rewrite(&reserve).unwrap();
        }
        assert!(!log.has_unread_records() && verify_log(&mut log) && count_kept_logs(&log) == 0);
        assert!(sort_records(RecordLog::open(&log.path).unwrap().1) == sort_records(records));
    }
}

#[test]
fn an_append_and_a_repair_in_place_spare_the_unread_end_of_the_log() {
    for is_repaired in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (log, mut records, reserve) = create_long_log(directory.path());
        let fault = ReadFault::inject(&log.path, PART_SIZE..u64::MAX);
        let create_state = |archive, _: Option<()>| (archive, Vec::new());
        let (mut log, _) = RecordLog::replay(&log.path, create_state, apply_records).unwrap();
        records.push(Record::from_bytes(b"later"));
        store_records(&mut log, &records[records.len() - 1..], &reserve);
        if is_repaired {
            log.keep_unread_file().unwrap();
            log.repair_in_place(&reserve).unwrap();
        }
        assert!(log.has_unread_records());
        drop(fault);
        assert!(start_log(&log.path, &reserve).1.1 == records);
    }
}

#[test]
fn a_rewrite_changes_nothing_while_an_old_record_is_unreadable() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_long_log(directory.path());
    let fault = ReadFault::inject(&log.path, 0..1);
    assert!(!verify_log(&mut log));
    assert!(
        log.write_archive(&reserve).is_err() && log.has_unreadable_record() && !log.has_failed()
    );
    assert!(read_live_log(&log.path).is_err());
    drop(fault);
    assert!(RecordLog::open(&log.path).unwrap().1 == records);
    log.rewrite(&reserve).unwrap();
    assert!(!log.has_unreadable_record() && verify_log(&mut log));
}

#[test]
fn a_rewrite_replaces_an_unreadable_block_whose_records_are_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, records, reserve) = create_log(directory.path(), 5);
    let _fault = ReadFault::inject(&log.path, 0..1);
    assert!(!verify_log(&mut log));
    log.rewrite(&reserve).unwrap();
    assert!(verify_log(&mut log) && count_kept_logs(&log) == 0);
    assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
}

#[test]
fn deleting_a_kept_log_gives_up_its_unread_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let (log, _, reserve) = create_log(directory.path(), 5);
    let _fault = ReadFault::inject(&log.path, 0..1);
    let (mut log, _) = start_log(&log.path, &reserve);
    fs::remove_file(log.path.with_extension("unread-0")).unwrap();
    log.read_unread_records(drop).unwrap();
    assert!(!log.has_unread_records());
}

#[test]
fn an_old_record_is_read_again_after_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let (log, records, _) = create_long_log(directory.path());
    // One attempt makes two reads.
    let _fault = ReadFault::inject_repeatedly(&log.path, 0..1, 2);
    assert_eq!(log.archive.read_record(0), records[0]);
}

#[test]
fn an_interruptible_read_needs_a_load_whose_failure_is_returned() {
    let directory = tempfile::tempdir().unwrap();
    let (log, records, _) = create_long_log(directory.path());
    let mut misses = mergemesh_crdt::Misses::default();
    let fault = ReadFault::inject_repeatedly(&log.path, 0..1, 2);
    assert_eq!(misses.try_read(|| log.archive.read_record(0)), None);
    assert_eq!(Vec::from_iter(std::mem::take(&mut misses.0)), [0]);
    assert!(log.archive.load_record(0).is_err());
    drop(fault);
    // The second load reads ahead.
    [0, 1].into_iter().for_each(|index| log.archive.load_record(index).unwrap());
    let loaded = misses.try_read(|| Vec::from_iter((0..64).map(|it| log.archive.read_record(it))));
    assert_eq!(loaded.unwrap(), records[..64]);
    assert_eq!(misses.try_read(|| log.archive.read_record(64)), None);
}
