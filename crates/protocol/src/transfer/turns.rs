//! Makes teams take turns, so that a payload waits for at most one of each other team.
//!
//! Only a team's most urgent active payload keeps its deadline. The others count as just offered until it is
//! complete, in their original order.

use std::time::Duration;

use mergemesh_types::StoredBlob;

use super::{
    Transfers,
    state::{Priority, compute_initial_deadline},
};

/// Keeps the order of two postponed deadlines independent of their payload ids.
const DEADLINE_STEP: Duration = Duration::from_nanos(1);

/// A transfer or a seeding that competes for the links.
pub(super) struct Turn {
    pub blob: StoredBlob,
    pub deadline: Duration,
    /// The part of `deadline` that is due to earlier payloads of the team.
    pub postponement: Duration,
    /// Whether it has chunks to request or to seed.
    pub is_active: bool,
}

impl Transfers {
    /// Must be called at each tick.
    pub(super) fn postpone_queued_payloads(&mut self, now: Duration) {
        let turns = self.backpressure.iter_payloads().filter_map(|(payload_id, team_id)| {
            // A transfer that fails neither delays its team nor has its timeout postponed.
            let transfer = (self.table.get(&payload_id))
                .filter(|it| it.priority == Priority::Normal && !it.supply.has_failed());
            let turn = self.seedings.get_turn(&payload_id).or(transfer.map(|it| Turn {
                blob: it.blob,
                deadline: it.deadline,
                postponement: it.postponement,
                // A deferred transfer stays in the queue until a pass reaches it, which may take a whole round.
                is_active: self.queue.contains(it) && !it.is_deferred,
            }));
            Some((team_id, turn?))
        });
        let mut turns = Vec::from_iter(turns);
        turns.sort_by_key(|(team_id, turn)| {
            (*team_id, turn.deadline.saturating_sub(turn.postponement))
        });
        for team_turns in turns.chunk_by(|a, b| a.0 == b.0) {
            let Some(first_index) = team_turns.iter().position(|(_, turn)| turn.is_active) else {
                continue;
            };
            let mut previous_deadline = team_turns[first_index].1.deadline;
            for (_, turn) in team_turns[..first_index].iter().chain(&team_turns[first_index + 1..])
            {
                previous_deadline = compute_initial_deadline(&turn.blob, now)
                    .max(previous_deadline + DEADLINE_STEP)
                    .max(turn.deadline);
                let (payload_id, delay) =
                    (turn.blob.get_payload_id(), previous_deadline - turn.deadline);
                self.seedings.postpone_seeding(&payload_id, delay);
                let Some(transfer) = self.table.get_mut(&payload_id) else { continue };
                let is_queued = self.queue.contains(transfer);
                self.queue.remove(transfer);
                transfer.deadline += delay;
                transfer.postponement += delay;
                if is_queued {
                    self.queue.insert(transfer);
                }
            }
        }
    }
}
