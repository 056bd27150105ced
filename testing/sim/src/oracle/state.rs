//! The state that a node reports must be what its records mean.

use std::collections::BTreeSet;

use mergemesh_crdt::{Pool, Status as ReportedStatus};
use mergemesh_types::Hash;

use super::ledger::{Ledger, PinTag, Status, hash_name, hash_tokens};
use crate::driver::Process;

/// Every node with the same records has the same winner in each slot and channel.
fn check_registers(ledger: &Ledger, pool_id: Hash, pool: &Pool) -> Result<(), String> {
    let set = &pool.contributions;
    for (tag, entry, status) in ledger.iter_saved(pool_id) {
        let reported = set.get_status(&entry.contribution_id);
        let is_equal = match status {
            Status::Live => {
                set.get_live(&tag.payload_hash).map(|live| live.contribution) == Some(entry)
            }
            Status::Inactive => matches!(reported, Some(ReportedStatus::Inactive { .. })),
            Status::Replaced => matches!(reported, Some(ReportedStatus::Replaced { .. })),
        };
        if !is_equal {
            return Err(format!("reports {entry:?} as {reported:?}, but it is {status:?}"));
        }
    }
    let mut heads = ledger.get_slots(&pool_id).into_iter().flat_map(|slots| slots.iter_heads());
    if let Some(head) = heads.find(|head| set.get_slot_head(&head.content.slot) != head.id) {
        return Err(format!("reports another head than {head:?}"));
    }
    if pool.policy.get_policy() != ledger.get_policies(&pool_id).and_then(|it| it.get_policy()) {
        return Err(format!("reports another policy of pool {pool_id:?} than its records have"));
    }
    let channels = pool.channels.iter_channels();
    let reported: BTreeSet<_> =
        channels.map(|(name, it)| (hash_name(name), it.get_head_id())).collect();
    let expected =
        ledger.iter_channels(&pool_id).map(|(name_hash, it)| (name_hash, it.get_head().0));
    if !expected.eq(reported) {
        return Err(format!("reports other channels of pool {pool_id:?} than its records have"));
    }
    Ok(())
}

/// Fails with the part of the state machine's view that differs from the process's ledger.
pub(super) fn check_reported_state(process: &Process) -> Result<(), String> {
    let (core, ledger) = (&process.core, &process.observation.ledger);
    let revoked = core.get_revocations().iter().map(|(tokens, ..)| hash_tokens(tokens));
    if revoked.collect::<BTreeSet<_>>() != ledger.revocations {
        return Err("reports other revocations than its records have".to_owned());
    }
    let pool_ids: Vec<Hash> = core.get_pools().iter_existing().map(|(id, ..)| *id).collect();
    if !ledger.iter_pools().map(|(pool_id, _)| pool_id).eq(pool_ids.iter().copied()) {
        return Err(format!("reports the pools {pool_ids:?}, unlike its records"));
    }
    for (pool_id, _, pool) in core.get_pools().iter_existing() {
        check_registers(ledger, *pool_id, pool)?;
        let pins: BTreeSet<_> = pool.pins.iter_live().map(PinTag::from_pin).collect();
        if !ledger.pins.iter_live(*pool_id).map(|(tag, _)| tag).eq(pins.iter().copied()) {
            return Err(format!("reports the pins {pins:?}, unlike its records"));
        }
        // Concurrent bundles are all listed, in the same order everywhere.
        let mut seen_hashes = BTreeSet::new();
        let bundles = ledger.iter_bundles(pool_id).filter(|hash| seen_hashes.insert(*hash));
        if !pool.iter_files().map(|(_, files)| files.bundle.hash).eq(bundles) {
            return Err(format!("reports other files of pool {pool_id:?} than its records have"));
        }
    }
    Ok(())
}
