//! The node's current keys, and the end of the connections that a change of them outdates.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use mergemesh_auth::Keyring;
use parking_lot::Mutex;
use tokio::{sync::watch, time::sleep};

/// The mean time between two renewals at one node, in which it replaces the link that it has closed.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The fingerprints of the cluster keys that the two ends of a connection have presented.
pub(super) struct ConnectionKeys {
    own: String,
    peer: String,
}

pub(crate) struct TransportKeys {
    pub keyring: watch::Sender<Arc<Keyring>>,
    connections: Mutex<Vec<Weak<ConnectionKeys>>>,
    renewal_lock: tokio::sync::Mutex<()>,
}

impl TransportKeys {
    pub fn new(keyring: Arc<Keyring>) -> Self {
        let (connections, renewal_lock) = Default::default();
        Self { keyring: watch::Sender::new(keyring), connections, renewal_lock }
    }

    pub fn get_keyring(&self) -> Arc<Keyring> {
        self.keyring.borrow().clone()
    }

    /// Registers a connection whose handshake has used `keyring`, until the result is dropped.
    pub(super) fn add_connection(
        &self,
        keyring: &Keyring,
        peer_public_key: &[u8],
    ) -> Option<Arc<ConnectionKeys>> {
        let own = keyring.get_presented_fingerprint().to_owned();
        let peer = keyring.find_peer_fingerprint(peer_public_key)?.to_owned();
        let keys = Arc::new(ConnectionKeys { own, peer });
        let mut connections = self.connections.lock();
        connections.retain(|keys| keys.strong_count() > 0);
        connections.push(Arc::downgrade(&keys));
        Some(keys)
    }

    /// Counts the connections on which either end has presented another key than `fingerprint`.
    pub fn count_connections_with_other_key(&self, fingerprint: &str) -> usize {
        let connections = self.connections.lock();
        let connections = connections.iter().filter_map(Weak::upgrade);
        connections.filter(|keys| keys.own != fingerprint || keys.peer != fingerprint).count()
    }

    async fn wait_for_keyring(&self, mut is_expected: impl FnMut(&Keyring) -> bool) {
        let _ = self.keyring.subscribe().wait_for(|keyring| is_expected(keyring)).await;
    }

    /// Returns when the connection must close. That is at once if the peer's key is dropped. If this
    /// node presents a new key, its connections close one at a time, so that it keeps its other links.
    pub(super) async fn wait_until_outdated(&self, keys: &ConnectionKeys) {
        let renewal = async {
            self.wait_for_keyring(|it| it.get_presented_fingerprint() != keys.own).await;
            let _guard = self.renewal_lock.lock().await;
            sleep(RENEWAL_INTERVAL.mul_f64(0.5 + rand::random::<f64>())).await;
        };
        tokio::select! {
            () = renewal => {}
            () = self.wait_for_keyring(|it| !it.cluster_fingerprints.contains(&keys.peer)) => {}
        }
    }
}
