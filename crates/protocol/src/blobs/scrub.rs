//! The background scrub: verifies every held blob, one at a time and at a bounded rate.
//!
//! Release 3e43869e may have rebased a file against a damaged base. Such a file matches its stored hash, so the scrub
//! also decodes each one that may be a rebase of that release, until one decoding succeeds. No write or handover
//! counts it before that.

use std::{collections::BTreeSet, ops::Bound, time::Duration};

use mergemesh_types::{BlobFile, PayloadId, StoredForm};
use rand::RngExt;

use super::{
    Blobs, HeldBlob, RepeatedDecoding,
    tuning::{MAX_SCRUB_BURST, SCRUB_BYTES_PER_SECOND, SCRUB_FILE_OVERHEAD},
};
use crate::{Effect, context::Context};

pub(super) struct Scrub {
    interval: Duration,
    /// The last blob that the current pass has started on.
    cursor: Option<PayloadId>,
    next_pass: Option<Duration>,
    next_file: Duration,
    /// The payloads whose files may be wrong rebases. `None` once the disk is marked as having none.
    unverified_rebases: Option<BTreeSet<PayloadId>>,
}

fn may_be_rebase(file: &BlobFile) -> bool {
    matches!(file.blob.form, StoredForm::Encoded { base: Some(_), .. })
}

impl Scrub {
    pub fn new(interval: Duration) -> Self {
        Self {
            interval,
            cursor: None,
            next_pass: None,
            next_file: Duration::ZERO,
            unverified_rebases: None,
        }
    }

    pub fn is_unverified_rebase(&self, file: &BlobFile) -> bool {
        may_be_rebase(file)
            && self
                .unverified_rebases
                .as_ref()
                .is_some_and(|ids| ids.contains(&file.get_payload_id()))
    }

    /// Notes that the payload has been decoded or deleted.
    pub fn remove_unverified_rebase(&mut self, payload_id: &PayloadId) {
        self.unverified_rebases.iter_mut().for_each(|ids| _ = ids.remove(payload_id));
    }
}

impl Blobs {
    /// Verifies every held blob now, unless a pass is running.
    pub fn start_scrub_pass(&mut self, now: Duration) {
        if self.scrub.cursor.is_none() {
            self.scrub.next_pass = Some(now);
        }
    }

    /// Makes the scrub decode those of `files` that an earlier release may have rebased.
    pub fn add_unverified_rebases<'a>(&mut self, files: impl Iterator<Item = &'a BlobFile>) {
        let payload_ids = files.filter(|file| may_be_rebase(file)).map(BlobFile::get_payload_id);
        self.scrub.unverified_rebases = Some(payload_ids.collect());
    }

    /// Marks the disk once no such file is left. The fleet must be finalized, so that the earlier release adds none.
    pub fn mark_verified_rebases(&mut self, context: &mut Context) {
        if self.scrub.unverified_rebases.take_if(|ids| ids.is_empty()).is_some() {
            context.emit_effect(Effect::MarkRebasesVerified);
        }
    }

    /// The first pass waits for `has_published_initial_pools`, since the first merges need the disk.
    pub fn advance_scrub(&mut self, context: &mut Context, has_published_initial_pools: bool) {
        if self.scrub.next_pass.is_none() && !has_published_initial_pools {
            return;
        }
        let (now, interval) = (context.now, self.scrub.interval);
        let (scrub, held) = (&mut self.scrub, &mut self.held);
        let is_being_verified = |held: &HeldBlob| {
            held.is_scanning
                || scrub.unverified_rebases.is_some()
                    && held.repeated_decoding == RepeatedDecoding::Running
        };
        let start = match scrub.cursor {
            _ if now < scrub.next_file => return,
            Some(cursor) if held.get(&cursor).is_some_and(is_being_verified) => return,
            Some(cursor) => Bound::Excluded(cursor),
            None if scrub.next_pass.is_some_and(|time| now < time) => return,
            None => {
                // The first pass finds damage from the time in which the node was down. After it,
                // nodes that started together do not scrub together.
                let share =
                    scrub.next_pass.map_or_else(|| context.rng.random_range(0.1..1.0), |_| 1.0);
                scrub.next_pass = Some(now + interval.mul_f64(share));
                Bound::Unbounded
            }
        };
        let next_held = held.range_mut((start, Bound::Unbounded)).next().map(|(_, held)| held);
        scrub.cursor = next_held.as_ref().map(|held| held.file.get_payload_id());
        if let Some(held) = next_held {
            let (blob, payload_id) = (held.file.blob, held.file.get_payload_id());
            let mut read_size = blob.size + SCRUB_FILE_OVERHEAD;
            if !may_be_rebase(&held.file) {
                scrub.remove_unverified_rebase(&payload_id);
            } else if scrub.is_unverified_rebase(&held.file)
                && held.repeated_decoding != RepeatedDecoding::Running
            {
                held.repeated_decoding = RepeatedDecoding::Running;
                read_size += blob.size + blob.get_base().map_or(0, |base| base.size);
                context.emit_effect(Effect::DecodeFile(held.file));
            }
            let cost = Duration::from_secs_f64(read_size as f64 / SCRUB_BYTES_PER_SECOND);
            scrub.next_file = scrub.next_file.max(now.saturating_sub(MAX_SCRUB_BURST)) + cost;
            context.counters.scrubbed_bytes += blob.size;
            if !std::mem::replace(&mut held.is_scanning, true) {
                context.emit_effect(Effect::ScrubFile(held.file));
            }
        }
    }
}
