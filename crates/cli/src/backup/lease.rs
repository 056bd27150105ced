//! The lease of a location, by which a run of `backup create` makes the next one wait.
//!
//! It only prevents duplicate copying. A run that has lost it is still safe, since a commit is conditional.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::repository::Repository;
use crate::output::print_warning;

const LEASE_NAME: &str = "create.lease";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A waiting run takes a lease that it has seen unchanged for this long, so no clocks are compared.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(10);
/// A run that transfers nothing for this long, as on a hung disk, lets its lease expire.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A run fails once its renewals have failed for this long, without waiting for its large requests.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(120);

fn create_content() -> PutPayload {
    format!("{:016x}\n", rand::random::<u64>()).into()
}

async fn acquire_lease(repository: &Repository) -> Result<()> {
    let (store, path) = (&repository.store, &LEASE_NAME.into());
    let mut observed: Option<(Vec<u8>, Instant)> = None;
    loop {
        let mode = match (repository.read_object(path).await?, &observed) {
            (None, _) => PutMode::Create,
            (Some((content, _)), Some((last_content, time))) if content == *last_content => {
                if time.elapsed() < EXPIRY_TIMEOUT {
                    sleep(POLL_INTERVAL).await;
                    continue;
                }
                PutMode::Overwrite
            }
            (Some((content, _)), _) => {
                if observed.replace((content, Instant::now())).is_none() {
                    print_warning("waiting for another `backup create` at this location");
                }
                continue;
            }
        };
        let mut result = store.put_opts(path, create_content(), mode.into()).await;
        match result {
            Err(object_store::Error::AlreadyExists { .. }) => continue,
            // A directory's exclusive write needs hard links, which some file systems lack.
            Err(_) => result = store.put(path, create_content()).await,
            Ok(_) => {}
        }
        return result.map(drop).context("cannot write to the location");
    }
}

async fn renew_lease(
    store: Arc<dyn ObjectStore>,
    chunk_count: Arc<AtomicU64>,
    release: CancellationToken,
) -> Result<()> {
    let (mut last_count, mut transfer_time) = (chunk_count.load(Relaxed), Instant::now());
    let (path, mut first_failure_time) = (LEASE_NAME.into(), None);
    while timeout(RENEWAL_INTERVAL, release.cancelled()).await.is_err() {
        if std::mem::replace(&mut last_count, chunk_count.load(Relaxed)) != last_count {
            transfer_time = Instant::now();
        }
        if transfer_time.elapsed() >= IDLE_TIMEOUT {
            continue;
        }
        match store.put(&path, create_content()).await {
            Ok(_) => first_failure_time = None,
            Err(error) => {
                let failure_time = *first_failure_time.get_or_insert_with(Instant::now);
                if failure_time.max(transfer_time).elapsed() >= UNREACHABLE_TIMEOUT {
                    return Err(error).context("cannot write to the location");
                }
            }
        }
    }
    // If this fails, the lease expires.
    let _ = timeout(EXPIRY_TIMEOUT, store.delete(&path)).await;
    Ok(())
}

/// Waits for the lease, and holds it while `work` runs. The runtime needs a worker thread, since `work`
/// blocks.
pub async fn run_with_lease<T>(
    repository: &Repository,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    acquire_lease(repository).await?;
    let (store, release) = (repository.store.clone(), CancellationToken::new());
    let mut renewal =
        tokio::spawn(renew_lease(store, repository.chunk_count.clone(), release.clone()));
    let result = tokio::select! {
        result = work => result,
        failure = &mut renewal => return Err(failure?.expect_err("only a release ends the renewals")),
    };
    release.cancel();
    let _ = timeout(EXPIRY_TIMEOUT, renewal).await;
    result
}
