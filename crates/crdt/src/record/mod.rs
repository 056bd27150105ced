//! The stored form of every operation. It depends on none of the state that records describe.

mod ancestry;
mod annotation;
mod attribution;
mod deletion;
mod files;
mod fleet_fact;
mod pin;
mod policy;
mod revocation;
mod slot_write;

use std::{
    borrow::Borrow,
    fmt, hash,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use mergemesh_types::{BlobRef, Hash, Norm, Weight};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use triomphe::ThinArc;

pub use self::{
    ancestry::{Ancestry, BaseOrigin, FoldedContribution},
    annotation::Annotation,
    attribution::{Attribution, Author, MAX_ATTRIBUTION_SIZE, rank_in_write},
    deletion::{Deletion, Purge},
    files::{BundledFile, PoolFiles},
    fleet_fact::FleetFact,
    pin::{ChannelVersion, Pin, PinnedVersion, Promotion, Repetition},
    policy::{ExtendedRules, PolicyDetails, PolicyWrite},
    revocation::{Revocation, RevokedTokens},
    slot_write::{
        BatchPrefix, Keep, SlotAction, SlotBatchPart, SlotKey, SlotName, SlotOrder, SlotWrite,
        Stage, derive_rollback_id, split_batch,
    },
};
pub(crate) use self::{
    pin::PINNED_VERSION_COUNT, policy::OMITTED_ORIGIN, slot_write::split_batch_with_details,
};

/// The largest encoded record without attribution.
pub const MAX_RECORD_SIZE: usize = 64 * 1024;

/// The largest encoded record that the wire and disk formats carry.
pub const MAX_ATTRIBUTED_RECORD_SIZE: usize = MAX_RECORD_SIZE + MAX_ATTRIBUTION_SIZE;

/// The indexes of [`Operation::Attributed`] and [`Operation::AttributedDuplicate`].
const ATTRIBUTED_KINDS: [u32; 2] = [21, 27];

/// The result of [`Record::decode_observed_sequence`] for an admin's write, which nothing cancels.
pub const ADMIN_SEQUENCE: u32 = u32::MAX;

/// The index of the first [`Operation`] variant whose first field must be the pool id.
const FIRST_ENVELOPED_KIND: u32 = 8;
const WRITE_SLOTS_KIND: u32 = 12;
const UNLEASED_KIND: u32 = 19;
/// `Add`, `Retract`, `Stage` and `WriteSlots`.
const FREQUENT_KINDS: [u32; 4] = [2, 3, 11, 12];

/// The encoding is positional: append variants, and never change an existing one. The first field
/// of every appended variant is the pool id, so that an older node knows which pool to stop. A kind
/// that concerns no pool has 32 zero bytes there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    CreatePool(PoolDefinition),
    /// The purge of earlier releases, which spares no write and which no restore undoes.
    PurgePool {
        pool_id: Hash,
    },
    /// A push without a slot, which selects the contribution in an implicit one.
    Add(Add),
    /// Removes the tag with this `revision` and the element's earlier tags. [`RetractionDetails`]
    /// follow it.
    Retract {
        pool_id: Hash,
        payload_hash: Hash,
        revision: u32,
        team: String,
    },
    SetFiles(PoolFiles),
    Revoke(Revocation),
    Pin(Pin),
    /// Removes the pin of this name, digest and `revision`, and its earlier revisions. The teams whose
    /// pins it has observed follow it. Without them, it removes every team's.
    Unpin {
        pool_id: Hash,
        name: String,
        set_digest: Hash,
        revision: u32,
    },
    SoftDeletePool(Deletion),
    /// Undoes the deletions up to `revision`.
    RestorePool {
        pool_id: Hash,
        revision: u32,
    },
    /// Accompanies an admin's retraction of `revision`: only an admin may add the next revision.
    RestrictResubmission {
        pool_id: Hash,
        payload_hash: Hash,
        revision: u32,
    },
    Stage(Stage),
    WriteSlots(SlotBatchPart),
    Keep(Keep),
    Promote(Promotion),
    /// [`PolicyDetails`] follow it.
    SetPolicy(PolicyWrite),
    PurgeObserved(Purge),
    /// With an odd `sequence`, an admin's deactivation: only an admin may then make the payload live.
    /// With an even one, that admin's write lifts restrictions. Its prerequisites and
    /// [`Record::decode_restriction_ids`] follow it.
    RestrictActivation {
        pool_id: Hash,
        payload_hash: Hash,
        sequence: u32,
    },
    /// `pool_id` is zero.
    Fleet {
        pool_id: Hash,
        fact: FleetFact,
    },
    /// A `WriteSlots` whose writer may not hold the payloads that it deselects. It needs wire version 6.
    /// [`Record::decode_operation`] returns it as that kind, and [`Record::is_unleased`] distinguishes it.
    WriteUnleasedSlots(SlotBatchPart),
    /// A `SetPolicy` with further rules, as which [`Record::decode_operation`] returns it. It needs wire version 6.
    SetExtendedPolicy(PolicyWrite, ExtendedRules),
    /// Precedes another operation and its details, which every decoder returns instead. It needs wire
    /// version 6. `attribution` is `None` if another record of the write has it.
    Attributed {
        pool_id: Hash,
        attribution: Option<Attribution>,
    },
    /// It needs wire version 6.
    Annotate(Annotation),
    /// It needs wire version 6.
    SetAncestry(Ancestry),
    /// A `PurgeObserved`, as which [`Record::decode_operation`] returns it, that also spares the base for
    /// each `CreatePool` whose id prefix it does not list. It needs wire version 7.
    PurgeObservedCreations(Purge, Vec<[u8; 8]>),
    /// A `SetAncestry` whose folded contributions also count as retracted once any ancestor retracts
    /// them. Its details are their weights. It needs wire version 7.
    SetTransitiveAncestry(Ancestry),
    /// A `Pin` that names its request, as which [`Record::decode_operation`] returns it.
    /// An `Unpin` names it separately from its team's other pins. It needs wire version 7.
    RepeatPin(Pin, Repetition),
    /// An `Attributed` for a write that only advances heads. It needs wire version 7.
    AttributedDuplicate {
        pool_id: Hash,
        attribution: Option<Attribution>,
    },
    /// The creation of a pool that exists. It only advances the pool's head. It needs wire version 7.
    RepeatCreation {
        pool_id: Hash,
        sequence: u32,
    },
}

impl Operation {
    /// Returns the add of a push, whether or not it selects the contribution.
    pub fn into_add(self) -> Option<Add> {
        match self {
            Self::Add(add) | Self::Stage(Stage { add, .. }) => Some(add),
            _ => None,
        }
    }

    pub fn get_ancestry(&self) -> Option<&Ancestry> {
        match self {
            Self::SetAncestry(ancestry) | Self::SetTransitiveAncestry(ancestry) => Some(ancestry),
            _ => None,
        }
    }

    pub fn get_pool_id(&self) -> Option<Hash> {
        match self {
            Self::CreatePool(definition) => Some(definition.compute_pool_id()),
            Self::Revoke(_)
            | Self::Fleet { .. }
            | Self::Attributed { .. }
            | Self::AttributedDuplicate { .. } => None,
            Self::PurgePool { pool_id }
            | Self::Add(Add { pool_id, .. })
            | Self::Stage(Stage { add: Add { pool_id, .. }, .. })
            | Self::WriteSlots(SlotBatchPart { pool_id, .. })
            | Self::WriteUnleasedSlots(SlotBatchPart { pool_id, .. })
            | Self::Keep(Keep { pool_id, .. })
            | Self::Promote(Promotion { pool_id, .. })
            | Self::SetPolicy(PolicyWrite { pool_id, .. })
            | Self::SetExtendedPolicy(PolicyWrite { pool_id, .. }, _)
            | Self::SetAncestry(Ancestry { pool_id, .. })
            | Self::SetTransitiveAncestry(Ancestry { pool_id, .. })
            | Self::Annotate(Annotation { pool_id, .. })
            | Self::Retract { pool_id, .. }
            | Self::SetFiles(PoolFiles { pool_id, .. })
            | Self::Pin(Pin { pool_id, .. })
            | Self::RepeatPin(Pin { pool_id, .. }, _)
            | Self::Unpin { pool_id, .. }
            | Self::SoftDeletePool(Deletion { pool_id, .. })
            | Self::PurgeObserved(Purge { deletion: Deletion { pool_id, .. }, .. })
            | Self::PurgeObservedCreations(Purge { deletion: Deletion { pool_id, .. }, .. }, _)
            | Self::RestorePool { pool_id, .. }
            | Self::RepeatCreation { pool_id, .. }
            | Self::RestrictActivation { pool_id, .. }
            | Self::RestrictResubmission { pool_id, .. } => Some(*pool_id),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolDefinition {
    pub name: String,
    /// The canonical bytes of the recipe, which only layer 2 interprets.
    #[serde(with = "serde_bytes")]
    pub recipe: Vec<u8>,
    pub base: BlobRef,
    /// How often this name and recipe were deleted and created again before.
    pub generation: u32,
}

impl PoolDefinition {
    pub fn compute_recipe_hash(&self) -> Hash {
        Hash::hash_bytes(&self.recipe)
    }

    pub fn compute_pool_id(&self) -> Hash {
        Hash::hash_parts(&[
            b"mergemesh pool v1\0",
            &self.compute_recipe_hash().0,
            &self.generation.to_le_bytes(),
            self.name.as_bytes(),
        ])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Add {
    pub pool_id: Hash,
    pub payload: BlobRef,
    pub revision: u32,
    pub weight: Weight,
    pub team: String,
    pub label: Option<String>,
}

/// What a listing shows of a push besides its [`Add`]. It follows the operation in the same record,
/// where releases without it ignore it, and so costs no record of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddDetails {
    pub norm: Option<Norm>,
    /// The set digest of the version from which the delta was trained, unless that was the base.
    pub parent: Option<Hash>,
    /// The prefix of a staging's request id, by which a node recognizes its retry.
    pub staging_id: Option<u64>,
}

/// Follows a `Retract` in the same record. A retraction of an earlier release has none, and counts
/// as having observed every push.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetractionDetails {
    /// The id prefixes of the adds that its writer had. Any other add keeps its payload.
    pub observed_prefixes: Vec<[u8; 8]>,
    /// The batches that deselect the rest of a team's contributions, or have replaced this one.
    pub prerequisites: Vec<BatchPrefix>,
}

/// The encoding is positional.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RestrictionId {
    /// A record of an earlier build names no id, and has only its odd sequence.
    Sequence(u32),
    /// The prefix of a write id, which is the same in every attempt of the deactivation.
    Request(u64),
}

/// An immutable, hash-addressed operation: a timestamp followed by an [`Operation`], in postcard.
///
/// Any bytes are a record. One that does not decode is stored and replicated, and stops at most the
/// pool that it names, so neither a newer release nor a defective record can stall replication.
#[derive(Clone)]
pub struct Record(ThinArc<RecordHeader, u8>);

struct RecordHeader {
    id: Hash,
    index: Option<u32>,
    /// Caches the length of [`Record::get_details`], or is [`UNKNOWN_SIZE`].
    details_size: AtomicU32,
}

const UNKNOWN_SIZE: u32 = u32::MAX;

impl Record {
    pub fn new(timestamp_ms: u64, operation: &Operation) -> Self {
        let bytes = postcard::to_stdvec(&(timestamp_ms, operation));
        Self::from_bytes(&bytes.expect("every operation is serializable"))
    }

    /// Returns the record of an `Add`, a `Stage` or the `Keep` of a staging with its [`AddDetails`],
    /// of a `Retract` with its [`RetractionDetails`], or of a fork's `CreatePool` or a rollback's last
    /// `WriteSlots` with its prerequisites.
    pub fn with_details(timestamp_ms: u64, operation: &Operation, details: impl Serialize) -> Self {
        let bytes = postcard::to_stdvec(&(timestamp_ms, operation, details));
        Self::from_bytes(&bytes.expect("every operation is serializable"))
    }

    /// Returns the record with the same time and meaning, and with `attribution` instead of any other.
    pub fn with_attribution(&self, attribution: Option<Attribution>) -> Self {
        self.with_envelope(|pool_id| Operation::Attributed { pool_id, attribution })
    }

    /// Like [`Self::with_attribution`], for a write that only advances heads.
    pub fn with_duplicate_attribution(&self, attribution: Attribution) -> Self {
        let attribution = Some(attribution);
        self.with_envelope(|pool_id| Operation::AttributedDuplicate { pool_id, attribution })
    }

    fn with_envelope(&self, create_envelope: impl FnOnce(Hash) -> Operation) -> Self {
        let pool_id = self.decode_operation().and_then(|it| it.get_pool_id()).unwrap_or_default();
        let header = (self.get_timestamp_ms(), create_envelope(pool_id));
        let header = postcard::to_stdvec(&header).expect("every operation is serializable");
        Self::from_bytes(&[&header, self.get_operation_bytes()].concat())
    }

    /// Returns this part of a rollback with the digest of its target, which only the audit reads.
    pub fn with_rollback_target(&self, set_digest: Hash) -> Self {
        Self::from_bytes(&[self.as_bytes(), &set_digest.0].concat())
    }

    /// Returns `None` unless this is the result of [`Self::with_rollback_target`].
    pub fn decode_rollback_target(&self) -> Option<Hash> {
        let (Operation::WriteSlots(part), details) = self.split_operation()? else { return None };
        let decoded = postcard::from_bytes::<(Vec<crate::RollbackPrerequisite>, Hash)>(details);
        let is_rollback = derive_rollback_id(part.write_id) == part.write_id;
        decoded.ok().filter(|_| is_rollback).map(|(_, set_digest)| set_digest)
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::from_parts(Hash::hash_bytes(bytes), None, bytes)
    }

    fn from_parts(id: Hash, index: Option<u32>, bytes: &[u8]) -> Self {
        let header = RecordHeader { id, index, details_size: UNKNOWN_SIZE.into() };
        Self(ThinArc::from_header_and_slice(header, bytes))
    }

    pub fn with_index(&self, index: u32) -> Self {
        Self::from_parts(*self.get_id(), Some(index), self.as_bytes())
    }

    /// Returns the record's index in this process's [`RecordArchive`](crate::RecordArchive), if it
    /// comes from there.
    pub fn get_index(&self) -> Option<u32> {
        self.0.header.header.index
    }

    pub fn get_id(&self) -> &Hash {
        &self.0.header.header.id
    }

    /// Returns the bytes by which a removal names the records that it has observed.
    pub fn get_id_prefix(&self) -> [u8; 8] {
        self.get_id().get_prefix().to_le_bytes()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0.slice
    }

    /// Returns the writer's Unix time. It is capped, because reconciliation reserves `u64::MAX`.
    pub fn get_timestamp_ms(&self) -> u64 {
        postcard::from_bytes::<u64>(self.as_bytes()).map_or(0, |time| time.min(u64::MAX / 2))
    }

    /// Returns the key that orders conflicting records; the lowest prevails.
    pub fn get_sort_key(&self) -> (u64, Hash) {
        (self.get_timestamp_ms(), *self.get_id())
    }

    /// Returns the bytes of the operation and its details, which follow the time and any attribution.
    pub(crate) fn get_operation_bytes(&self) -> &[u8] {
        // It borrows the texts of an `Attribution`, since every decoder comes through here.
        type Header<'a> = (u32, Hash, Option<(u32, &'a [u8], bool, [Option<&'a [u8]>; 2])>);
        let Ok((_, bytes)) = postcard::take_from_bytes::<u64>(self.as_bytes()) else { return &[] };
        if !postcard::from_bytes(bytes).is_ok_and(|kind| ATTRIBUTED_KINDS.contains(&kind)) {
            return bytes;
        }
        postcard::take_from_bytes::<Header>(bytes).map_or(&[], |(_, bytes)| bytes)
    }

    /// Returns `None` for a record without attribution, and `Some(None)` if another record of its write has it.
    pub fn decode_attribution(&self) -> Option<Option<Attribution>> {
        match postcard::from_bytes::<(u64, Operation)>(self.as_bytes()) {
            Ok((
                _,
                Operation::Attributed { attribution, .. }
                | Operation::AttributedDuplicate { attribution, .. },
            )) => Some(attribution),
            _ => None,
        }
    }

    /// Returns whether the record's kind is [`Operation::AttributedDuplicate`].
    pub fn is_attributed_duplicate(&self) -> bool {
        matches!(postcard::from_bytes::<(u64, u32)>(self.as_bytes()), Ok((_, kind)) if kind == ATTRIBUTED_KINDS[1])
    }

    /// Returns the operation, and the bytes that follow it.
    fn split_operation(&self) -> Option<(Operation, &[u8])> {
        Some(match postcard::take_from_bytes(self.get_operation_bytes()).ok()? {
            (Operation::WriteUnleasedSlots(part), details) => {
                (Operation::WriteSlots(part), details)
            }
            (Operation::SetExtendedPolicy(mut write, rules), details) => {
                (write.policy.max_rate, write.policy.require) = (rules.max_rate, rules.require);
                (Operation::SetPolicy(write), details)
            }
            (Operation::PurgeObservedCreations(purge, _), details) => {
                (Operation::PurgeObserved(purge), details)
            }
            (Operation::RepeatPin(pin, _), details) => (Operation::Pin(pin), details),
            (Operation::Attributed { .. } | Operation::AttributedDuplicate { .. }, _) => {
                return None;
            }
            decoded => decoded,
        })
    }

    pub fn decode_operation(&self) -> Option<Operation> {
        self.split_operation().map(|(operation, _)| operation)
    }

    /// Returns whether the record's kind is [`Operation::WriteUnleasedSlots`].
    pub fn is_unleased(&self) -> bool {
        postcard::from_bytes(self.get_operation_bytes()) == Ok(UNLEASED_KIND)
    }

    /// Returns whether the record's kind is one of a push or a retraction, which most records are. It
    /// decodes nothing else.
    pub fn is_frequent_kind(&self) -> bool {
        postcard::from_bytes(self.get_operation_bytes())
            .is_ok_and(|kind| FREQUENT_KINDS.contains(&kind))
    }

    /// Returns the bytes that follow the operation. Only the first call decodes that, since each of the
    /// hundreds of contributions in a part of a batch needs them.
    pub(crate) fn get_details(&self) -> &[u8] {
        let cached_size = &self.0.header.header.details_size;
        if cached_size.load(Relaxed) == UNKNOWN_SIZE {
            let size = self.split_operation().map_or(0, |(_, details)| details.len());
            cached_size.store(size as u32, Relaxed);
        }
        &self.as_bytes()[self.as_bytes().len() - cached_size.load(Relaxed) as usize..]
    }

    /// Returns the write id of a `WriteSlots`, without decoding its writes.
    fn decode_write_id(&self) -> Option<Hash> {
        let (kind, _pool_id, write_id): (u32, Hash, Hash) =
            postcard::from_bytes(self.get_operation_bytes()).ok()?;
        [WRITE_SLOTS_KIND, UNLEASED_KIND].contains(&kind).then_some(write_id)
    }

    pub fn decode_details(&self) -> AddDetails {
        let decoded = postcard::from_bytes::<(Operation, AddDetails)>(self.get_operation_bytes());
        decoded.map_or_else(|_| AddDetails::default(), |(.., details)| details)
    }

    /// Returns the write id's prefix, if this `Keep` is the deactivation of a contribution that was
    /// not live.
    pub fn decode_deactivation_id(&self) -> Option<u64> {
        let decoded =
            postcard::from_bytes::<(Operation, AddDetails, u64)>(self.get_operation_bytes());
        decoded.ok().map(|(.., deactivation_id)| deactivation_id)
    }

    /// Returns the sequence of the restrictions that this `Add` or `WriteSlots` has observed for the
    /// payload that it selects. A record of an earlier release has none.
    pub fn decode_observed_sequence(&self) -> Option<u32> {
        match self.decode_write_id() {
            Some(write_id) if derive_rollback_id(write_id) == write_id => {
                return Some(ADMIN_SEQUENCE);
            }
            Some(_) => return postcard::from_bytes(self.get_details()).ok(),
            None => {}
        }
        let sequence = match self.split_operation() {
            Some((Operation::Add(_), details)) => {
                postcard::from_bytes(details).map(|(_, sequence): (AddDetails, _)| sequence)
            }
            _ => Ok(0),
        };
        sequence.ok()
    }

    /// Lists the restriction that this `RestrictActivation` sets, or those that it lifts.
    pub fn decode_restriction_ids(&self) -> Vec<RestrictionId> {
        let Ok((Operation::RestrictActivation { sequence, .. }, details)) =
            postcard::take_from_bytes::<Operation>(self.get_operation_bytes())
        else {
            return Vec::new();
        };
        match postcard::from_bytes::<(Vec<BatchPrefix>, _)>(details) {
            Ok((_, ids)) => ids,
            Err(_) => {
                Vec::from_iter(sequence.checked_sub(1).map(|it| RestrictionId::Sequence(it | 1)))
            }
        }
    }

    pub fn decode_retraction_details(&self) -> Option<RetractionDetails> {
        let decoded =
            postcard::from_bytes::<(Operation, RetractionDetails)>(self.get_operation_bytes());
        decoded.ok().map(|(.., details)| details)
    }

    pub fn decode_policy_details(&self) -> Option<PolicyDetails> {
        let decoded =
            postcard::from_bytes::<(Operation, PolicyDetails)>(self.get_operation_bytes());
        decoded.ok().map(|(.., details)| details)
    }

    pub(crate) fn decode_extended_rules(&self) -> Option<ExtendedRules> {
        match postcard::from_bytes::<Operation>(self.get_operation_bytes()) {
            Ok(Operation::SetExtendedPolicy(_, rules)) => Some(rules),
            _ => None,
        }
    }

    /// Returns `None` for a purge of the earlier kind, which counts as having observed every creation.
    pub fn decode_purged_creations(&self) -> Option<Vec<[u8; 8]>> {
        match postcard::from_bytes::<Operation>(self.get_operation_bytes()) {
            Ok(Operation::PurgeObservedCreations(_, prefixes)) => Some(prefixes),
            _ => None,
        }
    }

    /// Returns the weights of the contributions of a [`Operation::SetTransitiveAncestry`], in their order.
    pub fn decode_folded_weights(&self) -> Vec<Weight> {
        match postcard::from_bytes(self.get_operation_bytes()) {
            Ok((Operation::SetTransitiveAncestry(_), weights)) => weights,
            _ => Vec::new(),
        }
    }

    /// Returns the second field of a [`Operation::RepeatPin`].
    pub(crate) fn decode_repetition(&self) -> Option<Repetition> {
        match postcard::from_bytes::<Operation>(self.get_operation_bytes()) {
            Ok(Operation::RepeatPin(_, repetition)) => Some(repetition),
            _ => None,
        }
    }

    pub fn decode_unpinned_teams(&self) -> Option<Vec<String>> {
        let decoded = postcard::from_bytes::<(Operation, Vec<String>)>(self.get_operation_bytes());
        decoded.ok().map(|(.., teams)| teams)
    }

    /// Lists the teams whose pins this `Unpin` removes only up to an earlier revision, with that one.
    pub fn decode_earlier_unpinned_teams(&self) -> Vec<(String, u32)> {
        let decoded =
            postcard::from_bytes::<(Operation, Vec<String>, _)>(self.get_operation_bytes());
        decoded.map_or_else(|_| Vec::new(), |(.., teams)| teams)
    }

    /// Lists the batches without which this record would give a set that its writer never had.
    pub fn decode_prerequisites(&self) -> Vec<BatchPrefix> {
        let prerequisites = match postcard::take_from_bytes::<Operation>(self.get_operation_bytes())
        {
            Ok((Operation::CreatePool(_) | Operation::RestrictActivation { .. }, details)) => {
                postcard::from_bytes(details)
            }
            Ok((Operation::Retract { .. }, details)) => {
                postcard::from_bytes(details).map(|it: RetractionDetails| it.prerequisites)
            }
            _ => return Vec::new(),
        };
        prerequisites.unwrap_or_default()
    }

    /// Returns the pool id of a record of an appended kind, whether or not this release knows it.
    pub fn decode_envelope(&self) -> Option<Hash> {
        let (_, kind, pool_id) = postcard::from_bytes::<(u64, u32, Hash)>(self.as_bytes()).ok()?;
        (kind >= FIRST_ENVELOPED_KIND && pool_id != Hash::default()).then_some(pool_id)
    }

    /// Keeps in `current` the earliest record of the highest revision.
    pub(crate) fn replace_if_prevailing(&self, revision: u32, current: &mut Option<(u32, Self)>) {
        let prevails = current.as_ref().is_none_or(|(current_revision, current)| {
            (revision, current.get_sort_key()) > (*current_revision, self.get_sort_key())
        });
        if prevails {
            *current = Some((revision, self.clone()));
        }
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Self) -> bool {
        self.get_id() == other.get_id()
    }
}

impl Eq for Record {}

impl hash::Hash for Record {
    fn hash<H: hash::Hasher>(&self, state: &mut H) {
        self.get_id().hash(state);
    }
}

impl Borrow<Hash> for Record {
    fn borrow(&self) -> &Hash {
        self.get_id()
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Record({:?}, {:?})", self.get_id(), self.decode_operation())
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        if bytes.len() > MAX_ATTRIBUTED_RECORD_SIZE {
            return Err(de::Error::invalid_length(
                bytes.len(),
                &"at most MAX_ATTRIBUTED_RECORD_SIZE bytes",
            ));
        }
        Ok(Self::from_bytes(bytes))
    }
}
