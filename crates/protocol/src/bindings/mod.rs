//! Lets a node hold an encoded payload that two other nodes have decoded.
//!
//! A node that has decoded a blob and matched its payload's hash floods a [`Binding`]. Nodes merge the
//! verifier ids of equal bindings, and forward one only while it gains something: a blob costs each link
//! two small messages and one summary, however many nodes decode it. A node that missed the flood asks a
//! holder, which answers from its disk. Bindings are a cache, since a node without one decodes.

mod entry;
mod tuning;

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_types::{BlobFile, Hash, StoredBlob};
use rand::seq::IndexedRandom;

pub use self::tuning::MIN_BOUND_PAYLOAD_SIZE;
pub(crate) use self::tuning::{BINDING_TIMEOUT, RETRY_PEER_COUNT};
use self::{
    entry::{Claim, Entry},
    tuning::{FLOOD_RETENTION, MAX_BLOB_COUNT, MAX_SUMMARY_SIZE, MAX_TOTAL_SUMMARY_SIZE},
};
use crate::{
    Effect, LinkId, Message,
    context::Context,
    peers::Links,
    wire::{Binding, BindingRequest, SummaryBytes},
};

/// What a driver stores beside a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBinding {
    pub binding: Binding,
    /// Whether this node has decoded the blob itself.
    pub is_decoded: bool,
}

/// What the bindings of a blob show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Unknown,
    /// Two node ids agree, and none disagrees.
    Confirmed,
    /// Only this node's own decoding can decide.
    Contradicted,
    /// This node has decoded the blob.
    Decoded,
}

#[derive(Default)]
pub(crate) struct Bindings {
    entries: BTreeMap<StoredBlob, Entry>,
    summary_size: usize,
}

/// Returns whether the blob is encoded, and large enough for a binding.
pub fn is_bindable(blob: &StoredBlob) -> bool {
    !blob.is_canonical() && blob.get_payload().size >= MIN_BOUND_PAYLOAD_SIZE
}

/// What other components may read.
impl Bindings {
    pub fn get_verdict(&self, blob: &StoredBlob) -> Verdict {
        self.entries.get(blob).map_or(Verdict::Unknown, Entry::get_verdict)
    }

    fn iter_claims(&self, blob: &StoredBlob) -> impl Iterator<Item = &Claim> {
        self.entries.get(blob).into_iter().flat_map(|entry| &entry.claims)
    }

    /// Asks `peer_count` random ones of `peers` for the blob's bindings.
    pub fn request_binding(
        &self,
        context: &mut Context,
        links: &Links,
        blob: StoredBlob,
        peers: &[LinkId],
        peer_count: usize,
    ) {
        let known = self.iter_claims(&blob).find(|claim| claim.binding.summary.is_some());
        let request = BindingRequest { blob, known_hash: known.map(|it| it.binding.summary_hash) };
        for link in Vec::from_iter(peers.sample(&mut context.rng, peer_count).copied()) {
            links.send_message(context, link, Message::BindingRequest(request.into()));
        }
    }

    /// Answers from memory, and unless that is enough also from the disk. `file` is the held one.
    pub fn answer_request(
        &self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        request: BindingRequest,
        file: Option<BlobFile>,
    ) {
        for claim in self.iter_claims(&request.blob) {
            links.send_message(context, link, request.create_answer(claim.binding.clone()));
        }
        if let Some(file) = file.filter(|file| file.blob == request.blob)
            && !self.iter_claims(&request.blob).any(Claim::is_confirmed)
        {
            context.emit_effect(Effect::LoadBinding { file, requester: Some((link, request)) });
        }
    }
}

impl Bindings {
    /// Merges `binding` into its claim. Only this node's own results may exceed the limits.
    fn add_binding(&mut self, context: &mut Context, mut binding: Binding, is_own: bool) {
        let (blob, previous_verdict) = (binding.blob, self.get_verdict(&binding.blob));
        let is_full = self.entries.len() >= MAX_BLOB_COUNT && !self.entries.contains_key(&blob);
        if binding.verifier_ids.is_empty() || is_full && !is_own {
            return;
        }
        binding.summary.take_if(|summary| {
            summary.0.len() > MAX_SUMMARY_SIZE
                || self.summary_size + summary.0.len() > MAX_TOTAL_SUMMARY_SIZE && !is_own
        });
        let entry = self.entries.entry(blob).or_default();
        let is_first = entry.claims.is_empty();
        entry.is_refuted &= !is_own;
        let Some((claim, is_new)) = entry.find_or_add_claim(&binding, is_own) else { return };
        self.summary_size -= claim.get_summary_size();
        claim.merge_binding(binding);
        claim.is_own |= is_own;
        self.summary_size += claim.get_summary_size();
        if is_new && !is_first {
            let claims = Vec::from_iter(
                entry.claims.iter().map(|it| (it.binding.summary_hash, &it.binding.verifier_ids)),
            );
            tracing::error!(payload_hash = %blob.get_payload_id(), ?claims, ?previous_verdict,
                "nodes computed different summaries of one payload; each claim has a summary hash and its node ids");
            context.counters.binding_conflicts += 1;
        }
    }

    fn flood_claims(
        &mut self,
        context: &mut Context,
        links: &Links,
        source: LinkId,
        blob: &StoredBlob,
    ) {
        let Some(entry) = self.entries.get_mut(blob) else { return };
        for binding in entry.claims.iter_mut().filter_map(Claim::poll_flood) {
            entry.expiry = context.now + FLOOD_RETENTION;
            let message = Message::Binding { binding: Box::new(binding), is_flooded: true };
            links.broadcast_message(context, source, &message);
        }
    }

    pub fn handle_binding(
        &mut self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        binding: Binding,
        is_flooded: bool,
    ) {
        let (blob, sent_ids) = (binding.blob, binding.verifier_ids.clone());
        self.add_binding(context, binding, false);
        if is_flooded {
            // The sender needs the result too, if this node knows of another verifier.
            let is_sent =
                |claim: &Claim| claim.binding.verifier_ids.iter().all(|id| sent_ids.contains(id));
            let source = if self.iter_claims(&blob).all(is_sent) { link } else { LinkId::LOCAL };
            self.flood_claims(context, links, source, &blob);
        }
    }

    /// Adds the result of this node's decoding, and floods it unless it repeats a confirmed binding.
    pub fn add_own_summary(
        &mut self,
        context: &mut Context,
        links: &Links,
        node_id: Hash,
        blob: StoredBlob,
        summary: SummaryBytes,
    ) {
        let summary_hash = summary.compute_hash();
        let is_known = self
            .iter_claims(&blob)
            .any(|it| it.is_confirmed() && it.binding.summary_hash == summary_hash);
        let (verifier_ids, summary) = (vec![node_id], Some(Arc::new(summary)));
        self.add_binding(context, Binding { blob, summary_hash, verifier_ids, summary }, true);
        // The file may be held only after an fsync.
        self.entries.entry(blob).and_modify(|entry| entry.expiry = context.now + FLOOD_RETENTION);
        if !is_known {
            self.flood_claims(context, links, LinkId::LOCAL, &blob);
        }
    }

    /// Adds a binding from this node's disk.
    pub fn restore_binding(&mut self, context: &mut Context, stored: StoredBinding) {
        self.add_binding(context, stored.binding, stored.is_decoded);
    }

    /// Notes that this node could not decode the blob to its payload, so that no binding is trusted.
    pub fn refute_blob(&mut self, context: &mut Context, blob: &StoredBlob) {
        let Some(entry) = self.entries.get_mut(blob) else { return };
        entry.expiry = context.now + FLOOD_RETENTION;
        if !std::mem::replace(&mut entry.is_refuted, true) {
            tracing::error!(payload_hash = %blob.get_payload_id(), "this node's decoding contradicts a binding");
            context.counters.binding_conflicts += 1;
        }
    }

    /// Stores the binding of the held `file`, if it has changed.
    pub fn save_binding(&mut self, context: &mut Context, file: BlobFile, is_decoded: bool) {
        let stored = self.entries.get_mut(&file.blob).and_then(|it| it.poll_save(file, is_decoded));
        context.emit_effects(stored.map(|stored| Effect::SaveBinding { file, stored }));
    }

    /// Forgets the bindings whose flood is over, unless a file `is_waiting` for them.
    pub fn expire_bindings(&mut self, context: &Context, is_waiting: impl Fn(&StoredBlob) -> bool) {
        let is_expired =
            |blob: &StoredBlob, entry: &mut Entry| context.now >= entry.expiry && !is_waiting(blob);
        for (_, entry) in self.entries.extract_if(.., is_expired) {
            self.summary_size -= entry.claims.iter().map(Claim::get_summary_size).sum::<usize>();
        }
    }
}
