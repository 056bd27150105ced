//! Lists and reads a pool's contributions.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_api::{
    ApiError, ContributionEntry, ContributionState, ErrorCode, IdList, PoolAddress, RemovalList,
    RemovalParameters,
};
use mergemesh_crdt::{Add, Membership, OrSet, SlotKey, SlotOrder, Status, Tag};
use mergemesh_protocol::{Core, WriteError};
use mergemesh_types::{Hash, PayloadId};

use crate::{
    Node,
    service::{
        contributions::slots::convert_status, convert_write_error, pools::listing::get_pool,
    },
};

/// Returns one order for each of the contribution's slots, in a range that JSON represents exactly.
fn list_slot_orders(
    set: &OrSet,
    contribution_id: &Hash,
    get_order: impl Fn(&SlotKey) -> Option<SlotOrder>,
) -> BTreeMap<Hash, u64> {
    const MINOR_COUNT: u64 = 1 << 20;
    let encode_order = |order: SlotOrder| {
        let minor_rank = order.compute_minor_rank().min(MINOR_COUNT - 1);
        order.major.saturating_mul(MINOR_COUNT).saturating_add(minor_rank)
    };
    let slots = set.list_slots(contribution_id).into_iter();
    slots
        .map(|slot| (slot.compute_initial_head(), get_order(&slot).map_or(0, encode_order)))
        .collect()
}

/// Lists the names of the other slots in which the contribution has the status of `membership`.
fn list_other_slots(set: &OrSet, contribution_id: &Hash, membership: &Membership) -> Vec<String> {
    let memberships = set.list_memberships(contribution_id);
    let names = (memberships.iter().filter(|other| other.status == membership.status))
        .filter_map(|other| other.slot.get_name())
        .filter(|name| Some(*name) != membership.slot.get_name());
    BTreeSet::from_iter(names).into_iter().map(str::to_owned).collect()
}

/// Returns `None` for a tag of which only the retraction has arrived.
pub(crate) fn create_entry(
    core: &Core,
    set: &OrSet,
    contribution_id: &Hash,
    tag: &Tag,
) -> Option<ContributionEntry> {
    let mut adds = tag.decode_adds();
    let (record, prevailing) = adds.next()?;
    let mut owners = vec![prevailing.team.clone()];
    for (_, Add { team, .. }) in adds {
        owners.extend((!owners.contains(&team)).then_some(team));
    }
    let (status, details) = (set.get_status(contribution_id)?, tag.decode_details());
    // A resubmission takes the slot of the push that the retraction has spared.
    let membership = (set.get_spared_team(contribution_id))
        .and_then(|team| set.select_activated_membership(contribution_id, &team))
        .or_else(|| set.get_deciding_membership(contribution_id));
    let is_pending =
        status == Status::Live && core.get_file(&PayloadId(tag.payload_hash)).is_none();
    Some(ContributionEntry {
        contribution_id: *contribution_id,
        payload_hash: tag.payload_hash,
        revision: tag.revision,
        slot_team: (membership.as_ref().map(|own| own.slot.team.clone()))
            .filter(|team| *team != prevailing.team),
        team: prevailing.team,
        owners,
        pushed_at_ms: record.get_timestamp_ms(),
        slot: membership.as_ref().and_then(|own| own.slot.get_name()).map(str::to_owned),
        other_slots: membership
            .as_ref()
            .map_or_else(Vec::new, |own| list_other_slots(set, contribution_id, own)),
        weight: membership.as_ref().map_or(prevailing.weight, |own| own.weight),
        label: prevailing.label.unwrap_or_default(),
        norm: details.norm,
        parent: details.parent,
        slot_sequence: None,
        selection_sequence: None,
        slot_sequences: BTreeMap::new(),
        selection_sequences: BTreeMap::new(),
        state: if is_pending { ContributionState::Pending } else { convert_status(status) },
        conflict: status == Status::Inactive { is_conflict: true }
            || !set.list_tag_spared_pushes(tag).is_empty()
            || status == Status::Live && set.has_overridden_deactivation(&tag.payload_hash)
            || set.has_weight_conflict(contribution_id),
    })
}

/// Returns the entry with its sequences.
fn find_entry(
    core: &Core,
    set: &OrSet,
    contribution_id: Hash,
) -> Result<ContributionEntry, ApiError> {
    let entry = set
        .get_tag(&contribution_id)
        .and_then(|tag| create_entry(core, set, &contribution_id, tag));
    // A fork has only the last revision of a payload, which shows that the others are retracted.
    if entry.is_none()
        && set.is_retracted(&contribution_id)
        && set.get_tag(&contribution_id).is_none()
    {
        let message = format!("contribution {contribution_id} was retracted and resubmitted");
        return Err(ApiError::new(ErrorCode::Retracted, message));
    }
    let entry =
        entry.ok_or_else(|| convert_write_error(WriteError::NotObserved { contribution_id }))?;
    let heads = list_slot_orders(set, &contribution_id, |it| Some(set.get_head_write(it)?.order));
    let get_selection_order = |it: &_| Some(set.get_last_selection(contribution_id, it)?.0.order);
    let mut selections = list_slot_orders(set, &contribution_id, get_selection_order);
    selections.retain(|_, order| *order > 0);
    // A restriction can remove a contribution without a higher-ordered write. It follows the
    // last selection if its sequence is odd.
    let restriction_sequence = u64::from(set.get_restriction_sequence(&contribution_id));
    let compute_sequences = |mut orders: BTreeMap<Hash, u64>, offset: u64| {
        let total = orders.values().copied().fold(offset, u64::saturating_add);
        orders.values_mut().for_each(|order| *order = order.saturating_add(offset));
        (total, orders)
    };
    let (slot_sequence, slot_sequences) = compute_sequences(heads, restriction_sequence);
    let (selection_sequence, selections) = compute_sequences(selections, restriction_sequence & !1);
    let live_slots = set.list_memberships(&contribution_id).into_iter().filter(Membership::is_live);
    let live_sequences: BTreeMap<_, _> = live_slots
        .map(|membership| membership.slot.compute_initial_head())
        .filter_map(|slot| Some((slot, *slot_sequences.get(&slot)?)))
        .collect();
    Ok(ContributionEntry {
        slot_sequence: Some(slot_sequence),
        selection_sequence: (!selections.is_empty()).then_some(selection_sequence),
        slot_sequences,
        selection_sequences: if live_sequences.is_empty() { selections } else { live_sequences },
        ..entry
    })
}

impl Node {
    pub async fn get_contribution(
        &self,
        address: &PoolAddress,
        contribution_id: Hash,
    ) -> Result<ContributionEntry, ApiError> {
        self.look_up_with_refresh(|core| {
            let set = &get_pool(core, address)?.1.contributions;
            find_entry(core, set, contribution_id)
        })
        .await
    }

    pub async fn list_removals(
        &self,
        address: &PoolAddress,
        parameters: &RemovalParameters,
    ) -> Result<RemovalList, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let set_digest =
            self.read_state().pools.get(&pool_id).and_then(|it| Some(it.get_served()?.set_digest));
        // A node with a full disk applies a retraction before it has stored it.
        let overdue_ids = self.list_overdue_retracted_ids(pool_id);
        let create_list = |core: &Core, skips_unobserved: bool| {
            let set = &get_pool(core, address)?.1.contributions;
            let mut list = RemovalList { set_digest, ..RemovalList::default() };
            for id in IdList::get_ids(&parameters.ids) {
                match find_entry(core, set, *id) {
                    _ if overdue_ids.contains(id) => list.retracted.push(*id),
                    Ok(entry) => list.add_entry(&entry),
                    Err(_) if set.is_retracted(id) => list.retracted.push(*id),
                    Err(error) if !skips_unobserved => return Err(error),
                    Err(_) => {}
                }
            }
            Ok(list)
        };
        match self.look_up_with_refresh(|core| create_list(core, parameters.local)).await {
            Err(error) if error.code == ErrorCode::NotObserved => {
                create_list(&self.read_state().core, true)
            }
            result => result,
        }
    }
}
