//! A replica whose deletion of a replaced file ends after an acknowledgement.

use mergemesh_types::{BlobFile, count_chunks};

use super::*;
use crate::{Scenario, disk::Name};

/// Node 0 replaces its base by an unsynced file, which is a repair of a flip if `is_repaired`.
/// The oracle has accepted the deletion of the old file as an eviction `eviction_age` before the write.
fn check_late_deletion(is_repaired: bool, eviction_age: Option<Duration>) -> Result<(), Check> {
    let mut world = World::new(Scenario::create_scale_test(0, 3), None);
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    world.run_for(Duration::from_secs(20)).unwrap();
    world.clear_saved_writes();

    let disk = &mut world.hosts[0].disk;
    let (&file_id, file) = disk.files.first_key_value().unwrap();
    let blob = file.content.unwrap();
    let new_id = file_id.wrapping_add(1);
    assert!(disk.create_file(BlobFile { blob, file_id: new_id }, Name::Partial(blob.hash)));
    assert!((0..count_chunks(blob.size)).all(|index| disk.write_chunk(new_id, blob, index)));
    let new_file = disk.files.get_mut(&new_id).unwrap();
    assert!(new_file.check_hashes(blob.hash) && !new_file.is_durable());
    new_file.was_damaged = is_repaired;
    disk.files.get_mut(&file_id).unwrap().is_being_deleted = true;
    let eviction = eviction_age.map(|age| (file_id, world.now - age));
    world.get_process(0).unwrap().observation.evicted_files.extend(eviction);

    let ack = WriteAck {
        unstored_ids: Vec::new(),
        replicas: std::array::from_fn(|node| world.hosts[node].disk.node_id),
        replica_regions: Vec::new(),
        subject_id: pool_id,
        revision: 0,
        is_duplicate: true,
        slots: Box::default(),
    };
    world.check_ack(Subject::Pool(pool_id), &ack, world.now, true);
    world.hosts[0].disk.delete_file(file_id);
    world.check_replica(0);
    world.advance_time(Duration::from_millis(1)).map_err(|violation| violation.check)
}

#[test]
fn only_an_eviction_or_damage_of_its_replacement_excuses_the_deletion_of_the_last_durable_file() {
    assert_eq!(check_late_deletion(true, None), Ok(()));
    assert_eq!(check_late_deletion(false, Some(Duration::ZERO)), Ok(()));
    assert_eq!(check_late_deletion(false, Some(Duration::from_secs(1))), Err(Check::NoLostWrite));
    assert_eq!(check_late_deletion(false, None), Err(Check::NoLostWrite));
}
