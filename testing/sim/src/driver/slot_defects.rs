//! The deliberate defects that concern slots. Each changes a job, a request or a file.

use mergemesh_protocol::{MergeJob, Requester, SlotGuard, WriteRequest};
use mergemesh_types::{Contribution, Hash};

use crate::{Defect, oracle::Status, world::World};

impl World {
    /// Adds entries to the job's set, or removes some.
    pub(super) fn corrupt_job(&self, node: usize, job: &mut MergeJob) {
        let (Some(defect), Some(process)) = (self.scenario.defect, &self.hosts[node].process)
        else {
            return;
        };
        let (ledger, pool_id) = (&process.observation.ledger, job.pool_id);
        let (Some(slots), Some(latest)) =
            (ledger.get_slots(&pool_id), process.get_latest(&pool_id))
        else {
            return;
        };
        let iter_held = |status| {
            let entries = ledger.iter_saved(pool_id).filter(move |(.., other)| *other == status);
            entries
                .map(|(_, entry, _)| entry)
                .filter(|it| process.get_file(it.payload_hash).is_some())
        };
        let is_served = |entry: &Contribution| {
            latest.contributions.iter().any(|it| it.contribution_id == entry.contribution_id)
        };
        let mut set = job.contributions.to_vec();
        match defect {
            Defect::KeepReplaced => set.extend(iter_held(Status::Replaced).filter(is_served)),
            Defect::MergeStaged => set.extend(
                iter_held(Status::Inactive)
                    .filter(|entry| slots.list_slots(&entry.contribution_id).is_empty()),
            ),
            Defect::RestorePredecessor => {
                for head in slots.iter_heads() {
                    let is_previous =
                        |it: &Contribution| head.content.previous_id == Some(it.contribution_id);
                    let successor = set.iter_mut().find(|it| {
                        it.contribution_id == head.content.contribution_id && is_served(it)
                    });
                    if let Some((entry, previous)) =
                        successor.zip(iter_held(Status::Replaced).find(is_previous))
                    {
                        *entry = previous;
                    }
                }
            }
            Defect::DropReplacedEarly => {
                set.retain(|entry| slots.get_weight(entry.contribution_id).is_some())
            }
            Defect::DropKeptEarly => set.retain(|&Contribution { contribution_id: id, .. }| {
                let is_kept = |slot| slots.is_kept(slot, id);
                slots.get_weight(id).is_some() || !slots.list_slots(&id).into_iter().any(is_kept)
            }),
            Defect::EmptyUnavailableSlot => {
                let problems = process.core.list_pool_problems(&pool_id);
                let unavailable_ids: Vec<_> = (problems.iter())
                    .filter_map(|problem| {
                        ledger.find_saved(pool_id, problem.get_unavailable_id()?.0)
                    })
                    .map(|tag| Some(tag.get_contribution_id()))
                    .collect();
                set.retain(|entry| {
                    let mut heads = slots.iter_own_heads(entry.contribution_id);
                    slots.get_weight(entry.contribution_id).is_some()
                        || !heads.any(|head| unavailable_ids.contains(&head.get_selected_id()))
                })
            }
            Defect::ReviveRetracted => set.extend(latest.contributions.iter().filter(|entry| {
                slots.iter_selecting_heads(entry.contribution_id).next().is_some()
                    && ledger
                        .iter_saved(pool_id)
                        .all(|(_, it, _)| it.payload_hash != entry.payload_hash)
            })),
            Defect::SplitRollback => {
                let heads = slots.iter_heads();
                let mut heads = heads.filter(|head| slots.iter_batch(&head.batch_id).count() > 1);
                let delayed = heads.find_map(|head| {
                    let mut served = iter_held(Status::Replaced).filter(is_served);
                    let is_previous =
                        |it: &Contribution| head.content.previous_id == Some(it.contribution_id);
                    Some((head.content.contribution_id, served.find(is_previous)?))
                });
                if let Some((id, previous)) = delayed {
                    set.retain(|entry| entry.contribution_id != id);
                    set.push(previous);
                }
            }
            Defect::SkipEarlierWrites => {
                let held = Vec::from_iter(iter_held(Status::Live));
                let is_held = |id| held.iter().any(|entry| entry.contribution_id == id);
                let heads = Vec::from_iter(slots.iter_heads().filter(|head| head.is_rollback()));
                if heads.iter().all(|head| head.get_selected_id().is_none_or(is_held)) {
                    let is_in_rollback = |entry: &Contribution| {
                        slots.iter_own_heads(entry.contribution_id).any(|head| head.is_rollback())
                    };
                    set.retain(|entry| !is_in_rollback(entry));
                    set.extend(held.iter().copied().filter(is_in_rollback));
                }
            }
            _ => return,
        }
        set.sort_by_key(|entry| entry.contribution_id);
        set.dedup_by_key(|entry| entry.contribution_id);
        job.contributions = set.into_iter().collect();
    }

    pub(super) fn is_blocked_by_rollback(&self, node: usize, pool_id: Hash) -> bool {
        let process = self.hosts[node].process.as_ref();
        let process = process.filter(|_| self.scenario.defect == Some(Defect::BlockOnRollback));
        process.and_then(|process| process.observation.ledger.get_slots(&pool_id)).is_some_and(
            |slots| {
                slots.iter_heads().any(|head| {
                    slots.iter_batch(&head.batch_id).count() > 1
                        && self.is_batch_waiting(node, pool_id, head)
                })
            },
        )
    }

    /// Deletes the files of payloads that the state machine keeps.
    pub(super) fn evict_kept_payloads(&mut self, node: usize) {
        let (Some(defect), Some(process)) = (self.scenario.defect, &self.hosts[node].process)
        else {
            return;
        };
        if !matches!(
            defect,
            Defect::EvictLoser | Defect::EvictReplacedInUse | Defect::EvictBeforeSuccessor
        ) {
            return;
        }
        let ledger = &process.observation.ledger;
        let saved = ledger.iter_pools().flat_map(|(pool_id, _)| ledger.iter_saved(pool_id));
        let selected = saved.filter(|(tag, entry, status)| {
            let Some(slots) = ledger.get_slots(&tag.pool_id) else { return false };
            let writes: Vec<_> = slots.iter_writes(&entry.contribution_id).collect();
            let is_waiting = |write| self.is_batch_waiting(node, tag.pool_id, write);
            match (defect, status) {
                (Defect::EvictLoser, Status::Inactive) => {
                    matches!(writes[..], [write] if write.get_selected_id().is_some())
                }
                (Defect::EvictBeforeSuccessor, Status::Replaced) => {
                    writes.into_iter().any(is_waiting)
                }
                (Defect::EvictReplacedInUse, Status::Replaced) => true,
                _ => false,
            }
        });
        let files = selected.filter_map(|(tag, ..)| process.get_file(tag.payload_hash));
        files.collect::<Vec<_>>().into_iter().for_each(|file| self.delete_file(node, file));
    }

    pub fn corrupt_slot_request(&self, node: usize, request: &mut WriteRequest) {
        match (self.scenario.defect, &mut *request) {
            (Some(Defect::DropSlotHead), WriteRequest::SlotPush(push)) => push.guard.head = None,
            (
                Some(Defect::DeactivateOnActivation),
                &mut WriteRequest::Activate {
                    pool_id, contribution_id, ref requester, guard, ..
                },
            ) => {
                let process = self.hosts[node].process.as_ref();
                let slots = process.and_then(|it| it.observation.ledger.get_slots(&pool_id));
                if !requester.is_admin
                    && slots.is_some_and(|it| it.get_weight(contribution_id).is_none())
                {
                    let requester = requester.clone();
                    *request =
                        WriteRequest::Deactivate { pool_id, contribution_id, requester, guard };
                }
            }
            (Some(Defect::GrantSlotRights), WriteRequest::Deactivate { requester, .. }) => {
                requester.is_admin = true
            }
            (
                Some(Defect::RollBackByActivation),
                WriteRequest::Rollback { pool_id, contributions, .. },
            ) => {
                let slots = self.hosts[node].disk.log.ledger.get_slots(pool_id);
                let ids: Vec<_> = contributions.iter().map(|entry| entry.contribution_id).collect();
                if let Some(id) =
                    ids.into_iter().find(|id| slots.is_some_and(|it| it.get_weight(*id).is_none()))
                {
                    *request = WriteRequest::Activate {
                        pool_id: *pool_id,
                        contribution_id: id,
                        weight: None,
                        requester: Requester { team: "team0".to_owned(), is_admin: true },
                        guard: SlotGuard::default(),
                    };
                }
            }
            _ => {}
        }
    }
}
