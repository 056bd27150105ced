//! Tells the state machine which payloads the pinned versions have, so that it evicts them last.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_protocol::Event;
use mergemesh_types::{Hash, PayloadId};
use tokio::time::{Instant, sleep};

use super::pins::read_contributions;
use crate::{Node, events::EventSink, threads::run_and_wait};

/// The set only orders evictions, so it may lag behind a pin.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Dropping an unpinned version's payloads takes a read of every other manifest.
const REBUILD_INTERVAL: Duration = Duration::from_secs(600);

impl Node {
    fn list_pinned_manifests(&self) -> BTreeSet<Hash> {
        let core = &self.read_state().core;
        let versions = core.get_pools().iter_all().flat_map(|(_, pool)| pool.iter_pinned());
        versions
            .map(|(.., version)| version.manifest.hash)
            .filter(|hash| core.get_file(&PayloadId(*hash)).is_some())
            .collect()
    }

    pub(super) async fn track_pinned_payloads(self) {
        let (mut read_manifests, mut payloads) = (BTreeSet::new(), BTreeSet::new());
        let mut next_rebuild = Instant::now();
        loop {
            sleep(CHECK_INTERVAL).await;
            let manifests = self.list_pinned_manifests();
            let mut has_changed =
                !read_manifests.is_subset(&manifests) && Instant::now() >= next_rebuild;
            if has_changed {
                next_rebuild = Instant::now() + REBUILD_INTERVAL;
                (read_manifests, payloads) = Default::default();
            }
            for hash in &manifests - &read_manifests {
                let Ok(manifest) = self.open_payload(hash).await else { continue };
                if let Ok(contributions) = run_and_wait(move || read_contributions(&manifest)).await
                {
                    payloads.extend(contributions.iter().map(|entry| entry.get_payload_id()));
                    has_changed |= read_manifests.insert(hash);
                }
            }
            if has_changed {
                self.0.driver.send_event(Event::PinnedPayloadsChanged(payloads.clone()));
            }
        }
    }
}
