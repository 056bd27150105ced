//! Requests for pins, pool files and token revocations.

use mergemesh_crdt::{Pin, PinnedVersion, PoolFiles, Revocation, RevokedTokens};
use mergemesh_protocol::WriteRequest;
use mergemesh_types::{BlobRef, ContributionSet, Hash};
use rand::{RngExt, seq::IndexedRandom};

use super::{ADMIN_TEAM, SMALL_PAYLOAD_SIZE, create_requester};
use crate::{driver::Version, world::World};

/// Few names and tokens, so that concurrent requests collide.
const NAME_COUNT: u32 = 3;
const TOKEN_COUNT: u32 = 10;
/// A contribution's id, payload hash and weight.
const MANIFEST_ENTRY_SIZE: u64 = 68;
/// Two chunks. Models are small because pins do not count towards the limit on all payloads.
const LARGE_MODEL_SIZE: u64 = 300_000;

impl World {
    pub(super) fn draw_admin_request(&mut self, pool_id: Hash) {
        let earlier_pin = self.workload.pins.choose(&mut self.rng).cloned();
        let request = match (self.rng.random_range(0..10), earlier_pin) {
            (0..2, Some(pin)) => Some(self.draw_unpin(pin)),
            (2, Some(pin)) => {
                self.send_with_duplicates(create_unpin(pin.clone()));
                let pin = Pin { revision: pin.revision + 1, ..pin };
                Some(WriteRequest::Pin {
                    contributions: self.workload.pinned_sets[&pin.set_digest].clone(),
                    pin,
                    is_digest_explicit: true,
                    request_id: None,
                    requester: create_requester(ADMIN_TEAM),
                    head: None,
                })
            }
            (3..5, _) => Some(self.draw_files(pool_id)),
            (5, _) => Some(self.draw_revocation()),
            _ => self.draw_pin(pool_id),
        };
        if let Some(WriteRequest::Pin { pin, .. }) = &request {
            self.workload.pins.push(pin.clone());
        }
        request.into_iter().for_each(|request| self.send_with_duplicates(request));
    }

    /// Returns the files of `version`, which `node` must be able to derive.
    pub(super) fn describe_version(
        &mut self,
        node: usize,
        pool_id: Hash,
        version: &Version,
    ) -> Option<PinnedVersion> {
        let (output, count) = (version.output, version.contributions.len() as u64);
        let base = self.hosts[node].process.as_ref()?.observation.ledger.get_base(&pool_id)?;
        let model = match (count, output.model_hash.get_prefix() % 2) {
            _ if version.is_faulty => return None,
            // The model of the empty set is the base, so one blob has two uses.
            (0, _) => base,
            (_, 0) => BlobRef { hash: output.model_hash, size: SMALL_PAYLOAD_SIZE },
            _ => BlobRef { hash: output.model_hash, size: LARGE_MODEL_SIZE },
        };
        let hash = Hash::hash_bytes(&output.set_digest.0);
        let manifest = BlobRef { hash, size: 1 + count * MANIFEST_ENTRY_SIZE };
        let contribution_ids = version.contributions.iter().map(|entry| entry.contribution_id);
        self.workload.manifests.insert(hash, contribution_ids.collect());
        Some(PinnedVersion { set_digest: output.set_digest, model, manifest })
    }

    /// Pins the version that a random node serves.
    fn draw_pin(&mut self, pool_id: Hash) -> Option<WriteRequest> {
        let node = self.draw_node();
        let version = self.hosts[node].process.as_ref()?.pools.get(&pool_id)?.get_served()?.clone();
        let PinnedVersion { set_digest, model, manifest } =
            self.describe_version(node, pool_id, &version)?;
        let requester = create_requester(self.draw_team());
        let pin = Pin {
            pool_id,
            name: format!("pin{}", self.rng.random_range(0..NAME_COUNT)),
            set_digest,
            revision: 0,
            model,
            manifest,
            team: requester.team.clone(),
        };
        let contributions: ContributionSet = version.contributions.iter().copied().collect();
        self.workload.pinned_sets.insert(set_digest, contributions.clone());
        let is_digest_explicit = self.draw_bool(0.8);
        Some(WriteRequest::Pin {
            pin,
            is_digest_explicit,
            requester,
            contributions,
            head: None,
            request_id: None,
        })
    }

    fn draw_unpin(&mut self, pin: Pin) -> WriteRequest {
        if self.draw_bool(0.7) {
            return create_unpin(pin);
        }
        let Pin { pool_id, name, .. } = pin;
        WriteRequest::Unpin { pool_id, name, set_digest: None, revision: None, head: None }
    }

    /// Sends one of two bundles, and sometimes the other one concurrently.
    fn draw_files(&mut self, pool_id: Hash) -> WriteRequest {
        let create_request =
            |bundle| WriteRequest::SetFiles(PoolFiles { pool_id, bundle, files: Vec::new() });
        let index = self.rng.random_range(0..2);
        if self.draw_bool(0.5) {
            self.send_with_duplicates(create_request(self.workload.bundles[1 - index]));
        }
        create_request(self.workload.bundles[index])
    }

    fn draw_revocation(&mut self) -> WriteRequest {
        let index = self.rng.random_range(0..TOKEN_COUNT);
        let tokens = if self.rng.random() {
            RevokedTokens::Token { token_id: format!("token{index}") }
        } else {
            RevokedTokens::Team { team: "team9".to_owned(), issued_before_ms: index.into() }
        };
        WriteRequest::Revoke(Revocation { tokens, revoked_by: "team0".to_owned() })
    }
}

fn create_unpin(Pin { pool_id, name, set_digest, revision, .. }: Pin) -> WriteRequest {
    WriteRequest::Unpin {
        pool_id,
        name,
        set_digest: Some(set_digest),
        revision: Some(revision),
        head: None,
    }
}
