//! The commit of the Hub protocol. Clients cache files by commit, so it covers every file.

use std::fmt;

use mergemesh_api::FileEntry;
use mergemesh_types::Hash;

const PREFIX_LENGTH: usize = 16;
const CHECKSUM_LENGTH: usize = 24;

/// 40 hex characters: the start of a set digest, then a hash of that digest and the pool's files.
#[derive(PartialEq, Eq)]
pub(super) struct Commit(String);

impl Commit {
    pub fn new(set_digest: Hash, files: &[FileEntry]) -> Self {
        let listing = files.iter().map(|file| format!("{} {}\n", file.hash, file.name));
        let checksum = Hash::hash_parts(&[&set_digest.0, listing.collect::<String>().as_bytes()]);
        Self(format!("{set_digest:.PREFIX_LENGTH$}{checksum:.CHECKSUM_LENGTH$}"))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let is_valid = text.len() == PREFIX_LENGTH + CHECKSUM_LENGTH
            && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
        is_valid.then(|| Self(text.to_owned()))
    }

    /// Returns [`Hash::get_prefix`] of the set digest.
    pub fn get_digest_prefix(&self) -> u64 {
        u64::from_str_radix(&self.0[..PREFIX_LENGTH], 16).expect("a commit is hex").swap_bytes()
    }
}

impl fmt::Display for Commit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
