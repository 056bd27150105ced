//! The first bytes on a connection, by which two nodes agree on a wire version.
//!
//! A greeting is `MMSH`, the sender's highest version and the length of the body, each 4 bytes. The
//! body is a [`Greeting`], from version 2 on the sender's lowest version, and from version 6 on the
//! name of its release, in postcard.
//! Later versions may only append to the body, so that any two releases can name each other's range.

use std::{io, ops::RangeInclusive, sync::Arc};

use mergemesh_protocol::Identity;
use serde::{Deserialize, Serialize};

use super::connection::Lane;

const MAGIC: [u8; 4] = *b"MMSH";
const HEADER_SIZE: usize = 12;
const MAX_BODY_SIZE: usize = 1024;

pub(super) type WireVersions = RangeInclusive<u32>;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Greeting {
    pub identity: Identity,
    /// The dialer's lane, and the nonce that pairs its two connections.
    pub lane: Option<(Lane, u64)>,
    /// It follows the lowest version.
    #[serde(skip)]
    pub release_name: Arc<str>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "it speaks wire protocol versions {} to {}, and this node {} to {}; upgrade the older of the two",
    .peer_versions.start(), .peer_versions.end(), .own_versions.start(), .own_versions.end()
)]
struct VersionMismatch {
    peer: Identity,
    peer_versions: WireVersions,
    own_versions: WireVersions,
}

/// Returns the peer that caused `error` by speaking only versions below this node's.
pub(super) fn find_outdated_peer(error: &io::Error) -> Option<&Identity> {
    let mismatch = error.get_ref()?.downcast_ref::<VersionMismatch>()?;
    (mismatch.peer_versions.end() < mismatch.own_versions.start()).then_some(&mismatch.peer)
}

pub(super) fn encode_greeting(greeting: &Greeting, versions: &WireVersions) -> io::Result<Vec<u8>> {
    let body = postcard::to_stdvec(&(greeting, versions.start(), &greeting.release_name));
    let body = body.map_err(io::Error::other)?;
    let (version, size) = (versions.end().to_le_bytes(), (body.len() as u32).to_le_bytes());
    Ok([&MAGIC[..], &version, &size, &body].concat())
}

/// Removes the greeting from the start of `received`, and returns it with the highest version that
/// both nodes speak. Returns `None` if it is incomplete.
pub(super) fn take_greeting(
    received: &mut Vec<u8>,
    own_versions: &WireVersions,
) -> io::Result<Option<(Greeting, u32)>> {
    let [magic, version, size, ..] = *received.as_chunks().0 else { return Ok(None) };
    if magic != MAGIC {
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, "it is not a mergemesh node"));
    }
    let end = HEADER_SIZE + MAX_BODY_SIZE.min(u32::from_le_bytes(size) as usize);
    let Some(body) = received.get(HEADER_SIZE..end) else { return Ok(None) };
    let (mut greeting, rest): (Greeting, _) =
        postcard::take_from_bytes(body).map_err(io::Error::other)?;
    let highest_version = u32::from_le_bytes(version);
    let (lowest_version, rest) = postcard::take_from_bytes(rest).unwrap_or((highest_version, rest));
    let peer_versions = lowest_version..=highest_version;
    let version = highest_version.min(*own_versions.end());
    if !peer_versions.contains(&version) || !own_versions.contains(&version) {
        let (peer, own_versions) = (greeting.identity, own_versions.clone());
        let mismatch = VersionMismatch { peer, peer_versions, own_versions };
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, mismatch));
    }
    greeting.release_name = postcard::from_bytes(rest).map_err(io::Error::other)?;
    received.drain(..end);
    Ok(Some((greeting, version)))
}

#[cfg(test)]
mod tests {
    use mergemesh_types::Hash;

    use super::*;

    fn create_greeting() -> Greeting {
        let identity =
            Identity { node_id: Hash([1; 32]), address: "a:1".into(), region: "r".into() };
        Greeting { identity, lane: Some((Lane::Bulk, 7)), release_name: "1.2.3".into() }
    }

    fn negotiate_version(own: &WireVersions, peer: &WireVersions) -> io::Result<u32> {
        let mut received = encode_greeting(&create_greeting(), peer)?;
        Ok(take_greeting(&mut received, own)?.unwrap().1)
    }

    #[test]
    fn both_sides_select_the_highest_common_version() {
        for (left, right, expected) in [(2..=2, 2..=2, 2), (2..=2, 2..=5, 2), (2..=4, 3..=5, 4)] {
            assert_eq!(negotiate_version(&left, &right).unwrap(), expected);
            assert_eq!(negotiate_version(&right, &left).unwrap(), expected);
        }
    }

    #[test]
    fn identifies_a_peer_of_version_5_whose_greeting_has_no_release_name() {
        let mut received =
            [&b"MMSH\x05\0\0\0\x2a\0\0\0"[..], &[1; 32], b"\x03a:1\x01r\x01\x01\x07\x05"].concat();
        let error = take_greeting(&mut received, &(6..=7)).unwrap_err();
        assert_eq!(find_outdated_peer(&error), Some(&create_greeting().identity));
    }

    #[test]
    fn names_both_ranges_if_they_are_disjoint() {
        let error = negotiate_version(&(2..=3), &(4..=6)).unwrap_err();
        assert!(error.to_string().contains("versions 4 to 6, and this node 2 to 3"), "{error}");
        assert_eq!(find_outdated_peer(&error), None);
        let error = negotiate_version(&(4..=6), &(2..=3)).unwrap_err();
        assert_eq!(find_outdated_peer(&error), Some(&create_greeting().identity));
    }

    #[test]
    fn identifies_a_peer_that_speaks_version_1() {
        let mut received =
            [&b"MMSH\x01\0\0\0\x29\0\0\0"[..], &[1; 32], b"\x03a:1\x01r\x01\x01\x07"].concat();
        let error = take_greeting(&mut received, &(2..=2)).unwrap_err();
        assert_eq!(find_outdated_peer(&error), Some(&create_greeting().identity));
    }

    #[test]
    fn skips_later_fields_and_keeps_the_bytes_after_the_greeting() {
        let mut received = encode_greeting(&create_greeting(), &(2..=3)).unwrap();
        received[8] += 1;
        assert_eq!(take_greeting(&mut received, &(2..=2)).unwrap(), None);
        received.extend([9, 5]);
        assert_eq!(take_greeting(&mut received, &(2..=2)).unwrap(), Some((create_greeting(), 2)));
        assert_eq!(received, [5]);
    }
}
