//! The plan of a promotion.

use mergemesh_crdt::{Channel, ChannelSet, Operation, PinElement, Pool, Promotion, Record};
use mergemesh_types::{Contribution, Hash};

use super::{Plan, Planner};
use crate::write::{
    error::{BlobOwner, ChannelError, WriteError},
    policy::check_requirements,
    request::{PromoteRequest, Requester},
    tuning::{MAX_CHANNELS_PER_POOL, RESERVED_CHANNELS_PER_TEAM, UNRESERVED_CHANNEL_COUNT},
};

/// Returns the promotion that an earlier attempt of `request` has made, or that makes it redundant.
fn find_duplicate<'a>(
    channels: &'a ChannelSet,
    channel: &'a Channel,
    request: &PromoteRequest,
) -> Option<&'a (Record, Promotion)> {
    let head = channel.get_head();
    let is_redundant =
        !request.is_guarded() && head.1.current.version.has_same_model(&request.version);
    let repeated = request.compute_write_id().and_then(|write_id| {
        channels.find_promotion(&request.name, &request.requester.team, write_id)
    });
    repeated.or(is_redundant.then_some(head))
}

fn check_owner(
    pool: &Pool,
    channel: &Channel,
    request: &PromoteRequest,
) -> Result<(), ChannelError> {
    let (owner, requester) = (&channel.get_head().1.owner, &request.requester);
    let is_promoter = pool.policy.get_policy().is_some_and(|it| it.is_promoter(&requester.team));
    if requester.is_admin || requester.team == *owner || is_promoter {
        return Ok(());
    }
    Err(ChannelError::Forbidden { name: request.name.clone(), owner: owner.clone() })
}

fn check_move(
    pool: &Pool,
    channel: &Channel,
    request: &PromoteRequest,
) -> Result<(), ChannelError> {
    check_owner(pool, channel, request)?;
    let (name, head) = (request.name.clone(), channel.get_head_id());
    let current_digest = channel.get_head().1.current.version.set_digest;
    let set_digest = request.version.set_digest;
    match request.expected_digest {
        Some(expected_digest) if expected_digest != current_digest => {
            Err(ChannelError::UnexpectedVersion { name, current_digest, expected_digest })
        }
        _ if request.guard.head.is_some_and(|observed| observed != head) => {
            Err(ChannelError::StaleHead { name, current_digest, head })
        }
        // It cannot be told from a delayed retry of the earlier promotion.
        _ if !request.is_guarded() && pool.channels.has_had_version(&name, set_digest) => {
            Err(ChannelError::HeadRequired { name, set_digest })
        }
        _ => Ok(()),
    }
}

fn check_creation(pool: &Pool, request: &PromoteRequest) -> Result<(), ChannelError> {
    let name = request.name.clone();
    let has_head = request.guard.head.is_some_and(|head| head != ChannelSet::INITIAL_HEAD);
    if pool.pins.iter_named(&name).find_map(PinElement::get_live).is_some() {
        Err(ChannelError::PinConflict { name })
    } else if has_head || request.expected_digest.is_some() {
        Err(ChannelError::NotObserved { name })
    } else {
        check_channel_count(&pool.channels, &request.requester)
    }
}

fn check_channel_count(channels: &ChannelSet, requester: &Requester) -> Result<(), ChannelError> {
    let owners = Vec::from_iter(channels.iter_channels().map(|(_, it)| &it.get_head().1.owner));
    let channel_count = owners.iter().filter(|owner| ***owner == requester.team).count();
    let has_reservation = requester.is_admin || channel_count < RESERVED_CHANNELS_PER_TEAM;
    if owners.len() >= MAX_CHANNELS_PER_POOL {
        Err(ChannelError::TooManyChannels)
    } else if owners.len() >= UNRESERVED_CHANNEL_COUNT && !has_reservation {
        Err(ChannelError::TooManyTeamChannels { team: requester.team.clone(), channel_count })
    } else {
        Ok(())
    }
}

impl Planner<'_> {
    fn check_retractions(&self, pool: &Pool, request: &PromoteRequest) -> Result<(), ChannelError> {
        if let Some(retraction) = self.pools.list_base_retractions(&request.pool_id).first() {
            let contribution_id = retraction.get_contribution_id();
            return Err(ChannelError::RetractedBase { contribution_id });
        }
        let is_retracted =
            |entry: &&Contribution| pool.contributions.is_retracted(&entry.contribution_id);
        request.contributions.iter().find(is_retracted).map_or(Ok(()), |entry| {
            let (set_digest, contribution_id) = (request.version.set_digest, entry.contribution_id);
            Err(ChannelError::Retracted { set_digest, contribution_id })
        })
    }

    pub(super) fn plan_promotion(&self, request: &PromoteRequest) -> Result<Plan, WriteError> {
        let PromoteRequest { pool_id, name, version, requester, .. } = request;
        let (mut plan, _) = self.plan_pool_copy(pool_id)?;
        let pool = self.pools.get_pool(pool_id).ok_or(WriteError::PoolNotFound)?;
        let channel = pool.channels.get_channel(name);
        let duplicate = channel
            .and_then(|channel| Some((channel, find_duplicate(&pool.channels, channel, request)?)));
        let (promotion, head) = if let Some((channel, (record, promotion))) = duplicate {
            // An unguarded request matches any team's promotion.
            if !request.is_guarded() {
                check_owner(pool, channel, request)?;
                check_requirements(
                    pool,
                    name,
                    version.set_digest,
                    &request.requirements,
                    requester,
                )?;
            }
            let (head_record, head) = channel.get_head();
            plan.records.push(head_record.clone());
            plan.records.extend((record != head_record).then(|| record.clone()));
            (promotion.clone(), head.clone())
        } else {
            channel.map_or_else(
                || check_creation(pool, request),
                |channel| check_move(pool, channel, request),
            )?;
            self.check_retractions(pool, request)?;
            check_requirements(pool, name, version.set_digest, &request.requirements, requester)?;
            self.lease_pinned_payloads(&mut plan, pool_id, version, &request.contributions)?;
            let write_id = request.compute_write_id().unwrap_or_default();
            let promotion =
                pool.channels.create_promotion(*pool_id, name, &requester.team, write_id, *version);
            plan.records.push(self.create_record(&Operation::Promote(promotion.clone())));
            (promotion.clone(), promotion)
        };
        // Without them, a sole surviving replica could have a pin and a channel under the name.
        let unpins = pool.pins.iter_named(name).filter_map(|element| element.unpin.as_ref());
        plan.records.extend(unpins.map(|(_, record)| record.clone()));
        // Each replica holds every file that the head pins, so that it is whole by itself.
        let is_recalled = |hash: &Hash| {
            !(request.skipped_blobs.contains(hash) || request.is_uploaded && version.has_blob(hash))
        };
        let blobs = head.iter_versions().flat_map(|pinned| pinned.version.get_blobs());
        let blobs = blobs.filter(|blob| is_recalled(&blob.hash));
        plan.lease_retained_blobs(blobs.map(|blob| (blob, BlobOwner::Channel(name.clone()))))?;
        Ok(Plan {
            subject_id: promotion.compute_order().id,
            revision: u32::try_from(promotion.current.sequence).unwrap_or(u32::MAX),
            is_duplicate: duplicate.is_some(),
            ..plan
        })
    }
}
