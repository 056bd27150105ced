//! What a client asks for, and its acknowledgement.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{
    AddDetails, Author, BaseOrigin, Membership, Origin, Pin, PinnedVersion, PoolDefinition,
    PoolFiles,
};
use mergemesh_types::{
    BlobRef, ContributionSet, Hash, Policy, Requirement, SlotPrefix, VersionSlots, Weight,
};
use serde::Serialize;

use crate::REPLICA_COUNT;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Requester {
    pub team: String,
    pub is_admin: bool,
}

/// What a revocation can name of the token that started a write, and to whom the write is attributed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteToken {
    pub token_id: String,
    pub issued_at_ms: u64,
    pub author: Author,
}

/// What a client fixes before its first attempt, so that no attempt undoes a later write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotGuard {
    /// The head of the slot, or of the contribution that the request names.
    pub head: Option<Hash>,
    pub request_id: Option<Hash>,
}

/// What a write has made of its contribution, or of a rollback's slots.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotAck {
    /// The id of the batch that has the write's effect.
    pub write_id: Option<Hash>,
    /// Whether another request has written that batch, which has the head of `membership`'s slot.
    pub is_foreign_batch: bool,
    /// Whether the request only asserts the status of `membership`, so that no later write can observe it.
    pub is_assertion: bool,
    /// The [`SlotKey::compute_prefix`](mergemesh_crdt::SlotKey::compute_prefix) of the implicit slot that a push without a slot fills.
    pub implicit_slot_prefix: Option<SlotPrefix>,
    /// The slot that decides the contribution's status. `None` for a rollback.
    pub membership: Option<Membership>,
    pub replaced_id: Option<Hash>,
    pub changed_count: usize,
    /// The slots that a rollback leaves out, because their heads have changed.
    pub concurrent_count: usize,
    /// Names the pushes that a retraction has spared, and that its requester may retract too.
    pub conflict_id: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum SlotTarget {
    /// The contribution's own implicit slot.
    Implicit,
    Named(String),
    /// The slot of this contribution.
    Replaces(Hash),
}

#[derive(Clone, Debug)]
pub struct SlotPush {
    pub pool_id: Hash,
    pub payload: BlobRef,
    /// `None` selects the lowest revision that has not been retracted.
    pub revision: Option<u32>,
    /// `None` selects the slot's weight.
    pub weight: Option<Weight>,
    pub label: Option<String>,
    pub details: AddDetails,
    pub requester: Requester,
    pub target: SlotTarget,
    pub is_staged: bool,
    pub guard: SlotGuard,
}

/// A blob in a request must have been given to the core with `FileUploaded`.
#[derive(Clone, Debug)]
pub enum WriteRequest {
    CreatePool {
        name: String,
        recipe: Vec<u8>,
        base: BlobRef,
        /// The result of `Pools::count_deletions` that the client observed.
        deletion_count: Option<u64>,
        base_versions: Vec<BaseVersion>,
    },
    SetFiles(PoolFiles),
    Revoke(mergemesh_crdt::Revocation),
    AddFleetFacts(Vec<mergemesh_crdt::FleetFact>),
    /// `revision` is the pool's revision that the client observed. A restore raises it.
    SoftDeletePool {
        pool_id: Hash,
        revision: u32,
        /// The `Lifecycle::compute_head` that the client observed, which distinguishes the deletion
        /// of a deleted pool from a retry, and shows a later creation.
        head: Option<Hash>,
    },
    /// `None` purges the pool at any revision.
    PurgePool {
        pool_id: Hash,
        revision: Option<u32>,
        /// How many purges of the revision the client observed, so that a retry does not purge the
        /// writes that an earlier attempt has spared.
        purge_count: Option<u32>,
        /// As in [`WriteRequest::SoftDeletePool`].
        head: Option<Hash>,
    },
    RestorePool {
        pool_id: Hash,
        revision: u32,
        purge_count: u32,
        /// As in [`WriteRequest::SoftDeletePool`].
        head: Option<Hash>,
        /// The blobs that the client accepts as gone.
        skipped_blobs: BTreeSet<Hash>,
        /// The contributions of the pool's pinned versions, which only their manifests list.
        pinned_ids: BTreeSet<Hash>,
        /// The manifests that `pinned_ids` covers.
        manifest_hashes: BTreeSet<Hash>,
    },
    /// A push without a slot.
    Push {
        pool_id: Hash,
        payload: BlobRef,
        /// `None` selects the lowest revision that has not been retracted.
        revision: Option<u32>,
        /// `None` selects 1, and lets a duplicate keep a weight that has been changed since.
        weight: Option<Weight>,
        label: Option<String>,
        details: AddDetails,
        requester: Requester,
    },
    SlotPush(SlotPush),
    Activate {
        pool_id: Hash,
        contribution_id: Hash,
        /// `None` keeps the contribution's last weight.
        weight: Option<Weight>,
        requester: Requester,
        guard: SlotGuard,
    },
    Deactivate {
        pool_id: Hash,
        contribution_id: Hash,
        requester: Requester,
        guard: SlotGuard,
    },
    Rollback {
        pool_id: Hash,
        /// The digest of `contributions`, for the audit.
        set_digest: Hash,
        contributions: ContributionSet,
        slots: VersionSlots,
        /// The observed heads of `OrSet::plan_rollback`. A slot with another head is left unchanged.
        heads: BTreeSet<Hash>,
        request_id: Hash,
    },
    Retract {
        pool_id: Hash,
        contribution_id: Hash,
        requester: Requester,
        /// From the acknowledgement of an earlier retraction, whose spared pushes this one removes.
        conflict_id: Option<Hash>,
    },
    Pin {
        pin: Pin,
        /// Whether the client named the digest, so that a retry means the same version.
        is_digest_explicit: bool,
        /// The `PinSet::compute_head` that the client observed, which distinguishes the pin of a live
        /// pin from a retry.
        head: Option<Hash>,
        /// Distinguishes one team's concurrent pins from the attempts of one request.
        request_id: Option<u64>,
        requester: Requester,
        /// The set of the pin's version.
        contributions: ContributionSet,
    },
    Promote(Box<PromoteRequest>),
    Annotate(AnnotateRequest),
    RetractTeam(TeamRequest),
    DeactivateTeam(TeamRequest),
    Fork(ForkRequest),
    SetPolicy {
        pool_id: Hash,
        /// The policy's head that the client has read.
        head: Hash,
        /// With `None`, equal requests that name one `head` count as attempts of one request.
        request_id: Option<Hash>,
        team: String,
        policy: Policy,
    },
    /// `None` selects every digest, or the latest revision, that this node has observed.
    Unpin {
        pool_id: Hash,
        name: String,
        set_digest: Option<Hash>,
        revision: Option<u32>,
        /// As in [`WriteRequest::Pin`].
        head: Option<Hash>,
    },
}

#[derive(Clone, Debug)]
pub struct AnnotateRequest {
    pub pool_id: Hash,
    pub set_digest: Hash,
    /// The version's sequence that the client has read, so that no attempt undoes a later write.
    /// `None` selects the current one.
    pub observed_sequence: Option<u64>,
    pub values: BTreeMap<String, String>,
    pub requester: Requester,
}

/// One write to the contributions of a team. Of one that another team keeps, it only empties the team's slots.
#[derive(Clone, Debug)]
pub struct TeamRequest {
    pub pool_id: Hash,
    pub team: String,
    /// What the client has listed, so that a delayed attempt affects no later push.
    pub contribution_ids: BTreeSet<Hash>,
    /// The heads of their live slots. A deactivation leaves a slot with another head unchanged.
    pub heads: BTreeSet<Hash>,
    pub requester: Requester,
}

#[derive(Clone, Debug)]
pub struct ForkRequest {
    pub source_id: Hash,
    /// The new pool. It has the generation that the client has read, so that a delayed attempt
    /// cannot create a deleted fork again.
    pub definition: PoolDefinition,
    /// The set of a version of the source. It is empty for a fold.
    pub contributions: ContributionSet,
    pub slots: VersionSlots,
    pub ancestry: Box<ForkAncestry>,
}

/// A version whose tensors equal those of a new pool's base.
#[derive(Clone, Debug)]
pub struct BaseVersion {
    pub pool_id: Hash,
    pub set_digest: Hash,
    pub contributions: ContributionSet,
}

#[derive(Clone, Debug, Default)]
pub struct ForkAncestry {
    /// The digest of the source's version.
    pub set_digest: Hash,
    /// `None` keeps the source's base.
    pub base_origin: Option<BaseOrigin>,
    /// The set of the version that a fold makes the base.
    pub folded: ContributionSet,
    /// The versions that equal the base, if `base_origin` does not lead to them.
    pub base_versions: Vec<BaseVersion>,
    /// Whether the request brings the base.
    pub is_uploaded: bool,
    /// Whether the client stores other config files than the source's.
    pub omits_files: bool,
    /// As in [`WriteRequest::CreatePool`], since a client cannot know a new base's generation.
    pub deletion_count: Option<u64>,
}

impl ForkRequest {
    pub(super) fn has_new_base(&self) -> bool {
        self.ancestry.base_origin.is_some()
    }

    pub(super) fn get_origin(&self) -> Origin {
        let base_origin = self.ancestry.base_origin.unwrap_or(BaseOrigin::Pool(self.source_id));
        Origin { source_id: self.source_id, set_digest: self.ancestry.set_digest, base_origin }
    }
}

#[derive(Clone, Debug)]
pub struct PromoteRequest {
    pub pool_id: Hash,
    pub name: String,
    pub version: PinnedVersion,
    /// False if the version's files are pinned already, so that the fleet has them.
    pub is_uploaded: bool,
    /// The set of `version`.
    pub contributions: ContributionSet,
    /// The digest and the set of the channel's current version. A team may keep those contributions
    /// in the channel, whatever has restricted them since.
    pub current_set: Option<(Hash, ContributionSet)>,
    pub expected_digest: Option<Hash>,
    /// What the version's annotations must meet, besides the policy's requirements.
    pub requirements: Vec<Requirement>,
    /// The files of previous versions that no node supplies.
    pub skipped_blobs: BTreeSet<Hash>,
    pub requester: Requester,
    pub guard: SlotGuard,
}

impl PromoteRequest {
    /// Returns whether the request has anything that tells it from a retry of an earlier one.
    pub(super) fn is_guarded(&self) -> bool {
        self.guard.head.or(self.guard.request_id).or(self.expected_digest).is_some()
    }

    /// Returns `None` if the attempts of the request cannot be recognized.
    pub(super) fn compute_write_id(&self) -> Option<Hash> {
        let derive_id = |head: Hash| Hash::hash_parts(&[&head.0, &self.version.set_digest.0]);
        self.guard.request_id.or(self.guard.head.map(derive_id))
    }
}

impl WriteRequest {
    /// Returns the id of the pool that the request reads. A creation and a revocation have none.
    pub fn get_pool_id(&self) -> Option<Hash> {
        match self {
            Self::CreatePool { .. } | Self::Revoke(_) | Self::AddFleetFacts(_) => None,
            Self::Promote(request) => Some(request.pool_id),
            Self::SetFiles(PoolFiles { pool_id, .. })
            | Self::SoftDeletePool { pool_id, .. }
            | Self::PurgePool { pool_id, .. }
            | Self::RestorePool { pool_id, .. }
            | Self::Push { pool_id, .. }
            | Self::SlotPush(SlotPush { pool_id, .. })
            | Self::Activate { pool_id, .. }
            | Self::Deactivate { pool_id, .. }
            | Self::Rollback { pool_id, .. }
            | Self::Retract { pool_id, .. }
            | Self::Pin { pin: Pin { pool_id, .. }, .. }
            | Self::RetractTeam(TeamRequest { pool_id, .. })
            | Self::DeactivateTeam(TeamRequest { pool_id, .. })
            | Self::Fork(ForkRequest { source_id: pool_id, .. })
            | Self::SetPolicy { pool_id, .. }
            | Self::Annotate(AnnotateRequest { pool_id, .. })
            | Self::Unpin { pool_id, .. } => Some(*pool_id),
        }
    }

    /// Returns the team id of a push, and 0 for most other writes, whose uploads need no decoding.
    /// A fold has its set digest's prefix, by which a node that serves that version copies the base.
    pub(super) fn compute_pusher_id(&self) -> u64 {
        match self {
            Self::Push { requester, .. } | Self::SlotPush(SlotPush { requester, .. }) => {
                crate::compute_team_id(&requester.team)
            }
            Self::Fork(fork) if fork.ancestry.base_origin == Some(BaseOrigin::Fold) => {
                fork.ancestry.set_digest.get_prefix()
            }
            _ => 0,
        }
    }

    pub(super) fn list_uploaded_blobs(&self) -> Vec<BlobRef> {
        match self {
            Self::CreatePool { base: blob, .. } | Self::Push { payload: blob, .. } => vec![*blob],
            Self::Pin { pin, .. } => pin.get_blobs().to_vec(),
            Self::SlotPush(push) => vec![push.payload],
            Self::Promote(request) if request.is_uploaded => request.version.get_blobs().to_vec(),
            Self::SetFiles(files) => vec![files.bundle],
            Self::Fork(fork) if fork.ancestry.is_uploaded => vec![fork.definition.base],
            Self::Revoke(_)
            | Self::AddFleetFacts(_)
            | Self::Promote(_)
            | Self::SoftDeletePool { .. }
            | Self::PurgePool { .. }
            | Self::RestorePool { .. }
            | Self::Retract { .. }
            | Self::Activate { .. }
            | Self::Deactivate { .. }
            | Self::Rollback { .. }
            | Self::SetPolicy { .. }
            | Self::Annotate(_)
            | Self::RetractTeam(_)
            | Self::DeactivateTeam(_)
            | Self::Fork(_)
            | Self::Unpin { .. } => Vec::new(),
        }
    }

    /// Returns whether the write goes on without the pool's base once no reachable node supplies it.
    pub(super) fn allows_lost_base(&self) -> bool {
        self.is_deactivation() || matches!(self, Self::Unpin { .. })
    }

    pub(super) fn is_deactivation(&self) -> bool {
        matches!(self, Self::Deactivate { .. } | Self::DeactivateTeam(_))
    }

    /// Returns whether a stale view would give a valid but unintended plan.
    pub(super) fn needs_refresh(&self) -> bool {
        matches!(
            self,
            Self::CreatePool { .. }
                | Self::Push { revision: None, .. }
                | Self::SlotPush(
                    SlotPush { revision: None, .. }
                        | SlotPush { guard: SlotGuard { head: None, .. }, .. }
                )
                | Self::Activate { guard: SlotGuard { head: None, .. }, .. }
                | Self::Deactivate { guard: SlotGuard { head: None, .. }, .. }
                | Self::Rollback { .. }
                | Self::RetractTeam(_)
                | Self::DeactivateTeam(_)
                | Self::Fork(_)
                | Self::Pin { .. }
                | Self::Promote(_)
                | Self::Unpin { revision: None, .. }
                | Self::Unpin { head: Some(_), .. }
                | Self::SetFiles(_)
                | Self::SoftDeletePool { .. }
                | Self::PurgePool { .. }
                | Self::RestorePool { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteAck {
    /// The distinct node ids that hold the write durably.
    pub replicas: [Hash; REPLICA_COUNT],
    /// The distinct regions of `replicas`, in ascending order.
    pub replica_regions: Vec<String>,
    /// The id of the contribution that the write concerns, a promotion's head, otherwise the pool id.
    pub subject_id: Hash,
    /// The revision of a push, the sequence of a promotion, otherwise 0.
    pub revision: u32,
    /// Whether this node already knew of an equal write.
    pub is_duplicate: bool,
    pub slots: Box<SlotAck>,
    /// The write's records that this node had not stored at the acknowledgement.
    pub unstored_ids: Vec<Hash>,
}
