//! The versions that a pool's pins and channels keep.

use mergemesh_types::Hash;

use crate::{PinOwner, PinnedVersion, Pool, Record};

impl Pool {
    fn iter_channel_versions(
        &self,
    ) -> impl Iterator<Item = (&Record, PinOwner<'_>, PinnedVersion)> {
        self.channels.iter_channels().flat_map(|(name, channel)| {
            channel
                .iter_pinned()
                .map(|(record, version)| (record, PinOwner::Channel(name), version))
        })
    }

    /// Iterates over the versions of the pins and the channels, each with the record that pins it.
    pub fn iter_pinned(&self) -> impl Iterator<Item = (&Record, PinOwner<'_>, PinnedVersion)> {
        (self.pins.iter_live_records())
            .map(|(record, pin)| (record, PinOwner::Pin(&pin.name), pin.get_version()))
            .chain(self.iter_channel_versions())
    }

    /// Returns whether the blob is the model or the manifest of a pin or a channel.
    pub fn is_pinned(&self, blob_hash: &Hash) -> bool {
        self.pins.is_referenced(blob_hash)
            || self.iter_channel_versions().any(|(.., version)| version.has_blob(blob_hash))
    }

    /// Like [`Self::is_pinned`], but without the channels' previous versions, which no command unpins.
    pub fn is_pinned_as_current(&self, blob_hash: &Hash) -> bool {
        let mut promotions = (self.channels.iter_channels())
            .flat_map(|(_, channel)| channel.iter_conflicts().chain([channel.get_head()]));
        self.pins.is_referenced(blob_hash)
            || promotions.any(|(_, promotion)| promotion.current.version.has_blob(blob_hash))
    }
}
