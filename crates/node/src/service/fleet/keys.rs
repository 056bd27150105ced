//! Replaces this node's keys, and asks the nodes which keys they have.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use mergemesh_api::{ApiError, FleetStatus, NodeKeys, TokenClaims};
use mergemesh_auth::Keyring;
use mergemesh_protocol::QueryScope;

use super::{
    Question, decode_rows,
    members::{ProcessKey, get_listed_process_key},
};
use crate::Node;

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// A node's address and keys.
pub(super) type KeyReport = (String, NodeKeys);

pub(super) fn add_key_reports(status: &mut FleetStatus, reports: HashMap<ProcessKey, NodeKeys>) {
    for node in &mut status.nodes {
        node.keys = reports.get(&get_listed_process_key(&node.identity)).cloned();
    }
}

impl Node {
    /// Changes nothing if it fails. It blocks on the disk.
    pub fn replace_keyring(&self, keyring: Keyring) -> io::Result<()> {
        let keys = &self.0.components.transport.keys;
        let presented = keys.get_keyring().get_presented_fingerprint().to_owned();
        if !keyring.cluster_fingerprints.contains(&presented) {
            return Err(io::Error::other(format!(
                "--cluster-key-file lacks the key {presented}, which this node uses; list the new \
                 key before it on every node, and remove it only after that"
            )));
        }
        let disk = &self.0.components.disk;
        disk.directory.bind_cluster_key(
            &disk.reserve,
            &keyring.cluster_fingerprints,
            None,
            true,
        )?;
        keys.keyring.send_replace(Arc::new(keyring));
        Ok(())
    }

    pub fn verify_token(&self, token: &str) -> Result<TokenClaims, ApiError> {
        self.0.components.transport.keys.get_keyring().verify_token(token)
    }

    /// Returns the error of `token` once the keys no longer accept it.
    pub async fn wait_for_key_removal(&self, token: &str) -> ApiError {
        let mut receiver = self.0.components.transport.keys.keyring.subscribe();
        loop {
            if let Err(error) = self.verify_token(token) {
                return error;
            }
            receiver.changed().await.expect("`self` keeps the sender");
        }
    }

    pub fn describe_keys(&self) -> NodeKeys {
        let keys = &self.0.components.transport.keys;
        let keyring = keys.get_keyring();
        let count = keys.count_connections_with_other_key(keyring.get_presented_fingerprint());
        NodeKeys {
            cluster_keys: keyring.cluster_fingerprints.clone(),
            token_keys: keyring.token_fingerprints.clone(),
            other_key_connection_count: count as u64,
        }
    }

    pub(super) fn create_key_report(&self) -> KeyReport {
        (self.0.identity.address.to_string(), self.describe_keys())
    }

    pub(super) async fn query_keys(&self) -> HashMap<ProcessKey, NodeKeys> {
        let result = self.query_fleet(QueryScope::EveryNode, &Question::Keys, QUERY_TIMEOUT).await;
        let rows = decode_rows::<KeyReport>(&result);
        rows.map(|(node_id, (address, keys))| ((node_id, address.into()), keys)).collect()
    }
}
