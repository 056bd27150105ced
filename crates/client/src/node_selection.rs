//! Control over the node that answers, for callers whose requests depend on one node's state.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use crate::Client;

impl Client {
    pub fn count_nodes(&self) -> usize {
        self.endpoints.len()
    }

    /// Returns a client that makes one attempt for each request, at the node that answered last.
    pub fn restrict_to_preferred_node(&self) -> Self {
        self.restrict_to_node(self.preferred_index.load(Ordering::Relaxed))
    }

    pub(crate) fn restrict_to_node(&self, index: usize) -> Self {
        Self {
            endpoints: self.endpoints[index..=index].into(),
            monitored_endpoints: self.monitored_endpoints[index..=index].into(),
            preferred_index: Arc::default(),
            retry_timeout: Duration::ZERO,
            ..self.clone()
        }
    }

    /// Makes the next request start at the node after the one that answered last.
    pub fn prefer_next_node(&self) {
        let index = self.preferred_index.load(Ordering::Relaxed);
        self.preferred_index.store((index + 1) % self.endpoints.len(), Ordering::Relaxed);
    }
}
