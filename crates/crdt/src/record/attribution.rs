//! Who has made a write, and why. No state depends on it.

use mergemesh_types::WriteAction;
use serde::{Deserialize, Serialize};

use crate::{Operation, Purge};

/// The most bytes that attribution adds to a record, given the API's limits on its texts.
pub const MAX_ATTRIBUTION_SIZE: usize = 2048;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribution {
    pub action: WriteAction,
    pub author: Author,
}

/// What the token and the request of a write state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub team: String,
    pub is_admin: bool,
    pub subject: Option<String>,
    pub message: Option<String>,
}

/// Returns how well a record with `operation` describes its write. Those of the highest rank have the
/// attribution. Rank 0 is for a record that usually accompanies another.
pub fn rank_in_write(operation: &Operation) -> u8 {
    match operation {
        Operation::RestrictResubmission { .. }
        | Operation::RestrictActivation { .. }
        | Operation::Fleet { fact: super::FleetFact::MemberUnited { .. }, .. }
        | Operation::SetAncestry(_)
        | Operation::SetTransitiveAncestry(_) => 0,
        // The first record of a deletion observes nothing.
        Operation::SoftDeletePool(deletion) | Operation::PurgeObserved(Purge { deletion, .. })
            if !deletion.observed_prefixes.is_empty() =>
        {
            0
        }
        Operation::Add(_) | Operation::Stage(_) | Operation::Retract { .. } => 3,
        Operation::CreatePool(_) => 4,
        Operation::Keep(_) => 1,
        _ => 2,
    }
}
