//! Back-pressure on retractions that arrive faster than nodes merge.
//!
//! No version may have a contribution whose retraction its node has received, so such a stream discards every
//! job. A node without a version then floods a short pause, and renews it until it has published. Entry nodes
//! keep the pool's retractions in phase one meanwhile, so no node receives their records.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::Hash;

use crate::{
    LinkId, Message,
    context::Context,
    peers::Links,
    write::tuning::{MIN_PAUSE_EXTENSION, PAUSE_HOP_COST, RETRACTION_PAUSE_DURATION},
};

#[derive(Default)]
pub(crate) struct RetractionPauses {
    /// By pool id.
    end_times: BTreeMap<Hash, Duration>,
}

impl RetractionPauses {
    pub fn is_paused(&self, now: Duration, pool_id: &Hash) -> bool {
        self.end_times.get(pool_id).is_some_and(|end_time| now < *end_time)
    }

    pub fn request_pause(&mut self, context: &mut Context, links: &Links, pool_id: Hash) {
        self.extend_pause(context, links, LinkId::LOCAL, pool_id, RETRACTION_PAUSE_DURATION);
    }

    /// Applies and forwards a pause from `source`, unless it ends at about the time of the current one.
    pub fn extend_pause(
        &mut self,
        context: &mut Context,
        links: &Links,
        source: LinkId,
        pool_id: Hash,
        duration: Duration,
    ) {
        let (now, duration) = (context.now, duration.min(RETRACTION_PAUSE_DURATION));
        self.end_times.retain(|_, end_time| now < *end_time);
        let end_time = self.end_times.entry(pool_id).or_insert(now);
        if now + duration >= *end_time + MIN_PAUSE_EXTENSION {
            *end_time = now + duration;
            let duration_ms = (duration - PAUSE_HOP_COST).as_millis() as u32;
            links.broadcast_message(
                context,
                source,
                &Message::RetractionPause { pool_id, duration_ms },
            );
        }
    }
}
