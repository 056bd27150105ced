//! The version that this node serves for each channel.
//!
//! A node serves a channel's old version until it holds a newer one, however often the channel moves
//! meanwhile, and never goes back. After a start it begins with the newest pinned version that its disk
//! has, since an earlier one may be from a backup. A node that has none fetches the current one, and serves no earlier one meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{Channel, ChannelVersion, Pool, Pools};
use mergemesh_types::{BlobRef, Hash, PayloadId};

use crate::{Effect, context::Context};

/// The minimum sequence number of a channel without a served version. Its readers get the current
/// version, which a node can have without the pinned files, so no previous one may follow.
const CURRENT_ONLY: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct ServedChannels {
    /// By pool id: the pools that have a channel, from the catch-up on.
    pools: BTreeMap<Hash, PoolChannels>,
}

#[derive(Default)]
struct PoolChannels {
    /// By name. This node holds the files of each.
    served: BTreeMap<String, ChannelVersion>,
    /// By name, the lowest sequence number that the node may still serve.
    min_sequences: BTreeMap<String, u64>,
    /// By name, the sequence number of the current version.
    current_sequences: BTreeMap<String, u64>,
    /// The files that the records pin.
    pinned_ids: BTreeSet<PayloadId>,
}

/// Returns the newest held version that `channel` pins, from `min_sequence` on. A start has none.
fn select_version(
    channel: &Channel,
    min_sequence: Option<u64>,
    is_held: &impl Fn(&PayloadId) -> bool,
) -> Option<ChannelVersion> {
    let (_, head) = channel.get_head();
    let has_files = |candidate: &&ChannelVersion| {
        candidate.version.get_blobs().iter().all(|blob| is_held(&blob.get_payload_id()))
    };
    let is_permitted = |candidate: &&ChannelVersion| {
        **candidate == head.current || Some(candidate.sequence) >= min_sequence
    };
    head.iter_versions().filter(is_permitted).find(has_files).copied()
}

impl PoolChannels {
    fn advance_channels(
        &mut self,
        context: &mut Context,
        pool_id: Hash,
        pool: &Pool,
        is_held: &impl Fn(&PayloadId) -> bool,
    ) {
        for (name, channel) in pool.channels.iter_channels() {
            self.current_sequences.insert(name.to_owned(), channel.get_head().1.current.sequence);
            let served = self.served.get(name);
            let min_sequence = self.min_sequences.get(name).copied();
            let selected = select_version(channel, min_sequence, is_held);
            // Of the versions with one sequence number, only the current one follows another.
            let next_sequence = selected.map(|selected| selected.sequence.saturating_add(1));
            let min_sequence = min_sequence.filter(|_| served.is_some());
            self.min_sequences
                .insert(name.to_owned(), next_sequence.or(min_sequence).unwrap_or(CURRENT_ONLY));
            if let Some(version) = selected.filter(|selected| served != Some(selected)) {
                self.served.insert(name.to_owned(), version);
                context.emit_effect(Effect::ServeChannel {
                    pool_id,
                    name: name.to_owned(),
                    version,
                });
            }
        }
    }
}

impl ServedChannels {
    pub fn get_version(&self, pool_id: &Hash, name: &str) -> Option<ChannelVersion> {
        self.pools.get(pool_id)?.served.get(name).copied()
    }

    pub fn iter_versions(&self, pool_id: &Hash) -> impl Iterator<Item = &ChannelVersion> + use<'_> {
        self.pools.get(pool_id).into_iter().flat_map(|channels| channels.served.values())
    }

    /// Returns whether the blob is a file of a served version, which no record may pin any more.
    pub fn is_served(&self, payload_id: &PayloadId) -> bool {
        let mut versions = self.pools.values().flat_map(|channels| channels.served.values());
        versions.any(|served| served.version.has_blob(payload_id))
    }

    /// Applies the pool's heads. Returns the files that they newly pin, and those that they unpin.
    pub fn update_pool(
        &mut self,
        context: &mut Context,
        pool_id: Hash,
        pool: &Pool,
        is_held: impl Fn(&PayloadId) -> bool,
    ) -> (Vec<BlobRef>, Vec<PayloadId>) {
        let pinned = pool.channels.iter_channels().flat_map(|(_, channel)| channel.iter_pinned());
        let mut blobs: Vec<_> = pinned.flat_map(|(_, version)| version.get_blobs()).collect();
        if blobs.is_empty() {
            return Default::default();
        }
        let channels = self.pools.entry(pool_id).or_default();
        let payload_ids = blobs.iter().map(|blob| blob.get_payload_id()).collect();
        let before = std::mem::replace(&mut channels.pinned_ids, payload_ids);
        channels.advance_channels(context, pool_id, pool, &is_held);
        blobs.retain(|blob| !before.contains(&blob.get_payload_id()));
        (blobs, before.difference(&channels.pinned_ids).copied().collect())
    }

    /// Keeps the sequence numbers that readers got last, so that a restore moves no channel back.
    pub fn remove_pool(&mut self, pool_id: &Hash) {
        let Some(channels) = self.pools.get_mut(pool_id) else { return };
        channels.pinned_ids.clear();
        channels.min_sequences.append(&mut channels.current_sequences);
        for (name, served) in std::mem::take(&mut channels.served) {
            channels.min_sequences.insert(name, served.sequence);
        }
    }

    pub fn handle_blob_held(
        &mut self,
        context: &mut Context,
        pools: &Pools,
        payload_id: &PayloadId,
        is_held: impl Fn(&PayloadId) -> bool,
    ) {
        for (pool_id, channels) in &mut self.pools {
            let pool = pools.get_pool(pool_id).filter(|_| channels.pinned_ids.contains(payload_id));
            if let Some(pool) = pool {
                channels.advance_channels(context, *pool_id, pool, &is_held);
            }
        }
    }

    pub fn handle_blob_lost(&mut self, payload_id: &PayloadId) {
        for channels in self.pools.values_mut() {
            let lost = channels.served.extract_if(.., |_, it| it.version.has_blob(payload_id));
            channels.min_sequences.extend(lost.map(|(name, _)| (name, CURRENT_ONLY)));
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{Operation, PinnedVersion, Record};

    use super::*;
    use crate::Now;

    const POOL_ID: Hash = Hash([9; 32]);

    /// Version `n` has one file, whose hash has the byte `n`.
    struct Fixture {
        context: Context,
        pools: Pools,
        channels: ServedChannels,
        held: BTreeSet<PayloadId>,
    }

    impl Fixture {
        fn new() -> Self {
            let (context, pools) = (Context::new(0, Now::default()), Pools::default());
            Self { context, pools, channels: ServedChannels::default(), held: BTreeSet::new() }
        }

        /// Returns the versions that the promotion unpins.
        fn promote_version(&mut self, byte: u8) -> Vec<u8> {
            let blob = BlobRef { hash: Hash([byte; 32]), size: 1 };
            let version = PinnedVersion { set_digest: blob.hash, model: blob, manifest: blob };
            let pool = self.pools.get_pool(&POOL_ID).cloned().unwrap_or_default();
            let promotion = pool.channels.create_promotion(POOL_ID, "a", "a", blob.hash, version);
            self.pools.apply(&Record::new(0, &Operation::Promote(promotion)));
            self.update_pool()
        }

        fn update_pool(&mut self) -> Vec<u8> {
            let (pool, is_held) =
                (self.pools.get_pool(&POOL_ID), |payload_id: &_| self.held.contains(payload_id));
            let (_, unpinned) =
                self.channels.update_pool(&mut self.context, POOL_ID, pool.unwrap(), is_held);
            unpinned.iter().map(|payload_id| payload_id.0.0[0]).collect()
        }

        fn hold_version(&mut self, byte: u8) -> Option<u8> {
            let payload_id = PayloadId(Hash([byte; 32]));
            self.held.insert(payload_id);
            let is_held = |payload_id: &_| self.held.contains(payload_id);
            self.channels.handle_blob_held(&mut self.context, &self.pools, &payload_id, is_held);
            self.get_served()
        }

        fn get_served(&self) -> Option<u8> {
            self.channels.get_version(&POOL_ID, "a").map(|served| served.version.set_digest.0[0])
        }
    }

    #[test]
    fn serves_the_old_version_until_it_holds_a_newer_one() {
        let mut fixture = Fixture::new();
        fixture.promote_version(1);
        assert_eq!((fixture.get_served(), fixture.hold_version(1)), (None, Some(1)));
        assert_eq!([2, 3, 4].map(|byte| fixture.promote_version(byte)), [vec![], vec![], vec![1]]);
        assert!(
            fixture.get_served() == Some(1)
                && fixture.channels.is_served(&PayloadId(Hash([1; 32])))
        );
        assert_eq!([3, 2, 4].map(|byte| fixture.hold_version(byte)), [Some(3), Some(3), Some(4)]);
        assert!(!fixture.channels.is_served(&PayloadId(Hash([1; 32]))));
        fixture.promote_version(3);
        assert_eq!(fixture.get_served(), Some(3));
    }

    #[test]
    fn serves_only_a_pinned_version_from_its_disk_after_a_start() {
        for (move_count, expected) in [(1, Some(1)), (2, Some(1)), (3, None), (5, None)] {
            let mut fixture = Fixture::new();
            fixture.promote_version(1);
            fixture.hold_version(1);
            (2..2 + move_count).for_each(|byte| _ = fixture.promote_version(byte));
            fixture.channels = ServedChannels::default();
            fixture.update_pool();
            assert_eq!(
                (fixture.get_served(), fixture.hold_version(1 + move_count)),
                (expected, Some(1 + move_count))
            );
        }
    }

    #[test]
    fn fetches_no_previous_version_into_service_after_a_start_or_a_loss() {
        let mut fixture = Fixture::new();
        fixture.promote_version(1);
        fixture.promote_version(2);
        assert_eq!((fixture.hold_version(1), fixture.hold_version(2)), (None, Some(2)));
        fixture.held.remove(&PayloadId(Hash([2; 32])));
        fixture.channels.handle_blob_lost(&PayloadId(Hash([2; 32])));
        assert_eq!((fixture.hold_version(1), fixture.hold_version(2)), (None, Some(2)));
    }

    #[test]
    fn serves_no_skipped_version_after_a_loss_during_a_move() {
        let mut fixture = Fixture::new();
        fixture.promote_version(1);
        fixture.hold_version(1);
        fixture.promote_version(2);
        fixture.promote_version(3);
        fixture.held.remove(&PayloadId(Hash([1; 32])));
        fixture.channels.handle_blob_lost(&PayloadId(Hash([1; 32])));
        assert_eq!((fixture.hold_version(2), fixture.hold_version(3)), (None, Some(3)));
    }

    #[test]
    fn serves_no_earlier_version_after_a_restore_of_the_pool() {
        let mut fixture = Fixture::new();
        fixture.promote_version(1);
        fixture.promote_version(2);
        assert_eq!(fixture.hold_version(1), None);
        fixture.channels.remove_pool(&POOL_ID);
        fixture.update_pool();
        assert_eq!((fixture.get_served(), fixture.hold_version(2)), (None, Some(2)));
        fixture.channels.remove_pool(&POOL_ID);
        fixture.held.remove(&PayloadId(Hash([2; 32])));
        fixture.update_pool();
        assert_eq!((fixture.get_served(), fixture.hold_version(2)), (None, Some(2)));
    }

    #[test]
    fn serves_the_version_that_was_current_at_the_deletion_after_a_restore_and_a_move() {
        let mut fixture = Fixture::new();
        fixture.promote_version(1);
        fixture.channels.remove_pool(&POOL_ID);
        assert_eq!(fixture.hold_version(1), None);
        fixture.promote_version(2);
        assert_eq!((fixture.get_served(), fixture.hold_version(2)), (Some(1), Some(2)));
    }

    #[test]
    fn serves_no_version_that_returns_after_a_restore_and_a_move() {
        let mut fixture = Fixture::new();
        fixture.promote_version(1);
        fixture.hold_version(1);
        fixture.channels.remove_pool(&POOL_ID);
        fixture.held.clear();
        fixture.update_pool();
        fixture.promote_version(2);
        assert_eq!((fixture.hold_version(1), fixture.hold_version(2)), (None, Some(2)));
    }
}
