//! The stream of a pool's or a channel's versions.

use std::sync::atomic::Ordering;

use futures::{StreamExt, TryStreamExt, future::ready, stream::BoxStream};
use mergemesh_api::{EventParameters, NODE_ID_HEADER, PoolAddress, VersionEvent};
use mergemesh_types::Hash;
use reqwest::Method;
use sse_stream::SseStream;

use crate::{
    Client, ClientError, VersionSource, failover::Operation, node_comparison::NodeComparison,
    removals::MAX_BALANCED_REQUEST_COUNT, transfer::parse_header,
};

type EventStream = BoxStream<'static, Result<VersionEvent, ClientError>>;

/// Reads one node's published versions at a time, and leaves a node that stays behind another one.
pub struct VersionSubscriber {
    client: Client,
    pool: PoolAddress,
    parameters: EventParameters,
    /// It outlasts the streams, which may be shorter than one comparison.
    comparison: NodeComparison,
    events: Option<EventStream>,
    node_id: Option<Hash>,
    /// The last node that stayed behind another one. A load balancer may select it again.
    lagging_node_id: Option<Hash>,
    /// Whether the stream has given an event.
    has_event: bool,
}

impl VersionSubscriber {
    pub fn new(client: &Client, pool: &PoolAddress, parameters: EventParameters) -> Self {
        Self {
            comparison: NodeComparison::start(client.clone(), pool.clone(), parameters.clone()),
            client: client.clone(),
            pool: pool.clone(),
            parameters,
            events: None,
            node_id: None,
            lagging_node_id: None,
            has_event: false,
        }
    }

    /// Opens a new stream, which starts with the version that its node serves.
    pub async fn open_stream(&mut self) -> Result<(), ClientError> {
        self.close_stream();
        let (events, node_id) = self
            .client
            .open_event_stream(&self.pool, &self.parameters, self.lagging_node_id)
            .await?;
        // The URL leads to no other node.
        self.lagging_node_id.take_if(|id| Some(*id) == node_id);
        (self.events, self.node_id, self.has_event) = (Some(events), node_id, false);
        Ok(())
    }

    pub fn close_stream(&mut self) {
        self.events = None;
    }

    pub fn get_source(&self, event: &VersionEvent) -> VersionSource {
        VersionSource { node_id: self.node_id, set_digest: event.set_digest }
    }

    /// Returns `None` once the stream ends with its connection, since another node's events would not
    /// continue it. It also ends if another node is ahead, which the next request then prefers.
    /// A cancellation loses no event.
    pub async fn receive_event(&mut self) -> Result<Option<VersionEvent>, ClientError> {
        let Some(events) = &mut self.events else { return Ok(None) };
        let later_index = tokio::select! {
            biased;
            event = events.try_next() => {
                let Some(event) = event? else { return Ok(None) };
                let is_first = !std::mem::replace(&mut self.has_event, true);
                self.comparison.record_event(&event, is_first, self.node_id);
                // Only the first event is certain to be the node's current version.
                match is_first.then(|| self.comparison.find_later_node()).flatten() {
                    Some(index) => index,
                    None => return Ok(Some(event)),
                }
            }
            index = self.comparison.wait_for_later_node(), if self.has_event => index,
        };
        self.client.preferred_index.store(later_index, Ordering::Relaxed);
        self.lagging_node_id = self.node_id.filter(|_| self.client.count_nodes() == 1);
        self.close_stream();
        Ok(None)
    }
}

impl Client {
    /// Also returns the id of the stream's node. That is `avoided_node_id` only if repeated requests
    /// reach no other.
    pub(crate) async fn open_event_stream(
        &self,
        pool: &PoolAddress,
        parameters: &EventParameters,
        avoided_node_id: Option<Hash>,
    ) -> Result<(EventStream, Option<Hash>), ClientError> {
        for _ in 1..avoided_node_id.map_or(0, |_| MAX_BALANCED_REQUEST_COUNT) {
            let (events, node_id) = self.request_events(pool, parameters).await?;
            if node_id != avoided_node_id {
                return Ok((events, node_id));
            }
        }
        self.request_events(pool, parameters).await
    }

    async fn request_events(
        &self,
        pool: &PoolAddress,
        parameters: &EventParameters,
    ) -> Result<(EventStream, Option<Hash>), ClientError> {
        let segments = ["pools", &pool.to_string(), "events"];
        let (endpoint, response) = self
            .run_with_failover(Operation::Read, |endpoint| {
                let request = endpoint.build_request(Method::GET, &segments).query(parameters);
                async move { Ok((endpoint.clone(), endpoint.send_request(request).await?)) }
            })
            .await?;
        let node_id = parse_header(&response, NODE_ID_HEADER);
        let events = SseStream::from_bytes_stream(endpoint.stream_body(response))
            .map_err(anyhow::Error::from)
            .try_filter_map(|event| ready(Ok(event.data)))
            .and_then(|data| ready(serde_json::from_str(&data).map_err(Into::into)))
            .map_err(move |error| endpoint.create_transport_error(error));
        Ok((events.boxed(), node_id))
    }
}
