//! The state that a node reports must be what its records mean.

use std::collections::BTreeSet;

use mergemesh_types::Hash;

use super::ledger::{PinTag, hash_tokens};
use crate::driver::Process;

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
