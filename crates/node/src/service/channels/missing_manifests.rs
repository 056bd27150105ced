//! A node keeps all replaced payloads of a pool while it cannot read a pinned manifest. That file may
//! be lost on every node, so the node also looks for the version's set in its history.

use std::time::Duration;

use mergemesh_crdt::PinnedVersion;
use mergemesh_protocol::Event;
use mergemesh_quota::Account;
use mergemesh_types::Hash;

use crate::{Node, driver::StateCondition, events::EventSink};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Node {
    async fn read_pinned_ids_from_history(
        &self,
        pool_id: Hash,
        version: PinnedVersion,
    ) -> Option<Vec<Hash>> {
        let PinnedVersion { set_digest, model, .. } = version;
        let (_, set) =
            self.search_history(pool_id, move |log| log.read_version(&set_digest)).await?;
        let description = self.verify_description(pool_id, set_digest, model.hash, set)?;
        Some(description.contributions.iter().map(|entry| entry.contribution_id).collect())
    }

    pub(crate) async fn resolve_missing_manifests(self) {
        let account = Account { team: "missing manifests".into(), ..Account::default() };
        let node = self.clone_for_account(account);
        node.0.driver.wait_until(StateCondition::CaughtUp).await;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let versions = node.read_state().core.list_versions_without_manifest();
            for (pool_id, version) in versions {
                let contribution_ids = node.read_pinned_ids_from_history(pool_id, version).await;
                if contribution_ids.is_some() {
                    let manifest_id = version.manifest.get_payload_id();
                    node.0.driver.send_event(Event::ManifestRead { manifest_id, contribution_ids });
                }
            }
        }
    }
}
