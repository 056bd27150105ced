//! The start of a container, which a node checks before it stores any frame.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use mergemesh_merge::Density;
use mergemesh_tensor::{Layout, MAX_HEADER_SIZE, PayloadError};
use mergemesh_types::{BlobRef, Hash};
use parking_lot::Mutex;

/// The count of bytes that [`is_encoded`] needs.
pub const MAGIC_SIZE: usize = 8;

/// As a safetensors file's header length, this is far past the limit.
pub(super) const MAGIC: [u8; MAGIC_SIZE] = *b"\x89MMESH\r\n";
/// By version from 1 on. The magic, the version, the canonical header's size, the canonical size and
/// the base's hash; from version 2 on, the trim's density; and from version 3 on, the reference payload.
pub(super) const PREFIX_SIZES: [usize; VERSIONS.len()] = [56, 64, 104];
const VERSIONS: [Version; 3] = [Version::V1, Version::V2, Version::V3];

/// The format of a container.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) enum Version {
    V1 = 1,
    /// Each section and each frame has a prefix.
    V2,
    /// Frames have less overhead, and may refer to a reference payload.
    V3,
}

/// Returns whether the bytes that start with `prefix` are an encoded payload.
pub fn is_encoded(prefix: &[u8]) -> bool {
    prefix.starts_with(&MAGIC)
}

/// Most deltas of a pool have the same header, and a merge has many of them open at once.
fn parse_shared_layout(
    header: &[u8],
    size: u64,
    base: Option<&Layout>,
) -> Result<Arc<Layout>, PayloadError> {
    static LAYOUTS: Mutex<BTreeMap<(Hash, u64), Weak<Layout>>> = Mutex::new(BTreeMap::new());
    let key = (Hash::hash_bytes(header), size);
    if let Some(layout) = LAYOUTS.lock().get(&key).and_then(Weak::upgrade) {
        return Ok(layout);
    }
    let layout = Arc::new(Layout::parse_with_base(header, size, base)?);
    let mut layouts = LAYOUTS.lock();
    // Removing the dropped ones only at these lengths takes constant time on average.
    if layouts.len().is_power_of_two() {
        layouts.retain(|_, layout| layout.strong_count() > 0);
    }
    layouts.insert(key, Arc::downgrade(&layout));
    Ok(layout)
}

/// What the first bytes of an encoded payload say.
#[derive(Clone, Debug, PartialEq)]
pub struct Header {
    /// Of the canonical form.
    pub layout: Arc<Layout>,
    /// The base that the encoder had. [`crate::Container::get_base_hash`] says whether it was used.
    pub base_hash: Option<Hash>,
    /// The density of `ties` in the payload's pool. It only tells which trims are worth finding.
    pub trim_density: Option<Density>,
    /// The reference payload that the encoder had. [`crate::Container::get_reference`] says whether it
    /// was used.
    pub reference: Option<BlobRef>,
    pub(crate) version: Version,
}

impl Header {
    /// Returns whether this is container 3, which only a finalized fleet may store.
    pub fn needs_finalized_fleet(&self) -> bool {
        self.version == Version::V3
    }

    /// Fails unless each tensor is one that a delta of `base` may have.
    pub fn match_base(&self, base: &Layout) -> Result<(), PayloadError> {
        let mut tensors = self.layout.get_tensors().iter();
        tensors.try_for_each(|tensor| base.match_delta_tensor(tensor).map(drop))
    }

    /// Returns the size of the header that starts with `prefix`, or `None` if that is too short.
    pub fn parse_size(prefix: &[u8]) -> Result<Option<usize>, PayloadError> {
        let Some(prefix) = prefix.first_chunk::<16>() else { return Ok(None) };
        let [version, size] = [2, 3].map(|index| u32::from_le_bytes(prefix.as_chunks().0[index]));
        let cause = if !is_encoded(prefix) {
            "it does not start with the magic number".to_owned()
        } else if !(1..=VERSIONS.len()).contains(&(version as usize)) {
            format!("its format version is {version}; this program reads 1 to {}", VERSIONS.len())
        } else if u64::from(size) > MAX_HEADER_SIZE + 8 {
            return Err(PayloadError::HeaderTooLarge { size: size.into() });
        } else {
            return Ok(Some(PREFIX_SIZES[version as usize - 1] + size as usize));
        };
        Err(PayloadError::MalformedEncoding(cause))
    }

    /// Parses the first bytes of an encoded payload, or returns `None` if it needs more of them.
    pub fn parse_prefix(prefix: &[u8]) -> Result<Option<Self>, PayloadError> {
        Self::parse_prefix_with_base(prefix, None)
    }

    /// Like [`Self::parse_prefix`], with the limit of [`Layout::parse_with_base`].
    pub fn parse_prefix_with_base(
        prefix: &[u8],
        base: Option<&Layout>,
    ) -> Result<Option<Self>, PayloadError> {
        let Some(header) = Self::parse_size(prefix)?.and_then(|size| prefix.get(..size)) else {
            return Ok(None);
        };
        let canonical_size = u64::from_le_bytes(header.as_chunks().0[2]);
        let base_hash = Hash(header[24..].as_chunks().0[0]);
        let version = usize::from(header[MAGIC_SIZE]);
        let (fields, canonical_header) = header.split_at(PREFIX_SIZES[version - 1]);
        let reference = fields.get(PREFIX_SIZES[1]..).and_then(<[u8]>::split_first_chunk);
        let reference = reference.map(|(&hash, size)| BlobRef {
            hash: Hash(hash),
            size: u64::from_le_bytes(size.as_chunks().0[0]),
        });
        let reference = reference.filter(|reference| reference.hash != Hash::default());
        if let Some(BlobRef { hash, .. }) = reference.filter(|_| base_hash == Hash::default()) {
            let cause = format!("it names the reference payload {hash}, but no base");
            return Err(PayloadError::MalformedEncoding(cause));
        }
        Ok(Some(Self {
            layout: parse_shared_layout(canonical_header, canonical_size, base)?,
            base_hash: (base_hash != Hash::default()).then_some(base_hash),
            trim_density: fields.get(PREFIX_SIZES[0]).copied().and_then(Density::from_percent),
            reference,
            version: VERSIONS[version - 1],
        }))
    }

    pub(super) fn serialize_header(&self) -> Vec<u8> {
        let canonical_header = self.layout.get_header();
        let reference = self.reference.unwrap_or(BlobRef { hash: Hash::default(), size: 0 });
        let fields: [&[u8]; _] = [
            &MAGIC,
            &(self.version as u32).to_le_bytes(),
            &(canonical_header.len() as u32).to_le_bytes(),
            &self.layout.get_size().to_le_bytes(),
            &self.base_hash.unwrap_or_default().0,
            &u64::from(self.trim_density.map_or(0, Density::get_percent)).to_le_bytes(),
            &reference.hash.0,
            &reference.size.to_le_bytes(),
        ];
        [&fields.concat()[..PREFIX_SIZES[self.version as usize - 1]], canonical_header].concat()
    }
}
