//! Preloads the training runs, and keeps the commands of each run in order.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::MutexGuard;

use super::select_entry_node;
use crate::{
    client::{Client, Delivery},
    clock::{Micros, get_time},
    load::PRELOAD_ATTEMPT_LIMIT,
    record::Record,
    schedule::Action,
};

/// The size of the checkpoints that a client preloads at once.
const PRELOAD_INPUT_SIZE: u64 = 8 << 30;

/// Why a write's command started after its scheduled time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StartDelay {
    /// Until its input was generated.
    pub generation: Micros,
    /// From then until the previous command of its run had ended.
    pub previous_command: Micros,
}

impl Client {
    /// Pushes the first input of each of `slots`, through its run's entry node.
    pub async fn preload_runs(&self, slots: impl Iterator<Item = u32>) -> Result<()> {
        let preload_run = async |slot| {
            let node = select_entry_node(&self.workload, slot, self.fleet.nodes.len());
            let prepared = self.prepare_slot_delta(slot, 0).await?;
            let delivery =
                Delivery { max_attempts: PRELOAD_ATTEMPT_LIMIT, ..self.build_delivery(node) };
            self.preload_slot(prepared, delivery).await
        };
        let command_count = PRELOAD_INPUT_SIZE / self.workload.compute_model_size();
        stream::iter(slots)
            .map(Ok)
            .try_for_each_concurrent(command_count.clamp(2, 8) as usize, preload_run)
            .await
    }

    /// Waits until no other command of the run of `action` is running, as a trainer does, and records
    /// the delay since `scheduled_time`. Returns `None` outside the training load.
    pub(crate) async fn lock_run(
        &self,
        action: Action,
        scheduled_time: Micros,
    ) -> Option<MutexGuard<'_, ()>> {
        let lock =
            self.run_locks.get(self.workload.find_training_slot(action.get_delta()?)? as usize)?;
        let ready_time = get_time();
        let guard = lock.lock().await;
        self.recorder.append(Record::StartDelay(StartDelay {
            generation: ready_time - scheduled_time,
            previous_command: get_time() - ready_time,
        }));
        Some(guard)
    }
}
