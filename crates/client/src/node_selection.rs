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

    /// Returns a client of the URL at `index` that reuses no connection, so that a TCP load balancer
    /// selects a node for each request.
    pub(crate) fn create_unpooled(&self, index: usize) -> Result<Self, crate::ClientError> {
        let endpoints: Arc<[_]> = [self.endpoints[index].create_unpooled()?].into();
        Ok(Self {
            monitored_endpoints: endpoints.clone(),
            endpoints,
            ..self.restrict_to_node(index)
        })
    }

    /// Makes the next request start at the node after the one that answered last.
    pub fn prefer_next_node(&self) {
        let index = self.preferred_index.load(Ordering::Relaxed);
        self.preferred_index.store((index + 1) % self.endpoints.len(), Ordering::Relaxed);
    }
}
