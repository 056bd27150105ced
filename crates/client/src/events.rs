//! The stream of a pool's or a channel's versions.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::ready, stream::BoxStream};
use mergemesh_api::{EventParameters, PoolAddress, VersionEvent};
use parking_lot::Mutex;
use reqwest::Method;
use sse_stream::SseStream;
use tokio::time::{sleep, timeout};

use crate::{Client, ClientError, failover::Operation};

/// The time between two comparisons of a channel with another node, and the timeout of one.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);
/// The stream's own node has this long to catch up, so that a brief lag moves no reader.
const MAX_CHANNEL_LAG: Duration = Duration::from_secs(5);

type EventStream = BoxStream<'static, Result<VersionEvent, ClientError>>;

/// A channel's sequence is the same on every node.
fn is_later_event(event: &VersionEvent, own: &VersionEvent) -> bool {
    event.sequence > own.sequence
        || (event.sequence, event.set_digest) == (own.sequence, own.set_digest)
            && event.retracted.iter().any(|id| !own.retracted.contains(id))
}

impl Client {
    /// Returns one node's published versions, starting with the one that it serves. The stream
    /// ends with its connection, since another node's events would not continue this sequence.
    /// That of a channel also ends if another node stays ahead, which the next request then prefers.
    pub async fn subscribe_events(
        &self,
        pool: &PoolAddress,
        parameters: &EventParameters,
    ) -> Result<EventStream, ClientError> {
        let events = self.open_event_stream(pool, parameters).await?;
        if parameters.channel.is_none() || self.count_nodes() == 1 {
            return Ok(events);
        }
        let last_event = Arc::new(Mutex::new(None));
        let switch =
            self.clone().switch_to_later_node(pool.clone(), parameters.clone(), last_event.clone());
        let events = events.inspect_ok(move |event| *last_event.lock() = Some(event.clone()));
        Ok(events.take_until(switch).boxed())
    }

    /// Asks the other nodes in turn, since a node that is cut off from its fleet keeps its stream open.
    async fn switch_to_later_node(
        self,
        pool: PoolAddress,
        parameters: EventParameters,
        last_event: Arc<Mutex<Option<VersionEvent>>>,
    ) {
        let own_index = self.preferred_index.load(Ordering::Relaxed);
        let is_ahead =
            |event: &_| last_event.lock().as_ref().is_none_or(|own| is_later_event(event, own));
        for offset in (1..self.count_nodes()).cycle() {
            sleep(COMPARISON_INTERVAL).await;
            let index = (own_index + offset) % self.count_nodes();
            let node = self.restrict_to_node(index);
            let read_event =
                async { node.open_event_stream(&pool, &parameters).await?.try_next().await };
            if let Ok(Ok(Some(event))) = timeout(COMPARISON_INTERVAL, read_event).await
                && is_ahead(&event)
            {
                sleep(MAX_CHANNEL_LAG).await;
                if is_ahead(&event) {
                    return self.preferred_index.store(index, Ordering::Relaxed);
                }
            }
        }
    }

    async fn open_event_stream(
        &self,
        pool: &PoolAddress,
        parameters: &EventParameters,
    ) -> Result<EventStream, ClientError> {
        let segments = ["pools", &pool.to_string(), "events"];
        let (endpoint, response) = self
            .run_with_failover(Operation::Read, |endpoint| {
                let request = endpoint.build_request(Method::GET, &segments).query(parameters);
                async move { Ok((endpoint.clone(), endpoint.send_request(request).await?)) }
            })
            .await?;
        let events = SseStream::from_bytes_stream(endpoint.stream_body(response))
            .map_err(anyhow::Error::from)
            .try_filter_map(|event| ready(Ok(event.data)))
            .and_then(|data| ready(serde_json::from_str(&data).map_err(Into::into)))
            .map_err(move |error| endpoint.create_transport_error(error));
        Ok(events.boxed())
    }
}
