//! The one function that decides what a node may publish for a slot.
//!
//! A push without a slot has an implicit one, so every contribution of a version was selected here.
//! A start, a restore and a full disk only change the inputs. `docs/reference/slots.md` states the
//! rules.

use mergemesh_crdt::SlotOrder;

/// What a node can do with a contribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ContributionState {
    /// It is retracted, or was deactivated after its replacement. The latter counts for the served
    /// contribution only if the winner is unavailable.
    Retracted,
    /// The node has verified its payload.
    Held,
    /// The payload is missing, and may still arrive.
    Pending,
    /// Peers have the payload, but this node's disk has not accepted it within the timeout.
    RefusedByDisk,
    /// A complete search has shown that no reachable node holds the payload.
    Unavailable,
}

/// What one write gave a slot.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlotValue {
    pub order: SlotOrder,
    /// The state of the selected contribution. `None` if the write deactivated the slot.
    pub state: Option<ContributionState>,
    /// Whether the node must not drop the contribution for lack of its payload. That holds for those
    /// of the served version and, until there is one, for those that were live when the pool started.
    /// A first version also requires a deactivation that was the winner then.
    pub is_required: bool,
    /// Whether it belongs to a rollback that is not published yet.
    pub is_pending_rollback: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct SlotInput<'a> {
    /// In descending order, so the first is the winner.
    pub values: &'a [SlotValue],
    /// The order at which the slot was last served empty. No earlier value returns, unless the winner
    /// is unavailable: all nodes must then select the same one, whatever they have served.
    pub emptied_order: SlotOrder,
    pub last_version: LastVersion,
    /// Whether any slot can show neither its pending rollback nor a later write.
    pub is_rollback_blocked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LastVersion {
    /// The node has published the pool since it started it, and can keep serving that version.
    Served,
    /// The version from before the start has no contribution of the slot.
    LacksSlot,
    /// The version from before the start has the slot, or the node knows none.
    MayHaveSlot,
}

/// Why a slot permits no version. Each index is that of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Blocker {
    PendingPayload(usize),
    /// Waiting is unlikely to help, so the pool stops.
    RefusedPayload(usize),
    /// The slot has only a value of the blocked rollback.
    Rollback,
    /// A first version may omit this held value only if the disk refuses a payload of its rollback.
    InitialRollback,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SlotDecision {
    /// The index of the value that the slot has reached. `None` leaves it empty at its last order.
    pub index: Option<usize>,
    /// Whether the next version has that value's contribution.
    pub is_included: bool,
    pub blocker: Option<Blocker>,
}

fn is_winner_unavailable(values: &[SlotValue]) -> bool {
    values.first().is_some_and(|winner| winner.state == Some(ContributionState::Unavailable))
}

/// Returns the index of the value on which all nodes converge: the winner or, if that is unavailable,
/// the latest value that is neither retracted nor known to be unavailable.
fn find_target(values: &[SlotValue]) -> Option<usize> {
    values.iter().enumerate().position(|(index, value)| match value.state {
        Some(ContributionState::Unavailable) => false,
        Some(ContributionState::Retracted) => index == 0,
        _ => true,
    })
}

/// Lists the indexes of the predecessors that the node fetches because the winner is unavailable.
/// They precede `end_index`, the value that the slot shows.
///
/// The unavailable ones are listed too, since their holders may return. The number of the others grows
/// with theirs, so the first predecessor is fetched alone and a long evicted history takes few searches.
pub(super) fn list_fetched_predecessors(values: &[SlotValue], end_index: usize) -> Vec<usize> {
    let has_state = |index: &usize, state| values[*index].state == Some(state);
    let candidates = (0..end_index).filter(|index| !has_state(index, ContributionState::Retracted));
    let unavailable =
        candidates.clone().take_while(|it| has_state(it, ContributionState::Unavailable));
    let fetched_count = unavailable.count().saturating_pow(2);
    candidates.skip(1).take(fetched_count).collect()
}

/// Selects the slot's value in the next version.
pub(super) fn select_value(input: SlotInput) -> SlotDecision {
    use ContributionState::{Held, Pending, RefusedByDisk, Retracted, Unavailable};

    let SlotInput { values, emptied_order, last_version, is_rollback_blocked } = input;
    let min_order =
        if is_winner_unavailable(values) { SlotOrder::default() } else { emptied_order };
    let values = &values[..values.partition_point(|value| value.order >= min_order)];
    let is_blocked = |value: &SlotValue| value.is_pending_rollback && is_rollback_blocked;
    // Only the winner empties the slot by its retraction, and a superseded one is skipped. A blocked
    // rollback that leaves the slot empty supersedes nothing, since no payload will follow.
    let winner_index = match values.first().and_then(|winner| winner.state) {
        None | Some(Retracted) => values.iter().position(|value| !is_blocked(value)),
        Some(_) => Some(0),
    };
    let index = values.iter().enumerate().position(|(index, value)| match value.state {
        _ if is_blocked(value) => false,
        None | Some(Held) => true,
        Some(Retracted) => Some(index) == winner_index,
        Some(Pending | RefusedByDisk | Unavailable) => false,
    });
    let is_included = index.is_some_and(|index| values[index].state == Some(Held));

    let skipped = &values[..index.unwrap_or(values.len())];
    let required_index = skipped.iter().position(|value| match value.state {
        Some(Retracted) => false,
        // Another slot has served this pending rollback's contribution. What this one has served is earlier.
        Some(Held) if last_version == LastVersion::Served => false,
        _ => value.is_required,
    });
    // A first version may go back or, if the slot was empty before, stay so. A served one need not.
    let may_omit_required = match last_version {
        LastVersion::Served => false,
        LastVersion::LacksSlot => true,
        LastVersion::MayHaveSlot => is_included,
    };
    let blocker = required_index.and_then(|required_index| {
        // If no node has the required payload any more, the slot's target takes its role.
        let index = match values[required_index].state {
            Some(Unavailable) => find_target(skipped)?,
            _ => required_index,
        };
        match values[index].state {
            // The rollback's slots that the last version lacks stay empty, so this one must be too.
            None if index == required_index => is_included.then_some(Blocker::InitialRollback),
            Some(Pending) => Some(Blocker::PendingPayload(index)),
            Some(Held) if may_omit_required && index == required_index => {
                Some(Blocker::InitialRollback)
            }
            _ if may_omit_required => None,
            Some(RefusedByDisk) => Some(Blocker::RefusedPayload(index)),
            _ => Some(Blocker::Rollback),
        }
    });
    SlotDecision { index, is_included, blocker }
}

/// Returns whether the slot can show neither its newest pending rollback nor a later write.
///
/// All pending rollbacks wait for such a slot. So each is published whole, and a later one is never
/// applied to slots that an earlier one has not reached. None waits for an unavailable payload.
pub(super) fn blocks_rollback(input: SlotInput) -> bool {
    let Some(rollback_index) = input.values.iter().position(|value| value.is_pending_rollback)
    else {
        return false;
    };
    let decision = select_value(SlotInput { is_rollback_blocked: false, ..input });
    decision.index.is_none_or(|index| index > rollback_index)
        && find_target(&input.values[..=rollback_index]).is_some()
}
