//! Overlapping runs, with each pause at which a lease does not separate them.

use object_store::memory::InMemory;

use super::*;

/// A run that stores `records` and no blobs.
struct Run<'a> {
    repository: &'a Repository,
    snapshot: Snapshot,
    manifest: Manifest,
}

impl<'a> Run<'a> {
    async fn write_objects(repository: &'a Repository, records: &[Record]) -> Self {
        let snapshot = repository.read_snapshot().await.unwrap();
        let previous = match &snapshot.manifest {
            Some(manifest) => repository.read_records(manifest).await.unwrap(),
            None => StoredRecords::default(),
        };
        let (generation, writer_id) = (snapshot.next_generation, rand::random());
        let create_name = |hash| ObjectName { generation, hash, writer_id };
        let record_segments =
            repository.write_records(records, &previous, create_name).await.unwrap();
        Self {
            repository,
            snapshot,
            manifest: Manifest { generation, record_segments, ..Manifest::default() },
        }
    }

    async fn commit_manifest(&self) -> Result<()> {
        self.repository.commit_manifest(&self.snapshot, &self.manifest).await
    }

    async fn delete_objects(&self) {
        self.repository.finish_commit(&self.manifest).await.unwrap();
    }
}

async fn create_backup(repository: &Repository, records: &[Record]) {
    let run = Run::write_objects(repository, records).await;
    run.commit_manifest().await.unwrap();
    run.delete_objects().await;
}

async fn assert_records(repository: &Repository, expected: &[Record]) {
    let manifest = repository.read_snapshot().await.unwrap().manifest.unwrap();
    let stored = repository.read_records(&manifest).await.unwrap();
    assert_eq!(stored.records, expected);
    assert_eq!(stored.complete_segments, manifest.record_segments);
}

fn create_records() -> [[Record; 1]; 3] {
    [1, 2, 3].map(|index| [Record::from_bytes(&[index; 16])])
}

/// Calls `check` for a directory, and for a store with conditional writes.
async fn check_locations(check: impl AsyncFn(&Repository)) {
    let directory = tempfile::tempdir().unwrap();
    check(&Repository::open(directory.path().to_str().unwrap(), true).await.unwrap()).await;
    check(&Repository::for_store(Arc::new(InMemory::new()), None)).await;
}

#[tokio::test]
async fn only_one_of_two_overlapping_runs_commits() {
    let [first, second, _] = &create_records();
    check_locations(async |repository| {
        // The first round has no previous manifest.
        for (winner_records, loser_records) in [(first, second), (second, first)] {
            let loser = Run::write_objects(repository, loser_records).await;
            let winner = Run::write_objects(repository, winner_records).await;
            winner.commit_manifest().await.unwrap();
            assert!(loser.commit_manifest().await.is_err());
            assert!(repository.is_outdated(&loser.snapshot).await.unwrap());
            winner.delete_objects().await;
            assert_records(repository, winner_records).await;
            assert_eq!(repository.list_objects(OBJECTS).await.unwrap().len(), 1);
        }
    })
    .await;
}

#[tokio::test]
async fn a_run_that_is_paused_before_its_rename_blocks_no_other_and_then_fails() {
    let ([first, second, _], directory) = (&create_records(), tempfile::tempdir().unwrap());
    let repository = &Repository::open(directory.path().to_str().unwrap(), true).await.unwrap();
    let paused = Run::write_objects(repository, first).await;
    let staged_path =
        Repository::stage_manifest(directory.path(), &paused.manifest.encode().unwrap()).unwrap();
    create_backup(repository, second).await;
    assert!(staged_path.persist(directory.path().join(MANIFEST_NAME)).is_err());
    assert_records(repository, second).await;
}

#[tokio::test]
async fn a_late_deletion_spares_the_objects_of_later_runs() {
    let [first, second, third] = &create_records();
    check_locations(async |repository| {
        create_backup(repository, first).await;
        let paused = Run::write_objects(repository, second).await;
        paused.commit_manifest().await.unwrap();
        // This run needs the content that the paused one is about to delete.
        create_backup(repository, first).await;
        let uncommitted = Run::write_objects(repository, third).await;
        paused.delete_objects().await;
        assert_records(repository, first).await;
        uncommitted.commit_manifest().await.unwrap();
        assert_records(repository, third).await;
    })
    .await;
}

#[tokio::test]
async fn a_commit_fails_if_an_object_has_disappeared() {
    let [first, second, _] = &create_records();
    check_locations(async |repository| {
        create_backup(repository, first).await;
        let run = Run::write_objects(repository, second).await;
        let path = get_path(OBJECTS, &run.manifest.record_segments[0]);
        repository.store.delete(&path).await.unwrap();
        assert!(run.commit_manifest().await.unwrap_err().to_string().contains("has disappeared"));
        assert_records(repository, first).await;
    })
    .await;
}

#[tokio::test]
async fn refuses_a_mistyped_url_and_accepts_a_directory_with_a_colon() {
    for location in
        ["s3:/bucket/fleet", "s3:bucket/fleet", "S3://bucket", "gs:/bucket", "gs://bucket"]
    {
        let error = Repository::open(location, false).await.err().unwrap().to_string();
        assert!(error.contains("s3://BUCKET/PREFIX"), "{error}");
    }
    assert!(!["backup-07:00/fleet", "./s3:/bucket", "/mnt/c:/backup"].into_iter().any(has_scheme));
}
