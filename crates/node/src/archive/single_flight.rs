use std::{collections::HashMap, sync::Arc};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_quota::{Account, FairLimit};
use mergemesh_types::Hash;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::threads::Tasks;

/// A pool id and a set digest.
type Key = (Hash, Hash);
type Outcome<T> = watch::Receiver<Option<Result<T, ApiError>>>;

/// A bounded set of tasks. Concurrent requests for one version share a task, and the task outlives
/// them, so a client that times out finds the work done when it retries.
pub(crate) struct SingleFlight<T> {
    tasks: Arc<Mutex<HashMap<Key, Outcome<T>>>>,
    /// A task counts for the account that started it.
    limit: FairLimit,
    task_name: &'static str,
}

impl<T: Clone + Send + Sync + 'static> SingleFlight<T> {
    pub fn new(max_share: usize, task_name: &'static str) -> Self {
        Self { tasks: Arc::default(), limit: FairLimit::new(max_share, task_name), task_name }
    }

    pub async fn run_task(
        &self,
        spawner: &Tasks,
        account: &Account,
        key: Key,
        task: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<T, ApiError> {
        let task_name = self.task_name;
        let mut outcome = {
            let mut tasks = self.tasks.lock();
            // A task that has panicked has dropped its sender.
            tasks.retain(|_, outcome| outcome.has_changed().is_ok());
            if !tasks.contains_key(&key) {
                let permit = self.limit.acquire_permit(account)?;
                let ((sender, outcome), all_tasks) = (watch::channel(None), self.tasks.clone());
                tasks.insert(key, outcome);
                spawner.spawn_task(async move {
                    let result = task.await;
                    drop(permit);
                    all_tasks.lock().remove(&key);
                    let _ = sender.send(Some(result));
                });
            }
            tasks[&key].clone()
        };
        let result = outcome.wait_for(Option::is_some).await.ok().and_then(|result| result.clone());
        result.unwrap_or_else(|| {
            Err(ApiError::new(ErrorCode::Internal, format!("one of the {task_name} was aborted")))
        })
    }
}
