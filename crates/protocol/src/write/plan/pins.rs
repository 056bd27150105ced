//! The plans of pins and unpins.
//!
//! A request that names the current head is no retry. If it leaves its pin as it is, it stores the next
//! revision, so that no delayed request for an earlier one takes effect.

use mergemesh_crdt::{
    Operation, Pin, PinElement, PinSet, Record, Repetition, format_repetition_name,
};
use mergemesh_types::Hash;

use super::{Plan, Planner};
use crate::write::{
    error::{BlobOwner, PinError, WriteError},
    tuning::MAX_PINS_PER_POOL,
};

fn create_pin_operation(pin: Pin, repetition: Option<Repetition>) -> Operation {
    match repetition {
        Some(repetition) => Operation::RepeatPin(pin, repetition),
        None => Operation::Pin(pin),
    }
}

impl Planner<'_> {
    fn plan_pin_write(&self, pool_id: &Hash) -> Result<(Plan, &PinSet), WriteError> {
        let (plan, _) = self.plan_pool_copy(pool_id)?;
        let pool = self.pools.get_pool(pool_id).ok_or(WriteError::PoolNotFound)?;
        Ok((Plan { subject_id: *pool_id, ..plan }, &pool.pins))
    }

    fn is_channel(&self, pool_id: &Hash, name: &str) -> bool {
        self.pools.get_pool(pool_id).is_some_and(|pool| pool.channels.get_channel(name).is_some())
    }

    pub(super) fn plan_pin(
        &self,
        pin: &Pin,
        is_digest_explicit: bool,
        head: Option<Hash>,
        request_id: Option<u64>,
    ) -> Result<Plan, WriteError> {
        let (mut plan, pins) = self.plan_pin_write(&pin.pool_id)?;
        let (name, set_digest) = (pin.name.clone(), pin.set_digest);
        let is_head_current = head.map(|head| head == pins.compute_head(&name));
        let is_finalized = self.records.get_fleet_facts().is_finalized(7);
        let request_id = request_id.filter(|_| is_finalized);
        // All attempts of a request must have one name, or one of them would undo an unpin.
        let identity = request_id.map(|request_id| Repetition { request_id, ..Default::default() });
        let element = pins.get_element(&name, set_digest);
        let open_revision = element.map_or(0, PinElement::get_open_revision);
        let existing = element.filter(|element| element.get_live().is_some());
        let existing = existing.and_then(|element| element.pin.as_ref());
        let live_pin_with_name = pins.iter_named(&name).find_map(PinElement::get_live);
        // Without the unpins, a sole surviving replica could have several versions under the name.
        let unpins = pins.iter_named(&name).filter_map(|element| element.unpin.as_ref());
        plan.records.extend(unpins.map(|(_, record)| record.clone()));
        let error = match (existing, live_pin_with_name) {
            _ if self.is_channel(&pin.pool_id, &name) => PinError::ChannelConflict { name },
            _ if pin.revision > open_revision => PinError::NotObserved { name },
            // The models differ only if one node has computed a wrong one. The manifests differ if
            // the slots have changed since an earlier attempt.
            (Some((record, other)), _) if other.model == pin.model => {
                let manifest = Some(other.manifest).filter(|manifest| *manifest != pin.manifest);
                plan.lease_retained_blobs(
                    manifest.map(|it| (it, BlobOwner::Pin(name))).into_iter(),
                )?;
                plan.records.push(record.clone());
                // The later timestamp leaves the first team in the listing.
                let create_own_record = |revision, repetition| {
                    let unix_ms = self.unix_ms.max(record.get_timestamp_ms().saturating_add(1));
                    let pin = Pin { team: pin.team.clone(), revision, ..other.clone() };
                    Record::new(unix_ms, &create_pin_operation(pin, repetition))
                };
                let repetition_id = request_id.unwrap_or_default();
                if is_head_current == Some(true) {
                    let revision = other.revision.saturating_add(1);
                    let repetition = (element.filter(|_| is_finalized))
                        .map(|element| element.create_repetition(repetition_id));
                    plan.records.push(create_own_record(revision, repetition));
                    return Ok(Plan { is_duplicate: true, revision, ..plan });
                }
                // Only a record of its own protects a pin from an unpin that has not observed it.
                let mut names = vec![format_repetition_name(&pin.team, repetition_id)];
                names.extend(request_id.is_none().then(|| pin.team.clone()));
                let own = names.iter().find_map(|name| element?.get_team_record(name)).cloned();
                let own = own.unwrap_or_else(|| create_own_record(other.revision, identity));
                // A request for a removed revision may be a delayed retry, which no unpin may spare.
                let removal_revision =
                    names.iter().filter_map(|name| element?.get_removal_revision(name)).max();
                let is_new = own != *record && removal_revision < Some(pin.revision);
                plan.records.extend(is_new.then_some(own));
                return Ok(Plan { is_duplicate: true, revision: other.revision, ..plan });
            }
            (_, Some(other)) => PinError::NameConflict { name, set_digest: other.set_digest },
            _ if pin.revision < open_revision => {
                PinError::Unpinned { name, set_digest, open_revision }
            }
            _ if is_head_current == Some(false) => PinError::HeadMismatch { name },
            // A delayed retry may resolve `latest` to a digest that was never unpinned.
            _ if !is_digest_explicit && pins.iter_named(&name).next().is_some() => {
                PinError::DigestRequired { name }
            }
            _ if pins.iter_live().count() >= MAX_PINS_PER_POOL => PinError::TooManyPins,
            _ => {
                plan.records.push(self.create_record(&create_pin_operation(pin.clone(), identity)));
                return Ok(Plan { revision: pin.revision, ..plan });
            }
        };
        Err(error.into())
    }

    pub(super) fn plan_unpin(
        &self,
        pool_id: Hash,
        name: &str,
        selected_digest: Option<Hash>,
        selected_revision: Option<u32>,
        head: Option<Hash>,
    ) -> Result<Plan, WriteError> {
        let (mut plan, pins) = self.plan_pin_write(&pool_id)?;
        let pool_record_count = plan.records.len();
        let is_head_current = head.map(|head| head == pins.compute_head(name));
        plan.is_duplicate = true;
        for element in pins.iter_named(name) {
            let Some((pin_record, pin)) = &element.pin else { continue };
            let (set_digest, mut revision) =
                (pin.set_digest, selected_revision.unwrap_or(pin.revision));
            if selected_digest.is_some_and(|digest| digest != set_digest) || revision > pin.revision
            {
                continue;
            }
            let mut existing = element.unpin.as_ref().filter(|(unpinned, _)| *unpinned >= revision);
            plan.is_duplicate &= existing.is_some();
            if existing.is_none() && (revision < pin.revision || is_head_current == Some(false)) {
                return Err(PinError::HeadMismatch { name: name.to_owned() }.into());
            } else if element.get_live().is_none() && is_head_current == Some(true) {
                (existing, revision) = (None, element.get_open_revision());
            }
            plan.records.push(existing.map(|(_, record)| record.clone()).unwrap_or_else(|| {
                let name = name.to_owned();
                let unpin = Operation::Unpin { pool_id, name, set_digest, revision };
                match element.list_observed_teams(revision) {
                    Some((teams, earlier_teams)) if earlier_teams.is_empty() => {
                        Record::with_details(self.unix_ms, &unpin, teams)
                    }
                    Some(teams) => Record::with_details(self.unix_ms, &unpin, teams),
                    None => self.create_record(&unpin),
                }
            }));
            // A repin reads the next revision from the listing, which needs the pin.
            plan.records.push(pin_record.clone());
        }
        if plan.records.len() == pool_record_count && self.is_channel(&pool_id, name) {
            return Err(PinError::ChannelConflict { name: name.to_owned() }.into());
        } else if plan.records.len() == pool_record_count {
            return Err(PinError::NotObserved { name: name.to_owned() }.into());
        }
        // A repeated command names one of several versions, and the others may lack copies.
        for (_, record) in pins.iter_named(name).filter_map(|element| element.unpin.as_ref()) {
            plan.records.extend((!plan.records.contains(record)).then(|| record.clone()));
        }
        Ok(plan)
    }
}
