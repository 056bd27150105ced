//! The manifest of a backup, and the names of its objects.

use std::{collections::BTreeSet, fmt};

use anyhow::{Result, bail};
use mergemesh_store::KeyHistory;
use mergemesh_types::{Hash, StoredBlob};
use serde::{Deserialize, Serialize};

const HEADER_START: &[u8] = b"mergemesh backup, format ";
const FORMAT_1_HEADER: &[u8] = b"mergemesh backup, format 1\n";
const HEADER: &[u8] = b"mergemesh backup, format 2\n";

/// No two runs write the same name, so a late write or deletion affects no later backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectName {
    /// That of the manifest for which the object was written. It is 0 for an object of format 1.
    pub generation: u64,
    pub hash: Hash,
    pub writer_id: u32,
}

impl ObjectName {
    fn for_format_1(hash: Hash) -> Self {
        Self { generation: 0, hash, writer_id: 0 }
    }

    pub fn parse_name(text: &str) -> Option<Self> {
        let name = match text.split('.').collect::<Vec<_>>()[..] {
            [hash] => Self::for_format_1(hash.parse().ok()?),
            [hash, generation, writer_id] => Self {
                generation: generation.parse().ok()?,
                hash: hash.parse().ok()?,
                writer_id: u32::from_str_radix(writer_id, 16).ok()?,
            },
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self { generation: 0, hash, .. } => write!(formatter, "{hash}"),
            Self { generation, hash, writer_id } => {
                write!(formatter, "{hash}.{generation}.{writer_id:08x}")
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobObject {
    pub blob: StoredBlob,
    pub name: ObjectName,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Exceeds that of every earlier manifest of the location.
    pub generation: u64,
    pub created_at: String,
    pub key_history: KeyHistory,
    pub record_count: usize,
    pub record_segments: Vec<ObjectName>,
    /// One for each payload.
    pub objects: Vec<BlobObject>,
    /// The files of folds and of channels' earlier versions that the node lacked. No later run waits for them.
    pub omitted_payloads: BTreeSet<Hash>,
    /// The id and the revision of each purged pool that `--prune-deleted-pools` has removed.
    pub pruned_pools: BTreeSet<(Hash, u32)>,
    /// The objects of format 1 that await their deletion. Their names don't show who wrote them.
    pub obsolete_names: BTreeSet<ObjectName>,
}

/// The creation time, the key fingerprints, the record count, the record segments and the blobs.
type Format1Manifest = (String, Vec<String>, usize, Vec<Hash>, Vec<StoredBlob>);

fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (Hash::hash_bytes(content).0 == *checksum).then_some(content)
}

/// Returns whether `bytes` may be what is left of a manifest, and not a file of another program.
pub fn resembles_manifest(bytes: &[u8]) -> bool {
    bytes.starts_with(HEADER_START) || HEADER_START.starts_with(bytes)
}

impl Manifest {
    pub fn encode(&self) -> Result<Vec<u8>> {
        let content = [HEADER, &postcard::to_stdvec(self)?].concat();
        Ok([&content[..], &Hash::hash_bytes(&content).0].concat())
    }

    /// Returns `None` unless `bytes` match their checksum.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>> {
        if let Some(content) = strip_checksum(bytes) {
            let Some(body) = content.strip_prefix(HEADER) else {
                bail!("`manifest` has a backup format above 2; use the release that wrote it");
            };
            return Ok(Some(postcard::from_bytes(body)?));
        }
        // The checksum of format 1 omits the header.
        let Some(body) = bytes.get(FORMAT_1_HEADER.len()..).and_then(strip_checksum) else {
            return Ok(None);
        };
        let (created_at, fingerprints, record_count, segment_hashes, blobs): Format1Manifest =
            postcard::from_bytes(body)?;
        let create_object = |blob| BlobObject { blob, name: ObjectName::for_format_1(blob.hash) };
        Ok(Some(Self {
            created_at,
            key_history: KeyHistory::from_fingerprints(fingerprints),
            record_count,
            record_segments: segment_hashes.into_iter().map(ObjectName::for_format_1).collect(),
            objects: blobs.into_iter().map(create_object).collect(),
            ..Self::default()
        }))
    }

    /// Iterates over the objects of the blobs and the records.
    pub fn iter_names(&self) -> impl Iterator<Item = ObjectName> {
        self.objects.iter().map(|object| object.name).chain(self.record_segments.iter().copied())
    }

    pub fn iter_blobs(&self) -> impl Iterator<Item = StoredBlob> {
        self.objects.iter().map(|object| object.blob)
    }

    /// Returns whether no manifest from this one on can name the object, unless this one does.
    pub fn may_delete_object(&self, name: &ObjectName) -> bool {
        (1..=self.generation).contains(&name.generation) || self.obsolete_names.contains(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_any_flipped_bit_for_damage_and_refuses_a_later_format() {
        let manifest = Manifest { generation: 3, ..Manifest::default() };
        let bytes = manifest.encode().unwrap();
        assert_eq!(Manifest::decode(&bytes).unwrap(), Some(manifest));
        for index in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[index / 8] ^= 1 << (index % 8);
            assert_eq!(Manifest::decode(&damaged).unwrap(), None);
        }
        let content = b"mergemesh backup, format 3\n";
        let error = Manifest::decode(&[&content[..], &Hash::hash_bytes(content).0].concat());
        assert!(error.unwrap_err().to_string().contains("above 2"));
    }
}
