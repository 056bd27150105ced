use std::{
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError},
};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_types::Hash;
use tokio::sync::watch;

use crate::driver::Driver;

/// A pool id and a set digest.
type Key = (Hash, Hash);
type Outcome<T> = watch::Receiver<Option<Result<T, ApiError>>>;

/// A bounded set of tasks. Concurrent requests for one version share a task, and the task outlives
/// them, so a client that times out finds the work done when it retries.
pub(crate) struct SingleFlight<T> {
    tasks: Arc<Mutex<HashMap<Key, Outcome<T>>>>,
    max_count: usize,
    task_name: &'static str,
}

impl<T: Clone + Send + Sync + 'static> SingleFlight<T> {
    pub fn new(max_count: usize, task_name: &'static str) -> Self {
        Self { tasks: Arc::default(), max_count, task_name }
    }

    pub async fn run_task(
        &self,
        driver: &Driver,
        key: Key,
        task: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<T, ApiError> {
        let Self { max_count, task_name, .. } = self;
        let mut outcome = {
            let mut tasks = self.tasks.lock().unwrap_or_else(PoisonError::into_inner);
            // A task that has panicked has dropped its sender.
            tasks.retain(|_, outcome| outcome.has_changed().is_ok());
            if !tasks.contains_key(&key) {
                if tasks.len() >= *max_count {
                    let message = format!("this node is at its limit of {max_count} {task_name}");
                    return Err(ApiError::new(ErrorCode::Overloaded, message));
                }
                let ((sender, outcome), all_tasks) = (watch::channel(None), self.tasks.clone());
                tasks.insert(key, outcome);
                driver.spawn(async move {
                    let result = task.await;
                    all_tasks.lock().unwrap_or_else(PoisonError::into_inner).remove(&key);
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
